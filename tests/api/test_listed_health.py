"""The shares and stalls that the dashboard lists, in virtual time."""

from types import SimpleNamespace

import pytest
from support.replicas import BOX_COUNT, WORKER_INFO, Replicas

from lomara.coordinator.api.stalls import describe_stall
from lomara.coordinator.dashboard.fleet import FleetSummary
from lomara.coordinator.dashboard.tenants import list_tenants
from lomara.core.commands import ChangeTask
from lomara.protocol import api, link
from lomara.protocol.box import Release
from lomara.protocol.resources import RESOURCE_NAMES
from lomara.scheduling.ledger import WINDOW_SECONDS


def release_leases(leader, task, boxes, outcome):
    leases = leader.state.jobs[leader.state.tasks[task].job].leases
    reports = [link.BoxSent(Release(leases[box], outcome)) for box in boxes if box in leases]
    worker = leader.state.workers[WORKER_INFO.name]
    frame = link.ReportFrame(worker.last_sequence + bool(reports), reports)
    leader.receive(WORKER_INFO.name, worker.session, frame)


def get_tenant_share(leader, tenant):
    summaries = [
        SimpleNamespace(tenant=tenant, status=task.status, share=leader.explain_share(name))
        for name, task in leader.state.tasks.items()
        if task.spec.tenant == tenant
    ]
    listing = api.TaskList(leader.state.time, summaries, {tenant: 1.0})
    fleet = FleetSummary([], [BOX_COUNT] * len(RESOURCE_NAMES), [], {}, {}, {})
    return list_tenants(leader.state, listing, [fleet]).tenants[0].window_share


def test_tenant_share_omits_a_task_that_ended_before_the_window():
    replicas = Replicas()
    leader = replicas.leader
    replicas.submit_task("ended", tenant="radiology")
    replicas.run_for(100)
    # The time of a lease that the cancellation revokes would not count.
    release_leases(leader, "ended", leader.state.boxes, "failed")
    leader.apply(ChangeTask("ended", "cancel"))
    replicas.run_for(WINDOW_SECONDS + 100)
    replicas.submit_task("other")
    replicas.run_for(10)
    replicas.submit_task("running", tenant="radiology")  # Task "other" holds every slot.
    replicas.run_for(10)

    expected = leader.explain_share("running").window_share
    assert get_tenant_share(leader, "radiology") == pytest.approx(expected, abs=0.01)


def test_task_with_too_few_working_boxes_is_stalled_before_its_round_ends():
    replicas = Replicas()
    leader = replicas.leader
    replicas.submit_task("task", min_updates=BOX_COUNT, round_seconds=600)
    for _ in range(300):
        replicas.run_for(1)
        release_leases(leader, "task", ("box0", "box1"), "failed")

    task, share = leader.state.tasks["task"], leader.explain_share("task")
    assert describe_stall(leader.state, task, share) != ""


def test_single_failure_does_not_stall_a_task_that_needs_every_box():
    replicas = Replicas()
    leader = replicas.leader
    replicas.submit_task("task", min_updates=BOX_COUNT, round_seconds=600)
    replicas.run_for(5)
    release_leases(leader, "task", ("box0",), "failed")
    replicas.run_for(30)

    task, share = leader.state.tasks["task"], leader.explain_share("task")
    assert share.unavailable_box_counts == {"failing": 1}
    assert describe_stall(leader.state, task, share) == ""

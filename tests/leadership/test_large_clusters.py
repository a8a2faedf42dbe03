"""The passes over all jobs or boxes are spaced or divided, and still reach every one."""

from unittest import mock

import pytest
from msgspec.structs import replace
from support.leader import Leader

from lomara.core.commands import (
    AdvanceTime,
    ChangeTask,
    ExpireLeases,
    PreemptLease,
    SetWeight,
    SubmitTask,
    UpdateTask,
)
from lomara.leadership import expiry
from lomara.leadership.gateways import create_round_deadlines
from lomara.protocol import link
from lomara.protocol.tasks import ModelInfo
from lomara.protocol.values import Blob
from lomara.scheduling import planner


def submit_tasks(leader, names):
    spec = leader.controller.state.tasks["task"].spec
    for name in names:
        model = Blob(f"0-{name}", "digest", 1000, ["a", "b"])
        leader.controller.apply(
            SubmitTask(replace(spec, name=name), ModelInfo(1000, 250, 1), model)
        )


def test_new_leader_expires_each_lease_once_although_it_indexes_them_in_steps(monkeypatch):
    monkeypatch.setattr(expiry, "INDEXED_BOXES_PER_PLAN", 1)
    leader = Leader()
    for index in range(6):
        leader.join_box(f"box{index}")
    leader.collect_orders(link.GrantLeases, 40)
    leader.fail_over()
    for node in "abc":
        leader.connect(node)
    leader.join_box("box5")  # It has lost its lease, and gets another before it is indexed.
    leader.collect_orders(link.GrantLeases, 40)
    controller = leader.controller
    leases = [lease for box in controller.state.boxes.values() for lease in box.leases.values()]

    controller.advance(max(lease.deadline for lease in leases) + 5)
    controller.plan()

    (command,) = (x for x in controller.take_output()[0] if isinstance(x, ExpireLeases))
    assert len(leases) == 6
    assert sorted(command.leases) == sorted(lease.id for lease in leases)


def test_clock_of_many_jobs_advances_in_larger_steps():
    leader = Leader()
    submit_tasks(leader, [f"task{index}" for index in range(531)])
    controller = leader.controller

    for step in range(1, 1001):
        controller.advance(step / 1000)

    step_count = sum(isinstance(x, AdvanceTime) for x in controller.take_output()[0])
    assert 19 <= step_count <= 20
    assert controller.state.time >= 0.95


def run_plans(leader, seconds, count):
    controller = leader.controller
    for _ in range(count):
        controller.advance(controller.state.time + seconds)
        for node in leader.sessions:
            leader.report(node)
        controller.plan()


def test_burst_of_submissions_shares_one_addition_to_the_plan():
    leader = Leader()
    leader.join_box("box")
    run_plans(leader, 0.05, 1)
    submit_tasks(leader, [f"task{index}" for index in range(300)])
    run_plans(leader, 0.05, 1)
    scheduler = leader.controller.scheduler

    submit_tasks(leader, ["late"])
    run_plans(leader, 0.05, 10)
    assert scheduler.jobs["late"].index == -1

    run_plans(leader, 0.05, 15)
    assert scheduler.jobs["late"].ledger.entitled_slot_count > 0


def pause_task(controller, name):
    controller.apply(ChangeTask(name, "pause"))


def delete_task(controller, name):
    controller.apply(ChangeTask(name, "cancel"))
    controller.apply(ChangeTask(name, "delete"))


def update_task(controller, name):
    controller.apply(UpdateTask(name, {"train_seconds": 5}))


def set_task_weight(controller, name):
    controller.apply(SetWeight("task", name, 2.0))


@pytest.mark.parametrize("change_task", [pause_task, delete_task, update_task, set_task_weight])
def test_burst_of_changes_shares_its_restarts_and_leaves_the_grants_running(change_task):
    leader = Leader()
    names = [f"task{index}" for index in range(150)]
    submit_tasks(leader, names)
    leader.join_box("first")
    run_plans(leader, 0.25, 4)
    controller, scheduler = leader.controller, leader.controller.scheduler
    scheduler.planner.restart = restart = mock.Mock(wraps=scheduler.planner.restart)

    for index, name in enumerate(names[:40]):  # Within 0.2 s.
        change_task(controller, name)
        run_plans(leader, 0.001, 4)
        leader.join_box(f"box{index}")
        run_plans(leader, 0.001, 1)
        assert controller.state.boxes[f"box{index}"].leases
    assert restart.call_count == 1

    run_plans(leader, 0.25, 4)
    assert restart.call_count == 2
    assert controller.scheduler_guard.failure_count == 0
    for job in scheduler.jobs.values():
        assert (job.ledger.entitled_slot_count > 0) == job.is_pending == (job.index >= 0)


def test_end_of_one_of_many_tasks_does_not_stop_the_grants(monkeypatch):
    monkeypatch.setattr(planner, "estimate_pass_seconds", lambda _: planner.MAX_STEP_SECONDS)
    leader = Leader()
    leader.join_box("box")
    submit_tasks(leader, [f"task{index}" for index in range(20)])
    run_plans(leader, 0.25, 40)
    job_planner = leader.controller.scheduler.planner

    leader.controller.apply(ChangeTask("task0", "cancel"))
    run_plans(leader, 0.25, 1)

    assert job_planner.has_entitlements
    assert "task0" not in job_planner.slot_counts
    run_plans(leader, 0.25, 400)
    assert len(job_planner.supply_table.supplies) == 20


def test_gateway_gets_only_changed_deadlines_and_a_changed_job_at_once():
    leader = Leader()
    submit_tasks(leader, [f"task{index}" for index in range(500)])
    controller, known = leader.controller, {}
    info = link.WorkerInfo("gateway/0", "gateway", "", "", "", 10**9, site="site")

    def receive_deadlines():
        nonlocal known
        orders = controller.take_output()[1].get(info.name, [])
        orders = [order for order in orders if isinstance(order, link.RoundDeadlines)]
        for order in orders:
            known = order.apply_to(known)
        state = controller.state
        assert known == create_round_deadlines(state, state.jobs.values()).deadlines
        return sum(len(order.deadlines) for order in orders)

    session = controller.connect(link.LinkHello(info, None, 0.0))
    assert receive_deadlines() == 501
    assert receive_deadlines() == 0
    submit_tasks(leader, ["new"])
    assert receive_deadlines() == 1
    controller.apply(ChangeTask("task0", "cancel"))
    assert receive_deadlines() == 1
    controller.apply(ChangeTask("task0", "delete"))
    assert receive_deadlines() == 0
    known = {}
    controller.connect(link.LinkHello(info, session, 0.0))
    assert receive_deadlines() == 501


def test_step_that_only_revokes_leases_ends_when_its_time_is_up():
    leader = Leader()
    for index in range(20):
        leader.join_box(f"box{index}")
    controller = leader.controller
    controller.apply(UpdateTask("task", {"train_seconds": 500, "round_seconds": 600}, None))
    leader.collect_orders(link.GrantLeases, 5)
    submit_tasks(leader, ["late"])
    controller.apply(UpdateTask("late", {"train_seconds": 10, "round_seconds": 60}, None))
    controller.apply(ChangeTask("task", "pause"))
    revocation_counts = []

    for _ in range(600):
        controller.advance(controller.state.time + 0.25)
        for node in leader.sessions:
            leader.report(node)
        controller.plan(should_stop=lambda: True)
        commands = controller.take_output()[0]
        revocation_counts.append(sum(isinstance(x, PreemptLease) for x in commands))

    assert max(revocation_counts) == 1

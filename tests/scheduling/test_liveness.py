"""On small fleets, no box waits for a lease that cannot come."""

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.protocol.box import Release
from lomara.protocol.link import BoxSent
from lomara.simulation.virtual import simulator
from lomara.simulation.virtual.boxes import VirtualFleet
from lomara.simulation.workload import create_task_spec
from lomara.verification.history import LeaseEnd, LeaseStart


def count_versions(workload, task):
    state = start_simulation(workload, workload.duration_seconds).controller.state
    return state.tasks[task].versions[-1].number


def set_target_updates(monkeypatch, counts):
    def create_spec(workload, task):
        return replace(create_task_spec(workload, task), target_updates=counts.get(task.name))

    monkeypatch.setattr(simulator, "create_task_spec", create_spec)


@pytest.fixture
def failing_box(monkeypatch):
    """Every lease of the task `failing` fails on the first box."""
    start_leases = VirtualFleet.start_leases

    def start_or_fail_leases(fleet, grant, upload_bytes):
        for order in grant.leases:
            if grant.terms.job == "failing" and order.lease.startswith("sim-0:"):
                box = fleet._online_boxes[order.connection]
                box.home.reports.append(BoxSent(Release(order.lease, "failed", "ValueError")))
            else:
                start_leases(fleet, replace(grant, leases=[order]), upload_bytes)

    monkeypatch.setattr(VirtualFleet, "start_leases", start_or_fail_leases)


def test_limited_task_takes_small_boxes_when_the_large_ones_are_under_its_minimum():
    boxes = [create_boxes(2, slot_count=4, compute_units=1), create_boxes(3, slot_count=1)]
    task = create_task("limited", max_leases=2, min_updates=3)
    assert count_versions(create_workload(boxes, [task]), "limited") >= 3


@pytest.mark.usefixtures("failing_box")
def test_task_that_cannot_publish_does_not_keep_boxes_from_another():
    tasks = [
        create_task("failing", train_seconds=50, min_updates=3),
        create_task("healthy", train_seconds=20, min_updates=3),
    ]
    workload = create_workload([create_boxes(3, slot_count=1)], tasks, 1810)
    assert count_versions(workload, "healthy") >= 28


@pytest.mark.slow
@pytest.mark.usefixtures("failing_box")
def test_box_does_not_wait_for_a_task_that_fails_on_it():
    tasks = [create_task("failing", train_seconds=60), create_task("healthy", train_seconds=55)]
    workload = create_workload([create_boxes(1, slot_count=1)], tasks, 1810)
    assert count_versions(workload, "healthy") >= 28


def test_box_does_not_wait_for_the_version_that_needs_its_own_update(monkeypatch):
    set_target_updates(monkeypatch, {"late": 2})
    keys = {"max_staleness": 0, "max_leases": 1, "min_updates": 2, "min_work_fraction": 0.3}
    tasks = [create_task("late", compute_units=4, train_seconds=40, **keys)]
    assert count_versions(create_workload([create_boxes(2)], tasks, 1200), "late") >= 12


def test_box_takes_short_leases_while_it_waits_for_a_long_one(monkeypatch):
    set_target_updates(monkeypatch, {"long": 3})
    long_keys = {"train_seconds": 270, "round_seconds": 900, "min_updates": 2, "update_mb": 20}
    tasks = [
        create_task("long", "shared", start_seconds=300, max_staleness=10, **long_keys),
        create_task("short", "shared", train_seconds=1.5, round_seconds=1, max_staleness=10),
    ]
    workload = create_workload([create_boxes(2, slot_count=1, uplink_mbps=100)], tasks, 1200)
    end_times, idle_seconds = {}, []
    for event in simulator.Simulator(workload).run():
        if isinstance(event, LeaseEnd):
            end_times[event.lease.rpartition(":")[0]] = event.time
        elif isinstance(event, LeaseStart):
            idle_seconds.append(event.time - end_times.get(event.box, 0.0))
    assert len(end_times) == 2
    assert max(idle_seconds) <= 5
    assert min(end_times.values()) >= 1195

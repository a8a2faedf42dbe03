"""Borrowed uplink, cancellation and the classification of misses, in virtual time."""

from functools import partial

import pytest
from support.scheduling import create_boxes, create_task, create_workload

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.virtual.solo import simulate_alone
from lomara.simulation.workload import WorkloadEvent
from lomara.verification.history import LeaseEnd, LeaseStart, TaskStop
from lomara.verification.report import create_report


def simulate_workload(workload, events=None):
    events = events or Simulator(workload).run()
    return create_report(events, simulate_alone=partial(simulate_alone, workload))


@pytest.mark.slow
def test_borrowing_raises_the_rate_within_the_uplink_and_the_bound():
    tasks = [
        create_task(f"task-{index}", update_mb=30 + 10 * index, round_seconds=100)
        for index in range(4)
    ]
    throttle = WorkloadEvent(100, "throttle", "boxes", 100, fraction=0.5, factor=0.5)
    fixed, borrowed = (
        simulate_workload(
            create_workload([create_boxes(20)], tasks, 1500, events=[throttle], borrow_uplink=value)
        )
        for value in (False, True)
    )

    assert borrowed.promises["capacity"].verdict == "kept"
    assert fixed.updates_per_hour * 1.1 < borrowed.updates_per_hour
    assert borrowed.updates_per_hour < borrowed.updates_per_hour_bound


def test_cancellation_ends_long_leases_at_once_and_keeps_the_share():
    task = create_task("long", train_seconds=300, round_seconds=300, stop_seconds=800)
    workload = create_workload([create_boxes(20, slot_count=1)], [task], 1200)
    events = Simulator(workload).run()

    (stop,) = [event for event in events if isinstance(event, TaskStop)]
    last_ends = [event for event in events if isinstance(event, LeaseEnd)][-20:]
    assert {(end.outcome, end.time) for end in last_ends} == {("revoked", stop.time)}
    assert not simulate_workload(workload, events).is_broken


def test_task_that_cannot_use_its_entitlement_alone_is_self_limited():
    """Its boxes declare ten times their real uplink, so no lease can finish."""
    task = create_task("large", update_mb=50, train_seconds=10, max_staleness=0)
    throttle = WorkloadEvent(0, "throttle", "boxes", fraction=1, factor=0.1)
    workload = create_workload([create_boxes(20)], [task], events=[throttle])

    report = simulate_workload(workload).tasks["large"]

    assert report.miss == "self-limited"
    assert report.solo_share == pytest.approx(report.worst_share)


def test_task_whose_time_went_to_another_is_in_conflict():
    tasks = [create_task(name) for name in ("starved", "other")]
    workload = create_workload([create_boxes(20, slot_count=1)], tasks)
    events = Simulator(workload).run()
    for event in events:
        if isinstance(event, LeaseStart) and 100 < event.time < 400:
            event.tasks = ("other",)

    reports = simulate_workload(workload, events).tasks

    assert (reports["starved"].miss, reports["other"].miss) == ("conflict", None)
    assert reports["starved"].solo_share > 1.5

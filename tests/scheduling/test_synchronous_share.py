"""Synchronous tasks that are owed most of a fleet."""

import statistics
from collections import Counter

import pytest
from msgspec.structs import replace
from support.scheduling import (
    create_boxes,
    create_synchronous_consortium,
    create_task,
    create_workload,
)

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import BoxClass
from lomara.verification.history import LeaseEnd
from lomara.verification.report import create_report


def create_synchronous_task(index, **keys):
    return create_task(f"t{index}", max_staleness=0, min_updates=5, **keys)


def create_staggered_workload():
    keys = {"update_mb": 5, "train_seconds": 34, "round_seconds": 60}
    tasks = [create_synchronous_task(index, start_seconds=2 * index, **keys) for index in range(3)]
    return create_workload([create_boxes(60)], tasks, 1300, speed_sigma=0.2)


def create_mixed_workload(seed):
    times = [(180, 70), (240, 100), (240, 110)]
    tasks = [
        create_synchronous_task(index, round_seconds=seconds, train_seconds=train, update_mb=5)
        for index, (seconds, train) in enumerate(times)
    ]
    boxes = BoxClass("box", 80, 2, 4, (5, 20), (50, 200))
    workload = create_workload([boxes], tasks, 1300, speed_sigma=0.2, dropout_probability=0.1)
    return replace(workload, seed=seed)


@pytest.fixture(scope="module")
def staggered_reports():
    """Any change of an estimate moves one seed's share by up to 0.08, so the tests take many."""
    workloads = (replace(create_staggered_workload(), seed=seed) for seed in range(10, 22))
    return [create_report(Simulator(item).run(), include_bound=False) for item in workloads]


@pytest.mark.slow
def test_staggered_tasks_keep_the_other_promises_and_most_of_their_shares(staggered_reports):
    for report in staggered_reports:
        broken = {name for name, result in report.promises.items() if result.verdict == "broken"}
        assert broken <= {"share"}
    assert statistics.mean(report.worst_share for report in staggered_reports) >= 0.84


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K2")
def test_staggered_tasks_keep_their_shares(staggered_reports):
    assert min(report.worst_share for report in staggered_reports) >= 0.9


@pytest.mark.slow
def test_mixed_workload_keeps_every_promise():
    report = create_report(Simulator(create_mixed_workload(3)).run(), include_bound=False)
    assert report.worst_share >= 0.9
    assert not report.is_broken


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_task_at_max_leases_keeps_its_useful_share(seed):
    task = create_task("t0", max_staleness=0, train_seconds=55, round_seconds=100, max_leases=10)
    workload = create_workload([create_boxes(100)], [task], 1000, speed_sigma=0.2)
    report = create_report(Simulator(replace(workload, seed=seed)).run(), include_bound=False)
    assert report.worst_useful_share >= 0.9
    assert not report.is_broken


@pytest.mark.parametrize(
    ("box_count", "round_seconds", "min_share", "min_version_count"),
    [(20, 100, 0.9, 10), (10, 62, 0.8, 20)],
)
def test_round_at_max_leases_waits_for_no_lease_that_lacks_a_box(
    box_count, round_seconds, min_share, min_version_count
):
    keys = {"train_seconds": 55, "round_seconds": round_seconds, "max_leases": 8}
    tasks = [create_task("a", max_staleness=0, **keys)]
    workload = create_workload([create_boxes(box_count, 1)], tasks, 1300, speed_sigma=0.1)
    task = create_report(Simulator(workload).run(), include_bound=False).tasks["a"]
    assert task.worst_share >= min_share
    assert task.version_count >= min_version_count


def test_task_with_one_lease_keeps_its_share_with_cells():
    keys = {"train_seconds": 30, "round_seconds": 54, "max_leases": 1, "min_updates": 3}
    tasks = [create_task("a", max_staleness=0, **keys)]
    workload = create_workload([create_boxes(24, 1)], tasks, 1200, speed_sigma=0.15, site_count=6)
    events = Simulator(replace(workload, seed=9514), cell_count=2).run()
    assert create_report(events, include_bound=False).worst_share >= 0.9


def test_suspension_fits_three_leases_into_two_slots():
    """Each lease takes over half of a round, so one of them must run in both slots in turn."""
    tasks = [
        create_synchronous_task(index, train_seconds=66 + index, round_seconds=120)
        for index in range(3)
    ]
    events = Simulator(create_workload([create_boxes(30)], tasks, 900, speed_sigma=0.02)).run()
    assert create_report(events, include_bound=False).worst_share >= 0.95
    outcomes = Counter(event.outcome for event in events if isinstance(event, LeaseEnd))
    assert outcomes["expired"] == 0


def test_box_without_room_that_offers_no_task_is_decided_during_last_starts():
    task = create_task("a", dataset="rare", max_staleness=0, train_seconds=40)
    boxes = replace(create_boxes(40), max_suspended_leases=0)
    events = Simulator(create_workload([boxes], [task], 200, dropout_probability=0.5)).run()
    assert any(isinstance(event, LeaseEnd) and event.outcome == "uploaded" for event in events)


@pytest.mark.slow
def test_synchronous_consortium_keeps_its_earlier_share():
    """Its worst share was 0.747 at 92ef98a, and 0.48 if a round is extended before any grant."""
    events = Simulator(create_synchronous_consortium(102, 1300)).run()
    assert create_report(events, include_bound=False).worst_share >= 0.7

"""Which leases the scheduler queues, and what that gains."""

import pytest
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.core.commands import UpdateTask
from lomara.simulation.virtual.simulator import Simulator
from lomara.verification.history import LeaseStart
from lomara.verification.report import create_report


def create_short_task(name, **keys):
    defaults = {"update_mb": 0.01, "train_seconds": 1.1, "round_seconds": 1, "max_staleness": 4}
    return create_task(name, **defaults | keys)


LIMITED_TASK = create_short_task("a", train_seconds=1.6, max_leases=2)


def list_starts(events):
    return [event for event in events if isinstance(event, LeaseStart)]


@pytest.mark.slow
def test_short_leases_fill_a_fleet():
    """Without successors, each lease of 1.11 s takes 1.25 s: a share of 0.89."""
    tasks = [create_short_task(name, round_seconds=3) for name in "abcdefgh"]
    report = create_report(
        Simulator(create_workload([create_boxes(4)], tasks, 620)).run(), include_bound=False
    )

    assert report.worst_useful_share >= 0.94
    assert not report.is_broken


@pytest.mark.slow
def test_task_at_max_leases_keeps_its_share_and_uses_every_box():
    """Without successors, each lease of 1.61 s takes 1.75 s: a share of 0.92."""
    workload = create_workload([create_boxes(20)], [LIMITED_TASK], 620)
    events = Simulator(workload).run()

    assert create_report(events, include_bound=False).worst_share >= 0.95
    assert len({start.box for start in list_starts(events)}) == 20


@pytest.mark.slow
def test_task_at_max_leases_with_three_leases_in_a_round_keeps_its_share():
    task = create_task("a", update_mb=0.01, train_seconds=0.6, round_seconds=2, max_leases=2)
    events = Simulator(create_workload([create_boxes(20)], [task], 610)).run()

    assert create_report(events, include_bound=False).worst_share >= 0.9


def test_change_of_a_task_exceeds_no_max_leases():
    workload = create_workload([create_boxes(10)], [LIMITED_TASK], 100)
    simulator = start_simulation(workload)
    controller = simulator.controller
    for count in range(2, 100):
        controller.apply(UpdateTask("a", {"retain_versions": count}))
        simulator.run_until(simulator.timeline.now + 0.5)
        assert controller.state.tasks["a"].running_count <= 2


@pytest.mark.parametrize(
    ("keys", "has_successors"),
    [
        ({}, True),
        ({"train_seconds": 15, "round_seconds": 10}, False),
        ({"max_staleness": 0, "round_seconds": 10}, False),
    ],
)
def test_only_short_leases_of_buffered_tasks_are_queued(keys, has_successors):
    tasks = [create_short_task(name, **keys) for name in "abcd"]
    events = Simulator(create_workload([create_boxes(2)], tasks, 60)).run()

    assert any(start.commit_time for start in list_starts(events)) == has_successors

"""Ordinary workloads in which the share depends on delayed seals, pacing or revocation."""

from collections import Counter
from itertools import pairwise
from pathlib import Path

import pytest
from msgspec.structs import replace
from support.scheduling import (
    create_boxes,
    create_task,
    create_workload,
    load_test_workload,
    start_simulation,
)

from lomara.core.commands import ChangeTask, UpdateTask
from lomara.leadership.controller import Controller
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import WorkloadEvent, create_task_spec
from lomara.verification.history import End, LeaseEnd, VersionPublished
from lomara.verification.report import create_report

WORKLOAD_DIRECTORY = Path(__file__).parent / "workloads"


def assert_promises_kept(events):
    report = create_report(events, include_bound=False)
    assert report.worst_share >= 0.9
    assert not report.is_broken


def list_round_seconds(events, task):
    times = [e.time for e in events if isinstance(e, VersionPublished) and e.task == task]
    return [later - earlier for earlier, later in pairwise([0, *times])]


def list_update_counts(events):
    """Omit the rounds after the workload's end, which wait for the leases of a paused task."""
    end_time = next(e.time for e in events if isinstance(e, End))
    return [len(e.leases) for e in events if isinstance(e, VersionPublished) and e.time <= end_time]


@pytest.mark.slow
@pytest.mark.parametrize(
    "name",
    [
        "synchronous-equal",
        "small-task-among-arrivals",
        "large-task-arrives",
        "leases-fill-time-limit",
    ],
)
def test_workload_keeps_every_promise(name):
    assert_promises_kept(Simulator(load_test_workload(name)).run())


@pytest.mark.slow
@pytest.mark.parametrize("gateway_hold_seconds", [None, 60])
def test_delayed_round_continues_through_a_failover(gateway_hold_seconds):
    workload = replace(
        load_test_workload("synchronous-equal"), events=(WorkloadEvent(178, "kill", "leader", 60),)
    )
    events = Simulator(workload, gateway_hold_seconds=gateway_hold_seconds).run()
    assert_promises_kept(events)
    assert {e.outcome for e in events if isinstance(e, LeaseEnd)} == {"uploaded"}


@pytest.mark.slow
def test_equal_synchronous_tasks_stay_in_phase_despite_jitter():
    workload = load_test_workload("synchronous-equal")
    fleet = replace(workload.fleet, speed_sigma=0.01)
    workload = replace(workload, fleet=fleet, duration_seconds=1800)
    assert_promises_kept(Simulator(workload).run())


@pytest.mark.slow
def test_small_task_keeps_its_share_if_it_is_submitted_first():
    workload = load_test_workload("small-task-among-arrivals")
    *others, small = workload.tasks
    tasks = (small, *(replace(task, start_seconds=task.start_seconds + 2) for task in others))
    events = (WorkloadEvent(599, "kill", "leader", 60),)  # It delays the third round's leases.
    workload = replace(workload, tasks=tasks, events=events, duration_seconds=800)
    assert_promises_kept(Simulator(workload).run())


def test_box_without_room_keeps_a_slot_until_the_receipt():
    tasks = [create_task("everywhere", train_seconds=130, round_seconds=60, max_staleness=4)]
    tasks += [create_task(name, train_seconds=200, round_seconds=100) for name in "abc"]
    boxes = replace(create_boxes(60), max_suspended_leases=0)
    workload = create_workload([boxes], tasks, 900, {"everywhere": 9}, speed_sigma=0.1)
    events = Simulator(workload).run()
    assert_promises_kept(events)
    # Without the wait, the task regains its slots by 142 revocations.
    assert sum(isinstance(e, LeaseEnd) and e.outcome == "revoked" for e in events) <= 100


def test_synchronous_task_that_has_its_share_is_not_delayed():
    workload = load_test_workload("synchronous-equal")
    events = Simulator(replace(workload, tasks=workload.tasks[:2])).run()
    assert list_round_seconds(events, "task-a")[:6] == pytest.approx([180] * 6, abs=1)


@pytest.mark.parametrize(("max_staleness", "train_seconds"), [(0, 20), (2, 20), (1, 90), (2, 90)])
def test_task_with_target_updates_keeps_its_share(max_staleness, train_seconds):
    keys = {"train_seconds": train_seconds, "round_seconds": 1.5 * train_seconds}
    tasks = [create_task("early", max_staleness=max_staleness, **keys), create_task("b", **keys)]
    workload = create_workload([create_boxes(60, 1)], tasks, 900, speed_sigma=0.1)
    simulator = start_simulation(workload, 0)
    simulator.controller.apply(UpdateTask("early", {"target_updates": 5}))
    assert_promises_kept(simulator.run())


# The longer run checks the round that is exempt in the shorter one.
@pytest.mark.parametrize("seconds", [700, 760])
def test_task_with_device_time_to_spare_publishes_at_target_updates(seconds):
    task = create_task("a", train_seconds=20, round_seconds=600, max_staleness=0)
    workload = create_workload([create_boxes(10)], [task], seconds, speed_sigma=0.5)
    simulator = start_simulation(workload, 0)
    simulator.controller.apply(UpdateTask("a", {"target_updates": 5}))
    counts = list_update_counts(events := simulator.run())
    assert len(counts) > 20
    assert max(counts) <= 7
    # Only the round that the final pause interrupts is exempt.
    assert sum(isinstance(e, VersionPublished) for e in events) <= len(counts) + 1


def test_revocations_together_keep_the_last_window_of_a_paused_task():
    paused = create_task("paused", train_seconds=500, round_seconds=500)
    boxes = replace(create_boxes(60, slot_count=1), max_suspended_leases=0)
    tasks = [paused, create_task("late", start_seconds=710)]
    simulator = start_simulation(create_workload([boxes], tasks, 800), 700)
    simulator.controller.apply(ChangeTask("paused", "pause"))
    count = sum(isinstance(e, LeaseEnd) and e.outcome == "revoked" for e in simulator.run())
    assert 0 < count * 200 <= 0.1 * 60 * 600  # Each lease ran for 200 s of that window.


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("pause_time", [130, 340])
def test_rounds_wait_for_the_leases_of_a_paused_task(pause_time, restarts):
    task = create_task("a", train_seconds=100, max_staleness=1)
    simulator = start_simulation(create_workload([create_boxes(40)], [task], speed_sigma=0.1), 0)
    simulator.run_until(pause_time)
    simulator.controller.apply(ChangeTask("a", "pause"))
    if restarts:
        simulator.run_until(pause_time + 1)
        simulator.controller = Controller.load(simulator.controller.save())
        simulator.controller.start_epoch(2, "node1")
    ends = [e for e in simulator.run() if isinstance(e, LeaseEnd) and e.time > pause_time]
    outcomes = Counter(end.outcome for end in ends)
    assert outcomes["revoked"] == 0
    assert outcomes["uploaded"] >= 20


@pytest.mark.parametrize(("max_staleness", "pause_time"), [(1, 100), (1, 400), (2, 400)])
def test_early_seal_waits_for_the_leases_of_a_paused_task(max_staleness, pause_time):
    keys = {"train_seconds": 90, "round_seconds": 135}
    tasks = [create_task("a", max_staleness=max_staleness, **keys), create_task("b", **keys)]
    workload = create_workload([create_boxes(60, 1)], tasks, 900, speed_sigma=0.1)
    simulator = start_simulation(workload, 0)
    simulator.controller.apply(UpdateTask("a", {"target_updates": 5}))
    simulator.run_until(pause_time)
    lease_ids = set(simulator.controller.state.jobs["a"].leases.values())
    simulator.controller.apply(ChangeTask("a", "pause"))
    ends = [e for e in simulator.run() if isinstance(e, LeaseEnd) and e.lease in lease_ids]
    assert {end.outcome for end in ends if end.time > pause_time} == {"uploaded"}


@pytest.mark.parametrize("fast_box_count", [1, 10])
def test_task_has_its_share_of_the_boxes_that_do_partial_work(fast_box_count):
    keys = {"train_seconds": 100, "update_mb": 20, "max_staleness": 1, "min_updates": 5}
    tasks = [create_task("a", min_work_fraction=0.2, **keys), create_task("b")]
    classes = [create_boxes(40, 1, uplink_mbps=5), create_boxes(fast_box_count, 1, uplink_mbps=50)]
    events = Simulator(create_workload(classes, tasks, 900, speed_sigma=0.1)).run()
    assert_promises_kept(events)
    window = create_report(events, include_bound=False).tasks["a"].worst_window
    assert window.entitled_seconds == pytest.approx(600 * (40 + fast_box_count) / 2)


@pytest.mark.parametrize("max_staleness", [0, 2])
def test_min_updates_does_not_change_the_slots_of_an_evaluation(max_staleness, monkeypatch):
    def create_spec(workload, task):
        keys = {"max_versions": 0, "evaluation_box_count": 100} if task.name == "a" else {}
        return replace(create_task_spec(workload, task), **keys)

    def count_leases(min_updates):
        task = create_task("a", min_updates=min_updates, max_staleness=max_staleness)
        tasks = [replace(task, train_seconds=50), create_task("b")]
        simulator = start_simulation(create_workload([create_boxes(100, 1)], tasks))
        return len(simulator.controller.state.jobs["a"].leases)

    monkeypatch.setattr("lomara.simulation.virtual.simulator.create_task_spec", create_spec)
    assert count_leases(1000) == count_leases(1) >= 45


SYNCHRONOUS_MISS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/bug-7.89-target-updates-round-size.md"
)


@pytest.mark.parametrize("max_staleness", [pytest.param(0, marks=SYNCHRONOUS_MISS), 1])
def test_max_leases_keeps_rounds_near_target_updates(max_staleness):
    keys = {"train_seconds": 20, "round_seconds": 150, "max_leases": 5}
    task = create_task("a", max_staleness=max_staleness, **keys)
    simulator = start_simulation(create_workload([create_boxes(200)], [task], speed_sigma=0.3), 0)
    simulator.controller.apply(UpdateTask("a", {"target_updates": 5}))
    events = simulator.run()
    assert_promises_kept(events)
    assert max(len(e.leases) for e in events if isinstance(e, VersionPublished)) <= 7

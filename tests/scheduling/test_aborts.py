"""Tasks whose own aborts or changes revoke their leases."""

import random

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.core.commands import UpdateTask
from lomara.leadership.feasibility import check_feasibility
from lomara.simulation.virtual.generator import generate_workload
from lomara.verification.report import create_report

pytestmark = pytest.mark.slow


def get_worst_share(simulator, task_name):
    report = create_report(simulator.run(), include_bound=False)
    return report.tasks[task_name].worst_share


def count_versions(max_suspended_leases, start_seconds, round_seconds, abort_seconds, min_updates):
    """Run two tasks whose leases take 280 s with the whole uplink, and 520 s with half."""
    boxes = replace(create_boxes(8, uplink_mbps=5), max_suspended_leases=max_suspended_leases)
    keys = {"update_mb": 150, "train_seconds": 30}
    keys |= {"round_seconds": round_seconds, "min_updates": min_updates}
    tasks = [create_task("a", **keys), create_task("b", start_seconds=start_seconds, **keys)]
    simulator = start_simulation(create_workload([boxes], tasks, 6000), 0)
    for task in tasks:
        simulator.run_until(task.start_seconds)
        simulator.controller.apply(UpdateTask(task.name, {"abort_seconds": abort_seconds}))
    simulator.run_until(6000)
    return [task.versions[-1].number for task in simulator.controller.state.tasks.values()]


@pytest.mark.parametrize("max_suspended_leases", [0, 2])
@pytest.mark.parametrize("start_seconds", [0, 170])
def test_tasks_that_share_an_uplink_finish_leases_before_their_aborts(
    max_suspended_leases, start_seconds
):
    assert min(count_versions(max_suspended_leases, start_seconds, 300, 420, 6)) >= 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.262")
def test_box_without_suspension_waits_for_the_start_of_an_aborted_round():
    assert min(count_versions(0, 170, 350, 350, 3)) >= 6


@pytest.mark.parametrize("cause", ["abort", "change"])
def test_task_that_keeps_revoking_its_leases_leaves_another_its_share(cause):
    workload = create_workload([create_boxes(40, 1)], [create_task("a"), create_task("b")], 1500)
    simulator = start_simulation(workload, 0)
    if cause == "abort":
        simulator.controller.apply(UpdateTask("a", {"abort_seconds": 45}))
    if cause == "change":
        for time in range(45, 1500, 45):
            simulator.run_until(time)
            simulator.controller.apply(UpdateTask("a", {"config": {"revision": time}}))

    assert get_worst_share(simulator, "b") >= 0.9


def test_leases_that_a_single_change_revokes_are_repaid():
    tasks = [create_task(name, train_seconds=100, round_seconds=100) for name in "ab"]
    simulator = start_simulation(create_workload([create_boxes(40, 1)], tasks, 1500), 80)
    simulator.controller.apply(UpdateTask("a", {"config": {"revision": 1}}))
    scheduler = simulator.controller.scheduler

    assert scheduler.jobs["a"].lag_seconds > scheduler.jobs["b"].lag_seconds + 10


@pytest.mark.parametrize(("abort_seconds", "is_too_short"), [(45, True), (70, False)])
def test_abort_seconds_below_every_lease_is_named(abort_seconds, is_too_short):
    simulator = start_simulation(create_workload([create_boxes(4)], [create_task("a")]), 0)
    controller = simulator.controller
    controller.apply(UpdateTask("a", {"abort_seconds": abort_seconds}))
    simulator.run_until(200)

    warnings = check_feasibility(controller.scheduler, controller.state.tasks["a"].spec, 1, 1)
    outlook = controller.explain_share("a").outlook

    assert any("abort_seconds=45" in text for text in warnings) == is_too_short
    assert (outlook.limiting_setting == "abort_seconds") == is_too_short


@pytest.mark.parametrize(
    "seed", [27, 30, 35, pytest.param(40, marks=pytest.mark.xfail(strict=True, reason="7.291"))]
)
def test_changes_that_discard_little_of_the_fleets_time_are_repaid(seed):
    generator = random.Random(seed)
    task_count, train_seconds = generator.choice((2, 3, 5)), generator.choice((30, 60, 90))
    tasks = [
        create_task(name, train_seconds=train_seconds, round_seconds=generator.choice((120, 180)))
        for name in "abcde"[:task_count]
    ]
    workload = create_workload([create_boxes(30)], tasks, 1400, speed_sigma=0.2)
    simulator = start_simulation(workload, 0)
    for time in sorted(generator.sample(range(250, 750), 4)):
        simulator.run_until(time)
        simulator.controller.apply(UpdateTask("a", {"config": {"r": time}}))

    assert create_report(simulator.run(), include_bound=False).worst_share >= 0.9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.262")
def test_task_whose_leases_nearly_fill_abort_seconds_keeps_its_share():
    workload, generator = generate_workload(7101), random.Random(7101)
    tasks = tuple(replace(task, start_seconds=0.0, stop_seconds=None) for task in workload.tasks)
    workload = replace(workload, tasks=tasks, events=(), duration_seconds=1800)
    simulator = start_simulation(workload, 0)
    for task in tasks:
        seconds = task.round_seconds * generator.choice([1, 1.5, 2])
        simulator.controller.apply(UpdateTask(task.name, {"abort_seconds": seconds}))

    assert get_worst_share(simulator, "task-1") >= 0.9

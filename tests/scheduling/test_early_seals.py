"""The share of a task with target_updates, and of the tasks beside it."""

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.core.commands import UpdateTask
from lomara.verification.report import create_report

SMALL_FLEET_MISS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.133")


@pytest.mark.parametrize("box_count", [pytest.param(10, marks=SMALL_FLEET_MISS), 40])
def test_surplus_of_a_task_with_target_updates_yields_to_another_share(box_count):
    tasks = [create_task("a", train_seconds=20, round_seconds=600, max_staleness=0)]
    tasks.append(create_task("b"))
    workload = create_workload([create_boxes(box_count, 1)], tasks, 900, speed_sigma=0.3)
    simulator = start_simulation(workload, 0)
    simulator.controller.apply(UpdateTask("a", {"target_updates": box_count // 2}))
    assert create_report(simulator.run(), include_bound=False).worst_share >= 0.9


@pytest.mark.parametrize("seed", [42, 59])
def test_early_seal_waits_although_an_earlier_surplus_fills_the_window(seed):
    tasks = [create_task("a", train_seconds=40, round_seconds=300, max_staleness=0)]
    workload = create_workload(
        [create_boxes(10, 1)], [*tasks, create_task("b")], 900, speed_sigma=0.3
    )
    simulator = start_simulation(replace(workload, seed=seed), 0)
    simulator.controller.apply(UpdateTask("a", {"target_updates": 5}))
    assert create_report(simulator.run(), include_bound=False).worst_share >= 0.9

"""The share of the tasks beside one with target_updates."""

import pytest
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

"""The share of tasks that compete for a few boxes, which several cells divide."""

import pytest
from msgspec.structs import replace

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, load_workload
from lomara.verification.report import create_report

MISS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K45")


def measure_worst_share(cell_count, seed, edit_task=lambda index, task: task):
    workload = load_workload("national", Scale(fleet_scale=40 / 300_000))
    tasks = [replace(x, dataset="census") for x in workload.tasks if x.dataset == "genomes"]
    tasks = tuple(edit_task(index, task) for index, task in enumerate(tasks))
    fleet = replace(workload.fleet, site_count=24)
    workload = replace(
        workload, tasks=tasks, fleet=fleet, seed=seed, duration_seconds=620, events=()
    )
    events = Simulator(workload, cell_count=cell_count).run()
    return create_report(events, include_bound=False).worst_share


@pytest.mark.slow
@pytest.mark.parametrize("cell_count", [1, 8])
def test_tasks_that_compete_for_forty_boxes_keep_their_shares(cell_count):
    assert measure_worst_share(cell_count, seed=1) >= 0.9


@pytest.mark.slow
@pytest.mark.parametrize("cell_count", [1, pytest.param(8, marks=MISS)])
def test_synchronous_tasks_that_compete_for_forty_boxes_keep_their_shares(cell_count):
    def edit_task(index, task):
        return replace(task, max_staleness=0, min_updates=2) if index % 2 else task

    assert measure_worst_share(cell_count, 15, edit_task) >= 0.9

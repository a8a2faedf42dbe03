"""The share of tasks that compete for a few boxes, which several cells divide."""

import pytest
from msgspec.structs import replace

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, load_workload
from lomara.verification.report import create_report

MISS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K45")


@pytest.mark.slow
@pytest.mark.parametrize("cell_count", [1, pytest.param(8, marks=MISS)])
def test_tasks_that_compete_for_forty_boxes_keep_their_shares(cell_count):
    workload = load_workload("national", Scale(fleet_scale=40 / 300_000))
    tasks = tuple(replace(x, dataset="census") for x in workload.tasks if x.dataset == "genomes")
    fleet = replace(workload.fleet, site_count=24)
    workload = replace(workload, tasks=tasks, fleet=fleet, seed=1, duration_seconds=620, events=())

    events = Simulator(workload, cell_count=cell_count).run()

    assert create_report(events, include_bound=False).worst_share >= 0.9

"""A task's wrong train_seconds must not cost another tenant its share."""

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload

from lomara.protocol.link import GrantLeases
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Dataset

TRAIN_SECONDS = 200
MINORITY_MISS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.380")


class FixedDurationSimulator(Simulator):
    """Every lease trains for TRAIN_SECONDS, whatever its task declares."""

    def _deliver(self, order):
        if isinstance(order, GrantLeases):
            order = replace(order, terms=replace(order.terms, train_seconds=TRAIN_SECONDS))
        super()._deliver(order)


@pytest.mark.parametrize("declared_seconds", [TRAIN_SECONDS, 30])
def test_new_task_keeps_its_share_beside_an_understated_task(declared_seconds):
    keys = {"round_seconds": 300, "min_updates": 3}
    tasks = [
        create_task("other", train_seconds=declared_seconds, **keys),
        create_task("task", train_seconds=TRAIN_SECONDS, start_seconds=800, **keys),
    ]
    simulator = FixedDurationSimulator(create_workload([create_boxes(60)], tasks, 1500))
    simulator.run_until(1400)

    assert simulator.controller.explain_share("task").window_share >= 0.9


@pytest.mark.parametrize("declared_seconds", [TRAIN_SECONDS, pytest.param(30, marks=MINORITY_MISS)])
def test_new_task_keeps_its_share_if_an_understated_task_has_a_minority_of_boxes(declared_seconds):
    keys = {"round_seconds": 300, "min_updates": 3}
    tasks = [
        create_task("other", dataset="minority", train_seconds=declared_seconds, **keys),
        create_task("task", train_seconds=TRAIN_SECONDS, start_seconds=800, **keys),
    ]
    workload = create_workload([create_boxes(60)], tasks, 1500)
    datasets = (*workload.datasets, Dataset("minority", box_fraction=0.4))
    simulator = FixedDurationSimulator(replace(workload, datasets=datasets))
    simulator.run_until(1400)

    assert simulator.controller.explain_share("task").window_share >= 0.9

"""A virtual run with one process for each cell."""

from collections import Counter
from functools import partial

import msgspec
import pytest
from support.scheduling import create_boxes, create_task, create_workload

from lomara.simulation.virtual.parallel import run_cell_processes
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import WorkloadEvent
from lomara.verification.history import VersionPublished

pytestmark = pytest.mark.slow


def count_lines(events):
    """Events of one instant may differ in order, and an integer may have become a float."""
    return Counter(repr(msgspec.json.decode(msgspec.json.encode(x), type=type(x))) for x in events)


@pytest.mark.parametrize("hold_seconds", [None, 10.0])
def test_history_equals_that_of_one_process(hold_seconds):
    keys = {"train_seconds": 10, "round_seconds": 20, "min_updates": 5}
    tasks = [create_task("common", **keys), create_task("limited", max_leases=7, **keys)]
    faults = [
        WorkloadEvent(at_seconds=40, action="kill", target="leader", duration_seconds=10),
        WorkloadEvent(at_seconds=70, action="pause", target="follower", duration_seconds=10),
    ]
    workload = create_workload([create_boxes(40)], tasks, seconds=120, events=faults, site_count=6)
    create_simulator = partial(Simulator, workload, gateway_hold_seconds=hold_seconds, cell_count=3)
    expected = create_simulator().run()

    _, events = run_cell_processes(create_simulator, 3)

    assert sum(isinstance(event, VersionPublished) for event in expected) > 5
    assert count_lines(events) == count_lines(expected)

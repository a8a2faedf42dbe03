"""One small workload for each kind that still misses the share. See docs/scheduling.md, Limits.

The failures are strict, so a scheduler that keeps the share must move the case to test_share.py.
"""

import pytest
from msgspec.structs import replace
from support.scheduling import (
    create_boxes,
    create_generated_workload,
    create_task,
    create_workload,
    load_test_workload,
)

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import BoxClass, Scale, load_workload
from lomara.verification.report import create_report

pytestmark = pytest.mark.slow


def create_synchronous_workload(task_count, speed_sigma, dropout_probability=0.0, **keys):
    tasks = [create_task(f"t{index}", max_staleness=0, **keys) for index in range(task_count)]
    return create_workload(
        [create_boxes(100)],
        tasks,
        1000,
        speed_sigma=speed_sigma,
        dropout_probability=dropout_probability,
    )


def create_max_leases_workload():
    """Synchronous tasks that need every box suspend the leases of a task at max_leases."""
    keys = {"update_mb": 5, "min_updates": 5}
    tasks = [
        create_task(
            f"t{train}", max_staleness=0, round_seconds=seconds, train_seconds=train, **keys
        )
        for seconds, train in [(180, 70), (240, 100), (240, 110)]
    ]
    tasks.append(create_task("limited", round_seconds=120, max_leases=12, **keys))
    boxes = BoxClass("box", 80, 2, 4, (5, 20), (50, 200))
    workload = create_workload([boxes], tasks, 1500, speed_sigma=0.2, dropout_probability=0.1)
    return replace(workload, seed=4)


WORKLOADS = {
    "max-leases-beside-synchronous": create_max_leases_workload(),
    "synchronous-on-unequal-boxes": create_synchronous_workload(
        4, 0.3, update_mb=20, train_seconds=80, round_seconds=180
    ),
    "synchronous-on-less-unequal-boxes": create_synchronous_workload(
        4, 0.2, update_mb=20, train_seconds=80, round_seconds=180
    ),
    "synchronous-needing-every-box": create_synchronous_workload(
        3, 0.0, train_seconds=80, round_seconds=120
    ),
    "synchronous-round-not-dividing-window": create_synchronous_workload(
        1, 0.3, 0.1, train_seconds=155, round_seconds=240
    ),
    "synchronous-at-max-leases-with-long-leases": create_synchronous_workload(
        1, 0.3, train_seconds=130, round_seconds=180, max_leases=10
    ),
    "very-short-leases-at-max-leases": create_workload(
        [create_boxes(20)],
        [create_task("a", update_mb=0.01, train_seconds=0.3, round_seconds=3, max_leases=1)],
        610,
    ),
    "boxes-slower-than-declared": replace(
        load_workload("unreliable-declarations", Scale(0.2)), duration_seconds=1200
    ),
    "boxes-faster-than-declared": create_workload(
        [create_boxes(100)], [create_task("a")], 900, speed_sigma=0.5
    ),
    "whole-boxes-without-room": create_generated_workload(4027, 1800, max_suspended_leases=0),
    "seed-6031-without-room": create_generated_workload(6031, 1800, max_suspended_leases=0),
    "seed-6033-without-room": create_generated_workload(6033, 1800, max_suspended_leases=0),
    "large-task-on-slow-links": replace(load_test_workload("large-task-on-slow-links"), seed=8),
}


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("name", WORKLOADS)
def test_workload_keeps_the_share(name):
    assert create_report(Simulator(WORKLOADS[name]).run(), include_bound=False).worst_share >= 0.9


def test_task_at_max_leases_keeps_its_share_beside_synchronous_tasks():
    events = Simulator(replace(create_max_leases_workload(), seed=3)).run()

    assert create_report(events, include_bound=False).tasks["limited"].worst_share >= 0.9

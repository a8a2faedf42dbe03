"""Shares, entitlements and capacity when memory or GPUs are scarcer than slots."""

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.leadership.explanations import measure_share
from lomara.simulation.virtual.simulator import Simulator
from lomara.verification.history import LeaseRefused
from lomara.verification.report import create_report

GPU_BOXES = replace(create_boxes(20, slot_count=4), name="gpu", gpus=1, memory_mb=16_000)


def test_tasks_divide_the_gpus_by_weight_and_the_others_get_the_remaining_slots():
    tasks = [create_task("heavy", gpus=1), create_task("light", gpus=1), create_task("plain")]
    workload = create_workload([GPU_BOXES, create_boxes(10)], tasks, weights={"heavy": 3})

    scheduler = start_simulation(workload, 30).controller.scheduler
    shares = {task.name: measure_share(scheduler, task.name) for task in tasks}

    entitled = [share.entitled_slot_count for share in shares.values()]
    assert entitled == pytest.approx([15, 5, 30], rel=0.01)
    assert shares["heavy"].dominant_resource == "gpus"
    assert shares["heavy"].dominant_share == pytest.approx(0.75, abs=0.1)


@pytest.mark.slow
@pytest.mark.parametrize(
    "needs",
    [
        [{"gpus": 1}, {"gpus": 1, "train_seconds": 20}, {}, {}, {}, {}],
        [{"gpus": 1, "train_seconds": 90, "round_seconds": 90}, {"gpus": 1, "start_seconds": 70}],
        [{"memory_mb": 12_000}, {"memory_mb": 6000, "train_seconds": 35}, {"memory_mb": 4000}, {}],
        [{"gpus": 1, "train_seconds": 3, "round_seconds": 3}, {"gpus": 1, "memory_mb": 9000}],
    ],
)
def test_every_promise_holds(needs):
    tasks = [create_task(f"task-{index}", **keys) for index, keys in enumerate(needs)]
    simulator = Simulator(create_workload([GPU_BOXES, create_boxes(10)], tasks, seconds=900))

    events = simulator.run()

    report = create_report(events)
    assert not [event for event in events if isinstance(event, LeaseRefused)]
    assert report.worst_share >= 0.9
    assert not report.is_broken


@pytest.mark.slow
def test_arrival_among_long_gpu_leases_gets_as_much_as_on_boxes_that_cannot_suspend():
    def measure_worst_share(boxes, **keys):
        long_task = create_task("long", train_seconds=200, round_seconds=200, **keys)
        tasks = [long_task, create_task("late", start_seconds=70, **keys)]
        events = Simulator(create_workload([boxes], tasks, seconds=900)).run()
        return create_report(events, include_bound=False).worst_share

    one_slot_boxes = replace(create_boxes(20, slot_count=1), max_suspended_leases=0)
    assert measure_worst_share(GPU_BOXES, gpus=1) >= measure_worst_share(one_slot_boxes) - 0.01

"""The root's division of entitlements and of max_leases."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload

from lomara.core.cells.state import Quota
from lomara.core.commands import ChangeTask, UpdateTask
from lomara.leadership.cells.frames import JobSupply
from lomara.leadership.cells.quotas import discount_supplies, reserve_evaluation_slots
from lomara.protocol.box import Capacity
from lomara.scheduling.division import (
    SAMPLE_SIZE_PER_DATASET,
    divide_entitlements,
    sample_fleet,
)
from lomara.scheduling.requirements import FleetSnapshot
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, load_workload
from lomara.verification.report import create_report


def test_task_of_one_cell_displaces_the_common_task_to_the_others():
    supplies = np.array([[100.0, 0.0], [100.0, 100.0]])

    slot_counts = divide_entitlements(np.array([80.0, 120.0]), supplies, np.array([100.0, 100.0]))

    assert slot_counts == pytest.approx(np.array([[80, 0], [20, 100]]), abs=1)


def test_cell_in_which_a_job_lags_keeps_a_part_of_its_entitlement():
    supplies = [JobSupply(10.0, 20, 20.0, lag_seconds) for lag_seconds in (5.0, 35.0, 1e7)]

    least_lag, more_lag, unbounded_lag = discount_supplies(supplies)

    assert least_lag == 10 > more_lag > unbounded_lag > 1


@pytest.mark.parametrize(
    ("evaluation_counts", "expected"),
    [([1, 1, 0], [6, 2, 0]), ([0, 0, 2], [4.5, 1.5, 2]), ([0, 0, 50], [3, 1, 4])],
)
def test_evaluations_take_up_to_half_of_the_entitlement(evaluation_counts, expected):
    quotas = [Quota(slot_count) for slot_count in (6.0, 2.0, 0.0)]

    quotas = reserve_evaluation_slots(quotas, np.array(evaluation_counts, dtype=float), 0.5)

    assert [quota.slot_count for quota in quotas] == pytest.approx(expected)


def test_pauses_do_not_repeat_the_samples_of_the_cells():
    tasks = [create_task(f"task{index}") for index in range(8)]
    simulator = Simulator(create_workload([create_boxes(30)], tasks, site_count=3), cell_count=3)
    simulator.run_until(5)
    planner = simulator.controller.cells.root.cluster_planner
    planner.set_sample = mock.Mock()

    for task in tasks[:4]:
        simulator.controller.apply(ChangeTask(task.name, "pause"))
        simulator.run_until(simulator.timeline.now + 1)

    planner.set_sample.assert_not_called()
    assert planner.list_planned_jobs() == [task.name for task in tasks[4:]]


def test_sample_has_every_box_of_a_rare_dataset_and_the_weight_of_all():
    groups = [Capacity(2, 4.0, 0.0, 0.0, (name,), ("trainer",)) for name in ("common", "rare")]
    indices = np.repeat([0, 1], [50_000, 7])
    rates = np.random.default_rng(0).uniform(1, 100, len(indices))
    fleet = FleetSnapshot(0, groups, indices, indices * 0 + 2.0, indices * 0 + 4.0, rates, rates)

    sample = sample_fleet(fleet)

    assert np.bincount(sample.group_indices).tolist() == [SAMPLE_SIZE_PER_DATASET, 7]
    assert np.bincount(sample.group_indices, sample.weights) == pytest.approx([50_000, 7])
    assert np.average(sample.uplinks, weights=sample.weights) == pytest.approx(rates.mean(), 0.01)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "hold_seconds"), [("hard-scarce-datasets", None), ("family-across-tenants", 30.0)]
)
def test_four_cells_keep_every_promise(name, hold_seconds):
    workload = replace(load_workload(name, Scale()), duration_seconds=900)

    events = Simulator(workload, gateway_hold_seconds=hold_seconds, cell_count=4).run()

    report = create_report(events, include_bound=False)
    assert [key for key, promise in report.promises.items() if promise.verdict == "broken"] == []
    assert report.worst_share >= 0.9


def start_cells(box_count, **keys):
    """Return a simulator of four cells, whose one task has rounds of 1,000 s and these keys."""
    task = create_task("task", train_seconds=5, round_seconds=1000)
    workload = create_workload([create_boxes(box_count)], [task], site_count=8)
    simulator = Simulator(workload, cell_count=4)
    simulator.run_until(0)
    simulator.controller.apply(UpdateTask("task", keys))
    return simulator


@pytest.mark.parametrize("target_updates", ["all", 16])
def test_round_ends_once_the_boxes_of_all_cells_reach_its_target(target_updates):
    simulator = start_cells(16, target_updates=target_updates, max_staleness=0)

    simulator.run_until(40)

    versions = simulator.controller.state.tasks["task"].versions[1:]
    assert [version.update_count for version in versions[:3]] == [16] * 3


def test_one_lease_passes_through_every_cell_to_reach_the_minimum():
    simulator = start_cells(12, max_leases=1, min_updates=12, target_updates=12)
    simulator.run_until(10)

    while simulator.timeline.now < 170:
        simulator.run_until(simulator.timeline.now)
        tasks = [cell.controller.state.tasks["task"] for cell in simulator.cells]
        assert sum(task.running_count for task in tasks) <= 1

    assert tasks[0].versions[-1].number >= 2

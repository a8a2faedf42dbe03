from itertools import compress

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.scheduling import entitlement, planner
from lomara.scheduling.drf import Claim
from lomara.simulation.population import Population
from lomara.simulation.virtual.generator import generate_workload
from lomara.simulation.workload import Scale, load_workload
from lomara.verification.eligibility import compute_eligibility
from lomara.verification.entitlement import EntitlementOracle
from lomara.verification.run import index_history


def get_entitlements(workload, seconds=1.0):
    controller = start_simulation(workload, seconds).controller
    return [controller.explain_share(task.name).entitled_slot_count for task in workload.tasks]


CASES = {
    "more tasks gain a tenant nothing": (
        create_boxes(120, slot_count=1),
        [create_task("a"), *(create_task(f"b{index}", "b") for index in range(3))],
        [60, 20, 20, 20],
    ),
    "max_leases passes the rest on": (
        create_boxes(100, slot_count=1),
        [create_task("a", max_leases=10), create_task("b")],
        [10, 90],
    ),
    "a box gives one lease per round": (
        create_boxes(100, slot_count=1),
        # 0.16 s of download, 28.24 s of training and 1.6 s of upload in a round of 120 s.
        [create_task("a", train_seconds=28.24, round_seconds=120), create_task("b")],
        [25, 75],
    ),
    "tasks on the same few boxes share them by weight": (
        create_boxes(100, slot_count=1),
        [
            create_task("a", "x", dataset="rare", weight=4),
            create_task("b", "x", dataset="rare"),
            create_task("c"),
        ],
        [8, 2, 90],
    ),
    "slices that cannot share a box do not": (
        create_boxes(100),
        [create_task("a", compute_units=3), create_task("b", compute_units=2)],
        [50, 50],
    ),
    "a task does not share a box with itself": (
        create_boxes(100),
        [
            create_task("a", compute_units=2),
            create_task("b", compute_units=2, max_leases=10),
            create_task("c", compute_units=3),
        ],
        [50, 10, 50],
    ),
    "declared uplink slices must fit together": (
        create_boxes(100),
        [create_task("a", uplink_mbps=6), create_task("b", uplink_mbps=6)],
        [50, 50],
    ),
    "a slice that fills a box counts all of its slots": (
        create_boxes(90),
        [create_task("a", compute_units=4), create_task("b"), create_task("c")],
        [60, 60, 60],
    ),
    "a box that cannot finish in time is owed to no one": (
        create_boxes(100),
        [create_task("a", update_mb=200, max_staleness=0), create_task("b")],
        [0, 100],
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_entitlement(name):
    boxes, tasks, expected = CASES[name]
    assert get_entitlements(create_workload([boxes], tasks)) == pytest.approx(expected, abs=0.01)


# With seed 48, HiGHS fails to solve a stage from the last one's basis.
@pytest.mark.parametrize("seed", [48, 1, 2, 3])
def test_entitlement_agrees_with_the_oracle(seed):
    workload = generate_workload(seed, is_extreme=True)
    tasks = tuple(task for task in workload.tasks if not task.start_seconds)
    fleet = replace(workload.fleet, dropout_probability=0)
    workload = replace(workload, duration_seconds=2, fleet=fleet, tasks=tasks, events=())
    run = index_history(start_simulation(workload).run())
    expected = EntitlementOracle(run, compute_eligibility(run)).divide_slots(run.phases[-1], 1, 2)
    assert get_entitlements(workload) == pytest.approx(expected, rel=0.02)


def test_sampled_classes_approximate_the_exact_entitlement(monkeypatch):
    workload = load_workload("consortium", Scale(fleet_scale=0.1))
    exact = get_entitlements(workload)
    monkeypatch.setattr(entitlement, "MAX_VARIABLE_COUNT", 400)
    assert get_entitlements(workload) == pytest.approx(exact, rel=0.1)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_tasks_of_a_rare_dataset_are_entitled_to_all_of_its_boxes(seed):
    """Their weights would give them more, and the program has only a sample of the classes."""
    workload = replace(load_workload("national", Scale(fleet_scale=0.03)), seed=seed)
    workload = replace(workload, fleet=replace(workload.fleet, dropout_probability=0))
    slot_count = 2 * Population(workload).dataset_masks["genomes"].sum()
    is_rare = [task.dataset == "genomes" for task in workload.tasks]

    entitlements = get_entitlements(workload, 5)

    assert sum(compress(entitlements, is_rare)) == pytest.approx(slot_count, rel=0.03)


@pytest.mark.parametrize("name", CASES)
def test_entitlement_after_a_burst_of_submissions(name, monkeypatch):
    # With steps this short, the exact solution waits for the burst's end, as in a large fleet.
    monkeypatch.setattr(planner, "MAX_STEP_SECONDS", 1e-5)
    boxes, tasks, expected = CASES[name]
    tasks = [replace(task, start_seconds=1 + index / 4) for index, task in enumerate(tasks)]
    entitlements = get_entitlements(create_workload([boxes], tasks), 4)
    assert entitlements == pytest.approx(expected, abs=0.01)


def test_estimate_passes_on_what_the_tasks_of_a_rare_dataset_cannot_use():
    workload = create_workload([create_boxes(120, slot_count=1)], [create_task("task")])
    fleet = start_simulation(workload, 1).controller.scheduler.fleet.take_snapshot()
    datasets = ["rare", "rare", "common", "common"]
    claims = [Claim(index, tenant, 1, 1) for index, tenant in enumerate("abac")]
    maximums = np.array([12.0, 12.0, 120.0, 120.0])

    estimates = planner.estimate_shared_entitlements(fleet, datasets, claims, maximums)

    assert estimates == pytest.approx([4, 8, 52, 56])


def test_new_jobs_get_a_solution_although_earlier_ones_used_up_its_budget(monkeypatch):
    # Each solution then takes the budget of several minutes, as with 200 tasks on 12 datasets.
    monkeypatch.setattr(entitlement, "_SECONDS_PER_VARIABLE", 0.1)
    first = create_task("first", compute_units=3)
    second = create_task("second", compute_units=3, start_seconds=10)
    workload = create_workload([create_boxes(40)], [first, second])

    # The estimate is 40 each, but two such leases cannot share a box.
    assert get_entitlements(workload, 15) == pytest.approx([20, 20], abs=0.01)

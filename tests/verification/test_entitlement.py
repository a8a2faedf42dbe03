"""The oracle against divisions computed by hand, and against a per-box reference program."""

import itertools
import random

import numpy as np
import pytest
from scipy.optimize import linprog
from support.histories import check_events, create_boxes, create_lease, create_task

from lomara.verification import entitlement, history, step_program
from lomara.verification.eligibility import compute_eligibility
from lomara.verification.run import index_history
from lomara.verification.share import compute_entitlements


def get_entitled_slots(*parts):
    tasks = check_events(*parts).tasks
    windows = {name: task.worst_window for name, task in tasks.items()}
    return {name: w.entitled_seconds / 600 if w else 0 for name, w in windows.items()}


def create_tasks(names, **keys):
    return [create_task(name, **keys) for name in names]


CASES = {
    "more tasks gain a tenant nothing": (
        [create_boxes(60, slot_count=1), create_task("a"), create_tasks("bcd", tenant="flood")],
        {"a": 30, "b": 10, "c": 10, "d": 10},
    ),
    "YARN vector with weights and maximums": (
        [
            create_boxes(45, slot_count=1),
            create_task("a", tenant_weight=2, max_leases=10),
            create_task("b", max_leases=11),
            create_task("c", max_leases=30),
            create_task("d", tenant_weight=0.5, max_leases=20),
        ],
        {"a": 10, "b": 11, "c": 16, "d": 8},
    ),
    "a limited task leaves the rest to its tenant": (
        [
            create_boxes(100, slot_count=1),
            create_task("a", tenant="t", max_leases=5),
            create_task("b", tenant="t"),
            create_task("c"),
        ],
        {"a": 5, "b": 45, "c": 50},
    ),
    "one lease per box and round": (
        [create_boxes(100), create_task("a", train_seconds=5), create_task("b", train_seconds=50)],
        {"a": 25, "b": 100},
    ),
    "scarce boxes are shared by weight": (
        [
            create_boxes(100, slot_count=1),
            create_boxes(12, "rare", slot_count=1, datasets=("data", "rare")),
            create_task("a", dataset="rare", tenant_weight=2),
            create_task("b", dataset="rare"),
            create_task("c"),
        ],
        {"a": 8, "b": 4, "c": 100},
    ),
    "two large compute slices do not share a box": (
        [create_boxes(30), create_tasks("ab", compute_units=3)],
        {"a": 15, "b": 15},
    ),
    "a large slice shares a box only with a small one": (
        [create_boxes(30), create_task("a", compute_units=3), create_tasks("bc", compute_units=2)],
        {"a": 15, "b": 15, "c": 15},
    ),
    "two large uplink slices do not share a box": (
        [
            create_boxes(10, uplink_mbps=15.9),
            create_boxes(10, "fast", uplink_mbps=16),
            create_tasks("ab", uplink_mbps=8),
        ],
        {"a": 15, "b": 15},
    ),
    "a slice that fills a box holds all its slots": (
        [create_boxes(30), create_task("a", compute_units=4), create_task("b")],
        {"a": 20, "b": 20},
    ),
    "a box that cannot finish in time is not owed": (
        [
            create_boxes(10, uplink_mbps=1),
            create_boxes(7, "fast"),
            create_task("a", update_mb=10),
        ],
        {"a": 7},
    ),
    "only online boxes count": (
        [create_boxes(10), create_task("a"), [history.BoxDown(300, f"box-{i}") for i in range(4)]],
        {"a": 8},
    ),
    "a weight change applies from its time": (
        [create_boxes(40, slot_count=1), create_tasks("ab"), history.WeightSet(300, "a", 3)],
        {"a": 20, "b": 20},  # "a" names the task, which is alone in its tenant.
    ),
    "a tenant's weight change": (
        [
            create_boxes(40, slot_count=1),
            create_task("a", tenant="t"),
            create_task("b"),
            history.WeightSet(300, "t", 3),
        ],
        {"a": 25, "b": 15},
    ),
    "merged tasks can use one lease per box together": (
        [
            create_boxes(40),
            create_task("a", tenant_weight=3, merge_family="f"),
            create_task("b", merge_family="f"),
            create_lease("box-0:1", "a b", 1, 2, "failed"),
        ],
        {"a": 30, "b": 10},
    ),
}


@pytest.fixture(params=["simplex", "interior point"])
def any_method(request, monkeypatch):
    if request.param == "interior point":
        monkeypatch.setattr(entitlement, "MAX_SIMPLEX_COLUMN_COUNT", 0)


@pytest.mark.usefixtures("any_method")
@pytest.mark.parametrize("case", CASES)
def test_entitlement_equals_manual_division(case):
    parts, expected = CASES[case]

    assert get_entitled_slots(*parts) == pytest.approx(expected, rel=1e-4)


@pytest.mark.usefixtures("any_method")
def test_each_phase_of_staggered_submissions_has_its_own_division():
    tasks = [create_task(f"t{index}", time=float(index)) for index in range(20)]
    run = index_history([*create_boxes(60, slot_count=1), *tasks, history.End(20)])

    entitlements = compute_entitlements(run, compute_eligibility(run))

    assert entitlements.start_times.tolist() == list(range(20))
    expected = np.tri(20) * 60 / np.arange(1, 21)[:, None]
    assert entitlements.slots == pytest.approx(expected, rel=1e-4)


def test_large_program_solves_simultaneous_submissions_once(monkeypatch):
    monkeypatch.setattr(entitlement, "MAX_SIMPLEX_COLUMN_COUNT", 0)
    tasks = [create_task(f"t{index}", time=0.004 * index) for index in range(6)]
    run = index_history([*create_boxes(60, slot_count=1), *tasks, history.End(20)])

    slots = compute_entitlements(run, compute_eligibility(run)).slots

    assert slots[:, 0] == pytest.approx([20, 20, 20, 10, 10, 10], rel=1e-4)


def test_failure_of_the_solver_is_an_error_and_not_a_lower_entitlement(monkeypatch):
    monkeypatch.setattr(step_program.StepProgram, "maximize_step", lambda *arguments: None)

    with pytest.raises(RuntimeError, match="linear program failed"):
        get_entitled_slots(create_boxes(10), create_tasks("abc"))


def divide_per_box(boxes, tasks):
    """Weighted max-min over each box's explicit task sets, freezing tasks one test at a time."""
    placements = [
        (index, subset)
        for index, box in enumerate(boxes)
        for size in range(1, box.slot_count + 1)
        for subset in itertools.combinations(tasks, size)
        if all(task.dataset in box.datasets for task in subset)
        and sum(task.compute_units for task in subset) <= box.compute_units
    ]
    box_rows = np.array([[index == i for index, _ in placements] for i in range(len(boxes))], float)
    task_rows = np.array([[task in subset for _, subset in placements] for task in tasks], float)
    levels = np.zeros(len(tasks))

    def find_growth(rates):
        matrix = np.block([[box_rows, np.zeros((len(boxes), 1))], [-task_rows, rates[:, None]]])
        limits = np.concatenate([np.ones(len(boxes)), -levels + 1e-9])
        return -linprog([0] * len(placements) + [-1], matrix, limits).fun

    while rising := [i for i, unit in enumerate(np.eye(len(tasks))) if find_growth(unit) > 1e-6]:
        rates = np.zeros(len(tasks))
        for index in rising:
            task = tasks[index]
            total = sum(tasks[i].weight for i in rising if tasks[i].tenant == task.tenant)
            rates[index] = task.tenant_weight * task.weight / total
        levels += rates * find_growth(rates)
    return {task.task: level for task, level in zip(tasks, levels, strict=True)}


@pytest.mark.usefixtures("any_method")
@pytest.mark.parametrize("seed", range(25))
def test_entitlement_equals_per_box_reference(seed):
    generator = random.Random(seed)
    boxes = [
        create_boxes(
            1,
            f"box{index}",
            datasets=tuple(generator.sample("xyz", generator.randint(1, 3))),
            slot_count=generator.randint(1, 2),
            compute_units=generator.choice([4, 5]),
        )[0]
        for index in range(12)
    ]
    tasks = [
        create_task(
            f"task{index}",
            tenant=f"tenant{(tenant := generator.randint(1, 3))}",
            tenant_weight=tenant,
            weight=generator.randint(1, 3),
            dataset=generator.choice("xyz"),
            compute_units=generator.randint(1, 3),
        )
        for index in range(5)
    ]

    actual = get_entitled_slots(boxes, tasks)

    assert actual == pytest.approx(divide_per_box(boxes, tasks), abs=1e-3)


def create_random_fleet(generator):
    """Tasks of one dataset and size can share columns, but their own limits often bind."""
    datasets = "uvwxyz"[: generator.randint(1, 6)]
    events = []
    for index in range(20):
        events += create_boxes(
            generator.randint(1, 5),
            f"class{index}",
            datasets=tuple(generator.sample(datasets, generator.randint(1, len(datasets)))),
            slot_count=generator.randint(1, 3),
            compute_units=generator.choice([4, 6]),
            uplink_mbps=generator.choice([5, 10]),
        )
    for index in range(generator.randint(5, 25)):
        tenant = generator.randint(1, 4)
        keys = {
            "weight": generator.choice([1, 2, 20]),
            "dataset": generator.choice(datasets),
            "compute_units": generator.choice([1, 2, 3]),
            "train_seconds": generator.choice([1, 5, 20]),
            "max_leases": generator.choice([None, None, None, 3]),
            "uplink_mbps": generator.choice([None, None, 4]),
        }
        events.append(create_task(f"t{index}", tenant=f"x{tenant}", tenant_weight=tenant, **keys))
    return events


@pytest.mark.parametrize("seed", range(20))
def test_method_for_large_programs_gives_the_same_entitlements(seed, monkeypatch):
    events = create_random_fleet(random.Random(seed))
    expected = get_entitled_slots(events)

    monkeypatch.setattr(entitlement, "MAX_SIMPLEX_COLUMN_COUNT", 0)

    assert get_entitled_slots(events) == pytest.approx(expected, rel=1e-4, abs=1e-3)

"""A task's wrong train_seconds must not cost another tenant its share."""

import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload, start_simulation

from lomara.protocol.link import GrantLeases
from lomara.scheduling.ledger import Ledger
from lomara.scheduling.understatement import update_yielding
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Dataset, WorkloadEvent
from lomara.verification.report import create_report

TRAIN_SECONDS = 200
UNFINISHABLE_MISS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.390")


class FixedDurationSimulator(Simulator):
    """Every lease trains for TRAIN_SECONDS, whatever its task declares."""

    def _deliver(self, cell, order):
        if isinstance(order, GrantLeases):
            order = replace(order, terms=replace(order.terms, train_seconds=TRAIN_SECONDS))
        super()._deliver(cell, order)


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


@pytest.mark.parametrize("declared_seconds", [TRAIN_SECONDS, 30])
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


@pytest.mark.slow
@pytest.mark.parametrize(
    ("task_count", "stop_seconds", "declared_seconds", "box_fraction"),
    [
        (1, 700, 30, 1.0),
        (1, 700, 100, 1.0),
        (2, None, 30, 1.0),
        (2, None, 100, 1.0),
        (1, 700, 30, 0.4),
        (1, 700, 100, 0.4),
        (2, None, 30, 0.4),
        (2, None, 100, 0.4),
    ],
)
def test_synchronous_task_keeps_its_share_after_cancelled_or_several_understated_tasks(
    task_count, stop_seconds, declared_seconds, box_fraction
):
    keys = {"round_seconds": 300, "min_updates": 3}
    other = {"dataset": "part", "train_seconds": declared_seconds, "stop_seconds": stop_seconds}
    tasks = [
        *(create_task(f"other-{index}", **other, **keys) for index in range(task_count)),
        create_task(
            "task", train_seconds=TRAIN_SECONDS, start_seconds=800, max_staleness=0, **keys
        ),
    ]
    workload = create_workload([create_boxes(60)], tasks, 1500, speed_sigma=0.15)
    datasets = (*workload.datasets, Dataset("part", box_fraction=box_fraction))
    simulator = FixedDurationSimulator(replace(workload, datasets=datasets))
    simulator.run_until(1400)

    assert simulator.controller.explain_share("task").window_share >= 0.9


@pytest.mark.slow
def test_synchronous_task_keeps_its_share_if_it_arrives_before_an_understated_task_reports():
    keys = {"round_seconds": 300, "min_updates": 3}
    later = {"train_seconds": TRAIN_SECONDS, "start_seconds": 100, "max_staleness": 0}
    tasks = [
        create_task("other", dataset="part", train_seconds=30, **keys),
        create_task("task", **later, **keys),
    ]
    workload = create_workload(
        [create_boxes(60)], tasks, 1700, dropout_probability=0.1, speed_sigma=0.15
    )
    datasets = (*workload.datasets, Dataset("part", box_fraction=0.4))
    events = FixedDurationSimulator(replace(workload, seed=2, datasets=datasets)).run()

    assert create_report(events, include_bound=False).tasks["task"].worst_share >= 0.9


@pytest.mark.parametrize("box_count", [8, 5])
def test_new_task_keeps_its_share_of_a_small_fleet_beside_an_understated_task(box_count):
    """The understated task has 3 of 8 boxes, or 2 of 5."""
    keys = {"round_seconds": 300, "min_updates": 1}
    later = {"train_seconds": TRAIN_SECONDS, "start_seconds": 800, "max_staleness": 0}
    tasks = [
        create_task("other", dataset="part", train_seconds=30, **keys),
        create_task("task", **later, **keys),
    ]
    workload = create_workload([create_boxes(box_count)], tasks, 2000)
    datasets = (*workload.datasets, Dataset("part", box_fraction=0.4))
    events = FixedDurationSimulator(replace(workload, datasets=datasets)).run()

    assert create_report(events, include_bound=False).tasks["task"].worst_share >= 0.9


@pytest.mark.parametrize(("declared_seconds", "min_own_share"), [(TRAIN_SECONDS, 0.9), (850, 0.66)])
def test_overstated_training_costs_only_its_own_task(declared_seconds, min_own_share):
    """With 850 s it is owed its boxes all the time, but a round of 300 s has one lease of 200 s."""
    keys = {"round_seconds": 300, "min_updates": 3}
    later = {"train_seconds": TRAIN_SECONDS, "start_seconds": 800, "max_staleness": 0}
    tasks = [
        create_task("other", dataset="part", train_seconds=declared_seconds, **keys),
        create_task("task", **later, **keys),
    ]
    workload = create_workload([create_boxes(60)], tasks, 2000)
    datasets = (*workload.datasets, Dataset("part", box_fraction=0.4))
    events = FixedDurationSimulator(replace(workload, datasets=datasets)).run()

    reports = create_report(events, include_bound=False).tasks
    assert reports["task"].worst_share >= 0.9
    assert reports["other"].worst_share >= min_own_share


def test_new_task_keeps_its_share_if_one_of_two_understated_tasks_has_two_boxes():
    keys = {"round_seconds": 300}
    later = {"train_seconds": TRAIN_SECONDS, "start_seconds": 800, "max_staleness": 0}
    tasks = [
        create_task("first", dataset="part", train_seconds=30, **keys),
        create_task("second", train_seconds=30, start_seconds=300, **keys),
        create_task("task", **later, **keys),
    ]
    workload = create_workload([create_boxes(8)], tasks, 1700)
    datasets = (*workload.datasets, Dataset("part", box_fraction=0.25))
    events = FixedDurationSimulator(replace(workload, datasets=datasets)).run()

    assert create_report(events, include_bound=False).tasks["task"].worst_share >= 0.9


def test_new_task_keeps_its_share_after_a_failover_during_an_understated_tasks_first_reports():
    later = {"train_seconds": TRAIN_SECONDS, "start_seconds": 800, "max_staleness": 0}
    tasks = [
        create_task("other", train_seconds=30, round_seconds=300),
        create_task("task", round_seconds=300, **later),
    ]
    faults = [WorkloadEvent(230, "kill", "leader", 30)]
    workload = create_workload([create_boxes(8)], tasks, 1700, events=faults, speed_sigma=0.1)
    events = FixedDurationSimulator(workload).run()

    assert create_report(events, include_bound=False).tasks["task"].worst_share >= 0.9


class SlowTenantSimulator(Simulator):
    """The leases of `tenants` train for 4 times their train_seconds."""

    def __init__(self, workload, tenants):
        super().__init__(workload)
        self._tenants = tenants

    def _deliver(self, cell, order):
        if isinstance(order, GrantLeases) and order.terms.tenants[0] in self._tenants:
            terms = replace(order.terms, train_seconds=4 * order.terms.train_seconds)
            order = replace(order, terms=terms)
        super()._deliver(cell, order)


def create_contested_workload(train_seconds, round_seconds, other_round_seconds, speed_sigma):
    """A lease of `other` takes 240 s, which leaves it little slack for a suspension."""
    tasks = [
        create_task("other", train_seconds=60, round_seconds=other_round_seconds),
        create_task("task", train_seconds=train_seconds, round_seconds=round_seconds),
    ]
    return create_workload([create_boxes(30, 1)], tasks, 1500, speed_sigma=speed_sigma)


@pytest.mark.slow
@pytest.mark.parametrize(
    "settings",
    [
        (45, 90, 120, 0.0),
        (90, 180, 120, 0.0),
        (45, 90, 80, 0.2),
        (60, 60, 120, 0.2),
        pytest.param((45, 90, 80, 0.0), marks=UNFINISHABLE_MISS),
    ],
)
def test_understated_task_yields_to_a_task_that_needs_every_box(settings):
    simulator = SlowTenantSimulator(create_contested_workload(*settings), {"other"})
    tasks = create_report(simulator.run(), include_bound=False).tasks

    assert tasks["task"].worst_share >= 0.9
    assert tasks["other"].version_count >= 8


@pytest.mark.slow
@pytest.mark.parametrize("settings", [(45, 90, 80, 0.0), (45, 90, 60, 0.0), (30, 60, 75, 0.05)])
def test_understated_task_yields_before_any_of_its_leases_finishes(settings):
    """Its leases take 242 s and outlast its time limit, so only overdue rounds get updates."""
    simulator = SlowTenantSimulator(create_contested_workload(*settings), {"other"})
    tasks = create_report(simulator.run(), include_bound=False).tasks

    assert tasks["task"].worst_share >= 0.9
    assert tasks["other"].version_count >= 4


def test_first_finished_lease_replaces_the_lower_bound_of_the_training_time():
    simulator = SlowTenantSimulator(create_contested_workload(45, 90, 120, 0.0), {"other"})
    simulator.run_until(150)
    training = simulator.controller.scheduler.jobs["other"].training_time
    assert training.is_lower_bound
    assert training.seconds == pytest.approx(147, abs=3)

    simulator.run_until(600)
    assert not training.is_lower_bound
    assert training.seconds == pytest.approx(240, rel=0.02)


@pytest.mark.parametrize(
    ("tenants", "expected"), [({"other"}, {"other"}), ({"other", "task"}, set()), (set(), set())]
)
def test_only_an_understated_task_yields_and_only_to_a_correct_one(tenants, expected):
    simulator = SlowTenantSimulator(create_contested_workload(60, 120, 120, 0.2), tenants)
    yielding_names = set()
    for time in range(500, 1000, 10):
        simulator.run_until(time)
        jobs = simulator.controller.scheduler.jobs
        yielding_names |= {name for name, job in jobs.items() if job.is_yielding}

    assert yielding_names == expected


@pytest.mark.parametrize(("slot_count", "expected"), [(3, False), (5, True)])
def test_understated_job_yields_only_above_its_declared_fraction_of_the_share(slot_count, expected):
    """It trains 4 times as long as it declares, so that fraction of 16 slots is 4."""
    simulator = start_simulation(create_contested_workload(60, 120, 120, 0.0))
    other, task = jobs = list(simulator.controller.scheduler.jobs.values())
    other.training_time.seconds, other.ledger, task.lag_seconds = 240.0, Ledger(0.0), 30.0
    other.ledger.set_entitlement(16, 0.0)
    other.ledger.add_slots(slot_count, 0.0)
    update_yielding(jobs, 600.0)

    assert other.is_yielding == expected

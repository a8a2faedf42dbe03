"""The scheduler lengthens the leases of a task that lags, within the task's bounds."""

import pytest
from msgspec.structs import replace
from support.scheduling import (
    create_boxes,
    create_synchronous_consortium,
    create_task,
    create_workload,
    start_simulation,
)

from lomara.leadership.share_estimation import advise_work_bounds, forecast_outlook
from lomara.protocol.errors import LomaraError
from lomara.simulation import population
from lomara.simulation.virtual import boxes
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import WorkloadEvent, create_task_spec, set_work_fractions
from lomara.verification.history import LeaseEnd
from lomara.verification.report import create_report

# Each slot has time for one nominal lease in a round, and for no second one.
SYNCHRONOUS_KEYS = {"max_staleness": 0, "train_seconds": 70, "round_seconds": 120}


def create_synchronous_workload(work_fractions="0.5-3", events=(), **keys):
    tasks = [create_task(name, **SYNCHRONOUS_KEYS | keys) for name in "abcd"]
    workload = create_workload([create_boxes(12)], tasks, 900, events=events, speed_sigma=0.1)
    return set_work_fractions(workload, work_fractions)


def run_workload(workload, **options):
    """Return the report, and the work of each elastic update."""
    events = Simulator(workload, **options).run()
    fractions = [x.work_fraction for x in events if isinstance(x, LeaseEnd) and x.work_fraction]
    return create_report(events, include_bound=False), fractions


def list_broken_promises(report):
    return [name for name, result in report.promises.items() if result.verdict == "broken"]


def test_task_at_max_leases_keeps_its_share_with_and_without_bounds():
    keys = {"max_leases": 4, "train_seconds": 70, "round_seconds": 100}
    nominal, nominal_fractions = run_workload(create_synchronous_workload(None, **keys))
    elastic, fractions = run_workload(create_synchronous_workload("0.8-1.6", **keys))

    assert min(nominal.worst_share, elastic.worst_useful_share) >= 0.9
    assert (nominal_fractions, nominal.mean_work_fraction) == ([], None)
    assert elastic.mean_work_fraction == pytest.approx(sum(fractions) / len(fractions))
    assert min(fractions) >= 0.8 - 1e-6
    assert 1.3 < max(fractions) <= 1.6 + 1e-3
    assert list_broken_promises(elastic) == []


@pytest.mark.slow
@pytest.mark.parametrize("options", [{}, {"cell_count": 2}, {"gateway_hold_seconds": 10.0}])
def test_synchronous_tasks_fill_their_rounds(options):
    workload = create_synchronous_workload()
    workload = replace(workload, fleet=replace(workload.fleet, site_count=2))

    report, fractions = run_workload(workload, **options)

    assert list_broken_promises(report) == []
    assert report.worst_useful_share >= 0.9
    assert max(fractions) > 1.3


@pytest.mark.parametrize("at_seconds", range(354, 366, 2))
def test_failover_at_a_seal_loses_no_round(at_seconds):
    events = [WorkloadEvent(at_seconds, "kill", "leader", 60)]

    report, _ = run_workload(create_synchronous_workload(events=events))

    assert report.worst_useful_share >= 0.9


def test_extension_into_a_later_round_is_not_lost_at_its_last_seal():
    task = create_task("a", train_seconds=60, round_seconds=50, max_staleness=1, max_leases=4)
    workload = create_workload([create_boxes(10, 1)], [task], 900, speed_sigma=0.3)

    report, fractions = run_workload(set_work_fractions(workload, "1-3"))

    assert max(fractions) > 1.3
    assert report.worst_useful_share == pytest.approx(report.worst_share, abs=0.01)


def test_task_without_a_lag_gets_nominal_leases():
    tasks = [create_task(name, train_seconds=30, round_seconds=20) for name in "abcd"]
    workload = set_work_fractions(create_workload([create_boxes(60)], tasks), "0.5-3")

    report, fractions = run_workload(workload)

    assert report.worst_share >= 0.9
    assert sum(fractions) / len(fractions) == pytest.approx(1, abs=0.03)


def test_earlier_agents_get_no_longer_lease(monkeypatch):
    nominal, _ = run_workload(create_synchronous_workload("0.5-1"))
    monkeypatch.setattr(population, "FEATURES", ())

    report, fractions = run_workload(create_synchronous_workload())

    assert fractions == []
    assert report.worst_share == pytest.approx(nominal.worst_share, abs=0.03)


@pytest.mark.parametrize("is_grant_followed", [True, False])
def test_trainer_with_fixed_work_is_extended_only_if_it_follows_its_grant(
    monkeypatch, is_grant_followed
):
    create_release, start_lease = boxes.Release, boxes.VirtualFleet._start_lease
    granted_fractions = []

    def start_fixed_lease(fleet, item, now):
        granted_fractions.append(item.order.work_fraction)
        if not is_grant_followed:
            item.order.work_fraction = 1.0
        start_lease(fleet, item, now)

    monkeypatch.setattr(boxes, "Release", lambda *x: create_release(*x, is_work_fixed=True))
    monkeypatch.setattr(boxes.VirtualLease, "fit_training", lambda _: None)
    monkeypatch.setattr(boxes.VirtualFleet, "_start_lease", start_fixed_lease)
    if not is_grant_followed:
        monkeypatch.setattr(boxes.VirtualLease, "get_work_fraction", lambda _: 1.0)
    task = create_task("a", max_leases=4, max_staleness=0, train_seconds=220, round_seconds=400)
    workload = create_workload([create_boxes(8)], [task], 4000)

    simulator = start_simulation(set_work_fractions(workload, "1-3"), 3900)

    job = simulator.controller.scheduler.jobs["a"]
    assert job.elasticity.response == ("granted" if is_grant_followed else "ignored")
    assert (max(granted_fractions[-8:]) > 1.1) == is_grant_followed


def test_submission_recommends_bounds_only_where_they_help():
    workload = create_synchronous_workload(None, train_seconds=50)
    scheduler = start_simulation(workload, 10).controller.scheduler
    spec = create_task_spec(workload, replace(workload.tasks[0], name="new", max_leases=2))

    def get_advice(**keys):
        changed = replace(spec, **keys)
        outlook = forecast_outlook(scheduler, changed, 1000, 1000)
        return outlook.expected_share, "".join(advise_work_bounds(changed, outlook))

    share, advice = get_advice()
    assert share < 0.9
    assert "min_work_fraction = 0.5 and max_work_fraction = 3" in advice
    assert get_advice(min_work_fraction=0.5, max_work_fraction=3.0) == (1.0, "")
    assert get_advice(max_staleness=2) == (1.0, "")
    assert get_advice(target_updates=2) == (share, "")
    assert get_advice(dataset="absent") == (0.0, "")


@pytest.mark.parametrize("text", ["3", "3-0.5", "0-1", "0.5-0.9", "0.5-11", "a-b", "0.5-3-4", ""])
def test_invalid_work_fractions_are_refused(text):
    with pytest.raises(LomaraError, match="expected MIN-MAX"):
        create_synchronous_workload(text)


@pytest.mark.slow
def test_synchronous_consortium_keeps_its_share():
    workload = set_work_fractions(create_synchronous_consortium(100, 900), "0.5-3")

    report, _ = run_workload(workload)

    assert list_broken_promises(report) == []
    assert report.worst_useful_share >= 0.8

"""The scheduling of leases that only evaluate."""

import pytest
from msgspec.structs import replace
from support.scenario import FAMILY
from support.scheduled_scenario import ScheduledScenario

from lomara.core.commands import UpdateTask
from lomara.scheduling.evaluations import MAX_SPARE_OFFER_COUNT, create_evaluation_offers
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, create_task_spec, load_workload
from lomara.verification.report import create_report


def start_final_evaluations(**settings):
    scenario = ScheduledScenario([4.0] * 3)
    scenario.start_leader()
    scenario.submit(max_versions=1, **settings)
    scenario.evaluation_seconds = 1  # Of version 0.
    scenario.run_for(30)
    scenario.evaluation_seconds = 100
    scenario.run_for(40)
    assert [lease.train for lease in scenario.list_leases()] == [False] * 3
    return scenario


@pytest.mark.parametrize("has_failover", [False, True])
def test_suspension_does_not_expire_an_evaluation_of_the_last_version(has_failover):
    scenario = start_final_evaluations(evaluation_box_count=3)
    if has_failover:
        scenario.start_leader()
    for index in range(12):
        scenario.submit(f"other{index}", tenant=f"tenant{index}")

    for _ in range(360):
        scenario.run_second()
    assert "expired" not in scenario.state.tasks["task"].error_counts
    assert scenario.state.tasks["task"].versions[1].evaluation_count == 3


@pytest.mark.parametrize(
    ("evaluation_seconds", "train_seconds"),
    [
        (100, 50),
        (170, 140),
    ],
)
def test_last_version_is_evaluated_beside_long_leases(evaluation_seconds, train_seconds):
    scenario = start_final_evaluations(evaluation_box_count=3)
    scenario.evaluation_seconds = evaluation_seconds
    changes = {"train_seconds": train_seconds, "round_seconds": 1.3 * train_seconds}
    for index in range(3):
        scenario.submit(f"other{index}", tenant=f"tenant{index}")
        scenario.apply(UpdateTask(f"other{index}", changes, 1))

    for _ in range(1000):
        scenario.run_second()
    assert scenario.state.tasks["task"].versions[1].evaluation_count == 3


def test_task_that_only_evaluates_with_max_leases_reaches_boxes_that_it_does_not_fill():
    scenario = ScheduledScenario([4.0, 4.0, 8.0])
    scenario.start_leader()
    scenario.submit(max_versions=0, evaluation_box_count=3, compute_units=4.0, max_leases=1)
    scenario.apply(UpdateTask("task", {"train_seconds": 100}, None))

    for _ in range(400):
        scenario.run_second()

    assert scenario.state.tasks["task"].status == "finished"


@pytest.mark.parametrize(
    "evaluation_box_count",
    [
        3,
        4,
    ],
)
def test_evaluations_of_the_last_version_leave_another_task_its_share(evaluation_box_count):
    scenario = start_final_evaluations(evaluation_box_count=evaluation_box_count, compute_units=4.0)
    scenario.submit("other", tenant="other", max_leases=1, min_updates=1, target_updates=1)

    run_seconds = 0
    for _ in range(600):
        scenario.run_second()
        run_seconds += any(x.train and not x.suspended for x in scenario.list_leases())

    assert scenario.state.tasks["task"].versions[1].evaluation_count == 3
    assert run_seconds >= 0.9 * 600


def start_task(evaluation_seconds, train_seconds=10, round_seconds=60, **settings):
    scenario = ScheduledScenario([4.0] * 3)
    scenario.evaluation_seconds = evaluation_seconds
    scenario.start_leader()
    scenario.submit(**{"evaluation_box_count": 3} | settings)
    changes = {"train_seconds": train_seconds, "round_seconds": round_seconds}
    scenario.apply(UpdateTask("task", changes, 1))
    return scenario, scenario.state.tasks["task"]


@pytest.mark.parametrize(
    "settings",
    [
        {"min_updates": 3, "target_updates": 3, "max_staleness": 0},
        {"min_updates": 3, "max_staleness": 0, "train_seconds": 50},
        {"max_staleness": 0, "train_seconds": 50},
        {"train_seconds": 25, "round_seconds": 10, "max_staleness": 5},
        {"max_leases": 1, "round_seconds": 10},
    ],
    ids=str,
)
def test_boxes_that_always_train_evaluate_every_version(settings):
    update_counts = []
    for box_count in (0, 3):
        scenario, task = start_task(1, evaluation_box_count=box_count, **settings)
        scenario.run_for(600)
        update_counts.append(task.acknowledged_count)

    assert {version.evaluation_count for version in task.versions[:-3]} == {3}
    assert update_counts[1] >= 0.7 * update_counts[0]
    assert task.error_counts == {}


def test_slow_panel_evaluates_a_sample_of_the_versions_and_still_trains():
    scenario, task = start_task(
        20, 2, 5, evaluation_box_count=2, retain_versions=1, max_staleness=5, max_versions=100
    )
    for _ in range(900):
        scenario.run_second()
        assert sum(bool(version.model_id) for version in task.versions) <= 10

    complete = [version.number for version in task.versions if version.evaluation_count == 2]
    assert (task.status, complete[-1]) == ("finished", 100)
    assert len(complete) >= 25
    assert min(scenario.update_counts.values()) >= 15 and len(scenario.update_counts) == 3


def test_hanging_evaluation_leaves_most_of_the_time_to_training():
    scenario, task = start_task(10**6, 2, 3, min_updates=3, max_staleness=0)
    scenario.run_for(900)

    assert task.versions[-1].number >= 0.75 * 900 / 3
    assert list(task.error_counts) == ["evaluate.timeout"]


def test_timeout_grows_until_a_slow_evaluation_finishes():
    scenario, task = start_task(50, 1, 5, max_versions=0)
    scenario.run_for(200)

    assert task.status == "finished"


def test_task_with_a_small_share_of_a_full_fleet_is_evaluated():
    scenario, task = start_task(2)
    for index in range(8):
        scenario.submit(f"other{index}", tenant=f"tenant{index}", target_updates=1)
    scenario.run_for(600)

    assert len(task.versions) > 5
    assert {version.evaluation_count for version in task.versions[:-2]} == {3}


def test_every_member_of_a_merged_job_is_evaluated():
    scenario, _ = start_task(1, max_versions=3, merge_size=2, **FAMILY)
    scenario.submit("other", evaluation_box_count=2, max_versions=3, merge_size=2, **FAMILY)
    scenario.compose("task")
    scenario.run_for(200)

    counts = [[x.evaluation_count for x in task.versions] for task in scenario.state.tasks.values()]
    assert counts == [[3] * 4, [2] * 4]


@pytest.mark.slow
def test_panels_of_a_full_fleet_evaluate_within_their_shares(monkeypatch):
    """A box trains each of the consortium's tasks only rarely."""

    def create_spec(workload, task):
        return replace(create_task_spec(workload, task), evaluation_box_count=10)

    monkeypatch.setattr("lomara.simulation.virtual.simulator.create_task_spec", create_spec)
    simulator = Simulator(replace(load_workload("consortium", Scale(0.05)), duration_seconds=1500))
    report = create_report(simulator.run(), include_bound=False)

    tasks = simulator.controller.state.tasks.values()
    counts = [x.evaluation_count for task in tasks for x in task.versions if x.publish_time < 900]
    assert sum(counts) >= 0.98 * 10 * len(counts)
    assert report.worst_share >= 0.9 and not report.is_broken


def test_backlog_of_many_tasks_bounds_the_decisions_and_their_offers(monkeypatch):
    offer_counts = []

    def count_offers(*arguments):
        offers = create_evaluation_offers(*arguments)
        offer_counts.append(len(offers))
        return offers

    monkeypatch.setattr("lomara.scheduling.dispatch.create_evaluation_offers", count_offers)
    scenario = ScheduledScenario([4.0] * 3)
    scenario.start_leader()
    for index in range(60):
        scenario.submit(f"task{index}", evaluation_box_count=3, max_versions=0)
        scenario.run_second()
    assert max(offer_counts) == 2 + MAX_SPARE_OFFER_COUNT

    offer_counts.clear()
    scheduler = scenario.controller.scheduler_guard.scheduler
    for job in scenario.state.jobs.values():
        scheduler.on_evaluations_added(job, job.pending_evaluations)
        scenario.controller.plan()
    assert len(offer_counts) <= 3

    scenario.evaluation_seconds = 1
    scenario.run_for(100)
    assert {task.status for task in scenario.state.tasks.values()} == {"finished"}

"""An ended task counts toward no limit on active tasks, and the clock skips its job."""

import pytest
from support.evaluations import grant_evaluation, run_evaluation_lease, send_release
from support.scenario import Scenario

from lomara.core import commands
from lomara.core.tasks import archives, count_limits
from lomara.protocol.errors import LomaraError


def finish_task(scenario, name):
    scenario.submit(name, max_versions=1)
    scenario.upload(scenario.grant("a", name))
    scenario.publish(name)


def test_only_running_and_paused_tasks_count_toward_the_active_limit(monkeypatch):
    monkeypatch.setattr(count_limits, "MAX_ACTIVE_TASK_COUNT", 2)
    scenario = Scenario()
    finish_task(scenario, "finished")
    scenario.submit("cancelled")
    scenario.apply(commands.ChangeTask("cancelled", "cancel"))
    scenario.submit("paused")
    scenario.apply(commands.ChangeTask("paused", "pause"))
    scenario.submit("running")

    for attempt in (
        lambda: scenario.submit("new"),
        lambda: scenario.apply(commands.ChangeTask("cancelled", "resume")),
        lambda: scenario.apply(commands.UpdateTask("finished", {"max_versions": 2}, None)),
    ):
        with pytest.raises(LomaraError, match="has 2 running or paused tasks"):
            attempt()

    scenario.apply(commands.ChangeTask("paused", "resume"))
    assert scenario.state.tasks["paused"].status == "running"


def test_ended_tasks_have_a_limit_of_their_own(monkeypatch):
    monkeypatch.setattr(count_limits, "MAX_TASK_COUNT", 1)
    scenario = Scenario()
    finish_task(scenario, "finished")

    with pytest.raises(LomaraError, match="delete some that have ended"):
        scenario.submit("new")


def test_finished_job_is_dormant_until_it_is_extended():
    scenario = Scenario()
    finish_task(scenario, "task")
    scenario.advance(1)
    assert scenario.state.list_active_jobs() == []

    scenario.apply(commands.UpdateTask("task", {"max_versions": 2}, None))
    scenario.upload(lease := scenario.grant("a"))

    assert scenario.publish() == [lease]


def test_cancelled_job_is_dormant_only_after_its_last_round():
    scenario = Scenario()
    scenario.submit()
    scenario.upload(lease := scenario.grant("a"))
    scenario.apply(commands.ChangeTask("task", "cancel"))
    scenario.advance(1)
    assert scenario.state.list_active_jobs() == [scenario.get_job()]

    assert scenario.publish() == [lease]
    scenario.advance(1)

    assert scenario.state.list_active_jobs() == []


@pytest.mark.parametrize(("task_id", "numbers"), [("other", [0]), ("", [0, 3]), ("", [0, 9])])
def test_archive_of_another_task_or_of_a_changeable_record_is_discarded(
    monkeypatch, task_id, numbers
):
    monkeypatch.setattr(archives, "RECENT_RECORD_COUNT", 1)
    scenario = Scenario()
    scenario.submit(retain_versions=2)
    for _ in range(4):
        scenario.upload(scenario.grant("a"))
        scenario.publish()
    blob = scenario.create_blob()

    scenario.apply(commands.ArchiveVersions("task", task_id, numbers, blob))

    assert len(scenario.state.tasks["task"].versions) == 5
    assert blob.id in scenario.context.deleted_blob_ids


@pytest.mark.parametrize(
    ("changes", "is_reopened"),
    [
        ({"config": {"filter": 2}}, True),
        ({"evaluation_box_count": 4}, True),
        ({"evaluation_box_count": 1, "config": {"filter": 2}}, False),
        ({"retain_versions": 2}, False),
    ],
)
def test_change_that_reopens_an_evaluation_counts_toward_the_active_limit(
    monkeypatch, changes, is_reopened
):
    scenario = Scenario()
    scenario.submit(max_versions=0, evaluation_box_count=3)
    run_evaluation_lease(scenario, "a", 1.0)
    for box in "bc":
        send_release(scenario, grant_evaluation(scenario, box), "failed", "evaluate.no_samples")
    for _ in range(3):
        scenario.advance(61)
    task, command = scenario.state.tasks["task"], commands.UpdateTask("task", changes, None)
    assert task.status == "finished"
    scenario.submit("other")
    monkeypatch.setattr(count_limits, "MAX_ACTIVE_TASK_COUNT", 1)

    if is_reopened:
        with pytest.raises(LomaraError, match="has 1 running or paused tasks"):
            scenario.apply(command)
        monkeypatch.undo()
    scenario.apply(command)

    assert task.status == ("running" if is_reopened else "finished")

"""An ended task counts toward no limit on active tasks, and the clock skips its job."""

import pytest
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

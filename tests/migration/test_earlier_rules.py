"""The rules of log formats 1 and 2, and what the conversion makes of their states."""

import pytest
from support.frozen_scenario import FAMILY, FrozenScenario

from lomara.core.leases.lifecycle import get_answer
from lomara.leadership.controller import Controller
from lomara.migration.frozen.core import commands, retention
from lomara.migration.frozen.core.state import AuditEntry
from lomara.migration.frozen.protocol.link import BoxLeft
from lomara.migration.frozen.protocol.site_api import SiteRules


def get_site_use(state):
    return state.task_records["task/"][0].sites["site"]


def publish_update(scenario, task="task"):
    scenario.upload_update(lease := scenario.grant_lease("a", task))
    scenario.publish_round(task)
    return lease


def merge_tenants():
    """Merge north/x, north/z and south/y, so that the distinct tenants do not match the tasks."""
    scenario = FrozenScenario(2)
    for name in "xz":
        scenario.submit_task(name, tenant="north", merge_tenants=("south",), **FAMILY)
    scenario.submit_task("y", tenant="south", merge_tenants=("north",), **FAMILY)
    scenario.compose_job("x")
    return scenario


@pytest.mark.parametrize(
    ("format_version", "expected_weights"), [(1, [100_000, 500]), (2, [200_000, 200_000])]
)
def test_evaluation_has_the_weight_of_its_log_format(format_version, expected_weights):
    scenario = FrozenScenario(format_version)
    scenario.submit_task(evaluation_box_count=1)
    for _ in expected_weights:
        scenario.send_evaluation(lease := scenario.grant_lease("a"), 1.0, 200_000)
        scenario.upload_update(lease)
        scenario.publish_round()

    versions = scenario.state.tasks["task"].versions[:2]
    assert [version.evaluation["loss"].weight for version in versions] == expected_weights


def test_lease_of_format_1_has_no_times():
    scenario = FrozenScenario(1)
    scenario.submit_task()
    scenario.grant_lease("a")

    use = get_site_use(scenario.convert_state())
    assert (use.lease_count, use.first_wall_time, use.last_wall_time) == (1, None, None)


def test_conversion_clears_a_time_from_1970():
    scenario = FrozenScenario(2)
    scenario.submit_task()
    scenario.grant_lease("a")
    use = get_site_use(scenario.state)
    use.first_wall_time, use.last_wall_time = 10.0, 1.7e9
    scenario.advance_time(20)

    use = get_site_use(scenario.convert_state())

    assert (use.first_wall_time, use.last_wall_time) == (None, 1.7e9)


def test_format_3_keeps_the_evaluations_of_format_2_and_counts_no_box_twice():
    scenario = FrozenScenario(2)
    scenario.submit_task(max_versions=0, evaluation_box_count=3)
    scenario.send_evaluation(lease := scenario.grant_lease("a"), 1.0)
    scenario.release_lease(lease, "evaluated")
    running = scenario.grant_lease("b")
    scenario.update_task(max_versions=5)

    scenario.set_format(3)
    leases = [scenario.grant_lease("a"), running, scenario.grant_lease("c")]
    for lease, loss in zip(leases, (1.0, 3.0, 8.0), strict=True):
        scenario.send_evaluation(lease, loss)

    mean = scenario.state.tasks["task"].versions[0].evaluation["loss"]
    assert (mean.total, mean.weight) == (120.0, 30)


def test_receipt_that_format_2_dropped_becomes_no_rejection():
    scenario = FrozenScenario(2)
    scenario.submit_task()
    lease = publish_update(scenario)
    for _ in range(65):
        scenario.release_lease(scenario.grant_lease("a"), "failed")

    assert get_answer(scenario.convert_state(), lease).is_forgotten


@pytest.mark.parametrize("has_returned", [False, True])
def test_receipt_of_a_box_that_format_2_removed_becomes_no_rejection(has_returned):
    scenario = FrozenScenario(2)
    scenario.submit_task()
    lease = publish_update(scenario)
    scenario.send_report(BoxLeft("a", 1, 0.0))
    scenario.apply(commands.RemoveBoxes(["a"]))
    if has_returned:
        scenario.join_box("a")

    assert get_answer(scenario.convert_state(), lease).is_forgotten


def test_conversion_pauses_the_tasks_whose_grants_are_too_large():
    scenario, text = FrozenScenario(2), "x" * 10**6
    for name in "xyzw":
        scenario.submit_task(name, config={"first": text}, **FAMILY)
    scenario.submit_task("single", config=dict.fromkeys("abcde", text))

    tasks = scenario.convert_state().tasks

    assert [name for name in tasks if tasks[name].status == "paused"] == ["x", "single"]


@pytest.mark.parametrize("withdrawal", ["north/y", "south/y", "north/z"])
def test_format_2_pairs_every_tenant_with_every_task(withdrawal):
    scenario = merge_tenants()
    lease = scenario.grant_lease("a", "x")

    scenario.apply(commands.SetSiteRules("site", SiteRules(withdrawals=(withdrawal,))))

    assert not scenario.state.boxes["a"].leases[lease].running


@pytest.mark.parametrize("tenant", ["north", "south"])
def test_conversion_gives_the_scheduler_the_tenant_of_each_task(tenant):
    scenario = merge_tenants()
    scenario.apply(commands.SetSiteRules("site", SiteRules(withdrawals=(f"{tenant}/y",))))

    controller = Controller(scenario.convert_state())

    (job,) = controller.scheduler.jobs.values()
    capacity = controller.state.boxes["b"].capacity
    assert job.requirements.is_offered_by(capacity) == (tenant == "north")


@pytest.mark.parametrize(
    "command", [commands.SplitJob([["x"], ["y"]]), commands.ChangeTask("x", "pause")]
)
def test_conversion_applies_a_split_that_waits_for_an_aggregation(command):
    scenario = FrozenScenario(2)
    for name in "xy":
        scenario.submit_task(name, **FAMILY)
    scenario.compose_job("x")
    publish_update(scenario, "x")
    scenario.upload_update(lease := scenario.grant_lease("a", "x"))
    scenario.advance_time(60)
    scenario.apply(command)
    assert list(scenario.state.jobs) == ["x+y"]

    jobs = scenario.convert_state().jobs

    for name in "xy":
        assert [entry.lease for entry in jobs[name].sealed_round.entries] == [lease]


def test_digest_of_a_dropped_version_0_comes_from_the_last_audited_submission(monkeypatch):
    monkeypatch.setattr(retention, "MAX_VERSION_RECORD_COUNT", 2)
    scenario = FrozenScenario(2)
    for actions in (("cancel", "delete"), ()):
        scenario.submit_task(retain_versions=1)
        digest = scenario.state.tasks["task"].versions[0].digest
        entry = AuditEntry("", "operator:a", "submit_task", "task", f"tenant=x digest={digest}")
        scenario.apply(commands.RecordAudit(entry))
        for action in actions:
            scenario.apply(commands.ChangeTask("task", action))
    for _ in range(3):
        publish_update(scenario)

    task = scenario.convert_state().tasks["task"]

    assert (task.versions[0].number, task.initial_digest) == (2, digest)

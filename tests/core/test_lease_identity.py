"""A lease outlives its task's spec, its job and its task, whose name can then be reused."""

import pytest
from msgspec.structs import replace
from support.identified_scenario import IdentifiedScenario
from support.scenario import FAMILY, WORKER
from support.task_changes import get_terms

from lomara.core import commands
from lomara.core.tasks import retention
from lomara.core.tasks.records import get_records
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.errors import LomaraError


@pytest.fixture
def scenario():
    return IdentifiedScenario()


@pytest.mark.parametrize("is_name_reused", [False, True])
def test_repeated_grant_keeps_its_terms_after_a_member_is_deleted(scenario, is_name_reused):
    lease = scenario.grant_merged_lease("xy")
    expected = get_terms(scenario, GrantWriter(scenario.state), lease)
    scenario.delete_task("y")
    if is_name_reused:
        scenario.submit("y", tenant="other", config={"study": "private"})
        scenario.grant("b", "y")

    assert get_terms(scenario, GrantWriter(scenario.state), lease) == expected


def test_leases_on_one_model_keep_the_specs_of_their_grants(scenario):
    scenario.submit(min_updates=2)
    earlier, writer = scenario.grant("a"), GrantWriter(scenario.state)
    scenario.apply(commands.UpdateTask("task", {"min_updates": 3}))
    later = scenario.grant("b")

    assert [get_terms(scenario, writer, x).min_updates for x in (earlier, later)] == [2, 3]


def test_lease_without_terms_does_not_stop_the_other_grants(scenario, caplog):
    for name in "xy":
        scenario.submit(name)
    scenario.grant("a", "x")
    scenario.state.task_records.clear()
    scenario.grant("b", "y")

    orders = GrantWriter(scenario.state).create_repeated_orders(scenario.state.workers[WORKER], 0)

    assert [order.terms.job for order in orders] == ["y"]
    assert "cannot create the grant of lease a:1" in caplog.text
    caplog.clear()


def test_cancellation_stops_a_merged_lease_after_a_members_name_is_reused(scenario):
    lease = scenario.grant_merged_lease("xy")
    scenario.delete_task("y")
    scenario.submit("y", tenant="other")
    scenario.apply(commands.ChangeTask("x", "cancel"))

    assert scenario.apply(commands.StopCancelledLeases("x")) == [link.RevokeLease(lease)]
    assert not scenario.state.boxes["a"].leases[lease].is_forfeited


def test_deleted_member_can_join_its_family_again_while_its_lease_runs(scenario):
    lease = scenario.grant_merged_lease("xyz")
    scenario.delete_task("z")

    scenario.submit("z", **FAMILY)

    assert scenario.get_job("z").tasks == ("x", "y", "z")
    assert scenario.upload(lease).acknowledged == []


def test_change_applies_to_a_job_whose_first_member_joined_after_a_lease(scenario):
    scenario.submit("x", **FAMILY)
    scenario.grant("a", "x")
    for name in "yz":
        scenario.submit(name, **FAMILY)
    scenario.apply(commands.SplitJob([["y", "x"], ["z"]]))

    scenario.apply(commands.UpdateTask("y", {"config": {"rate": 2}}))

    assert scenario.state.tasks["y"].spec.config == {"rate": 2}


def test_equal_values_of_other_types_are_other_settings(scenario):
    scenario.submit(config={"rate": 1})
    for box, value in (("a", 1.0), ("b", True)):
        lease = scenario.grant(box)
        orders = scenario.apply(commands.UpdateTask("task", {"config": {"rate": value}}))
        assert orders == [link.RevokeLease(lease)]
    scenario.grant("c")

    records = get_records(scenario.state, scenario.state.tasks["task"])
    assert [type(record.spec.config["rate"]) for record in records] == [int, float, bool]


def test_submission_can_be_repeated_after_the_record_of_version_0_is_dropped(scenario, monkeypatch):
    monkeypatch.setattr(retention, "MAX_VERSION_RECORD_COUNT", 2)
    scenario.submit(retain_versions=1, config={"rate": 1})
    task = scenario.state.tasks["task"]
    model = replace(scenario.create_blob(), digest=task.versions[0].digest)
    for _ in range(3):
        scenario.upload(scenario.grant("a"))
        scenario.publish()
    assert retention.list_versions(task)[0].number > 0

    scenario.apply(commands.SubmitTask(task.spec, task.info, model))

    other_spec = replace(task.spec, config={"rate": True})
    for spec, blob in ((other_spec, model), (task.spec, scenario.create_blob())):
        with pytest.raises(LomaraError, match="exists and is running"):
            scenario.apply(commands.SubmitTask(spec, task.info, blob))


def test_submission_can_be_repeated_after_a_change_of_the_weight(scenario):
    scenario.submit(weight=2.0)
    task = scenario.state.tasks["task"]
    spec, model = task.spec, replace(scenario.create_blob(), digest=task.initial_digest)
    for weight in (3.0, 4.0):
        scenario.apply(commands.SetWeight("task", "task", weight))

    for weight in (2.0, 4.0):
        scenario.apply(commands.SubmitTask(replace(spec, weight=weight), task.info, model))
    assert task.spec.weight == 4.0
    with pytest.raises(LomaraError, match="exists and is running"):
        scenario.apply(commands.SubmitTask(replace(spec, weight=5.0), task.info, model))


def test_submission_can_be_repeated_after_a_change_of_its_weight(scenario):
    scenario.submit()
    task = scenario.state.tasks["task"]
    spec, model = task.spec, replace(scenario.create_blob(), digest=task.initial_digest)
    scenario.apply(commands.SetWeight("task", "task", 5.0))

    scenario.apply(commands.SubmitTask(spec, task.info, model))

    assert task.spec.weight == 5.0

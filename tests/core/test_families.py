"""A family starts as one job, and after a split nothing that one group does reaches another."""

import pytest
from support.families import create_family
from support.lease_states import apply_actions
from support.scenario import FAMILY, Scenario
from support.shared_leases import create_shared_lease, create_trained_family
from support.task_changes import change_task

from lomara.core import commands
from lomara.core.state import RoundSummary
from lomara.core.tasks.changes import plan_change
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.errors import LomaraError


@pytest.mark.parametrize("keys", [{"max_versions": 2}, {"max_staleness": 0}])
def test_no_receipt_for_an_update_that_an_unchanged_group_cannot_publish(keys):
    scenario, lease = create_shared_lease(x=keys, y=keys)
    scenario.upload(scenario.grant("b", "x"))
    scenario.publish("x")

    assert not lease.running
    assert scenario.upload(lease.id).rejected
    assert not scenario.get_job("x").open_round.entries


@pytest.mark.parametrize("patch", [{"config": {"rate": 2}}, {"trainer": "other"}])
def test_change_of_one_group_revokes_no_lease_of_the_other(patch):
    scenario, lease = create_shared_lease()
    tasks = scenario.state.tasks
    with pytest.raises(LomaraError, match="use from_version=3"):
        change_task(scenario, "x", from_version=2, **patch)
    assert plan_change(scenario.state, tasks["x"], patch, None).earlier_update_count == 1
    change_task(scenario, "x", **patch)
    assert lease.running

    scenario.upload(lease.id)
    assert [scenario.publish(name) for name in "xy"] == [[lease.id], [lease.id]]
    assert "revoked" not in tasks["y"].error_counts


def test_change_revokes_a_lease_whose_other_group_is_cancelled():
    scenario, lease = create_shared_lease()
    apply_actions(scenario, "cancel", task="y")
    assert lease.running
    change_task(scenario, "x", from_version=2, config={"rate": 2})
    assert not lease.running


@pytest.mark.parametrize(("other_seconds", "is_running"), [(None, True), (170, True), (80, False)])
def test_abort_spares_a_lease_that_another_group_awaits(other_seconds, is_running):
    scenario, lease = create_shared_lease(
        x={"abort_seconds": 70}, y={"abort_seconds": other_seconds}
    )
    scenario.advance(90)
    assert (scenario.get_job("x").abort_count, lease.running) == (1, is_running)


@pytest.mark.parametrize(
    "command", [commands.SplitJob([["x"], ["y"]]), commands.ChangeTask("x", "pause")]
)
def test_change_after_a_split_during_an_aggregation_stays_in_its_group(command):
    scenario = create_trained_family()
    scenario.upload(lease := scenario.grant("a", "x"))
    scenario.advance(60)
    scenario.apply(command)
    change_task(scenario, "x", max_versions=2, optimizer={"learning_rate": 0.1})

    assert [scenario.publish(name) for name in "xy"] == [[lease], [lease]]
    changed, other = scenario.state.tasks.values()
    assert (changed.status, other.status) == ("finished", "running")
    assert (other.spec.max_versions, other.spec.optimizer.learning_rate) == (None, None)


def test_split_is_decided_while_a_round_is_sealed():
    scenario = create_trained_family()
    scenario.upload(scenario.grant("a", "x"))
    scenario.advance(60)
    scenario.get_job("x").summaries = [
        RoundSummary([[1.0, -1.0], [-1.0, 1.0]], 100, [1 / number] * 2) for number in range(1, 11)
    ]
    Controller(scenario.state).plan()
    assert list(scenario.state.jobs) == ["x", "y"]


@pytest.mark.parametrize("patch", [{"config": {"rate": 2}}, {"optimizer": {"learning_rate": 0.1}}])
def test_pending_change_keeps_no_member_out_of_a_waiting_family(patch):
    scenario = Scenario()
    scenario.submit("x", merge_size=3, **FAMILY)
    change_task(scenario, "x", from_version=2, **patch)
    for name in "yz":
        scenario.submit(name, merge_size=3, **FAMILY)
    assert list(scenario.state.jobs) == ["x+y+z"]

    scenario.compose("x")
    scenario.upload(scenario.grant("a", "x"))
    scenario.publish("x")
    first, _, last = (task.spec for task in scenario.state.tasks.values())
    assert (last.optimizer, last.config) == (first.optimizer, {})


def test_pending_change_of_a_shared_key_does_not_pass_to_another_tenant():
    scenario = Scenario()
    keys = FAMILY | {"merge_size": 2, "merge_tenants": ("tenant", "other")}
    scenario.submit("x", **keys)
    change_task(scenario, "x", from_version=2, trainer="replacement")
    with pytest.raises(LomaraError, match="task 'x' has a pending change"):
        scenario.submit("y", tenant="other", **keys)


@pytest.mark.parametrize(
    "steps",
    [
        "submit:x submit:y cancel:y delete:y submit:y submit:z",
        "submit:x cancel:x submit:y submit:z resume:x",
        "submit:x submit:y pause:y resume:y submit:z",
        "submit:x submit:y cancel:x submit:z resume:x",
    ],
)
def test_family_waits_for_every_member_and_starts_as_one_job(steps):
    scenario = Scenario()
    for step in steps.split():
        assert all(job.demand == "none" for job in scenario.state.jobs.values())
        action, name = step.split(":")
        if action == "submit":
            scenario.submit(name, merge_size=3, **FAMILY)
        else:
            apply_actions(scenario, action, task=name)
    scenario.compose("x")

    [job] = scenario.state.jobs.values()
    assert (sorted(job.tasks), job.demand) == (["x", "y", "z"], "train")


def test_member_that_resumes_after_its_family_has_started_trains_apart():
    scenario = Scenario()
    scenario.submit("x", merge_size=2, **FAMILY)
    apply_actions(scenario, "cancel", task="x")
    for name in "yz":
        scenario.submit(name, merge_size=2, **FAMILY)
    for name in "yz":
        apply_actions(scenario, "cancel", task=name)
    apply_actions(scenario, "resume", task="x")
    assert scenario.get_job("x").demand == "train"


@pytest.mark.parametrize("patch", [{"max_versions": 2}, {"max_staleness": 0}])
def test_limit_of_one_group_revokes_no_lease_of_the_other(patch):
    scenario, lease = create_shared_lease()
    change_task(scenario, "x", **patch)
    scenario.upload(scenario.grant("b", "x"))
    scenario.advance(70)
    assert scenario.get_job("x").sealed_round is None

    assert scenario.upload(lease.id).acknowledged == [lease.id]
    assert scenario.get_job("x").sealed_round.due_time == scenario.state.time
    assert [scenario.publish(name) for name in "xy"] == [["b:1", lease.id], [lease.id]]


def test_faster_group_waits_only_in_the_last_round_that_accepts_a_shared_lease():
    scenario, lease = create_shared_lease(x={"max_staleness": 1}, y={"max_staleness": 1})
    scenario.upload(scenario.grant("b", "x"))
    scenario.publish("x")
    scenario.upload(scenario.grant("b", "x"))
    scenario.advance(60)

    assert scenario.upload(lease.id).acknowledged == [lease.id]
    assert [scenario.publish(name) for name in "xy"] == [["b:2", lease.id], [lease.id]]


def test_round_waits_for_a_shared_lease_before_a_pending_limit():
    scenario, lease = create_shared_lease()
    change_task(scenario, "x", from_version=3, max_staleness=0)
    scenario.upload(scenario.grant("b", "x"))
    scenario.advance(60)

    assert scenario.upload(lease.id).acknowledged == [lease.id]


@pytest.mark.parametrize("has_expired", [False, True])
def test_round_stops_waiting_for_a_shared_lease_that_expires_or_vanishes(has_expired):
    scenario, lease = create_shared_lease(x={"max_staleness": 0}, y={})
    scenario.upload(scenario.grant("b", "x"))
    scenario.advance(60)
    assert scenario.get_job("x").sealed_round is None

    if has_expired:
        scenario.apply(commands.ExpireLeases([lease.id]))
    else:
        scenario.report(link.BoxLeft("a", scenario.state.boxes["a"].connection, 0.0))

    assert scenario.publish("x") == ["b:1"]


@pytest.mark.parametrize(("key", "value"), [("max_versions", 2), ("max_staleness", 0)])
def test_limit_that_a_shared_lease_already_exceeds_is_refused(key, value):
    scenario, lease = create_shared_lease()
    scenario.upload(scenario.grant("b", "x"))
    scenario.publish("x")

    with pytest.raises(LomaraError, match=f"shares with another group.*use {key}={value + 1}"):
        change_task(scenario, "x", **{key: value})
    change_task(scenario, "x", **{key: value + 1})

    assert lease.running


def test_joining_member_revokes_no_lease_of_a_paused_one():
    scenario = create_family("xyz")
    lease = scenario.grant("a", "x")
    apply_actions(scenario, "pause", task="y")
    scenario.submit("w", **FAMILY)

    assert scenario.upload(lease).acknowledged == [lease]


def test_groups_keep_the_count_of_aborted_rounds():
    scenario = create_family(x={"abort_seconds": 100}, y={"abort_seconds": 100})
    scenario.advance(100)
    scenario.apply(commands.SplitJob([["x"], ["y"]]))

    assert [scenario.get_job(name).abort_count for name in "xy"] == [1, 1]

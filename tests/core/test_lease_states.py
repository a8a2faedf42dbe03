"""Each administrative action against each state of a lease, on the state machine alone."""

import itertools

import pytest
from support.lease_states import (
    ACKNOWLEDGED,
    LEASE_STATES,
    UPLOADED,
    WORKING,
    apply_actions,
    create_lease,
    plan_orders,
)
from support.scenario import FAMILY, Scenario
from support.task_changes import change_task

from lomara.coordinator.api.stalls import describe_stall
from lomara.core import commands
from lomara.core.leases.lifecycle import get_answer
from lomara.protocol import link
from lomara.protocol.box import Receipt, Release
from lomara.protocol.errors import LomaraError


@pytest.fixture
def scenario():
    return Scenario()


def publish_remaining_rounds(scenario):
    published = []
    while "task" in scenario.state.tasks:
        scenario.advance(60)
        if scenario.get_job().sealed_round is None:
            break
        published += scenario.publish()
    return published


# The action, and its outcome for a lease that is working, uploaded, acknowledged and sealed.
# After "conflict", the refusal of the action, the update is published.
OUTCOMES = [
    (["pause"], "published published published published"),
    (["pause", "resume"], "published published published published"),
    (["cancel"], "rejected published published published"),
    (["cancel", "resume"], "rejected published published published"),
    (["delete"], "conflict conflict conflict conflict"),
    (["cancel", "delete"], "rejected rejected deleted deleted"),
    ({"retain_versions": 1, "round_seconds": 30}, "published published published published"),
    ({"max_versions": 2}, "published published published published"),
    ({"max_versions": 1}, "rejected rejected conflict conflict"),
    ({"max_versions": 1, "min_updates": 2}, "rejected rejected conflict conflict"),
    ({"max_versions": 1, "from_version": 2}, "rejected rejected conflict conflict"),
    *(
        (patch | {"from_version": from_version}, outcomes)
        for patch in (
            {"config": {"rate": 2}},
            {"trainer": "other"},
            {"max_update_norm": 5.0},
            {"max_sample_count": 5},
        )
        for from_version, outcomes in (
            (None, "rejected rejected published published"),
            (2, "rejected rejected conflict conflict"),
            (3, "published published published published"),
        )
    ),
]


@pytest.mark.parametrize("lease_state", LEASE_STATES)
@pytest.mark.parametrize(("action", "outcomes"), OUTCOMES, ids=[str(x) for x, _ in OUTCOMES])
def test_action_against_lease_state(scenario, action, outcomes, lease_state):
    groups = zip((WORKING, UPLOADED, ACKNOWLEDGED, ("sealed",)), outcomes.split(), strict=True)
    expected = next(outcome for group, outcome in groups if lease_state in group)
    scenario.submit()
    scenario.upload(scenario.grant("b"))
    scenario.publish()
    lease, error_code = create_lease(scenario, lease_state), None
    try:
        if isinstance(action, dict):
            change_task(scenario, **action)
        else:
            apply_actions(scenario, *action)
    except LomaraError as error:
        error_code = error.code
    if lease_state == "offline":
        scenario.join("a", running=[lease])
    scenario.upload(lease)

    assert error_code == ("conflict" if expected == "conflict" else None)
    assert (get_answer(scenario.state, lease) == Receipt(lease)) == (expected != "rejected")
    is_published = expected in ("published", "conflict")
    assert publish_remaining_rounds(scenario) == ([lease] if is_published else [])


@pytest.mark.parametrize("patch", [{"max_versions": 1}, {"max_staleness": 0}])
@pytest.mark.parametrize("order", itertools.permutations(["change", "seal", "upload"]), ids=str)
def test_limit_applies_to_a_round_that_opens_during_an_aggregation(scenario, patch, order):
    scenario.submit()
    scenario.upload(first := scenario.grant("a"))
    second = scenario.grant("b")
    for step in order:
        if step == "seal":
            scenario.advance(60)
        elif step == "upload":
            scenario.upload(second)
        elif order == ("seal", "upload", "change"):
            with pytest.raises(LomaraError, match="version 2 of task 'task' already has 1"):
                change_task(scenario, from_version=2, **patch)
        else:
            change_task(scenario, from_version=2, **patch)

    is_acknowledged = order[-1] != "upload"
    assert scenario.get_job().demand == ("train" if order[:2] == ("seal", "upload") else "none")
    assert (get_answer(scenario.state, second) == Receipt(second)) == is_acknowledged
    assert publish_remaining_rounds(scenario) == [first, second][: 1 + is_acknowledged]


def test_merged_lease_gets_no_receipt_after_one_of_its_tasks_has_ended(scenario):
    for name in "xy":
        scenario.submit(name, **FAMILY)
    scenario.compose("x")
    scenario.upload(scenario.grant("a", "x"))
    scenario.publish("x")
    lease = scenario.grant("a", "x")
    scenario.apply(commands.SplitJob([["x"], ["y"]]))
    # The change is refused while the lease's box is online.
    scenario.report(link.BoxLeft("a", scenario.state.boxes["a"].connection, 0.0))
    change_task(scenario, "x", max_versions=1)

    assert scenario.upload(lease).rejected


@pytest.mark.parametrize("is_scheduled", [True, False])
def test_pause_outlasts_the_end_and_the_extension_of_a_task(scenario, is_scheduled):
    scenario.submit(max_versions=1 if is_scheduled else 9)
    task = scenario.state.tasks["task"]
    if is_scheduled:
        change_task(scenario, from_version=2, max_versions=9)
    scenario.upload(scenario.grant("a"))
    apply_actions(scenario, "pause")
    scenario.publish()
    if not is_scheduled:
        for max_versions in (1, 1, 9):
            change_task(scenario, max_versions=max_versions)
    assert (task.status, scenario.get_job().demand) == ("paused", "none")

    apply_actions(scenario, "resume")
    for max_versions in (1, 9):
        change_task(scenario, max_versions=max_versions)
    assert task.status == "running"


def test_lower_retain_versions_does_not_wait_for_an_aggregation(scenario):
    scenario.submit()
    task = scenario.state.tasks["task"]
    for _ in range(3):
        scenario.upload(scenario.grant("a"))
        scenario.publish()
    create_lease(scenario, "sealed")
    for count in (3, 2):
        change_task(scenario, retain_versions=count, min_updates=2)
    assert [version.number for version in task.versions if version.model_id] == [2, 3]

    scenario.publish()
    assert [version.number for version in task.versions if version.model_id] == [3, 4]


@pytest.mark.parametrize("lease_state", ["acknowledged", "sealed"])
def test_task_with_a_lost_sum_says_so_and_can_be_deleted(scenario, lease_state):
    scenario.submit()
    create_lease(scenario, lease_state)
    job = scenario.get_job()
    for node in ("node0", "node1"):
        sum_id = (job.sealed_round or job.open_round).sums[0].blob_id
        scenario.apply(commands.ReconcileCopies(node, [sum_id], []))
    scenario.apply(commands.SetUnreadableBlobs([sum_id], []))
    stall = describe_stall(scenario.state, scenario.state.tasks["task"], None)
    assert "acknowledged updates" in stall
    assert "node0 or node1" in stall
    assert "`lomara task recover task --accept-data-loss`" in stall

    apply_actions(scenario, "cancel")
    late_report = scenario.create_aggregation_report()
    apply_actions(scenario, "delete")
    assert not scenario.state.blobs
    scenario.submit()
    create_lease(scenario, "sealed")
    scenario.report(late_report)
    assert len(scenario.state.tasks["task"].versions) == 1


@pytest.mark.parametrize("others", ["y", "yz"])
def test_deletion_of_a_member_leaves_the_sealed_round_to_the_others(scenario, others):
    for name in "x" + others:
        scenario.submit(name, **FAMILY)
    scenario.compose("x")
    sealed, waiting = scenario.grant("a", "x"), scenario.grant("b", "x")
    scenario.upload(sealed)
    scenario.advance(60)
    scenario.upload(waiting)
    late_report = scenario.create_aggregation_report("x")
    apply_actions(scenario, "cancel", "delete", task="x")
    scenario.report(late_report)
    [order] = plan_orders(scenario)
    scenario.report(link.JobComposed(order.job, order.round_id, scenario.create_blob()))

    [order] = plan_orders(scenario)
    assert [member.task for member in order.inputs.members] == list(others)
    assert [scenario.publish("y") for _ in range(2)] == [[sealed], [waiting]]


@pytest.mark.parametrize(
    ("is_listed", "is_reserved"), [(False, False), (True, False), (False, True)]
)
def test_hello_abandons_an_unlisted_upload_unless_a_sum_has_reserved_it(is_listed, is_reserved):
    scenario = Scenario()
    scenario.submit()
    lease_id = scenario.grant("a")
    scenario.report(link.BoxSent(Release(lease_id, "uploaded")))
    if is_reserved:
        scenario.report(link.ReserveMembers("sum", [lease_id], False))

    scenario.join("a", uploaded=[lease_id] * is_listed)

    is_kept = is_listed or is_reserved
    assert ("a" in scenario.get_job().leases) == is_kept
    assert scenario.store_sum(lease_id).acknowledged == [lease_id] * is_kept

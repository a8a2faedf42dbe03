"""Scenarios on the state machine alone. The invariants are checked after every command."""

from collections import defaultdict

import msgspec
import pytest
from support.scenario import FAMILY, WORKER, Scenario

from lomara.core import commands
from lomara.core.leases.lifecycle import get_answer
from lomara.core.machine import apply_command
from lomara.leadership.aggregation import AggregationDispatcher
from lomara.leadership.credits import CreditLedger
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import Receipt, Release, Resolve
from lomara.protocol.errors import LomaraError


@pytest.fixture
def scenario():
    return Scenario()


def test_repeated_sum_counts_once_also_after_publication(scenario):
    scenario.submit()
    lease = scenario.grant("a")
    assert scenario.upload(lease).acknowledged == [lease]
    assert scenario.store_sum(lease).acknowledged == [lease]
    assert scenario.publish() == [lease]
    assert scenario.store_sum(lease).acknowledged == [lease]
    assert scenario.report(link.BoxSent(Resolve(lease))) == [link.AnswerBox(Receipt(lease))]
    assert scenario.get_job().open_round.entries == []


def test_sum_with_a_decided_member_is_refused_whole(scenario):
    scenario.submit()
    committed, revoked, fresh = (scenario.grant(box) for box in "abc")
    scenario.upload(committed)
    scenario.apply(commands.PreemptLease(revoked))
    blob = scenario.create_blob()

    verdict = scenario.store_sum(committed, revoked, fresh, blob=blob)

    assert verdict.acknowledged == [committed]
    assert [rejection.lease for rejection in verdict.rejected] == [revoked]
    assert get_answer(scenario.state, fresh) is None
    assert blob.id in scenario.context.deleted_blob_ids


def test_sum_needs_copies_on_distinct_nodes_and_a_live_blob_id(scenario):
    scenario.submit()
    lease, old_blob = scenario.grant("a"), scenario.create_blob()
    single_node_blob = scenario.create_blob(nodes=("node0", "node0"))
    assert scenario.store_sum(lease, blob=single_node_blob).acknowledged == []
    scenario.advance(301)
    assert scenario.store_sum(lease, blob=old_blob).acknowledged == []
    assert scenario.store_sum(lease).acknowledged == [lease]


def test_resolved_lease_can_never_be_acknowledged(scenario):
    scenario.submit()
    lease = scenario.grant("a")
    scenario.report(link.BoxSent(Release(lease, "uploaded")))
    [order] = scenario.report(link.BoxSent(Resolve(lease)))
    assert scenario.store_sum(lease).rejected == [order.answer]


def test_zero_samples_do_not_count_toward_the_minimum(scenario):
    scenario.submit()
    assert scenario.store_sum(scenario.grant("a"), sample_count=0).rejected[0].code == "invalid"
    scenario.advance(600)
    assert scenario.get_job().sealed_round is None


def test_aborted_round_keeps_updates_and_version_number(scenario):
    scenario.submit(min_updates=2, abort_seconds=100)
    first, stalled = scenario.grant("a"), scenario.grant("b")
    scenario.upload(first)
    assert scenario.advance(100) == [link.RevokeLease(stalled)]
    second = scenario.grant("c")
    scenario.upload(second)
    assert scenario.publish() == [first, second]
    assert scenario.state.tasks["task"].versions[-1].number == 1


def test_minimum_counts_distinct_boxes(scenario):
    scenario.submit(min_updates=2)
    late = scenario.grant("a")
    for box in "bc":
        scenario.upload(scenario.grant(box))
    scenario.publish()
    scenario.upload(late)
    scenario.upload(scenario.grant("a"))
    scenario.advance(600)
    assert scenario.get_job().sealed_round is None
    assert [entry.weight for entry in scenario.get_job().open_round.entries] == [10 * 2**-0.5, 10]


def test_update_past_max_staleness_is_rejected_as_stale(scenario):
    scenario.submit(max_staleness=0)
    late = scenario.grant("a")
    scenario.upload(scenario.grant("b"))
    scenario.publish()
    assert scenario.upload(late).rejected[0].code == "stale"


def test_only_one_aggregation_result_publishes(scenario):
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    first, second = scenario.create_aggregation_report(), scenario.create_aggregation_report()
    for report in (first, second, first):
        scenario.report(report)
    assert [v.digest for v in scenario.state.tasks["task"].versions[1:]] == [first.model.digest]
    assert second.model.id in scenario.context.deleted_blob_ids
    assert first.model.id not in scenario.context.deleted_blob_ids


def test_revoked_capacity_is_reused_only_after_the_release(scenario):
    scenario.submit()
    scenario.submit("other")
    lease = scenario.grant("a", uplink_mbps=10.0)
    scenario.apply(commands.PreemptLease(lease))
    with pytest.raises(LomaraError, match="free capacity"):
        scenario.grant("a", "other")
    scenario.report(link.BoxSent(Release(lease, "revoked")))
    assert scenario.grant("a", "other") == "a:2"


def test_reconnected_box_keeps_its_lease_and_restarted_box_frees_it(scenario):
    scenario.submit()
    lease = scenario.grant("a")
    scenario.report(link.BoxLeft("a", 1, 0.0))
    assert scenario.state.tasks["task"].running_count == 0
    assert scenario.join("a", running=[lease, "a:99"]) == [link.WelcomeBox("a", 1, ["a:99"])]
    assert scenario.state.tasks["task"].running_count == 1
    scenario.join("a")
    assert scenario.state.boxes["a"].free_slot_count == 2


@pytest.mark.parametrize(("min_updates", "is_published"), [(1, True), (2, False)])
def test_cancelled_task_publishes_only_with_its_minimum(scenario, min_updates, is_published):
    scenario.submit(min_updates=min_updates)
    scenario.upload(scenario.grant("a"))
    scenario.apply(commands.ChangeTask("task", "cancel"))
    assert (scenario.get_job().sealed_round is not None) == is_published
    assert len(scenario.get_job().open_round.entries) == (0 if is_published else 1)


def test_cancelled_task_finishes_its_leases_and_deletion_revokes_them(scenario):
    for name in ("task", "other"):
        scenario.submit(name)
    leases = [scenario.grant(box) for box in "ab"]
    other_lease = scenario.grant("c", "other")
    for name in ("task", "other"):
        assert scenario.apply(commands.ChangeTask(name, "cancel")) == []
    for lease in leases:
        scenario.upload(lease)
    assert [entry.lease for entry in scenario.get_job().sealed_round.entries] == leases
    assert scenario.apply(commands.ChangeTask("other", "delete")) == [link.RevokeLease(other_lease)]


class CountingDict(dict):
    read_count = 0

    def __getitem__(self, key):
        self.read_count += 1
        return super().__getitem__(key)


@pytest.mark.parametrize("action", ["cancel", "pause"])
def test_clock_step_does_not_scan_the_leases_of_a_stopped_task(scenario, action):
    box_count, step_count = 100, 50
    scenario.submit()
    for index in range(box_count):
        scenario.join(f"box-{index}")
    leases = [scenario.grant(f"box-{index}") for index in range(box_count)]
    scenario.upload(scenario.grant("a"))
    # Most boxes vanish, and the others' updates arrive one in each step.
    for index in range(box_count - step_count - 1):
        scenario.report(link.BoxLeft(f"box-{index}", 1, 0.0))
    scenario.apply(commands.ChangeTask("task", action))
    boxes = scenario.state.boxes = CountingDict(scenario.state.boxes)

    for lease in leases[-step_count:]:
        scenario.upload(lease)
        boxes.read_count = 0
        apply_command(scenario.context, commands.AdvanceTime(scenario.state.time + 0.01))
        assert boxes.read_count <= 2
    assert scenario.get_job().sealed_round is None


def test_cancelled_task_waits_for_a_box_that_returned_after_the_cancellation(scenario):
    scenario.submit()
    first, second, returning = (scenario.grant(box) for box in "abc")
    scenario.upload(first)
    scenario.report(link.BoxLeft("c", 1, 0.0))
    scenario.apply(commands.ChangeTask("task", "cancel"))
    scenario.join("c", running=[returning], connection=2)

    scenario.upload(second)
    assert scenario.get_job().sealed_round is None
    scenario.upload(returning)
    assert len(scenario.get_job().sealed_round.entries) == 3


def test_retention_and_deletion_free_every_blob(scenario):
    scenario.submit(retain_versions=2, max_versions=5)
    for _ in range(5):
        scenario.upload(scenario.grant("a"))
        scenario.publish()
    assert scenario.state.tasks["task"].status == "finished"
    assert len(scenario.state.blobs) == 4  # Two models and two manifests.
    scenario.apply(commands.ChangeTask("task", "delete"))
    assert scenario.state.blobs == {}


def test_split_gives_each_member_every_merged_update_once(scenario):
    for name in ("x", "y"):
        scenario.submit(name, **FAMILY)
    scenario.compose("x")
    published, waiting, running = (scenario.grant(box, "x") for box in "abc")
    scenario.upload(published)
    scenario.advance(60)
    scenario.upload(waiting)
    scenario.apply(commands.SplitJob([["x"], ["y"]]))
    scenario.compose("y")
    scenario.upload(running)

    assert list(scenario.state.jobs) == ["x", "y"]
    for name in ("x", "y"):
        assert [scenario.publish(name) for _ in range(2)] == [[published], [waiting, running]]
        assert [version.number for version in scenario.state.tasks[name].versions] == [0, 1, 2]


def test_cancelled_member_leaves_the_others_their_leases(scenario):
    for name in ("x", "y", "z"):
        scenario.submit(name, **FAMILY)
    scenario.compose("x")
    lease = scenario.grant("a", "x")
    scenario.apply(commands.ChangeTask("z", "cancel"))
    scenario.compose("x")
    assert scenario.upload(lease).acknowledged == [lease]
    assert scenario.get_job("x").tasks == ("x", "y")
    assert scenario.publish("x") == [lease]


def test_composition_and_first_aggregation_are_distinct_orders(scenario):
    for name in ("x", "y"):
        scenario.submit(name, **FAMILY)
    orders = defaultdict(list)
    dispatcher = AggregationDispatcher(scenario.state, orders, CreditLedger(scenario.state))
    dispatcher.plan(scenario.state.workers, {WORKER})
    scenario.compose("x")
    scenario.upload(scenario.grant("a", "x"))
    scenario.advance(60)
    scenario.state.time_scale = 100  # No order has timed out in real time.
    dispatcher.plan(scenario.state.workers, {WORKER})
    assert [type(order) for order in orders[WORKER]] == [link.ComposeJob, link.AggregateRound]


def test_late_member_trains_apart(scenario):
    scenario.submit("x", **FAMILY)
    scenario.upload(scenario.grant("a", "x"))
    scenario.submit("y", **FAMILY)
    assert list(scenario.state.jobs) == ["x", "y"]


def test_late_member_does_not_wait_for_members_that_already_train(scenario):
    scenario.submit("x", merge_size=2, **FAMILY)
    scenario.submit("y", merge_size=2, **FAMILY)
    scenario.compose("x")
    scenario.upload(scenario.grant("a", "x"))
    scenario.submit("z", merge_size=2, **FAMILY)
    assert scenario.get_job("z").demand == "train"


def test_member_paused_while_its_family_assembles_blocks_nobody(scenario):
    scenario.submit("x", merge_size=2, **FAMILY)
    scenario.apply(commands.ChangeTask("x", "pause"))
    scenario.submit("y", merge_size=2, **FAMILY)
    scenario.apply(commands.ChangeTask("x", "resume"))
    assert [scenario.get_job(task).demand for task in "xy"] == ["train", "train"]


def test_box_that_declares_less_loses_its_newest_leases(scenario):
    scenario.submit("x")
    scenario.submit("y")
    older, newer = scenario.grant("a", "x"), scenario.grant("a", "y")
    orders = scenario.join("a", running=[older, newer], uplink_mbps=6.0)
    assert orders[-1] == link.WelcomeBox("a", 1, [newer])


def test_acknowledged_lease_of_a_deleted_task_does_not_resume(scenario):
    scenario.submit(min_updates=2)
    lease = scenario.grant("a")
    scenario.store_sum(lease)
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask("task", action))
    assert scenario.join("a", running=[lease])[-1] == link.WelcomeBox("a", 1, [lease])


def test_displaced_connection_is_closed_even_if_the_order_is_lost(scenario):
    worker = scenario.state.workers[WORKER]
    scenario.join("a", connection=2)
    assert GrantWriter(scenario.state).create_repeated_orders(worker, 0.0) == [
        link.DisconnectBox("a", 1)
    ]
    scenario.report(link.BoxLeft("a", 1, 0.0))
    assert GrantWriter(scenario.state).create_repeated_orders(worker, 0.0) == []


def test_lease_id_has_one_spelling():
    """`a:01` would match no open lease, and so be answered with the receipt of a finished one."""
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"lease": "a:01"}, Resolve)


@pytest.mark.parametrize(
    ("keys", "reason"),
    [
        ({"dataset": "other"}, "its dataset is 'other'"),
        ({"trunk_signature": "other"}, "trunk"),
        ({"tenant": "other", "merge_tenants": ("tenant",)}, "'tenant' has not listed 'other'"),
    ],
)
def test_incompatible_member_is_refused_with_the_reason(scenario, keys, reason):
    scenario.submit("x", **FAMILY)
    with pytest.raises(LomaraError, match=reason):
        scenario.submit("y", **FAMILY | keys)
    assert list(scenario.state.tasks) == ["x"]


def test_snapshot_round_trips_and_names_an_unknown_format(scenario):
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    scenario.grant("b")
    snapshot = encode_snapshot(scenario.state, b"scheduler")
    assert decode_snapshot(snapshot) == (scenario.state, b"scheduler")
    with pytest.raises(LomaraError, match="format version 9"):
        decode_snapshot(b"\x09" + snapshot[1:])

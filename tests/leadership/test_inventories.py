"""Which copies the leader counts, and which it orders again."""

import pytest
from support.leader import MODEL_ID, Leader

from lomara.core.blobs import add_blob, discard_blobs
from lomara.core.commands import SetDraining
from lomara.leadership.inventories import (
    DISK_FAILURE_SECONDS,
    INVENTORY_INTERVAL_SECONDS,
    INVENTORY_TIMEOUT_SECONDS,
)
from lomara.leadership.repair import COPY_TIMEOUT_SECONDS, MAX_COPY_BYTES
from lomara.protocol import link
from lomara.protocol.values import Blob
from lomara.storage.peers import create_blob


class ListingLeader(Leader):
    """The nodes in `files` answer each ListBlobs."""

    def __init__(self):
        super().__init__()
        self.files = {"a": [MODEL_ID], "b": [MODEL_ID], "c": []}

    def collect_copy_targets(self, seconds):
        targets = []
        for _ in range(round(seconds * 4)):
            for node, order in self.collect_deliveries(link.ListBlobs | link.CopyBlob, 0.25):
                if isinstance(order, link.CopyBlob):
                    targets.append(node)
                elif node in self.files:
                    self.report(node, link.Inventory(order.requested_time, self.files[node]))
        return targets

    def count_under_replicated(self):
        return self.controller.measure_redundancy().under_replicated_count


@pytest.fixture
def leader():
    leader = ListingLeader()
    assert leader.collect_copy_targets(4) == []
    assert leader.count_under_replicated() == 0
    return leader


def test_copies_of_a_node_that_cannot_list_them_stop_counting_and_are_replaced(leader):
    del leader.files["a"]

    assert not leader.collect_copy_targets(INVENTORY_INTERVAL_SECONDS + INVENTORY_TIMEOUT_SECONDS)
    assert leader.count_under_replicated() == 1
    assert "does not list" in leader.controller.inventories.describe_problem("a")
    assert leader.collect_copy_targets(DISK_FAILURE_SECONDS) == ["c"]

    leader.files["a"] = [MODEL_ID]
    leader.collect_copy_targets(INVENTORY_TIMEOUT_SECONDS + 1)
    assert leader.count_under_replicated() == 0


def test_node_without_a_directory_loses_its_copies_and_receives_none(leader):
    del leader.files["a"]
    leader.report("a", link.Inventory(leader.controller.state.time, [], "no directory"))

    assert leader.count_under_replicated() == 1
    assert set(leader.collect_copy_targets(3 * COPY_TIMEOUT_SECONDS)) == {"c"}


def test_drain_counts_only_the_copies_that_are_listed_after_it(leader):
    leader.files["a"] = []
    leader.controller.apply(SetDraining("c", True))  # In another cell, no action precedes it.

    assert leader.count_under_replicated() == 1
    assert leader.collect_copy_targets(1) == ["a"]


def test_restarted_node_counts_only_after_its_inventory(leader):
    leader.controller.disconnect(leader.controller.state.workers["a/0"].info)
    assert leader.count_under_replicated() == 1

    leader.connect("a")
    leader.report("a", link.Inventory(leader.controller.state.time - 0.1, [MODEL_ID]))
    assert leader.count_under_replicated() == 1

    leader.collect_copy_targets(1)
    assert leader.count_under_replicated() == 0


def test_node_that_returns_with_an_empty_disk_counts_only_after_its_repair(leader):
    """1.8."""
    leader.controller.disconnect(leader.controller.state.workers["a/0"].info)
    leader.files["a"] = []
    leader.connect("a")

    targets = []
    for _ in range(20):
        assert leader.count_under_replicated() == 1
        targets += leader.collect_copy_targets(0.25)

    (target,) = targets
    leader.report(target, link.CopyStored(MODEL_ID))
    assert leader.count_under_replicated() == 0


def test_silent_node_stops_counting_before_its_session_ends(leader):
    del leader.sessions["a"]

    assert leader.collect_copy_targets(2) == []
    assert "a/0" in leader.controller.state.workers
    assert leader.count_under_replicated() == 1


def test_new_leader_counts_nothing_and_copies_nothing_before_the_inventories(leader):
    leader.fail_over()
    for node in "abc":
        leader.connect(node)
    assert leader.count_under_replicated() == 1

    assert leader.collect_copy_targets(1) == []
    assert leader.count_under_replicated() == 0


def test_copy_from_before_a_restart_does_not_count_if_it_is_committed_late(leader):
    add_blob(leader.controller.state, Blob("0-late", "digest", 1, ["a", "b"]))
    add_blob(leader.controller.state, Blob("3-recent", "digest", 1, ["a", "b"]))

    assert leader.count_under_replicated() == 1


def test_repaired_copy_counts_although_an_earlier_listing_arrives_later(leader):
    requested_time = leader.controller.state.time
    leader.report("a", link.CopyLost(MODEL_ID))
    leader.report("c", link.CopyStored(MODEL_ID), link.Inventory(requested_time, []))

    assert leader.count_under_replicated() == 0


@pytest.mark.parametrize("has_failover", [False, True])
def test_listed_file_counts_again_only_after_its_node_has_checked_it(leader, has_failover):
    for node in "ab":
        leader.report(node, link.CopyLost(MODEL_ID))
    if has_failover:
        leader.fail_over()
        for node in "abc":
            leader.connect(node)

    targets = leader.collect_copy_targets(4 * COPY_TIMEOUT_SECONDS - 1)

    assert sorted(targets) == ["a", "a", "b", "b"]
    redundancy = leader.controller.measure_redundancy()
    assert (redundancy.unavailable_count, redundancy.last_copy_counts) == (1, {"a": 1, "b": 1})
    for node in "ab":
        leader.report(node, link.CopyStored(MODEL_ID))
    assert leader.count_under_replicated() == 0


@pytest.mark.parametrize("files", [[MODEL_ID], []], ids=["both", "last-copy"])
def test_files_whose_reads_fail_are_not_deleted(leader, files):
    """1.18. `files` are those of the other holder."""
    leader.files["b"] = files
    for node in "ab":
        leader.report(node, link.CopyLost(MODEL_ID))

    listing_count = 0
    for _ in range(round(4 * (2 * INVENTORY_INTERVAL_SECONDS + DISK_FAILURE_SECONDS))):
        for node, order in leader.collect_deliveries(link.ListBlobs | link.DeleteBlobs, 0.25):
            if isinstance(order, link.DeleteBlobs):
                assert MODEL_ID not in order.blob_ids
            else:
                leader.report(node, link.Inventory(order.requested_time, leader.files[node]))
                listing_count += node == "a"

    assert listing_count >= 2
    assert leader.controller.measure_redundancy().last_copy_counts["a"] == 1


def test_blob_without_any_file_is_no_nodes_last_copy(leader):
    leader.files |= {"a": [], "b": []}

    assert leader.collect_copy_targets(INVENTORY_INTERVAL_SECONDS + 1) == []

    redundancy = leader.controller.measure_redundancy()
    assert (redundancy.unavailable_count, redundancy.last_copy_counts) == (1, {})


@pytest.mark.parametrize("has_failover", [False, True])
def test_blob_without_any_file_may_be_only_on_its_former_holders_disks(leader, has_failover):
    leader.files |= {"a": [], "b": []}

    assert leader.collect_copy_targets(INVENTORY_INTERVAL_SECONDS + 1) == []
    if has_failover:
        leader.fail_over()
        for node in "abc":
            leader.connect(node)
        assert leader.collect_copy_targets(4) == []

    redundancy = leader.controller.measure_redundancy()
    assert redundancy.unavailable_count == 1
    assert [redundancy.get_former_copy_count(node) for node in "abc"] == [1, 1, 0]


def test_former_holder_of_a_readable_blob_has_no_last_copy(leader):
    leader.files["a"] = []

    assert leader.collect_copy_targets(INVENTORY_INTERVAL_SECONDS + 1)

    redundancy = leader.controller.measure_redundancy()
    assert redundancy.get_last_copy_count("a") == redundancy.get_former_copy_count("a") == 0


def test_copy_moves_to_another_node_only_when_it_stops_advancing(leader):
    leader.report("a", link.CopyLost(MODEL_ID))
    assert leader.collect_copy_targets(1) == ["a"]

    for _ in range(20):
        leader.report("a", link.CopyProgress([MODEL_ID]))
        assert leader.collect_copy_targets(COPY_TIMEOUT_SECONDS / 2) == []

    assert leader.collect_copy_targets(COPY_TIMEOUT_SECONDS) == ["c"]


def test_blobs_that_cannot_be_repaired_do_not_starve_an_older_one(leader):
    add_blob(leader.controller.state, Blob("1-corrupt", "digest", MAX_COPY_BYTES, ["c"]))
    leader.files["c"] = ["1-corrupt"]
    leader.report("c", link.CopyLost("1-corrupt"))
    assert leader.collect_copy_targets(1) == ["c"]
    del leader.sessions["a"]

    orders = leader.collect_orders(link.CopyBlob, 2 * COPY_TIMEOUT_SECONDS)

    assert MODEL_ID in [order.blob.id for order in orders]


def test_blob_whose_holders_cannot_list_it_is_unavailable(leader):
    del leader.files["a"], leader.files["b"]

    leader.collect_copy_targets(INVENTORY_INTERVAL_SECONDS + DISK_FAILURE_SECONDS)

    redundancy = leader.controller.measure_redundancy()
    assert (redundancy.unavailable_count, redundancy.last_copy_counts) == (1, {"a": 1, "b": 1})


def test_inventory_deletes_a_file_that_was_written_after_its_deletion(leader):
    """16.44. The other new file can still gain a reference."""
    state = leader.controller.state
    deleted, unreported = (create_blob(state.time, "0" * 32, 1) for _ in range(2))
    discard_blobs(leader.controller._context, [deleted])
    assert leader.collect_orders(link.DeleteBlobs, 1)

    leader.report("c", link.Inventory(state.time, [deleted.id, unreported.id]))

    orders = leader.collect_orders(link.DeleteBlobs, 1)
    assert {blob_id for order in orders for blob_id in order.blob_ids} == {deleted.id}

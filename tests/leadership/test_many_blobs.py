"""The lines of Python that a leader executes in one step do not grow with the blobs (16.68)."""

from types import SimpleNamespace

import pytest
from support.leader import Leader
from support.line_counts import count_lines

from lomara.coordinator.api.operations.cluster import summarize_cluster
from lomara.core.blobs import add_blob
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.leadership import inventories, repair
from lomara.protocol import link
from lomara.protocol.values import Blob

SMALL_COUNT, LARGE_COUNT = 300, 3000


def run_leader(leader, seconds):
    """Answer each request for an inventory."""
    for _ in range(4 * seconds):
        for node, order in leader.collect_deliveries(link.ListBlobs, 0.25):
            leader.report(node, link.Inventory(order.requested_time, list(order.digests)))


def create_leader(blob_count):
    leader = Leader()
    for index in range(blob_count):
        nodes = ["abc"[index % 3], "bca"[index % 3]]
        add_blob(leader.controller.state, Blob(f"0-{index}", "digest", 1000, nodes))
    run_leader(leader, 4)
    return leader


@pytest.mark.parametrize("is_leader", [True, False])
@pytest.mark.parametrize("stopped_nodes", ["", "a", "ab"])
def test_status_visits_no_blob(tmp_path, stopped_nodes, is_leader):
    cluster = create_cluster(tmp_path / "cluster", plan_nodes(3, None, 1, 7000)).load_config()
    node = SimpleNamespace(name="node0", cluster=cluster)

    def measure_status(blob_count):
        leader = create_leader(blob_count)
        for name in stopped_nodes:
            del leader.sessions[name]
        run_leader(leader, 30)
        status = summarize_cluster(leader.controller, node, is_leader=is_leader)
        expected_count = [0, 2 * blob_count // 3 + 1, blob_count + 1][len(stopped_nodes)]
        assert status.under_replicated_blob_count == expected_count
        assert status.unavailable_blob_count == (blob_count // 3 + 1) * (stopped_nodes == "ab")
        return count_lines(lambda: summarize_cluster(leader.controller, node, is_leader=is_leader))

    assert measure_status(LARGE_COUNT) < 1.1 * measure_status(SMALL_COUNT)


@pytest.mark.parametrize("stopped_nodes", ["", "a"])
def test_inventories_and_repairs_visit_only_the_blobs_that_they_change(monkeypatch, stopped_nodes):
    monkeypatch.setattr(repair, "MAX_COPY_COUNT", 4)

    def measure_plans(blob_count):
        leader = create_leader(blob_count)
        for name in stopped_nodes:
            del leader.sessions[name]
        return count_lines(lambda: run_leader(leader, 35))

    assert measure_plans(LARGE_COUNT) < 1.1 * measure_plans(SMALL_COUNT)


def test_copies_of_an_empty_disk_are_dropped_in_parts_and_never_count(monkeypatch):
    monkeypatch.setattr(inventories, "MAX_DROPPED_COPY_COUNT", 50)
    leader = create_leader(SMALL_COUNT)
    leader.connect("a")
    blobs, copy_counts = leader.controller.state.blobs.values(), [201]

    for _ in range(5):
        leader.report("a", link.Inventory(leader.controller.state.time, []))
        copy_counts.append(sum("a" in blob.copies for blob in blobs))
        assert leader.controller.measure_redundancy().under_replicated_count == 201
        assert "a" in dict(leader.collect_deliveries(link.ListBlobs, 0.5))

    assert copy_counts == [201, 151, 101, 51, 1, 0]

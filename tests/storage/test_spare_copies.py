"""Spare copies replace slow nodes, and must not multiply the load on a slow link."""

import asyncio

import pytest

from lomara.config import load_node_config
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.protocol.link import WorkerInfo
from lomara.protocol.placement import rank_workers
from lomara.protocol.values import Blob
from lomara.storage.peers import BlobPeers, create_blob

HEDGE_SECONDS = 0.01


@pytest.mark.parametrize(
    ("copy_count", "is_congested", "expected_count"),
    [(1, False, 2), (2, False, 3), (3, False, 5), (3, True, 3)],
)
async def test_slow_link_starts_one_spare_for_each_node_that_may_fail(
    tmp_path, monkeypatch, copy_count, is_congested, expected_count
):
    monkeypatch.setattr("lomara.transport.link_budget.LinkBudget.is_congested", is_congested)
    monkeypatch.setattr("lomara.storage.peers.MIN_HEDGE_SECONDS", HEDGE_SECONDS)
    cluster = create_cluster(tmp_path / "cluster", plan_nodes(1))
    peers = BlobPeers(load_node_config(cluster.get_node_directory("node0")))
    workers = [WorkerInfo(f"peer{i}/0", f"peer{i}", "", "", f"peer{i}:1", 0) for i in range(20)]
    addresses = []

    async def put_blob(address, *_):
        addresses.append(address)
        await asyncio.sleep(50 * HEDGE_SECONDS)

    monkeypatch.setattr(peers.client, "put_blob", put_blob)

    blob = await peers.store(create_blob(0.0, "", 1), memoryview(b"x"), workers, copy_count, "job")

    assert len(blob.nodes) >= copy_count
    assert len(addresses) == expected_count


@pytest.mark.parametrize(("is_limited", "expected_count"), [(False, 1), (True, 4)])
async def test_large_copies_on_a_full_link_use_all_workers_of_the_same_node(
    tmp_path, monkeypatch, is_limited, expected_count
):
    monkeypatch.setattr("lomara.transport.link_budget.LinkBudget.is_limited", is_limited)
    cluster = create_cluster(tmp_path / "cluster", plan_nodes(1))
    peers = BlobPeers(load_node_config(cluster.get_node_directory("node0")))
    names = [f"{node}/{index}" for node in "abc" for index in range(4)]
    workers = [WorkerInfo(name, name[0], "", "", name, 0) for name in names]
    addresses = set()

    async def put_blob(address, *_):
        addresses.add(address)

    monkeypatch.setattr(peers.client, "put_blob", put_blob)

    for index in range(40):
        await peers.store(Blob(str(index), "", 10**8, []), memoryview(b""), workers, 1, "job")

    assert {address[0] for address in addresses} == {rank_workers("job", names)[0][0]}
    assert len(addresses) == expected_count

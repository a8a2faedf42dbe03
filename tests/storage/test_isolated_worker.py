"""A worker that can fetch no model receives no upload, so no store shows that it is cut off."""

import asyncio
import socket

import pytest
from support.storage_nodes import DATA, find_other_node, nodes

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest
from lomara.storage import health, node_blobs
from lomara.storage.peers import create_blob
from lomara.testing.waiting import wait_until_async

__all__ = ["nodes"]


@pytest.fixture
async def reader_and_blob(nodes, monkeypatch):
    monkeypatch.setattr(health, "MIN_FAILURE_SECONDS", 0.0)
    monkeypatch.setattr(node_blobs, "PROBE_INTERVAL_SECONDS", 0.05)
    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")
    reader = find_other_node(nodes, blob)
    probes = asyncio.create_task(reader.blobs.run_probes(lambda: 0.0))
    yield reader, blob
    probes.cancel()
    await asyncio.gather(probes, return_exceptions=True)


async def test_worker_that_reaches_no_other_node_reports_a_failure(nodes, reader_and_blob):
    reader, blob = reader_and_blob
    for name in blob.nodes:
        await nodes[name].start_fault("dead")

    with pytest.raises(LomaraError):
        await reader.blobs.load(blob, "job")

    await wait_until_async(lambda: reader.blobs.get_health().failure, timeout=60)
    assert "fewer than copy_count=2" in reader.blobs.get_health().failure


async def test_unavailable_blob_is_no_failure_of_a_worker_that_can_store(nodes, reader_and_blob):
    reader, blob = reader_and_blob
    await nodes[blob.nodes[0]].start_fault("dead")
    await nodes[blob.nodes[1]].blobs.delete([blob.id])

    with pytest.raises(LomaraError):
        await reader.blobs.load(blob, "job")
    assert not reader.blobs.get_health().failure

    await wait_until_async(nodes[blob.nodes[1]].store.list_ids, timeout=60)  # The probe's blob.
    assert not reader.blobs.get_health().failure


async def test_worker_cut_off_from_a_models_holders_fetches_through_another(nodes, monkeypatch):
    blob = create_blob(0.0, compute_digest(DATA), len(DATA))
    blob.nodes = ["node0"]
    await nodes["node0"].blobs.write_copy(blob, DATA)
    monkeypatch.setattr(node_blobs, "_MIN_RELAY_TIMEOUT_SECONDS", 60.0)
    peers = nodes["node1"].blobs.peers
    get_address = peers.get_address
    with socket.socket() as closed:  # It is bound but does not listen, so it refuses connections.
        closed.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed.getsockname()[1]}"
        peers.get_address = lambda x: address if x.node == "node0" else get_address(x)

        assert await nodes["node1"].blobs.load(blob, "job", is_shared=True) == DATA


async def test_workers_do_not_keep_asking_each_other_for_an_unavailable_model(nodes, monkeypatch):
    blob = create_blob(0.0, compute_digest(DATA), len(DATA))
    blob.nodes = ["node0"]
    await nodes["node0"].start_fault("dead")
    monkeypatch.setattr(node_blobs, "_MIN_RELAY_TIMEOUT_SECONDS", 3600.0)

    with pytest.raises(LomaraError, match="cannot fetch blob"):
        async with asyncio.timeout(60):
            await nodes["node1"].blobs.load(blob, "job", is_shared=True)


@pytest.mark.parametrize("writer", ["node1", "node2"])
async def test_store_uses_a_drained_node_when_another_disk_fails(nodes, writer):
    nodes["node0"].directory.draining_nodes.append("node0")
    await nodes["node1"].start_fault("failed_disk")

    blob = await nodes[writer].blobs.store(DATA, 0.0, "job")

    assert sorted(blob.nodes) == ["node0", "node2"]

"""A worker that can fetch no model receives no upload, so no store shows that it is cut off."""

import asyncio

import pytest
from storage.test_replication import DATA, find_other_node, nodes
from support.waiting import wait_until_async

from lomara.protocol.errors import LomaraError
from lomara.storage import health, node_blobs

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

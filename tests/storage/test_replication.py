"""Replication, fetching and spooling between in-process nodes with real sockets and files."""

import asyncio
import errno
import os
import random
import shutil
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace
from support.storage_nodes import DATA, StubConnection, find_other_node, nodes

from lomara.aggregator.context import CACHE_MEMORY_SHARE, SUM_MEMORY_SHARE, UPLOAD_MEMORY_SHARE
from lomara.aggregator.worker import Worker
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import (
    CopyBlob,
    CopyLost,
    CopyProgress,
    CopyStored,
    Inventory,
    ListBlobs,
)
from lomara.storage.blob_service import BlobService
from lomara.storage.blob_store import BlobStore
from lomara.storage.buffers import BufferPool
from lomara.storage.memory_cache import MemoryCache
from lomara.storage.node_blobs import MAX_CONCURRENT_REPAIR_COUNT, NodeBlobs
from lomara.storage.peers import BlobPeers, create_blob
from lomara.storage.spool import MIN_CHUNK_BYTES, Spool
from lomara.transport.connection import Connection
from lomara.transport.link_budget import TransferPriority, use_priority
from lomara.transport.messages import GetBlob

__all__ = ["nodes"]


@pytest.mark.parametrize("fault", ["dead", "paused", "slow", "failed_disk"])
@pytest.mark.parametrize("faulty_name", ["node1", "node2"])
async def test_store_avoids_a_faulty_peer(nodes, fault: str, faulty_name: str) -> None:
    await nodes[faulty_name].start_fault(fault)

    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")

    assert set(blob.nodes) == nodes.keys() - {faulty_name}
    assert all(nodes[name].store.read(blob.id) == DATA for name in blob.nodes)


async def test_holder_sends_a_blob_from_an_offset(nodes) -> None:
    blob, holder = await nodes["node0"].blobs.store(DATA, 0.0, "job"), nodes["node0"]
    handle_request, offsets = holder.service.handle_request, []

    async def record_request(connection: Connection, request: GetBlob) -> None:
        offsets.append(request.offset)
        await handle_request(connection, request)

    holder.service.handle_request = record_request
    client, suffix = nodes["node1"].blobs.peers.client, memoryview(bytearray(len(DATA) - 500_000))
    address = holder.directory.workers[0].peer_address
    async with client.open_blob(address, blob, offset=500_000) as source:
        await source.receive_into(suffix)

    assert suffix == DATA[500_000:]
    assert offsets == [500_000]


async def test_store_avoids_its_own_failed_disk(nodes) -> None:
    await nodes["node0"].start_fault("failed_disk")

    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")

    assert sorted(blob.nodes) == ["node1", "node2"]


async def test_store_fails_rather_than_keep_one_copy(nodes) -> None:
    await nodes["node1"].start_fault("dead")
    await nodes["node2"].start_fault("failed_disk")

    with pytest.raises(LomaraError, match="fewer than copy_count=2") as caught:
        await nodes["node0"].blobs.store(DATA, 0.0, "job")
    assert caught.value.code == "unavailable"


async def test_draining_node_receives_no_copy(nodes) -> None:
    nodes["node0"].directory.draining_nodes.append("node0")

    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")

    assert sorted(blob.nodes) == ["node1", "node2"]


@pytest.mark.parametrize("stripe_count", [1, 3])
async def test_copy_with_another_digest_is_not_stored(nodes, stripe_count: int) -> None:
    peers = BlobPeers(nodes["node0"].config)
    address = peers.get_address(nodes["node0"].directory.workers[1])

    with pytest.raises(LomaraError, match="another digest"):
        await peers.client.put_blob(
            address, create_blob(0.0, "0" * 32, len(DATA)), DATA, stripe_count
        )

    assert nodes["node1"].store.list_ids() == []
    peers.close()


async def test_urgent_blob_is_stored_in_stripes(nodes, monkeypatch) -> None:
    monkeypatch.setattr("lomara.storage.peers.STRIPE_BYTES", len(DATA) // 3)
    handle_request, requests = BlobService.handle_request, []

    async def record_request(service, connection, request) -> None:
        requests.append(type(request).__name__)
        await handle_request(service, connection, request)

    monkeypatch.setattr(BlobService, "handle_request", record_request)

    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job", is_urgent=True)

    assert set(requests) == {"PutStripedBlob", "PutStripe"}
    assert all(nodes[name].store.read(blob.id) == DATA for name in blob.nodes)


@pytest.mark.parametrize(("slow_name", "fast_name"), [("node1", "node2"), ("node2", "node1")])
async def test_urgent_blob_goes_to_the_fastest_peer(
    nodes, monkeypatch, slow_name, fast_name
) -> None:
    monkeypatch.setattr("lomara.storage.peers.STRIPE_BYTES", len(DATA))
    monkeypatch.setattr("lomara.storage.peers.MIN_HEDGE_SECONDS", 60.0)
    blobs = nodes["node0"].blobs
    blobs.peers._last_seconds_per_byte[slow_name] = 1.0
    blobs.peers._last_seconds_per_byte[fast_name] = 0.5

    blob = await blobs.store(DATA, 0.0, "job", is_urgent=True)

    assert blob.nodes == ["node0", fast_name]
    assert blobs.peers._last_seconds_per_byte[fast_name] != 0.5


async def test_corrupt_copy_is_reported_on_read_and_repaired(nodes) -> None:
    node = nodes["node0"]
    blob = await node.blobs.store(DATA, 0.0, "job")
    node.corrupt_copy(blob)

    assert await node.blobs.load(blob, "job") == DATA
    assert node.reports == [CopyLost(blob.id)]

    await node.blobs.repair_copy(blob)
    assert node.reports[-1] == CopyStored(blob.id)
    assert node.store.read(blob.id) == DATA


async def test_burst_of_repairs_reuses_a_few_connections(nodes, monkeypatch) -> None:
    blobs = [await nodes["node0"].blobs.store(DATA[:100], 0.0, "job") for _ in range(60)]
    target, connections = find_other_node(nodes, blobs[0]), set()
    handle_request = BlobService.handle_request

    async def record_connection(service, connection, request) -> None:
        connections.add(connection)
        await handle_request(service, connection, request)

    monkeypatch.setattr(BlobService, "handle_request", record_connection)
    await asyncio.gather(*map(target.blobs.repair_copy, blobs))

    assert len(target.store.list_ids()) == len(blobs)
    assert len(connections) <= 2 * MAX_CONCURRENT_REPAIR_COUNT  # For each of the two holders.


@pytest.mark.parametrize("fault", ["dead", "paused", "slow"])
async def test_fetch_avoids_a_faulty_holder(nodes, fault: str, monkeypatch) -> None:
    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")
    await nodes["node0"].start_fault(fault)
    order_workers = BlobPeers.order_workers
    monkeypatch.setattr(
        BlobPeers,
        "order_workers",
        lambda *args, **_: sorted(order_workers(*args), key=lambda worker: worker.node),
    )

    assert await find_other_node(nodes, blob).blobs.load(blob, "job") == DATA


async def test_fetch_asks_no_worker_whose_session_has_ended_meanwhile(nodes, monkeypatch) -> None:
    """Bug 16.46."""
    reader, holder, other = nodes.values()
    deleted = create_blob(0.0, "0" * 32, 1)
    deleted.nodes = [holder.config.name]

    async def end_sessions(connection: Connection, request: GetBlob) -> None:
        reader.directory.workers = reader.directory.workers[:1]
        raise LomaraError("unavailable", "an injected failure")

    monkeypatch.setattr(holder.service, "handle_request", end_sessions)

    with pytest.raises(LomaraError, match="an injected failure"):
        await reader.blobs.load(deleted, "job")

    assert (holder.get_count, other.get_count) == (1, 0)


async def test_scrub_finds_a_corrupt_copy(nodes) -> None:
    node = nodes["node0"]
    _, damaged = [await node.blobs.store(DATA, 0.0, "job") for _ in range(2)]
    node.corrupt_copy(damaged)

    await node.blobs.scrub_blobs(min_age_seconds=0)

    assert node.reports == [CopyLost(damaged.id)]


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EBADMSG, errno.EACCES])
async def test_last_copy_survives_a_transient_read_error(nodes, monkeypatch, error_number) -> None:
    node = nodes["node0"]
    blob = await node.blobs.store(DATA, 0.0, "job")
    await nodes[blob.nodes[1]].blobs.delete([blob.id])
    node.blobs.memory_cache.remove(blob.id)

    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", mock.Mock(side_effect=OSError(error_number, "injected")))
        await node.blobs.scrub_blobs(min_age_seconds=0)
        await node.blobs.repair_copy(blob)
    assert {type(report) for report in node.reports} == {CopyLost}
    await node.blobs.repair_copy(blob)

    assert node.reports[-1] == CopyStored(blob.id)
    assert node.store.read(blob.id) == DATA


async def test_scrub_continues_after_a_file_without_a_readable_inode(nodes) -> None:
    node = nodes["node0"]
    blobs = [await node.blobs.store(DATA, 0.0, "job") for _ in range(3)]
    for path in (node.store.get_path(blob.id) for blob in blobs):
        path.unlink()
        path.symlink_to(path)  # Both stat and open fail, with ELOOP.

    await node.blobs.scrub_blobs(min_age_seconds=1e-9)

    assert sorted(report.blob_id for report in node.reports) == sorted(x.id for x in blobs)


@pytest.mark.parametrize("is_scrubbed", [False, True])
async def test_file_with_another_blobs_content_is_replaced(nodes, is_scrubbed: bool) -> None:
    node = nodes["node0"]
    blob, other = [await node.blobs.store(data, 0.0, "job") for data in (DATA[1:], DATA[:-1])]
    shutil.copy(node.store.get_path(other.id), node.store.get_path(blob.id))
    node.blobs.memory_cache.remove(blob.id)

    if is_scrubbed:
        await node.blobs.report_inventory(ListBlobs(1.0, {blob.id: blob.digest}))
        await node.blobs.scrub_blobs(min_age_seconds=0)
    else:
        assert await node.blobs.load(blob, "job") == DATA[1:]
    assert node.reports[-1] == CopyLost(blob.id)

    await node.blobs.repair_copy(blob)
    assert node.store.read(blob.id) == DATA[1:]


async def test_lost_directory_is_reported_with_and_without_a_request(nodes) -> None:
    node, reports = nodes["node0"], asyncio.Queue()
    blobs = NodeBlobs(node.config, BufferPool(0), 0, lambda: node.directory, reports.put_nowait)
    await blobs.report_inventory(ListBlobs(1.0))
    watch = asyncio.create_task(blobs.watch_directory())
    async with asyncio.timeout(30):
        assert [await reports.get() for _ in range(2)] == [Inventory(1.0, [])] * 2
        await node.start_fault("failed_disk")
        assert "missing" in (await reports.get()).problem
        await blobs.report_inventory(ListBlobs(2.0))
        assert "missing" in reports.get_nowait().problem
    watch.cancel()
    await blobs.close()


async def test_slow_repair_reports_progress_and_is_not_restarted(nodes, monkeypatch) -> None:
    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")
    target = find_other_node(nodes, blob)
    monkeypatch.setattr("lomara.storage.peers.get_transfer_timeout", lambda size: 0.0)
    monkeypatch.setattr("lomara.storage.peers.MIN_RESPONSE_SECONDS", 60.0)
    target.blobs.peers.client.set_timeout(60.0)

    await asyncio.gather(*(target.blobs.repair_copy(blob, progress_seconds=0.0) for _ in range(2)))

    assert target.reports[0] == CopyProgress([blob.id])
    assert target.reports[-1] == CopyStored(blob.id)
    assert sum(node.get_count for node in nodes.values()) == 1


async def test_worker_reports_the_progress_that_a_copy_order_requests(nodes) -> None:
    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")
    target, worker = find_other_node(nodes, blob), mock.Mock()
    worker._context.blobs = target.blobs

    Worker.on_order(worker, CopyBlob(blob, progress_seconds=0.0))
    await worker._context.tasks.start.call_args.args[0]

    assert target.reports[0] == CopyProgress([blob.id])


async def test_workers_of_a_node_fetch_a_model_once(nodes) -> None:
    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")
    workers = [find_other_node(nodes, blob).create_worker() for _ in range(3)]

    results = await asyncio.gather(
        *(worker.load(blob, "job", is_shared=True) for worker in workers * 10)
    )

    assert all(result == DATA for result in results)
    assert sum(node.get_count for node in nodes.values()) == 1
    for worker in workers:
        await worker.close()


async def test_fetch_that_ends_just_before_a_claim_is_not_repeated(nodes, monkeypatch) -> None:
    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")
    worker, touch = find_other_node(nodes, blob).create_worker(), Path.touch

    def finish_fetch_and_touch(marker_path, **options):
        BlobStore(marker_path.parent, durable=False).write(blob, memoryview(DATA))
        touch(marker_path, **options)

    monkeypatch.setattr(Path, "touch", finish_fetch_and_touch)

    assert await worker.load(blob, "job", is_shared=True) == DATA
    assert sum(node.get_count for node in nodes.values()) == 0


async def test_deleted_blob_is_not_found_but_unreachable_one_is_unavailable(nodes) -> None:
    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")
    reader = find_other_node(nodes, blob).blobs
    for node in nodes.values():
        await node.blobs.delete([blob.id])

    with pytest.raises(LomaraError) as deleted:
        await reader.load(blob, "job")
    await nodes["node0"].start_fault("dead")
    with pytest.raises(LomaraError) as unreachable:
        await reader.load(blob, "job")

    assert (deleted.value.code, unreachable.value.code) == ("not_found", "unavailable")


# A slow upload's file bypasses the page cache. A reused file changes between the two kinds.
@pytest.mark.parametrize("upload_seconds", [(0, 0, 0), (60, 60, 0), (0, 60, 60)])
async def test_spool_uses_memory_then_reused_files_then_refuses(
    tmp_path: Path, upload_seconds: tuple[float, ...]
) -> None:
    size = 5 * 2**20 - 100
    spool = Spool(tmp_path, BufferPool(10**8), memory_bytes=size + 100, file_bytes=2 * size + 200)
    for seed in range(3):
        slots = [spool.allocate(size, upload_seconds[seed]) for _ in range(3)]
        assert spool.allocate(size) is None
        contents = [random.Random(3 * seed + index).randbytes(size) for index in range(3)]
        for slot, content in zip(slots, contents, strict=True):
            connection = StubConnection(memoryview(content), failure_offset=1_500_000)
            consumed = bytearray()
            with pytest.raises(ConnectionResetError):
                await slot.receive(connection, consumed.extend)
            assert 0 < slot.received_bytes <= connection.offset
            connection.offset = slot.received_bytes
            await slot.receive(connection, consumed.extend)
            assert consumed == content
        for slot, content in zip(slots, contents, strict=True):
            assert bytes(slot.map_data()) == content
            slot.save(saved_path := tmp_path / "saved")
            assert saved_path.read_bytes() == content
            saved_path.unlink()
            slot.release()

    assert len(list(tmp_path.iterdir())) == 2
    assert spool.written_bytes == 6 * size
    await spool.close()


async def test_small_uploads_exceed_the_spools_share_while_memory_is_spare(tmp_path: Path) -> None:
    size = 4 * 2**20
    spool = Spool(tmp_path, BufferPool(200 * size), memory_bytes=100 * size, file_bytes=size)
    slots = [spool.allocate(size) for _ in range(130)]

    assert [slot.is_file for slot in slots] == [False] * 129 + [True]
    assert spool.allocate(size) is None
    for slot in slots:
        slot.release()
    assert not any(spool.allocate(size).is_file for _ in range(129))
    await spool.close()


class StalledConnection:
    async def receive_into(self, destination: memoryview, consume=len) -> None:
        await asyncio.Event().wait()


@pytest.mark.parametrize("is_cache_filled_first", [False, True])
@pytest.mark.parametrize(("upload_mib", "upload_count"), [(4, 450), (16, 250)])
async def test_uploads_and_cache_leave_the_shares_of_sums_within_the_budget(
    tmp_path: Path, upload_mib: int, upload_count: int, is_cache_filled_first: bool
) -> None:
    budget_bytes = 2000 * 2**20  # No page of it is touched.
    pool = BufferPool(budget_bytes)
    spool = Spool(tmp_path, pool, int(budget_bytes * UPLOAD_MEMORY_SHARE), file_bytes=10**10)
    cache = MemoryCache(int(budget_bytes * CACHE_MEMORY_SHARE), pool)

    def fill_cache() -> None:
        for index in range(60):
            cache.add(f"blob-{index}", pool.allocate(8 * 2**20))

    if is_cache_filled_first:
        fill_cache()
    uploads = []
    for _ in range(upload_count):
        slot = spool.allocate(upload_mib * 2**20)
        uploads.append(asyncio.create_task(slot.receive(StalledConnection(), len)))
        await asyncio.sleep(0)
    fill_cache()

    # Beyond the budget, each upload to a file keeps a buffer of the minimum size.
    min_buffer_bytes = upload_count * MIN_CHUNK_BYTES
    sum_bytes = 2 * SUM_MEMORY_SHARE * budget_bytes
    assert pool.used_bytes + sum_bytes <= budget_bytes + min_buffer_bytes
    assert pool.used_bytes > 0.7 * budget_bytes
    for upload in uploads:
        upload.cancel()
    await asyncio.gather(*uploads, return_exceptions=True)
    await spool.close()


@pytest.mark.parametrize("max_cluster_version", [4, 5])
@pytest.mark.parametrize("priority", TransferPriority)
async def test_fetch_tells_a_holder_of_this_release_that_a_version_waits(
    nodes, monkeypatch, priority, max_cluster_version
) -> None:
    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")
    peers, holder = find_other_node(nodes, blob).blobs.peers, nodes["node0"].directory.workers[0]
    holder = replace(holder, max_cluster_version=max_cluster_version)
    send_request = mock.AsyncMock(wraps=peers.client._pool.send_request)
    monkeypatch.setattr(peers.client._pool, "send_request", send_request)

    with use_priority(priority):
        await peers.fetch(blob, memoryview(bytearray(blob.size)), [holder], "job")

    is_expected = priority is TransferPriority.PUBLICATION and max_cluster_version == 5
    assert (b"is_awaited" in msgspec.json.encode(send_request.call_args.args[1])) == is_expected

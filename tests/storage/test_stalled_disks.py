"""Every wait for a disk ends, and a disk or a peer that advances is never given up."""

import asyncio
import gc
import os
import threading
import time
from functools import partial

import pytest
from support.storage_nodes import DATA, StubConnection, find_other_node, nodes

from lomara.protocol.errors import LomaraError
from lomara.protocol.health import WorkerHealth
from lomara.protocol.link import CopyLost, ListBlobs
from lomara.storage import disk_threads, file_io, health, node_blobs, peers, spool
from lomara.storage.buffers import BufferPool
from lomara.storage.disk_threads import MAX_ABANDONED_COUNT, DiskThreads
from lomara.testing.waiting import wait_until_async

__all__ = ["nodes"]


@pytest.fixture
def stall_calls(monkeypatch):
    """Return a function that blocks the named function of `os`, until its result is set."""
    resumed = threading.Event()

    def stall_function(name):
        monkeypatch.setattr(disk_threads, "STALL_TIMEOUT_SECONDS", 2.0)
        monkeypatch.setattr(disk_threads, "CHECK_INTERVAL_SECONDS", 0.05)
        function = getattr(os, name)
        monkeypatch.setattr(os, name, lambda *args: resumed.wait(60) and function(*args))
        return resumed

    yield stall_function
    resumed.set()


wait_until = partial(wait_until_async, timeout=30)


@pytest.mark.slow
async def test_upload_to_a_stalled_spool_fails_and_its_file_is_not_reused(tmp_path, stall_calls):
    files = spool.Spool(tmp_path, BufferPool(0), 0, 10**8)
    slot, resumed = files.allocate(len(DATA)), stall_calls("pwritev")

    with pytest.raises(spool.SpoolError, match="no progress"):
        await slot.receive(StubConnection(DATA, len(DATA)), len)
    slot.release()
    assert files.get_health().failure
    assert files.capacity_bytes == 0

    resumed.set()
    await wait_until(lambda: not files.get_health().failure and not list(tmp_path.iterdir()))
    await files.close()


@pytest.mark.parametrize(("upload_seconds", "is_slow"), [(0.01, True), (600, False)])
async def test_spool_is_slow_only_if_it_delays_an_upload(
    tmp_path, monkeypatch, upload_seconds, is_slow
):
    monkeypatch.setattr(spool, "MIN_SLOW_WRITE_SECONDS", 0.0)
    write = os.pwritev
    monkeypatch.setattr(os, "pwritev", lambda *args: time.sleep(0.01) or write(*args))
    files = spool.Spool(tmp_path, BufferPool(0), 0, 10**8)
    slot = files.allocate(len(DATA), upload_seconds)

    await slot.receive(StubConnection(DATA, len(DATA)), len)

    assert await slot.load_data() == DATA
    assert bool(files.get_health().slowness) == is_slow
    await files.close()


@pytest.mark.slow
async def test_call_that_advances_outlasts_the_timeout_and_so_does_a_queued_one(monkeypatch):
    monkeypatch.setattr(disk_threads, "STALL_TIMEOUT_SECONDS", 1.5)
    monkeypatch.setattr(file_io, "_MAX_STEP_BYTES", 1)

    def transfer_slowly(descriptor, parts, offset):
        time.sleep(0.03 * len(parts[0]))
        return len(parts[0])

    threads = DiskThreads("disk", 1)
    slow_call = threads.run(file_io.transfer_range, transfer_slowly, 0, DATA[:100], 0)

    assert await asyncio.gather(slow_call, threads.run(len, DATA)) == [None, len(DATA)]


async def test_cancelled_calls_to_a_stalled_disk_keep_few_buffers():
    threads, buffers, resumed = DiskThreads("disk", 16), BufferPool(0), threading.Event()
    for _ in range(40):
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0.005):
                await threads.run(lambda data: resumed.wait(60), buffers.allocate(2**20))
    await asyncio.sleep(0)  # Until then, this task holds the last cancellation's traceback.
    gc.collect()
    used_bytes = buffers.used_bytes
    resumed.set()

    assert used_bytes == MAX_ABANDONED_COUNT * 2**20
    assert await threads.run(len, DATA) == len(DATA)


@pytest.mark.slow
async def test_copy_to_a_stalled_disk_is_refused(nodes, stall_calls):
    stall_calls("fsync")

    with pytest.raises(LomaraError, match=r"node[12] cannot store a blob: the disk made no"):
        await nodes["node0"].blobs.store(DATA, 0.0, "job")


@pytest.mark.slow
async def test_disk_that_lists_but_does_not_read_reports_a_problem(nodes, stall_calls):
    node = nodes["node0"]
    await node.blobs.write_copy(peers.create_blob(0.0, "0" * 32, len(DATA)), DATA)
    resumed = stall_calls("preadv")

    await node.blobs.scrub_blobs(min_age_seconds=0)
    await node.blobs.report_inventory(ListBlobs(1.0))
    resumed.set()
    await wait_until(lambda: not node.blobs.get_health().failure)
    await node.blobs.report_inventory(ListBlobs(2.0))

    assert CopyLost not in map(type, node.reports)
    assert [report.problem for report in node.reports] == ["its disk does not answer", ""]


@pytest.mark.slow
async def test_worker_whose_stores_fail_says_so_until_a_probe_succeeds(nodes, monkeypatch):
    monkeypatch.setattr(health, "MIN_FAILURE_SECONDS", 0.0)
    monkeypatch.setattr(node_blobs, "PROBE_INTERVAL_SECONDS", 0.05)
    blobs = nodes["node0"].blobs
    await nodes["node1"].start_fault("dead")
    await nodes["node2"].start_fault("failed_disk")
    probes = asyncio.create_task(blobs.run_probes(lambda: 0.0))

    with pytest.raises(LomaraError):
        await blobs.store(DATA, 0.0, "job")
    assert "fewer than copy_count=2" in blobs.get_health().failure

    nodes["node2"].store.directory.mkdir()
    await wait_until(lambda: blobs.get_health() == WorkerHealth())
    probes.cancel()


async def test_slow_copy_completes_and_is_reported(nodes, monkeypatch):
    for module in (peers, node_blobs):
        monkeypatch.setattr(module, "get_transfer_timeout", lambda size: 0.0)
    blobs = nodes["node0"].blobs

    store = asyncio.create_task(blobs.store(DATA, 7.0, "job"))
    await asyncio.sleep(0)

    assert blobs.get_health().oldest_blob_time == 7.0
    assert len((await store).nodes) >= 2
    assert blobs.get_health().slowness


async def test_fetch_returns_to_a_slow_holder_if_the_other_has_stalled(nodes, monkeypatch):
    blob = await nodes["node0"].blobs.store(DATA, 0.0, "job")
    await nodes[blob.nodes[1]].start_fault("slow")
    monkeypatch.setattr(peers, "MIN_RESPONSE_SECONDS", 0.05)
    monkeypatch.setattr(nodes["node0"].blobs, "load_local", lambda _: asyncio.sleep(0.3, DATA))
    reader = find_other_node(nodes, blob).blobs
    monkeypatch.setattr(reader.peers, "order_workers", lambda key, workers, **_: list(workers))

    assert await reader.load(blob, "job") == DATA

"""A node with a slow link delays only its own copies, and reports that it is slow."""

import asyncio
import contextlib
from unittest import mock

import pytest
from support.storage_nodes import DATA, nodes
from support.waiting import wait_until_async

from lomara.aggregator import sums
from lomara.aggregator.sums import ReplicatedSumStore, UnusableUpdatesError
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.errors import RETRYABLE_CODES
from lomara.protocol.tensors import compute_digest
from lomara.storage import copy_limiter, health, node_blobs, peers
from lomara.storage.blob_service import BlobService
from lomara.storage.buffers import BufferPool
from lomara.storage.peers import create_blob
from lomara.transport.messages import Continue, PutBlob, PutStripedBlob

__all__ = ["nodes"]


@pytest.fixture(autouse=True)
def shorten_timeout(monkeypatch):
    monkeypatch.setattr(copy_limiter, "MIN_SLOW_COPY_SECONDS", 0.0)


async def wait_forever(*_):
    await asyncio.Event().wait()


@pytest.mark.parametrize("request_type", [PutBlob, PutStripedBlob])
async def test_copy_overtakes_those_of_a_slow_sender(request_type):
    service = BlobService(mock.Mock(), BufferPool(0), 1000)
    senders = ["slow", "slow", "slow", "healthy"]
    connections = [
        mock.MagicMock(receive_into=wait_forever, receive_header=wait_forever) for _ in senders
    ]
    copies = [
        asyncio.create_task(service.handle_request(x, request_type("0-a", "0" * 32, 1000), sender))
        for x, sender in zip(connections, senders, strict=True)
    ]

    def list_started():
        return [mock.call(Continue(0)) in x.send_header.mock_calls for x in connections]

    await wait_until_async(lambda: list_started()[-1], timeout=10)

    assert list_started() == [True, False, False, True]
    assert not any(copy.done() for copy in copies)
    for copy in copies:
        copy.cancel()


async def test_copies_of_many_slow_senders_all_finish_within_twice_the_limit():
    limiter, running, counts = copy_limiter.CopyLimiter(1000), set(), []

    async def receive_copy(index):
        async with contextlib.AsyncExitStack() as stack:
            await limiter.reserve(stack, f"node{index % 4}", 1000)
            running.add(index)
            counts.append(len(running))
            await asyncio.sleep(0.02)
            running.remove(index)

    async with asyncio.timeout(30):
        await asyncio.gather(*map(receive_copy, range(12)))

    assert max(counts) == 2


async def test_worker_is_slow_from_an_overdue_store_until_a_probe_is_fast(nodes, monkeypatch):
    monkeypatch.setattr(node_blobs, "PROBE_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(node_blobs, "get_transfer_timeout", lambda size: 0.0)
    monkeypatch.setattr(health, "MIN_SLOW_SECONDS", 0.0)
    await nodes["node1"].start_fault("slow")
    await nodes["node2"].start_fault("slow")
    blobs = nodes["node0"].create_worker()

    store = asyncio.create_task(blobs.store(DATA, 0.0, "job"))
    await wait_until_async(lambda: blobs.get_health().slowness, timeout=10)
    store.cancel()
    await asyncio.wait([store])

    assert blobs.get_health().slowness
    timeouts = mock.Mock(return_value=0.01)
    monkeypatch.setattr(node_blobs, "get_transfer_timeout", timeouts)
    probes = asyncio.create_task(blobs.run_probes(lambda: 0.0))
    with blobs.hold_horizon(0.0):  # As during a store, which would explain a slow probe.
        await wait_until_async(lambda: timeouts.call_count > 2, timeout=30)
        assert blobs.get_health().slowness
        assert not blobs.get_health().is_slow_without_work
    await wait_until_async(lambda: blobs.get_health().is_slow_without_work, timeout=30)

    nodes["node1"].fault = nodes["node2"].fault = ""
    timeouts.return_value = 60.0
    await wait_until_async(lambda: not blobs.get_health().slowness, timeout=30)
    assert not blobs.get_health().is_slow_without_work
    probes.cancel()
    await blobs.close()


@pytest.mark.parametrize("overdue_bytes", [1, 10**6, 20 * 10**6, 10**9, 10**10])
async def test_probe_needs_the_overdue_rate_for_long_enough_to_hide_latency(nodes, overdue_bytes):
    blobs = nodes["node0"].blobs
    blobs._overdue_bytes, blobs._store_copies = overdue_bytes, mock.AsyncMock()

    with mock.patch.object(asyncio, "timeout", wraps=asyncio.timeout) as timeout:
        await blobs._probe_speed(0.0)

    size, (seconds,) = len(blobs._store_copies.call_args.args[0]), timeout.call_args.args
    rate = overdue_bytes / peers.get_transfer_timeout(overdue_bytes)
    assert size / seconds == pytest.approx(rate)
    assert seconds > 14.99
    assert size <= 15 * rate + 1  # It occupies a slow link only briefly.


async def test_reader_asks_an_excluded_holder_last(nodes):
    nodes["node0"].directory.excluded_nodes = ("node1",)
    for _ in range(20):  # Otherwise the order of the holders is random.
        blob = create_blob(0.0, compute_digest(DATA), len(DATA))
        for name in ("node0", "node1"):
            nodes[name].blobs.memory_cache.add(blob.id, DATA)
            blob.nodes.append(name)
        assert await nodes["node2"].blobs.load(blob, "job") == DATA

    assert nodes["node1"].get_count == 0


async def start_overdue_sum(nodes, monkeypatch, train_seconds, **directory_fields):
    monkeypatch.setattr(peers, "MIN_TRANSFER_TIMEOUT_SECONDS", 0.0)
    monkeypatch.setattr(sums, "OVERDUE_CHECK_SECONDS", 0.01, raising=False)
    await nodes["node1"].start_fault("slow")
    await nodes["node2"].start_fault("slow")
    node = nodes["node0"]
    node.blobs.peers.client.set_timeout(60)
    fields = {"has_alternative_node": True, "overdue_sum_sizes": (), **directory_fields}
    directory = mock.Mock(workers=[], excluded_nodes=("node0",), **fields)
    context = mock.Mock(node="node0", blobs=node.blobs, directory=directory)
    context.overdue_sum_sizes = set()
    context.link.get_cluster_time.return_value, context.cluster_clock = 0.0, REAL_TIME_CLOCK
    ticket = mock.Mock(job="a", lease="b", train_seconds=train_seconds)
    return context, asyncio.create_task(ReplicatedSumStore(context).store_sum(DATA, [ticket], []))


async def test_excluded_worker_returns_the_updates_of_an_overdue_sum(nodes, monkeypatch):
    _, store = await start_overdue_sum(nodes, monkeypatch, 0.0, overdue_sum_sizes=(len(DATA) + 1,))

    with pytest.raises(UnusableUpdatesError) as caught:
        await asyncio.wait_for(store, 20)

    assert caught.value.code in RETRYABLE_CODES  # Otherwise a gateway would reject the updates.


@pytest.mark.parametrize(
    ("train_seconds", "fields"),
    [(0, {"has_alternative_node": False}), (0, {"overdue_sum_sizes": (len(DATA),)}), (3600, {})],
)
async def test_overdue_sum_continues_unless_another_node_would_be_faster(
    nodes, monkeypatch, train_seconds, fields
):
    context, store = await start_overdue_sum(nodes, monkeypatch, train_seconds, **fields)
    for _ in range(2):  # The second check shows that the first has not abandoned the sum.
        await wait_until_async(lambda: context.overdue_sum_sizes, timeout=20)
        context.overdue_sum_sizes.clear()

    assert store.cancel()
    await asyncio.wait([store])


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="7.92: they fill both budgets")
async def test_copy_overtakes_those_of_two_slow_senders():
    limiter = copy_limiter.CopyLimiter(1000)
    async with contextlib.AsyncExitStack() as stack:
        for sender in ("slow1", "slow2"):
            await limiter.reserve(stack, sender, 1000)

        async with asyncio.timeout(0.5):
            await limiter.reserve(stack, "healthy", 1000)

"""A node with a slow link delays only its own copies, and reports that it is slow."""

import asyncio
import contextlib
import errno
from pathlib import Path
from unittest import mock

import pytest
from support.storage_nodes import DATA, nodes

from lomara.aggregator import sums
from lomara.aggregator.sums import ReplicatedSumStore, UnusableUpdatesError
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.tensors import compute_digest
from lomara.storage import copy_limiter, health, node_blobs, peers
from lomara.storage.blob_service import BlobService
from lomara.storage.buffers import BufferPool, round_to_size_class
from lomara.storage.incoming_copy import IncomingCopy
from lomara.storage.peers import create_blob
from lomara.testing.waiting import wait_until_async
from lomara.transport.messages import Continue, PutBlob, PutStripe, PutStripedBlob, Received, Stored
from lomara.transport.pool import ConnectionPool, expect_reply, receive_reply

__all__ = ["nodes"]


@pytest.fixture(autouse=True)
def shorten_timeout(monkeypatch):
    monkeypatch.setattr(copy_limiter, "MIN_SLOW_COPY_SECONDS", 0.0)


async def wait_forever(*_):
    await asyncio.Event().wait()


@pytest.mark.parametrize("request_type", [PutBlob, PutStripedBlob])
async def test_copy_overtakes_those_of_a_slow_sender(request_type):
    blobs = mock.Mock(create_incoming_copy=lambda: IncomingCopy(Path(), wait_forever))
    service = BlobService(blobs, BufferPool(0), 1000)
    senders = ["slow", "slow", "slow", "healthy"]
    connections = [
        mock.MagicMock(
            receive_into=wait_forever, receive_header=wait_forever, has_buffered_input=False
        )
        for _ in senders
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
            await limiter.reserve(
                stack, f"node{index % 4}", 1000, mock.AsyncMock(return_value=False)
            )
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


@pytest.mark.parametrize(
    ("node_count", "is_limited", "is_slow"), [(2, True, False), (2, False, True), (3, True, True)]
)
async def test_overdue_store_on_a_full_link_is_slowness_only_if_a_node_is_spare(
    nodes, monkeypatch, node_count, is_limited, is_slow
):
    monkeypatch.setattr(node_blobs, "get_transfer_timeout", lambda size: -1.0)
    monkeypatch.setattr("lomara.transport.link_budget.LinkBudget.is_limited", is_limited)
    node, names = nodes["node0"], sorted(nodes)[:node_count]
    node.directory.workers = [x for x in node.directory.workers if x.node in names]

    await node.blobs.store(DATA, 0.0, "job")

    assert bool(node.blobs.get_health().slowness) == is_slow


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


@pytest.mark.parametrize("has_alternative_node", [False, True])
async def test_excluded_worker_keeps_its_updates_without_an_alternative(has_alternative_node):
    directory = mock.Mock(workers=[], excluded_nodes=("node0",))
    directory.has_alternative_node = has_alternative_node
    context = mock.Mock(node="node0", directory=directory)
    context.blobs.store = mock.AsyncMock(side_effect=LomaraError("unavailable", "too few nodes"))

    with pytest.raises(LomaraError, match="too few nodes") as caught:
        await ReplicatedSumStore(context).store_sum(DATA, [mock.Mock(job="a", lease="b")], [])

    assert isinstance(caught.value, UnusableUpdatesError) == has_alternative_node


async def test_store_that_began_without_an_alternative_keeps_its_updates():
    """Its peers were down, so it failed before it could try the node that has returned."""
    directory = mock.Mock(workers=[], excluded_nodes=("node0",), has_alternative_node=False)
    context = mock.Mock(node="node0", directory=directory)

    async def fail_store(*arguments, **options):
        directory.has_alternative_node = True
        raise LomaraError("unavailable", "too few nodes")

    context.blobs.store = fail_store
    with pytest.raises(LomaraError, match="too few nodes") as caught:
        await ReplicatedSumStore(context).store_sum(DATA, [mock.Mock(job="a", lease="b")], [])

    assert not isinstance(caught.value, UnusableUpdatesError)


class SlowSenders:
    """Sends copies of DATA to node0, which has memory for one, each as another node."""

    def __init__(self, node):
        self._node, self.buffers = node, BufferPool(0)
        service = BlobService(node.blobs, self.buffers, len(DATA))
        node.service = mock.Mock(handle_request=lambda x, y: service.handle_request(x, y, y.id))
        node.blobs.peers.client.set_timeout(60)
        self.pool = ConnectionPool(None, timeout_seconds=60, max_idle_count=0)

    async def send_request(self, request):
        address = self._node.directory.workers[0].bulk_address
        connection, reply = await self.pool.send_request(address, request)
        assert reply == Continue(0)
        return connection

    async def start_copy(self, is_striped, data=DATA):
        """Send the first half. Return a function that sends the rest and checks the copy."""
        blob, third = create_blob(0.0, compute_digest(DATA), len(DATA)), len(DATA) // 3
        request_type = PutStripedBlob if is_striped else PutBlob
        main = body = await self.send_request(request_type(blob.id, blob.digest, blob.size))
        if is_striped:
            finished = await self.send_request(PutStripe(blob.id, 0, third))
            await finished.send_body(data[:third])
            assert await receive_reply(finished) == Stored()
            self.pool.release(finished)
            body = await self.send_request(PutStripe(blob.id, third, blob.size))
        await body.send_body(data[third if is_striped else 0 : blob.size // 2])

        async def finish_copy():
            with self.pool.use(main):
                await body.send_body(data[blob.size // 2 :])
                if is_striped:
                    assert await receive_reply(body) == Stored()
                    self.pool.release(body)
                    main.send_header(Received())
                expect_reply(await receive_reply(main), Stored)
            assert self._node.store.read(blob.id) == DATA

        return finish_copy


@pytest.fixture
def senders(nodes, monkeypatch):
    monkeypatch.setattr(copy_limiter, "MIN_SLOW_COPY_SECONDS", 0.05)
    senders = SlowSenders(nodes["node0"])
    yield senders
    senders.pool.close()


@pytest.mark.parametrize("is_striped", [False, True])
async def test_copy_overtakes_those_of_any_number_of_slow_senders(senders, is_striped):
    async with asyncio.timeout(10):
        slow_copies = [await senders.start_copy(is_striped) for _ in range(4)]
        finish_healthy_copy = await senders.start_copy(is_striped)
        assert senders.buffers.used_bytes <= 2 * round_to_size_class(len(DATA))
        await finish_healthy_copy()
        for finish_copy in slow_copies:
            await finish_copy()


async def test_damaged_copy_is_refused_after_it_has_moved_to_a_file(senders):
    async with asyncio.timeout(10):
        await senders.start_copy(False)
        finish_copy = await senders.start_copy(False, memoryview(bytes(DATA[:-1]) + b"?"))
        await senders.start_copy(False)
        with pytest.raises(LomaraError, match="another digest"):
            await finish_copy()


async def test_slow_copy_continues_in_memory_if_its_file_cannot_be_written(senders, monkeypatch):
    create_file = mock.Mock(side_effect=OSError(errno.ENOSPC, "full"))
    monkeypatch.setattr("tempfile.TemporaryFile", create_file)
    async with asyncio.timeout(10):
        await senders.start_copy(False)
        finish_copy = await senders.start_copy(False)
        await wait_until_async(lambda: create_file.called, timeout=10)
        await finish_copy()

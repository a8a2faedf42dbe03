"""A gateway that reaches only a part of the cluster, or reaches it through a proxy's buffers."""

import asyncio
import contextlib
from functools import partial
from types import SimpleNamespace
from unittest import mock

import msgspec

from lomara.aggregator import gateway_sums
from lomara.aggregator.discovery import LinkSettings
from lomara.aggregator.link import LeaderLink
from lomara.gateway import reachability
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.link import OrderFrame
from lomara.transport.messages import AnyReply, Continue, Pending, Query
from lomara.transport.pool import ConnectionPool
from lomara.transport.server import BulkServer


class Context:
    """Each check of a watcher takes one second, in which a link that is not suspended opens."""

    def __init__(self, has_leader=True):
        self.now, self.has_leader, self.worker_start_time = 0, has_leader, 30
        self.clock = SimpleNamespace(get_time=lambda: self.now)
        self.link = LeaderLink(LinkSettings("", REAL_TIME_CLOCK, None, list), self.clock, None)
        self.central = SimpleNamespace(is_reachable=False, last_problem="")
        self.central.probe_workers = self.probe_workers
        self.directory = SimpleNamespace(workers=["node0/0"])
        self.policy, self.ssl_context = SimpleNamespace(proxy=None), None
        self.offline_times = []

    async def probe_workers(self):
        self.central.is_reachable = self.now >= self.worker_start_time

    async def advance_time(self, seconds):
        if self.now and not self.link.has_quorum:
            self.offline_times.append(self.now)
        if self.now == 40:
            raise asyncio.CancelledError
        self.now += seconds
        if self.has_leader and not self.link.is_suspended:
            self.link._process_frame(OrderFrame("session", self.now, 0, []))

    async def run_watcher(self, watcher):
        patch = mock.patch.object(reachability, "asyncio", SimpleNamespace(sleep=self.advance_time))
        with patch, contextlib.suppress(asyncio.CancelledError):
            await watcher


async def test_gateway_is_offline_while_no_worker_answers():
    context = Context()
    await context.run_watcher(reachability.watch_workers(context, lambda: None))

    assert context.offline_times == list(range(10, 31))


async def test_gateway_is_offline_while_it_cannot_write_its_egress_log(monkeypatch):
    monkeypatch.setattr(reachability, "MAX_SUSPENSION_SECONDS", 5)
    context = Context()
    context.worker_start_time = 0

    def find_error():
        return "full" if context.now < 30 else None

    await context.run_watcher(reachability.watch_workers(context, find_error))

    assert context.offline_times == list(range(10, 31))


async def test_only_a_gateway_without_a_link_asks_for_the_coordinators():
    for has_leader in (True, False):
        context, update = Context(has_leader), mock.AsyncMock()
        stubs = {"load_profile": mock.Mock(), "Connector": mock.MagicMock()}
        with mock.patch.multiple(reachability, update_coordinators=update, **stubs):
            await context.run_watcher(reachability.watch_coordinators(context, mock.Mock()))

        assert update.await_count == (0 if has_leader else 40)


async def test_node_reports_the_arrival_of_a_small_part_of_a_large_sum(monkeypatch):
    monkeypatch.setattr(gateway_sums, "PENDING_INTERVAL_SECONDS", 0.0)
    receiver = gateway_sums.GatewaySumReceiver(mock.Mock(get_memory_share=lambda share: 1), None)
    slot = SimpleNamespace(receive=lambda source, consume: source.receive_stream(10**8, consume))

    async def receive_sum(connection, request):
        connection.send_header(Continue(0))
        await receiver._receive_sum(connection, slot)

    server = BulkServer(lambda connection: partial(receive_sum, connection), 1)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(server.close)
        port = await server.listen("127.0.0.1", 0, None)
        pool = ConnectionPool(None, timeout_seconds=30, max_idle_count=0)
        stack.callback(pool.close)
        connection, _ = await pool.send_request(f"127.0.0.1:{port}", Query(""))
        for _ in range(20):  # The kernel ignores a low-water mark while the window is small.
            await connection.send_body(memoryview(bytes(gateway_sums.PROGRESS_BYTES)))

            assert await connection.receive_header(msgspec.json.Decoder(AnyReply)) == Pending()

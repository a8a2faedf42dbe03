"""A gateway that reaches only a part of the cluster, or reaches it through a proxy's buffers."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace
from unittest import mock

from lomara.aggregator import gateway_sums
from lomara.aggregator.link import LeaderLink, LinkSettings
from lomara.gateway import reachability
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.link import OrderFrame
from lomara.transport.messages import Pending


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
    await context.run_watcher(reachability.watch_workers(context))

    assert context.offline_times == list(range(10, 31))


async def test_only_a_gateway_without_a_link_asks_for_the_coordinators():
    for has_leader in (True, False):
        context, update = Context(has_leader), mock.AsyncMock()
        stubs = {"load_profile": mock.Mock(), "Connector": mock.MagicMock()}
        with mock.patch.multiple(reachability, update_coordinators=update, **stubs):
            await context.run_watcher(reachability.watch_coordinators(context, mock.Mock()))

        assert update.await_count == (0 if has_leader else 40)


async def test_node_reports_progress_while_a_sum_arrives():
    async def receive_parts(connection, consume):
        for _ in range(10):
            consume(b"part")

    context, connection = mock.Mock(get_memory_share=lambda share: 1), mock.Mock()
    receiver = gateway_sums.GatewaySumReceiver(context, None)
    clock = SimpleNamespace(monotonic=itertools.count(step=0.25).__next__)
    with mock.patch.object(gateway_sums, "time", clock):
        await receiver._receive_sum(connection, SimpleNamespace(receive=receive_parts))

    assert connection.send_header.call_args_list == [mock.call(Pending())] * 5

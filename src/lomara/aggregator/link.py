"""The worker's end of its link to the leader: sessions and ordered reports."""

import asyncio
import contextlib
import logging
import math
import time
from collections import deque
from typing import Any, NamedTuple, Protocol

import aiohttp
import msgspec

from lomara.aggregator.clock import ResponsiveClock
from lomara.aggregator.discovery import LINK_ERRORS, LinkDialer, LinkSettings, receive_frame
from lomara.aggregator.report_queue import MAX_REPORTS_PER_FRAME, ReportQueue
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import (
    LINK_PATH,
    MAX_DEFERRED_WINDOW_BYTES,
    Credits,
    LinkHello,
    Order,
    OrderFrame,
    Report,
    ReportFrame,
    RoundAggregated,
    RoundPrepared,
    SumHeld,
    SumStored,
    WorkerInfo,
)
from lomara.protocol.link_version import (
    encode_hello,
)

logger = logging.getLogger(__name__)

# Multiplies the probe's and the handshake's timeouts. They cover three and four round trips, and a
# site's link can have a queue of a second.
GATEWAY_TIMEOUT_FACTOR = 5
# Real seconds for which reports collect after a frame, unless a round waits for one of them.
MIN_FRAME_INTERVAL_SECONDS = 0.02
# A slow leader gets fewer, larger frames, which cost it less per report.
MAX_UNCOMMITTED_FRAME_COUNT = 8
# Past this many uncommitted reports, the worker admits no new box.
MAX_BACKLOG_COUNT = 50_000
_URGENT_REPORT_TYPES = (SumStored, SumHeld, RoundAggregated, RoundPrepared)

_encode = msgspec.msgpack.Encoder().encode
_frame_decoder = msgspec.msgpack.Decoder(OrderFrame)


class LinkListener(Protocol):
    def get_info(self) -> WorkerInfo: ...

    def on_link_opened(self, is_new_session: bool) -> None:
        """Orders may be lost, and in a new session the uncommitted reports."""

    def on_order(self, order: Order) -> None: ...

    def get_aggregating_round_ids(self) -> tuple[int, ...]: ...

    def get_credits(self) -> Credits: ...


class _SentFrame(NamedTuple):
    sequence: int
    report_count: int
    deferred_bytes: int
    join_count: int
    encoded: bytes


class LeaderLink(LinkDialer):
    def __init__(
        self,
        settings: LinkSettings,
        clock: ResponsiveClock,
        listener: LinkListener,
    ) -> None:
        super().__init__(settings, clock, LINK_PATH)
        self._listener = listener
        self._session: str | None = None
        self._frame_cluster_time = 0.0
        self.frame_wall_time: float | None = None  # Of the frame whose orders are being processed.
        self._frame_real_time = time.monotonic()
        self._queue = ReportQueue()
        self._uncommitted: deque[_SentFrame] = deque()
        self._pause_end_time = 0.0  # Monotonic. Until then, no deferred report is sent.
        self._join_window: int | None = None
        self._deferred_window_bytes = MAX_DEFERRED_WINDOW_BYTES
        self._sequence = 0
        self._has_output = asyncio.Event()
        self._is_collecting = False

    @property
    def _backlog_count(self) -> int:
        return self._queue.report_count + sum(x.report_count for x in self._uncommitted)

    @property
    def is_congested(self) -> bool:
        return self._backlog_count > MAX_BACKLOG_COUNT

    @property
    def is_paced(self) -> bool:
        """Whether the leader limits the rate of frames, and so prepares no round."""
        return self._frame_interval > 0

    def check_quorum(self) -> None:
        if not self.has_quorum:
            raise LomaraError("no_quorum", f"node {self._settings.node} cannot reach a leader")

    def get_cluster_time(self) -> float:
        """Cluster time stops without a leader, so the estimate runs on only briefly."""
        elapsed_seconds = min(
            time.monotonic() - self._frame_real_time, self._timing.suspicion_seconds
        )
        clock = self._settings.cluster_clock
        return self._frame_cluster_time + clock.to_cluster_seconds(elapsed_seconds)

    def check_queue_space(self, box: str) -> None:
        """Raise `overloaded` unless the box may add an evaluation or a hello."""
        self._queue.check_space(box)

    def record_evaluation_grant(self, lease: str, tenant: str) -> None:
        self._queue.record_evaluation_grant(lease, tenant)

    def _get_deferred_budget(self) -> int:
        if time.monotonic() < self._pause_end_time:
            return 0
        return self._deferred_window_bytes - sum(x.deferred_bytes for x in self._uncommitted)

    def _get_join_budget(self) -> int:
        if self._join_window is None:
            return MAX_REPORTS_PER_FRAME
        return self._join_window - sum(x.join_count for x in self._uncommitted)

    def _has_reports(self) -> bool:
        return self._queue.has_reports(self._get_deferred_budget(), self._get_join_budget())

    def send_report(self, report: Report) -> None:
        self._queue.add_report(report)
        if isinstance(report, _URGENT_REPORT_TYPES) or not self._is_collecting:
            self._has_output.set()

    def end_collection(self) -> None:
        """Send the queued reports, or else the next one, without waiting for others."""
        self._is_collecting = False
        if self._has_reports():
            self._has_output.set()

    def _get_timeout_factor(self) -> float:
        return GATEWAY_TIMEOUT_FACTOR if self._listener.get_info().site else 1

    def _get_max_leaderless_seconds(self) -> float:
        """A gateway's boxes would wait for the next leader at the cluster's own nodes."""
        return math.inf if self._listener.get_info().site else super()._get_max_leaderless_seconds()

    def _encode_hello(self) -> bytes:
        info, round_ids = self._listener.get_info(), self._listener.get_aggregating_round_ids()
        return encode_hello(LinkHello(info, self._session, self._frame_cluster_time, round_ids))

    async def _serve_link(self, socket: aiohttp.ClientWebSocketResponse, frame: bytes) -> None:
        orders = _frame_decoder.decode(frame)
        self._start_session(orders.session)
        sender = self._tasks.start(self._send_frames(socket))
        try:
            while orders.session == self._session:
                self._process_frame(orders)
                orders = _frame_decoder.decode(await receive_frame(socket))
        finally:
            sender.cancel()

    def _start_session(self, session: str) -> None:
        """Start or resume it."""
        is_new_session = session != self._session
        logger.info(
            "linked to the leader", extra={"leader": self._leader_address, "session": session}
        )
        if is_new_session:
            self._session = session
            self._queue = ReportQueue()
            self._uncommitted.clear()
            self._sequence = 0
        self._listener.on_link_opened(is_new_session)

    def _process_frame(self, frame: OrderFrame) -> None:
        if frame.is_committed:
            self._record_commit(frame)
        for order in frame.orders:
            self._listener.on_order(order)

    def _record_commit(self, frame: OrderFrame) -> None:
        self._frame_cluster_time, self.frame_wall_time = frame.time, frame.wall_time
        self._frame_real_time = time.monotonic()
        self._pause_end_time = self._frame_real_time + frame.pause_seconds
        self._join_window = frame.join_window
        self._deferred_window_bytes = frame.deferred_window_bytes
        self._record_frame()
        while self._uncommitted and self._uncommitted[0].sequence <= frame.committed_sequence:
            sent = self._uncommitted.popleft()
            has_budget = sent.deferred_bytes or sent.join_count
            if has_budget and not self._is_collecting and self._has_reports():
                self._has_output.set()
        self._frame_interval = frame.interval

    async def _send_frames(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        with contextlib.suppress(*LINK_ERRORS):
            for sent in list(self._uncommitted):
                await socket.send_bytes(sent.encoded)
            while True:
                self._has_output.clear()
                if not self.has_quorum:
                    # If only inbound traffic is lost, frames would keep this worker's session open.
                    await asyncio.sleep(self._timing.heartbeat_seconds)
                    continue
                if len(self._uncommitted) >= MAX_UNCOMMITTED_FRAME_COUNT:
                    await socket.send_bytes(self._encode_frame([]))
                    await asyncio.sleep(self._timing.heartbeat_seconds)
                    continue
                self._is_collecting = self._has_reports()
                frame, has_backlog = self._create_frame(), self._has_reports()
                await socket.send_bytes(frame)
                if not has_backlog:
                    await self._wait_for_output()

    async def _wait_for_output(self) -> None:
        interval = self._frame_interval  # Not even a round's reports shorten it.
        if interval:
            await asyncio.sleep(interval)
        if self._is_collecting:
            await self._wait_for_wakeup(MIN_FRAME_INTERVAL_SECONDS - interval)
            self._is_collecting = False
        if not self._has_reports():
            await self._wait_for_wakeup(self._timing.heartbeat_seconds - interval)

    async def _wait_for_wakeup(self, timeout_seconds: float) -> None:
        if timeout_seconds <= 0:
            return
        timer = asyncio.get_running_loop().call_later(timeout_seconds, self._has_output.set)
        await self._has_output.wait()
        self._has_output.clear()
        timer.cancel()

    def _encode_frame(self, reports: list[Any], deferred_bytes: int = 0) -> bytes:
        """`reports` are already encoded."""
        # A large backlog can wait in the leader, which would lengthen the round trip.
        backlog_count = self._backlog_count + len(reports)
        order_time = self._frame_cluster_time if backlog_count < MAX_REPORTS_PER_FRAME else None
        credits = self._listener.get_credits()
        return _encode(ReportFrame(self._sequence, reports, credits, order_time, deferred_bytes))

    def _create_frame(self) -> bytes:
        budgets = self._get_deferred_budget(), self._get_join_budget()
        reports, deferred_bytes, join_count = self._queue.take_reports(*budgets)
        if not reports:
            return self._encode_frame([])
        self._sequence += 1
        encoded = self._encode_frame(reports, deferred_bytes)
        sent = _SentFrame(self._sequence, len(reports), deferred_bytes, join_count, encoded)
        self._uncommitted.append(sent)
        return encoded

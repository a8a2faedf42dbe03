"""The leader's end of its WebSocket links to aggregator workers."""

import asyncio
import math

import msgspec
from aiohttp import web

from lomara.coordinator.links.sender import FrameSender
from lomara.protocol.link import MAX_DEFERRED_WINDOW_BYTES, Hint, Order, OrderFrame
from lomara.protocol.timing import TimingConfig

_encoder = msgspec.msgpack.Encoder()


class WorkerLink(FrameSender):
    def __init__(self, socket: web.WebSocketResponse, session: str, timing: TimingConfig) -> None:
        super().__init__(socket)
        self.session = session
        self._timing = timing
        self._orders: list[Order] = []  # Committed, and not yet in a frame.
        self._last_send_time = -math.inf

    def send_orders(
        self,
        cluster_time: float,
        committed_sequence: int,
        orders: list[Order],
        interval: float,
        wall_time: float | None = None,
        pause_seconds: float = 0.0,
        join_window: int | None = None,
        deferred_window_bytes: int = MAX_DEFERRED_WINDOW_BYTES,
    ) -> None:
        """Call after every commit. Orders within `interval` of a frame wait for a later call."""
        self.add_orders(orders)
        now = asyncio.get_running_loop().time()
        min_seconds = (
            interval if self._orders else max(interval, self._timing.heartbeat_seconds / 2)
        )
        if now - self._last_send_time >= min_seconds:
            self._last_send_time = now
            frame = OrderFrame(
                self.session, cluster_time, committed_sequence, self._orders, wall_time, interval
            )
            frame.pause_seconds, frame.join_window = pause_seconds, join_window
            frame.deferred_window_bytes = deferred_window_bytes
            self.send_frame(_encoder.encode(frame))
            self._orders = []

    def send_hint(self, hint: Hint) -> None:
        """Send it without a commit, unless the worker still awaits the frame with its session."""
        if self._last_send_time > -math.inf:
            frame = OrderFrame(self.session, 0.0, 0, [hint], is_committed=False)
            self.send_frame(_encoder.encode(frame))

    def add_orders(self, orders: list[Order]) -> None:
        self._orders += orders

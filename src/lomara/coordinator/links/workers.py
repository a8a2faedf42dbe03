"""The leader's end of its WebSocket links to aggregator workers."""

import asyncio
import contextlib
import math

import msgspec
from aiohttp import web

from lomara.protocol.link import LINK_HEARTBEAT_SECONDS, Order, OrderFrame

# A worker that stops reading loses its link, and catches up when it reconnects.
MAX_QUEUED_FRAME_COUNT = 1000

_encoder = msgspec.msgpack.Encoder()


class WorkerLink:
    """Queues frames, so that one slow worker never delays the log."""

    def __init__(self, socket: web.WebSocketResponse, session: str) -> None:
        self.session = session
        self._socket = socket
        self._frames: asyncio.Queue[bytes] = asyncio.Queue()
        self._orders: list[Order] = []  # Committed, and not yet in a frame.
        self._last_send_time = -math.inf
        self.sender = asyncio.create_task(self._send_frames())

    def send_orders(
        self,
        cluster_time: float,
        committed_sequence: int,
        orders: list[Order],
        interval: float,
        wall_time: float | None = None,
    ) -> None:
        """Call after every commit. Orders within `interval` of a frame wait for a later call."""
        self.add_orders(orders)
        now = asyncio.get_running_loop().time()
        min_seconds = interval if self._orders else max(interval, LINK_HEARTBEAT_SECONDS / 2)
        if self._frames.qsize() > MAX_QUEUED_FRAME_COUNT:
            self.close()
        elif now - self._last_send_time >= min_seconds:
            self._last_send_time = now
            frame = OrderFrame(
                self.session, cluster_time, committed_sequence, self._orders, wall_time, interval
            )
            self._frames.put_nowait(_encoder.encode(frame))
            self._orders = []

    def add_orders(self, orders: list[Order]) -> None:
        self._orders += orders

    def close(self) -> None:
        self.sender.cancel()

    async def _send_frames(self) -> None:
        with contextlib.suppress(ConnectionError):
            while True:
                await self._socket.send_bytes(await self._frames.get())

"""One control connection: message encoding, heartbeats and detection of a silent worker."""

import asyncio
import math
import random
from collections import deque
from typing import NamedTuple

import msgspec

from lomara.protocol.box import Heartbeat, WorkerMessage
from lomara.transport.stream import SocketStream
from lomara.transport.websocket import WebSocket

_MIN_SILENT_INTERVAL_COUNT = 3
_MIN_SILENCE_SECONDS = 3.0  # Real seconds, so that accelerated runs tolerate a busy worker.
_PROBE_INTERVAL_SECONDS = 1.0  # Real seconds.
_MAX_MESSAGE_BYTES = 4 * 1024 * 1024

encode_message = msgspec.json.Encoder().encode
_decoder: msgspec.json.Decoder[WorkerMessage] = msgspec.json.Decoder(WorkerMessage)
_HEARTBEAT = encode_message(Heartbeat())


class _Schedule(NamedTuple):
    address: str
    interval_seconds: float


class HeartbeatTimers:
    """One timer serves all of a process's connections with the same worker and interval."""

    def __init__(self) -> None:
        self._groups: dict[_Schedule, set[ControlConnection]] = {}

    def add(self, schedule: _Schedule, connection: "ControlConnection") -> None:
        if schedule not in self._groups:
            self._groups[schedule] = set()
            # The random phase keeps boxes that connected together from sending together.
            delay = random.uniform(0, schedule.interval_seconds)
            asyncio.get_running_loop().call_later(delay, self._send_heartbeats, schedule)
        self._groups[schedule].add(connection)

    def remove(self, schedule: _Schedule, connection: "ControlConnection") -> None:
        self._groups[schedule].remove(connection)

    def _send_heartbeats(self, schedule: _Schedule) -> None:
        interval_seconds, group = schedule.interval_seconds, self._groups[schedule]
        if not group:
            del self._groups[schedule]
            return
        asyncio.get_running_loop().call_later(interval_seconds, self._send_heartbeats, schedule)
        limit = max(_MIN_SILENT_INTERVAL_COUNT, math.ceil(_MIN_SILENCE_SECONDS / interval_seconds))
        for connection in list(group):
            connection.send_heartbeat(limit)


class ControlConnection:
    """Sends without blocking the caller. Every failure surfaces in receive_message."""

    __slots__ = (
        "_address",
        "_close_reason",
        "_inbox",
        "_regular_interval_seconds",
        "_schedule",
        "_silent_interval_count",
        "_timers",
        "_waiter",
        "socket",
    )

    def __init__(
        self, address: str, stream: SocketStream, received_bytes: bytes, timers: HeartbeatTimers
    ) -> None:
        self._address = address
        self._timers = timers
        self._schedule: _Schedule | None = None
        self._regular_interval_seconds: float | None = None  # Set during a probe.
        self._inbox: deque[bytes] = deque()
        self._waiter: asyncio.Future[None] | None = None
        self._silent_interval_count = 0
        self._close_reason: str | None = None
        self.socket = WebSocket(
            stream, received_bytes, self, is_client=True, max_message_bytes=_MAX_MESSAGE_BYTES
        )

    async def receive_message(self) -> WorkerMessage:
        """Return the next message other than a heartbeat, or raise ConnectionError."""
        while not self._inbox:
            if self._close_reason is not None:
                raise ConnectionError(self._close_reason)
            self._waiter = asyncio.get_running_loop().create_future()
            await self._waiter
        try:
            return _decoder.decode(self._inbox.popleft())
        except msgspec.DecodeError as error:
            raise ConnectionError(f"malformed control message: {error}") from None

    def start_heartbeats(self, interval_seconds: float) -> None:
        self._stop_heartbeats()
        if self._close_reason is None:
            self._schedule = _Schedule(self._address, interval_seconds)
            self._timers.add(self._schedule, self)

    def probe_worker(self) -> None:
        """Send heartbeats more often until the worker is heard, because an answer is overdue."""
        schedule = self._schedule
        if schedule is not None and schedule.interval_seconds > _PROBE_INTERVAL_SECONDS:
            self.start_heartbeats(_PROBE_INTERVAL_SECONDS)
            self._regular_interval_seconds = schedule.interval_seconds

    def send_heartbeat(self, max_unanswered_count: int) -> None:
        # Counting intervals instead of reading a clock keeps a pause of this process from being
        # mistaken for the worker's.
        if self._silent_interval_count >= max_unanswered_count:
            self.socket.abort(f"the worker answered none of {max_unanswered_count} heartbeats")
        else:
            self._silent_interval_count += 1
            self.socket.send_text(_HEARTBEAT)

    def _stop_heartbeats(self) -> None:
        self._regular_interval_seconds = None
        if self._schedule is not None:
            self._timers.remove(self._schedule, self)
            self._schedule = None

    def _wake_receiver(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)

    # WebSocketListener

    def on_message(self, payload: bytes) -> None:
        self._silent_interval_count = 0
        if self._regular_interval_seconds is not None:
            self.start_heartbeats(self._regular_interval_seconds)
        if payload != _HEARTBEAT:
            self._inbox.append(payload)
            self._wake_receiver()

    def on_ping(self) -> None:
        pass

    def on_close(self, reason: str) -> None:
        self._close_reason = reason or "the worker closed the connection"
        self._stop_heartbeats()
        self._wake_receiver()

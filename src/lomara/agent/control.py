"""One control connection: message encoding, heartbeats and detection of a silent worker."""

import asyncio
import math
import random
from collections import deque
from typing import NamedTuple

import msgspec

from lomara.protocol.box import Heartbeat, WorkerMessage
from lomara.protocol.errors import LomaraError
from lomara.transport.channels import Multiplexer, is_channel_message
from lomara.transport.inline import InlineDownload, decode_inline_message, is_inline_message
from lomara.transport.stream import SocketStream
from lomara.transport.websocket import WebSocket

SILENT_WORKER_MESSAGE = "the worker did not answer a heartbeat"
_MIN_SILENCE_SECONDS = 3.0  # Real seconds, so that accelerated runs tolerate a busy worker.
# A worker that has just answered late is slow, not dead. It gets this many times that delay, up to
# this many real seconds, and one tick less with each prompt answer.
_DELAY_FACTOR = 4
_MAX_SLOW_SECONDS = 15.0
_PROBE_INTERVAL_SECONDS = 1.0  # Real seconds between two ticks, at most.
_MAX_MESSAGE_BYTES = 4 * 1024 * 1024

encode_message = msgspec.json.Encoder().encode
_decoder: msgspec.json.Decoder[WorkerMessage] = msgspec.json.Decoder(WorkerMessage)
_inline_decoder = msgspec.json.Decoder(InlineDownload)
_HEARTBEAT = encode_message(Heartbeat())


class InlineBody(NamedTuple):
    lease: str
    content: memoryview


class _Schedule(NamedTuple):
    address: str
    tick_seconds: float


def _count_ticks(schedule: _Schedule, timeout_seconds: float) -> int:
    return max(1, math.ceil(max(timeout_seconds, _MIN_SILENCE_SECONDS) / schedule.tick_seconds))


class HeartbeatTimers:
    """One timer serves all of a process's connections with the same worker and tick."""

    def __init__(self) -> None:
        self._groups: dict[_Schedule, set[ControlConnection]] = {}

    def add(self, schedule: _Schedule, connection: "ControlConnection") -> None:
        if schedule not in self._groups:
            self._groups[schedule] = set()
            # The random phase keeps boxes that connected together from sending together.
            delay = random.uniform(0, schedule.tick_seconds)
            asyncio.get_running_loop().call_later(delay, self._run_ticks, schedule)
        self._groups[schedule].add(connection)

    def remove(self, schedule: _Schedule, connection: "ControlConnection") -> None:
        self._groups[schedule].remove(connection)

    def _run_ticks(self, schedule: _Schedule) -> None:
        if not (group := self._groups[schedule]):
            del self._groups[schedule]
            return
        asyncio.get_running_loop().call_later(schedule.tick_seconds, self._run_ticks, schedule)
        for connection in list(group):
            connection.count_tick()


class ControlConnection:
    """Sends without blocking the caller. Every failure surfaces in receive_message."""

    __slots__ = (
        "_close_reason",
        "_inbox",
        "_interval_tick_count",
        "_schedule",
        "_silent_tick_count",
        "_slow_tick_count",
        "_ticks_since_input",
        "_ticks_since_output",
        "_ticks_until_heartbeat",
        "_ticks_until_timeout",
        "_timeout_tick_count",
        "_timers",
        "_waiter",
        "address",
        "multiplexer",
        "socket",
    )

    def __init__(
        self,
        address: str,
        stream: SocketStream,
        received_bytes: bytes,
        timers: HeartbeatTimers,
    ) -> None:
        self.address = address
        self._timers = timers
        self._schedule: _Schedule | None = None
        self._interval_tick_count = self._timeout_tick_count = self._ticks_until_heartbeat = 0
        self._ticks_since_input = self._ticks_since_output = 0
        self._silent_tick_count = 0  # Since the first heartbeat without an echo.
        self._slow_tick_count = 0  # The least timeout, after a late echo.
        self._inbox: deque[bytes] = deque()
        self._waiter: asyncio.Future[None] | None = None
        self._ticks_until_timeout: int | None = None  # Set while a heartbeat has no echo.
        self._close_reason: str | None = None
        self.socket = WebSocket(
            stream, received_bytes, self, is_client=True, max_message_bytes=_MAX_MESSAGE_BYTES
        )
        self.multiplexer = Multiplexer(self.socket)

    async def receive_message(self) -> WorkerMessage | InlineBody:
        """Return the next message other than a heartbeat, or raise ConnectionError."""
        while not self._inbox:
            if self._close_reason is not None:
                raise ConnectionError(self._close_reason)
            self._waiter = asyncio.get_running_loop().create_future()
            await self._waiter
        payload = self._inbox.popleft()
        try:
            if is_inline_message(payload):
                header, content = decode_inline_message(payload, _inline_decoder)
                return InlineBody(header.lease, content)
            return _decoder.decode(payload)
        except (msgspec.DecodeError, LomaraError) as error:
            raise ConnectionError(f"malformed control message: {error}") from None

    def send_message(self, encoded_message: bytes) -> None:
        self._ticks_since_output = 0
        self.socket.send_text(encoded_message)

    def start_heartbeats(self, interval_seconds: float, timeout_seconds: float) -> None:
        """The connection ends if nothing arrives within timeout_seconds of a heartbeat."""
        self._stop_heartbeats()
        if self._close_reason is None:
            tick_count = math.ceil(interval_seconds / _PROBE_INTERVAL_SECONDS)
            self._schedule = schedule = _Schedule(self.address, interval_seconds / tick_count)
            self._interval_tick_count = self._ticks_since_output = tick_count
            self._ticks_until_heartbeat = random.randint(1, tick_count)
            self._timeout_tick_count = _count_ticks(schedule, timeout_seconds)
            self._timers.add(schedule, self)

    def probe_worker(self) -> None:
        """Send a heartbeat now, with the shortest timeout, because an answer is overdue."""
        if self._schedule is not None:
            self._send_heartbeat(_count_ticks(self._schedule, 0.0))

    def count_tick(self) -> None:
        if self.socket.has_new_input:  # Part of a large message, behind which the echoes wait.
            self.socket.has_new_input = False
            self._ticks_until_timeout, self._silent_tick_count = None, 0
        # Counting ticks instead of reading a clock keeps a pause of this process from being
        # mistaken for the worker's.
        if self._ticks_until_timeout == 0:
            self.socket.abort(SILENT_WORKER_MESSAGE)
            return
        self._ticks_until_heartbeat -= 1
        self._ticks_since_input += 1
        self._ticks_since_output += 1
        # Other messages in both directions prove as much as a heartbeat and its echo.
        idle_tick_count = max(self._ticks_since_input, self._ticks_since_output)
        if self._ticks_until_heartbeat <= 0 and idle_tick_count >= self._interval_tick_count:
            self._send_heartbeat(self._timeout_tick_count)
        if self._ticks_until_timeout is not None:
            self._ticks_until_timeout -= 1
            self._silent_tick_count += 1

    def _send_heartbeat(self, timeout_tick_count: int) -> None:
        self._ticks_until_heartbeat = self._interval_tick_count
        timeout_tick_count = max(timeout_tick_count, self._slow_tick_count)
        if self._ticks_until_timeout is None or timeout_tick_count < self._ticks_until_timeout:
            self._ticks_until_timeout = timeout_tick_count
        self.send_message(_HEARTBEAT)

    def _stop_heartbeats(self) -> None:
        if self._schedule is not None:
            self._timers.remove(self._schedule, self)
            self._schedule = None

    def _wake_receiver(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)

    # WebSocketListener

    def on_message(self, payload: bytes) -> None:
        if self._silent_tick_count and self._schedule is not None:
            late_count = _DELAY_FACTOR * self._silent_tick_count * (self._silent_tick_count > 1)
            max_count = math.ceil(_MAX_SLOW_SECONDS / self._schedule.tick_seconds)
            self._slow_tick_count = max(min(late_count, max_count), self._slow_tick_count - 1)
        self.socket.has_new_input = False
        self._ticks_until_timeout = None
        self._silent_tick_count = self._ticks_since_input = 0
        if is_channel_message(payload):
            self.multiplexer.receive_message(payload)
        elif payload != _HEARTBEAT:
            self._inbox.append(payload)
            self._wake_receiver()

    def on_ping(self) -> None:
        pass

    def on_close(self, reason: str) -> None:
        self._close_reason = reason or "the worker closed the connection"
        self._stop_heartbeats()
        self.multiplexer.close()
        self._wake_receiver()

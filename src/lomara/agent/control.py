"""One control connection: message encoding, heartbeats and detection of a silent worker."""

import asyncio
import math
import random
from collections import deque
from typing import Literal

import aiohttp
import msgspec

from lomara.protocol.box import Heartbeat, WorkerMessage

_MIN_SILENT_INTERVAL_COUNT = 3
_MIN_SILENCE_SECONDS = 3.0  # Real seconds, so that accelerated runs tolerate a busy worker.
_DATA_TYPES = (aiohttp.WSMsgType.TEXT, aiohttp.WSMsgType.BINARY)

encode_message = msgspec.json.Encoder().encode
_decoder: msgspec.json.Decoder[WorkerMessage] = msgspec.json.Decoder(WorkerMessage)
_HEARTBEAT = encode_message(Heartbeat())


class ControlSocket(aiohttp.ClientWebSocketResponse[Literal[False]]):
    """A WebSocket that exposes its transport, since `close` waits for a peer that may be dead."""

    @property
    def transport(self) -> asyncio.Transport | None:
        return self._conn.transport if self._conn is not None else None

    def abort(self) -> None:
        if self.transport is not None:
            self.transport.abort()
        self._response.close()


class ControlConnection:
    """Sends without blocking the caller. Every failure surfaces in receive_message."""

    def __init__(self, socket: ControlSocket) -> None:
        self.socket = socket
        self._loop = asyncio.get_running_loop()
        self._outbox: deque[bytes] = deque()
        self._writer: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._silent_interval_count = 0
        self._close_reason = "the worker closed the connection"

    def send_message(self, encoded_message: bytes) -> None:
        self._outbox.append(encoded_message)
        if self._writer is None:
            self._writer = self._loop.create_task(self._write_outbox())

    async def receive_message(self) -> WorkerMessage:
        """Return the next message other than a heartbeat, or raise ConnectionError."""
        while True:
            frame = await self.socket.receive()
            if frame.type not in _DATA_TYPES:
                raise ConnectionError(frame.extra or self._close_reason)
            self._silent_interval_count = 0
            if frame.data == _HEARTBEAT:
                continue
            try:
                return _decoder.decode(frame.data)
            except msgspec.DecodeError as error:
                raise ConnectionError(f"malformed control message: {error}") from None

    def start_heartbeats(self, interval_seconds: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        # The random phase keeps boxes that connected together from sending together.
        delay = random.uniform(0, interval_seconds)
        self._timer = self._loop.call_later(delay, self._send_heartbeat, interval_seconds)

    def abort(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if self._writer is not None:
            self._writer.cancel()
        self.socket.abort()

    def _send_heartbeat(self, interval_seconds: float) -> None:
        # Counting intervals instead of reading a clock keeps a pause of this process from being
        # mistaken for the worker's.
        limit = max(_MIN_SILENT_INTERVAL_COUNT, math.ceil(_MIN_SILENCE_SECONDS / interval_seconds))
        if self._silent_interval_count >= limit:
            self._close_reason = f"the worker answered none of {limit} heartbeats"
            self.abort()
            return
        self._silent_interval_count += 1
        self.send_message(_HEARTBEAT)
        self._timer = self._loop.call_later(
            interval_seconds, self._send_heartbeat, interval_seconds
        )

    async def _write_outbox(self) -> None:
        try:
            while self._outbox:
                await self.socket.send_frame(self._outbox.popleft(), aiohttp.WSMsgType.TEXT)
        except (OSError, RuntimeError):  # RuntimeError: uvloop has closed the transport.
            self.socket.abort()
        else:
            self._writer = None

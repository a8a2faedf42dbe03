"""Streams of the bulk protocol inside a box's control WebSocket, which need no handshake.

A channel carries one request. It has no flow control, so its transfer must be small enough to
buffer, and to delay the control messages behind it only briefly. See docs/protocol.md.
"""

import asyncio
import struct
from collections import deque
from collections.abc import Callable

from lomara.protocol.errors import LomaraError
from lomara.transport.messages import MAX_HEADER_BYTES
from lomara.transport.stream import Stream, wake_waiter
from lomara.transport.websocket import WebSocket

MAX_TRANSFER_BYTES = 512 * 1024
MAX_CHANNEL_COUNT = 4  # Open at once on one WebSocket.
# No JSON message starts with the zero byte of the prefix.
_PREFIX = struct.Struct("!xQ")
_PIECE_BYTES = 128 * 1024  # Each piece that arrives shows that the peer is alive.
_MAX_BUFFERED_BYTES = MAX_TRANSFER_BYTES + MAX_HEADER_BYTES


def is_channel_message(payload: bytes) -> bool:
    return payload.startswith(b"\0")


class Channel(Stream):
    """It has no stall timeout: the WebSocket's heartbeats detect a silent peer."""

    def __init__(self, multiplexer: "Multiplexer", channel_id: int) -> None:
        self._multiplexer: Multiplexer | None = multiplexer
        self._id = channel_id
        self._parts: deque[memoryview] = deque()
        self._buffered_bytes = 0
        self._written_bytes = 0
        self._expected_bytes = 0
        self._waiter: asyncio.Future[None] | None = None

    def is_closing(self) -> bool:
        return self._multiplexer is None

    def abort(self) -> None:
        if self._multiplexer is not None:
            self._multiplexer.socket.send_binary([_PREFIX.pack(self._id)])
        self.finish()
        self._parts.clear()

    def finish(self) -> None:
        """Close without a message, as both sides do after the request's last reply."""
        if self._multiplexer is not None:
            del self._multiplexer.channels[self._id]
            self._multiplexer = None
            wake_waiter(self._waiter)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        self._written_bytes += len(data)
        if self._written_bytes > _MAX_BUFFERED_BYTES:
            self.abort()
        if self._multiplexer is not None:
            prefix, view = _PREFIX.pack(self._id), memoryview(data)
            starts = range(0, len(view), _PIECE_BYTES)
            self._multiplexer.socket.send_binary(
                [prefix + view[start : start + _PIECE_BYTES] for start in starts]
            )

    async def drain(self) -> bool:
        self._check_open()
        return False

    def read_into(self, destination: memoryview) -> int:
        parts, offset = self._parts, 0
        if not parts:
            self._check_open()
        while parts and (missing_size := len(destination) - offset):
            part = parts.popleft()
            if len(part) > missing_size:
                parts.appendleft(part[missing_size:])
                part = part[:missing_size]
            destination[offset : offset + len(part)] = part
            offset += len(part)
        self._buffered_bytes -= offset
        return offset

    async def wait_until_readable(self, expected_bytes: int) -> None:
        self._expected_bytes = min(expected_bytes, MAX_TRANSFER_BYTES)
        if self._multiplexer is not None and self._buffered_bytes < self._expected_bytes:
            self._waiter = asyncio.get_running_loop().create_future()
            await self._waiter

    def receive_part(self, part: memoryview) -> None:
        self._parts.append(part)
        self._buffered_bytes += len(part)
        if self._buffered_bytes > _MAX_BUFFERED_BYTES:
            self.abort()
        elif self._buffered_bytes >= self._expected_bytes:
            wake_waiter(self._waiter)

    def _check_open(self) -> None:
        if self._multiplexer is None:
            raise ConnectionResetError("the channel was closed")


class Multiplexer:
    """The channels of one WebSocket. Only the client opens them, with increasing IDs."""

    __slots__ = ("_last_id", "channels", "socket")

    def __init__(self, socket: WebSocket) -> None:
        self.socket = socket
        self.channels: dict[int, Channel] = {}
        self._last_id = 0

    def open_channel(self) -> Channel | None:
        """Return None if the WebSocket can take no further channel."""
        if not self.socket.is_open or len(self.channels) >= MAX_CHANNEL_COUNT:
            return None
        return self._add_channel(self._last_id + 1)

    def receive_message(
        self, payload: bytes, accept_channel: Callable[[Channel], None] | None = None
    ) -> None:
        """A server passes accept_channel, and gets a LomaraError if the client breaks a rule."""
        if len(payload) < _PREFIX.size:
            raise LomaraError("invalid", f"expected a channel prefix of {_PREFIX.size} bytes")
        (channel_id,) = _PREFIX.unpack_from(payload)
        if accept_channel is not None and channel_id > self._last_id:
            if len(self.channels) >= MAX_CHANNEL_COUNT:
                raise LomaraError("invalid", f"more than {MAX_CHANNEL_COUNT} channels are open")
            accept_channel(self._add_channel(channel_id))
        if channel := self.channels.get(channel_id):
            if len(payload) == _PREFIX.size:
                channel.finish()
            else:
                channel.receive_part(memoryview(payload)[_PREFIX.size :])

    def close(self) -> None:
        """Call when the WebSocket has closed. Buffered input stays readable."""
        for channel in list(self.channels.values()):
            channel.finish()

    def _add_channel(self, channel_id: int) -> Channel:
        self._last_id = channel_id
        channel = self.channels[channel_id] = Channel(self, channel_id)
        return channel

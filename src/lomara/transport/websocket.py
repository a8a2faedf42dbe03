"""WebSocket frames (RFC 6455, without extensions) on a SocketStream.

A message is handled in the callback that reads it, and a connection has no task and no buffer of
its own. aiohttp's connections cost several times the CPU and memory. See journal/box-agent.md.
"""

import asyncio
import contextlib
import random
import struct
import threading
from typing import Protocol

from lomara.transport.stream import SocketStream

PROTOCOL_ERROR = 1002
POLICY_VIOLATION = 1008
MESSAGE_TOO_BIG = 1009
TRY_AGAIN_LATER = 1013
# A peer that leaves this many bytes unread, twice over, loses its connection.
MAX_OUTPUT_BYTES = 512 * 1024
CLOSE_TIMEOUT_SECONDS = 1.0

_CONTINUATION, _TEXT, _BINARY, _CLOSE, _PING, _PONG = 0, 1, 2, 8, 9, 10
_FINAL_BIT = _MASK_BIT = 0x80
_MAX_CONTROL_BYTES = 125
_READ_BYTES = 16 * 1024  # In one iteration of the event loop.


class _Scratch(threading.local):
    def __init__(self) -> None:
        self.view = memoryview(bytearray(_READ_BYTES))


_scratch = _Scratch()


class WebSocketListener(Protocol):
    def on_message(self, payload: bytes) -> None: ...

    def on_ping(self) -> None:
        """A ping, which is already answered, or a pong has arrived."""

    def on_close(self, reason: str) -> None:
        """Called once, also after `close` or `abort`. `reason` is empty if the peer gave none."""


def _apply_mask(payload: bytes, mask: bytes) -> bytes:
    size = len(payload)
    key = int.from_bytes((mask * (size // 4 + 1))[:size])
    return (int.from_bytes(payload) ^ key).to_bytes(size)


class WebSocket:
    """Takes over the reads of `stream`, from which received_bytes have already been read."""

    __slots__ = (
        "_close_timer",
        "_drain_task",
        "_fragments",
        "_is_client",
        "_is_output_blocked",
        "_listener",
        "_max_message_bytes",
        "_next_read",
        "_received",
        "_sent_bytes",
        "stream",
    )

    def __init__(
        self,
        stream: SocketStream,
        received_bytes: bytes,
        listener: WebSocketListener,
        *,
        is_client: bool,
        max_message_bytes: int,
    ) -> None:
        self.stream = stream
        self._listener: WebSocketListener | None = listener
        self._is_client = is_client
        self._max_message_bytes = max_message_bytes
        self._received = received_bytes  # Not yet a complete frame.
        self._fragments: bytearray | None = None
        self._sent_bytes = 0  # Since the last check of the output.
        self._drain_task: asyncio.Task[None] | None = None
        self._is_output_blocked = False
        self._close_timer: asyncio.TimerHandle | None = None
        loop = asyncio.get_running_loop()
        if not stream.is_closing():
            loop.add_reader(stream.get_extra_info("socket").fileno(), self._read_frames)
        self._next_read: asyncio.Handle | None = loop.call_soon(self._read_frames)

    def send_text(self, payload: bytes) -> None:
        """Never blocks or raises. After a close, the payload is dropped."""
        if self._listener is not None:
            self._send_frame(_TEXT, payload)

    def close(self, code: int, reason: str) -> None:
        """Send a close frame. Input is read until the peer's, since a reset could discard this."""
        if self._listener is not None:
            payload = code.to_bytes(2) + reason.encode("ascii", "replace")
            self._send_frame(_CLOSE, payload[:_MAX_CONTROL_BYTES])
            loop = asyncio.get_running_loop()
            self._close_timer = loop.call_later(CLOSE_TIMEOUT_SECONDS, self.abort)
            self._report_close(reason)

    def abort(self, reason: str = "") -> None:
        self.stream.abort()
        if self._close_timer is not None:
            self._close_timer.cancel()
        self._report_close(reason)

    def _report_close(self, reason: str) -> None:
        listener, self._listener = self._listener, None
        if listener is not None:
            listener.on_close(reason)

    def _send_frame(self, opcode: int, payload: bytes) -> None:
        size, mask_bit = len(payload), _MASK_BIT if self._is_client else 0
        if size <= _MAX_CONTROL_BYTES:
            header = bytes((_FINAL_BIT | opcode, mask_bit | size))
        elif size < 1 << 16:
            header = struct.pack("!BBH", _FINAL_BIT | opcode, mask_bit | 126, size)
        else:
            header = struct.pack("!BBQ", _FINAL_BIT | opcode, mask_bit | 127, size)
        if mask_bit:
            mask = random.getrandbits(32).to_bytes(4)
            payload = mask + _apply_mask(payload, mask)
        self.stream.write(header + payload)
        self._sent_bytes += len(header) + size
        if self._sent_bytes > MAX_OUTPUT_BYTES:
            self._check_output()
        if self.stream.is_closing():
            asyncio.get_running_loop().call_soon(self.abort)

    def _check_output(self) -> None:
        self._sent_bytes = 0
        if self._is_output_blocked:
            self.stream.abort()
        elif self._drain_task is None:
            self._drain_task = asyncio.create_task(self._drain_output())

    async def _drain_output(self) -> None:
        self._is_output_blocked = True
        with contextlib.suppress(OSError):
            await self.stream.drain()
        self._is_output_blocked, self._drain_task = False, None
        if self.stream.is_closing():
            self.abort()

    def _read_frames(self) -> None:
        if self._next_read is not None:  # Otherwise each readable event would add a chain of reads.
            self._next_read.cancel()
            self._next_read = None
        view = _scratch.view
        try:
            byte_count = self.stream.read_into(view)
        except OSError:
            byte_count, is_lost = 0, True
        else:
            is_lost = self.stream.is_closing()
        received, offset = self._received + view[:byte_count], 0
        try:
            while offset < len(received) and (end := self._parse_frame(received, offset)):
                offset = end
        except Exception:  # The listener failed, so the following messages would be lost.
            self.abort()
            raise
        self._received = received[offset:]
        if is_lost:
            self.abort()
        elif byte_count == _READ_BYTES:  # TLS may hold more, of which the socket shows nothing.
            self._next_read = asyncio.get_running_loop().call_soon(self._read_frames)

    def _parse_frame(self, received: bytes, offset: int) -> int:
        """Handle the frame at `offset` and return its end, or return 0 if it is incomplete."""
        start = offset + 2
        if start > len(received):
            return 0
        first_byte, second_byte = received[offset], received[offset + 1]
        size = second_byte & ~_MASK_BIT
        if size > _MAX_CONTROL_BYTES:
            start += 2 if size == 126 else 8
            if start > len(received):
                return 0
            size = int.from_bytes(received[offset + 2 : start])
        is_masked = second_byte >= _MASK_BIT
        if is_masked == self._is_client:
            self.close(PROTOCOL_ERROR, "expected a mask on the client's frames, and only on them")
            return len(received)
        if size + len(self._fragments or b"") > self._max_message_bytes:
            self.close(MESSAGE_TOO_BIG, f"a message exceeds {self._max_message_bytes} bytes")
            return len(received)
        end = start + 4 * is_masked + size
        if end > len(received):
            return 0
        payload = received[end - size : end]
        if is_masked:
            payload = _apply_mask(payload, received[start : start + 4])
        self._handle_frame(first_byte >= _FINAL_BIT, first_byte & ~_FINAL_BIT, payload)
        return end

    def _handle_frame(self, is_final: bool, opcode: int, payload: bytes) -> None:
        """`opcode` includes the reserved bits, so a frame that sets one is refused."""
        listener, fragments = self._listener, self._fragments
        if listener is None:
            if opcode == _CLOSE:
                self.abort()
        elif fragments is None and opcode in (_TEXT, _BINARY):
            if is_final:
                listener.on_message(payload)
            else:
                self._fragments = bytearray(payload)
        elif fragments is not None and opcode == _CONTINUATION:
            fragments += payload
            if is_final:
                self._fragments = None
                listener.on_message(bytes(fragments))
        elif opcode not in (_CLOSE, _PING, _PONG) or not is_final:
            self.close(PROTOCOL_ERROR, f"unexpected frame with opcode {opcode}")
        elif len(payload) > _MAX_CONTROL_BYTES:
            self.close(PROTOCOL_ERROR, f"a control frame exceeds {_MAX_CONTROL_BYTES} bytes")
        elif opcode == _CLOSE:
            self._send_frame(_CLOSE, payload[:2])
            self.abort(payload[2:].decode(errors="replace"))
        else:
            if opcode == _PING:
                self._send_frame(_PONG, payload)
            listener.on_ping()

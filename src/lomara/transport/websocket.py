"""A WebSocket on a SocketStream, framed by the sans-I/O core of the `websockets` package.

A message is handled in the callback that reads it, so a connection has no task and no queue.
"""

import asyncio
import contextlib
import threading
from typing import Protocol

from websockets import protocol
from websockets.frames import Frame, Opcode

from lomara.transport.stream import SocketStream

POLICY_VIOLATION = 1008
TRY_AGAIN_LATER = 1013
# A peer that leaves this many bytes unread, twice over, loses its connection.
MAX_OUTPUT_BYTES = 3 * 2**20
CLOSE_TIMEOUT_SECONDS = 1.0

_MAX_REASON_BYTES = 123
_READ_BYTES = 160 * 1024  # In one iteration of the event loop.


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


class WebSocket:
    """Takes over the reads of `stream`, from which received_bytes have already been read."""

    __slots__ = (
        "_close_timer",
        "_drain_task",
        "_fragments",
        "_is_output_blocked",
        "_listener",
        "_next_read",
        "_protocol",
        "_sent_bytes",
        "has_new_input",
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
        self.has_new_input = False  # Set by any byte. The listener may clear it.
        self._listener: WebSocketListener | None = listener
        side = protocol.CLIENT if is_client else protocol.SERVER
        self._protocol = protocol.Protocol(side, max_size=max_message_bytes)
        self._protocol.receive_data(received_bytes)
        self._fragments: bytearray | None = None
        self._sent_bytes = 0  # Since the last check of the output.
        self._drain_task: asyncio.Task[None] | None = None
        self._is_output_blocked = False
        self._close_timer: asyncio.TimerHandle | None = None
        stream.batch_input("control")
        stream.watch_input(self._read_frames)
        loop = asyncio.get_running_loop()
        self._next_read: asyncio.Handle | None = loop.call_soon(self._read_frames)

    @property
    def is_open(self) -> bool:
        return self._listener is not None and self._protocol.state is protocol.OPEN

    @property
    def is_output_queued(self) -> bool:
        return self.stream.is_output_queued

    def buffer_binary(self, payload: bytes) -> None:
        """The message shares the write of the next one, or of `flush`."""
        if self.is_open:
            self._protocol.send_binary(payload)

    def buffer_text(self, payload: bytes) -> None:
        """Like buffer_binary."""
        if self.is_open:
            self._protocol.send_text(payload)

    def send_binary(self, payloads: list[bytes]) -> None:
        """Like send_text, for several binary messages."""
        if self.is_open:
            for payload in payloads:
                self._protocol.send_binary(payload)
            self.flush()

    def send_text(self, payload: bytes) -> None:
        """Never blocks or raises. After a close, the payload is dropped."""
        if self.is_open:
            self._protocol.send_text(payload)
            self.flush()

    def close(self, code: int, reason: str) -> None:
        """Send a close frame. Input is read until the peer's, since a reset could discard this."""
        if self.is_open:
            encoded_reason = reason.encode("ascii", "replace")[:_MAX_REASON_BYTES]
            self._protocol.send_close(code, encoded_reason.decode())
            self.flush()
        self._start_closing(reason)

    def _start_closing(self, reason: str) -> None:
        if self._listener is not None:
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

    def flush(self) -> None:
        """Send the buffered messages in one write."""
        if data := b"".join(self._protocol.data_to_send()):
            self.stream.write(data)
            self._sent_bytes += len(data)
        if self._sent_bytes > MAX_OUTPUT_BYTES:
            self._check_output()
        if self.stream.is_closing() and self._listener is not None:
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
        self.has_new_input |= byte_count > 0
        connection = self._protocol
        connection.receive_data(bytes(view[:byte_count]))
        try:
            for frame in connection.events_received():
                if self._listener is not None and isinstance(frame, Frame):
                    self._handle_frame(self._listener, frame)
        except Exception:  # The listener failed, so the following messages would be lost.
            self.abort()
            raise
        self.flush()
        if connection.close_rcvd is not None:
            self.abort(connection.close_rcvd.reason)
        elif is_lost:
            self.abort()
        else:
            if connection.parser_exc is not None:
                self._start_closing(str(connection.parser_exc))
            if byte_count == _READ_BYTES:  # TLS may hold more, of which the socket shows nothing.
                self._next_read = asyncio.get_running_loop().call_soon(self._read_frames)

    def _handle_frame(self, listener: WebSocketListener, frame: Frame) -> None:
        opcode, fragments = frame.opcode, self._fragments
        if opcode is Opcode.TEXT or opcode is Opcode.BINARY:
            if frame.fin:
                listener.on_message(bytes(frame.data))
            else:
                self._fragments = bytearray(frame.data)
        elif opcode is Opcode.CONT and fragments is not None:
            fragments += frame.data
            if frame.fin:
                self._fragments = None
                listener.on_message(bytes(fragments))
        elif opcode is not Opcode.CLOSE:
            listener.on_ping()

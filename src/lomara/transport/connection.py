"""One framed connection of the bulk protocol, for both clients and servers."""

import asyncio
import socket
import struct
import threading
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar, cast

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.transport.messages import MAX_HEADER_BYTES

CHUNK_BYTES = 256 * 1024

_LENGTH = struct.Struct("!I")
_INPUT_LIMIT_BYTES = 4096
# More than the part of a TLS record that OpenSSL may have read without decrypting it.
_LOW_WATER_MARGIN_BYTES = 32 * 1024
_CHECKS_PER_TIMEOUT = 4

_Header = TypeVar("_Header")
# Called with consecutive parts of a body. A part is valid only during the call.
Consumer = Callable[[memoryview], object]
# Called with the remaining byte count; waits, and returns how many bytes may be moved now.
Pacer = Callable[[int], Awaitable[int]]

_encode_json = msgspec.json.Encoder().encode


class _Scratch(threading.local):
    """The buffer through which all connections of an event loop pass streamed bodies."""

    def __init__(self) -> None:
        self.view = memoryview(bytearray(CHUNK_BYTES))


_scratch = _Scratch()


class Connection(asyncio.BufferedProtocol):
    """Awaitable reads and writes, by one task at a time.

    An operation raises OSError when the connection is lost, or after timeout_seconds without
    progress. After a failed or cancelled operation, the only valid call is `abort`.
    """

    def __init__(
        self, timeout_seconds: float, on_open: Callable[["Connection"], None] | None = None
    ) -> None:
        self._timeout_seconds = timeout_seconds
        self._on_open = on_open
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport
        self._error: Exception | None = None
        self._waiter: asyncio.Future[None] | None = None
        # Bytes that arrive outside a body read. Reading pauses once there are input_limit.
        self._input = bytearray()
        self._input_limit = _INPUT_LIMIT_BYTES
        self._reading_paused = False
        self._writing_paused = False
        # The body read in progress.
        self._remaining = 0
        self._destination: memoryview | None = None
        self._consume: Consumer | None = None
        self._low_water = 1
        # The stall detector.
        self._timer: asyncio.TimerHandle | None = None
        self._progress_count = 0
        self._checked_progress = (0, 0)
        self._stalled_check_count = 0

    @property
    def transport(self) -> asyncio.Transport:
        return self._transport

    @property
    def is_open(self) -> bool:
        return self._error is None

    @contextmanager
    def override_timeout(self, timeout_seconds: float) -> Iterator[None]:
        previous_seconds, self._timeout_seconds = self._timeout_seconds, timeout_seconds
        self._cancel_check()
        try:
            yield
        finally:
            self._timeout_seconds = previous_seconds

    def abort(self, error: Exception | None = None) -> None:
        """Close at once, and fail the operation in progress."""
        if self._error is None:
            self._fail(error or ConnectionAbortedError("the connection was closed locally"))
            self._transport.abort()

    def close(self) -> None:
        """Close after the buffered output is sent."""
        if self._error is None:
            self._fail(ConnectionAbortedError("the connection was closed locally"))
            self._transport.close()

    def send_header(self, header: msgspec.Struct) -> None:
        """Queue a header. On a closed connection, the next read or write reports the error."""
        if self._error is None and not self._transport.is_closing():
            encoded = _encode_json(header)
            self._transport.write(_LENGTH.pack(len(encoded)) + encoded)

    async def send_body(self, data: memoryview, pace: Pacer | None = None) -> None:
        offset = 0
        allowed_end = len(data) if pace is None else 0
        while offset < len(data):
            if pace is not None and offset == allowed_end:
                allowed_end = offset + await pace(len(data) - offset)
            if self._transport.is_closing():
                self.connection_lost(None)
            self._check_open()
            end = min(offset + CHUNK_BYTES, allowed_end)
            self._transport.write(data[offset:end])
            offset = end
            if self._writing_paused:
                await self.drain()
            elif offset < allowed_end:
                await asyncio.sleep(0)  # A fast receiver must not starve other connections.

    async def drain(self) -> None:
        """Wait until the output buffer is under its limit."""
        while self._writing_paused:
            await self._wait()

    async def receive_header(self, decoder: msgspec.json.Decoder[_Header]) -> _Header:
        await self._fill_input(_LENGTH.size)
        (size,) = _LENGTH.unpack_from(self._input)
        if size > MAX_HEADER_BYTES:
            raise LomaraError("too_large", f"a header of {size} bytes exceeds {MAX_HEADER_BYTES}")
        end = _LENGTH.size + size
        await self._fill_input(end)
        try:
            return decoder.decode(self._input[_LENGTH.size : end])
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise LomaraError("invalid", f"malformed header: {str(error)[:200]}") from None
        finally:
            self._discard_input(end)

    async def receive_into(self, destination: memoryview, consume: Consumer | None = None) -> None:
        """Fill `destination`, and pass each part to `consume` while it is in the CPU cache."""
        await self._receive_body(len(destination), destination, consume)

    async def receive_stream(self, size: int, consume: Consumer) -> None:
        """Pass the next `size` bytes to `consume`, without keeping them."""
        await self._receive_body(size, None, consume)

    # asyncio.BufferedProtocol

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._on_open is not None:
            self._on_open(self)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._error is None:
            self._fail(exc or ConnectionResetError("the peer closed the connection"))

    def pause_writing(self) -> None:
        self._writing_paused = True

    def resume_writing(self) -> None:
        self._writing_paused = False
        self._progress_count += 1
        self._wake()

    def get_buffer(self, sizehint: int) -> memoryview:
        if not self._remaining:
            return _scratch.view[: self._input_limit]
        if self._destination is None:
            return _scratch.view[: self._remaining]
        return self._destination[-self._remaining :]

    def buffer_updated(self, nbytes: int) -> None:
        self._progress_count += 1
        if not self._remaining:
            self._input += _scratch.view[:nbytes]
            if len(self._input) >= self._input_limit and not self._reading_paused:
                self._reading_paused = True
                self._transport.pause_reading()
            self._wake()
            return
        if self._consume is not None:
            try:
                self._consume(self.get_buffer(nbytes)[:nbytes])
            except Exception as error:  # Raised again in the task that reads the body.
                self.abort(error)
                return
        self._remaining -= nbytes
        self._adjust_low_water()
        if not self._remaining:
            self._wake()

    async def _receive_body(
        self, size: int, destination: memoryview | None, consume: Consumer | None
    ) -> None:
        buffered = memoryview(self._input[:size])
        if buffered:
            if destination is not None:
                destination[: len(buffered)] = buffered
            if consume is not None:
                consume(buffered)
        self._remaining = size - len(buffered)
        self._destination, self._consume = destination, consume
        try:
            self._discard_input(len(buffered))
            if self._remaining and self._error is None:
                self._adjust_low_water()
            while self._remaining:
                await self._wait()
        finally:
            self._remaining = 0
            self._destination = self._consume = None

    def _adjust_low_water(self) -> None:
        """Wake up once per CHUNK_BYTES instead of once per packet, except near the body's end."""
        self._set_low_water(max(1, min(CHUNK_BYTES, self._remaining - _LOW_WATER_MARGIN_BYTES)))

    def _set_low_water(self, byte_count: int) -> None:
        if byte_count != self._low_water and not self._transport.is_closing():
            self._low_water = byte_count
            self._transport.get_extra_info("socket").setsockopt(
                socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count
            )

    async def _fill_input(self, size: int) -> None:
        self._input_limit = max(size, _INPUT_LIMIT_BYTES)
        self._resume_reading()
        while len(self._input) < size:
            await self._wait()
        self._input_limit = _INPUT_LIMIT_BYTES

    def _discard_input(self, size: int) -> None:
        del self._input[:size]
        self._resume_reading()

    def _resume_reading(self) -> None:
        if self._reading_paused and self._error is None and len(self._input) < self._input_limit:
            self._reading_paused = False
            self._transport.resume_reading()

    def _check_open(self) -> None:
        if self._error is not None:
            raise self._error

    async def _wait(self) -> None:
        self._check_open()
        self._waiter = self._loop.create_future()
        self._progress_count += 1
        if self._timer is None:
            self._schedule_check()
        try:
            await self._waiter
        finally:
            self._waiter = None

    def _wake(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)

    def _fail(self, error: Exception) -> None:
        self._error = error
        self._cancel_check()
        self._wake()

    def _cancel_check(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _schedule_check(self) -> None:
        delay = self._timeout_seconds / _CHECKS_PER_TIMEOUT
        self._timer = self._loop.call_later(delay, self._check_progress)

    def _check_progress(self) -> None:
        # Counting checks instead of reading a clock keeps a pause of this process, however long,
        # from being mistaken for the peer's.
        self._timer = None
        if self._waiter is None:
            return
        progress = (self._progress_count, self._transport.get_write_buffer_size())
        if progress != self._checked_progress:
            self._checked_progress = progress
            self._stalled_check_count = 0
        else:
            self._stalled_check_count += 1
            self._set_low_water(1)  # Reveal bytes that arrive slower than one chunk per check.
        if self._stalled_check_count < _CHECKS_PER_TIMEOUT:
            self._schedule_check()
        else:
            self.abort(TimeoutError(f"the peer made no progress for {self._timeout_seconds} s"))

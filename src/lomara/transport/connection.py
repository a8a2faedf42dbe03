"""One framed connection of the bulk protocol, for both clients and servers."""

import asyncio
import struct
import sys
import threading
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.transport.link_budget import LINK_BUDGET
from lomara.transport.messages import MAX_HEADER_BYTES
from lomara.transport.quantum import count_transfer
from lomara.transport.stream import READ_BYTES, SMALL_WRITE_BYTES, Stream, get_read_bytes

_LENGTH = struct.Struct("!I")
_HEADER_READ_BYTES = 4096  # One read takes a whole ordinary header.
# A transfer of weight 1 that never has to wait yields to the event loop after this many reads or
# writes. Each READ_BYTES of a read count as that many: an upload to memory would otherwise outrun
# one that also waits for a file.
_OPERATIONS_PER_QUANTUM = 4
_MIN_QUEUED_BYTES = 256 * 1024  # The rest of a smaller body is not queued.

_Header = TypeVar("_Header")
# Called with consecutive parts of a body. A part is valid only during the call.
Consumer = Callable[[memoryview], object]
# Called with the remaining byte count; waits, and returns how many bytes may be moved now.
Pacer = Callable[[int], Awaitable[int]]

_encode_json = msgspec.json.Encoder().encode


class _Scratch(threading.local):
    """The buffer through which all connections of an event loop pass streamed bodies."""

    def __init__(self) -> None:
        self.view = memoryview(bytearray(READ_BYTES))


_scratch = _Scratch()


class Connection:
    """Awaitable reads and writes, by one task at a time.

    An operation raises OSError when the connection is lost or has stalled. After a failed or
    cancelled operation, the only valid call is `abort`.
    """

    def __init__(self, stream: Stream) -> None:
        self.stream = stream
        # Awaited whenever a large body continues after a wait for the peer.
        self.wait_for_quantum: Callable[[], Awaitable[None]] | None = None
        self.max_header_bytes = MAX_HEADER_BYTES
        self.max_unread_bytes = sys.maxsize  # A body's reader wakes up once this many have arrived.
        self._operation_count = 0
        self._read_ahead = b""  # Received with a header, and after it.

    @property
    def is_open(self) -> bool:
        return not self.stream.is_closing()

    @property
    def has_buffered_input(self) -> bool:
        """Whether bytes that follow the last header have been read with it."""
        return bool(self._read_ahead)

    def abort(self) -> None:
        self.stream.abort()

    async def drain(self) -> None:
        await self.stream.drain()

    def send_header(self, header: msgspec.Struct, body: bytes | memoryview = b"") -> None:
        """Queue a header. On a closed connection, the next read or write reports the error."""
        encoded = _encode_json(header)
        self.stream.write(b"".join((_LENGTH.pack(len(encoded)), encoded, body)))

    async def send_header_and_body(
        self, header: msgspec.Struct, data: memoryview, pace: Pacer
    ) -> None:
        """A small body shares its header's write."""
        size = await pace(len(data)) if len(data) <= SMALL_WRITE_BYTES - _HEADER_READ_BYTES else 0
        self.send_header(header, data[:size])
        await self.send_body(data[size:], pace)

    async def send_body(self, data: memoryview, pace: Pacer | None = None) -> None:
        while data:
            size = len(data) if pace is None else await pace(len(data))
            with (
                count_transfer(size),
                LINK_BUDGET.track_transfer(self.stream, size, is_outgoing=True),
            ):
                self.stream.write(data[:size])
                has_waited = await self.stream.drain()
            data = data[size:]
            if has_waited:
                await self._resume_body(len(data))
            else:
                await self._yield_if_due(1)

    async def receive_header(self, decoder: msgspec.json.Decoder[_Header]) -> _Header:
        if len(self._read_ahead) < _LENGTH.size:
            await self._read_ahead_of(_LENGTH.size)
        else:  # A peer that sends ahead must not keep the event loop.
            await self._yield_if_due(1)
        (size,) = _LENGTH.unpack_from(self._read_ahead)
        if size > self.max_header_bytes:
            raise LomaraError(
                "too_large", f"a header of {size} bytes exceeds {self.max_header_bytes}"
            )
        if len(self._read_ahead) < (end := _LENGTH.size + size):
            await self._read_ahead_of(end)
        encoded, self._read_ahead = self._read_ahead[_LENGTH.size : end], self._read_ahead[end:]
        try:
            return decoder.decode(encoded)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise LomaraError("invalid", f"malformed header: {str(error)[:200]}") from None

    async def receive_into(self, destination: memoryview, consume: Consumer | None = None) -> None:
        """Fill `destination`, and pass each part to `consume` while it is in the CPU cache."""
        size = len(destination)
        with count_transfer(size), LINK_BUDGET.track_transfer(self.stream, size, is_outgoing=False):
            await self._receive(size, destination, consume)

    async def receive_stream(self, size: int, consume: Consumer) -> None:
        """Pass the next `size` bytes to `consume`, without keeping them."""
        await self._receive(size, None, consume)

    async def _read_ahead_of(self, size: int) -> None:
        """Read until `size` bytes are buffered, and perhaps some more."""
        while (missing_size := size - len(self._read_ahead)) > 0:
            target = _scratch.view[: max(missing_size, _HEADER_READ_BYTES)]
            if byte_count := self.stream.read_into(target):
                self._read_ahead += target[:byte_count]
            else:
                await self.stream.wait_until_readable(missing_size)
                self._operation_count = 0

    async def _receive(
        self, remaining: int, destination: memoryview | None, consume: Consumer | None
    ) -> None:
        stream = self.stream
        while remaining:
            if destination is None:
                target = _scratch.view[:remaining]
            else:
                target = destination[-remaining:][: get_read_bytes()]
            if buffered := self._read_ahead[: len(target)]:
                target, byte_count = target[: len(buffered)], len(buffered)
                target[:], self._read_ahead = buffered, self._read_ahead[byte_count:]
            else:
                byte_count = stream.read_into(target)
            if byte_count and consume is not None:
                consume(target[:byte_count])
            remaining -= byte_count
            # After the last read, a caller that spools to a file waits for its write instead.
            operation_count = byte_count * _OPERATIONS_PER_QUANTUM // READ_BYTES if remaining else 0
            if byte_count == len(target):
                await self._yield_if_due(max(1, operation_count))
                continue
            if operation_count >= 2 * _OPERATIONS_PER_QUANTUM:  # The wait is one of its quanta.
                await self._yield_if_due(operation_count - _OPERATIONS_PER_QUANTUM)
            await stream.wait_until_readable(min(remaining, self.max_unread_bytes))
            await self._resume_body(remaining)

    async def _resume_body(self, remaining_bytes: int) -> None:
        self._operation_count = 0
        if self.wait_for_quantum is not None and remaining_bytes >= _MIN_QUEUED_BYTES:
            await self.wait_for_quantum()

    async def _yield_if_due(self, operation_count: int) -> None:
        quantum_count, self._operation_count = divmod(
            self._operation_count + operation_count, self.stream.weight * _OPERATIONS_PER_QUANTUM
        )
        for _ in range(quantum_count):
            await asyncio.sleep(0)

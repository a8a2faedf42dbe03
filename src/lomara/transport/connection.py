"""One framed connection of the bulk protocol, for both clients and servers."""

import asyncio
import struct
import threading
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.transport.messages import MAX_HEADER_BYTES
from lomara.transport.stream import READ_BYTES, SocketStream, get_read_bytes
from lomara.transport.turns import count_transfer

_LENGTH = struct.Struct("!I")
# A transfer of weight 1 that never has to wait yields to the event loop after this many reads or
# writes. Each READ_BYTES of a read count as that many: an upload to memory would otherwise outrun
# one that also waits for a file.
_OPERATIONS_PER_TURN = 4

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

    def __init__(self, stream: SocketStream) -> None:
        self.stream = stream
        self._operation_count = 0

    @property
    def is_open(self) -> bool:
        return not self.stream.is_closing()

    def abort(self) -> None:
        self.stream.abort()

    async def drain(self) -> None:
        await self.stream.drain()

    def send_header(self, header: msgspec.Struct) -> None:
        """Queue a header. On a closed connection, the next read or write reports the error."""
        encoded = _encode_json(header)
        self.stream.write(_LENGTH.pack(len(encoded)) + encoded)

    async def send_body(self, data: memoryview, pace: Pacer | None = None) -> None:
        while data:
            size = len(data) if pace is None else await pace(len(data))
            with count_transfer(size):
                self.stream.write(data[:size])
                has_waited = await self.stream.drain()
            data = data[size:]
            if has_waited:
                self._operation_count = 0
            else:
                await self._yield_if_due(1)

    async def receive_header(self, decoder: msgspec.json.Decoder[_Header]) -> _Header:
        prefix = memoryview(bytearray(_LENGTH.size))
        await self._receive(len(prefix), prefix, None)
        (size,) = _LENGTH.unpack(prefix)
        if size > MAX_HEADER_BYTES:
            raise LomaraError("too_large", f"a header of {size} bytes exceeds {MAX_HEADER_BYTES}")
        encoded = bytearray()
        await self.receive_stream(size, encoded.extend)
        try:
            return decoder.decode(encoded)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise LomaraError("invalid", f"malformed header: {str(error)[:200]}") from None

    async def receive_into(self, destination: memoryview, consume: Consumer | None = None) -> None:
        """Fill `destination`, and pass each part to `consume` while it is in the CPU cache."""
        with count_transfer(len(destination)):
            await self._receive(len(destination), destination, consume)

    async def receive_stream(self, size: int, consume: Consumer) -> None:
        """Pass the next `size` bytes to `consume`, without keeping them."""
        await self._receive(size, None, consume)

    async def _receive(
        self, remaining: int, destination: memoryview | None, consume: Consumer | None
    ) -> None:
        stream = self.stream
        while remaining:
            if destination is None:
                target = _scratch.view[:remaining]
            else:
                target = destination[-remaining:][: get_read_bytes()]
            byte_count = stream.read_into(target)
            if byte_count and consume is not None:
                consume(target[:byte_count])
            remaining -= byte_count
            # After the last read, a caller that spools to a file waits for its write instead.
            operation_count = byte_count * _OPERATIONS_PER_TURN // READ_BYTES if remaining else 0
            if byte_count == len(target):
                await self._yield_if_due(max(1, operation_count))
                continue
            if operation_count >= 2 * _OPERATIONS_PER_TURN:  # The wait is one of its turns.
                await self._yield_if_due(operation_count - _OPERATIONS_PER_TURN)
            await stream.wait_until_readable(remaining)
            self._operation_count = 0

    async def _yield_if_due(self, operation_count: int) -> None:
        turn_count, self._operation_count = divmod(
            self._operation_count + operation_count, self.stream.weight * _OPERATIONS_PER_TURN
        )
        for _ in range(turn_count):
            await asyncio.sleep(0)

"""One framed connection of the bulk protocol, for both clients and servers."""

import asyncio
import struct
import threading
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.transport.messages import MAX_HEADER_BYTES
from lomara.transport.stream import READ_BYTES, SocketStream

_LENGTH = struct.Struct("!I")
# A transfer of weight 1 that never has to wait yields to the event loop after this many reads or
# writes. A read of READ_BYTES counts as that many.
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
            self.stream.write(data[:size])
            data = data[size:]
            if self._is_turn_over(has_waited=await self.stream.drain()):
                await asyncio.sleep(0)

    async def receive_header(self, decoder: msgspec.json.Decoder[_Header]) -> _Header:
        prefix = bytearray(_LENGTH.size)
        await self.receive_into(memoryview(prefix))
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
                target = destination[-remaining:][:READ_BYTES]
            byte_count = stream.read_into(target)
            if byte_count and consume is not None:
                consume(target[:byte_count])
            remaining -= byte_count
            is_drained = byte_count < len(target)
            if is_drained:
                await stream.wait_until_readable(remaining)
            operation_count = _OPERATIONS_PER_TURN if byte_count == READ_BYTES else 1
            if self._is_turn_over(is_drained, operation_count):
                await asyncio.sleep(0)

    def _is_turn_over(self, has_waited: bool, operation_count: int = 1) -> bool:
        self._operation_count = 0 if has_waited else self._operation_count + operation_count
        if self._operation_count < self.stream.weight * _OPERATIONS_PER_TURN:
            return False
        self._operation_count = 0
        return True

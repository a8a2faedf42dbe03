"""The bytes of a copy being received: in memory, or in a file if its sender is slow."""

import asyncio
import os
import tempfile
import weakref
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from lomara.protocol.errors import LomaraError
from lomara.storage.file_io import transfer_range
from lomara.transport.connection import Connection

# What one connection of a spilled copy holds in memory.
BLOCK_BYTES = 2**18

# Runs a blocking call on the disk of the blobs. Raises LomaraError.
DiskCall = Callable[[Callable[[], None]], Awaitable[None]]


class _SpillFile:
    """An unnamed file. It closes once unreferenced, since a thread can outlast its caller."""

    def __init__(self) -> None:
        self._descriptor = -1

    def create(self, directory: Path) -> None:
        with tempfile.TemporaryFile(dir=directory) as file:
            self._descriptor = os.dup(file.fileno())
        weakref.finalize(self, os.close, self._descriptor)

    def write(self, data: memoryview, offset: int) -> None:
        transfer_range(os.pwritev, self._descriptor, data, offset)

    def read(self, data: memoryview) -> None:
        transfer_range(os.preadv, self._descriptor, data, 0)


class IncomingCopy:
    def __init__(self, directory: Path, call_disk: DiskCall) -> None:
        self._directory = directory
        self._call_disk = call_disk
        self.data: memoryview | None = None  # None before the first byte, and while it is spilled.
        self.is_complete = False
        self.was_interrupted = False  # `consume` may have missed some parts.
        self._received_ranges: list[tuple[int, int]] = []  # Of `data`.
        # One for each connection that receives into `data`. Its expiry interrupts that.
        self._interruptions: set[asyncio.Timeout] = set()
        self._file: _SpillFile | None = None
        self._file_lock = asyncio.Lock()  # Held while `data` moves to the file.

    async def receive_range(
        self,
        connection: Connection,
        start: int,
        end: int,
        consume: Callable[[memoryview], object] = len,
    ) -> None:
        """`consume` gets each part that is received into memory."""
        if self.data is not None and not self._file_lock.locked():
            start = await self._receive_in_memory(connection, start, end, consume)
        for offset in range(start, end, BLOCK_BYTES):
            block = memoryview(bytearray(min(BLOCK_BYTES, end - offset)))
            await connection.receive_into(block)
            async with self._file_lock:
                if self._file is not None:
                    await self._call_disk(partial(self._file.write, block, offset))
                elif self.data is not None:  # The file could not be written.
                    self.data[offset : offset + len(block)] = block

    async def _receive_in_memory(
        self, connection: Connection, start: int, end: int, consume: Callable[[memoryview], object]
    ) -> int:
        """Return `end`, or the offset at which `spill` interrupted the transfer."""
        assert self.data is not None
        offset = start

        def count_part(part: memoryview) -> None:
            nonlocal offset
            offset += len(part)
            consume(part)

        try:
            async with asyncio.timeout(None) as interruption:
                self._interruptions.add(interruption)
                await connection.receive_into(self.data[start:end], count_part)
        except TimeoutError:
            if not interruption.expired():
                raise
        finally:
            self._interruptions.remove(interruption)
            self._received_ranges.append((start, offset))
        return offset

    async def spill(self) -> bool:
        """Move the copy to a file and drop `data`. False if it is complete, or the disk fails."""
        if self.data is None or self.is_complete:
            return False
        async with self._file_lock:
            self.was_interrupted = True
            for interruption in self._interruptions:
                interruption.reschedule(asyncio.get_running_loop().time())
            while self._interruptions:
                await asyncio.sleep(0)
            file = _SpillFile()
            try:
                await self._call_disk(partial(file.create, self._directory))
                for start, end in self._received_ranges:
                    await self._call_disk(partial(file.write, self.data[start:end], start))
            except LomaraError:
                return False
            if self.is_complete:
                return False
            self._file, self.data = file, None
            return True

    async def load(self, data: memoryview) -> None:
        """Read the complete, spilled copy into `data`."""
        assert self._file is not None
        await self._call_disk(partial(self._file.read, data))

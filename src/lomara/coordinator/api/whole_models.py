"""Joins the streams of a stored model and of its frozen tensors into the file that users pull."""

from collections.abc import AsyncGenerator
from contextlib import aclosing

from lomara.coordinator.api.inspection import run_inspection
from lomara.protocol.tensors import Layout
from lomara.protocol.tensors.frozen import ModelParts, create_whole_layout
from lomara.protocol.tensors.layout import get_header_size, parse_header

Chunks = AsyncGenerator[bytearray, None]

_HEADER_LENGTH_BYTES = 8
# The caller checks the user's access for each chunk, so small tensors share one.
_MIN_CHUNK_BYTES = 1 << 20


class _Reader:
    def __init__(self, chunks: Chunks) -> None:
        self._chunks = chunks
        self._unread = memoryview(b"")

    async def read_part(self, max_size: int) -> memoryview:
        if not self._unread:
            self._unread = memoryview(await anext(self._chunks))
        part, self._unread = self._unread[:max_size], self._unread[max_size:]
        return part

    async def read_layout(self) -> Layout:
        header, size = bytearray(), _HEADER_LENGTH_BYTES
        while len(header) < size:
            header += await self.read_part(size - len(header))
            if len(header) == _HEADER_LENGTH_BYTES:
                size = get_header_size(header)
        return await run_inspection(header, parse_header, bytes(header))


async def join_model_parts(stored_chunks: Chunks, frozen_chunks: Chunks) -> Chunks:
    """Each source withholds its last chunk unless its digest matches, so the result does too."""
    async with aclosing(stored_chunks), aclosing(frozen_chunks):
        stored, frozen = _Reader(stored_chunks), _Reader(frozen_chunks)
        parts = ModelParts(await stored.read_layout(), await frozen.read_layout())
        layout = await run_inspection(parts.stored.header, create_whole_layout, parts)
        chunk = bytearray(layout.header)
        for name, entry in layout.tensors.items():
            reader = frozen if name in parts.frozen.tensors else stored
            remaining_bytes = entry.end - entry.start
            while remaining_bytes:
                if len(chunk) >= _MIN_CHUNK_BYTES:
                    yield chunk
                    chunk = bytearray()
                part = await reader.read_part(remaining_bytes)
                chunk += part
                remaining_bytes -= len(part)
        yield chunk

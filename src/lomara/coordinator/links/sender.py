"""The queue between a leader's commits and the socket of one link."""

import asyncio
import contextlib
from typing import Protocol

# A peer that stops reading loses its link, and catches up when it reconnects.
MAX_QUEUED_FRAME_COUNT = 1000
MAX_QUEUED_BYTES = 64 * 2**20


class FrameSocket(Protocol):
    async def send_bytes(self, data: bytes, /) -> None: ...


class FrameSender:
    """Sends frames in order. One slow peer never delays the log."""

    def __init__(self, socket: FrameSocket) -> None:
        self._socket = socket
        self._frames: asyncio.Queue[bytes] = asyncio.Queue()
        self._queued_bytes = 0
        self.sender = asyncio.create_task(self._send_frames())

    def send_frame(self, frame: bytes) -> None:
        if self._frames.qsize() > MAX_QUEUED_FRAME_COUNT or self._queued_bytes > MAX_QUEUED_BYTES:
            self.close()
        else:
            self._frames.put_nowait(frame)
            self._queued_bytes += len(frame)

    def close(self) -> None:
        self.sender.cancel()

    async def _send_frames(self) -> None:
        with contextlib.suppress(ConnectionError):
            while True:
                frame = await self._frames.get()
                self._queued_bytes -= len(frame)
                await self._socket.send_bytes(frame)

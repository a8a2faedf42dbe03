"""Models that one worker fetched from another node, kept on disk for the node's other workers."""

import asyncio
import contextlib
import logging
from pathlib import Path

from lomara.protocol.errors import LomaraError
from lomara.protocol.values import Blob
from lomara.storage.blob_store import BlobStore
from lomara.storage.buffers import BufferPool
from lomara.storage.disk_threads import DiskThreads
from lomara.storage.peers import get_response_timeout

logger = logging.getLogger(__name__)

# Real seconds.
_POLL_SECONDS = 0.003
_RETENTION_SECONDS = 120.0


class SharedCache:
    """A marker file elects the one worker that fetches. Every failure only costs another fetch."""

    def __init__(self, directory: Path, buffers: BufferPool, threads: DiskThreads) -> None:
        self.store = BlobStore(directory, durable=False)
        self._buffers = buffers
        self._threads = threads

    async def read_or_claim(self, blob: Blob) -> memoryview | None:
        """Return the blob, or None if the caller is to fetch it and then call `finish_fetch`."""
        # The timeout covers a stalled disk, and a fetching worker that is paused or dead.
        with contextlib.suppress(OSError, LomaraError):
            async with asyncio.timeout(get_response_timeout(blob)):
                while True:
                    try:
                        return await self._threads.run(self._read_or_claim, blob)
                    except FileExistsError:
                        await asyncio.sleep(_POLL_SECONDS)
        return None

    async def finish_fetch(self, blob: Blob, data: memoryview | None) -> None:
        try:
            await self._threads.run(self._finish_fetch, blob, data)
        except OSError as error:
            logger.warning("cannot cache blob %s: %s", blob.id, error)

    def delete_old_files(self) -> None:
        self.store.delete(self.store.list_ids(_RETENTION_SECONDS))
        self.store.delete_temporary_files(_RETENTION_SECONDS)

    def _get_marker_path(self, blob: Blob) -> Path:
        return self.store.directory / f".fetching-{blob.id}"

    def _read_or_claim(self, blob: Blob) -> memoryview | None:
        path, marker_path = self.store.get_path(blob.id), self._get_marker_path(blob)
        if not path.exists():
            marker_path.touch(exist_ok=False)
            if not path.exists():  # Another worker's fetch may have ended since the first check.
                return None
            marker_path.unlink(missing_ok=True)
        return self.store.read(blob.id, blob.digest, self._buffers.allocate)

    def _finish_fetch(self, blob: Blob, data: memoryview | None) -> None:
        try:
            if data is not None:
                self.store.write(blob, data)
        finally:
            self._get_marker_path(blob).unlink(missing_ok=True)

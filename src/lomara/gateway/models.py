"""A gateway's base models and patches: its memory, then its disk, then the cluster."""

import asyncio
import contextlib
import logging
import os
import time
from pathlib import Path

from lomara.aggregator.tickets import Ticket
from lomara.gateway.central import CentralClient
from lomara.gateway.retention import RetainedBlobs
from lomara.protocol.errors import LomaraError
from lomara.protocol.patches import KEYFRAME_BASE, VersionPatch
from lomara.protocol.tensors.keyframes import write_chain_result
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import SingleFlight
from lomara.storage.buffers import BufferPool
from lomara.storage.disk_threads import DiskThreads
from lomara.storage.memory_cache import MemoryCache
from lomara.storage.shared_cache import SharedCache

logger = logging.getLogger(__name__)

_THREAD_COUNT = 4


class ModelCache:
    """The gateway's workers share the directory, so a blob crosses the wide-area link once."""

    def __init__(
        self,
        directory: Path,
        buffers: BufferPool,
        memory_cache: MemoryCache,
        client: CentralClient,
        cache_bytes: int,
    ) -> None:
        self._buffers = buffers
        self._memory_cache = memory_cache
        self._client = client
        self._threads = DiskThreads("models", _THREAD_COUNT)
        self._files = SharedCache(directory, buffers, self._threads)
        self._loads: SingleFlight[memoryview] = SingleFlight()
        self._retained = RetainedBlobs(cache_bytes)

    @property
    def max_step_seconds(self) -> float:
        """Of the running disk calls."""
        return self._threads.max_step_seconds

    def close(self) -> None:
        self._threads.close()

    def retain_blobs(self, ticket: Ticket, real_seconds: float) -> None:
        self._retained.record_ticket(ticket, time.time() + real_seconds)

    async def load_blob(self, ticket: Ticket, blob: Blob) -> memoryview:
        return await self._loads.run(blob.id, lambda: self._load_blob(ticket, blob))

    async def delete_unused_files(self) -> None:
        """A file's modification time tells the other workers that it is still needed."""
        await self._threads.run(self._delete_unused_files, self._retained.list_ids(time.time()))

    def _delete_unused_files(self, used_ids: list[str]) -> None:
        for blob_id in used_ids:
            with contextlib.suppress(FileNotFoundError):
                os.utime(self._files.store.get_path(blob_id))
        self._files.delete_old_files()

    async def _load_blob(self, ticket: Ticket, blob: Blob) -> memoryview:
        data = await self._files.read_or_claim(blob)
        if data is None:
            try:
                buffer = self._buffers.allocate(blob.size)
                if not (blob.id == ticket.model.id and await self._patch_model(ticket, buffer)):
                    await self._client.fetch_blob(ticket, blob, buffer)
                data = buffer
            finally:
                await self._files.finish_fetch(blob, data)
        if blob.id == ticket.model.id:
            self._retained.record_model(ticket, time.time())
        self._memory_cache.add(blob.id, data)
        return data

    async def _patch_model(self, ticket: Ticket, destination: memoryview) -> bool:
        """Return whether patches, from an earlier version or a keyframe, gave the model."""
        chain = ticket.patches or ()
        try:
            for index in reversed(range(len(chain))):
                is_keyframe = chain[index].base_id == KEYFRAME_BASE
                base = None if is_keyframe else await self._read_base(chain[index])
                if is_keyframe or base is not None:
                    loads = (self.load_blob(ticket, patch.blob) for patch in chain[index:])
                    patches = await asyncio.gather(*loads)
                    digest = await asyncio.to_thread(write_chain_result, base, patches, destination)
                    if digest != ticket.model.digest:
                        raise LomaraError("corrupt", f"the patched model has digest {digest}")
                    return True
        except (LomaraError, OSError) as error:
            logger.warning("fetching the whole model of job %s: %s", ticket.job, error)
        return False

    async def _read_base(self, patch: VersionPatch) -> memoryview | None:
        if (base := self._memory_cache.get(patch.base_id)) is not None:
            return base
        read = self._files.store.read
        try:
            return await self._threads.run(
                read, patch.base_id, patch.base_digest, self._buffers.allocate
            )
        except LomaraError:  # It is absent or damaged.
            return None

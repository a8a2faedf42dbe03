"""A gateway's base models: its memory, then its disk, then the cluster."""

import contextlib
import os
import time
from pathlib import Path

from lomara.aggregator.tickets import Ticket
from lomara.gateway.central import CentralClient
from lomara.runtime.concurrency import SingleFlight
from lomara.storage.buffers import BufferPool
from lomara.storage.disk_threads import DiskThreads
from lomara.storage.memory_cache import MemoryCache
from lomara.storage.shared_cache import SharedCache

_THREAD_COUNT = 4


class ModelCache:
    """The gateway's workers share the directory, so a model crosses the wide-area link once."""

    def __init__(
        self, directory: Path, buffers: BufferPool, memory_cache: MemoryCache, client: CentralClient
    ) -> None:
        self._buffers = buffers
        self._memory_cache = memory_cache
        self._client = client
        self._threads = DiskThreads("models", _THREAD_COUNT)
        self._files = SharedCache(directory, buffers, self._threads)
        self._loads: SingleFlight[memoryview] = SingleFlight()
        self._use_times: dict[str, float] = {}  # Until when each is needed, as a Unix time.

    def close(self) -> None:
        self._threads.close()

    def retain_model(self, model_id: str, real_seconds: float) -> None:
        use_time = time.time() + real_seconds
        self._use_times[model_id] = max(use_time, self._use_times.get(model_id, 0.0))

    async def load_model(self, ticket: Ticket) -> memoryview:
        return await self._loads.run(ticket.model.id, lambda: self._load_model(ticket))

    async def delete_unused_files(self) -> None:
        """A file's modification time tells the other workers that it is still needed."""
        now = time.time()
        self._use_times = {key: value for key, value in self._use_times.items() if value > now}
        await self._threads.run(self._delete_unused_files, list(self._use_times))

    def _delete_unused_files(self, used_model_ids: list[str]) -> None:
        for model_id in used_model_ids:
            with contextlib.suppress(FileNotFoundError):
                os.utime(self._files.store.get_path(model_id))
        self._files.delete_old_files()

    async def _load_model(self, ticket: Ticket) -> memoryview:
        data = await self._files.read_or_claim(ticket.model)
        if data is None:
            try:
                buffer = self._buffers.allocate(ticket.model.size)
                await self._client.fetch_model(ticket, buffer)
                data = buffer
            finally:
                await self._files.finish_fetch(ticket.model, data)
        self._memory_cache.add(ticket.model.id, data)
        return data

"""The checked blobs that one worker holds in memory."""

import time
from collections import OrderedDict
from weakref import WeakValueDictionary

from lomara.storage.buffers import BufferPool

# Real seconds.
_IDLE_SECONDS = 20.0


class MemoryCache:
    """Keeps the most recently used blobs up to limit_bytes, and shares any that is still in use.

    It keeps fewer while the spool holds more than its own share of `buffers`.
    """

    def __init__(self, limit_bytes: int, buffers: BufferPool) -> None:
        self._limit_bytes = limit_bytes
        self._buffers = buffers
        self._size = 0
        self._recent: OrderedDict[str, tuple[memoryview, float]] = OrderedDict()
        self._in_use: WeakValueDictionary[str, memoryview] = WeakValueDictionary()

    def get(self, blob_id: str) -> memoryview | None:
        if entry := self._recent.get(blob_id):
            self._recent[blob_id] = (entry[0], time.monotonic())
            self._recent.move_to_end(blob_id)
            return entry[0]
        data = self._in_use.get(blob_id)
        if data is not None:
            self.add(blob_id, data)
        return data

    def add(self, blob_id: str, data: memoryview) -> None:
        self._evict(blob_id)
        limit_bytes = min(self._limit_bytes, self._size + self._buffers.retainable_bytes)
        while self._recent and self._size + len(data) > limit_bytes:
            self._evict(next(iter(self._recent)))
        self._in_use[blob_id] = data
        self._recent[blob_id] = (data, time.monotonic())
        self._size += len(data)
        self._buffers.retained_bytes += len(data)

    def remove(self, blob_id: str) -> None:
        self._evict(blob_id)
        self._in_use.pop(blob_id, None)

    def evict_excess_blobs(self) -> None:
        while self._recent and self._buffers.retainable_bytes < 0:
            self._evict(next(iter(self._recent)))

    def evict_idle_blobs(self) -> None:
        idle_before = time.monotonic() - _IDLE_SECONDS
        while self._recent and self._recent[oldest := next(iter(self._recent))][1] < idle_before:
            self._evict(oldest)

    def _evict(self, blob_id: str) -> None:
        if entry := self._recent.pop(blob_id, None):
            self._size -= len(entry[0])
            self._buffers.retained_bytes -= len(entry[0])

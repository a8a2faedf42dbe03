"""Reused, page-aligned memory. A fresh page costs more than copying into it several times."""

import contextlib
import mmap
import threading
import time
import weakref
from collections import defaultdict, deque

import numpy as np

# The C library's heap reuses a buffer up to this size at less cost. It is not page-aligned, and
# `used_bytes` omits it.
MAX_HEAP_BYTES = 16 * 1024
_SIZE_CLASSES_PER_DOUBLING = 16
_IDLE_SECONDS = 30.0
_MAX_RESIZE_FACTOR = 4
# Of the budget, for the spool and the cache together. The rest is for sums and received copies.
_RETAINED_SHARE = 0.8


def round_to_size_class(size: int) -> int:
    """Round up to whole pages, and by at most 1/16, so that similar sizes share buffers."""
    step = max(mmap.PAGESIZE, (1 << size.bit_length()) // (2 * _SIZE_CLASSES_PER_DOUBLING))
    return max(1, -(-size // step)) * step


def _map_memory(capacity: int) -> mmap.mmap:
    memory = mmap.mmap(-1, capacity, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(AttributeError, OSError):  # Linux only, and optional.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory


class BufferPool:
    """A thread-safe allocator that keeps freed buffers while its total is within budget_bytes.

    A buffer is freed when its last view is, so a cancelled task cannot recycle memory that a
    thread still reads. Allocation never fails: optional users check `has_space` first.
    """

    def __init__(self, budget_bytes: int) -> None:
        self.budget_bytes = budget_bytes
        # Real seconds after which an unused buffer is returned to the operating system.
        self.idle_seconds = _IDLE_SECONDS
        self.retained_bytes = 0  # Counted by the spool and the cache, on the event loop.
        self._lock = threading.Lock()
        self._used_bytes = 0
        self._free_bytes = 0
        # (time freed, memory) by size, oldest first.
        self._free: defaultdict[int, deque[tuple[float, mmap.mmap]]] = defaultdict(deque)
        # Finalizers can run on any thread and inside `allocate`, so they take no lock.
        self._finalized: deque[mmap.mmap] = deque()

    @property
    def used_bytes(self) -> int:
        with self._lock:
            self._collect_finalized()
            return self._used_bytes

    @property
    def retainable_bytes(self) -> int:
        """How much more the spool or the cache may hold. It can be negative."""
        return int(self.budget_bytes * _RETAINED_SHARE) - self.retained_bytes

    def has_space(self, size: int) -> bool:
        return self.used_bytes + round_to_size_class(size) <= self.budget_bytes

    def allocate(self, size: int) -> memoryview:
        """Return `size` bytes with arbitrary content."""
        if size <= MAX_HEAP_BYTES:
            return np.empty(size, np.uint8).data
        capacity = round_to_size_class(size)
        with self._lock:
            self._collect_finalized()
            self._used_bytes += capacity
            if self._free[capacity]:
                _, memory = self._free[capacity].pop()
                self._free_bytes -= capacity
            else:
                memory = self._resize_free_buffer(capacity) or _map_memory(capacity)
                self._trim(idle_before=0.0)
        owner = np.frombuffer(memory, np.uint8, size)
        weakref.finalize(owner, self._finalized.append, memory)
        return owner.data

    def release_idle_buffers(self) -> None:
        with self._lock:
            self._collect_finalized()
            self._trim(idle_before=time.monotonic() - self.idle_seconds)

    def _collect_finalized(self) -> None:
        while self._finalized:
            memory = self._finalized.popleft()
            self._used_bytes -= len(memory)
            self._free_bytes += len(memory)
            self._free[len(memory)].append((time.monotonic(), memory))

    def _resize_free_buffer(self, capacity: int) -> mmap.mmap | None:
        """Over the budget, keep the pages of the most similar buffer, instead of trimming it."""
        if self._used_bytes + self._free_bytes <= self.budget_bytes:
            return None
        sizes = [x for x, free in self._free.items() if free and x <= _MAX_RESIZE_FACTOR * capacity]
        if not sizes:
            return None
        size = min(sizes, key=lambda size: max(size / capacity, capacity / size))
        _, memory = self._free[size].pop()
        self._free_bytes -= size
        try:
            memory.resize(capacity)
        except (BufferError, OSError, SystemError):  # Its owner is still finalized, or no mremap.
            return None
        return memory

    def _trim(self, idle_before: float) -> None:
        while self._free_bytes:
            oldest = min(filter(None, self._free.values()), key=lambda free: free[0][0])
            is_over_budget = self._used_bytes + self._free_bytes > self.budget_bytes
            if not is_over_budget and oldest[0][0] >= idle_before:
                return
            self._free_bytes -= len(oldest.popleft()[1])

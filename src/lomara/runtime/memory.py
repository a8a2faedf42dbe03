"""Returns the memory that a long-running process no longer uses. See journal/soak.md."""

import asyncio
import ctypes
import gc
import sys
import time

RECLAIM_INTERVAL_SECONDS = 60.0  # Real seconds.
_RECLAIM_CPU_SECONDS = 0.06  # A pass that takes longer lengthens the interval in proportion.
# A full collection pauses the process for about 0.1 s with this many blocks more than at its start.
MAX_COLLECTED_BLOCK_COUNT = 500_000
# A collection pauses in proportion to the number of live objects, and a process holds many
# thousands of connections, so those that allocations trigger are made rare.
_GC_THRESHOLDS = (50_000, 20, 100)
# Only glibc has it, and needs it: free() returns only the end of a heap to the kernel.
_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)
_M_ARENA_MAX = -8  # A parameter of glibc's mallopt.


def limit_malloc_arenas() -> None:
    """Call before any thread starts, so that all allocate from the main arena.

    malloc_trim leaves the end of every other arena resident, so each thread would come to keep
    the largest block that it has freed. See journal/bugs/bug-K38-server-memory-grows.md.
    """
    if _malloc_trim is not None:
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


def tune_collector() -> None:
    gc.set_threshold(*_GC_THRESHOLDS)
    gc.freeze()


def reclaim_memory() -> None:
    """Free every reference cycle, and then the heap's unused pages. This pauses the process."""
    gc.collect()
    _trim_heap()


def _trim_heap() -> None:
    if _malloc_trim is not None:
        _malloc_trim(ctypes.c_size_t(0))


async def reclaim_memory_periodically() -> None:
    """A small process takes hours to reach _GC_THRESHOLDS, while its cycles hold large buffers.

    A large one reaches them by itself, and a full collection would pause it for too long.
    """
    max_block_count = sys.getallocatedblocks() + MAX_COLLECTED_BLOCK_COUNT
    cpu_seconds = 0.0
    while True:
        await asyncio.sleep(RECLAIM_INTERVAL_SECONDS * max(1.0, cpu_seconds / _RECLAIM_CPU_SECONDS))
        start_seconds = time.thread_time()
        if sys.getallocatedblocks() <= max_block_count:
            gc.collect()
        _trim_heap()
        cpu_seconds = time.thread_time() - start_seconds

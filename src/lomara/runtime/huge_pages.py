"""Moves a large heap to huge pages. See journal/leader-cost.md.

Each lease touches a few objects among millions, so much of its cost is misses in the TLB. CPython
maps its heap in arenas that are smaller than a huge page, so the kernel does not do this by itself.
"""

import contextlib
import ctypes
import threading
from collections.abc import Iterator
from pathlib import Path

import psutil

CHECK_INTERVAL_SECONDS = 2.0
# A smaller process gains little, and every partly used mapping grows to a whole huge page.
MIN_RESIDENT_BYTES = 256 * 2**20
MIN_GROWTH_BYTES = 32 * 2**20
_SETTING_PATH = Path("/sys/kernel/mm/transparent_hugepage/enabled")
_MADV_COLLAPSE = 25  # Linux 6.1. An older kernel refuses it, which costs only the gain.


@contextlib.contextmanager
def use_huge_pages() -> Iterator[None]:
    """Collapse the heap in another thread whenever it has grown."""
    stopped = threading.Event()
    threading.Thread(target=_watch_heap, args=(stopped,), daemon=True).start()
    try:
        yield
    finally:
        stopped.set()


def _watch_heap(stopped: threading.Event) -> None:
    process, next_bytes = psutil.Process(), MIN_RESIDENT_BYTES
    while not stopped.wait(CHECK_INTERVAL_SECONDS):
        with contextlib.suppress(OSError):
            if process.memory_info().rss >= next_bytes:
                collapse_heap()
                next_bytes = process.memory_info().rss + MIN_GROWTH_BYTES


def collapse_heap() -> None:
    """The advice never changes memory's contents, so a mapping may change meanwhile."""
    if "[never]" in _SETTING_PATH.read_text():
        return
    madvise = ctypes.CDLL(None).madvise
    madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)
    for line in Path("/proc/self/maps").read_text().splitlines():
        addresses, permissions, _, _, _, *name = line.split()
        if permissions == "rw-p" and name in ([], ["[heap]"]):
            start, end = (int(address, 16) for address in addresses.split("-"))
            madvise(start, end - start, _MADV_COLLAPSE)

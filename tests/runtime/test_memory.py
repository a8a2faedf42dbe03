"""The C heap of a long-running process does not grow with what its threads once allocated."""

import platform
import subprocess
import sys

import pytest

THREAD_COUNT = 8
BLOCK_BYTES = 2 * 10**6  # As the table of interned strings, which pathlib's names make resize.
PROGRAM = f"""
import ctypes
from concurrent.futures import ThreadPoolExecutor
from lomara.runtime.memory import reclaim_memory
from lomara.runtime.process import tune_process

class Statistics(ctypes.Structure):
    _fields_ = [("heap_bytes", ctypes.c_int), ("others", ctypes.c_int * 9)]

library = ctypes.CDLL(None)
library.mallinfo.restype = Statistics
tune_process()
bytearray({2 * BLOCK_BYTES})  # glibc then serves smaller blocks from its heaps.
initial_bytes = library.mallinfo().heap_bytes
executors = [ThreadPoolExecutor(1) for _ in range({THREAD_COUNT})]
for executor in executors:
    executor.submit(lambda: len(bytearray({BLOCK_BYTES}))).result()
reclaim_memory()
print(library.mallinfo().heap_bytes - initial_bytes)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="other allocators have no arenas")
def test_heap_keeps_no_freed_block_for_each_thread():
    added_bytes = int(subprocess.check_output([sys.executable, "-c", PROGRAM]))

    assert added_bytes < 2 * BLOCK_BYTES

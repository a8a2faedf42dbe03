"""Reading and writing whole ranges of a file, through the page cache or past it."""

import errno
import fcntl
import mmap
import os
from collections.abc import Callable

import numpy as np

from lomara.storage.disk_threads import start_disk_step

_MAX_STEP_BYTES = 16 * 1024 * 1024  # So that a slow disk shows progress.
MIN_DIRECT_BYTES = 128 * 1024
_O_DIRECT: int = getattr(os, "O_DIRECT", 0)

Transfer = Callable[[int, list[memoryview], int], int]  # os.preadv or os.pwritev.


def transfer_range(transfer: Transfer, descriptor: int, data: memoryview, offset: int) -> None:
    """Repeat `transfer` until all of `data` is transferred."""
    while data:
        start_disk_step(len(part := data[:_MAX_STEP_BYTES]))
        byte_count = transfer(descriptor, [part], offset)
        if byte_count == 0:
            raise OSError(errno.EIO, "unexpected end of file")
        data, offset = data[byte_count:], offset + byte_count


def _is_aligned(data: memoryview, offset: int) -> bool:
    address = np.frombuffer(data, np.uint8).ctypes.data
    return address % mmap.PAGESIZE == offset % mmap.PAGESIZE == 0


def transfer_directly(transfer: Transfer, descriptor: int, data: memoryview, offset: int) -> None:
    """Like transfer_range, but whole pages bypass the page cache if data and offset are aligned."""
    direct_size = 0
    if _O_DIRECT and len(data) >= MIN_DIRECT_BYTES and _is_aligned(data, offset):
        try:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, _O_DIRECT)
            page_bytes = len(data) - len(data) % mmap.PAGESIZE
            transfer_range(transfer, descriptor, data[:page_bytes], offset)
            direct_size = page_bytes
        except OSError as error:
            if error.errno != errno.EINVAL:  # EINVAL: the file system has no direct I/O.
                raise
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    transfer_range(transfer, descriptor, data[direct_size:], offset + direct_size)

"""Sending memory to a socket without copying it, through Linux's vmsplice(2) and splice(2).

Python has no vmsplice, and builds for old C libraries have no os.splice.
"""

import contextlib
import ctypes
import fcntl
import os
import socket
import threading
from functools import cache

import numpy as np

# For fewer bytes, the second system call costs more than the copy.
MIN_ZERO_COPY_BYTES = 128 * 1024
_PIPE_BYTES = 1024 * 1024  # The default limit for a process without privileges.
_F_SETPIPE_SZ = 1031
_SPLICE_F_NONBLOCK = 2

_Iovec = ctypes.c_size_t * 2
_libc = ctypes.CDLL(None, use_errno=True)
_pipe_lock = threading.Lock()


def send_without_copy(connected: socket.socket, data: memoryview) -> int:
    """Like connected.send(data) on a non-blocking socket, but `data` must never change again.

    The kernel refers to its pages until the peer has taken them, even after they are unmapped.
    """
    sent_bytes = 0
    if len(data) >= MIN_ZERO_COPY_BYTES:
        # After any failure, `send` copies the bytes or raises the socket's error.
        with _pipe_lock, contextlib.suppress(OSError):
            address = np.frombuffer(data, np.uint8).ctypes.data
            is_complete = True
            while is_complete and sent_bytes < len(data):
                byte_count, is_complete = _splice_memory(
                    connected.fileno(), address + sent_bytes, len(data) - sent_bytes
                )
                sent_bytes += byte_count
    return sent_bytes or connected.send(data)


def _splice_memory(descriptor: int, address: int, size: int) -> tuple[int, bool]:
    """Send up to one pipe's capacity. Return the byte count, and whether the socket took all."""
    read_end, write_end, null_device = _open_pipe()
    piped_bytes: int = _libc.vmsplice(
        write_end, _Iovec(address, size), ctypes.c_size_t(1), _SPLICE_F_NONBLOCK
    )
    if piped_bytes <= 0:
        raise OSError(ctypes.get_errno(), "vmsplice failed")
    sent_bytes = _splice(read_end, descriptor, piped_bytes)
    # All sockets share the pipe, so no byte may stay in it.
    if unsent_bytes := piped_bytes - sent_bytes:
        unsent_bytes -= _splice(read_end, null_device, unsent_bytes)
    if unsent_bytes:
        os.read(read_end, unsent_bytes)
    return sent_bytes, sent_bytes == piped_bytes


def _splice(source: int, destination: int, size: int) -> int:
    """Return the byte count, which is 0 after an error."""
    byte_count: int = _libc.splice(
        source, None, destination, None, ctypes.c_size_t(size), _SPLICE_F_NONBLOCK
    )
    return max(0, byte_count)


@cache
def _open_pipe() -> tuple[int, int, int]:
    """Return the descriptors of the pipe's two ends and of the null device."""
    null_device = os.open(os.devnull, os.O_WRONLY)
    try:
        read_end, write_end = os.pipe()
    except OSError:
        os.close(null_device)
        raise
    with contextlib.suppress(OSError):  # A smaller pipe only takes more calls.
        fcntl.fcntl(write_end, _F_SETPIPE_SZ, _PIPE_BYTES)
    return read_end, write_end, null_device

"""Measure an idle machine's link, disk and cores, from which the table counts its limits."""

import contextlib
import mmap
import os
import socket
import socketserver
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import xxhash
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

BLOCK_BYTES = 4 * 2**20
ARRAY_BYTES = 200 * 10**6
DISK_BLOCK_COUNT = 256
LINK_SECONDS = 5.0
CONNECTIONS_PER_HOST = 4


def transfer_bytes(connection: socket.socket, is_sender: bool, seconds: float) -> int:
    """Return the bytes that were sent or received in `seconds`."""
    block, byte_count, end_time = bytearray(BLOCK_BYTES), 0, time.monotonic() + seconds
    with contextlib.suppress(ConnectionError):
        while time.monotonic() < end_time:
            if not (size := connection.send(block) if is_sender else connection.recv_into(block)):
                break
            byte_count += size
    return byte_count


class _LinkHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        is_client_sender = self.request.recv(1) == b"\x01"
        transfer_bytes(self.request, not is_client_sender, 2 * LINK_SECONDS)


def serve_link_tests(port: int) -> None:
    """Be the other end of measure_link until the process is killed."""
    socketserver.ThreadingTCPServer.request_queue_size = 64
    socketserver.ThreadingTCPServer(("", port), _LinkHandler).serve_forever()


def measure_link(hosts: list[str], port: int, directions: tuple[bool, ...]) -> float:
    """Return the bytes a second over all `directions`, in which True is sending."""

    def run_connection(host: str, is_sender: bool) -> int:
        with socket.create_connection((host, port)) as connection:
            connection.sendall(bytes([is_sender]))
            return transfer_bytes(connection, is_sender, LINK_SECONDS)

    pairs = [(host, direction) for host in hosts * CONNECTIONS_PER_HOST for direction in directions]
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(pairs)) as executor:
        byte_count = sum(executor.map(run_connection, *zip(*pairs, strict=True)))
    return byte_count / (time.monotonic() - start_time)


def measure_seconds(function: Callable[[], object], repeat_count: int) -> float:
    """Return the median duration of a call."""
    durations = []
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        function()
        durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)


def measure_disk(directory: Path) -> dict[str, float]:
    """Write as the blob store does: a new file, direct I/O, then fsync."""
    block = mmap.mmap(-1, BLOCK_BYTES)
    block[:] = os.urandom(BLOCK_BYTES)
    with tempfile.TemporaryDirectory(dir=directory) as name:
        descriptor = os.open(f"{name}/blocks", os.O_CREAT | os.O_WRONLY | os.O_DIRECT)

        def write_blocks(size: int, block_count: int) -> None:
            for _ in range(block_count):
                os.write(descriptor, memoryview(block)[:size])
            os.fsync(descriptor)

        seconds = measure_seconds(lambda: write_blocks(BLOCK_BYTES, DISK_BLOCK_COUNT), 1)
        fsync_seconds = measure_seconds(lambda: write_blocks(4096, 1), 50)
        os.close(descriptor)
    return {"disk_rate": BLOCK_BYTES * DISK_BLOCK_COUNT / seconds, "fsync_seconds": fsync_seconds}


def measure_core() -> dict[str, float]:
    """Return the bytes a second of one core."""
    total, term = np.ones((2, ARRAY_BYTES // 4), np.float32)
    cipher, record = AESGCM(bytes(32)), bytes(2**14)
    return {
        "add_rate": ARRAY_BYTES / measure_seconds(lambda: np.add(total, term, out=total), 5),
        "hash_rate": ARRAY_BYTES / measure_seconds(lambda: xxhash.xxh3_128_digest(term.data), 5),
        "cipher_rate": len(record)
        / measure_seconds(lambda: cipher.encrypt(bytes(12), record, None), 5000),
    }


def measure_hardware(directory: Path, link_hosts: list[str], port: int) -> dict[str, float]:
    """Rates are bytes a second. duplex_rate is the total of both directions at once."""
    result = {"core_count": os.cpu_count(), **measure_core(), **measure_disk(directory)}
    if link_hosts:
        directions = {"receive_rate": (False,), "send_rate": (True,), "duplex_rate": (False, True)}
        result |= {name: measure_link(link_hosts, port, x) for name, x in directions.items()}
    return result

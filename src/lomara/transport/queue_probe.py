"""Measures the queue on this node's link, by the round trips of TCP handshakes with other nodes.

The two kernels complete a handshake, so a busy process at either end does not lengthen it.
"""

import asyncio
import contextlib
import math
import socket
import struct
import time
from collections import deque
from collections.abc import Collection
from typing import Any, NamedTuple

from lomara.protocol.addresses import parse_address
from lomara.runtime.concurrency import BackgroundTasks
from lomara.transport.tcp_info import read_tcp_info

# Real seconds.
PROBE_TIMEOUT_SECONDS = 3.0
MAX_SAMPLE_AGE_SECONDS = 1.0
# The least round trip of this period counts as the path's own, with other programs' queues.
BASE_HISTORY_SECONDS = 15.0
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)  # SO_LINGER. It leaves no socket in TIME_WAIT.


class QueueSample(NamedTuple):
    queue_seconds: float
    base_seconds: float  # The round trip without that queue.
    start_time: float  # Monotonic, of the probe.


class PathHistory:
    """The round trips to one node."""

    def __init__(self) -> None:
        self.sample = QueueSample(0.0, 0.0, -math.inf)
        self.end_time = -math.inf
        self.endpoint: tuple[Any, ...] | None = None  # A result of getaddrinfo.
        self.lookup: asyncio.Task[None] | None = None
        self._previous_seconds = 0.0
        self._minima: deque[tuple[float, float]] = deque()  # Increasing times and round trips.

    def record_round_trip(self, start_time: float, seconds: float) -> None:
        minima, self.end_time = self._minima, start_time + seconds
        while minima and minima[-1][1] >= seconds:
            minima.pop()
        minima.append((start_time, seconds))
        while minima[0][0] < start_time - BASE_HISTORY_SECONDS:
            minima.popleft()
        base_seconds = minima[0][1]
        # One late handshake is no queue.
        queue_seconds = max(0.0, min(seconds, self._previous_seconds) - base_seconds)
        self.sample = QueueSample(queue_seconds, base_seconds, start_time)
        self._previous_seconds = seconds


class QueueProbe:
    def __init__(self) -> None:
        self.paths: dict[str, PathHistory] = {}  # By host:port.

    def set_addresses(self, addresses: Collection[str]) -> None:
        self.paths = {address: self.paths.get(address) or PathHistory() for address in addresses}

    def get_sample(self, now: float) -> QueueSample | None:
        """Only a queue on the paths to all nodes that answer is this node's own."""
        min_time = now - MAX_SAMPLE_AGE_SECONDS
        return min((x.sample for x in self.paths.values() if x.end_time >= min_time), default=None)

    def start_probes(self, tasks: BackgroundTasks) -> None:
        for address, path in self.paths.items():
            if path.endpoint is not None:
                tasks.start(_probe_path(path, path.endpoint))
            elif path.lookup is None or path.lookup.done():
                path.lookup = tasks.start(_resolve_address(path, address))


async def _resolve_address(path: PathHistory, address: str) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError, UnicodeError):
        # The least family is IPv4, on which a node with a host name listens.
        path.endpoint = min(
            await loop.getaddrinfo(*parse_address(address), type=socket.SOCK_STREAM)
        )


async def _probe_path(path: PathHistory, endpoint: tuple[Any, ...]) -> None:
    try:
        with socket.socket(endpoint[0]) as probe:
            probe.setblocking(False)
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            start_time = time.monotonic()
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                await asyncio.get_running_loop().sock_connect(probe, endpoint[4])
            if microseconds := read_tcp_info(probe).round_trip_microseconds:
                path.record_round_trip(start_time, microseconds / 1e6)
    except OSError:
        path.endpoint = None  # The host may have another address now.

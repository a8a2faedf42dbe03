"""Divides a saturated link among a server's transfers, and keeps its queue short for the quorum.

It limits what a socket sends by its pacing rate, and what it receives by its window, so the peer
takes no part. Until a queue appears, it limits nothing. See journal/narrow-links.md.
"""

import asyncio
import contextlib
import enum
import logging
import math
import socket
import time
from collections.abc import Callable, Collection, Iterator
from contextvars import ContextVar
from dataclasses import dataclass

from lomara.protocol.addresses import is_loopback, parse_address
from lomara.runtime.concurrency import BackgroundTasks
from lomara.transport.link_rate import LinkRate
from lomara.transport.queue_probe import QueueProbe, QueueSample
from lomara.transport.tcp_info import TcpInfo, read_tcp_info

logger = logging.getLogger(__name__)

# Real seconds between two steps: while transfers are limited, while they are not, and without any.
LIMITED_STEP_SECONDS = 0.05
UNLIMITED_STEP_SECONDS = 0.1
IDLE_PROBE_SECONDS = 2.0
CONGESTED_SECONDS = 2.0  # For which the link counts as congested after an excessive queue.
# All workers slow down at the same wall time, so that their probes see the path without a queue.
# They also do while the leader is silent, because an election takes several round trips.
DRAIN_INTERVAL_SECONDS = 7.0
DRAIN_SECONDS = 0.3
DRAIN_FACTOR = 0.25
# A suspended limit resumes at multiples of this wall time, because any unlimited worker would be
# another program to the others. It also resumes once the leader has been silent for this long,
# which a few lost packets do not explain.
RESUME_INTERVAL_SECONDS = 6 * DRAIN_INTERVAL_SECONDS
RESUME_SILENCE_SECONDS = 2.0
MAX_PROBED_NODE_COUNT = 2
MIN_TRACKED_BYTES = 32 * 1024  # Of a transfer, while nothing is limited.
MIN_WINDOW_SEGMENT_COUNT = 3  # With fewer, a transfer waits for delayed acknowledgments.
_MAX_OPTION_VALUE = 2**31 - 1
_SO_MAX_PACING_RATE = 47  # Linux. Python 3.11 lacks the name.
_UNTRACKED = contextlib.nullcontext()
_CLOSED_ERRORS = (OSError, ValueError)  # The second is from the socket of a uvloop transport.


class TransferPriority(enum.IntEnum):
    """The value is a transfer's weight."""

    PUBLICATION = 64
    SUM = 4  # Also a box's or a gateway's upload and download.
    REPAIR = 1


_priority = ContextVar("transfer_priority", default=TransferPriority.SUM)


@contextlib.contextmanager
def use_priority(priority: TransferPriority) -> Iterator[None]:
    """Apply it to the block's transfers, and to those of the tasks that the block starts."""
    token = _priority.set(priority)
    try:
        yield
    finally:
        _priority.reset(token)


def get_priority() -> TransferPriority:
    return _priority.get()


@dataclass
class _Transfer:
    """One direction of a connection, while it has a body or the kernel has bytes of one."""

    socket: socket.socket
    is_outgoing: bool
    info: TcpInfo  # At the last step.
    weight: int = 0
    is_running: bool = False
    bytes_per_second: float = math.inf

    def __enter__(self) -> None:
        self.is_running = True

    def __exit__(self, *exception_info: object) -> None:
        self.is_running = False

    @property
    def is_finished(self) -> bool:
        has_output = self.info.unsent_bytes or self.info.unacknowledged_segment_count
        return not (self.is_running or (self.is_outgoing and has_output))

    def count_new_bytes(self) -> int:
        previous, self.info = self.info, read_tcp_info(self.socket)
        if self.is_outgoing:
            return self.info.acknowledged_bytes - previous.acknowledged_bytes
        return self.info.received_bytes - previous.received_bytes


class LinkBudget:
    def __init__(self) -> None:
        self._rate = LinkRate()
        self._probe = QueueProbe()
        self.is_draining = False
        self._silent_seconds = 0.0  # Of the leader.
        self._interval_index = 0.0  # Of the wall time, in units of RESUME_INTERVAL_SECONDS.
        self._sample = QueueSample(0.0, 0.0, -math.inf)
        self._transfers: dict[tuple[socket.socket, bool], _Transfer] = {}
        self._weights = {True: 0, False: 0}  # Of those, by is_outgoing.
        # An idle connection keeps its limits, because TCP cannot take back a window.
        self._limited_sockets: set[socket.socket] = set()

    @property
    def is_limited(self) -> bool:
        return self._rate.is_limited

    @property
    def is_congested(self) -> bool:
        return time.monotonic() < self._rate.congestion_time + CONGESTED_SECONDS

    def set_peers(self, addresses: Collection[str]) -> None:
        """`addresses` has a listening host:port of each other node, in the order of preference."""
        remote = [address for address in addresses if not is_loopback(parse_address(address)[0])]
        self._probe.set_addresses(remote[:MAX_PROBED_NODE_COUNT])

    def track_transfer(
        self, transport: asyncio.BaseTransport | None, size: int, *, is_outgoing: bool
    ) -> contextlib.AbstractContextManager[None]:
        """Enclose the sending or the receiving of `size` bytes of a body."""
        if not self._probe.paths or (size < MIN_TRACKED_BYTES and not self._rate.is_limited):
            return _UNTRACKED
        # A channel has no socket of its own, and only short bodies.
        if transport is None or (connected := transport.get_extra_info("socket")) is None:
            return _UNTRACKED
        if (transfer := self._transfers.get((connected, is_outgoing))) is None:
            try:
                if connected.getpeername()[0] == connected.getsockname()[0]:
                    return _UNTRACKED
                transfer = _Transfer(connected, is_outgoing, read_tcp_info(connected))
            except _CLOSED_ERRORS:  # The transfer itself reports the lost connection.
                return _UNTRACKED
            self._transfers[connected, is_outgoing] = transfer
        if (weight := _priority.get()) != transfer.weight:
            if self._weights[is_outgoing] < weight == TransferPriority.PUBLICATION:
                self._rate.raise_to_peak()  # A version does not wait for the rate to grow.
            self._weights[is_outgoing] += weight - transfer.weight
            transfer.weight = weight
            if self._rate.is_limited:
                self._limit_transfer(transfer)
        return transfer

    async def run(
        self, list_addresses: Callable[[], Collection[str]], has_leader: Callable[[], bool]
    ) -> None:
        """list_addresses returns the argument of set_peers."""
        tasks, step_time = BackgroundTasks(), time.monotonic()
        probe_time = pruning_time = -math.inf
        self.set_peers(list_addresses())
        try:
            while True:
                seconds = LIMITED_STEP_SECONDS if self._rate.is_limited else UNLIMITED_STEP_SECONDS
                await asyncio.sleep(seconds if self._probe.paths else IDLE_PROBE_SECONDS)
                previous_time, step_time = step_time, time.monotonic()
                self.update_phase(time.time(), step_time - previous_time, has_leader())
                self.run_step(step_time, step_time - previous_time)
                if self._transfers or step_time >= probe_time + IDLE_PROBE_SECONDS:
                    probe_time = step_time
                    self._probe.start_probes(tasks)
                if step_time >= pruning_time:
                    pruning_time = step_time + IDLE_PROBE_SECONDS
                    self._limited_sockets = {x for x in self._limited_sockets if x.fileno() >= 0}
                    self.set_peers(list_addresses())
        finally:
            self._probe.set_addresses([])
            await tasks.close()

    def update_phase(self, wall_time: float, seconds: float, has_leader: bool) -> None:
        """`seconds` have passed since the last call."""
        self.is_draining = wall_time % DRAIN_INTERVAL_SECONDS < DRAIN_SECONDS or not has_leader
        interval_index = wall_time // RESUME_INTERVAL_SECONDS
        self._silent_seconds = 0.0 if has_leader else self._silent_seconds + seconds
        if interval_index != self._interval_index or self._silent_seconds > RESUME_SILENCE_SECONDS:
            self._interval_index = interval_index
            self._rate.resume_limit()

    def run_step(self, now: float, seconds: float) -> None:
        """`seconds` have passed since the last step."""
        byte_counts, is_used = {True: 0, False: 0}, False
        weight = max(self._weights.values())
        for key, transfer in list(self._transfers.items()):
            with contextlib.suppress(*_CLOSED_ERRORS):
                byte_counts[transfer.is_outgoing] += (byte_count := transfer.count_new_bytes())
                is_used |= 2 * byte_count >= transfer.bytes_per_second * seconds
                if not transfer.is_finished:
                    continue
            del self._transfers[key]
            self._weights[transfer.is_outgoing] -= transfer.weight
        rate = self._rate
        rate.record_throughput(max(byte_counts.values()), seconds)
        if weight and (sample := self._probe.get_sample(now)):
            self._sample = sample
            was_suspended = rate.is_suspended
            rate.update_rate(now, sample, weight, is_used and not self.is_draining)
            if rate.is_suspended and not was_suspended:
                logger.info("another program fills the link, so transfers are not limited")
        rate.release_if_due(now)
        if rate.is_limited:
            for transfer in self._transfers.values():
                self._limit_transfer(transfer)
        while not rate.is_limited and self._limited_sockets:
            connected = self._limited_sockets.pop()
            with contextlib.suppress(*_CLOSED_ERRORS):
                connected.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, -1)
                connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, _MAX_OPTION_VALUE)

    def _limit_transfer(self, transfer: _Transfer) -> None:
        """Give it the window that yields its part of the rate while the queue is at its target."""
        rate, info, sample = self._rate, transfer.info, self._sample
        fraction = transfer.weight / self._weights[transfer.is_outgoing]
        transfer.bytes_per_second = fraction * rate.bytes_per_second
        # A connection without a sample of its round trip reports 2**32 - 1.
        microseconds = min(info.min_round_trip_microseconds, info.round_trip_microseconds)
        base_seconds = max(microseconds / 1e6, sample.base_seconds)
        window_bytes = transfer.bytes_per_second * (base_seconds + rate.target_seconds)
        window_bytes *= DRAIN_FACTOR if self.is_draining else 1.0
        limit = max(window_bytes, MIN_WINDOW_SEGMENT_COUNT * info.segment_bytes)
        level, option = socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP
        if transfer.is_outgoing:
            level, option = socket.SOL_SOCKET, _SO_MAX_PACING_RATE
            limit /= base_seconds + max(rate.target_seconds, sample.queue_seconds)
        with contextlib.suppress(*_CLOSED_ERRORS):
            transfer.socket.setsockopt(level, option, int(min(limit, _MAX_OPTION_VALUE)))
            self._limited_sockets.add(transfer.socket)


LINK_BUDGET = LinkBudget()  # Of this process. Only a node's workers and coordinators run it.

"""Pacing of transfers to their slices, and detection of transfers that cannot finish in time."""

import asyncio
import time
from dataclasses import dataclass
from typing import Self

from lomara.protocol.values import BYTES_PER_MEGABIT

_MAX_CHUNK_BYTES = 1 << 20
_MAX_CREDIT_SECONDS = 0.25
_MIN_SLEEP_SECONDS = 0.001  # The resolution of the event loop's timers.
# A transfer is abandoned after _SLOW_WINDOW_LIMIT consecutive windows whose measured rate needs
# _SLOW_MARGIN times the remaining time. One stall, however long, spans a single window.
_RATE_WINDOW_SECONDS = 10.0
_SLOW_WINDOW_LIMIT = 3
_SLOW_MARGIN = 1.25


class DeadlineUnreachableError(Exception):
    """The rest of the transfer needs more time than its lease has left."""


@dataclass(slots=True)
class Link:
    """One direction of a box's network link, which its transfers share in proportion."""

    mbps: float
    chunk_seconds: float = 0.05  # Real seconds of traffic in one burst.
    demand_mbps: float = 0.0  # The sum of the limits of the transfers in progress.


class Pacer:
    """Limits one transfer of `size` bytes to limit_mbps and to its share of `link`.

    Rates are per cluster second. `deadline` is a time.monotonic() value.
    """

    def __init__(
        self, link: Link, limit_mbps: float, size: int, deadline: float, time_scale: float
    ) -> None:
        self.moved_bytes = 0
        self._link = link
        self._limit_mbps = limit_mbps
        self._size = size
        self._deadline = deadline
        self._max_rate = limit_mbps * BYTES_PER_MEGABIT * time_scale
        self._window_seconds = _RATE_WINDOW_SECONDS / time_scale
        self._due_time = self._window_start_time = time.monotonic()
        self._window_start_bytes = 0
        self._slow_window_count = 0

    def __enter__(self) -> Self:
        self._link.demand_mbps += self._limit_mbps
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._link.demand_mbps -= self._limit_mbps

    async def acquire(self, remaining_bytes: int) -> int:
        """Wait until the link would have carried the next chunk, and return the chunk's size."""
        link = self._link
        now = time.monotonic()
        self._check_deadline(now, max(remaining_bytes, self._size - self.moved_bytes))
        rate = self._max_rate * min(1.0, link.mbps / link.demand_mbps)
        size = min(remaining_bytes, _MAX_CHUNK_BYTES, int(rate * link.chunk_seconds) + 1)
        # Due times accumulate, so a late timer does not slow the transfer. The credit that a
        # stall leaves is limited.
        credit_seconds = min(link.chunk_seconds, _MAX_CREDIT_SECONDS)
        self._due_time = max(self._due_time, now - credit_seconds) + size / rate
        if self._due_time - now >= _MIN_SLEEP_SECONDS:
            await asyncio.sleep(self._due_time - now)
        self.moved_bytes += size
        return size

    def _check_deadline(self, now: float, remaining_bytes: int) -> None:
        remaining_seconds = self._deadline - now
        if remaining_bytes > self._max_rate * (remaining_seconds + self._link.chunk_seconds):
            raise DeadlineUnreachableError
        elapsed_seconds = now - self._window_start_time
        if elapsed_seconds < self._window_seconds:
            return
        rate = (self.moved_bytes - self._window_start_bytes) / elapsed_seconds
        is_slow = remaining_bytes > _SLOW_MARGIN * rate * remaining_seconds
        self._slow_window_count = self._slow_window_count + 1 if is_slow else 0
        if self._slow_window_count == _SLOW_WINDOW_LIMIT:
            raise DeadlineUnreachableError
        self._window_start_time, self._window_start_bytes = now, self.moved_bytes

"""Pacing of transfers to their slices, and detection of transfers that cannot finish in time."""

import asyncio
import time
from collections.abc import Callable
from typing import Self

from lomara.protocol.clock import ClusterClock
from lomara.protocol.uplink import divide_uplink
from lomara.protocol.values import BYTES_PER_MEGABIT

_MAX_CHUNK_BYTES = 1 << 20
_MAX_CREDIT_SECONDS = 0.25
# A transfer that its rate carries in these real seconds may be sent in one write.
_MAX_BURST_SECONDS = 0.25
# The part of a link that the repetition of a complete upload gets even if none is idle.
_MIN_REPETITION_FRACTION = 0.1
_MIN_SLEEP_SECONDS = 0.001  # The resolution of the event loop's timers.
# A transfer is abandoned after _SLOW_WINDOW_LIMIT consecutive windows whose measured rate is under
# its limit, and needs _SLOW_MARGIN times the remaining time. One stall spans a single window.
_RATE_WINDOW_SECONDS = 10.0
_SLOW_WINDOW_LIMIT = 3
_SLOW_MARGIN = 1.25


class DeadlineUnreachableError(Exception):
    """The rest of the transfer needs more time than its lease has left."""


class Link:
    """One direction of a box's network link, which its transfers share in proportion."""

    __slots__ = ("_mbps", "borrowable_mbps", "chunk_seconds", "on_limits_changed", "pacers")

    def __init__(self, mbps: float, chunk_seconds: float = 0.05) -> None:
        self._mbps = mbps
        self.chunk_seconds = chunk_seconds  # Real seconds of traffic in one burst.
        self.borrowable_mbps = 0.0  # The total to which transfers may exceed their slices.
        self.on_limits_changed: Callable[[], None] | None = None
        self.pacers: list[Pacer] = []  # Of the transfers in progress.

    @property
    def mbps(self) -> float:
        return self._mbps

    @mbps.setter
    def mbps(self, value: float) -> None:
        self._mbps = value
        self.update_rates()

    def update_rates(self) -> None:
        """Call after any change of a slice. It also applies to the chunks being waited for."""
        limits = [pacer.slice_mbps for pacer in self.pacers]
        if recovering_count := sum([pacer.is_recovering for pacer in self.pacers]):
            idle_mbps = max(0.0, self._mbps - sum(limits)) / recovering_count
            limits = [
                max(pacer.min_mbps, pacer.slice_mbps + idle_mbps * pacer.is_recovering)
                for pacer in self.pacers
            ]
        elif self.borrowable_mbps:
            is_fixed = [pacer.is_fixed for pacer in self.pacers]
            limits = divide_uplink(self.borrowable_mbps, limits, is_fixed)
        scale = self._mbps / max(self._mbps, sum(limits))
        for pacer, limit_mbps in zip(self.pacers, limits, strict=True):
            pacer.set_rate(limit_mbps, limit_mbps * scale)
        if self.on_limits_changed is not None:
            self.on_limits_changed()


class Pacer:
    """Limits one transfer of `size` bytes to its slice, or what it borrows, and its part of `link`.

    Rates are per cluster second, and a slice of 0 suspends the transfer. It fails once max_mbps,
    by default slice_mbps, would miss `deadline`, which is a time.monotonic() value.
    """

    def __init__(
        self,
        link: Link,
        slice_mbps: float,
        size: int,
        deadline: float,
        clock: ClusterClock,
        *,
        max_mbps: float | None = None,
        is_fixed: bool = False,
        lease: str = "",
    ) -> None:
        self.moved_bytes = 0
        self.slice_mbps = slice_mbps
        self.limit_mbps = 0.0
        self.is_fixed = is_fixed  # It never borrows.
        self.lease = lease
        self.is_recovering = False
        self.min_mbps = 0.0  # While it is recovering.
        self._link = link
        self._size = size
        self.deadline = deadline
        self.grace_seconds = 0.0  # By which `deadline` may yet move while is_behind.
        self._failure_offset = -1  # The greatest at which an attempt has failed.
        self._bytes_per_megabit = clock.to_real_rate(BYTES_PER_MEGABIT)
        self._max_rate = (max_mbps or slice_mbps) * self._bytes_per_megabit
        self._rate = 0.0  # Bytes per real second.
        self._owed_bytes = 0.0  # Not yet carried at _rate_time. Negative: credit from late timers.
        self._rate_time = self._window_start_time = time.monotonic()
        self._waiter: asyncio.Future[None] | None = None
        self._window_seconds = clock.to_real_seconds(_RATE_WINDOW_SECONDS)
        self._window_start_bytes = 0
        self._window_limit_bytes = 0.0
        self._slow_window_count = 0

    def __enter__(self) -> Self:
        self._link.pacers.append(self)
        self._link.update_rates()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._link.pacers.remove(self)
        self._link.update_rates()

    def start_recovery(self) -> None:
        """Add what the link's slices leave idle, to repeat the bytes that a failed worker lost."""
        self.is_recovering = True
        self._max_rate = max(self._max_rate, self._link.mbps * self._bytes_per_megabit)
        self._link.update_rates()

    def start_repetition(self) -> None:
        """Like start_recovery, for a transfer without a slice.

        Other uploads may leave nothing idle, so it slows them if that lets it meet its deadline.
        """
        min_mbps = _MIN_REPETITION_FRACTION * self._link.mbps
        if self._size <= min_mbps * self._bytes_per_megabit * (self.deadline - time.monotonic()):
            self.min_mbps = min_mbps
        self.start_recovery()

    def set_offset(self, offset: int) -> None:
        """The transfer resumes at `offset`, so the bytes that were moved after it are lost."""
        self._window_start_bytes += offset - self.moved_bytes
        self.moved_bytes = offset

    def record_failure(self, offset: int) -> None:
        """The time of a failure extends the deadline, so it is no evidence of a slow link."""
        self._failure_offset = max(self._failure_offset, offset)
        self._slow_window_count = 0

    @property
    def is_behind(self) -> bool:
        """Whether it has yet to pass the byte at which an attempt failed."""
        return self.moved_bytes <= self._failure_offset

    def _get_last_time(self) -> float:
        return self.deadline + self.grace_seconds if self.is_behind else self.deadline

    def can_restart(self) -> bool:
        """Whether the whole transfer would still meet its deadline at its present slice."""
        rate = self.slice_mbps * self._bytes_per_megabit
        return not self.moved_bytes or self._size <= rate * (self.deadline - time.monotonic())

    @property
    def is_single_burst(self) -> bool:
        return self._size <= self._rate * max(self._link.chunk_seconds, _MAX_BURST_SECONDS)

    async def acquire_all(self) -> None:
        """Wait until the link would have carried the whole transfer."""
        while self.moved_bytes < self._size:
            await self.acquire(self._size - self.moved_bytes)

    def set_rate(self, limit_mbps: float, mbps: float) -> None:
        self._advance()
        rate = mbps * self._bytes_per_megabit
        self.limit_mbps = limit_mbps
        self._max_rate = max(self._max_rate, limit_mbps * self._bytes_per_megabit)
        if rate != self._rate:
            self._rate = rate
            self._wake()

    async def acquire(self, remaining_bytes: int) -> int:
        """Wait until the link would have carried the next chunk, and return the chunk's size."""
        unsent_bytes = max(remaining_bytes, self._size - self.moved_bytes)
        self._check_deadline(self._advance(), unsent_bytes)
        while not self._rate:
            await self._wait_for_change(unsent_bytes)
        chunk_seconds = self._link.chunk_seconds
        size = min(remaining_bytes, _MAX_CHUNK_BYTES, int(self._rate * chunk_seconds) + 1)
        # Credit accumulates, so a late timer does not slow the transfer. A stall earns little.
        max_credit_bytes = self._rate * min(chunk_seconds, _MAX_CREDIT_SECONDS)
        self._owed_bytes = max(self._owed_bytes, -max_credit_bytes) + size
        try:
            while self._owed_bytes >= self._rate * _MIN_SLEEP_SECONDS or not self._rate:
                await self._wait_for_change(unsent_bytes - size + self._owed_bytes)
        except BaseException:
            self._owed_bytes -= size  # The chunk is not sent, so the next attempt does not owe it.
            raise
        self.moved_bytes += size
        return size

    def _advance(self) -> float:
        """Account for the time since the last call, and return the present time."""
        now = time.monotonic()
        seconds, self._rate_time = now - self._rate_time, now
        self._owed_bytes -= seconds * self._rate
        self._window_limit_bytes += seconds * self.limit_mbps * self._bytes_per_megabit
        return now

    async def _wait_for_change(self, unsent_bytes: float) -> None:
        """Wait until the owed bytes are carried, or the rate changes."""
        if self._rate:
            seconds = self._owed_bytes / self._rate
        else:
            seconds = self._get_last_time() - self._rate_time - unsent_bytes / self._max_rate
            if seconds < _MIN_SLEEP_SECONDS:
                raise DeadlineUnreachableError
        loop = asyncio.get_running_loop()
        self._waiter = loop.create_future()
        timer = loop.call_later(seconds, self._wake)
        try:
            await self._waiter
        finally:
            timer.cancel()
        self._advance()

    def _wake(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)

    def _check_deadline(self, now: float, remaining_bytes: int) -> None:
        remaining_seconds = self._get_last_time() - now
        if remaining_bytes > self._max_rate * (remaining_seconds + self._link.chunk_seconds):
            raise DeadlineUnreachableError
        elapsed_seconds = now - self._window_start_time
        if elapsed_seconds < self._window_seconds:
            return
        window_bytes = _SLOW_MARGIN * (self.moved_bytes - self._window_start_bytes)
        is_slow = (
            window_bytes < self._window_limit_bytes
            and remaining_bytes > window_bytes / elapsed_seconds * remaining_seconds
        )
        self._slow_window_count = self._slow_window_count + 1 if is_slow else 0
        if self._slow_window_count == _SLOW_WINDOW_LIMIT:
            raise DeadlineUnreachableError
        self._window_start_time, self._window_start_bytes = now, self.moved_bytes
        self._window_limit_bytes = 0.0

"""Deciding from the outcomes of its operations whether a worker is slow or failing."""

import asyncio
import math
import time
from collections.abc import Iterator
from contextlib import contextmanager

from lomara.runtime.backoff import Backoff

# Real seconds.
SLOW_STEP_SECONDS = 5.0  # Of a disk call.
MIN_SLOW_SECONDS = 20.0
MAX_SLOW_SECONDS = 320.0
MIN_FAILURE_SECONDS = 1.5  # Between the first and the latest of consecutive failures.
MIN_PROBE_DELAY_SECONDS = 2.0
MAX_PROBE_DELAY_SECONDS = 120.0


class SlownessDetector:
    """An idle worker cannot tell whether the cause remains, so this expires, later each time."""

    def __init__(self) -> None:
        self._backoff = Backoff(MIN_SLOW_SECONDS, MAX_SLOW_SECONDS)
        self._end_time = -math.inf
        self._overdue_operations: set[object] = set()

    @property
    def is_slow(self) -> bool:
        return bool(self._overdue_operations) or time.monotonic() < self._end_time

    @contextmanager
    def track_operation(self, max_seconds: float) -> Iterator[None]:
        """If the block outlasts max_seconds, the state starts to expire only at its end."""
        key = object()
        loop = asyncio.get_running_loop()
        timer = loop.call_later(max_seconds, self._overdue_operations.add, key)
        try:
            yield
        finally:
            timer.cancel()
            if key in self._overdue_operations:
                self._overdue_operations.remove(key)
                self.record_slow_operation()

    def record_slow_operation(self) -> None:
        now = time.monotonic()
        if now > self._end_time + MAX_SLOW_SECONDS:
            self._backoff.reset()
        if now >= self._end_time:
            self._end_time = now + self._backoff.advance()


class FailureDetector:
    """Repeated failures count until an operation or a probe succeeds."""

    def __init__(self) -> None:
        self.message = ""  # Of the latest failure, once they count.
        self._first_failure_time = math.inf
        self._probe_time = math.inf
        # A small probe can succeed where real operations fail, so only those reset its delay.
        self._backoff = Backoff(MIN_PROBE_DELAY_SECONDS, MAX_PROBE_DELAY_SECONDS)

    @property
    def is_probe_due(self) -> bool:
        return time.monotonic() >= self._probe_time

    def request_probe(self) -> None:
        """Wait for further failures after a first one, which a probe's success would erase."""
        delay_seconds = self._backoff.seconds if self._first_failure_time < math.inf else 0.0
        self._probe_time = min(self._probe_time, time.monotonic() + delay_seconds)

    def record_failure(self, message: str) -> None:
        now = time.monotonic()
        self._first_failure_time = min(self._first_failure_time, now)
        if now >= self._first_failure_time + MIN_FAILURE_SECONDS:
            if not self.message:
                self._probe_time = now + self._backoff.advance()
            self.message = message

    def record_success(self, *, is_probe: bool = False) -> None:
        self.message, self._first_failure_time, self._probe_time = "", math.inf, math.inf
        if not is_probe:
            self._backoff.reset()

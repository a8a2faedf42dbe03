"""For how long a box keeps an idle trainer process, and the memory that it holds.

A box is not told that a task has ended, so it infers that from the intervals between its leases.
"""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

MIN_TIMEOUT_SECONDS = 40.0
_MAX_INTERVAL_SECONDS = 900.0  # With longer intervals, an import is a small part of the time.
_INTERVAL_FACTOR = 2
_INTERVAL_COUNT = 4  # An evaluation may follow each training lease at once.


@dataclass(slots=True)
class _TaskLeases:
    end_time: float
    intervals: deque[float] = field(default_factory=lambda: deque(maxlen=_INTERVAL_COUNT))


class IdleTimeouts:
    """A task is identified by its state directory. Times are in monotonic seconds."""

    def __init__(self) -> None:
        self._tasks: dict[Path, _TaskLeases] = {}  # By increasing end_time.

    def record_lease_start(self, tasks: Iterable[Path], now: float) -> None:
        for leases in filter(None, map(self._tasks.get, tasks)):
            if now - leases.end_time <= _MAX_INTERVAL_SECONDS:
                leases.intervals.append(now - leases.end_time)

    def record_lease_end(self, tasks: Iterable[Path], now: float) -> None:
        for task in tasks:
            self._tasks[task] = self._tasks.pop(task, _TaskLeases(now))
            self._tasks[task].end_time = now
        min_end_time = now - _INTERVAL_FACTOR * _MAX_INTERVAL_SECONDS
        while (
            self._tasks and self._tasks[oldest := next(iter(self._tasks))].end_time < min_end_time
        ):
            del self._tasks[oldest]

    def get_timeout_seconds(self, tasks: Iterable[Path], now: float) -> float:
        """Return the time from `now` until none of `tasks` is expected to get another lease."""
        timeouts = [
            leases.end_time + _INTERVAL_FACTOR * max(leases.intervals, default=0.0) - now
            for leases in filter(None, map(self._tasks.get, tasks))
        ]
        return max([MIN_TIMEOUT_SECONDS, *timeouts])

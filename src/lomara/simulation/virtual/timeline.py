"""Virtual time, which advances in ticks."""

import math
from collections import defaultdict
from collections.abc import Callable
from operator import itemgetter
from typing import Any, TypeVar

# The controller sees events, and decides, once in each tick.
TICK_SECONDS = 0.25

Subject = TypeVar("Subject")


class Timeline:
    def __init__(self) -> None:
        self.now = 0.0
        self._tick_index = 0
        self._calls: defaultdict[int, list[tuple[float, Callable[[Any, float], None], Any]]] = (
            defaultdict(list)
        )

    def schedule(
        self, time: float, callback: Callable[[Subject, float], None], subject: Subject
    ) -> None:
        """Call `callback(subject, time)` in the first tick at or after a finite `time`."""
        if time < math.inf:
            tick_index = math.ceil(time / TICK_SECONDS)
            if tick_index < self._tick_index:
                tick_index = self._tick_index
            self._calls[tick_index].append((time, callback, subject))

    def run_tick(self) -> None:
        self.now = self._tick_index * TICK_SECONDS
        while calls := self._calls.pop(self._tick_index, None):
            calls.sort(key=itemgetter(0))
            for time, callback, subject in calls:
                callback(subject, time)
        self._tick_index += 1

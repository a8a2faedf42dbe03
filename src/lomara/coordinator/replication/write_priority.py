"""Lets a burst of writes precede a backlog of grants, within a budget of time.

A request takes many turns of the event loop, and each would wait for a whole step of planning.
"""

import math

# Real seconds.
# The priority outlasts a write by this long, which covers the reads before its client's next one.
HOLD_SECONDS = 0.2
# Sustained writes get it for this fraction of the time, so they cannot starve the fleet.
BUDGET_FRACTION = 0.05
MAX_BUDGET_SECONDS = 30.0


class WritePriority:
    def __init__(self) -> None:
        self._end_time = -math.inf
        self._budget_seconds = MAX_BUDGET_SECONDS
        self._budget_time = -math.inf
        self.is_active = False

    def record_write(self, now: float) -> None:
        self._end_time = now + HOLD_SECONDS

    def update(self, now: float, has_backlog: bool) -> None:
        """Call before each plan. The budget pays only for the time in which grants had to wait."""
        seconds, self._budget_time = now - self._budget_time, now
        change = BUDGET_FRACTION * seconds
        if self.is_active and has_backlog:
            change -= seconds
        self._budget_seconds = min(self._budget_seconds + change, MAX_BUDGET_SECONDS)
        self.is_active = now < self._end_time and self._budget_seconds > 0

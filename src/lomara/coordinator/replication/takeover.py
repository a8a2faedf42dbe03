"""How long a follower waits for a silent leader."""

import math
from collections.abc import Sequence

from lomara.protocol.timing import TimingConfig

# Real seconds.
INTERVAL_HISTORY_SECONDS = 60.0
# A few steps of a leader visit every box, and may be longer than any that was measured.
DELAY_SECONDS_PER_BOX = 20e-6
MAX_FLEET_DELAY_SECONDS = 1.0
# With several cells, between two coordinators' attempts. Followers see progress this far apart.
SUCCESSOR_DELAY_SECONDS = 0.25
# Likewise for the first leader of a log, whose coordinators may still be starting.
FIRST_LEADER_DELAY_SECONDS = 1.5


def list_preferred_leaders(names: Sequence[str], cell: int) -> list[str]:
    """Order the coordinators. The cells that prefer one of them differ in their second choice."""
    turn, index = divmod(cell, len(names))
    others = [*names[index + 1 :], *names[:index]]
    offset = turn % len(others) if others else 0
    return [names[index], *others[offset:], *others[:offset]]


def get_successor_delay(names: Sequence[str], cell: int, name: str, last_leader: str) -> float:
    """Return the real seconds for which coordinator `name` lets preferred ones take over first."""
    successors = [x for x in list_preferred_leaders(names, cell) if x != last_leader]
    rank = successors.index(name) if name in successors else len(successors)
    return rank * (SUCCESSOR_DELAY_SECONDS if last_leader else FIRST_LEADER_DELAY_SECONDS)


class TakeoverTimeout:
    """Follows the measured speed of the leader, so that a slow one is not deposed."""

    def __init__(self, timing: TimingConfig) -> None:
        self._timing = timing
        self.box_count = 0
        self._delay_seconds = 0.0
        self._delay_expiry_time = -math.inf

    def record_interval(self, seconds: float, now: float) -> None:
        """`seconds` lay between two batches. More than the timeout was an outage, not a delay."""
        delay_seconds = seconds - self._timing.usual_batch_seconds
        if delay_seconds > self._get_delay_seconds(now) and seconds <= self.get_seconds(now):
            self._delay_seconds = delay_seconds
            self._delay_expiry_time = now + INTERVAL_HISTORY_SECONDS

    def get_seconds(self, now: float, is_leader_gone: bool = False) -> float:
        """A leader that is gone cannot be merely slow, whatever the size of its state."""
        if is_leader_gone:
            return self._timing.min_takeover_seconds
        fleet_seconds = min(DELAY_SECONDS_PER_BOX * self.box_count, MAX_FLEET_DELAY_SECONDS)
        delay = max(2 * self._get_delay_seconds(now), fleet_seconds)
        return min(self._timing.min_takeover_seconds + delay, self._timing.max_takeover_seconds)

    def _get_delay_seconds(self, now: float) -> float:
        return self._delay_seconds if now < self._delay_expiry_time else 0.0

"""How long a follower waits for a silent leader."""

import math

# Real seconds.
MIN_TAKEOVER_SECONDS = 0.5
MAX_TAKEOVER_SECONDS = 3.0
# A leader that is not busy appends more often than this.
USUAL_INTERVAL_SECONDS = 0.2
INTERVAL_HISTORY_SECONDS = 60.0
# The leader's longest steps visit the whole state, as encoding a snapshot does.
SNAPSHOT_FACTOR = 2.0


class TakeoverTimeout:
    """Follows the measured speed of the leader, so that a slow one is not deposed."""

    def __init__(self) -> None:
        self.snapshot_cpu_seconds = 0.0  # Of this replica's last snapshot.
        self._delay_seconds = 0.0
        self._delay_expiry_time = -math.inf

    def record_interval(self, seconds: float, now: float) -> None:
        """`seconds` lay between two batches. More than the timeout was an outage, not a delay."""
        delay_seconds = seconds - USUAL_INTERVAL_SECONDS
        if delay_seconds > self._get_delay_seconds(now) and seconds <= self.get_seconds(now):
            self._delay_seconds = delay_seconds
            self._delay_expiry_time = now + INTERVAL_HISTORY_SECONDS

    def get_seconds(self, now: float) -> float:
        delay = max(2 * self._get_delay_seconds(now), SNAPSHOT_FACTOR * self.snapshot_cpu_seconds)
        return min(MIN_TAKEOVER_SECONDS + delay, MAX_TAKEOVER_SECONDS)

    def _get_delay_seconds(self, now: float) -> float:
        return self._delay_seconds if now < self._delay_expiry_time else 0.0

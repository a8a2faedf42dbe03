"""How long boxes' control messages may wait for a batch. See journal/worker-cost.md.

Larger batches cost less CPU time for each message, but a slot stays idle while its release waits.
"""

import math

from lomara.protocol.clock import ClusterClock
from lomara.transport.polling import DEFAULT_MAX_INTERVAL_SECONDS

TRAINING_FRACTION = 0.02  # Of the shortest train_seconds. The mean wait is half of it.
MAX_REAL_SECONDS = 0.2
MAX_CLUSTER_SECONDS = 0.6  # A heartbeat's echo waits too, and its timeout is in cluster time.
HISTORY_CLUSTER_SECONDS = 120.0  # For which a grant counts as the shortest.


class InputInterval:
    def __init__(self, clock: ClusterClock) -> None:
        self._clock = clock
        self._train_seconds = 0.0
        self._grant_time = -math.inf

    def record_grant(self, train_seconds: float, now: float) -> float:
        """Return the longest interval in real seconds. Both arguments are cluster seconds."""
        is_recent = self._grant_time <= now <= self._grant_time + HISTORY_CLUSTER_SECONDS
        if train_seconds <= self._train_seconds or not is_recent:
            self._train_seconds, self._grant_time = train_seconds, now
        cluster_seconds = min(TRAINING_FRACTION * self._train_seconds, MAX_CLUSTER_SECONDS)
        real_seconds = min(self._clock.to_real_seconds(cluster_seconds), MAX_REAL_SECONDS)
        return max(real_seconds, DEFAULT_MAX_INTERVAL_SECONDS)

"""Keeps the workers' deferred reports from filling a narrow link between etcd's members.

A commit needs only a majority, so on a full link one member falls behind, until its catch-up stops
the others too.
"""

import math

MIN_PACED_BYTES = 64 * 1024  # Of a batch's deferred reports.
# Real seconds. Only the rest of an append's duration shows a narrow link.
FAST_APPEND_SECONDS = 0.15
MAX_PAUSE_SECONDS = 30.0
# The real seconds between appends of deferred reports, for each second of that rest.
INTERVAL_FACTOR = 4.0


class DeferralPacer:
    def __init__(self) -> None:
        self._resume_time = -math.inf

    def record_append(
        self, start_time: float, end_time: float, deferred_bytes: int, batch_bytes: int
    ) -> float:
        """Return the real seconds for which the workers now send no deferred report."""
        if (size := min(deferred_bytes, batch_bytes)) >= MIN_PACED_BYTES:
            seconds = max(0.0, end_time - start_time - FAST_APPEND_SECONDS) * size / batch_bytes
            resume_time = max(self._resume_time, start_time) + INTERVAL_FACTOR * seconds
            self._resume_time = min(resume_time, end_time + MAX_PAUSE_SECONDS)
        return max(0.0, self._resume_time - end_time)

"""Lets a large idle fleet wait for the end of a burst of submissions or resumptions.

The first jobs would otherwise take every slot, and most of those leases would be suspended for the
later jobs. See journal/root-cost.md.
"""

import math

from lomara.core.state import ClusterState

MIN_BOX_COUNT = 5000  # Of this cell. A smaller fleet is filled, and refilled, within a second.
MAX_GAP_SECONDS = 1.0  # Real seconds between two arrivals of one burst.
MAX_WAIT_SECONDS = 10.0  # Cluster seconds from its first arrival.


class ArrivalBurst:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._start_time = self._end_time = -math.inf

    def record_arrival(self, is_only_job: bool) -> None:
        """A job has become pending. Those of a single instant wait for no other."""
        state = self._state
        if is_only_job:
            self._start_time = state.time
        elif state.time > self._start_time:
            max_time = self._start_time + MAX_WAIT_SECONDS
            self._end_time = min(state.get_time_after(MAX_GAP_SECONDS), max_time)

    @property
    def is_in_progress(self) -> bool:
        return self._state.time < self._end_time and len(self._state.boxes) >= MIN_BOX_COUNT

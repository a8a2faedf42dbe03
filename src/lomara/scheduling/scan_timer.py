"""Spaces the passes over all jobs, so that their CPU time a second does not grow with the jobs."""

import math

from lomara.core.state import ClusterState

# A pass over this many jobs costs less than a batch of the log, and is never postponed.
MAX_UNTHROTTLED_JOB_COUNT = 32
DORMANT_JOB_COST = 0.02  # Of skipping it, relative to visiting a job.


def compute_scan_interval(state: ClusterState, seconds_per_job: float, max_seconds: float) -> float:
    """Return real seconds."""
    job_count = len(state.jobs) - (1 - DORMANT_JOB_COST) * len(state.dormant_jobs)
    return min(max(job_count - MAX_UNTHROTTLED_JOB_COUNT, 0) * seconds_per_job, max_seconds)


class ScanTimer:
    def __init__(self, state: ClusterState, seconds_per_job: float, max_seconds: float) -> None:
        """The interval between two passes grows by seconds_per_job, up to max_seconds."""
        self._state = state
        self._seconds_per_job = seconds_per_job
        self._max_seconds = max_seconds
        self._next_scan_time = -math.inf

    def try_start_scan(self) -> bool:
        """Return whether a pass is due. If it is, the next interval starts."""
        state = self._state
        if state.time < self._next_scan_time:
            return False
        seconds = compute_scan_interval(state, self._seconds_per_job, self._max_seconds)
        self._next_scan_time = state.get_time_after(seconds)
        return True

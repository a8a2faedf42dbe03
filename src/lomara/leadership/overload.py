"""Telling an overload of the workers from a fault. See journal/scale.md."""

from lomara.core.state import ClusterState, Job

# A fault seldom has symptoms in this many nodes or jobs within the window of real seconds.
MIN_SOURCE_COUNT = 3
OVERLOAD_WINDOW_SECONDS = 60.0
# A job is behind when its publish lag exceeds both round_seconds and these real seconds.
MIN_BEHIND_SECONDS = 60.0
MAX_BEHIND_FRACTION = 0.25  # Of the jobs that train or merge.


class SymptomWindow:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._times: dict[str, float] = {}  # Of the most recent sources.
        self._end_time = 0.0

    def record_symptom(self, source: str) -> None:
        state, times = self._state, self._times
        times[source] = state.time
        if len(times) > MIN_SOURCE_COUNT:
            del times[min(times, key=times.__getitem__)]
        if len(times) == MIN_SOURCE_COUNT:
            self._end_time = min(times.values()) + OVERLOAD_WINDOW_SECONDS * state.time_scale

    @property
    def is_widespread(self) -> bool:
        return self._state.time < self._end_time


class OverloadDetector:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self.slow_nodes = SymptomWindow(state)  # A worker was unresponsive, and then continued.
        self.failed_jobs = SymptomWindow(state)  # A worker reported that an order failed.

    @property
    def is_overloaded(self) -> bool:
        return self.slow_nodes.is_widespread or self.failed_jobs.is_widespread

    def should_suspend_grants(self) -> bool:
        """Return whether the workers are slow and many jobs are a whole round behind.

        Failed orders do not count: rounds whose sums are unavailable must not stop other jobs.
        """
        if not self.slow_nodes.is_widespread:
            return False
        jobs = [
            job for job in self._state.jobs.values() if job.demand == "train" or job.sealed_round
        ]
        return sum(map(self._is_behind, jobs)) > MAX_BEHIND_FRACTION * len(jobs)

    def _is_behind(self, job: Job) -> bool:
        state, due_time = self._state, job.sealed_round.due_time if job.sealed_round else None
        max_lag = max(job.spec.round_seconds, MIN_BEHIND_SECONDS * state.time_scale)
        return due_time is not None and state.time > due_time + max_lag

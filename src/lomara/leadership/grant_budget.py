"""Limits the bytes of settings that grants carry. A worker encodes them again for each box."""

from lomara.core.state import ClusterState, Job
from lomara.core.tasks.spec_limits import measure_grant_settings
from lomara.protocol.tasks import TaskSpec

FREE_SETTINGS_BYTES = 16 * 1024  # These cost less than the rest of a lease.
# For each real second, and in one burst. Either takes one worker about a third of a second.
MAX_BYTES_PER_SECOND = 32 * 10**6


class GrantBudget:
    """A token bucket for all jobs. A grant may overdraw it, so small settings starve no others."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._sizes: dict[str, tuple[TaskSpec, int]] = {}  # By job name.
        self._spare_bytes, self._refill_time = float(MAX_BYTES_PER_SECOND), state.time

    def has_budget(self, job: Job) -> bool:
        if not self._get_cost(job):
            return True
        state = self._state
        seconds = state.clock.to_real_seconds(state.time - self._refill_time)
        spare_bytes = self._spare_bytes + seconds * MAX_BYTES_PER_SECOND
        self._spare_bytes, self._refill_time = min(spare_bytes, MAX_BYTES_PER_SECOND), state.time
        return self._spare_bytes > 0

    def record_grant(self, job: Job) -> None:
        self._spare_bytes -= self._get_cost(job)

    def _get_cost(self, job: Job) -> int:
        entry = self._sizes.get(job.name)
        if entry is None or entry[0] is not job.spec:
            if len(self._sizes) > 2 * len(self._state.jobs):
                self._sizes.clear()
            size = measure_grant_settings(self._state, job)
            entry = self._sizes[job.name] = job.spec, size if size > FREE_SETTINGS_BYTES else 0
        return entry[1]

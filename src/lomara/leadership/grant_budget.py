"""Limits the bytes of settings that grants carry. A worker encodes them again for each box."""

import math
from collections import OrderedDict
from dataclasses import dataclass

from lomara.core.state import ClusterState, Job
from lomara.core.tasks.spec_limits import measure_grant_settings
from lomara.protocol.tasks import TaskSpec

FREE_SETTINGS_BYTES = 16 * 1024  # These cost less than the rest of a lease.
# For each real second, and in one burst. Either takes one worker about a third of a second.
MAX_BYTES_PER_SECOND = 32 * 10**6
# Only for the jobs that are within an equal part of the rate.
_RESERVED_BYTES = MAX_BYTES_PER_SECOND / 2
_IDLE_SECONDS = 2.0  # Real seconds without a request, after which a job has no part.


@dataclass
class _TokenBucket:
    """Holds at most the bytes of one real second."""

    refill_time: float
    spare_bytes: float = math.inf

    def refill(self, state: ClusterState, bytes_per_second: float) -> None:
        seconds = state.clock.to_real_seconds(state.time - self.refill_time)
        self.spare_bytes = min(self.spare_bytes + seconds * bytes_per_second, bytes_per_second)
        self.refill_time = state.time


class GrantBudget:
    """A token bucket for all jobs, and one with an equal part of its rate for each job.

    A grant may overdraw the shared bucket, so small settings starve no others. A job whose own
    bucket is empty leaves _RESERVED_BYTES in the shared one, so large settings starve no others.
    """

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._sizes: dict[str, tuple[TaskSpec, int]] = {}  # By job name.
        self._shared_bucket = _TokenBucket(state.time)
        self._job_buckets: OrderedDict[str, _TokenBucket] = OrderedDict()  # By refill_time.
        self._refusal_times: dict[str, float] = {}  # Of the jobs in _job_buckets.

    def has_budget(self, job: Job) -> bool:
        if not (cost := self._get_cost(job)):
            return True
        self._shared_bucket.refill(self._state, MAX_BYTES_PER_SECOND)
        is_within_part = self._refill_job_bucket(job.name).spare_bytes >= cost
        if self._shared_bucket.spare_bytes > (0 if is_within_part else _RESERVED_BYTES):
            return True
        self._refusal_times[job.name] = self._state.time
        return False

    def record_grant(self, job: Job) -> None:
        """has_budget(job) must precede it."""
        if cost := self._get_cost(job):
            self._shared_bucket.spare_bytes -= cost
            bucket = self._job_buckets[job.name]
            bucket.spare_bytes = max(0.0, bucket.spare_bytes - cost)

    def is_limited(self, job_name: str) -> bool:
        return self._refusal_times.get(job_name, -math.inf) >= self._get_min_request_time()

    def describe_limit(self, job: Job) -> str:
        return (
            f"each of its grants carries {self._get_cost(job)} bytes of `config` and tensor "
            f"patterns, and such grants share {MAX_BYTES_PER_SECOND // 10**6} MB a second"
        )

    def _get_min_request_time(self) -> float:
        return self._state.get_time_after(-_IDLE_SECONDS)

    def _refill_job_bucket(self, job_name: str) -> _TokenBucket:
        buckets, min_time = self._job_buckets, self._get_min_request_time()
        while buckets and next(iter(buckets.values())).refill_time < min_time:
            self._refusal_times.pop(buckets.popitem(last=False)[0], None)
        bucket = buckets.setdefault(job_name, _TokenBucket(self._state.time))
        buckets.move_to_end(job_name)
        bucket.refill(self._state, MAX_BYTES_PER_SECOND / len(buckets))
        return bucket

    def _get_cost(self, job: Job) -> int:
        entry = self._sizes.get(job.name)
        if entry is None or entry[0] is not job.spec:
            if len(self._sizes) > 2 * len(self._state.jobs):
                self._sizes.clear()
            size = measure_grant_settings(self._state, job)
            entry = self._sizes[job.name] = job.spec, size if size > FREE_SETTINGS_BYTES else 0
        return entry[1]

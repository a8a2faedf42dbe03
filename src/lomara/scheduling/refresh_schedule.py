"""Selects which of many jobs a refresh updates. See journal/active-jobs.md."""

from collections.abc import Sequence
from itertools import compress

import numpy as np

from lomara.scheduling.drf import FloatArray
from lomara.scheduling.jobs import JobState

MAX_UNSPACED_JOB_COUNT = 256  # Up to this many, each refresh updates every job.
MIN_REFRESHES_PER_LEASE = 8
MAX_PERIOD = 5  # In refreshes.


def _compute_period(job: JobState, refresh_seconds: float) -> int:
    """The lag of a synchronous or an elastic job is paced by the second."""
    if job.is_synchronous or job.elasticity.is_adjustable:
        return 1
    seconds = min(job.train_seconds, job.job.spec.round_seconds) / MIN_REFRESHES_PER_LEASE
    return min(max(int(seconds / refresh_seconds), 1), MAX_PERIOD)


class RefreshSchedule:
    """Valid for one list of jobs. A change of a job's leases still updates its priority at once."""

    def __init__(self, jobs: Sequence[JobState], refresh_seconds: float) -> None:
        self._jobs = jobs
        self._periods = np.array([_compute_period(job, refresh_seconds) for job in jobs])
        self._phases = np.arange(len(jobs))

    def select_jobs(
        self, offering_counts: FloatArray
    ) -> tuple[Sequence[JobState], Sequence[JobState]]:
        """Return the jobs that an online box offers, and those of them whose turn it is."""
        if len(self._jobs) <= MAX_UNSPACED_JOB_COUNT:
            return self._jobs, self._jobs
        self._phases += 1
        is_offered = offering_counts > 0
        is_due = is_offered & (self._phases % self._periods == 0)
        return list(compress(self._jobs, is_offered)), list(compress(self._jobs, is_due))

"""Jobs that train far longer than their train_seconds, or have fewer boxes than min_updates.

The entitlement assumes the declared time. Longer leases fit on fewer boxes and have no slack for a
suspension, so such a job can reach its target only at the cost of the other jobs on those boxes.
It also assumes a new version in each round. A job that cannot publish uses each box once, so only
the boxes that other jobs compete for soon remain for it.
"""

from collections.abc import Sequence

from lomara.scheduling import policy
from lomara.scheduling.jobs import JobState


def update_yielding(jobs: Sequence[JobState], now: float) -> None:
    """Set is_yielding of the understated and unsatisfiable jobs, while any other job lags.

    A yielding job is never under its floor, and a starving job may revoke its leases. A job that
    trains k times as long as it declares yields only while it has 1/k of its window's entitlement.
    """
    has_lagging_job = any(
        job.lag_seconds > policy.LAG_SCALE_SECONDS
        and not (job.is_unsatisfiable or _is_understated(job))
        for job in jobs
    )
    for job in jobs:
        job.is_yielding = has_lagging_job and (
            job.is_unsatisfiable or (_is_understated(job) and _has_least_share(job, now))
        )


def _compute_training_factor(job: JobState) -> float:
    """Return the job's median training time over its declared one."""
    return job.train_seconds / max(job.job.spec.train_seconds, policy.MIN_MEASURED_SECONDS)


def _is_understated(job: JobState) -> bool:
    return _compute_training_factor(job) > policy.MAX_TRAINING_FACTOR


def _has_least_share(job: JobState, now: float) -> bool:
    received, owed = job.ledger.get_window_totals(now)
    return received * _compute_training_factor(job) > owed

"""Finds and ranks the synchronous jobs that together fill the fleet."""

import math
from collections.abc import Sequence

from lomara.scheduling import policy
from lomara.scheduling.jobs import JobState


def update_contention(jobs: Sequence[JobState], slot_count: float) -> None:
    """Set fills_fleet if several periodic jobs are owed most of the fleet's `slot_count`.

    They are also contended, unless extending their rounds together keeps the slots busy.
    """
    for job in jobs:
        job.fills_fleet = job.is_contended = False
    synchronous_jobs = [job for job in jobs if job.is_periodic and job.can_publish]
    owed_count = sum(
        min(job.ledger.entitled_slot_count, job.server_lease_count * job.supply.slots_per_lease)
        for job in synchronous_jobs
    )
    if len(synchronous_jobs) > 1 and owed_count > policy.CONTENDED_SLOT_FRACTION * slot_count:
        round_lengths = {job.job.spec.round_seconds for job in synchronous_jobs}
        is_contended = len(round_lengths) > 1 or not all(map(_can_fill_waves, synchronous_jobs))
        for job in synchronous_jobs:
            job.fills_fleet, job.is_contended = True, is_contended


def _can_fill_waves(job: JobState) -> bool:
    """Return whether extending the job's round to whole leases keeps its slots busy."""
    wave_count = math.ceil(job.job.spec.round_seconds / (job.lease_seconds + 1e-9))
    needed_count = policy.PROMISED_SHARE * job.ledger.entitled_slot_count * wave_count
    return job.runs_in_waves and needed_count <= job.supply.box_count * job.supply.slots_per_lease


def project_contended_lag(job: JobState, now: float) -> float:
    """Contended jobs cannot all start their rounds' leases early, so every lag_seconds is capped.

    Their real shortfalls and slots distinguish them.
    """
    start_seconds = max(job.round_seconds - job.lease_seconds, 1e-9)
    progress = min((now - job.open_time) / start_seconds, 1.0)
    shortfall = (job.target_slot_count - job.ledger.slot_count) * policy.CONTENDED_HORIZON_SECONDS
    unstarted = job.target_slot_count * job.due_seconds - job.started_seconds
    lag = (shortfall + policy.UNSTARTED_WEIGHT * unstarted) / job.unit_slot_count
    return job.contended_lag + lag + policy.SEAL_LOSS_FRACTION * job.lease_seconds * progress

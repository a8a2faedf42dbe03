"""Starts a synchronous lease at the last time at which it can still end before its seal.

A lease that it suspends still meets its deadline, so the box completes one lease more.
"""

from collections.abc import Sequence
from operator import attrgetter

from lomara.scheduling import policy
from lomara.scheduling.displacement import is_above_floor
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState
from lomara.scheduling.packing import Packing, can_wait
from lomara.scheduling.work import Work, create_offer, estimate_shared_seconds

# Bounds the time of a decision.
_MAX_JOB_COUNT = 8
# A box is tested in each sweep, so the interval of its last start covers this many of them.
_EARLY_SWEEP_COUNT, _LATE_SWEEP_COUNT = 1.3, 0.65


def list_last_start_jobs(jobs: Sequence[JobState], now: float) -> list[JobState]:
    """Return the jobs whose last starts may be due, by falling priority."""
    jobs = [
        job
        for job in jobs
        if job.is_periodic
        and not job.fills_rounds
        and job.can_publish
        and (job.is_contended or not job.fills_fleet)
        and not job.is_owed_max_leases  # A last start would only give it the slowest boxes.
        and _needs_more_leases(job)
        and now + job.lease_seconds / policy.SAFE_MARGIN < job.finish_time
        and now + job.lease_seconds * policy.SAFE_MARGIN > job.finish_time
    ]
    return sorted(jobs, key=attrgetter("priority"), reverse=True)[:_MAX_JOB_COUNT]


def is_last_start(box: BoxState, job: JobState, now: float) -> bool:
    """Return whether the job needs a lease that the box can start now, but not after a sweep."""
    if job.index < 0 or not box.is_available(job):
        return False
    slack = job.finish_time - now - estimate_shared_seconds(box, job) * policy.TIME_MARGIN
    sweep_seconds = min(policy.SWEEP_SECONDS, job.job.spec.round_seconds / policy.SWEEP_SECONDS)
    is_due = -_LATE_SWEEP_COUNT < slack / sweep_seconds < _EARLY_SWEEP_COUNT
    return is_due and _needs_more_leases(job)


def add_last_start(
    box: BoxState, job: JobState, empty: Packing, packing: Packing, held: list[Work], now: float
) -> Packing:
    """Return `packing` with a lease of `job`, if the leases with the most slack can yield to it."""
    if any(work.job is job for work in packing.works) or not (offer := create_offer(box, job, now)):
        return packing
    offer.value, uplink_mbps = job.priority, empty.uplink_mbps / box.group.lease_count
    result = empty.fill([*packing.works, offer])
    if offer in result.works:  # Unless pacing closed the job, the box waits for another lease.
        return packing if job.is_open else result
    if not box.capacity.max_suspended_leases:
        return packing
    works = held + [work for work in packing.works if not work.held]
    works.sort(key=lambda work: work.deadline - work.estimate_seconds(uplink_mbps))
    result = empty.fill([offer, *works])
    if not all(_can_yield(box, w, job, now) for w in packing.works if w not in result.works):
        return packing
    waiting = [work for work in held if work not in result.works]
    if waiting and not can_wait(box, empty, result.works, waiting, policy.ESTIMATE_TOLERANCE, now):
        return packing
    return result


def _needs_more_leases(job: JobState) -> bool:
    seconds = job.target_slot_count * job.quota_seconds + job.unit_slot_count * job.opening_lag
    return job.is_below_limits and job.started_seconds < seconds


def _can_yield(box: BoxState, work: Work, job: JobState, now: float) -> bool:
    """A periodic job loses nothing within its round, unless this is its own last start."""
    if work.job.priority <= job.priority:
        return True
    if not work.job.is_periodic:
        return is_above_floor(work)
    return work.held is not None or not is_last_start(box, work.job, now)

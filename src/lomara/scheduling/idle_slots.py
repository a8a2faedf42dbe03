"""Keeps a slot free for a job whose next version is due soon, if no suspension could free it."""

import math
from collections.abc import Sequence

from lomara.scheduling import policy
from lomara.scheduling.estimates import estimate_fixed_seconds
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.packing import Packing, can_wait
from lomara.scheduling.work import Work

# Bounds the time of a decision.
_MAX_UPCOMING_COUNT = 4
_MAX_ELASTIC_COUNT = 12  # Further ones, whose versions are due within MAX_ELASTIC_WAIT_SECONDS.


def list_upcoming_jobs(jobs: Sequence[JobState], now: float) -> list[JobState]:
    """Return the jobs for whose next version a box may wait, by falling lag.

    An overdue version is taken to need as long again.
    """
    jobs = [job for job in jobs if _is_upcoming(job, now)]
    jobs.sort(key=lambda job: -_compute_lag(job, abs(job.version_time - now)))
    others = jobs[_MAX_UPCOMING_COUNT:]
    imminent = [job for job in others if _is_imminent(job, abs(job.version_time - now))]
    return jobs[:_MAX_UPCOMING_COUNT] + imminent[:_MAX_ELASTIC_COUNT]


def _is_imminent(job: JobState, wait_seconds: float) -> bool:
    """Elastic jobs free their slots together, and a short wait costs less than a suspension."""
    return job.fills_rounds and wait_seconds < policy.MAX_ELASTIC_WAIT_SECONDS


def _is_upcoming(job: JobState, now: float) -> bool:
    spec, is_behind = job.job.spec, job.lag_seconds > policy.FLOOR_LAG_SECONDS
    is_near = abs(job.version_time - now) < max(
        job.lease_seconds / 2, is_behind * spec.round_seconds
    )
    is_publishing = job.is_pending and job.can_publish and job.has_rounds
    return is_near and is_publishing and not job.may_seal_early


def _compute_lag(job: JobState, wait_seconds: float) -> float:
    """Return the job's projected lag after `wait_seconds`, less the cost of the idle time."""
    slot_count = (len(job.waiting_boxes) + 0.5) * job.supply.slots_per_lease
    slot_count += 0.0 if job.is_synchronous else job.ledger.slot_count
    deficit = (job.target_slot_count - slot_count) / job.unit_slot_count
    horizon = policy.HORIZON_SECONDS
    max_cost = policy.MAX_WAIT_COST_SECONDS + job.is_synchronous * horizon
    cost = min(horizon * wait_seconds / (job.lease_seconds / 2 + 1e-9), max_cost)
    if job.fills_rounds:
        lag = job.elastic_lag + policy.ELASTIC_HORIZON_SECONDS * deficit
        return min(policy.ELASTIC_LAG_FACTOR * lag - cost, WINDOW_SECONDS)
    if job.is_contended:
        lag = job.contended_lag + policy.CONTENDED_HORIZON_SECONDS * deficit - cost
        return min(lag, WINDOW_SECONDS)
    return min(job.lag_seconds + horizon * deficit - cost, policy.MAX_LAG_SECONDS)


def keep_slot_idle(
    box: BoxState, job: JobState, wait_seconds: float, empty: Packing, packing: Packing, now: float
) -> Packing:
    """Return `packing` without the offers that would block a more valuable lease of `job`."""
    name, core, works = box.box.name, job.job, packing.works
    job.waiting_boxes.discard(name)
    value = math.exp(_compute_lag(job, wait_seconds) / policy.LAG_SCALE_SECONDS)
    if job.is_throttled or all(work.held or work.value > value for work in works):
        return packing
    size = (job.count_lease_slots(box.capacity), estimate_fixed_seconds(box, job, 1.0))
    uplink, part = job.declared_uplink or 1e-9, float(not job.declared_uplink)
    lease = Work(job, None, *size, job.upload_megabits, math.inf, uplink, part)
    seconds = lease.estimate_seconds(min(empty.uplink_mbps, box.uplink_limit))
    is_ready = box.is_available(job) and job.is_open and now + seconds < job.finish_time
    is_eligible = box.group.offered[job.index] and seconds <= job.requirements.time_limit
    if is_ready or not is_eligible or core.name in box.failures or any(w.job is job for w in works):
        return packing
    uplink = empty.uplink_mbps / len(works)
    long_works = [
        work for work in works if work.estimate_seconds(uplink) > wait_seconds + seconds / 2
    ]
    kept = [work for work in long_works if work.held or work.value > value]
    running = empty.fill([*kept, lease, *long_works]).works
    blockers = [work for work in long_works if work not in running]
    if lease not in running or not blockers:
        return packing
    margin, time = policy.ESTIMATE_TOLERANCE, now + wait_seconds
    is_imminent = _is_imminent(job, wait_seconds)
    if not is_imminent and can_wait(box, empty, running, blockers, margin, time):
        return packing
    job.waiting_boxes.add(name)
    return empty.fill(work for work in works if work not in blockers)

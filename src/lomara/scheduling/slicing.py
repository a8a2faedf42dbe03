"""The size of a lease: its slots, its uplink slice, its local work and its deadline."""

import math

from lomara.core.commands import GrantLease
from lomara.core.state import CAPACITY_TOLERANCE
from lomara.scheduling.estimates import estimate_lease_seconds
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState
from lomara.scheduling.suitability import GroupProfile

# The slice is sized for training that takes this much longer than estimated.
UNMEASURED_SPEED_MARGIN = 1.5
MEASURED_SPEED_MARGIN = 1.05
# Transfers take this much longer than their bytes alone: connections, framing and pacing.
TRANSFER_MARGIN = 1.01
# The last lease on a box takes up to this multiple of the slice that suits it.
LAST_LEASE_FACTOR = 1.2
# A lease leaves each other usable slot this fraction of an even share of the uplink.
UPLINK_RESERVE = 0.3
# To leave uplink for a task that may yet be submitted, a lease takes up to this many times as long.
SPARE_STRETCH = 1.03
# A lease is not granted on a slice that makes it this many times longer than the suitable one.
MAX_STRETCH = 3.0
NEGLIGIBLE_UPLOAD_FRACTION = 0.1  # Of the training time.
# A lease that needs the other slots' uplink takes this multiple of the least that suffices.
RISK_UPLINK_FACTOR = 1.2
EVALUATION_UPLINK_FRACTION = 0.01
# A lease that no seal can cut short gets this multiple of its estimated time.
TIMEOUT_FACTOR = 3.0

_SLACK = 1 + CAPACITY_TOLERANCE / 2


def is_backing_off(box: BoxState, job: JobState, now: float) -> bool:
    backoff = box.failures.get(job.job.name)
    return backoff is not None and now < backoff.retry_time


def compute_least_uplink(box: BoxState, job: JobState, seconds: float, margin: float) -> float:
    """Return the slice with which a lease ends in `seconds`, or infinity if there is none."""
    seconds -= job.download_megabits / box.capacity.downlink_mbps * TRANSFER_MARGIN
    seconds -= job.train_seconds * box.slowdown * margin
    return job.upload_megabits * TRANSFER_MARGIN / seconds if seconds > 0 else math.inf


def size_lease(
    box: BoxState, job: JobState, profile: GroupProfile, uplink_fraction: float, now: float
) -> GrantLease | None:
    """Return a lease of `job` that fits the box's free capacity and ends in time, if any does."""
    if box.failures and is_backing_off(box, job, now):
        job.needs_scan = True
        return None
    free = box.box
    slot_count = job.count_slots(box.capacity)
    if (
        job.compute_units > free.free_compute_units * _SLACK
        or not job.least_slot_count <= slot_count <= free.free_slot_count
        or job.declared_uplink > free.free_uplink_mbps * _SLACK
    ):
        return None
    if not job.is_pending:
        return _size_evaluation(box, job, slot_count, now)
    largest = job.declared_uplink or free.free_uplink_mbps
    uplink = job.declared_uplink or _choose_uplink(box, job, profile, uplink_fraction, now)
    if uplink == 0:
        return None

    deadline, work_fraction = job.finish_time, 1.0
    margin = MEASURED_SPEED_MARGIN if box.is_speed_measured else UNMEASURED_SPEED_MARGIN
    safe_uplink = compute_least_uplink(box, job, deadline - now, margin)
    if safe_uplink > uplink or safe_uplink > box.uplink_limit:
        least_uplink = compute_least_uplink(box, job, deadline - now, 1.0)
        usable = min(largest, box.uplink_limit)
        uplink = job.declared_uplink or _widen_uplink(box, job, profile, uplink, safe_uplink)
        is_worth_the_risk = box.is_speed_measured or job.ledger.slot_count < job.floor_slot_count
        if safe_uplink <= min(uplink, usable):
            work_fraction = 1.0
        elif fitting_fraction := _fit_work(box, job, min(uplink, usable), deadline - now, margin):
            work_fraction = fitting_fraction
        elif job.is_round_late(now) and _is_eligible(box, job):
            work_fraction = job.job.spec.min_work_fraction
            seconds = estimate_lease_seconds(box, job, uplink, work_fraction)
            deadline = now + max(job.time_limit, TIMEOUT_FACTOR * seconds)
        elif least_uplink <= usable and (is_worth_the_risk or safe_uplink <= usable):
            uplink = max(uplink, min(safe_uplink, least_uplink * RISK_UPLINK_FACTOR, largest))
        else:
            return None
    return GrantLease(
        free.name, job.job.name, slot_count, job.compute_units, uplink, deadline, work_fraction
    )


def _compute_uplink_reserve(box: BoxState, profile: GroupProfile) -> float:
    """Return the uplink that a new lease leaves for the leases that may join it."""
    other_lease_count = max(0, profile.max_lease_count - len(box.leases) - 1)
    return other_lease_count * UPLINK_RESERVE * box.capacity.uplink_mbps / profile.max_lease_count


def _choose_uplink(
    box: BoxState, job: JobState, profile: GroupProfile, fraction: float, now: float
) -> float:
    """Return the slice that makes the most of the box, or 0 if too little uplink is free."""
    free, total = box.box, box.capacity.uplink_mbps
    free_uplink, suitable = free.free_uplink_mbps, fraction * total
    other_lease_count = profile.max_lease_count - len(box.leases) - 1
    if other_lease_count > 0 and (
        (free.free_compute_units - job.compute_units) * _SLACK >= profile.least_compute_units
    ):
        reserve = _compute_uplink_reserve(box, profile)
        uplink = min(suitable, max(free_uplink - reserve, free_uplink / (other_lease_count + 1)))
    elif free.free_slot_count > 1 and job.compute_units < free.free_compute_units:
        # No job can use the other slots, but one may be submitted during this lease.
        seconds = SPARE_STRETCH * estimate_lease_seconds(box, job, free_uplink, 1.0)
        least_uplink = compute_least_uplink(box, job, seconds, 1.0)
        uplink = min(free_uplink, max(free_uplink / free.free_slot_count, least_uplink))
    elif free_uplink <= suitable * LAST_LEASE_FACTOR:
        uplink = free_uplink
    else:
        # A larger slice costs nothing if it is returned before another lease needs it.
        end_time = now + estimate_lease_seconds(box, job, free_uplink, 1.0)
        for running in box.leases.values():
            if running.end_time < end_time:
                return suitable * LAST_LEASE_FACTOR
        return free_uplink
    if uplink * MAX_STRETCH < suitable and (
        estimate_lease_seconds(box, job, uplink, 1.0)
        > MAX_STRETCH * estimate_lease_seconds(box, job, suitable, 1.0)
    ):
        return 0.0
    return uplink


def _widen_uplink(
    box: BoxState, job: JobState, profile: GroupProfile, uplink: float, safe_uplink: float
) -> float:
    """Return a slice for a lease that is short of time, which leaves the other slots usable."""
    reserve = _compute_uplink_reserve(box, profile)
    # Beyond this slice, the upload is too small a part of the lease to matter.
    useful_uplink = job.upload_megabits / (NEGLIGIBLE_UPLOAD_FRACTION * job.train_seconds + 1e-9)
    return max(uplink, min(safe_uplink, useful_uplink, box.box.free_uplink_mbps - reserve))


def _fit_work(box: BoxState, job: JobState, uplink: float, seconds: float, margin: float) -> float:
    """Return the largest permitted fraction of the local work that ends in time, or 0."""
    least = job.job.spec.min_work_fraction
    train_seconds = job.train_seconds * box.slowdown * margin
    if least == 1 or train_seconds == 0:
        return 0.0
    seconds -= estimate_lease_seconds(box, job, uplink, 0.0) * TRANSFER_MARGIN
    fraction = min(1.0, seconds / train_seconds)
    return fraction if fraction >= least else 0.0


def _is_eligible(box: BoxState, job: JobState) -> bool:
    """Return whether the free uplink suffices by the declared values, which no estimate vetoes."""
    spec = job.job.spec
    seconds = (
        job.download_megabits / box.capacity.downlink_mbps
        + spec.train_seconds * spec.min_work_fraction
        + job.upload_megabits / (job.declared_uplink or box.box.free_uplink_mbps)
    )
    return seconds <= job.requirements.time_limit


def _size_evaluation(box: BoxState, job: JobState, slot_count: int, now: float) -> GrantLease:
    """An evaluation uploads nothing, so it takes a token slice."""
    uplink = box.box.free_uplink_mbps * EVALUATION_UPLINK_FRACTION
    seconds = estimate_lease_seconds(box, job, math.inf, 1.0)
    deadline = now + max(job.requirements.time_limit, TIMEOUT_FACTOR * seconds)
    return GrantLease(box.box.name, job.job.name, slot_count, job.compute_units, uplink, deadline)

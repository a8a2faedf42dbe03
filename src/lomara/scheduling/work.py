"""What a lease, held or offered, still needs from its box."""

import math

from msgspec import Struct

from lomara.core.evaluations.state import VersionKey
from lomara.core.leases.lifecycle import get_base_version
from lomara.core.rounds.sealing import MAX_ROUND_FACTOR
from lomara.protocol.box import ELASTIC_FEATURE
from lomara.protocol.resources import Resources
from lomara.scheduling import policy
from lomara.scheduling.estimates import (
    count_megabits,
    estimate_evaluation_seconds,
    estimate_fixed_seconds,
    estimate_training_end,
)
from lomara.scheduling.fleet import BoxState, HeldLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.speeds import estimate_train_seconds, is_measured


class Work(Struct, gc=False, eq=False):
    job: JobState
    held: HeldLease | None  # None for an offer.
    slot_count: int
    fixed_seconds: float  # The download and the training that remain.
    megabits: float  # The upload that remains.
    deadline: float  # By which it is planned to end. A grace period may follow.
    least_uplink: float  # The slice with which it meets the deadline.
    part: float  # The rest of the uplink is divided in proportion to this. 0: its slice is fixed.
    value: float = 0.0  # Per slot.
    work_fraction: float = 1.0
    evaluation: VersionKey | None = None  # What an offer evaluates. None: it trains.
    compute_units: float | None = None  # Of an offer. None: those of its job.
    offered_resources: Resources | None = None  # Likewise.

    @property
    def resources(self) -> Resources:
        if self.held:
            return self.held.lease.resources
        return self.offered_resources or self.job.resources

    def estimate_seconds(self, uplink_mbps: float) -> float:
        """`uplink_mbps` applies unless the slice is fixed."""
        rate = uplink_mbps if self.part else self.least_uplink
        return self.fixed_seconds + self.megabits / rate


def compute_least_uplink(fixed_seconds: float, megabits: float, seconds: float) -> float:
    """Return the slice with which the work ends in `seconds`, or infinity if there is none."""
    seconds = seconds / policy.TIME_MARGIN - fixed_seconds
    return megabits / seconds if seconds > 0 else math.inf


def compute_part(box: BoxState, job: JobState, fixed_seconds: float) -> float:
    """The mean relative throughput is greatest with slices in proportion to the result."""
    capacity = box.capacity
    if job.declared_uplink:
        return 0.0
    if capacity.borrows_uplink:  # An upload takes what is idle anyway, so equal slices do as well.
        return 1.0
    seconds = fixed_seconds + job.upload_megabits * capacity.slot_count / capacity.uplink_mbps
    weight = job.slow_box_weight if capacity.uplink_mbps < job.supply.slow_uplink_mbps else 1.0
    return math.sqrt(weight) * job.uplink_weight / (seconds + 1e-9)


def create_offer(box: BoxState, job: JobState, now: float) -> Work | None:
    """Return a new training lease, if one could end in time with the box to itself."""
    capacity, spec, slot_count = box.capacity, job.job.spec, job.count_lease_slots(box.capacity)
    if slot_count < job.least_slot_count or job.declared_uplink > capacity.uplink_mbps:
        return None
    if job.job.upload_bytes > box.max_upload_bytes:
        return None
    if spec.min_sites > 1 and job.needs_other_site(box.box.site, now):
        return None
    if box.failures and now < box.failures.get(job.job.name, (0, now))[1]:
        return None
    fixed_seconds = estimate_fixed_seconds(box, job, 1.0)
    megabits, deadline, fraction = job.get_upload_megabits(box.box.name), job.finish_time, 1.0
    largest = min(job.declared_uplink or capacity.uplink_mbps, box.uplink_limit)
    least = compute_least_uplink(fixed_seconds, megabits, deadline - now)
    is_tight = least > largest / (1 if job.declared_uplink else box.group.lease_count)
    if is_tight and job.overtime_seconds and job.job.name not in box.failures:
        deadline += min(job.overtime_seconds, job.max_delay_seconds)
        least = compute_least_uplink(fixed_seconds, megabits, deadline - now)
    if least > largest:
        fraction = fit_work(box, job, largest, deadline - now)
        if fraction < spec.min_work_fraction:
            if not (job.is_round_late(now) and is_eligible(box, job)):
                return None
            fraction = spec.min_work_fraction
            seconds = estimate_fixed_seconds(box, job, fraction) + megabits / largest
            deadline = now + max(job.requirements.time_limit, policy.SAFE_MARGIN * seconds)
        fixed_seconds = estimate_fixed_seconds(box, job, fraction)
        least = min(largest, compute_least_uplink(fixed_seconds, megabits, deadline - now))
    if job.elasticity.is_adjustable and ELASTIC_FEATURE in capacity.features:
        min_fraction = spec.min_work_fraction * policy.ESTIMATE_TOLERANCE
        seconds = estimate_fixed_seconds(box, job, min_fraction)
        least = min(least, compute_least_uplink(seconds, megabits, deadline - now))
    if (abort_time := job.compute_abort_time()) < deadline:
        needed = compute_least_uplink(fixed_seconds, megabits, abort_time - now)
        full_seconds = abort_time - job.job.open_round.open_time
        if needed <= largest:
            least = needed
        elif compute_least_uplink(fixed_seconds, megabits, full_seconds) <= largest:
            return None  # It fits after the abort. One that never fits may be overestimated.
    part, least = compute_part(box, job, fixed_seconds), job.declared_uplink or least
    return Work(job, None, slot_count, fixed_seconds, megabits, deadline, least, part, 0, fraction)


def compute_grant_deadline(box: BoxState, offer: Work, uplink_mbps: float, now: float) -> float:
    """Leave time for a slow import if the job depends on the lease."""
    if offer.evaluation:
        return offer.deadline
    job, deadline = offer.job, _add_grace_period(box, offer, uplink_mbps, now)
    seconds = job.slow_import_seconds.get(box.box.name)
    if seconds and job.is_round_late(now):
        return max(deadline, now + policy.SAFE_MARGIN * seconds)
    return deadline


def _add_grace_period(box: BoxState, offer: Work, uplink_mbps: float, now: float) -> float:
    """Add the job's grace period if the lease is too long to be suspended safely without it."""
    job = offer.job
    if job.grace_seconds and box.capacity.max_suspended_leases and job.job.name not in box.failures:
        seconds = policy.SAFE_MARGIN * offer.estimate_seconds(uplink_mbps)
        if now + seconds > job.finish_time:
            return max(
                offer.deadline, job.finish_time + min(job.grace_seconds, job.max_delay_seconds)
            )
    return offer.deadline


def compute_last_time(held: HeldLease, now: float) -> float:
    """Return the lease's deadline, or the latest seal of its last round if that is earlier.

    A deadline counts on the delays that were set at the grant, and a delay can end early.
    """
    job, lease = held.job, held.lease
    if job.is_synchronous or not lease.train or now > job.end_time:
        return lease.deadline
    time = job.compute_finish_time(get_base_version(lease)) - job.overtime_seconds
    return min(lease.deadline, time + (MAX_ROUND_FACTOR - 1) * job.job.spec.round_seconds)


def create_remainder(box: BoxState, held: HeldLease, now: float) -> Work:
    """Boxes report no progress, so it follows from the estimates and the slices so far."""
    job, lease, capacity = held.job, held.lease, box.capacity
    if lease.train:
        total_seconds = estimate_training_end(box, held, now)
    else:
        total_seconds = estimate_evaluation_seconds(box, job)
    run_seconds, megabits = (
        held.get_run_seconds(now),
        job.get_upload_megabits(lease.box) * lease.train,
    )
    fixed_seconds, optional_seconds = total_seconds - run_seconds, 0.0
    if fixed_seconds > 0 and lease.work_bounds and held.is_adjustable:
        # A review can withdraw any work beyond the nominal amount, and the box omits more if late.
        total_seconds = min(total_seconds, estimate_fixed_seconds(box, job, 1.0))
        fixed_seconds = max(total_seconds - run_seconds, 0.0)
        min_seconds = estimate_fixed_seconds(box, job, lease.work_bounds.min_fraction)
        optional_seconds = min(max(total_seconds - min_seconds, 0.0), fixed_seconds)
    if fixed_seconds < 0:  # A lease that is overdue is taken to need as long again.
        start = max(total_seconds, held.restart_seconds)
        sent = count_megabits(held, start, run_seconds, box.uplink_limit)
        fixed_seconds, megabits = 0.0, max(abs(megabits - sent), policy.SLICE_TOLERANCE * megabits)
    least, part, deadline = lease.uplink_mbps, 0.0, compute_last_time(held, now)
    last_time = deadline
    if not lease.train:  # It may outlast its estimate, so the second half is its grace period.
        deadline = (lease.start_time + lease.deadline) / 2
    if job.grace_seconds and lease.train and now <= job.end_time:
        deadline = min(deadline, job.compute_finish_time(get_base_version(lease)))
        if lease.suspended or lease.suspended_seconds:
            largest = min(job.declared_uplink or capacity.uplink_mbps, box.uplink_limit)
            if compute_least_uplink(fixed_seconds, megabits, deadline - now) > largest:
                deadline = last_time
    if lease.train and (abort_time := job.compute_abort_time()) < deadline:
        largest = min(job.declared_uplink or capacity.uplink_mbps, box.uplink_limit)
        if compute_least_uplink(fixed_seconds, megabits, abort_time - now) <= largest:
            deadline = abort_time
    if capacity.max_suspended_leases and lease.train and not job.declared_uplink:
        part = compute_part(box, job, total_seconds)
        needed = compute_least_uplink(fixed_seconds - optional_seconds, megabits, deadline - now)
        if needed <= capacity.uplink_mbps and needed <= box.uplink_limit:
            least = needed  # Otherwise it keeps its slice, since the estimate may be wrong.
    return Work(job, held, lease.slot_count, fixed_seconds, megabits, deadline, least, part)


def fit_work(box: BoxState, job: JobState, uplink_mbps: float, seconds: float) -> float:
    """Return the fraction of the local work that ends within `seconds`."""
    margin = policy.TIME_MARGIN if is_measured(box, job) else policy.UNMEASURED_MARGIN
    seconds = seconds / policy.TIME_MARGIN - estimate_fixed_seconds(box, job, 0.0)
    seconds -= job.get_upload_megabits(box.box.name) / uplink_mbps
    return seconds / (estimate_train_seconds(box, job) * margin + 1e-9)


def estimate_shared_seconds(box: BoxState, job: JobState) -> float:
    """Return the time of the least local work, with the uplink that a full box leaves a lease."""
    capacity = box.capacity
    fraction = min(job.count_lease_slots(capacity) / box.group.lease_count, 1.0)
    uplink_mbps = min(job.declared_uplink or capacity.uplink_mbps * fraction, box.uplink_limit)
    seconds = estimate_fixed_seconds(box, job, job.job.spec.min_work_fraction)
    return seconds + job.get_upload_megabits(box.box.name) / uplink_mbps


def is_eligible(box: BoxState, job: JobState) -> bool:
    """Return whether the box can finish by the declared values, which no estimate vetoes."""
    spec = job.job.spec
    seconds = estimate_fixed_seconds(box, job, 0.0) + spec.train_seconds * spec.min_work_fraction
    seconds += job.upload_megabits / (job.declared_uplink or box.capacity.uplink_mbps)
    return seconds <= job.requirements.time_limit

"""When a box evaluates a version instead of training, and what that lease is worth."""

import math
from collections.abc import Mapping
from operator import attrgetter

from lomara.core.evaluations.state import PendingEvaluation
from lomara.core.evaluations.strata import can_evaluate
from lomara.core.state import ClusterState
from lomara.scheduling import policy
from lomara.scheduling.estimates import estimate_evaluation_seconds, estimate_fixed_seconds
from lomara.scheduling.fleet import BoxState, HeldLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.work import Work, create_offer, estimate_shared_seconds

_MAX_PRIORITY = math.exp(WINDOW_SECONDS / policy.LAG_SCALE_SECONDS)
# An evaluation uploads no tensors, but a slice of 0 would mean a suspension.
_UPLINK_FRACTION = 0.001
# A decision considers this many evaluations besides one for each slot: those of the greatest value.
MAX_SPARE_OFFER_COUNT = 8


def create_evaluation_offers(
    state: ClusterState, box: BoxState, jobs: Mapping[str, JobState], now: float
) -> list[Work]:
    """Return at most one offer for each job, by rising value. It replaces the job's training."""
    offers, box_name = list[Work](), box.box.name
    names, max_count = list(box.evaluation_jobs), box.capacity.slot_count + MAX_SPARE_OFFER_COUNT
    if len(names) > max_count:
        names.sort(key=lambda name: -_compute_value(box, jobs[name], now) if name in jobs else 0.0)
    for job_name in names:
        if len(offers) == max_count:
            break
        job = jobs.get(job_name)
        if job is None or box_name not in job.job.pending_evaluations:
            del box.evaluation_jobs[job_name]
        elif job.accepts_lease and box_name not in job.job.leases:
            pending = job.job.pending_evaluations[box_name][0]
            # The site's rules may have changed since the job's last review.
            is_allowed = can_evaluate(state.tasks[pending.task], box.box)
            if is_allowed and not _is_training_first(box, job, pending, now):
                offers.append(_create_evaluation_offer(box, job, pending, now))
                offers[-1].offered_resources = state.tasks[pending.task].spec.resources
    return sorted(offers, key=attrgetter("value"))


def _is_training_first(
    box: BoxState, job: JobState, pending: PendingEvaluation, now: float
) -> bool:
    """Return True if the box has evaluated for long, or would miss the round by evaluating."""
    if not (job.is_open and job.index >= 0 and box.is_available(job)):
        return False
    if (training := create_offer(box, job, now)) is None:
        return False
    if now < job.training_first_times.get(box.box.name, now):
        return True
    seconds = estimate_evaluation_seconds(box, job) + estimate_shared_seconds(box, job)
    return pending.is_latest and now + policy.TIME_MARGIN * seconds > training.deadline


def _create_evaluation_offer(
    box: BoxState, job: JobState, pending: PendingEvaluation, now: float
) -> Work:
    return Work(
        job,
        held=None,
        slot_count=job.count_lease_slots(box.capacity),
        fixed_seconds=estimate_evaluation_seconds(box, job),
        megabits=0.0,
        deadline=now + _compute_timeout_seconds(box, job, pending),
        least_uplink=_UPLINK_FRACTION * box.capacity.uplink_mbps,
        part=0.0,
        value=_compute_value(box, job, now),
        evaluation=pending.key,
        # A merged job takes the units of its largest member, which this box may lack.
        compute_units=min(job.compute_units, box.capacity.compute_units),
    )


def _compute_timeout_seconds(box: BoxState, job: JobState, pending: PendingEvaluation) -> float:
    """No task declares how long `evaluate` takes, so each failure doubles the timeout."""
    expected_seconds = max(
        estimate_fixed_seconds(box, job, 1.0),
        estimate_evaluation_seconds(box, job),
        job.slow_import_seconds.get(box.box.name, 0.0),
    )
    seconds = max(job.requirements.time_limit, policy.SAFE_MARGIN * expected_seconds)
    if not job.is_pending:  # Any other job may suspend it for the first half.
        seconds *= 2
    return seconds * 2.0 ** min(pending.failure_count, policy.MAX_TIMEOUT_DOUBLING_COUNT)


def _compute_value(box: BoxState, job: JobState, now: float) -> float:
    """A finished task has no share. It goes first within the box's allowance, and else last."""
    if job.is_pending:
        return policy.EVALUATION_FACTOR * job.priority
    has_allowance = box.allowance_refill_time < now + WINDOW_SECONDS / 2
    return _MAX_PRIORITY if has_allowance else 1 / _MAX_PRIORITY


def record_run_time(box: BoxState, held: HeldLease, has_result: bool, now: float) -> None:
    """Account for an evaluation lease that has stopped."""
    job, name, seconds = held.job, box.box.name, held.run_seconds
    # A token bucket with a rate of half the box's time, whose burst is one training lease.
    burst_seconds = job.lease_seconds * job.duration_factor
    start_time = max(job.training_first_times.get(name, -math.inf), now - seconds - burst_seconds)
    job.training_first_times[name] = min(start_time + 2 * seconds, now + seconds)
    if has_result:
        # The estimate follows the slower boxes, since it sets every box's timeout.
        previous_seconds = job.evaluation_seconds or 0.0
        job.evaluation_seconds = max(seconds, previous_seconds + (seconds - previous_seconds) / 8)
    if not job.is_pending:
        refill_seconds = seconds / (1 - policy.TARGET_SHARE)
        box.allowance_refill_time = max(box.allowance_refill_time, now) + refill_seconds

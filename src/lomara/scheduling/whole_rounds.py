"""Rounds of whole leases for a synchronous job at max_leases, which can never repay an idle slot.

Its slots idle from the end of their last leases to the seal, so those leases should end together.
"""

import math

from lomara.core.rounds.sealing import MAX_ROUND_FACTOR
from lomara.scheduling import policy
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.speeds import is_measured
from lomara.scheduling.work import estimate_shared_seconds

# Bounds the time of a decision.
_MAX_BOX_COUNT = 200


def plan_end_time(job: JobState) -> float:
    """Return when the last leases of the open round should end, or infinity for another job."""
    is_limited = job.is_periodic and job.is_owed_max_leases and job.lease_seconds
    if not is_limited or job.fills_rounds or job.fills_fleet:
        return math.inf
    if job.job.quota and job.job.spec.max_leases == 1 < job.job.spec.min_updates:
        return math.inf  # A cell learns late that the round has its minimum, and starts one more.
    seconds = job.lease_seconds * job.duration_factor * policy.TIME_MARGIN
    round_seconds = job.job.spec.round_seconds
    max_seconds = MAX_ROUND_FACTOR * round_seconds - job.commit_seconds
    count = min(policy.MIN_ROUND_LEASE_COUNT, WINDOW_SECONDS // seconds)
    count = min(max(count, math.ceil(round_seconds / seconds)), max_seconds // seconds)
    max_count = job.supply.box_count // max(job.job.lease_limit, 1)  # A box trains a version once.
    if max_count < count and max_count * seconds < round_seconds:
        return math.inf
    return job.open_time + max(min(count, max_count) * seconds, round_seconds)


def choose_last_box(job: JobState, boxes: list[BoxState], now: float) -> BoxState | None:
    """Return the measured one of `boxes` whose lease would end nearest to planned_end_time."""
    step, left_seconds = 1 + len(boxes) // _MAX_BOX_COUNT, job.planned_end_time - now
    errors = {
        box: abs(estimate_shared_seconds(box, job) * job.duration_factor - left_seconds)
        for box in boxes[job.lease_count % step :: step]
        if box.is_available(job) and is_measured(box, job) and job.job.name not in box.failures
    }
    return min(errors, key=errors.__getitem__, default=None)

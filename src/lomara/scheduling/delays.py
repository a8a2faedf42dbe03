"""Delays the seal of a round that would otherwise cost its job the share."""

import math
from collections import Counter
from collections.abc import Iterator
from operator import attrgetter

from lomara.core.commands import DelayRound
from lomara.core.rounds import MAX_ROUND_FACTOR, iterate_last_round_leases
from lomara.core.state import ClusterState
from lomara.scheduling import policy
from lomara.scheduling.estimates import estimate_fixed_seconds
from lomara.scheduling.fleet import BoxState, Fleet
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lag import get_least_share
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.queue import BoxQueue
from lomara.scheduling.work import create_remainder, is_eligible

# One pass examines about this many pairs of a job and an idle box, and samples the boxes beyond it.
_MAX_PAIR_COUNT = 4_000


def plan_delays(state: ClusterState, fleet: Fleet, queue: BoxQueue) -> Iterator[DelayRound]:
    now = state.time
    jobs = [job for job in fleet.jobs if job.is_pending and job.can_publish]
    for job in jobs:
        if now >= job.wait_check_time and (job.job.spec.target_updates or not job.is_synchronous):
            job.wait_check_time = now + (not job.job.spec.target_updates) * policy.SWEEP_SECONDS
            if end_time := _compute_wait_time(state, fleet, job):
                yield DelayRound(job.job.name, end_time)
    jobs = [job for job in jobs if job.is_synchronous and _count_missing_seconds(job, now) > 0]
    boxes = queue.list_idle_boxes() if jobs else []
    step = 1 + len(jobs) * len(boxes) // _MAX_PAIR_COUNT
    boxes = boxes[::step]
    free_slot_counts = Counter({box: box.box.free_slot_count for box in boxes if box.is_online})
    for job in sorted(jobs, key=attrgetter("priority"), reverse=True):
        if seconds := _compute_extension(job, free_slot_counts, step, now):
            yield DelayRound(job.job.name, job.end_time + seconds)


def _compute_wait_time(state: ClusterState, fleet: Fleet, job: JobState) -> float | None:
    """Return until when the open round must wait for the leases that its seal would revoke."""
    now, spec = state.time, job.job.spec
    end_time = lost_seconds = 0.0
    leases = list(iterate_last_round_leases(state, job.job))
    for lease in leases:
        box = fleet.boxes[lease.box]
        if (spec.target_updates or lease.deadline > job.end_time) and lease.id in box.leases:
            held = box.leases[lease.id]
            run_seconds = held.get_run_seconds(now)
            if run_seconds < policy.SAFE_MARGIN * held.planned_seconds:
                lost_seconds += run_seconds * lease.slot_count
                seconds = create_remainder(box, held, now).estimate_seconds(lease.uplink_mbps)
                seconds += held.planned_seconds / 2 if held.uplink_mbps else math.inf
                end_time = max(end_time, min(now + seconds, lease.deadline) + job.commit_seconds)
    end_time = min(end_time, job.open_time + MAX_ROUND_FACTOR * spec.round_seconds)
    if not spec.target_updates:
        return end_time if end_time > job.end_time else None
    # The seal comes only after the updates that the round still lacks, and the oldest end first.
    saved_count = max(spec.target_updates - len(job.job.open_round.boxes), 0)
    if saved_count >= len(leases):
        return None
    lost_seconds *= 1 - saved_count / len(leases)
    received, owed = job.ledger.get_window_totals(now)
    is_costly = job.revoked_seconds + lost_seconds > policy.LAG_SCALE_SECONDS * max(
        job.unit_slot_count, 1
    )
    is_needed = is_costly and received - lost_seconds < policy.TARGET_SHARE * owed
    return end_time if is_needed and end_time > job.job.open_round.delayed_end_time else None


def _count_missing_seconds(job: JobState, now: float) -> float:
    """Return the slot-seconds that a synchronous job must still start in its open round."""
    if not job.is_open or now >= job.end_time:
        return 0.0
    seconds = get_least_share(job, 0.0) * job.round_seconds
    seconds += job.opening_lag - policy.DELAY_LAG_SECONDS
    return seconds * job.unit_slot_count - job.started_seconds


def _compute_extension(
    job: JobState, free_slot_counts: Counter[BoxState], step: int, now: float
) -> float:
    """Return the delay that gains the most device time in idle slots, net of the time it adds.

    Subtract those slots from `free_slot_counts`, in which each box stands for `step` boxes.
    """
    spec, missing = job.job.spec, _count_missing_seconds(job, now)
    leases = [
        (seconds, box)
        for box, slot_count in free_slot_counts.most_common()
        if slot_count >= job.count_lease_slots(box.capacity)
        and (seconds := _estimate_late_lease(box, job, now))
    ]
    if now + job.lease_seconds < job.finish_time:  # Its other boxes may yet suffice.
        used_count = len(job.job.excluded_boxes) + len(job.job.leases) + step * len(leases)
        left_seconds = (job.supply.box_count - used_count) * job.lease_seconds
        if left_seconds * job.supply.slots_per_lease > missing:
            return 0.0
    leases.sort(key=lambda lease: lease[0])
    max_count = min(spec.max_leases or math.inf, job.server_lease_count) - job.lease_count
    # In a round longer than a window, the first leases would not make up for the sparse last ones.
    max_delay = min(MAX_ROUND_FACTOR * spec.round_seconds, WINDOW_SECONDS) - job.round_seconds
    # Other jobs may have taken the slots for which the round was extended so far.
    rate = policy.PROMISED_SHARE * job.unit_slot_count
    if job.end_time == job.open_time + spec.round_seconds:
        job.undelayed_seconds = job.started_seconds
    gain = job.started_seconds - job.undelayed_seconds
    gain, best = min(gain - rate * (job.round_seconds - spec.round_seconds), 0.0), (0.0, 0.0, 0)
    for count, (seconds, box) in enumerate(leases, 1):
        delay = now + seconds * policy.TIME_MARGIN**2 - job.finish_time
        if delay > max_delay or count * step > max_count or best[0] > missing:
            break
        gain += step * seconds * job.count_lease_slots(box.capacity)
        best = max(best, (gain - rate * delay, delay, count))
    _, delay, count = best
    free_slot_counts.subtract(
        {box: job.count_lease_slots(box.capacity) for _, box in leases[:count]}
    )
    return delay


def _estimate_late_lease(box: BoxState, job: JobState, now: float) -> float | None:
    """Return the seconds of a lease that the box could start if only the round ended later."""
    capacity, name = box.capacity, job.job.name
    if not box.is_available(job) or name in box.failures:
        return None
    if job.compute_units > box.box.free_compute_units + 1e-9 or not is_eligible(box, job):
        return None
    fraction = min(job.count_lease_slots(capacity) / box.group.lease_count, 1.0)
    uplink_mbps = min(job.declared_uplink or capacity.uplink_mbps * fraction, box.uplink_limit)
    seconds = estimate_fixed_seconds(box, job, job.job.spec.min_work_fraction)
    seconds += job.upload_megabits / uplink_mbps
    return seconds if now + seconds * policy.TIME_MARGIN > job.finish_time else None

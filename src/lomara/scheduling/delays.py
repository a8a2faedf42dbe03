"""Delays the seal of a round that would otherwise cost its job the share."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from lomara.core.commands import DelayRound
from lomara.core.leases.resources import has_free_resources
from lomara.core.rounds.sealing import MAX_ROUND_FACTOR, iterate_last_round_leases
from lomara.core.state import ClusterState
from lomara.scheduling import policy
from lomara.scheduling.fleet import BoxState, Fleet
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lag import get_least_share
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.queue import BoxQueue
from lomara.scheduling.work import create_remainder, estimate_shared_seconds, is_eligible

# One pass examines about this many pairs of a job and an idle box, and samples the boxes beyond it.
_MAX_PAIR_COUNT = 4_000


class LateLease(NamedTuple):
    """A lease that an idle box could start if only the job's round ended later."""

    job: JobState
    box: BoxState
    slot_count: int
    seconds: float
    end_time: float  # Of a round that accepts its update.


def plan_delays(
    state: ClusterState, all_jobs: Iterable[JobState], fleet: Fleet, queue: BoxQueue
) -> Iterator[DelayRound]:
    now = state.time
    jobs = [job for job in fleet.jobs if job.is_pending and job.can_publish]
    paused_jobs = [job for job in all_jobs if state.tasks[job.job.tasks[0]].status == "paused"]
    for job in jobs + paused_jobs:
        if now >= job.wait_check_time and (job.job.spec.target_updates or not job.is_synchronous):
            job.wait_check_time = now + (not job.job.spec.target_updates) * policy.SWEEP_SECONDS
            if end_time := _compute_wait_time(state, fleet, job):
                yield DelayRound(job.job.name, end_time)
        if job.fills_rounds and (end_time := _compute_upload_wait_time(job, now)):
            yield DelayRound(job.job.name, end_time)
        if job.end_time < job.planned_end_time < math.inf:  # The last upload ends the delay.
            yield DelayRound(job.job.name, job.planned_end_time + job.lease_seconds / 2)
    synchronous_jobs = [job for job in jobs if job.is_synchronous]
    jobs = [job for job in synchronous_jobs if _count_missing_seconds(job, now) > 0]
    boxes = queue.list_idle_boxes() if jobs else []
    step = 1 + len(jobs) * len(boxes) // _MAX_PAIR_COUNT
    boxes = boxes[::step]
    free_slot_counts = +Counter({box: box.box.free_slot_count for box in boxes if box.is_online})
    jobs.sort(key=attrgetter("priority"), reverse=True)
    while jobs:
        group = [job for job in jobs if _are_in_phase(jobs[0], job)]
        jobs = [job for job in jobs if job not in group]
        peers = [job for job in synchronous_jobs if job.is_contended and job not in group]
        if _must_stay_in_phase(group[0], peers):
            continue
        leases = _assign_idle_slots(group, synchronous_jobs, free_slot_counts.copy(), step, now)
        yield from _extend_rounds(group, peers, leases, free_slot_counts, step, now)


def _compute_upload_wait_time(job: JobState, now: float) -> float | None:
    """Leases that train to their deadline would all be lost to a slow commit or a failover."""
    seconds = min(policy.MAX_SEAL_WAIT_SECONDS, job.job.spec.round_seconds / 2)
    is_due = job.end_time - seconds <= now < job.end_time and job.job.leases
    is_delayed = job.job.open_round.delayed_end_time > job.end_time
    return job.end_time + seconds if is_due and not is_delayed else None


def _compute_wait_time(state: ClusterState, fleet: Fleet, job: JobState) -> float | None:
    """Return until when the open round must wait for the leases that its seal would revoke."""
    now, spec = state.time, job.job.spec
    end_time = lost_seconds = 0.0
    has_target = spec.target_count < math.inf  # The seal of a complete round revokes nothing.
    is_seal_near = has_target or now + 3 * policy.SWEEP_SECONDS > job.end_time
    leases = list(iterate_last_round_leases(state, job.job))
    for lease in leases:
        box = fleet.boxes[lease.box]
        if (has_target or lease.deadline > job.end_time) and lease.id in box.leases:
            held = box.leases[lease.id]
            run_seconds = held.get_run_seconds(now)
            if run_seconds >= policy.SAFE_MARGIN * held.planned_seconds + job.grace_seconds:
                continue
            work = create_remainder(box, held, now)
            # A needless delay would give new leases deadlines that delay later rounds.
            if is_seal_near or work.deadline > job.end_time:
                lost_seconds += run_seconds * lease.slot_count
                seconds = work.estimate_seconds(lease.uplink_mbps)
                seconds += held.planned_seconds / 2 if held.uplink_mbps else math.inf
                end_time = max(end_time, min(now + seconds, lease.deadline) + job.commit_seconds)
    end_time = min(end_time, job.open_time + MAX_ROUND_FACTOR * spec.round_seconds)
    if not has_target:
        return end_time if end_time > job.end_time else None
    if not job.is_pending:  # A pause lets every running lease finish.
        return end_time if end_time > job.job.open_round.delayed_end_time else None
    # The seal comes only after the updates that the round still lacks, and the oldest end first.
    saved_count = max(int(spec.target_count) - job.job.open_round.box_count, 0)
    if job.job.quota:
        saved_count = round(saved_count * job.job.quota.fraction)
    if saved_count >= len(leases):
        return None
    lost_seconds *= 1 - saved_count / len(leases)
    received, owed = job.ledger.get_window_totals(now)
    lag_seconds = (job.revoked_seconds + lost_seconds) / max(job.unit_slot_count, 1)
    is_costly = lag_seconds > policy.LAG_SCALE_SECONDS
    # The present window may owe its share to a surplus that later windows no longer contain.
    shortfall = job.ledger.get_max_shortfall(now, policy.TARGET_SHARE, WINDOW_SECONDS / 2)
    will_lag = shortfall + lost_seconds > policy.FLOOR_LAG_SECONDS * job.unit_slot_count
    is_needed = is_costly and (will_lag or received - lost_seconds < policy.TARGET_SHARE * owed)
    return end_time if is_needed and end_time > job.job.open_round.delayed_end_time else None


def _count_missing_seconds(job: JobState, now: float) -> float:
    """Return the slot-seconds that a synchronous job must still start in its open round."""
    if (
        not job.is_open
        or now >= job.end_time
        or job.fills_rounds
        or job.planned_end_time < math.inf
    ):
        return 0.0
    seconds = get_least_share(job, 0.0) * job.round_seconds
    seconds += job.opening_lag - policy.DELAY_LAG_SECONDS
    return seconds * job.unit_slot_count - job.started_seconds


def _must_stay_in_phase(job: JobState, peers: list[JobState]) -> bool:
    """Return whether an extension of the round would cost `job` more slots than it gains.

    The seals of peers with equal round_seconds free the slots that its next round needs. Once it
    is out of phase with them, a peer with short rounds takes those slots first.
    """
    if not job.is_contended:
        return False
    round_lengths = {peer.job.spec.round_seconds for peer in peers}
    return job.job.spec.round_seconds in round_lengths and min(round_lengths) < job.lease_seconds


def _are_in_phase(job: JobState, other: JobState) -> bool:
    if job is other or job.is_contended or not (job.runs_in_waves and other.runs_in_waves):
        return job is other
    is_near = abs(job.end_time - other.end_time) <= policy.PHASE_TOLERANCE * job.lease_seconds
    return is_near and job.job.spec.round_seconds == other.job.spec.round_seconds


def _extend_rounds(
    jobs: list[JobState],
    peers: list[JobState],
    leases: list[LateLease],
    free_slot_counts: Counter[BoxState],
    step: int,
    now: float,
) -> list[DelayRound]:
    """Choose the common end that gains the most device time in idle slots, net of what it adds.

    Subtract those slots from `free_slot_counts`, in which each box stands for `step` boxes.
    """
    if not leases:
        return []
    users = {lease.job for lease in leases}
    jobs = [job for job in jobs if job in users or job.is_delayed]
    rates = {job: _compute_extension_share(job, now) * job.unit_slot_count for job in jobs}
    gain = 0.0
    for job in jobs:  # Other jobs may have taken the slots for which a round was extended so far.
        if not job.is_delayed:
            job.undelayed_seconds = job.started_seconds
        delay = job.round_seconds - job.job.spec.round_seconds
        gain += job.started_seconds - job.undelayed_seconds - rates[job] * delay
    rate = sum(rates.values()) + 1e-9
    missing = sum(_count_missing_seconds(job, now) for job in jobs)
    old_time = now + sum(rates[job] * (job.end_time - now) for job in jobs) / rate
    gain, best_gain, best_count = min(gain, 0.0), 0.0, 0
    overlaps = _compute_overlaps(jobs, peers, [old_time, *(lease.end_time for lease in leases)])
    for count, lease in enumerate(leases, 1):
        gain += step * lease.seconds * lease.slot_count
        phase_gain = min(policy.PHASE_ROUND_COUNT * (overlaps[0] - overlaps[count]), max(gain, 0.0))
        if (net_gain := gain + phase_gain - rate * (lease.end_time - old_time)) > best_gain:
            best_gain, best_count = net_gain, count
            if net_gain > missing:
                break
    if best_count == 0:
        return []
    for lease in leases[:best_count]:
        free_slot_counts[lease.box] -= lease.slot_count
    users, end_time = {lease.job for lease in leases[:best_count]}, leases[best_count - 1].end_time
    jobs = [job for job in jobs if (job in users or job.is_delayed) and end_time > job.end_time]
    return [DelayRound(job.job.name, end_time) for job in jobs]


def _compute_extension_share(job: JobState, now: float) -> float:
    """Return the least share that an extension must give: no more than the last round's."""
    share = policy.CONTENDED_EXTENSION_SHARE if job.is_contended else policy.PROMISED_SHARE
    seconds = job.job.spec.round_seconds
    received, owed = job.ledger.get_window_totals(now, seconds)
    return min(share, received / owed) if owed and now > job.pending_since + seconds else share


def _compute_overlaps(
    jobs: list[JobState], peers: list[JobState], end_times: list[float]
) -> list[float]:
    """Estimate the slot-seconds a round that are idle if `jobs` seal at each of `end_times`.

    A job frees its slots before its seal, and a peer whose own seal is near cannot take them.
    """
    times, overlaps = np.array(end_times), np.zeros(len(end_times))
    total_count = sum(job.unit_slot_count for job in jobs + peers)
    fraction = sum(job.unit_slot_count for job in jobs) / total_count
    lease_seconds = min(job.lease_seconds for job in jobs)
    for peer in peers:
        period, offsets = peer.job.spec.round_seconds, times - peer.end_time
        distances = np.abs(offsets - period * np.round(offsets / period).clip(0))
        seconds = min(lease_seconds, peer.lease_seconds) / 2
        overlaps += fraction * peer.unit_slot_count * (seconds - distances).clip(0)
    return list(map(float, overlaps))


def _assign_idle_slots(
    jobs: list[JobState],
    synchronous_jobs: list[JobState],
    free_slot_counts: Counter[BoxState],
    step: int,
    now: float,
) -> list[LateLease]:
    """Return leases that fit the free slots together, by rising end_time."""
    leases, counts = [], Counter[JobState]()
    candidates = list[LateLease]()
    for job in jobs:
        if late_leases := _list_late_leases(job, free_slot_counts, step, now):
            limit = job.needed_box_fraction * policy.ESTIMATE_TOLERANCE
            scarcer = [other for other in synchronous_jobs if other.needed_box_fraction > limit]
            candidates += (
                x for x in late_leases if not any(_blocks_round(x, other) for other in scarcer)
            )
    for lease in sorted(candidates, key=attrgetter("end_time")):
        job = lease.job
        max_count = min(job.job.lease_limit, job.server_lease_count)
        has_free_slots = free_slot_counts[lease.box] >= lease.slot_count
        if has_free_slots and job.lease_count + counts[job] < max_count:
            free_slot_counts[lease.box] -= lease.slot_count
            counts[job] += step
            leases.append(lease)
    return leases


def _blocks_round(lease: LateLease, job: JobState) -> bool:
    """Return whether `lease` holds its slot until no lease of `job`'s next round can start."""
    last_start_time = job.finish_time + job.job.spec.round_seconds - job.lease_seconds
    is_behind = job.lag_seconds > policy.FLOOR_LAG_SECONDS
    return is_behind and lease.end_time > last_start_time and lease.box.group.offered[job.index] > 0


def _list_late_leases(
    job: JobState, boxes: Iterable[BoxState], step: int, now: float
) -> list[LateLease]:
    # In a round longer than a window, the first leases would not make up for the sparse last ones.
    max_time = job.open_time + min(MAX_ROUND_FACTOR * job.job.spec.round_seconds, WINDOW_SECONDS)
    leases = []
    for box in boxes:
        if seconds := _estimate_late_lease(box, job, now):
            end_time = now + seconds * policy.EXTENSION_MARGIN + job.commit_seconds
            slot_count = job.count_lease_slots(box.capacity)
            leases.append(LateLease(job, box, slot_count, seconds, end_time))
    if now + job.lease_seconds < job.finish_time:  # Its other boxes may yet suffice.
        used_count = len(job.job.contributors) + len(job.job.leases) + step * len(leases)
        left_seconds = (job.supply.box_count - used_count) * job.lease_seconds
        if left_seconds * job.supply.slots_per_lease > _count_missing_seconds(job, now):
            return []
    return [lease for lease in leases if lease.end_time <= max_time]


def _estimate_late_lease(box: BoxState, job: JobState, now: float) -> float | None:
    """Return the seconds of a lease that the box could start if only the round ended later."""
    if not box.is_available(job) or job.job.name in box.failures:
        return None
    if job.compute_units > box.box.free_compute_units + 1e-9 or not is_eligible(box, job):
        return None
    if not has_free_resources(box.box, job.resources):
        return None
    seconds = estimate_shared_seconds(box, job)
    return seconds if now + seconds * policy.TIME_MARGIN > job.finish_time else None

"""Preemption: the last resort for a job that will miss its share while it waits for leases to end.

A victim keeps its own floor in slots and in every window, and a beneficiary stops at its floor, so
no job that loses a lease can preempt because of it.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from lomara.core.commands import PreemptLease
from lomara.scheduling.estimates import estimate_lease_seconds
from lomara.scheduling.fleet import BoxState, Reservation, RunningLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.reservations import ReservationBook, find_fit_time
from lomara.scheduling.slicing import get_slot_count
from lomara.scheduling.suitability import Suitability

# A job waits for leases to end as long as its forecast share stays above this.
WAITING_SHARE = 0.93
MIN_WAIT_SECONDS = 20.0
# A victim's windows stay above this share after they lose the preempted device time.
VICTIM_SHARE = 0.915
# A preempted box waits this long for the revocation's confirmation and the new lease.
HANDOVER_SECONDS = 10.0


def plan_preemptions(
    job: JobState,
    boxes: Sequence[BoxState],
    sampled_fraction: float,
    suitability: Suitability,
    reservations: ReservationBook,
    now: float,
) -> Iterator[PreemptLease]:
    """Preempt the leases with the least work lost, on `boxes`: a sample of the job's boxes."""
    entitled = job.ledger.entitled_slot_count
    wanted = min(job.floor_slot_count, entitled * max(1.0, job.burst_factor))
    missing = wanted - job.ledger.slot_count
    if missing < 0.5 or job.job.demand != "train" or job.is_at_lease_limit():
        return
    _, share = job.ledger.compute_outlook(now, 1.0, entitled)
    affordable = max(0.0, share - WAITING_SHARE) * WINDOW_SECONDS * entitled
    wait_seconds = max(MIN_WAIT_SECONDS, 2 * affordable / missing)

    candidates: list[tuple[float, int, BoxState, list[RunningLease]]] = []
    for box in boxes:
        name = box.box.name
        if name in job.job.leases or name in job.job.contributors or job.job.name in box.failures:
            continue
        if not suitability.get_profile(box.group).offered[job.index]:
            continue
        uplink = job.declared_uplink or box.capacity.uplink_mbps
        last_start = job.finish_time - estimate_lease_seconds(box, job, uplink, 1.0) * 1.05
        if last_start < now + 1:
            continue
        if find_fit_time(box, job, now) <= min(now + wait_seconds, last_start):
            if box.reservation is None or box.reservation.job is job:
                missing -= get_slot_count(box, job) / sampled_fraction
        elif victims := _select_victims(box, job, now):
            lost = sum((now - item.lease.start_time) * item.lease.slot_count for item in victims)
            candidates.append((lost, box.index, box, victims))

    for _, _, box, victims in sorted(candidates):
        if missing < 0.5:
            return
        if _can_afford(victims, job, now):
            reservations.add(box, Reservation(job, now + HANDOVER_SECONDS, False))
            reservations.keep(box)
            missing -= get_slot_count(box, job)
            for victim in victims:
                yield PreemptLease(victim.lease.id)


def _select_victims(box: BoxState, job: JobState, now: float) -> list[RunningLease]:
    """Return the youngest leases above their floor whose removal lets `job` start now."""
    running = box.leases
    victims: list[RunningLease] = []
    try:
        box.leases = dict(running)
        for item in reversed(running.values()):
            if all(_is_above_entitlement(owner, slots) for owner, slots in item.charges):
                victims.append(item)
                del box.leases[item.lease.id]
                if find_fit_time(box, job, now) <= now:
                    return victims
        return []
    finally:
        box.leases = running


def _is_above_entitlement(job: JobState, lost_slot_count: float) -> bool:
    return job.is_pending and (
        job.ledger.slot_count - lost_slot_count >= VICTIM_SHARE * job.ledger.entitled_slot_count
        and job.ledger.slot_count - lost_slot_count >= 0.95 * job.floor_slot_count
    )


def _can_afford(victims: list[RunningLease], beneficiary: JobState, now: float) -> bool:
    losses: defaultdict[JobState, float] = defaultdict(float)
    for victim in victims:
        age = max(now - victim.lease.start_time, 1e-3)
        for owner, slot_count in victim.charges:
            losses[owner] += slot_count * age
            if not _is_above_entitlement(owner, slot_count):
                return False
            if owner.ledger.compute_surplus(now, VICTIM_SHARE, age) < losses[owner]:
                return False
    return True

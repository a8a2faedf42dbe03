"""Preemption: the last resort for a job that will miss its share while it waits for leases to end.

A job preempts leases that were granted before its entitlement rose, and losing a lease raises no
entitlement. A job at risk also preempts much cheaper leases, but only on a box that has had no
preemption for a whole window. Both preempt the leases of a stopped job, which gets no new ones.
So there are no loops. A victim's windows keep their share.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from statistics import median

import numpy as np

from lomara.core.commands import PreemptLease
from lomara.scheduling.demands import Demand, create_demand, find_start_time, list_slices
from lomara.scheduling.fleet import BoxState, Fleet, Reservation, RunningLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.placement import Placer
from lomara.scheduling.reservations import set_reservations
from lomara.scheduling.slicing import compute_least_uplink
from lomara.scheduling.suitability import Suitability

# A job waits for leases to end as long as its forecast share stays above this.
WAITING_SHARE = 0.95
MAX_BENEFICIARY_FILL = 0.9  # Of its entitlement.
MIN_WAIT_SECONDS = 4.0
# It waits at most this multiple of the age of the leases that it would preempt.
WAIT_PER_AGE = 2.0
# A job is at risk below this forecast share. Its price must be this multiple of its victims'.
RISK_SHARE = 0.92
RISK_PRICE_FACTOR = 8.0
RISK_REMAINING_SECONDS = 60.0  # It waits for a lease that ends sooner.
# A victim's windows stay above this share after they lose the preempted device time.
VICTIM_SHARE = 0.918
VICTIM_FILL = 0.95  # Of the slots of its floor.
# The period of a reservation for which leases were preempted.
HANDOVER_PERIOD = -1
HANDOVER_SECONDS = 2.0  # From a revocation until the next lease starts.
# One pass examines about this many boxes.
SAMPLE_SIZE = 1000
MIN_RETRY_SECONDS = 0.5
MAX_RETRY_SECONDS = 5.0
RETRY_FRACTION = 0.15


class Preemptor:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._generator = np.random.default_rng(0)

    def plan(self, placer: Placer, now: float) -> Iterator[PreemptLease]:
        """Serve the starving jobs that have waited longest, within SAMPLE_SIZE boxes."""
        jobs = [
            job
            for job in placer.jobs
            if job.is_starving
            and not job.obstacles
            and job.get_fill() < MAX_BENEFICIARY_FILL
            and (now < job.entitlement_rise_time + WINDOW_SECONDS or _is_at_risk(job))
        ]
        total_missing = sum(map(_count_missing_slots, jobs))
        budget = SAMPLE_SIZE
        for job in sorted(jobs, key=lambda job: job.next_preemption_time):
            missing = _count_missing_slots(job)
            if budget <= 0 or now < job.next_preemption_time:
                return
            if missing < 0.5 or job.job.demand != "train" or job.is_at_lease_limit():
                continue
            # The older the leases that it may preempt, the less a few seconds matter.
            delay = MIN_RETRY_SECONDS + RETRY_FRACTION * (now - job.entitlement_rise_time)
            job.next_preemption_time = now + min(delay, MAX_RETRY_SECONDS)
            groups = placer.suitability.list_groups(job, self._fleet)
            indices = self._fleet.list_online_indices(groups)
            sample = self._generator.choice(indices, min(len(indices), SAMPLE_SIZE), replace=False)
            budget -= len(sample)
            if boxes := [self._fleet.indexed_boxes[index] for index in sample.tolist()]:
                supply_weight = len(indices) / len(boxes) * missing / total_missing
                for decision in _plan_for_job(job, boxes, supply_weight, placer.suitability, now):
                    if len(sample) < len(indices):
                        job.next_preemption_time = now
                    yield decision


def _count_missing_slots(job: JobState) -> float:
    missing = (min(job.floor_fill, 1.0) - job.get_fill()) * job.ledger.entitled_slot_count
    return max(0.0, missing - job.reserved_slot_counts[HANDOVER_PERIOD])


def _plan_for_job(
    job: JobState,
    boxes: Sequence[BoxState],
    supply_weight: float,
    suitability: Suitability,
    now: float,
) -> Iterator[PreemptLease]:
    """Preempt the leases with the least work lost, on `boxes`: a sample of the job's boxes.

    Each slot in the sample that becomes free by itself stands for `supply_weight` slots of the job.
    """
    if not any(_is_victim(box, item, job, now) for box in boxes for item in box.leases.values()):
        return
    entitled = job.ledger.entitled_slot_count
    missing = _count_missing_slots(job)
    affordable = max(0.0, job.forecast_share - WAITING_SHARE) * job.window_seconds * entitled
    wait_seconds = max(MIN_WAIT_SECONDS, 2 * affordable / missing)

    # Right after a submission, the leases to preempt have done almost no work.
    wait_seconds = min(
        wait_seconds, max(MIN_WAIT_SECONDS, WAIT_PER_AGE * _get_victim_age(boxes, job, now))
    )

    candidates: list[tuple[float, int, BoxState, list[RunningLease]]] = []
    for box in boxes:
        if any(item.period == HANDOVER_PERIOD for item in box.reservations):
            continue
        profile = suitability.get_profile(box.group)
        fraction = suitability.get_uplink_fractions(box, profile)[job.index]
        demand = create_demand(box, job, fraction, False, now)
        if demand is None or demand.release_time > now:
            continue
        needed_uplink = compute_least_uplink(
            box, job, job.finish_time - now - HANDOVER_SECONDS, 1.0
        )
        if needed_uplink > min(job.declared_uplink or box.capacity.uplink_mbps, box.uplink_limit):
            continue
        demand.uplink_mbps = max(demand.uplink_mbps, needed_uplink)
        start_time = find_start_time(box, list_slices(box, now), demand, now)
        if start_time <= min(now + wait_seconds, job.finish_time - demand.seconds):
            missing -= job.count_slots(box.capacity) * supply_weight
        elif victims := _select_victims(box, demand, now):
            lost = sum((now - item.lease.start_time) * item.lease.slot_count for item in victims)
            candidates.append((lost, box.index, box, victims))

    # A job that cannot afford to lose a lease keeps its older ones too.
    exhausted_jobs: set[JobState] = set()
    for _, _, box, victims in sorted(candidates):
        if missing < 0.5:
            return
        is_exhausted = any(owner in exhausted_jobs for item in victims for owner, _ in item.charges)
        if is_exhausted or not all(_is_victim(box, item, job, now) for item in victims):
            continue
        if owner := _find_exhausted_job(victims, now):
            exhausted_jobs.add(owner)
        else:
            set_reservations(
                box, [Reservation(job, HANDOVER_PERIOD, job.count_slots(box.capacity))]
            )
            missing -= job.count_slots(box.capacity)
            box.preemption_time = now
            for victim in victims:
                yield PreemptLease(victim.lease.id)


def _get_victim_age(boxes: Sequence[BoxState], job: JobState, now: float) -> float:
    start_times = [item.lease.start_time for box in boxes for item in box.leases.values()]
    preemptible = [time for time in start_times if time < job.entitlement_rise_time]
    return now - median(preemptible) if preemptible else 0.0


def _select_victims(box: BoxState, demand: Demand, now: float) -> list[RunningLease]:
    """Return the youngest preemptible leases whose removal lets the demand start now."""
    slices = list_slices(box, now)
    victims = []
    for index, running in reversed(list(enumerate(box.leases.values()))):
        if _is_victim(box, running, demand.job, now):
            victims.append(running)
            del slices[index]
            if find_start_time(box, slices, demand, now) <= now:
                return victims
    return []


def _is_at_risk(job: JobState) -> bool:
    return job.forecast_share < RISK_SHARE


def _is_victim(box: BoxState, running: RunningLease, job: JobState, now: float) -> bool:
    """A lease that only holds the uplink of a free slot can start again on a smaller slice."""
    if not _is_preemptible(box, running, job, now):
        return False
    lacks_only_uplink = (
        job.count_slots(box.capacity) <= box.box.free_slot_count
        and job.compute_units <= box.box.free_compute_units
    )
    return all(
        (lacks_only_uplink and not owner.declared_uplink) or _can_spare_slots(owner, slot_count)
        for owner, slot_count in running.charges
    )


def _is_preemptible(box: BoxState, running: RunningLease, job: JobState, now: float) -> bool:
    if not any(owner.is_pending for owner, _ in running.charges):
        return running.lease.train
    return running.lease.start_time < job.entitlement_rise_time or (
        _is_at_risk(job)
        and running.end_time > now + RISK_REMAINING_SECONDS
        and now >= box.preemption_time + WINDOW_SECONDS
        and all(RISK_PRICE_FACTOR * owner.price < job.price for owner, _ in running.charges)
    )


def _can_spare_slots(job: JobState, lost_slot_count: float) -> bool:
    entitled = job.ledger.entitled_slot_count
    if entitled <= 0:
        return True
    # A synchronous job holds more than its share at the start of a round.
    slot_count = min(job.ledger.slot_count, job.get_fill() * entitled) - lost_slot_count
    return slot_count >= max(VICTIM_SHARE * entitled, VICTIM_FILL * job.floor_slot_count)


def _find_exhausted_job(victims: list[RunningLease], now: float) -> JobState | None:
    """Return a job that would lose its own share with these leases, if there is one."""
    losses: defaultdict[JobState, float] = defaultdict(float)
    for victim in victims:
        age = max(now - victim.lease.start_time, 1e-3)
        for owner, slot_count in victim.charges:
            losses[owner] += slot_count * age
            surplus = owner.ledger.compute_surplus(
                now, VICTIM_SHARE, age, is_closed=not owner.is_pending
            )
            if surplus < losses[owner]:
                return owner
    return None

"""The decision for one box: which leases run on it now, and with which slices."""

import math
from collections.abc import Mapping, Sequence
from operator import attrgetter

import numpy as np

from lomara.core.commands import ChangeSlices, ChangeWork, DelayRound, GrantLease, PreemptLease
from lomara.core.leases.resources import get_reserved_resources
from lomara.core.state import CAPACITY_TOLERANCE, ClusterState
from lomara.scheduling import policy
from lomara.scheduling.displacement import Displacement, get_value, is_excess
from lomara.scheduling.elastic import choose_granted_fraction
from lomara.scheduling.estimates import expire_estimates
from lomara.scheduling.evaluations import create_evaluation_offers
from lomara.scheduling.fleet import BoxState, HeldLease
from lomara.scheduling.idle_slots import keep_slot_idle
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lag import FLOOR_PRIORITY, update_priority
from lomara.scheduling.last_starts import add_last_start, is_last_start
from lomara.scheduling.packing import Packing, divide_uplink, keep_slices
from lomara.scheduling.preferences import Preferences
from lomara.scheduling.work import Work, compute_grant_deadline, create_offer, create_remainder

Decision = GrantLease | ChangeSlices | ChangeWork | PreemptLease | DelayRound

_SLACK = 1 + CAPACITY_TOLERANCE / 4
# An offer of a job that is under its floor is worth at least this.
_FLOOR_VALUE = FLOOR_PRIORITY / math.e


class Dispatcher:
    """Valid for one list of jobs."""

    def __init__(
        self, state: ClusterState, jobs: Sequence[JobState], all_jobs: Mapping[str, JobState]
    ) -> None:
        """`all_jobs` also has the finished ones, whose last versions may await evaluations."""
        self._state = state
        self._jobs = jobs
        self._all_jobs = all_jobs
        self._jobs_by_name = {job.job.name: job for job in jobs}
        self.preferences = Preferences(jobs)
        self._priorities = np.zeros(len(jobs))  # 0 for a job that takes no lease now.
        self._slow_priorities = np.zeros(len(jobs))  # The same, for a slow box.
        self._starving_values = np.zeros(len(jobs))  # FLOOR_PRIORITY for a starving job, else 0.
        self._compute_units = np.array([job.compute_units for job in jobs])
        self.upcoming_jobs: list[JobState] = []  # A box may keep a slot for their next versions.
        self.last_start_jobs: list[JobState] = []
        for index, job in enumerate(jobs):
            job.index, job.is_open = index, False

    def update_job(self, job: JobState, now: float) -> None:
        """Adopt a change in the job's leases, demand or target."""
        if job.index < 0:
            return
        update_priority(job, now)
        is_open = job.is_below_limits = job.job.demand == "train" and job.accepts_lease
        is_paced = job.lease_count + job.queued_lease_count >= job.paced_lease_count
        is_open = is_open and (not is_paced or job.is_round_late(now))
        if is_open and not job.is_open:
            job.search_count = -1
        job.is_open = is_open
        self._starving_values[job.index] = FLOOR_PRIORITY * (now >= job.starvation_time)
        self._priorities[job.index] = job.priority if is_open else 0.0
        self._slow_priorities[job.index] = job.priority * job.slow_box_weight if is_open else 0.0

    def remove_job(self, job: JobState) -> None:
        """Grant it no further lease. The other jobs keep their indexes."""
        self._priorities[job.index] = self._slow_priorities[job.index] = 0.0
        job.index, job.is_open, job.can_publish = -1, False, False
        self.upcoming_jobs = [other for other in self.upcoming_jobs if other is not job]

    def decide_successor(
        self, box: BoxState, ending: HeldLease, can_repeat: bool, end_time: float, now: float
    ) -> tuple[GrantLease, JobState] | None:
        """Return what `decide` would when `ending` ends at end_time, if that is just one grant.

        With can_repeat, the job of `ending` has a version that the box may train next.
        """
        wake_time = box.wake_time
        self._count_lease(ending, -1, now)
        decisions = self.decide(box, end_time, ending, ending.job if can_repeat else None)
        self._count_lease(ending, 1, now)
        box.wake_time = wake_time
        if len(decisions) == 1 and isinstance(grant := decisions[0], GrantLease):
            return grant, self._all_jobs[grant.job]
        return None

    def _count_lease(self, held: HeldLease, sign: int, now: float) -> None:
        for job, fraction in held.charges:
            search_count = job.search_count
            job.lease_count += sign
            job.queued_slot_count += sign * held.lease.slot_count * fraction
            self.update_job(job, now)
            job.search_count = search_count

    def decide(
        self,
        box: BoxState,
        now: float,
        ending: HeldLease | None = None,
        repeatable_job: JobState | None = None,
    ) -> list[Decision]:
        """Run the set of leases with the greatest value that lets every held lease finish."""
        if (empty := _get_capacity(box)) is None:
            return []
        if box.limit_expiry_time < now or box.speed_expiry_time < now or box.time_expiry_time < now:
            expire_estimates(box, now)
        packing, held, challengers = _pack_held_leases(box, empty, ending, now)
        if excess := [work for work in held if is_excess(work)]:
            return _revoke_leases(box, excess)
        evaluations, offers = list[Work](), list[Work]()
        if box.evaluation_jobs:
            evaluations = create_evaluation_offers(self._state, box, self._all_jobs, now)
        if box.group.lease_count:
            offers = self._add_offers(box, packing, evaluations, challengers, repeatable_job, now)
        else:
            for offer in reversed(evaluations):
                packing.add(offer)
        if challengers and ending:
            return []
        if challengers:
            displacement = Displacement(box, empty, packing, held, now)
            packing, revoked = displacement.choose(challengers, offers)
            if revoked:
                return _revoke_leases(box, revoked)
        for job in self.last_start_jobs:
            if is_last_start(box, job, now):
                packing = add_last_start(box, job, empty, packing, held, now)
        if offers:
            for job, time in self._list_awaited_jobs(box, now):
                is_lagging = job.projected_lag > policy.LAG_SCALE_SECONDS
                is_needed = is_lagging or not box.capacity.max_suspended_leases
                if is_needed and all(work in packing.works for work in held):
                    packing = keep_slot_idle(box, job, abs(time - now), empty, packing, now)
        works, uplink_mbps = packing.works, empty.uplink_mbps / _SLACK
        slices = divide_uplink(works, uplink_mbps)
        may_start = offers or (self.last_start_jobs and box.group.lease_count)
        if not box.capacity.max_suspended_leases and may_start:
            self._limit_fixed_slices(box, works, slices)
        return _create_decisions(box, works, held, keep_slices(works, slices, uplink_mbps), now)

    def _list_awaited_jobs(self, box: BoxState, now: float) -> list[tuple[JobState, float]]:
        """Return the jobs that the box can start after a receipt or a version, and when."""
        times = {}
        for lease in box.box.leases.values():
            job = None if lease.holding else self._jobs_by_name.get(lease.job)
            is_next = job and job.is_open and lease.model_id != job.job.leased_model_id
            if job and is_next and now < (time := box.upload_time + 2 * job.commit_seconds):
                times[job] = time
        for job in self.upcoming_jobs:
            times.setdefault(job, job.version_time)
        return list(times.items())

    def _add_offers(
        self,
        box: BoxState,
        packing: Packing,
        evaluations: list[Work],
        challengers: list[Work],
        repeatable_job: JobState | None,
        now: float,
    ) -> list[Work]:
        """Add offers by falling value to `packing`, or else to `challengers`. Return them all."""
        name, offers, challenger_budget = box.box.name, list[Work](), policy.MAX_CHALLENGER_COUNT
        # Once the box is full, an offer matters only if it can displace a lease.
        least = min(map(get_value, packing.works), default=math.inf)
        least = least if packing.slot_count or least < _FLOOR_VALUE else _FLOOR_VALUE
        is_slow = box.capacity.uplink_mbps < self._jobs[0].supply.slow_uplink_mbps
        values = (self._slow_priorities if is_slow else self._priorities) * box.group.preferences
        values *= self.preferences.get_factors(box, packing.works)[0]
        get_factors = self.preferences.placement.get_factors
        factors = get_factors(box.group, packing.slot_count, packing.compute_units)
        if packing.slot_count:
            values *= factors
        else:  # A starving job may displace a lease on any box.
            values = np.maximum(values * factors, np.minimum(values, self._starving_values))
        for evaluation in evaluations:
            if evaluation.job.index >= 0:
                values[evaluation.job.index] = 0.0
        offer: Work | None
        while True:
            value = values.item(index := int(values.argmax()))
            if evaluations and evaluations[-1].value >= value:
                offer = evaluations.pop()
            elif value <= (0.0 if packing.slot_count else least):
                return offers
            else:
                job, values[index] = self._jobs[index], 0.0
                is_used = name in job.job.contributors or (
                    name in job.job.leases and job is not repeatable_job
                )
                if is_used or not (offer := create_offer(box, job, now)):
                    continue
                offer.value = value
            offers.append(offer)
            if packing.add(offer):
                if packing.slot_count:
                    values /= factors
                    factors = get_factors(box.group, packing.slot_count, packing.compute_units)
                    values *= factors
            elif challenger_budget and not _is_outbid(offer, packing):
                challengers.append(offer)
                if not (challenger_budget := challenger_budget - 1):
                    least = math.inf
                    values *= self._compute_units <= packing.compute_units

    def _limit_fixed_slices(self, box: BoxState, works: list[Work], slices: list[float]) -> None:
        """A slice that can never change leaves uplink for the leases that will run beside it."""
        capacity, tolerance = box.capacity, policy.ESTIMATE_TOLERANCE
        mean_part = 1.0 if capacity.borrows_uplink else self.preferences.get_factors(box, ())[1]
        for index, work in enumerate(works):
            if work.part and work.slot_count < capacity.slot_count:
                fraction = work.part / (work.part + (box.group.lease_count - 1) * mean_part)
                # A task may yet be submitted, so a lease that runs alone takes only what helps.
                useful = work.megabits / (work.fixed_seconds * policy.SLICE_TOLERANCE + 1e-9)
                useful = max(useful, capacity.uplink_mbps / capacity.slot_count)
                limit = min(fraction * capacity.uplink_mbps * tolerance, useful)
                slices[index] = min(slices[index], max(limit, work.least_uplink * tolerance))


def _is_outbid(offer: Work, packing: Packing) -> bool:
    """Return whether the offer lacks memory or GPUs that only more valuable leases could free."""
    if packing.has_resources_for([offer]):
        return False
    return all(work.value >= offer.value for work in packing.works if any(work.resources))


def _revoke_leases(box: BoxState, works: list[Work]) -> list[Decision]:
    box.is_revoking = True
    return [PreemptLease(work.held.lease.id) for work in works if work.held]


def _get_capacity(box: BoxState) -> Packing | None:
    """Return what the box's revoked and queued leases leave, or None to await a release.

    The predecessor of a queued lease keeps its slice, so the decision omits it too.
    """
    capacity = box.capacity
    compute_units, uplink_mbps = capacity.compute_units * _SLACK, capacity.uplink_mbps * _SLACK
    empty = Packing(capacity.slot_count, compute_units, uplink_mbps, [])
    if capacity.memory_mb or capacity.gpus:
        empty.resources = capacity.resources
    queued_slot_count = 0
    for lease in box.box.leases.values():
        if lease.successor_id:
            successor = box.box.leases[lease.successor_id]
            queued_slot_count += max(lease.slot_count, successor.slot_count)
            empty.compute_units -= max(lease.compute_units, successor.compute_units)
            empty.uplink_mbps -= max(lease.uplink_mbps, successor.uplink_mbps)
            empty.reserve_resources(get_reserved_resources(box.box, lease))
        elif lease.id not in box.leases and lease.capacity_state in (
            "stopped",
            "stopped_suspended",
        ):
            if box.is_revoking or lease.suspended:
                box.is_revoking = True
                return None
            empty.slot_count -= lease.slot_count
            empty.compute_units -= lease.compute_units
            empty.uplink_mbps -= lease.uplink_mbps
            empty.reserve_resources(lease.resources)
    if queued_slot_count:  # A slice that is too large could otherwise pass along a chain forever.
        empty.slot_count -= queued_slot_count
        fraction = 1 - queued_slot_count / capacity.slot_count
        empty.uplink_mbps = min(empty.uplink_mbps, fraction * uplink_mbps)
    box.is_revoking = False
    return empty if empty.slot_count or not queued_slot_count else None


def _pack_held_leases(
    box: BoxState, empty: Packing, ending: HeldLease | None, now: float
) -> tuple[Packing, list[Work], list[Work]]:
    """Keep the running leases, and resume those that fit. Also return all, and the other ones."""
    running, suspended, waiting = list[Work](), list[Work](), []
    for held in box.leases.values():
        if held is ending or held.lease.successor_id:
            continue
        work = create_remainder(box, held, now)
        # Losing a lease raises its job's lag, the more so if a long one may then miss its deadline.
        seconds = max(policy.HORIZON_SECONDS, held.planned_seconds / 2) if held.uplink_mbps else 0.0
        lag = min(work.slot_count * seconds / held.job.unit_slot_count, policy.MAX_LAG_SECONDS)
        factor = policy.RUNNING_FACTOR * math.exp(lag / policy.LAG_SCALE_SECONDS)
        work.value = held.job.priority * factor
        (running if held.uplink_mbps else suspended).append(work)
    packing = empty.fill(running)
    if len(packing.works) < len(running):  # The estimates have changed, and one may be late.
        for work in running:
            work.least_uplink = work.held.uplink_mbps if work.held else 0.0
        # The state machine accepted these slices, so the part kept for queued leases yields.
        uplink_mbps = sum(work.least_uplink for work in running) + max(box.box.free_uplink_mbps, 0)
        empty.uplink_mbps = max(empty.uplink_mbps, uplink_mbps * _SLACK)
        packing = empty.fill(running)
    if suspended:
        for work in sorted(suspended, key=attrgetter("deadline")):
            if not packing.add(work):
                work.value /= math.sqrt(policy.RUNNING_FACTOR)
                waiting.append(work)
                packing.reserve_resources(work.resources)
    return packing, running + suspended, waiting


def _create_decisions(
    box: BoxState, works: list[Work], held: list[Work], slices: list[float], now: float
) -> list[Decision]:
    name, changes, decisions = box.box.name, {}, list[Decision]()
    box.wake_time = math.inf
    for work in held:
        if work not in works and work.held:
            # The leases before it may be overdue, so the box is decided again by then.
            box.wake_time = now + min(map(Work.estimate_seconds, works, slices), default=0.0)
            if work.held.uplink_mbps:
                changes[work.held.lease.id] = 0.0
    for work, uplink in zip(works, slices, strict=False):
        if work.held is None:
            size = (work.slot_count, work.compute_units or work.job.compute_units, uplink)
            deadline = compute_grant_deadline(box, work, uplink, now)
            work_fraction = choose_granted_fraction(box, work, uplink, now)
            grant = GrantLease(name, work.job.job.name, *size, deadline, work_fraction)
            grant.evaluation = work.evaluation
            decisions.append(grant)
        elif uplink != work.held.uplink_mbps:
            changes[work.held.lease.id] = uplink
    return [ChangeSlices(name, changes), *decisions] if changes else decisions

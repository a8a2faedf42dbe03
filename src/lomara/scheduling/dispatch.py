"""The decision for one box: which leases run on it now, and with which slices."""

import math
from collections.abc import Sequence
from operator import attrgetter

import numpy as np

from lomara.core.commands import ChangeSlices, GrantLease, PreemptLease
from lomara.core.state import CAPACITY_TOLERANCE
from lomara.scheduling import policy
from lomara.scheduling.displacement import Displacement, get_lease_lag, get_value
from lomara.scheduling.estimates import expire_estimates
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lag import update_priority
from lomara.scheduling.packing import Packing, divide_uplink, keep_slices
from lomara.scheduling.preferences import Preferences
from lomara.scheduling.work import Work, create_offer, create_remainder

Decision = GrantLease | ChangeSlices | PreemptLease

_SLACK = 1 + CAPACITY_TOLERANCE / 4
# An offer of a job that is under its floor is worth at least this.
_FLOOR_VALUE = math.exp(
    policy.FLOOR_LAG_SECONDS / policy.LAG_SCALE_SECONDS - policy.THROUGHPUT_PREFERENCE
)


class Dispatcher:
    """Valid for one list of jobs."""

    def __init__(self, jobs: Sequence[JobState]) -> None:
        self._jobs = jobs
        self.preferences = Preferences(jobs, 0.0)
        self._priorities = np.zeros(len(jobs))  # 0 for a job that takes no lease now.
        self._compute_units = np.array([job.compute_units for job in jobs])
        for index, job in enumerate(jobs):
            job.index, job.is_open = index, False

    def update_job(self, job: JobState, now: float) -> None:
        """Adopt a change in the job's leases, demand or target."""
        if job.index < 0:
            return
        update_priority(job, now)
        count, core = job.lease_count, job.job
        is_open = (
            (count < job.paced_lease_count or job.is_round_late(now))
            and core.demand != "none"
            and not job.is_deferred
            and count < job.server_lease_count
            and count < (core.spec.max_leases or math.inf)
        )
        if is_open and not job.is_open:
            job.search_count = -1
        job.is_open = is_open
        self._priorities[job.index] = job.priority if is_open else 0.0

    def decide(self, box: BoxState, now: float) -> list[Decision]:
        """Run the set of leases with the greatest value that lets every held lease finish."""
        if (empty := _get_capacity(box)) is None:
            return []
        if box.limit_expiry_time < now or box.speed_expiry_time < now:
            expire_estimates(box, now)
        packing, held, challengers = _pack_held_leases(box, empty, now)
        offers = self._add_offers(box, packing, challengers, now) if box.group.lease_count else []
        if challengers:
            packing, revoked = Displacement(box, empty, packing, held, now).choose(
                challengers, offers
            )
            if revoked:
                box.is_revoking = True
                return [PreemptLease(work.held.lease.id) for work in revoked if work.held]
        works, uplink_mbps = packing.works, empty.uplink_mbps / _SLACK
        slices = divide_uplink(works, uplink_mbps)
        if not box.capacity.max_suspended_leases and offers:
            slices = self._limit_fixed_slices(box, works, slices)
        return _create_decisions(box, works, held, keep_slices(works, slices, uplink_mbps), now)

    def _add_offers(
        self, box: BoxState, packing: Packing, challengers: list[Work], now: float
    ) -> list[Work]:
        """Add offers by falling value to `packing`, or else to `challengers`. Return them all."""
        name, offers, challenger_count = box.box.name, [], 0
        # Once the box is full, an offer matters only if it can displace a lease.
        least_value = min([_FLOOR_VALUE, *map(get_value, packing.works)])
        values = self._priorities * box.group.offered
        values *= self.preferences.get_factors(box, packing.works)[0]
        while (value := values.item(index := int(values.argmax()))) > (
            0 if packing.slot_count else least_value
        ):
            job, values[index] = self._jobs[index], 0.0
            core = job.job
            if (
                name in core.contributors
                or name in core.leases
                or not (offer := create_offer(box, job, now))
            ):
                continue
            offer.value = value
            offers.append(offer)
            if not packing.add(offer) and challenger_count < policy.MAX_CHALLENGER_COUNT:
                challengers.append(offer)
                if (challenger_count := challenger_count + 1) == policy.MAX_CHALLENGER_COUNT:
                    values *= self._compute_units <= packing.compute_units * (
                        packing.slot_count > 0
                    )
        return offers

    def _limit_fixed_slices(
        self, box: BoxState, works: list[Work], slices: list[float]
    ) -> list[float]:
        """A slice that can never change leaves uplink for the leases that will run beside it."""
        capacity, other_count = box.capacity, box.group.lease_count - 1
        mean_part = 1.0 if capacity.borrows_uplink else self.preferences.get_factors(box, ())[1]
        for index, work in enumerate(works):
            if work.part and work.slot_count < capacity.slot_count:
                limit = (
                    capacity.uplink_mbps
                    * work.part
                    / (work.part + other_count * mean_part)
                    * policy.ESTIMATE_TOLERANCE
                )
                # A task may yet be submitted, so a lease that runs alone takes only what helps.
                useful = work.megabits / (work.fixed_seconds * policy.SLICE_TOLERANCE + 1e-9)
                limit = min(limit, max(useful, capacity.uplink_mbps / capacity.slot_count))
                limit = max(limit, work.least_uplink * policy.ESTIMATE_TOLERANCE)
                slices[index] = min(slices[index], limit)
        return slices


def _get_capacity(box: BoxState) -> Packing | None:
    """Return what the box's revoked leases leave, or None if the decision awaits their release."""
    capacity = box.capacity
    empty = Packing(
        capacity.slot_count, capacity.compute_units * _SLACK, capacity.uplink_mbps * _SLACK, []
    )
    for lease in box.box.leases.values():
        if lease.holding and lease.id not in box.leases:
            if box.is_revoking or lease.suspended:
                box.is_revoking = True
                return None
            empty.slot_count -= lease.slot_count
            empty.compute_units -= lease.compute_units
            empty.uplink_mbps -= lease.uplink_mbps
    box.is_revoking = False
    return empty


def _pack_held_leases(
    box: BoxState, empty: Packing, now: float
) -> tuple[Packing, list[Work], list[Work]]:
    """Keep the running leases, and resume those that fit. Also return all, and the other ones."""
    running, suspended, waiting = list[Work](), list[Work](), []
    for held in box.leases.values():
        work = create_remainder(box, held, now)
        lag = min(get_lease_lag(work), policy.MAX_LAG_SECONDS)
        work.value = (
            held.job.priority * policy.RUNNING_FACTOR * math.exp(lag / policy.LAG_SCALE_SECONDS)
        )
        (running if held.uplink_mbps else suspended).append(work)
    packing = empty.fill(running)
    if len(packing.works) < len(running):  # The estimates have changed, and one may be late.
        for work in running:
            work.least_uplink = work.held.uplink_mbps if work.held else 0.0
        packing = empty.fill(running)
    for work in sorted(suspended, key=attrgetter("deadline")) if suspended else ():
        if not packing.add(work):
            work.value /= math.sqrt(policy.RUNNING_FACTOR)
            waiting.append(work)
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
            job = work.job
            decisions.append(
                GrantLease(
                    name,
                    job.job.name,
                    work.slot_count,
                    job.compute_units,
                    uplink,
                    work.deadline,
                    work.work_fraction,
                )
            )
        elif uplink != work.held.uplink_mbps:
            changes[work.held.lease.id] = uplink
    return [ChangeSlices(name, changes), *decisions] if changes else decisions

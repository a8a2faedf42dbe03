"""The choice of a job for a box's free capacity."""

import math
from collections.abc import Sequence
from itertools import chain

import numpy as np

from lomara.core.commands import GrantLease
from lomara.scheduling.arbiter import Arbiter
from lomara.scheduling.fleet import BoxGroup, BoxState
from lomara.scheduling.jobs import TARGET_SLOPE, JobState
from lomara.scheduling.lookahead import list_demands
from lomara.scheduling.reservations import ReservationBook
from lomara.scheduling.slicing import size_lease
from lomara.scheduling.suitability import GroupProfile, Suitability
from lomara.scheduling.targets import compare_jobs

# A box is no longer idle when less than this fraction of its uplink is free.
MIN_FREE_UPLINK_FRACTION = 1e-6
# A job that cannot start on a box may reserve it if its cost is below NEEDY_COST, and COST_GAP
# below that of the job that would take the box.
NEEDY_COST = TARGET_SLOPE - 0.5
COST_GAP = 1.5


def has_free_capacity(box: BoxState) -> bool:
    free = box.box
    return (
        free.free_slot_count > 0
        and free.free_uplink_mbps > MIN_FREE_UPLINK_FRACTION * box.capacity.uplink_mbps
        and box.is_online
    )


class Placer:
    """Valid for one list of jobs. A job's cost on a box is its own cost plus its unsuitability."""

    def __init__(self, jobs: Sequence[JobState], reservations: ReservationBook) -> None:
        self.jobs = jobs
        self.suitability = Suitability(jobs)
        self.reserving_jobs: list[JobState] = []  # The neediest first.
        self._lookahead_jobs: list[JobState] = []
        self.exclusions: Sequence[tuple[JobState, float]] = ()  # Of the last chosen lease.
        self._contested_groups: dict[BoxGroup, bool] = {}  # Whether either list has a job there.
        self._is_filling = False
        self._reservations = reservations
        self._costs = np.full(len(jobs), math.inf)
        for index, job in enumerate(jobs):
            job.index, job.is_open = index, False

    def update_job(self, job: JobState, now: float) -> None:
        """Adopt a change in the job's leases, demand or targets."""
        if job.index < 0:
            return
        is_open = (
            (len(job.leases) < job.paced_lease_count or job.is_round_late(now))
            and job.job.demand != "none"
            and not job.is_deferred
            and not job.is_at_lease_limit()
        )
        if is_open != job.is_open:
            job.is_open = is_open
            job.needs_scan = True
        self._costs[job.index] = job.cost = job.get_cost() if is_open else math.inf

    def rank_jobs(self, online_count: int, is_filling: bool, now: float) -> None:
        """List the jobs that decisions must consider beyond the cost of the next lease."""
        jobs = [job for job in self.jobs if job.ledger.entitled_slot_count and not job.obstacles]
        compare_jobs(jobs, online_count)
        self._is_filling = is_filling
        self._contested_groups.clear()
        self._lookahead_jobs = sorted(
            (job for job in jobs if job.lookahead_end_time > now),
            key=JobState.get_reach_price,
            reverse=True,
        )
        self.reserving_jobs = sorted(
            (job for job in jobs if job.is_starving or _is_limited(job)),
            key=JobState.get_slot_price,
            reverse=True,
        )

    def choose_lease(self, box: BoxState, now: float) -> GrantLease | None:
        """Return the next lease for a box that has free capacity. May reserve the box."""
        self.exclusions = ()
        profile = self.suitability.get_profile(box.group)
        if profile.job_count == 0:
            return None
        box.expire_uplink_limit(now)
        fractions = self.suitability.get_uplink_fractions(box, profile)
        arbiter = None
        if box.reservation is not None and (
            grant := self._size_reserved_lease(box, profile, fractions, now)
        ):
            job = box.reservation.job
            arbiter = self._create_arbiter(box, profile, fractions, now)
            arbiter.add_reservation([], grant, job)
            if arbiter.consider(grant, job):
                grant, self.exclusions = arbiter.decide()
                return grant

        costs = self.suitability.get_costs(box, profile)
        costs += self._costs
        jobs, name, offered = self.jobs, box.box.name, profile.offered
        skipped_jobs = []  # Under their floor and ahead of the lease, but unable to start now.
        for index in costs.argsort().tolist():
            job = jobs[index]
            if not (job.is_open and offered[index]):
                break
            core, grant = job.job, None
            if name not in core.contributors and name not in core.leases:
                grant = size_lease(box, job, profile, fractions[index], now)
            if grant is None:
                if (
                    job.cost < NEEDY_COST
                    and not job.obstacles
                    and core.leases.get(name) not in box.leases
                ):
                    skipped_jobs.append(job)
                continue
            if arbiter is None:
                cost_limit = -math.inf if self._is_filling else job.cost - COST_GAP
                skipped_jobs = [other for other in skipped_jobs if other.cost < cost_limit]
                if not (skipped_jobs or box.reservation or self._is_contested(box.group, offered)):
                    return grant
                arbiter = self._create_arbiter(box, profile, fractions, now)
                others = (other for other in self.reserving_jobs if other not in skipped_jobs)
                arbiter.add_reservation(chain(skipped_jobs, others), grant, job)
            if arbiter.consider(grant, job):
                break
        if arbiter is None:
            return None
        grant, self.exclusions = arbiter.decide()
        return grant

    def can_start(self, box: BoxState, job: JobState, now: float) -> bool:
        profile = self.suitability.get_profile(box.group)
        if not profile.offered[job.index] or box.box.name in job.job.leases:
            return False
        box.expire_uplink_limit(now)
        fraction = self.suitability.get_uplink_fractions(box, profile)[job.index]
        return size_lease(box, job, profile, fraction, now) is not None

    def _is_contested(self, group: BoxGroup, offered: list[bool]) -> bool:
        is_contested = self._contested_groups.get(group)
        if is_contested is None:
            contenders = chain(self._lookahead_jobs, self.reserving_jobs)
            is_contested = any(offered[job.index] for job in contenders)
            self._contested_groups[group] = is_contested
        return is_contested

    def _create_arbiter(
        self, box: BoxState, profile: GroupProfile, fractions: list[float], now: float
    ) -> Arbiter:
        demands = list_demands(box, self._lookahead_jobs, profile.offered, fractions, now)
        return Arbiter(box, demands, self._reservations, profile, fractions, now)

    def _size_reserved_lease(
        self, box: BoxState, profile: GroupProfile, fractions: list[float], now: float
    ) -> GrantLease | None:
        """Return the lease of the box's reserved job, if it can start now."""
        assert box.reservation is not None
        job = box.reservation.job
        name, core = box.box.name, job.job
        if job.index < 0 or not profile.offered[job.index]:
            self._reservations.remove(box)
            return None
        if core.demand == "none" or job.is_deferred or job.is_at_lease_limit():
            return None
        if name in core.contributors or name in core.leases:
            return None
        return size_lease(box, job, profile, fractions[job.index], now)


def _is_limited(job: JobState) -> bool:
    """Return whether max_leases leaves the job no way to make up for a wait."""
    limit = job.job.spec.max_leases
    return limit is not None and job.floor_slot_count >= 0.9 * limit * job.supply.slots_per_lease

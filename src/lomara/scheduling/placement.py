"""The choice of a job for a box's free capacity."""

import math
from collections.abc import Sequence

import numpy as np

from lomara.core.commands import GrantLease
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState
from lomara.scheduling.reservations import ReservationBook, is_backfill, propose_reservation
from lomara.scheduling.slicing import size_lease
from lomara.scheduling.suitability import GroupProfile, Suitability

# A box is no longer idle when less than this fraction of its uplink is free.
MIN_FREE_UPLINK_FRACTION = 1e-6
# A job ignores the reservation of a job whose forecast share is this much higher than its own.
OVERRIDE_MARGIN = 0.02
# Each decision considers reservations for at most this many jobs, the neediest first.
MAX_PROPOSAL_COUNT = 3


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
        self.protected_jobs: list[JobState] = []  # Those that may reserve, the neediest first.
        self._reservations = reservations
        self._costs = np.full(len(jobs), math.inf)
        self._open_count = 0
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
            self._open_count += 1 if is_open else -1
        self._costs[job.index] = job.get_cost() if is_open else math.inf

    def choose_lease(self, box: BoxState, now: float) -> GrantLease | None:
        """Return the next lease for a box that has free capacity. May reserve the box."""
        profile = self.suitability.get_profile(box.group)
        if profile.job_count == 0:
            return None
        if box.uplink_limit_expiry < now:
            box.uplink_limit = math.inf
        fractions = self.suitability.get_uplink_fractions(box, profile)
        if box.reservation is not None and (grant := self._honor(box, profile, fractions, now)):
            return grant

        costs = self.suitability.get_costs(box, profile)
        costs += self._costs
        jobs, name, offered = self.jobs, box.box.name, profile.offered
        for index in costs.argsort().tolist():
            job = jobs[index]
            if not (job.is_open and offered[index]):
                break
            if name in job.job.contributors or name in job.job.leases:
                continue
            grant = size_lease(box, job, profile, fractions[index], now)
            if grant is None:
                continue
            if self.protected_jobs and box.reservation is None:
                self._reserve(box, profile, grant, job, now)
                if box.reservation and (reserved := self._honor(box, profile, fractions, now)):
                    return reserved
            if box.reservation is None or is_backfill(box, grant, job, now):
                return grant
            if _outranks(job, box.reservation.job):
                self._reservations.remove(box)
                return grant
        return None

    def _honor(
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

    def _reserve(
        self, box: BoxState, profile: GroupProfile, grant: GrantLease, job: JobState, now: float
    ) -> None:
        """Reserve the box for the neediest job that the lease of `job` would lock out."""
        proposal_count = 0
        for other in self.protected_jobs:
            if other is job or not profile.offered[other.index]:
                continue
            if proposal_count == MAX_PROPOSAL_COUNT or _outranks(job, other):
                return
            proposal_count += 1
            if reservation := propose_reservation(box, other, now):
                self._reservations.add(box, reservation)
                if not is_backfill(box, grant, job, now):
                    self._reservations.keep(box)
                    return
                self._reservations.remove(box)


def _outranks(job: JobState, other: JobState) -> bool:
    return job.forecast_share < min(other.forecast_share, 0.95) - OVERRIDE_MARGIN

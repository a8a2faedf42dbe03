"""The choice among leases for a box on which other jobs depend."""

from collections.abc import Iterable, Sequence
from itertools import islice

from lomara.core.commands import GrantLease
from lomara.scheduling.estimates import estimate_lease_seconds
from lomara.scheduling.fleet import BoxState, Reservation
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lookahead import (
    Demand,
    Slice,
    compute_crowding_losses,
    compute_losses,
    create_demand,
    find_start_time,
    list_slices,
)
from lomara.scheduling.reservations import ReservationBook, propose_reservation
from lomara.scheduling.suitability import GroupProfile

# Each decision considers a reservation for at most this many jobs, and this many leases.
MAX_PROPOSAL_COUNT = 3
MAX_CANDIDATE_COUNT = 6
# The first lease whose harm is at most this fraction of its own worth is granted.
HARMLESS_FRACTION = 0.3
# A box that is kept idle is examined again after at most this long, since prices change.
MAX_WAIT_SECONDS = 20.0
# A job must be this far behind the others to drain a box on which it would strand slots.
STRANDING_DEFICIT = 0.03


class Arbiter:
    """Weighs each candidate's worth against the device time that it takes from other jobs.

    Both are priced by their effect on the least share, so a conflict that cannot be resolved is
    borne by the jobs that can best afford it.
    """

    def __init__(
        self,
        box: BoxState,
        demands: list[Demand],
        book: ReservationBook,
        profile: GroupProfile,
        uplink_fractions: list[float],
        now: float,
    ) -> None:
        self._box = box
        self._book = book
        self._profile = profile
        self._uplink_fractions = uplink_fractions
        self._now = now
        self._slices = list_slices(box, now)
        self._demands = demands
        self._base_losses: list[float] | None = None
        self._reservation: tuple[Reservation, Demand] | None = None
        self._blocking_jobs: set[str] = set()  # Candidates that would break the reservation.
        self._candidate_count = 0
        self._best_gain = 0.0
        self._best: tuple[GrantLease | None, Sequence[tuple[JobState, float]]] = (None, ())

    def add_reservation(self, jobs: Iterable[JobState], grant: GrantLease, rival: JobState) -> None:
        """Adopt the box's reservation, or the first that one of `jobs` proposes against `grant`."""
        box, now, reserved = self._box, self._now, self._box.reservation
        # A lease beyond its job's target is worth little, and the longer it is the more it blocks.
        surplus_seconds = 0.0
        if rival.ledger.slot_count >= rival.target_slot_count:
            surplus_seconds = estimate_lease_seconds(box, rival, grant.uplink_mbps, 1.0)
        proposers = (job for job in jobs if job is not rival and self._may_reserve(job))
        for job in [reserved.job] if reserved else islice(proposers, MAX_PROPOSAL_COUNT):
            demand = create_demand(box, job, self._uplink_fractions[job.index], now)
            if demand and (
                reservation := reserved
                or propose_reservation(box, self._slices, demand, surplus_seconds, now)
            ):
                demand.last_start_time = reservation.start_by
                self._reservation = (reservation, demand)
                return

    def consider(self, grant: GrantLease, job: JobState) -> bool:
        """Weigh one candidate, in order of cost. Return whether the search is over."""
        seconds = estimate_lease_seconds(self._box, job, grant.uplink_mbps, grant.work_fraction)
        box, demands, now = self._box, self._demands, self._now
        slices = [
            *self._slices,
            (now + seconds, now, grant.slot_count, grant.compute_units, grant.uplink_mbps),
        ]
        worth = job.get_slot_price(seconds) * seconds * grant.slot_count
        harm = self._weigh_reservation(slices, job) if self._reservation else 0.0
        exclusions = []
        if demands:
            losses = compute_losses(box, slices, demands, job)
            if any(losses):
                if self._base_losses is None:
                    self._base_losses = compute_losses(box, self._slices, demands, None)
                losses = [loss - base for loss, base in zip(losses, self._base_losses, strict=True)]
            is_demand = any(demand.job is job for demand in demands)
            crowding = compute_crowding_losses(box, demands, job, grant.slot_count, seconds, now)
            for demand, loss, crowding_loss in zip(demands, losses, crowding, strict=True):
                other = demand.job
                if other is job:
                    continue
                # Jobs with demands take turns, unless one outlasts another's round.
                if not is_demand or seconds > other.job.spec.round_seconds:
                    loss = max(loss, crowding_loss)
                if loss > 0:
                    harm += loss * other.get_reach_price(seconds)
                    exclusions.append((other, min(loss / seconds, self._get_unexcluded(demand))))
        is_harmless = harm <= HARMLESS_FRACTION * worth
        if worth - harm > self._best_gain or (is_harmless and self._best[0] is None):
            self._best_gain, self._best = worth - harm, (grant, exclusions)
        elif self._reservation and self._reservation[0].job is job:
            self._book.remove(box)
            self._reservation = None
        self._candidate_count += 1
        return is_harmless or self._candidate_count == MAX_CANDIDATE_COUNT

    def decide(self) -> tuple[GrantLease | None, Sequence[tuple[JobState, float]]]:
        """Return the best lease, or None to wait, and the slots that it keeps from each job."""
        box, now, (grant, _) = self._box, self._now, self._best
        if self._reservation is not None:
            reservation, _ = self._reservation
            if grant is not None and grant.job in self._blocking_jobs:
                self._book.remove(box)
            elif self._blocking_jobs and box.reservation is None:
                self._book.add(box, reservation)
        if grant is None and box.wake_time <= now:
            box.wake_time = now + MAX_WAIT_SECONDS
            self._book.wake_at(box, box.wake_time)
        return self._best

    def _may_reserve(self, job: JobState) -> bool:
        profile = self._profile
        spare_units = self._box.capacity.compute_units - job.compute_units
        is_wasteful = 0 < spare_units < profile.least_compute_units * (profile.lane_count - 1)
        return profile.offered[job.index] and (
            not is_wasteful or job.relative_deficit > STRANDING_DEFICIT
        )

    def _get_unexcluded(self, demand: Demand) -> float:
        """Return the mean slots that the box could still give the demand's job."""
        job = demand.job
        slot_count = min(1.0, demand.seconds / job.job.spec.round_seconds) * demand.slot_count
        for running in self._box.leases.values():
            slot_count -= sum(excluded for other, excluded in running.exclusions if other is job)
        return max(0.0, slot_count)

    def _weigh_reservation(self, slices: list[Slice], job: JobState) -> float:
        assert self._reservation is not None
        reservation, demand = self._reservation
        if reservation.job is job:
            return 0.0
        start_time = find_start_time(self._box, slices, demand)
        if start_time <= reservation.start_by:
            return 0.0
        if start_time <= find_start_time(self._box, self._slices, demand):
            return 0.0
        self._blocking_jobs.add(job.job.name)
        seconds = max(demand.seconds, slices[-1][0] - self._now)
        return reservation.job.get_slot_price(seconds) * seconds * demand.slot_count

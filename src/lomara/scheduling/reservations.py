"""Reservations with backfill: a box grants nothing that would lock out a job that needs it."""

import heapq
import math
from collections.abc import Iterator

from lomara.core.commands import GrantLease
from lomara.core.state import CAPACITY_TOLERANCE
from lomara.scheduling.estimates import estimate_lease_seconds
from lomara.scheduling.fleet import BoxState, Reservation
from lomara.scheduling.jobs import JobState
from lomara.scheduling.slicing import (
    LANE_RESERVE,
    MEASURED_SPEED_MARGIN,
    compute_least_uplink,
    get_slot_count,
)

# A backfilled lease may delay the reserved job by this fraction of that job's lease.
BACKFILL_SLACK = 0.15
# A reservation that was not used lapses this long after its time.
EXPIRY_SECONDS = 5.0


def _get_needed_uplink(box: BoxState, job: JobState) -> float:
    if job.declared_uplink:
        return job.declared_uplink
    seconds = job.requirements.time_limit - job.commit_margin
    least = compute_least_uplink(box, job, seconds, MEASURED_SPEED_MARGIN)
    if least > box.uplink_limit:
        return math.inf
    return max(least, LANE_RESERVE * box.capacity.uplink_mbps / box.capacity.slot_count)


def find_fit_time(
    box: BoxState, job: JobState, now: float, extra: tuple[float, GrantLease] | None = None
) -> float:
    """Return when enough of the box's leases will have ended for `job`, or infinity if never.

    `extra` is a proposed lease with its end time.
    """
    capacity, slack = box.capacity, 1 + CAPACITY_TOLERANCE
    slots = capacity.slot_count - get_slot_count(box, job)
    compute = capacity.compute_units * slack - job.compute_units
    uplink = capacity.uplink_mbps * slack - _get_needed_uplink(box, job)
    if compute < 0 or uplink < 0:
        return math.inf
    slices = [
        (item.end_time, item.lease.slot_count, item.lease.compute_units, item.lease.uplink_mbps)
        for item in box.leases.values()
    ]
    if extra:
        end_time, grant = extra
        slices.append((end_time, grant.slot_count, grant.compute_units, grant.uplink_mbps))
    for end_time, slot_count, compute_units, uplink_mbps in sorted(slices, reverse=True):
        slots, compute, uplink = slots - slot_count, compute - compute_units, uplink - uplink_mbps
        if slots < 0 or compute < 0 or uplink < 0:
            return max(now, end_time)
    return now


def propose_reservation(box: BoxState, job: JobState, now: float) -> Reservation | None:
    """Return the reservation that `job` would make on the box, if the idle time is acceptable."""
    name, core = box.box.name, job.job
    if name in core.leases or job.is_deferred or core.name in box.failures:
        return None
    fit_time = find_fit_time(box, job, now)
    if fit_time - now > job.wait_limit:
        return None
    # Once the box's other leases have ended, the job can have most of the uplink.
    uplink = job.declared_uplink or box.capacity.uplink_mbps
    seconds = estimate_lease_seconds(box, job, uplink, 1.0) * MEASURED_SPEED_MARGIN
    slack = BACKFILL_SLACK * seconds

    last_start = min(job.finish_time - seconds, math.inf if core.demand == "train" else -math.inf)
    if name not in core.contributors and fit_time <= last_start:
        slot_count = job.ledger.slot_count + job.reserved_count * job.supply.slots_per_lease
        if job.is_starving and slot_count < job.floor_slot_count and not job.is_at_lease_limit():
            return Reservation(job, min(last_start, fit_time + slack), False)
        start_by = min(last_start, job.next_version_time - job.commit_margin)
        if job.next_version_quota > 0 and fit_time <= start_by:
            is_needed = slot_count < job.floor_slot_count or job.needs_every_box
            return Reservation(job, start_by, False) if is_needed else None

    spec = core.spec
    window = min(spec.round_seconds, job.requirements.time_limit - seconds) - job.commit_margin
    if (
        job.next_version_reserved_count < job.next_version_quota
        and max(fit_time, now) <= job.next_version_time + window
        and job.next_version_time - now <= job.wait_limit
        and window > 0
    ):
        return Reservation(job, job.next_version_time + window, True)
    return None


def is_backfill(box: BoxState, grant: GrantLease, job: JobState, now: float) -> bool:
    """Return whether the lease of `job` leaves the box's reserved job able to start in time."""
    reservation = box.reservation
    assert reservation is not None
    seconds = estimate_lease_seconds(box, job, grant.uplink_mbps, grant.work_fraction)
    fit_time = find_fit_time(box, reservation.job, now, (now + seconds, grant))
    return fit_time <= max(reservation.start_by, find_fit_time(box, reservation.job, now))


class ReservationBook:
    """Keeps the jobs' counts of reservations, and finds those that have lapsed."""

    def __init__(self) -> None:
        self._expiries: list[tuple[float, int, BoxState]] = []

    def add(self, box: BoxState, reservation: Reservation) -> None:
        self.remove(box)
        box.reservation = reservation
        _count(reservation, 1)

    def keep(self, box: BoxState) -> None:
        """Schedule the expiry of a reservation that outlasts the decision that made it."""
        assert box.reservation is not None
        heapq.heappush(self._expiries, (box.reservation.start_by + EXPIRY_SECONDS, box.index, box))

    def remove(self, box: BoxState) -> None:
        if box.reservation is not None:
            _count(box.reservation, -1)
            box.reservation = None

    def take_expired(self, now: float) -> Iterator[BoxState]:
        while self._expiries and self._expiries[0][0] <= now:
            box = heapq.heappop(self._expiries)[2]
            if box.reservation and box.reservation.start_by + EXPIRY_SECONDS <= now:
                self.remove(box)
                yield box


def _count(reservation: Reservation, increment: int) -> None:
    if reservation.is_for_next_version:
        reservation.job.next_version_reserved_count += increment
    else:
        reservation.job.reserved_count += increment

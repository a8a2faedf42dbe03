"""Reservations with backfill: a box drains for a job whose lease does not fit beside the others."""

import heapq
import math
from collections.abc import Iterator

from lomara.scheduling.fleet import BoxState, Reservation
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lookahead import Demand, Slice, find_start_time

# A backfilled lease may delay the reserved job by this fraction of that job's lease.
BACKFILL_SLACK = 0.1
# A reservation that was not used lapses this long after its time.
EXPIRY_SECONDS = 5.0
# A box drains for at most this fraction of the reserved lease, and more for each unit of share
# that the job lacks. So the boxes that drain soonest are reserved first.
BASE_WAIT_FRACTION = 0.15
WAIT_FRACTION_PER_DEFICIT = 8.0
# It also drains for this fraction of a competing lease that would exceed its own job's target.
SURPLUS_WAIT_FRACTION = 0.3
# A job counts on this part of the slots that become free in its start window, and on e times less
# for each such deficit.
TURNOVER_FRACTION = 0.7
TURNOVER_DEFICIT_SCALE = 0.1
# A job at its max_leases reserves boxes for the leases that follow, if it has at most this many.
MAX_PIPELINED_LEASE_COUNT = 32


def propose_reservation(
    box: BoxState, slices: list[Slice], demand: Demand, surplus_seconds: float, now: float
) -> Reservation | None:
    """Return a reservation if the job lacks slots and the box can drain for it soon enough.

    `surplus_seconds` is the length of the competing lease if its job is above its target, else 0.
    """
    job = demand.job
    limit = job.job.spec.max_leases
    excess_count = len(job.leases) + job.reserved_count - limit if limit else -1
    if excess_count >= 0:
        if not excess_count < len(job.leases) <= MAX_PIPELINED_LEASE_COUNT:
            return None
        end_times = sorted(running.end_time for running in job.leases.values())
        demand.release_time = max(demand.release_time, end_times[excess_count])
    elif _count_expected_slots(job, demand, now) + 0.5 >= job.floor_slot_count:
        return None
    start_time = find_start_time(box, slices, demand)
    wait_fraction = BASE_WAIT_FRACTION + WAIT_FRACTION_PER_DEFICIT * job.relative_deficit
    if start_time - now > max(
        wait_fraction * demand.seconds, SURPLUS_WAIT_FRACTION * surplus_seconds
    ):
        return None
    is_this_version = demand.release_time <= job.next_version_time
    is_too_late = (
        start_time + demand.seconds > job.finish_time
        if is_this_version
        else (start_time + demand.seconds > job.next_version_time + job.time_limit)
    )
    if is_too_late and not job.is_round_late(now):
        return None
    return Reservation(job, start_time + BACKFILL_SLACK * demand.seconds)


def _count_expected_slots(job: JobState, demand: Demand, now: float) -> float:
    """Return the slots that the job will hold without another reservation."""
    reserved = job.reserved_count * job.supply.slots_per_lease
    if job.burst_factor == 1 or demand.release_time <= now:
        return job.ledger.slot_count + reserved
    # Its next round starts with the slots that other leases free by themselves.
    usable = TURNOVER_FRACTION * math.exp(-job.relative_deficit / TURNOVER_DEFICIT_SCALE)
    if demand.slot_count > 1:
        usable = 0.0  # Single slots do not add up to a whole box.
    return max(job.ledger.slot_count, reserved + usable * job.turnover_slot_count)


class ReservationBook:
    """Keeps the jobs' counts of reservations, and the times at which boxes are examined again."""

    def __init__(self) -> None:
        self._wake_times: list[tuple[float, int, BoxState]] = []

    def add(self, box: BoxState, reservation: Reservation) -> None:
        self.remove(box)
        box.reservation = reservation
        reservation.job.reserved_count += 1
        self.wake_at(box, reservation.start_by + EXPIRY_SECONDS)

    def remove(self, box: BoxState) -> None:
        if box.reservation is not None:
            box.reservation.job.reserved_count -= 1
            box.reservation = None

    def wake_at(self, box: BoxState, time: float) -> None:
        heapq.heappush(self._wake_times, (time, box.index, box))

    def take_due_boxes(self, now: float) -> Iterator[BoxState]:
        while self._wake_times and self._wake_times[0][0] <= now:
            box = heapq.heappop(self._wake_times)[2]
            if box.reservation and box.reservation.start_by + EXPIRY_SECONDS <= now:
                self.remove(box)
            yield box

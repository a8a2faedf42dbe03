"""What a lease would cost the jobs that depend on its box in their next rounds.

A box gives a job one update per version. A job that needs most of its boxes in every round, or can
start only early in a round, therefore loses device time for good when other leases occupy a box
through the job's start window.
"""

import math
from collections.abc import Sequence

from msgspec import Struct

from lomara.core.state import CAPACITY_TOLERANCE
from lomara.scheduling.estimates import estimate_lease_seconds
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState
from lomara.scheduling.slicing import (
    LANE_RESERVE,
    MEASURED_SPEED_MARGIN,
    compute_least_uplink,
    get_slot_count,
)

# A decision looks ahead for at most this many jobs, the neediest first.
MAX_DEMAND_COUNT = 5
# A job whose leases outlast its rounds loses time whenever it waits longer than this.
CONTINUOUS_SLACK_SECONDS = 3.0
# Leases end later than estimated, so a start is planned this fraction of a round early.
START_MARGIN_FRACTION = 0.05

# Leases that cannot be interrupted use at most this fraction of the time that others leave them.
PACKING_EFFICIENCY = 0.85
# A job that needs less than this fraction of its boxes is assumed to take other ones.
OCCUPYING_FRACTION = 0.5

# A lease's end time, start time, slots, compute units and uplink.
Slice = tuple[float, float, int, float, float]


class Demand(Struct, gc=False):
    """A job's next lease on one box."""

    job: JobState
    release_time: float  # The earliest start.
    last_start_time: float
    seconds: float
    slot_count: int
    uplink_mbps: float  # The least that it needs.


def list_slices(box: BoxState, now: float) -> list[Slice]:
    return [
        (max(now + 1, item.end_time), now, lease.slot_count, lease.compute_units, lease.uplink_mbps)
        for item in box.leases.values()
        for lease in (item.lease,)
    ]


def find_start_time(box: BoxState, slices: list[Slice], demand: Demand) -> float:
    """Return the first time from the demand's release at which it fits beside `slices`."""
    capacity, slack = box.capacity, 1 + CAPACITY_TOLERANCE
    spare_slots = capacity.slot_count - demand.slot_count
    spare_compute = capacity.compute_units * slack - demand.job.compute_units
    spare_uplink = capacity.uplink_mbps * slack - demand.uplink_mbps
    start_time = demand.release_time
    while True:
        # Usage is greatest at the demand's start, or at the start of a slice during it.
        time, stop_time = start_time, start_time + demand.seconds
        while time < stop_time:
            slots, compute, uplink = spare_slots, spare_compute, spare_uplink
            first_end_time = next_time = math.inf
            for end_time, begin_time, slot_count, compute_units, uplink_mbps in slices:
                if begin_time > time:
                    if begin_time < next_time:
                        next_time = begin_time
                elif end_time > time:
                    slots -= slot_count
                    compute -= compute_units
                    uplink -= uplink_mbps
                    if end_time < first_end_time:
                        first_end_time = end_time
            if slots < 0 or compute < 0 or uplink < 0:
                break
            time = next_time
        else:
            return start_time
        start_time = first_end_time


def create_demand(
    box: BoxState, job: JobState, uplink_fraction: float, now: float
) -> Demand | None:
    """Return None if the job cannot run on the box."""
    core, capacity = job.job, box.capacity
    spec, name = core.spec, box.box.name
    time_limit = job.time_limit - job.commit_margin
    least_uplink = compute_least_uplink(box, job, time_limit, 1.0)
    uplink = job.declared_uplink or max(least_uplink, uplink_fraction * capacity.uplink_mbps)
    if (
        least_uplink > min(uplink, box.uplink_limit)
        or uplink > capacity.uplink_mbps * (1 + CAPACITY_TOLERANCE)
        or job.is_deferred
        or (box.failures and core.name in box.failures)
    ):
        return None
    seconds = estimate_lease_seconds(box, job, uplink, 1.0)
    margin = (MEASURED_SPEED_MARGIN - 1) * seconds + START_MARGIN_FRACTION * spec.round_seconds

    release_time, is_served = now, name in core.contributors
    if name in core.leases:
        lease_id = core.leases[name]
        running = box.leases.get(lease_id)
        release_time = max(now + 1, running.end_time) if running else now + 1
        is_served = box.box.leases[lease_id].model_id == core.model_id
    last_start_time = min(job.next_version_time, job.finish_time - seconds)
    if is_served or last_start_time < release_time or core.demand == "none":
        release_time = max(release_time, job.next_version_time + 1)
        last_start_time = job.next_version_time + min(spec.round_seconds, time_limit - seconds)
    if seconds >= spec.round_seconds:
        last_start_time = release_time + CONTINUOUS_SLACK_SECONDS
    else:
        last_start_time = max(release_time, last_start_time - margin)
    if not job.declared_uplink:
        uplink = max(least_uplink, LANE_RESERVE * uplink)
    return Demand(job, release_time, last_start_time, seconds, get_slot_count(box, job), uplink)


def list_demands(
    box: BoxState,
    jobs: Sequence[JobState],
    offered: list[bool],
    uplink_fractions: list[float],
    now: float,
) -> list[Demand]:
    """Return the demands of the first jobs that can run on the box."""
    demands = []
    for job in jobs:
        if offered[job.index] and (
            demand := create_demand(box, job, uplink_fractions[job.index], now)
        ):
            demands.append(demand)
            if len(demands) == MAX_DEMAND_COUNT:
                break
    return demands


def compute_losses(
    box: BoxState, slices: list[Slice], demands: list[Demand], started_job: JobState | None
) -> list[float]:
    """Schedule the demands in order beside `slices`, and return the slot-seconds that each loses.

    One of the slices is the lease of `started_job`, if that is given.
    """
    slices = list(slices)
    losses = []
    for demand in demands:
        job = demand.job
        if job is started_job:
            losses.append(0.0)
            continue
        start_time = find_start_time(box, slices, demand)
        losses.append(compute_delay_loss(demand, start_time))
        if start_time <= demand.last_start_time and job.needed_box_fraction > OCCUPYING_FRACTION:
            end_time = start_time + demand.seconds
            slices.append(
                (end_time, start_time, demand.slot_count, job.compute_units, demand.uplink_mbps)
            )
    return losses


def compute_delay_loss(demand: Demand, start_time: float) -> float:
    delay = start_time - demand.last_start_time
    round_seconds = demand.job.job.spec.round_seconds
    if delay <= 0:
        return 0.0
    if demand.seconds >= round_seconds:
        return delay * demand.slot_count
    return math.ceil(delay / round_seconds) * demand.seconds * demand.slot_count


def compute_crowding_losses(
    box: BoxState, demands: list[Demand], job: JobState, slot_count: int, seconds: float, now: float
) -> list[float]:
    """Return what the demands lose in later rounds, if they share what a lease of `job` leaves.

    Each alone may still fit. Together they need the sum of their duty cycles.
    """
    free = float(box.capacity.slot_count)
    for running in box.leases.values():
        if not any(demand.job is running.charges[0][0] for demand in demands):
            free -= running.lease.slot_count * min(1.0, max(0.0, running.end_time - now) / seconds)
    free_with_lease = free - slot_count
    losses = []
    for demand in demands:
        round_seconds = demand.job.job.spec.round_seconds
        duty = min(1.0, demand.seconds / round_seconds / PACKING_EFFICIENCY) * demand.slot_count
        duty *= demand.job.needed_box_fraction
        served, served_with_lease = min(duty, max(free, 0.0)), min(duty, max(free_with_lease, 0.0))
        free -= duty
        if demand.job is job:
            losses.append(0.0)
            continue
        free_with_lease -= duty
        overlap_seconds = max(0.0, now + seconds - demand.last_start_time)
        losses.append(max(0.0, served - served_with_lease) * overlap_seconds * PACKING_EFFICIENCY)
    return losses

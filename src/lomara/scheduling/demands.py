"""A job's next lease on one box, and when it can start there.

A box gives a job one update per version. A job therefore loses a box's device time for good when
other leases occupy the box through the job's start window.
"""

import math

from msgspec import Struct

from lomara.core.state import CAPACITY_TOLERANCE
from lomara.scheduling.estimates import estimate_lease_seconds
from lomara.scheduling.fleet import BoxState, RunningLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.slicing import MEASURED_SPEED_MARGIN, UPLINK_RESERVE, compute_least_uplink

# A job whose leases outlast its rounds loses time whenever it waits longer than this.
CONTINUOUS_SLACK_SECONDS = 3.0
# Leases end later than estimated, so a start is planned this fraction of a round early.
START_MARGIN_FRACTION = 0.07
# A slice is planned for this fraction of the time limit, which leaves time to start the lease.
PLANNED_TIME_FRACTION = 0.85

# A lease's end time, start time, slots, compute units and uplink.
Slice = tuple[float, float, int, float, float]


class Demand(Struct, gc=False):
    job: JobState
    release_time: float  # The earliest start.
    last_start_time: float
    round_index: int  # 0 if it starts from the latest version, and 1 if from the next.
    seconds: float
    slot_count: int
    uplink_mbps: float  # The least that it needs.
    is_continuous: bool  # The lease outlasts a round, so the next one can follow it at once.


def estimate_end_time(running: RunningLease, now: float) -> float:
    """The longer a lease is overdue, the longer it is expected to take."""
    return max(running.end_time, now + 1 + max(0.0, now - running.end_time))


def list_slices(box: BoxState, now: float) -> list[Slice]:
    return [
        (
            estimate_end_time(item, now),
            now,
            lease.slot_count,
            lease.compute_units,
            lease.uplink_mbps,
        )
        for item in box.leases.values()
        for lease in (item.lease,)
    ]


def find_start_time(box: BoxState, slices: list[Slice], demand: Demand, start_time: float) -> float:
    """Return the first time from `start_time` at which the demand fits beside `slices`."""
    capacity, slack = box.capacity, 1 + CAPACITY_TOLERANCE
    spare_slots = capacity.slot_count - demand.slot_count
    spare_compute = capacity.compute_units * slack - demand.job.compute_units
    spare_uplink = capacity.uplink_mbps * slack - demand.uplink_mbps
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


def find_round(box: BoxState, slices: list[Slice], demand: Demand) -> tuple[float, float, float]:
    """Return the demand's first start, the last start in that round, and the leases it misses."""
    start_time = find_start_time(box, slices, demand, demand.release_time)
    delay = start_time - demand.last_start_time
    if delay <= 0:
        return start_time, demand.last_start_time, 0
    if demand.is_continuous:
        return start_time, start_time, delay / demand.seconds
    job = demand.job
    round_seconds = job.job.spec.round_seconds
    missed_count = math.ceil(delay / round_seconds)
    last_start_time = demand.last_start_time + missed_count * round_seconds
    open_time = last_start_time + 1 - (last_start_time - job.next_version_time) % round_seconds
    if start_time < open_time:
        start_time = find_start_time(box, slices, demand, open_time)
    return start_time, last_start_time, missed_count


def create_demand(
    box: BoxState, job: JobState, uplink_fraction: float, is_refused: bool, now: float
) -> Demand | None:
    """Return None if the box can expect no lease of the job. `is_refused` if none starts now."""
    core, capacity = job.job, box.capacity
    round_seconds, name = core.spec.round_seconds, box.box.name
    time_limit = job.time_limit - job.commit_margin
    slot_count = job.count_slots(capacity)
    least_uplink = compute_least_uplink(box, job, time_limit, 1.0)
    if slot_count == capacity.slot_count:
        uplink_fraction = 1.0
    uplink = job.declared_uplink
    if not uplink:
        planned = compute_least_uplink(box, job, PLANNED_TIME_FRACTION * time_limit, 1.0)
        uplink = max(min(planned, capacity.uplink_mbps), uplink_fraction * capacity.uplink_mbps)
    if (
        least_uplink > min(uplink, box.uplink_limit)
        or uplink > capacity.uplink_mbps * (1 + CAPACITY_TOLERANCE)
        or slot_count < job.least_slot_count
        or job.is_deferred
        or (box.failures and core.name in box.failures)
    ):
        return None
    seconds = estimate_lease_seconds(box, job, uplink, 1.0)

    release_time, is_served, round_index = now, name in core.contributors, 0
    if name in core.leases:
        lease_id = core.leases[name]
        running = box.leases.get(lease_id)
        release_time = estimate_end_time(running, now) if running else now + 1
        is_served = box.box.leases[lease_id].model_id == core.model_id
    elif is_refused and not is_served:
        end_times = (estimate_end_time(running, now) for running in box.leases.values())
        release_time = max(now + 1, min(end_times, default=job.next_version_time))
    if not job.is_open and job.leases and core.demand != "none":
        # It is at its limit of leases until one of them ends.
        release_time = max(release_time, now + 1, next(iter(job.leases.values())).end_time)
    last_start_time = min(job.next_version_time, job.finish_time - seconds)
    if job.is_round_stalled(now):
        # The round takes a lease at any time, and its version has no expected time.
        if is_served:
            return None
    elif is_served or last_start_time < release_time or core.demand == "none":
        release_time, round_index = max(release_time, job.next_version_time + 1), 1
        last_start_time = job.next_version_time + min(round_seconds, time_limit - seconds)
    if is_continuous := seconds >= round_seconds:
        last_start_time = release_time + CONTINUOUS_SLACK_SECONDS
    else:
        margin = (MEASURED_SPEED_MARGIN - 1) * seconds + START_MARGIN_FRACTION * round_seconds
        last_start_time = max(release_time, last_start_time - margin)
    if not job.declared_uplink:
        uplink = max(least_uplink, UPLINK_RESERVE * uplink)
    return Demand(
        job, release_time, last_start_time, round_index, seconds, slot_count, uplink, is_continuous
    )

"""A task's share, and why it gets no more leases."""

import math

import numpy as np

from lomara.leadership.obstacles import find_obstacles
from lomara.leadership.outlook import get_outlook
from lomara.protocol.api import ShareStatus
from lomara.scheduling import policy
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lag import get_slot_demand
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.scheduler import Scheduler

RESOURCE_NAMES = ("slots", "compute", "uplink")
FAILURE_STREAK = 3


def explain_share(scheduler: Scheduler, task_name: str) -> ShareStatus:
    task, now = scheduler.state.tasks[task_name], scheduler.state.time
    job = scheduler.jobs[task.job]
    ledger, fraction = job.ledger, scheduler.divide_among_tasks(job.job.tasks)[task_name]
    slot_count = max(0.0, ledger.slot_count) * fraction
    usage = slot_count * np.array(get_slot_demand(job))
    shares = usage / np.maximum(scheduler.planner.capacity, 1e-9)
    received, entitled = ledger.get_window_totals(now)
    status = ShareStatus(
        running_slot_count=slot_count,
        entitled_slot_count=ledger.entitled_slot_count * fraction,
        window_share=received / entitled if entitled > 1e-6 else None,
        eligible_box_count=job.supply.box_count,
        window_device_seconds=received * fraction,
        window_entitled_seconds=entitled * fraction,
        dominant_resource=RESOURCE_NAMES[shares.argmax()],
        dominant_share=float(shares.max()),
    )
    if job.is_pending:
        fleet = scheduler.planner.supply_table.fleet
        obstacles = [] if job.can_publish else find_obstacles(job.requirements, fleet)
        status.reason = obstacles[0] if obstacles else _describe_wait(job, now)
        status.floor_slot_count = _count_floor_slots(job) * fraction
        status.outlook = get_outlook(scheduler, job, task.spec, status)
    return status


def _count_floor_slots(job: JobState) -> float:
    """Return the slots under which the job's projected lag exceeds FLOOR_LAG_SECONDS."""
    excess = (job.projected_lag - policy.FLOOR_LAG_SECONDS) / policy.HORIZON_SECONDS
    return max(0.0, job.ledger.slot_count + excess * job.unit_slot_count)


def _describe_wait(job: JobState, now: float) -> str:
    core, spec, ledger = job.job, job.job.spec, job.ledger
    used_count = len(core.leases) + len(core.excluded_boxes)
    if job.failure_count >= FAILURE_STREAK:
        return (
            f"its last {job.failure_count} leases failed, expired or were refused, so each box "
            f"retries it after a growing delay; see the task's errors"
        )
    if core.demand == "none" and spec.max_versions == 0:
        return "its remaining evaluations are leased"
    if core.demand == "none":
        return "the next model version is being aggregated"
    if job.lease_count >= (spec.max_leases or math.inf):
        return f"it holds max_leases={spec.max_leases} leases"
    if used_count >= job.supply.box_count:
        return (
            f"all {job.supply.box_count} eligible boxes hold a lease or have contributed to the "
            f"latest version"
        )
    if job.finish_time - now < job.supply.lease_seconds and not job.is_round_late(now):
        return (
            f"a lease takes about {job.supply.lease_seconds:.0f} s, but its update would be stale "
            f"in {max(0.0, job.finish_time - now):.0f} s; leasing resumes with the next version"
        )
    if job.is_deferred:
        return f"no aggregator has spool space for an update of {core.upload_bytes} bytes"
    if job.lease_count >= job.paced_lease_count:
        return (
            f"it is paced at {job.lease_count} leases, so that each {WINDOW_SECONDS:.0f} s window "
            f"gets its part of the round"
        )
    if job.projected_lag > policy.FLOOR_LAG_SECONDS:
        return (
            f"it holds {ledger.slot_count:.0f} of the {_count_floor_slots(job):.0f} slots of its "
            f"floor, and its other boxes are too slow or run leases that cannot be suspended"
        )
    return "it is above its floor, and shares the remaining capacity by dominant resource fairness"

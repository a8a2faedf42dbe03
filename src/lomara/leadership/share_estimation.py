"""What a task can expect beside the others, and which setting limits it."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from lomara.core.jobs.composition import sort_by_submission
from lomara.core.jobs.demand import is_waiting_for_members
from lomara.core.rounds.sealing import MAX_ROUND_FACTOR
from lomara.leadership.availability import FAILING
from lomara.leadership.feasibility import SNAPSHOT_TOLERANCE, Infeasibility, find_infeasibility
from lomara.leadership.share_bound import ShareBound, find_share_bound
from lomara.protocol.api import Outlook, ShareStatus
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.work import WorkBounds
from lomara.scheduling import policy
from lomara.scheduling.cluster_fleet import ClusterFleet, take_snapshot
from lomara.scheduling.drf import Claim
from lomara.scheduling.elasticity import can_extend_leases
from lomara.scheduling.jobs import JobState
from lomara.scheduling.planner import estimate_entitlements
from lomara.scheduling.requirements import Requirements
from lomara.scheduling.scheduler import Scheduler
from lomara.scheduling.supply import Supply, SupplyTable

# A task's spec, its supply and its entitled slots.
Demand = tuple[TaskSpec, Supply, float]


# A limit is taken to bind when the entitlement is this near to it.
BINDING_FRACTION = 0.95
MAX_CONFLICT_COUNT = 5
RECOMMENDED_BOUNDS = WorkBounds(0.5, 3.0)


def forecast_outlook(
    scheduler: Scheduler,
    spec: TaskSpec,
    download_bytes: int,
    upload_bytes: int,
    cluster: ClusterFleet | None = None,
) -> Outlook | None:
    """Return what a task can expect once it is submitted, or None if no box is online."""
    requirements = Requirements(spec, (spec.tenant,), (spec.name,), download_bytes, upload_bytes)
    supply_table = SupplyTable(
        take_snapshot(scheduler.fleet, cluster, include_offline=False, tolerance=SNAPSHOT_TOLERANCE)
    )
    fleet = supply_table.fleet
    if not (slot_count := float(fleet.slot_counts @ fleet.get_weights())):
        return None
    supply_table.add_job(requirements)
    state, supply = scheduler.state, supply_table.supplies[requirements]
    tasks = [state.tasks[x] for x in sort_by_submission(state, state.list_active_task_names())]
    tasks = [task for task in tasks if task.status == "running" and task.spec.name != spec.name]
    specs = [*(task.spec for task in tasks), spec]
    jobs = [scheduler.jobs[task.job] for task in tasks]
    if cluster is not None:
        jobs = [cluster.planner.find_job(job.job.name) or job for job in jobs]
    # A task that is not planned yet is taken to be able to use any slot.
    maximums = [job.supply.slot_count if job.index >= 0 else slot_count for job in jobs]
    for index, job in enumerate(jobs):
        # A waiting job has no entitlement, but the task's own family starts with it.
        is_own_family = spec.merge_family and job.job.spec.merge_family == spec.merge_family
        if job.is_waiting and not is_own_family:
            maximums[index] = 0.0
    claims = [
        Claim(index, item.tenant, state.tenant_weights.get(item.tenant, 1.0), item.weight)
        for index, item in enumerate(specs)
    ]
    counts = estimate_entitlements(slot_count, claims, np.array([*maximums, supply.slot_count]))
    others: list[Demand] = []
    if spec.max_staleness == 0:  # The forecast for any other task does not read them.
        demands = zip(specs, (job.supply for job in jobs), counts.tolist(), strict=False)
        others = [demand for demand in demands if demand[2] > 0]
    infeasibility = find_infeasibility(scheduler, requirements, fleet)
    outlook = _create_outlook((spec, supply, float(counts[-1])), others, slot_count, infeasibility)
    if infeasibility is None:
        entitled = outlook.entitled_slot_count
        _apply_bound(outlook, find_share_bound(scheduler.fleet, requirements, supply, entitled))
    return outlook


def _apply_bound(outlook: Outlook, bound: ShareBound | None) -> None:
    if bound is not None:
        outlook.expected_share = min(outlook.expected_share, bound.share)
        outlook.limiting_setting, outlook.warning = bound.setting, bound.description


def advise_work_bounds(spec: TaskSpec, outlook: Outlook | None) -> list[str]:
    """Recommend elastic leases to a task whose forecast misses the promised share."""
    if outlook is None or not 0 < outlook.expected_share < policy.PROMISED_SHARE:
        return []
    if spec.max_work_fraction >= RECOMMENDED_BOUNDS.max_fraction or not spec.train_seconds:
        return []
    if not can_extend_leases(replace(spec, max_work_fraction=RECOMMENDED_BOUNDS.max_fraction)):
        return []
    min_fraction = min(spec.min_work_fraction, RECOMMENDED_BOUNDS.min_fraction)
    return [
        f"the task can expect {outlook.expected_share:.0%} of its entitlement, because leases of "
        f"fixed length leave slots idle before each seal. Set min_work_fraction = {min_fraction:g} "
        f"and max_work_fraction = {RECOMMENDED_BOUNDS.max_fraction:g}, and let the trainer loop "
        "over context.iterate_steps(), so that its leases train until the round ends"
    ]


def get_outlook(
    scheduler: Scheduler, job: JobState, status: ShareStatus, infeasibility: Infeasibility | None
) -> Outlook:
    """Return the forecast for a running task, or what it has met if it lags."""
    if job.is_waiting and not is_waiting_for_members(job.job):
        return Outlook(0.0, 0.0, 0.0, "", [])  # It needs an unreadable blob, and no setting helps.
    others = []
    if job.is_synchronous:
        others = [
            (other.job.spec, other.supply, other.ledger.entitled_slot_count)
            for other in scheduler.fleet.jobs
            if other.is_pending and not other.is_waiting and other is not job
        ]
    # The limits apply to a merged job as a whole, and the task is entitled to its part.
    demand = (job.job.spec, job.supply, job.ledger.entitled_slot_count)
    slot_count = float(scheduler.planner.capacity[0])
    outlook = _create_outlook(demand, others, slot_count, infeasibility)
    outlook.entitled_slot_count = status.entitled_slot_count
    outlook.fleet_fraction = status.entitled_slot_count / max(slot_count, 1.0)
    if is_waiting_for_members(job.job) and infeasibility is None:
        outlook.limiting_setting, outlook.expected_share = "merge_size", 0.0
    elif infeasibility is None and _lacks_working_boxes(job, status):
        outlook.limiting_setting, outlook.expected_share = (
            _find_failure_setting(scheduler, job),
            0.0,
        )
    elif (
        status.window_share is not None
        and job.lag_seconds > policy.FLOOR_LAG_SECONDS
        and job.can_publish
        and infeasibility is None
    ):
        outlook.expected_share = min(status.window_share, 1.0)
        names = [name for name, _ in job.conflicts.most_common(MAX_CONFLICT_COUNT)]
        outlook.conflicting_tasks = names or outlook.conflicting_tasks
        if is_limited_by_failures(status):
            outlook.limiting_setting = _find_failure_setting(scheduler, job)
        elif (
            not outlook.conflicting_tasks
            and outlook.limiting_setting != "max_leases"
            and _has_slow_boxes(scheduler, job)
        ):
            outlook.limiting_setting = "max_staleness"
    is_missing_share = (status.window_share or 1.0) < policy.PROMISED_SHARE
    if is_missing_share and outlook.expected_share:
        _apply_bound(outlook, find_share_bound(scheduler.fleet, job.requirements, *demand[1:], job))
    return outlook


def is_limited_by_failures(status: ShareStatus) -> bool:
    """Whether the task lacks share, and its failing boxes account for half of that or more."""
    if status.window_share is None or status.window_share >= BINDING_FRACTION:
        return False
    failing_count = status.unavailable_box_counts.get(FAILING.code, 0)
    return 2 * failing_count > (1 - status.window_share) * status.eligible_box_count


def _lacks_working_boxes(job: JobState, status: ShareStatus) -> bool:
    """Whether a round needs a box whose last lease failed."""
    failing_count = status.unavailable_box_counts.get(FAILING.code, 0)
    working_count = status.eligible_box_count - failing_count
    return failing_count > 0 and job.has_rounds and working_count < job.job.spec.min_updates


def _find_failure_setting(scheduler: Scheduler, job: JobState) -> str:
    """Return the setting behind the job's last failure. Only a missed deadline has one."""
    errors = scheduler.state.tasks[job.job.tasks[0]].last_errors
    error_types = [name for name in errors if name != "revoked"]
    last_type = max(error_types, key=lambda name: errors[name].time, default="")
    return "max_staleness" if last_type == "expired" else ""


def _has_slow_boxes(scheduler: Scheduler, job: JobState) -> bool:
    """Whether a lease that starts at the end of a round can be too late on some box."""
    fleet = take_snapshot(
        scheduler.fleet, None, include_offline=False, tolerance=SNAPSHOT_TOLERANCE
    )
    rates, durations = job.requirements.compute_lease_rates(fleet)
    slowdown = scheduler.fleet.take_census(scheduler.state.time).max_slowdown
    spec = job.job.spec
    seconds = durations[rates > 0].max(initial=0.0) - spec.train_seconds + job.train_seconds
    return bool(seconds * slowdown > spec.max_staleness * spec.round_seconds)


def _get_duty(spec: TaskSpec, supply: Supply, slot_count: float) -> float:
    """Return the fraction of the time for which a slot can run a task that is owed `slot_count`."""
    if spec.max_staleness:
        return 1.0
    # A round can be delayed until the task has used all of its boxes.
    seconds = supply.box_count * supply.slots_per_lease * supply.lease_seconds / (slot_count + 1e-9)
    factor = min(max(seconds / spec.round_seconds, 1.0), MAX_ROUND_FACTOR)
    if not spec.max_leases:  # Delayed rounds also differ in phase, so they fill each other's gaps.
        factor *= factor
    fraction = supply.lease_seconds / spec.round_seconds  # No lease starts this close to a seal.
    duty = max(min(fraction, 1.0), 1 - fraction / factor / 2)
    if can_extend_leases(spec):  # The last lease of a round trains for part of the idle time.
        duty += (spec.max_work_fraction - 1) * spec.train_seconds / spec.round_seconds
    return min(duty, 1.0)


def _create_outlook(
    demand: Demand, others: Sequence[Demand], slot_count: float, infeasibility: Infeasibility | None
) -> Outlook:
    """Forecast by declared values alone. `slot_count` is the online fleet's."""
    spec, supply, entitled = demand
    setting, share, conflicts = "weight", 1.0, []
    limit = (spec.max_leases or np.inf) * supply.slots_per_lease
    if entitled >= BINDING_FRACTION * min(supply.slot_count, limit):
        setting = "dataset" if supply.lease_seconds >= spec.round_seconds else "round_seconds"
        setting = "max_leases" if entitled >= BINDING_FRACTION * limit else setting
    duty = _get_duty(spec, supply, entitled)
    if duty < 1 and entitled > 0:
        # Synchronous rounds leave the same idle time in all slots that no other task fills.
        peaks = {
            s.name: count / _get_duty(s, item, count)
            for s, item, count in others
            if _get_duty(s, item, count) < 1
        }
        shared = slot_count / (entitled / duty + sum(peaks.values()))
        share = min(1.0, shared, limit * duty / entitled)
        setting = "max_staleness" if shared < 1 else "max_leases" if share < 1 else setting
        conflicts = sorted(peaks) if shared < 1 else []
    if infeasibility is not None:
        setting, share = infeasibility.setting, 0.0
    return Outlook(entitled, entitled / max(slot_count, 1.0), share, setting, conflicts)

"""A task's share, and why it gets no more leases."""

import math

import numpy as np

from lomara.core.jobs.demand import is_waiting_for_members
from lomara.core.state import ClusterState, Job, Task
from lomara.core.updates.unacknowledged import list_blocked_leases
from lomara.leadership.availability import FAILING, count_unavailable_boxes, describe_causes
from lomara.leadership.feasibility import find_infeasibility
from lomara.leadership.share_estimation import get_outlook, is_limited_by_failures
from lomara.protocol.api import ShareStatus
from lomara.protocol.resources import RESOURCE_NAMES
from lomara.scheduling import policy
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lag import count_spare_slots, get_slot_demand
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.scheduler import Scheduler

FAILURE_STREAK = 3
# A job is failing if this many boxes have failed for each other box that holds one of its leases.
FAILED_BOX_RATIO = 5


def measure_share(scheduler: Scheduler, task_name: str) -> ShareStatus:
    """Return the figures alone, which need no census of the boxes."""
    task, now = scheduler.state.tasks[task_name], scheduler.state.time
    job = scheduler.jobs[task.job]
    ledger, fraction = job.ledger, scheduler.divide_among_tasks(job.job.tasks)[task_name]
    slot_count = max(0.0, ledger.slot_count) * fraction
    usage = slot_count * np.array(get_slot_demand(job))
    shares = usage / np.maximum(scheduler.planner.capacity, 1e-9)
    received, entitled = ledger.get_window_totals(now)
    if not job.is_pending and now > job.pending_since + WINDOW_SECONDS:
        received = entitled = 0.0  # Its ledger gets no samples, so its last seconds never expire.
    return ShareStatus(
        running_slot_count=slot_count,
        entitled_slot_count=ledger.entitled_slot_count * fraction,
        window_share=received / entitled if entitled > 1e-6 else None,
        eligible_box_count=job.supply.box_count,
        window_device_seconds=received * fraction,
        window_entitled_seconds=entitled * fraction,
        dominant_resource=RESOURCE_NAMES[shares.argmax()],
        dominant_share=float(shares.max()),
    )


def explain_share(scheduler: Scheduler, task_name: str) -> ShareStatus:
    task, now = scheduler.state.tasks[task_name], scheduler.state.time
    job, status = scheduler.jobs[task.job], measure_share(scheduler, task_name)
    if job.is_pending:
        ledger, fraction = job.ledger, scheduler.divide_among_tasks(job.job.tasks)[task_name]
        _add_unavailable_boxes(scheduler, job, status)
        fleet = scheduler.planner.supply_table.fleet
        is_blocked = not job.can_publish or _is_round_aborted(job.job, task)
        infeasibility = (
            find_infeasibility(scheduler, job.requirements, fleet) if is_blocked else None
        )
        status.floor_slot_count = max(0.0, ledger.slot_count - count_spare_slots(job)) * fraction
        status.incomplete_sum = _describe_incomplete_sum(scheduler.state, job.job)
        status.reason = (
            infeasibility.description
            if infeasibility
            else status.incomplete_sum or _describe_wait(job, now, status)
        )
        status.failure_streak = job.failure_count if _is_failing(job) else 0
        status.outlook = get_outlook(scheduler, job, status, infeasibility)
    return status


def _add_unavailable_boxes(scheduler: Scheduler, job: JobState, status: ShareStatus) -> None:
    counts = count_unavailable_boxes(scheduler, job.requirements)
    census = scheduler.fleet.take_census(scheduler.state.time)
    if failing_count := census.failing_counts[job.job.name]:
        counts[FAILING] = failing_count
    status.repeatedly_failing_box_count = census.repeatedly_failing_counts[job.job.name]
    status.unavailable_boxes = describe_causes(counts, job.job.spec.dataset)
    by_code = status.unavailable_box_counts
    for cause, count in counts.items():
        by_code[cause.code] = by_code.get(cause.code, 0) + count


def describe_incomplete_family(job: Job) -> str:
    return f"its merge family has {len(job.tasks)} of merge_size={job.spec.merge_size} tasks"


def _describe_incomplete_sum(state: ClusterState, job: Job) -> str:
    """Return an empty string unless updates wait for one, and the open round lacks its minimum."""
    if job.open_round.minimum_time is not None or not (leases := list_blocked_leases(state, job)):
        return ""
    first = leases[0]
    return (
        f"updates at site {state.boxes[first.box].site} wait for "
        f"{', '.join(first.missing_boxes)}: their sum of version {first.base_versions[0]} may have "
        "left the site before, so min_sum_size allows only a sum of the same boxes"
    )


def _is_round_aborted(job: Job, task: Task) -> bool:
    """A round opens before the previous version is published, and an abort opens it again."""
    is_reopened = job.open_round.open_time > task.versions[-1].publish_time
    return job.abort_count > 0 and job.sealed_round is None and is_reopened


def _is_failing(job: JobState) -> bool:
    """Whether the job fails wherever it runs, and not on a few boxes while the others train."""
    if job.failure_count < FAILURE_STREAK:
        return False
    undecided_count = len(job.job.leases.keys() - job.failed_boxes)
    if undecided_count:
        return len(job.failed_boxes) >= FAILED_BOX_RATIO * undecided_count
    return len(job.failed_boxes) >= min(FAILURE_STREAK, job.supply.box_count)


def _describe_wait(job: JobState, now: float, status: ShareStatus) -> str:
    """The slots in `status` are one task's part of the job's."""
    core, spec = job.job, job.job.spec
    used_count = len(core.leases) + len(core.contributors)
    subject = "it" if len(core.tasks) == 1 else "its merged group"
    if is_waiting_for_members(core):
        return describe_incomplete_family(core)
    if job.is_waiting:
        return "it gets no lease while no live node can read a blob that it needs"
    if core.model_id is None:
        return "its model is being composed after a merge or a split"
    if job.failure_count >= FAILURE_STREAK:
        return (
            f"its last {job.failure_count} leases failed, expired or were refused, so each box "
            f"retries it after a growing delay; see the task's errors"
        )
    if core.demand == "none" and spec.max_versions == 0:
        return "it only evaluates, on the boxes of its panel"
    if core.demand == "none":
        return "the next model version is being aggregated"
    if job.lease_count >= (spec.max_leases or math.inf):
        return f"{subject} holds max_leases={spec.max_leases} leases"
    if used_count >= status.eligible_box_count:
        return (
            f"all {status.eligible_box_count} eligible boxes hold a lease or have contributed to "
            f"the latest version"
        )
    failing_count = status.unavailable_box_counts.get(FAILING.code, 0)
    if used_count + failing_count >= status.eligible_box_count or is_limited_by_failures(status):
        return f"{failing_count} of its {status.eligible_box_count} boxes {FAILING.description}"
    if job.finish_time - now < job.supply.lease_seconds and not job.is_round_late(now):
        return (
            f"a lease takes about {job.supply.lease_seconds:.0f} s, but its update would be stale "
            f"in {max(0.0, job.finish_time - now):.0f} s; leasing resumes with the next version"
        )
    if job.is_deferred:
        return f"no aggregator has spool space for an update of {core.upload_bytes} bytes"
    if not job.paced_lease_count:
        return "its round waits for its last leases; leasing resumes with the next version"
    if job.lease_count >= job.paced_lease_count:
        return (
            f"{subject} is paced at {job.lease_count} leases, so that each {WINDOW_SECONDS:.0f} s "
            f"window gets its part of the round"
        )
    if job.projected_lag > policy.FLOOR_LAG_SECONDS:
        held, floor = status.running_slot_count, status.floor_slot_count
        return (
            f"it holds {round(held, 1):g} of the {round(floor, 1):g} slots of its "
            f"floor, and its other boxes are too slow or run leases that cannot be suspended"
        )
    return "it is above its floor, and shares the remaining capacity by dominant resource fairness"

"""A job's version numbers, and the kind of lease that it accepts now."""

import math
from typing import Literal

from msgspec.structs import fields

from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.state import ClusterState, Job, JobDemand, Task, Version
from lomara.migration.frozen.protocol.tasks import TaskSpec

_DEFAULTS = {field.name: field.default for field in fields(TaskSpec)}


def get_latest_version(state: ClusterState, job: Job) -> int:
    """The members of a job start together and publish together, so they share one number."""
    return state.tasks[job.tasks[0]].versions[-1].number


def get_open_version(state: ClusterState, job: Job) -> int:
    """Return the version number that the job's open round will publish."""
    return get_latest_version(state, job) + (2 if job.sealed_round else 1)


def get_open_limit(
    state: ClusterState, job: Job, key: Literal["max_versions", "max_staleness"]
) -> float:
    """Return the limit on the open round, which a change that waits for the sealed one may lower.

    An update that the round has acknowledged cannot be taken back when that change applies.
    """
    limits = [getattr(job.spec, key)]
    if job.sealed_round is not None and state.format_version >= 3:
        open_version = get_open_version(state, job)
        for name in job.tasks:
            for change in reversed(state.tasks[name].pending_changes):
                if change.from_version <= open_version and key in change.changes:
                    value = change.changes[key]
                    limits.append(_DEFAULTS[key] if value is None else value)
                    break
    return min((limit for limit in limits if limit is not None), default=math.inf)


def can_publish(state: ClusterState, job: Job) -> bool:
    """Whether the open round's version is within max_versions."""
    return get_open_version(state, job) <= get_open_limit(state, job, "max_versions")


def is_complete(task: Task, job: Job) -> bool:
    """Whether the task has its last version, or all evaluations if it only evaluates."""
    latest = task.versions[-1]
    return latest.number == job.spec.max_versions and (
        latest.number > 0 or latest.evaluation_count >= job.spec.evaluation_box_count
    )


def finish_if_complete(state: ClusterState, task: Task, job: Job) -> bool:
    """Return whether the task's status changed."""
    if task.status not in ("running", "paused") or not is_complete(task, job):
        return False
    task.was_paused = task.status == "paused" and state.format_version >= 3
    task.status = "finished"
    return True


def is_evaluation_closed(task: Task, version: Version) -> bool:
    """Whether new leases add no result. A task with max_versions=0 needs them to finish."""
    return version.has_earlier_evaluations and task.spec.max_versions != 0


def needs_evaluation(state: ClusterState, job: Job, training_box: str | None = None) -> bool:
    """Whether a member's latest version has too few evaluations, received or leased.

    training_box is about to get its only lease on that version, so it could not replace a missing
    result later. For it, the leased evaluations that may not count are left out.
    """
    if state.format_version < 3:
        return job.evaluation_count < job.spec.evaluation_box_count
    for name in job.tasks:
        task = state.tasks[name]
        latest = task.versions[-1]
        if (latest.number == 0 and task.has_replaced_trunk) or is_evaluation_closed(task, latest):
            continue
        count = latest.evaluation_count + latest.pending_count
        # One failed evaluator does not replace another, or `evaluate` could fail in every lease.
        if training_box is not None and training_box not in job.failed_evaluators:
            failed_boxes = latest.evaluating_boxes & job.failed_evaluators
            count -= len(failed_boxes | latest.undersized_pool_boxes)
        if count < task.spec.evaluation_box_count:
            return True
    return False


def is_waiting_for_members(job: Job) -> bool:
    return job.measure_affinity and len(job.tasks) < job.spec.merge_size


def compute_demand(state: ClusterState, job: Job) -> JobDemand:
    statuses = {state.tasks[task].status for task in job.tasks}
    if job.model_id is None:
        return "none"
    if statuses == {"finished"} or (statuses == {"running"} and job.spec.max_versions == 0):
        return "evaluate" if needs_evaluation(state, job) else "none"
    if statuses != {"running"} or not can_publish(state, job):
        return "none"
    if is_waiting_for_members(job):
        return "none"
    # The latest model is already one version behind the open round while a round is sealed.
    is_stale = job.sealed_round is not None and get_open_limit(state, job, "max_staleness") == 0
    return "none" if is_stale else "train"


def refresh_demand(context: Context, job: Job) -> None:
    demand = compute_demand(context.state, job)
    if demand != job.demand:
        job.demand_time = context.state.time
        job.demand = demand

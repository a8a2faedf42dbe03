"""A job's version numbers, and the leases that it accepts now."""

import math
from typing import Literal

from msgspec.structs import fields

from lomara.core.context import Context
from lomara.core.evaluations.pending import postpone_review, review_evaluations
from lomara.core.evaluations.record import count_answers
from lomara.core.jobs.inputs import find_unreadable_inputs
from lomara.core.state import ClusterState, Job, JobDemand, Task, Version
from lomara.protocol.tasks import TaskSpec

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
    return get_version_limit(state, job, key, get_open_version(state, job))


def get_version_limit(
    state: ClusterState, job: Job, key: Literal["max_versions", "max_staleness"], number: int
) -> float:
    """Return the limit on the round of version `number`, which a pending change may lower."""
    limits = [getattr(job.spec, key)]
    if number > get_latest_version(state, job) + 1:
        for name in job.tasks:
            for change in reversed(state.tasks[name].pending_changes):
                if change.from_version <= number and key in change.changes:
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
        latest.number > 0 or count_answers(task) >= job.spec.evaluation_box_count
    )


def finish_if_complete(state: ClusterState, task: Task, job: Job) -> bool:
    """Return whether the task's status changed."""
    if not state.is_root or task.status not in ("running", "paused") or not is_complete(task, job):
        return False
    task.was_paused = task.status == "paused"
    task.status = "finished"
    return True


def is_evaluation_closed(task: Task, version: Version) -> bool:
    """Whether new leases add no result. A task with max_versions=0 needs them to finish."""
    return version.has_earlier_evaluations and task.spec.max_versions != 0


def is_waiting_for_members(job: Job) -> bool:
    return job.measure_affinity and len(job.tasks) < job.spec.merge_size


def compute_demand(state: ClusterState, job: Job) -> JobDemand:
    statuses = {state.tasks[task].status for task in job.tasks}
    if job.model_id is None or find_unreadable_inputs(state, job):
        return "none"
    if statuses != {"running"} or not can_publish(state, job):
        return "none"
    if is_waiting_for_members(job) or job.is_withheld or job.is_stalled:
        return "none"
    # The latest model is already one version behind the open round while a round is sealed.
    is_stale = job.sealed_round is not None and get_open_limit(state, job, "max_staleness") == 0
    return "none" if is_stale else "train"


def refresh_demand(context: Context, job: Job, *, changed: bool = False) -> None:
    """Recompute job.demand, and notify the observer if it differs or `changed` is set."""
    demand = compute_demand(context.state, job)
    if demand != job.demand:
        job.demand_time = context.state.time
    if changed or demand != job.demand:
        job.demand = demand
        context.notify_job_changed(job)
    if changed:
        refresh_evaluations(context, job)


def refresh_evaluations(context: Context, job: Job, *, may_postpone: bool = True) -> None:
    state = context.state
    state.end_dormancy(job.name)
    tasks = [state.tasks[name] for name in job.tasks]
    accepts_leases = (
        all(task.status in ("running", "finished") for task in tasks)
        and not is_waiting_for_members(job)
        and not find_unreadable_inputs(state, job)
    )
    if may_postpone and postpone_review(state, job, accepts_leases):
        return
    review_evaluations(context, job, accepts_leases)
    if tasks[0].evaluation_record.is_exhausted and finish_if_complete(state, tasks[0], job):
        refresh_demand(context, job, changed=True)

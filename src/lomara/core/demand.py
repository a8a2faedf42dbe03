"""A job's version numbers, and the kind of lease that it accepts now."""

from lomara.core.context import Context
from lomara.core.state import ClusterState, Job, JobDemand, Task


def get_latest_version(state: ClusterState, job: Job) -> int:
    """The members of a job start together and publish together, so they share one number."""
    return state.tasks[job.tasks[0]].versions[-1].number


def get_open_version(state: ClusterState, job: Job) -> int:
    """Return the version number that the job's open round will publish."""
    return get_latest_version(state, job) + (2 if job.sealed_round else 1)


def can_publish(state: ClusterState, job: Job) -> bool:
    """Whether the open round's version is within max_versions."""
    return job.spec.max_versions is None or get_open_version(state, job) <= job.spec.max_versions


def is_complete(task: Task, job: Job) -> bool:
    """Whether the task has its last version, or all evaluations if it only evaluates."""
    latest = task.versions[-1]
    return latest.number == job.spec.max_versions and (
        latest.number > 0 or latest.evaluation_count >= job.spec.evaluation_box_count
    )


def compute_demand(state: ClusterState, job: Job) -> JobDemand:
    statuses = {state.tasks[task].status for task in job.tasks}
    if job.model_id is None:
        return "none"
    if statuses == {"finished"} or (statuses == {"running"} and job.spec.max_versions == 0):
        return "evaluate" if job.evaluation_count < job.spec.evaluation_box_count else "none"
    if statuses != {"running"} or not can_publish(state, job):
        return "none"
    if job.measure_affinity and len(job.tasks) < job.spec.merge_size:
        return "none"
    # The latest model is already one version behind the open round while a round is sealed.
    return "none" if job.sealed_round and job.spec.max_staleness == 0 else "train"


def refresh_demand(context: Context, job: Job, *, changed: bool = False) -> None:
    """Recompute job.demand, and notify the observer if it differs or `changed` is set."""
    demand = compute_demand(context.state, job)
    if demand != job.demand:
        job.demand_time = context.state.time
    if changed or demand != job.demand:
        job.demand = demand
        context.observer.on_job_changed(job)

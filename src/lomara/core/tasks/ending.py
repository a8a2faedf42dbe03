"""Ending a task before its max_versions, without leaving an acknowledged update unpublished."""

from msgspec.structs import replace

from lomara.core.context import Context
from lomara.core.jobs.composition import get_last_version
from lomara.core.jobs.demand import (
    can_publish,
    finish_if_complete,
    get_open_version,
    refresh_demand,
)
from lomara.core.rounds.sealing import revoke_unusable_leases
from lomara.core.state import ClusterState, Job, Task


def find_earliest_end(state: ClusterState, job: Job) -> int:
    """Return the open round's version if any cell may have added an update, and else the last."""
    current = job.open_round
    may_have_updates = bool(current.entries)
    if state.active_cells:
        is_idle = job.demand == "none" and job.are_other_cells_idle
        may_have_updates |= not is_idle or current.box_count > 0
    return get_open_version(state, job) - (not (may_have_updates and can_publish(state, job)))


def apply_last_version(context: Context, task: Task) -> None:
    """Call after lowering stop_version or the budget of a task that is not merged."""
    job = context.state.jobs[task.job]
    job.spec = replace(job.spec, max_versions=get_last_version(task, task.spec))
    finish_if_complete(context.state, task, job)
    revoke_unusable_leases(context, job)
    refresh_demand(context, job, changed=True)

"""Each task's record of its merged job's splits, and the split that ends a stall."""

from lomara.core.commands import SplitJob
from lomara.core.jobs.demand import get_open_version
from lomara.core.jobs.members import count_reported_boxes, list_members_below_minimum
from lomara.core.state import ClusterState, Job
from lomara.core.updates.unacknowledged import is_minimum_uploaded
from lomara.protocol.api import Split


def record_split(state: ClusterState, job: Job, groups: list[list[str]], reason: str) -> None:
    """One group records the decision to stay merged. A sealed round is still published together."""
    if len(job.tasks) > 1 and (len(groups) > 1 or job.measure_affinity):
        last_version = get_open_version(state, job) - 1
        split = Split(groups, last_version, state.find_wall_time(), reason)
        for name in job.tasks:
            state.tasks[name].splits.append(split)


def plan_member_split(state: ClusterState, job: Job) -> SplitJob | None:
    """Split off the members without enough boxes with samples, once they stall the job.

    Apart, every group can lease the boxes whose updates were refused.
    """
    current, spec = job.open_round, job.spec
    if len(job.tasks) == 1 or job.demand != "train":
        return None
    task = state.tasks[job.tasks[0]]
    members = current.scarce_members or list_members_below_minimum(state, job)
    others = [name for name in job.tasks if name not in members]
    idle_seconds = state.time - max(task.versions[-1].publish_time, job.demand_time)
    if (
        not members
        or idle_seconds <= (spec.max_staleness + 2) * spec.round_seconds
        or count_reported_boxes(current) < max(spec.min_updates, current.min_box_count)
        or task.running_count
        or (state.has_cells and not (state.is_root and job.are_other_cells_idle))
        or is_minimum_uploaded(state, job)
    ):
        return None
    groups = [group for group in (others, *([name] for name in members)) if group]
    return SplitJob(groups, "too few boxes had samples of a member", is_final=False)

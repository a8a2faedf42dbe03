"""When a merged update without samples of a member may be acknowledged.

Its receipt holds for that member too, so its box could never train the member on that version.
It is refused unless other boxes can fill the member's minimum. Its box trains again once they can.
"""

from collections.abc import Container, Sequence

from lomara.core.context import Context
from lomara.core.jobs.demand import get_latest_version, refresh_demand
from lomara.core.jobs.members import count_member_boxes, get_member_minimum
from lomara.core.leases.lifecycle import decide_lease, get_base_version
from lomara.core.state import ClusterState, Job, Lease
from lomara.core.tasks.error_counts import record_error
from lomara.protocol.eligibility import is_job_offered
from lomara.protocol.link import SumStored


def refuse_empty_updates(
    context: Context, jobs: Sequence[Job], report: SumStored, leases: Sequence[Lease]
) -> list[Lease]:
    """Record which members each box has samples of, and return the leases that this rejects."""
    state = context.state
    if len(leases[0].tasks) == 1:
        return []
    empty_members = {
        lease.box: tuple(name for name in lease.tasks if not update.get_member_weight(name))
        for lease, update in zip(leases, report.updates, strict=True)
    }
    names = {name for members in empty_members.values() for name in members}
    scarce_members: list[str] = []
    for job in jobs:
        job.empty_members.update(empty_members)
        review_refused_boxes(context, job, empty_members)
        # Otherwise a later version frees the box.
        if job.sealed_round is None and get_base_version(leases[0]) == get_latest_version(
            state, job
        ):
            scarce_members += (
                name
                for name in job.tasks
                if name in names and _is_member_scarce(state, job, name, empty_members)
            )
    refused = [x for x in leases if not set(empty_members[x.box]).isdisjoint(scarce_members)]
    for lease in refused:
        for name in (name for name in empty_members[lease.box] if name in scarce_members):
            message = "the merged update has no samples of this task, and too few boxes have any"
            record_error(
                state.tasks[name], state.boxes[lease.box], "no_samples", state.time, message
            )
    if refused and state.gateway_sites.get(state.boxes[leases[0].box].site, 1) > 1:
        refused = list(leases)  # min_sum_size forbids a second sum of the others.
    if refused:
        for job in jobs:
            _exclude_boxes(job, refused, scarce_members)
    for lease in refused:
        decide_lease(context, lease, "lease_ended")
    return refused


def review_refused_boxes(context: Context, job: Job, uploaded_boxes: Container[str] = ()) -> None:
    """Readmit them once a member for which they were refused has enough other boxes."""
    state, names = context.state, job.open_round.scarce_members
    if names and not all(_is_member_scarce(state, job, name, uploaded_boxes) for name in names):
        readmit_refused_boxes(job)
        refresh_demand(context, job, changed=True)


def _is_member_scarce(
    state: ClusterState, job: Job, task: str, uploaded_boxes: Container[str]
) -> bool:
    """Whether the open round lacks the task's minimum even with the boxes known to have samples."""
    remote, missing_count = job.open_round.remote, _count_missing_boxes(state, job, task)
    missing_count -= remote.sampled_counts.get(task, 0) if remote else 0
    return bool(_subtract_sampled_boxes(state, job, {task: missing_count}, uploaded_boxes))


def count_sampled_boxes(state: ClusterState, job: Job) -> dict[str, int]:
    """Return this cell's RoundCount.sampled_counts, each up to the number that the round lacks."""
    missing_counts = {task: _count_missing_boxes(state, job, task) for task in job.tasks}
    remaining_counts = _subtract_sampled_boxes(state, job, missing_counts, ())
    counts = {task: x - remaining_counts.get(task, 0) for task, x in missing_counts.items()}
    return {task: count for task, count in counts.items() if count > 0}


def _count_missing_boxes(state: ClusterState, job: Job, task: str) -> int:
    current = job.open_round
    return get_member_minimum(state, current, task) - count_member_boxes(current, task)


def _subtract_sampled_boxes(
    state: ClusterState, job: Job, missing_counts: dict[str, int], uploaded_boxes: Container[str]
) -> dict[str, int]:
    """Return the positive counts that remain with this cell's boxes known to have samples."""
    current = job.open_round
    counts = {task: count for task, count in missing_counts.items() if count > 0}
    for name, empty_members in job.empty_members.items():
        if not counts:
            break
        tasks = [
            task
            for task in counts
            if task not in empty_members
            and (name not in current.boxes or name in current.empty_boxes.get(task, ()))
        ]
        if not tasks or (box := state.boxes.get(name)) is None:
            continue
        if name in uploaded_boxes or (
            box.worker is not None
            and is_job_offered(box.capacity, job.spec, job.tenants, job.tasks)
        ):
            for task in tasks:
                counts[task] -= 1
                if not counts[task]:
                    del counts[task]
    return counts


def _exclude_boxes(job: Job, leases: Sequence[Lease], scarce_members: Sequence[str]) -> None:
    """After a split, a group without these members, or of one task, can use the boxes at once."""
    current = job.open_round
    if len(job.tasks) > 1 and not set(job.tasks).isdisjoint(scarce_members):
        names = {*current.scarce_members, *scarce_members}
        current.scarce_members = tuple(name for name in job.tasks if name in names)
        current.refused_boxes.update(lease.box for lease in leases)
        job.contributors.update(lease.box for lease in leases)


def readmit_refused_boxes(job: Job) -> None:
    """The caller notifies the observer."""
    current = job.open_round
    job.contributors -= current.refused_boxes
    current.refused_boxes, current.scarce_members = set(), ()

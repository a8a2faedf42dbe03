"""Continuing a job without the blobs that no live node can read.

Only a user's RecoverTask discards anything. Until then the job waits, and it resumes by itself
when the blobs return. See journal/task-recovery.md.
"""

from dataclasses import dataclass

from lomara.core.blobs import release_blob, retain_blob
from lomara.core.cells.outbox import send_message
from lomara.core.cells.state import PendingSum, Reopening
from lomara.core.commands import RevokeTraining, SetUnreadableBlobs
from lomara.core.context import Context
from lomara.core.jobs.composition import mark_replaced_trunks, split_job
from lomara.core.jobs.demand import get_latest_version, refresh_demand, refresh_evaluations
from lomara.core.jobs.inputs import UPLOADED_KINDS, find_unreadable_inputs
from lomara.core.jobs.keyframes import release_keyframe
from lomara.core.jobs.patches import drop_unreadable_patches
from lomara.core.jobs.splits import record_split
from lomara.core.leases.lifecycle import get_job_leases, revoke_lease
from lomara.core.rounds.publication import append_version
from lomara.core.rounds.reopening import list_own_sums, rebuild_round, revoke_lost_leases
from lomara.core.rounds.sealing import advance_round
from lomara.core.state import ClusterState, Job, Task, Version
from lomara.core.tasks.changes import apply_due_changes
from lomara.core.tasks.lost_history import LostHistory, discard_lost_history, find_lost_history
from lomara.core.tasks.retention import get_version, list_versions, release_version
from lomara.protocol.errors import LomaraError


@dataclass(frozen=True)
class GroupRecovery:
    """What a recovery does to the members of a job that have the same latest readable version."""

    tasks: list[str]
    model_version: int | None  # None: the task has no readable model, and stays as it is.
    # The model that the pending updates and the optimizer state belong to is lost.
    is_rollback: bool
    lost_leases: list[str]
    kept_update_count: int
    resets_optimizer: bool


def set_unreadable_blobs(context: Context, command: SetUnreadableBlobs) -> None:
    state = context.state
    stalled_jobs = {job.name for job in state.jobs.values() if find_unreadable_inputs(state, job)}
    state.unreadable_blob_ids.update(command.added)
    state.unreadable_blob_ids.difference_update(command.removed)
    for job in state.jobs.values():
        drop_unreadable_patches(context, job, state.unreadable_blob_ids)
        if job.keyframe_id in state.unreadable_blob_ids:
            release_keyframe(context, job)
            context.mark_job(job)
        is_stalled = bool(find_unreadable_inputs(state, job))
        if is_stalled != (job.name in stalled_jobs):
            refresh_demand(context, job, changed=True)
        elif job.evaluation_review_time is not None:  # It may evaluate an earlier version.
            refresh_evaluations(context, job)
            context.mark_job(job)


def _is_readable(state: ClusterState, blob_id: str | None) -> bool:
    return blob_id is not None and blob_id not in state.unreadable_blob_ids


def find_model_version(state: ClusterState, task: Task) -> int | None:
    """Return the number of the latest version from which the task can continue."""
    if _is_readable(state, state.jobs[task.job].model_id):  # A merged model has every member's.
        return task.versions[-1].number
    versions = reversed(list_versions(task))
    return next((item.number for item in versions if _is_readable(state, item.model_id)), None)


def has_current_counts(state: ClusterState, job: Job) -> bool:
    """Whether every other cell has listed its updates since it applied the job's definition."""
    count = job.open_round.remote
    return not state.active_cells or (count is not None and count.revision == job.revision)


def revoke_training(context: Context, command: RevokeTraining) -> None:
    """A stalled job gets no new lease, so the counts of its next revision list every receipt."""
    state, job = context.state, context.state.jobs[command.job]
    if state.is_root:
        send_message(state, state.active_cells, command)
        job.is_training_revoked = True
        context.mark_job(job)
    else:
        revoke_lost_leases(context, job, is_rollback=True)


def plan_recovery(state: ClusterState, task: Task) -> list[GroupRecovery]:
    """Return the groups into which the task's job is divided, or [] if it lacks nothing.

    Raises `conflict` if the task cannot continue.
    """
    job, name = state.jobs[task.job], task.spec.name
    if not _has_lost_job_state(state, job):
        return []
    if not has_current_counts(state, job):
        raise LomaraError(
            "unavailable",
            f"not every cell has listed its pending updates of task {name!r} yet, so nothing was "
            "changed; see `lomara status`",
        )
    number, latest = find_model_version(state, task), get_latest_version(state, job)
    if number is None:
        raise LomaraError(
            "conflict",
            f"no live node can read any version of task {name!r}, so nothing was changed. Start "
            "a node that holds one, restore a backup, or submit a copy of the model as a new task",
        )
    if number < latest == job.spec.max_versions:
        remedy = f"to continue from it, first run `lomara task update {name} max_versions=NUMBER`"
        if task.info.privacy and task.info.privacy.last_version == latest:
            remedy = "the task has spent its privacy budget"
        raise LomaraError(
            "conflict",
            f"task {name!r} has published its last version, {latest}, which is unreadable. "
            f"Version {number} can be pulled; {remedy}",
        )
    return [_plan_group(state, job, group) for group in _group_members(state, job)]


def _has_lost_job_state(state: ClusterState, job: Job) -> bool:
    """A finished job needs no optimizer state or sum, but a backup does."""
    return (
        bool(set(find_unreadable_inputs(state, job).values()) - UPLOADED_KINDS)
        or job.optimizer_state_id in state.unreadable_blob_ids
        or any(item.is_unreadable for item in _list_pending_sums(state, job))
    )


def find_lost_histories(state: ClusterState, task: Task) -> dict[str, LostHistory]:
    """Return, by task name, the earlier versions and the manifests that a recovery discards.

    It covers the other members only if it changes their job too.
    """
    job, histories = state.jobs[task.job], {}
    for name in job.tasks if _has_lost_job_state(state, job) else [task.spec.name]:
        number = find_model_version(state, state.tasks[name])
        if number is not None:
            history = find_lost_history(state, state.tasks[name], number)
            if not history.is_empty:
                histories[name] = history
    return histories


def needs_recovery(state: ClusterState, task: Task) -> bool:
    """Whether the task references an unreadable blob that only a recovery discards."""
    is_job_affected = _has_lost_job_state(state, state.jobs[task.job])
    return is_job_affected or bool(find_lost_histories(state, task))


def _group_members(state: ClusterState, job: Job) -> list[list[str]]:
    """Members share a trunk only at one version. Their versions 0 may have different trunks."""
    groups: dict[int | str, list[str]] = {}
    for name in job.tasks:
        number = find_model_version(state, state.tasks[name])
        if number is None or number == 0 < get_latest_version(state, job):
            groups[name] = [name]
        else:
            groups.setdefault(number, []).append(name)
    return list(groups.values())


def _plan_group(state: ClusterState, job: Job, names: list[str]) -> GroupRecovery:
    number = find_model_version(state, state.tasks[names[0]])
    pending_sums = _list_pending_sums(state, job)
    pending_count = sum(len(item.leases) for item in pending_sums)
    if number is None:
        return GroupRecovery(names, None, False, [], pending_count, False)
    latest = state.tasks[job.tasks[0]].versions[-1]
    # Before version 1, every member trains the trunk of one model.
    is_trunk_lost = latest.number == 0 and not (
        _is_readable(state, job.model_id) or _is_readable(state, job.trunk_id or latest.model_id)
    )
    is_rollback = number < latest.number or is_trunk_lost
    lost_leases = [
        lease_id
        for item in pending_sums
        if is_rollback or item.is_unreadable
        for lease_id in item.leases
    ]
    resets_optimizer = job.optimizer_state_id is not None and (
        is_rollback or not _is_readable(state, job.optimizer_state_id)
    )
    kept_count = pending_count - len(lost_leases)
    return GroupRecovery(names, number, is_rollback, lost_leases, kept_count, resets_optimizer)


def _list_pending_sums(state: ClusterState, job: Job) -> list[PendingSum]:
    """Return those of all cells."""
    return [*list_own_sums(state, job), *job.remote_sums]


def recover_task(context: Context, task: Task) -> None:
    state = context.state
    groups, job = plan_recovery(state, task), state.jobs[task.job]
    histories = find_lost_histories(state, task)
    for name, history in histories.items():
        discard_lost_history(context, state.tasks[name], history)
    if histories and not groups:
        _revoke_blocked_evaluations(context, job)
        context.mark_job(job)
        refresh_evaluations(context, job)
    if len(groups) > 1:
        partition = [group.tasks for group in groups]
        record_split(state, job, partition, "a recovery found no common latest model")
        split_job(context, job, partition)
    for group in groups:
        _recover_group(context, state.jobs[state.tasks[group.tasks[0]].job], group)


def _revoke_blocked_evaluations(context: Context, job: Job) -> None:
    for lease in get_job_leases(context.state, job):
        if not lease.train and not _is_readable(context.state, lease.model_id):
            revoke_lease(context, lease)


def _recover_group(context: Context, job: Job, group: GroupRecovery) -> None:
    state = context.state
    if group.model_version is None:
        return
    revoke_lost_leases(context, job, is_rollback=group.is_rollback)
    lost_ids = tuple(x.blob_id for x in _list_pending_sums(state, job) if x.is_unreadable)
    rebuild_round(context, job, Reopening(job.open_round.serial + 1, group.is_rollback, lost_ids))
    if group.resets_optimizer:
        release_blob(context, job.optimizer_state_id)
        job.optimizer_state_id = None
    if group.is_rollback:
        _roll_back_model(context, job, group.model_version)
    if not _is_readable(state, job.model_id):
        release_blob(context, job.model_id)
        release_keyframe(context, job)
        is_composed = len(job.tasks) > 1 or job.trunk_id is not None
        job.model_id = None if is_composed else state.tasks[job.tasks[0]].versions[-1].model_id
        retain_blob(state, job.model_id)
    apply_due_changes(context, job)
    refresh_demand(context, job, changed=True)
    advance_round(context, job)


def _roll_back_model(context: Context, job: Job, number: int) -> None:
    """Publish the model of version `number` again, so that no version changes or goes backward."""
    state = context.state
    tasks = [state.tasks[name] for name in job.tasks]
    release_blob(context, job.trunk_id)
    job.trunk_id = None
    if number == get_latest_version(state, job):
        mark_replaced_trunks(tasks)
        return
    for task in tasks:
        for lost in list_versions(task):
            if lost.number > number:
                lost.is_pinned = False
                release_version(context, lost)
        source = get_version(task, number)
        retain_blob(state, source.model_id)
        version = Version(
            number=task.versions[-1].number + 1,
            digest=source.digest,
            size=source.size,
            model_id=source.model_id,
            manifest_id=None,
            update_count=0,
            due_time=state.time,
            publish_time=state.time,
            node=state.leader,
            job=job.name,
            publish_wall_time=state.find_wall_time(),
            restored_from=number,
        )
        append_version(context, job, task, version)

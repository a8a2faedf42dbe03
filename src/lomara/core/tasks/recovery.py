"""Continuing a job without the blobs that no live node can read.

Only a user's RecoverTask discards anything. Until then the job waits, and it resumes by itself
when the blobs return. See journal/task-recovery.md.
"""

from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from lomara.core.blobs import release_blob, retain_blob
from lomara.core.commands import SetUnreadableBlobs
from lomara.core.context import Context
from lomara.core.jobs.composition import mark_replaced_trunks, split_job
from lomara.core.jobs.demand import get_latest_version, refresh_demand, refresh_evaluations
from lomara.core.jobs.inputs import find_unreadable_inputs, list_pending_rounds
from lomara.core.jobs.patches import drop_unreadable_patches
from lomara.core.jobs.splits import record_split
from lomara.core.leases.lifecycle import get_job_leases, revoke_lease
from lomara.core.rounds.publication import append_version
from lomara.core.rounds.sealing import advance_round, create_round
from lomara.core.rounds.staleness import decrement_staleness
from lomara.core.state import ClusterState, Job, ManifestEntry, Round, Sum, Task, Version
from lomara.core.tasks.changes import apply_due_changes
from lomara.core.tasks.lost_history import LostHistory, discard_lost_history, find_lost_history
from lomara.core.tasks.retention import get_version, list_versions, release_version
from lomara.core.updates.empty import readmit_refused_boxes
from lomara.protocol.errors import LomaraError
from lomara.protocol.values import parse_lease_id


class _RoundPart(NamedTuple):
    """Sums that can be kept or discarded independently of the round's others."""

    sums: list[Sum]
    entries: list[ManifestEntry]
    weight: float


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
        is_stalled = bool(find_unreadable_inputs(state, job))
        if is_stalled != (job.name in stalled_jobs):
            refresh_demand(context, job, changed=True)
        elif job.evaluation_review_time is not None:  # It may evaluate an earlier version.
            refresh_evaluations(context, job)


def _is_readable(state: ClusterState, blob_id: str | None) -> bool:
    return blob_id is not None and blob_id not in state.unreadable_blob_ids


def find_model_version(state: ClusterState, task: Task) -> int | None:
    """Return the number of the latest version from which the task can continue."""
    if _is_readable(state, state.jobs[task.job].model_id):  # A merged model has every member's.
        return task.versions[-1].number
    versions = reversed(list_versions(task))
    return next((item.number for item in versions if _is_readable(state, item.model_id)), None)


def plan_recovery(state: ClusterState, task: Task) -> list[GroupRecovery]:
    """Return the groups into which the task's job is divided, or [] if it lacks nothing.

    Raises `conflict` if the task cannot continue.
    """
    job, name = state.jobs[task.job], task.spec.name
    if not _has_lost_job_state(state, job):
        return []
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
        bool(set(find_unreadable_inputs(state, job).values()) - {"bundle"})
        or job.optimizer_state_id in state.unreadable_blob_ids
        or any(_is_part_lost(state, part) for part in _list_parts(job))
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
    pending_count = sum(len(pending.entries) for pending in list_pending_rounds(job))
    if number is None:
        return GroupRecovery(names, None, False, [], pending_count, False)
    latest = state.tasks[job.tasks[0]].versions[-1]
    # Before version 1, every member trains the trunk of one model.
    is_trunk_lost = latest.number == 0 and not (
        _is_readable(state, job.model_id) or _is_readable(state, job.trunk_id or latest.model_id)
    )
    is_rollback = number < latest.number or is_trunk_lost
    lost_leases = [
        entry.lease
        for part in _list_parts(job)
        if is_rollback or _is_part_lost(state, part)
        for entry in part.entries
    ]
    resets_optimizer = job.optimizer_state_id is not None and (
        is_rollback or not _is_readable(state, job.optimizer_state_id)
    )
    kept_count = pending_count - len(lost_leases)
    return GroupRecovery(names, number, is_rollback, lost_leases, kept_count, resets_optimizer)


def _list_parts(job: Job) -> list[_RoundPart]:
    """Return one part for each sum. A round's entries are in the order of its sums."""
    parts = []
    for pending in list_pending_rounds(job):
        # The sums that an earlier release stored have no update_count. They precede the others,
        # and form one part.
        counted_sums = [item for item in pending.sums if item.update_count]
        start_index = len(pending.entries) - sum(item.update_count for item in counted_sums)
        if other_sums := [item for item in pending.sums if not item.update_count]:
            weight = pending.total_weight - sum(item.weight for item in counted_sums)
            parts.append(_RoundPart(other_sums, pending.entries[:start_index], weight))
        for item in counted_sums:
            end_index = start_index + item.update_count
            parts.append(_RoundPart([item], pending.entries[start_index:end_index], item.weight))
            start_index = end_index
    return parts


def _is_part_lost(state: ClusterState, part: _RoundPart) -> bool:
    return not all(_is_readable(state, item.blob_id) for item in part.sums)


def recover_task(context: Context, task: Task) -> None:
    state = context.state
    groups, job = plan_recovery(state, task), state.jobs[task.job]
    histories = find_lost_histories(state, task)
    for name, history in histories.items():
        discard_lost_history(context, state.tasks[name], history)
    if histories and not groups:
        _revoke_blocked_evaluations(context, job)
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
    for lease in get_job_leases(state, job):
        if (group.is_rollback and lease.train) or not _is_readable(state, lease.model_id):
            revoke_lease(context, lease)
    _rebuild_round(context, job, keeps_readable_sums=not group.is_rollback)
    if group.resets_optimizer:
        release_blob(context, job.optimizer_state_id)
        job.optimizer_state_id = None
    if group.is_rollback:
        _roll_back_model(context, job, group.model_version)
    if not _is_readable(state, job.model_id):
        release_blob(context, job.model_id)
        is_composed = len(job.tasks) > 1 or job.trunk_id is not None
        job.model_id = None if is_composed else state.tasks[job.tasks[0]].versions[-1].model_id
        retain_blob(state, job.model_id)
    apply_due_changes(context, job)
    refresh_demand(context, job, changed=True)
    advance_round(context, job)


def _rebuild_round(context: Context, job: Job, *, keeps_readable_sums: bool) -> None:
    """Replace the sealed and the open round with one open round, which needs the minimum again.

    Its ID is new, so no worker uses a subtotal or reports a result that has a discarded sum.
    """
    state, previous_rounds = context.state, list_pending_rounds(job)
    readmit_refused_boxes(job)
    if job.sealed_round is not None:
        decrement_staleness(job.open_round)
    rebuilt = create_round(state)
    for part in _list_parts(job):
        if keeps_readable_sums and not _is_part_lost(state, part):
            _append_part(rebuilt, part)
            continue
        for item in part.sums:
            release_blob(context, item.blob_id)
    job.contributors &= rebuilt.boxes  # The boxes of the discarded updates may train again.
    # A migrated outlier has an entry, but its box may not count toward the minimum.
    rebuilt.boxes &= {box for pending in previous_rounds for box in pending.boxes}
    for name in job.tasks:
        entries = [entry for entry in rebuilt.entries if entry.get_member_weight(name)]
        if empty_boxes := rebuilt.boxes - _get_boxes(entries):
            rebuilt.empty_boxes[name] = empty_boxes
    if rebuilt.entries:
        rebuilt.open_time = previous_rounds[0].open_time
        rebuilt.min_box_count = max(item.min_box_count for item in previous_rounds)
    job.sealed_round, job.open_round = None, rebuilt


def _append_part(target: Round, part: _RoundPart) -> None:
    for item in part.sums:
        start_index = target.sums[-1].end_index if target.sums else 0
        end_index = start_index + item.end_index - item.start_index
        target.sums.append(replace(item, start_index=start_index, end_index=end_index))
    target.entries += part.entries
    target.boxes |= _get_boxes(part.entries)
    target.total_weight += part.weight


def _get_boxes(entries: list[ManifestEntry]) -> set[str]:
    return {parse_lease_id(entry.lease)[0] for entry in entries}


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

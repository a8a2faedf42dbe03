"""Operations on a task that needs blobs which no live node can read."""

from lomara.coordinator.api.access import can_access_tenant
from lomara.coordinator.api.calls import Action, Call, Change, Query
from lomara.core.commands import Command, RecoverTask, RevokeTraining
from lomara.core.compatibility import prepares_rollback
from lomara.core.jobs.demand import get_latest_version
from lomara.core.jobs.inputs import UPLOADED_KINDS, find_unreadable_inputs, list_pending_rounds
from lomara.core.state import ClusterState, Job, Task
from lomara.core.tasks.lost_history import LostHistory
from lomara.core.tasks.recovery import (
    GroupRecovery,
    find_lost_histories,
    find_model_version,
    has_current_counts,
    plan_recovery,
)
from lomara.core.tasks.retention import find_best_version
from lomara.protocol.errors import LomaraError
from lomara.protocol.recovery_api import RecoveryRequest, TaskLoss, TaskRecovery

_UPLOAD_REMEDIES = {
    "bundle": "push the same files again with `lomara bundle push`",
    "frozen tensors": "submit it again, or another task of its tenant with the same tensors",
}


def describe_unreadable_inputs(state: ClusterState, task: Task) -> str:
    """Return the cause of the task's stall and its remedies, or an empty string."""
    inputs = find_unreadable_inputs(state, state.jobs[task.job])
    if not inputs:
        return ""
    kinds = list(dict.fromkeys(inputs.values()))
    blobs = [state.blobs[key] for key in inputs if key in state.blobs]  # Others are a cell's sums.
    holders = sorted({node for blob in blobs for node in (*blob.copies, *blob.former_holders)})
    remedies = [_UPLOAD_REMEDIES[kind] for kind in kinds if kind in UPLOADED_KINDS]
    if find_model_version(state, task) is None:
        remedies = [
            "restore a backup or submit a copy of the model as a new task, because no version is "
            "readable from which `lomara task recover` could continue"
        ]
    elif not UPLOADED_KINDS.issuperset(kinds):
        remedies.append(
            f"continue with `lomara task recover {task.spec.name} --accept-data-loss`, which "
            "without that option only lists the loss"
        )
    cause = f"no live node can read its {' or '.join(kinds)}"
    if len(blobs) < len(inputs):
        holders = [*holders, "the node of another cell that held it"]
    if not holders:
        return f"{cause}; {', and '.join(remedies)}"
    return (
        f"{cause}. It resumes by itself when a copy returns on {' or '.join(holders)}. "
        f"If every copy is lost, {', and '.join(remedies)}"
    )


def _list_losses(group: GroupRecovery, latest: int) -> list[TaskLoss]:
    if (number := group.model_version) is None:
        return []
    return [
        TaskLoss(
            task=name,
            model_version=number,
            restored_version=latest + 1 if number < latest else None,
            lost_versions=list(range(number + 1, latest + 1)),
            lost_leases=group.lost_leases,
            kept_update_count=group.kept_update_count,
            is_optimizer_state_lost=group.resets_optimizer,
        )
        for name in group.tasks
    ]


def _add_lost_history(loss: TaskLoss, task: Task, history: LostHistory) -> list[str]:
    """Add `history` to `loss`, and warn of each archive, and each pinned or best version."""
    loss.lost_earlier_versions = [version.number for version in history.models]
    loss.lost_manifests = [version.number for version in history.manifests]
    best = find_best_version(task)
    archive_warnings = [
        f"{loss.task} loses archived records of versions {x.first_number} to {x.last_number}"
        for x in history.archives
    ]
    if numbers := [x.number for x in history.optimizer_states if x.number < loss.model_version]:
        archive_warnings.append(
            f"a fork of versions {numbers} of {loss.task} will lack its optimizer state"
        )
    return archive_warnings + [
        f"lost version {version.number} of {loss.task} is "
        f"{'its best version' if version is best else 'pinned'}"
        for version in history.models
        if version is best or version.is_pinned
    ]


def _describe_limit(task: Task, job: Job, restored_version: int) -> str:
    """Return a warning if the restored version counts against a limit of the task."""
    name = task.spec.name
    if budget := task.info.privacy:
        return (
            f"the lost versions and version {restored_version} count toward the privacy budget of "
            f"{name}, which still ends at version {budget.last_version}"
        )
    if restored_version == job.spec.max_versions:
        return (
            f"version {restored_version} is the last of {name}; to train on, run "
            f"`lomara task update {name} max_versions=NUMBER`"
        )
    return ""


def _count_pending_updates(job: Job) -> int:
    """Those of the other cells are from their last reports, or their parts of the sealed round."""
    count = job.open_round.remote
    remote_count = count.box_count + count.extra_update_count if count else 0
    return remote_count + sum(pending.update_count for pending in list_pending_rounds(job))


def preview_recovery(call: Call) -> TaskRecovery:
    state, task = call.state, call.get_task()
    job, name = state.jobs[task.job], task.spec.name
    node_count = len({info.node for info in state.list_node_workers()})
    if node_count < state.copy_count:  # Which blobs are unreadable is not decided meanwhile.
        raise LomaraError(
            "conflict",
            f"no task can continue with {node_count} live aggregator nodes; first start or "
            f"replace nodes until there are {state.copy_count}",
        )
    if cells := call.controller.cells.list_unlinked_cells():
        raise LomaraError(
            "unavailable",
            f"the cells {cells} have no link to the root, so their pending updates of task "
            f"{name!r} are unknown, and nothing was changed; see `lomara status`",
        )
    groups, latest = plan_recovery(state, task), get_latest_version(state, job)
    if groups and not all(can_access_tenant(call.identity, tenant) for tenant in job.tenants):
        raise LomaraError(
            "forbidden",
            f"task {name!r} is merged with another tenant's task, whose updates a recovery would "
            "discard too. Ask an operator, or pause the task first, which splits it off",
        )
    losses = [loss for group in groups for loss in _list_losses(group, latest)]
    histories = find_lost_histories(state, task)
    if histories and not groups:
        unchanged = GroupRecovery([name], latest, False, [], _count_pending_updates(job), False)
        losses = _list_losses(unchanged, latest)
    warnings = [
        _describe_limit(state.tasks[loss.task], job, loss.restored_version)
        for loss in losses
        if loss.restored_version is not None
    ]
    for loss in losses:
        if loss.task in histories:
            warnings += _add_lost_history(loss, state.tasks[loss.task], histories[loss.task])
    if len(groups) > 1:
        partition = " | ".join(",".join(group.tasks) for group in groups)
        warnings.append(f"the merged tasks have no common latest model, and split: {partition}")
    warnings += [
        f"no version of {group.tasks[0]} is readable, so it stays stalled"
        for group in groups
        if group.model_version is None
    ]
    for kind in sorted(UPLOADED_KINDS.intersection(find_unreadable_inputs(state, job).values())):
        subject = f"bundle {job.spec.bundle}" if kind == "bundle" else f"its {kind}"
        message = f"no live node can read {subject}; {_UPLOAD_REMEDIES[kind]}"
        if not losses:
            raise LomaraError("conflict", message)
        warnings.append(message)
    return TaskRecovery(name, losses, [warning for warning in warnings if warning])


def _prepare_rollback(state: ClusterState, task: Task) -> Change | None:
    """Return None if the recovery discards no receipt that another cell may yet issue."""
    job = state.jobs[task.job]
    if job.is_training_revoked or not state.active_cells:
        return None
    if not any(group.is_rollback for group in plan_recovery(state, task)):
        return None
    if prepares_rollback(state):
        commands: list[Command] = [RevokeTraining(job.name)]
        return Change(commands, task.spec.name, is_prepared=lambda: has_current_counts(state, job))
    # held_count has the leases of offline boxes, which can return with their updates.
    if (count := job.open_round.remote) and (count.expects_updates or count.held_count):
        raise LomaraError(
            "unavailable",
            f"other cells may still acknowledge updates of task {task.spec.name!r}, so nothing was "
            "changed; repeat the command once its leases have ended",
        )
    return None


def recover_task(call: Call) -> Change:
    recovery = preview_recovery(call)
    name = recovery.task
    if not call.decode_body(RecoveryRequest).accept_data_loss:
        raise LomaraError(
            "invalid",
            "a recovery discards what no live node can read, even if a stopped node holds it; "
            "expected accept_data_loss to be true",
        )
    if not recovery.losses:
        return Change([], name, "nothing was lost", recovery, is_response_stored=True)
    if preparation := _prepare_rollback(call.state, call.get_task()):
        return preparation
    detail = "; ".join(
        f"task={loss.task} model_version={loss.model_version} "
        f"lost_version_count={len(loss.lost_versions)} lost_update_count={len(loss.lost_leases)} "
        f"is_optimizer_state_lost={loss.is_optimizer_state_lost} "
        f"lost_earlier_version_count={len(loss.lost_earlier_versions)} "
        f"lost_manifest_count={len(loss.lost_manifests)}"
        for loss in recovery.losses
    )
    return Change([RecoverTask(name)], name, detail, recovery, is_response_stored=True)


QUERIES: tuple[Query, ...] = (preview_recovery,)
ACTIONS: tuple[Action, ...] = (recover_task,)

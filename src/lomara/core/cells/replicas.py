"""A cell's replicas of the root's tasks and jobs.

A replica follows its definition in the order of the root's own steps: a split or a join, a
reopening or a publication, a change of the spec, an abort, and a seal.
"""

from collections import defaultdict

from msgspec.structs import replace

from lomara.core.blobs import add_remote_blob, get_blob, release_blob, retain_blob
from lomara.core.cells.counts import DELAY_TOLERANCE_SECONDS, set_medians
from lomara.core.cells.messages import JobDefinition, JobsChanged, TaskDefinition
from lomara.core.cells.state import Reopening
from lomara.core.context import Context
from lomara.core.evaluations.pending import close_evaluation
from lomara.core.jobs.composition import create_children, create_job, list_scalars, remove_job
from lomara.core.jobs.demand import get_latest_version, refresh_demand
from lomara.core.jobs.patches import drop_patches
from lomara.core.jobs.quantization import refresh_quantization
from lomara.core.leases.lifecycle import get_job_leases, revoke_lease
from lomara.core.leases.queued import revoke_unstartable_leases
from lomara.core.rounds.publication import end_sealed_round
from lomara.core.rounds.reopening import rebuild_round, revoke_lost_leases
from lomara.core.rounds.sealing import (
    advance_round,
    create_round,
    revoke_aborted_leases,
    revoke_unusable_leases,
    seal_round,
    stop_cancelled_leases,
)
from lomara.core.state import ClusterState, Job, Task, Version
from lomara.core.tasks.administration import remove_task
from lomara.core.tasks.changes import adopt_specs
from lomara.core.tasks.frozen import get_frozen_key, set_frozen_blob
from lomara.core.tasks.retention import apply_retention
from lomara.core.tasks.sites import apply_site_selection
from lomara.protocol.merge_patches import is_same_spec
from lomara.protocol.tasks import TaskSpec


def apply_definitions(context: Context, message: JobsChanged, time_offset: float) -> None:
    """time_offset converts the root's cluster time to this cell's."""
    state = context.state
    blob_ids = []
    for definition in message.jobs.values():
        for blob in definition.blobs:
            blob_ids.append(add_remote_blob(state, blob))
            state.unreadable_blob_ids.discard(blob.id)
        state.unreadable_blob_ids.update(definition.unreadable_blob_ids)
    _split_jobs(context, message)
    for name in message.deleted_tasks:
        remove_task(context, state.tasks[name])
    for name, definition in message.jobs.items():
        for item in definition.tasks:
            if item.frozen_id and item.info.frozen:
                retain_blob(state, item.frozen_id)
                key = get_frozen_key(item.spec.tenant, item.info.frozen.sha256)
                set_frozen_blob(context, key, item.frozen_id)
        job = state.jobs.get(name) or _create_replica(context, definition, time_offset)
        _follow_definition(context, job, definition, time_offset)
    for blob_id in blob_ids:
        release_blob(context, blob_id)


def _split_jobs(context: Context, message: JobsChanged) -> None:
    """Split each job whose members are now in smaller jobs, or deleted."""
    state = context.state
    groups_by_job: defaultdict[str, list[list[str]]] = defaultdict(list)
    groups = [definition.task_names for definition in message.jobs.values()]
    for group in groups + [[name] for name in message.deleted_tasks]:
        if (task := state.tasks.get(group[0])) and set(group) < set(state.jobs[task.job].tasks):
            groups_by_job[task.job].append(group)
    for name, groups in groups_by_job.items():
        parent = state.jobs[name]
        children = create_children(state, parent, groups)
        remove_job(context, parent)
        for child in children:
            refresh_demand(context, child, changed=True)


def _create_replica(context: Context, definition: JobDefinition, time_offset: float) -> Job:
    """Replace the jobs of the tasks that exist. They were withheld, so they have no update."""
    state, names = context.state, definition.task_names
    leases: dict[str, str] = {}
    for job_name in dict.fromkeys(state.tasks[name].job for name in names if name in state.tasks):
        previous = state.jobs[job_name]
        for lease in get_job_leases(state, previous):
            revoke_lease(context, lease)
        leases |= previous.leases
        remove_job(context, previous)
    for item in definition.tasks:
        if item.spec.name not in state.tasks:
            versions = [_create_version(state, item.model_id, definition.latest_version)]
            submit_time = item.submit_time + time_offset
            task = Task(item.spec, item.info, item.status, "", submit_time, versions, id=item.id)
            state.tasks[item.spec.name] = task
    job = create_job(state, names)
    job.leases, job.spec, job.abort_count = leases, definition.spec, definition.abort_count
    job.open_round.serial = definition.serial
    if definition.has_sealed_round:  # It was sealed before this cell had a site.
        job.sealed_round = create_round(state)
        job.sealed_round.is_sent = True
    apply_site_selection(context, job)
    return job


def _create_version(
    state: ClusterState, model_id: str, number: int, update_count: int = 0
) -> Version:
    """update_count has only the updates of this cell."""
    model = get_blob(state, model_id)
    retain_blob(state, model.id)
    return Version(
        number=number,
        digest=model.digest,
        size=model.size,
        model_id=model.id,
        manifest_id=None,
        update_count=update_count,
        due_time=state.time,
        publish_time=state.time,
        node="",
        job="",
    )


def _follow_definition(
    context: Context, job: Job, definition: JobDefinition, time_offset: float
) -> None:
    state = context.state
    tasks = [state.tasks[name] for name in job.tasks]
    previous_specs = [task.spec for task in tasks]
    was_cancelled, previous_minimum = tasks[0].status == "cancelled", job.spec.min_updates
    job.revision = definition.revision
    if definition.reopening and definition.reopening.serial > job.open_round.serial:
        _reopen_round(context, job, definition.reopening)
    if definition.latest_version > get_latest_version(state, job):
        _append_versions(context, job, definition)
    _copy_fields(context, job, definition)
    if any(map(_is_spec_changed, previous_specs, tasks)):
        job.scalars = list_scalars([task.spec for task in tasks])
        adopt_specs(context, job, previous_specs)
    elif job.spec.min_updates != previous_minimum:
        context.observer.on_job_removed(job)
    elif any(spec is not task.spec for spec, task in zip(previous_specs, tasks, strict=True)):
        context.observer.on_weights_changed()
    for task, item in zip(tasks, definition.tasks, strict=True):
        _copy_panel(context, task, item)
    if job.abort_count < definition.abort_count:
        job.abort_count = definition.abort_count
        revoke_aborted_leases(context, job)
    if job.open_round.serial < definition.serial:
        seal_round(context, job)
    assert job.open_round.serial == definition.serial
    _copy_times(job, definition, time_offset)
    revoke_unusable_leases(context, job)
    refresh_demand(context, job, changed=True)
    revoke_unstartable_leases(context, job)
    if tasks[0].status == "cancelled" and not was_cancelled:
        stop_cancelled_leases(context, job)
    advance_round(context, job)


def _reopen_round(context: Context, job: Job, reopening: Reopening) -> None:
    revoke_lost_leases(context, job, is_rollback=reopening.is_rollback)
    rebuild_round(context, job, reopening)


def _append_versions(context: Context, job: Job, definition: JobDefinition) -> None:
    state = context.state
    update_count = len(job.sealed_round.entries) if job.sealed_round else 0
    for item in definition.tasks:
        task = state.tasks[item.spec.name]
        number = definition.latest_version
        task.versions.append(_create_version(state, item.model_id, number, update_count))
    job.contributors, job.moved_contributors = set(), {}
    if job.sealed_round:  # A rollback publishes without one.
        end_sealed_round(context, job, job.sealed_round)


def _copy_fields(context: Context, job: Job, definition: JobDefinition) -> None:
    state = context.state
    for item in definition.tasks:
        task = state.tasks[item.spec.name]
        task.info, task.status, task.pending_changes = item.info, item.status, item.pending_changes
        if not is_same_spec(task.spec, item.spec):  # The task's records compare it by identity.
            task.spec = item.spec
    retain_blob(state, definition.model_id)
    release_blob(context, job.model_id)
    job.model_id, job.model_norm = definition.model_id, definition.model_norm
    retain_blob(state, definition.keyframe_id)
    release_blob(context, job.keyframe_id)
    job.keyframe_id = definition.keyframe_id
    for patch in definition.patches:
        retain_blob(state, patch.blob_id)
    drop_patches(context, job, len(job.patches))
    job.patches = definition.patches
    job.spec, job.measure_affinity = definition.spec, definition.measure_affinity
    job.download_bytes, job.upload_bytes = definition.download_bytes, definition.upload_bytes
    job.quantized_rounds = definition.quantized_rounds
    refresh_quantization(job)
    job.is_withheld, job.is_stalled = definition.is_withheld, definition.has_unreadable_inputs
    set_medians(context, job, definition.medians)


def _copy_panel(context: Context, task: Task, definition: TaskDefinition) -> None:
    """Keep this cell's results of each version for as long as the root does."""
    state, panel = context.state, task.panel
    panel.revision, panel.quotas = definition.panel_revision, definition.panel_quotas
    panel.candidate_numbers = definition.candidate_numbers
    apply_retention(context, task)
    previous = {version.number: version for version in task.kept_versions}
    task.kept_versions = []
    for item in definition.earlier_versions:
        version = previous.pop(item.number, None)
        is_needed = item.number in panel.candidate_numbers or item.number in task.open_evaluations
        if is_needed and item.model_id and version is None:
            version = _create_version(state, item.model_id, item.number)
            version.has_deleted_results = item.has_deleted_results
            version.has_earlier_evaluations = True  # Only a contest needs further results.
        elif is_needed and version and version.model_id is None:
            version.model_id = item.model_id
            retain_blob(state, item.model_id)
        if version and (is_needed or not item.has_deleted_results):
            task.kept_versions.append(version)
    for version in previous.values():
        release_blob(context, version.model_id)
        close_evaluation(state, task, version.number)


def _is_spec_changed(previous: TaskSpec, task: Task) -> bool:
    """A weight is no setting of a lease."""
    return previous is not task.spec and not is_same_spec(
        replace(previous, weight=task.spec.weight), task.spec
    )


def _copy_times(job: Job, definition: JobDefinition, time_offset: float) -> None:
    """Convert each open_time once, because the scheduler takes any change for a new round."""
    current = job.open_round
    if current.root_open_time != definition.open_time:
        current.root_open_time = definition.open_time
        current.open_time = definition.open_time + time_offset
    if definition.delayed_seconds > current.delayed_seconds + DELAY_TOLERANCE_SECONDS:
        current.delayed_end_time = current.open_time + definition.delayed_seconds

"""The root's definitions of its jobs, from which the other cells maintain their replicas."""

from collections.abc import Iterable

from msgspec.structs import replace

from lomara.core.blobs import get_blob
from lomara.core.cells.messages import JobDefinition, JobsChanged, TaskDefinition, VersionDefinition
from lomara.core.cells.outbox import send_message
from lomara.core.cells.state import Medians
from lomara.core.compatibility import has_evaluation_record, omits_pending_settings
from lomara.core.evaluations.record import list_requested_numbers
from lomara.core.evaluations.version_4.ranking import is_open
from lomara.core.jobs.demand import get_latest_version
from lomara.core.jobs.families import is_withheld
from lomara.core.jobs.inputs import find_unreadable_inputs
from lomara.core.state import ClusterState, Job, Task, Version
from lomara.core.tasks.frozen import get_frozen_blob_id
from lomara.core.tasks.retention import list_versions
from lomara.protocol.api import TaskChange

_LARGE_KEYS = ("config", "tensor_order")


def send_definitions(
    state: ClusterState, job_names: Iterable[str], deleted_tasks: list[str]
) -> None:
    """Give each of the jobs that still exists a new revision, and queue it for the cells."""
    definitions = {}
    for job in filter(None, map(state.jobs.get, job_names)):
        state.last_revision = job.revision = state.last_revision + 1
        definition = definitions[job.name] = _define_job(state, job)
        job.is_training_revoked &= definition.has_unreadable_inputs
    blob_ids = [blob.id for definition in definitions.values() for blob in definition.blobs]
    send_message(state, state.active_cells, JobsChanged(definitions, deleted_tasks), blob_ids)


def _define_version(
    state: ClusterState, task: Task, version: Version, requested_numbers: list[int]
) -> VersionDefinition:
    is_evaluated = version.number in requested_numbers
    if task.panel.parts and not has_evaluation_record(state):
        is_evaluated |= is_open(task, version)
    model_id = version.model_id if is_evaluated else None
    return VersionDefinition(version.number, model_id, version.has_deleted_results)


def _define_pending_changes(state: ClusterState, task: Task) -> list[TaskChange]:
    """A cell reads only their limits and sites. It gets the rest with the spec that they make."""
    if not omits_pending_settings(state):
        return task.pending_changes
    return [
        replace(change, changes={x: y for x, y in change.changes.items() if x not in _LARGE_KEYS})
        for change in task.pending_changes
    ]


def _define_task(state: ClusterState, task: Task) -> TaskDefinition:
    model_id = task.versions[-1].model_id
    assert model_id is not None
    numbers = task.panel.candidate_numbers if task.panel.parts else []
    if has_evaluation_record(state):
        numbers = list_requested_numbers(state, task)
    earlier_versions = (version for version in list_versions(task)[:-1] if version.model_id)
    return TaskDefinition(
        id=task.id,
        spec=task.spec,
        info=task.info,
        status=task.status,
        submit_time=task.submit_time,
        pending_changes=_define_pending_changes(state, task),
        model_id=model_id,
        earlier_versions=[_define_version(state, task, x, numbers) for x in earlier_versions],
        panel_revision=task.panel.revision,
        panel_quotas=task.panel.quotas,
        candidate_numbers=numbers,
        frozen_id=get_frozen_blob_id(state, task),
    )


def _define_job(state: ClusterState, job: Job) -> JobDefinition:
    tasks = [_define_task(state, state.tasks[name]) for name in job.tasks]
    model_ids = [job.model_id, job.keyframe_id, *(task.model_id for task in tasks)]
    blob_ids = dict.fromkeys(filter(None, model_ids))
    for task in tasks:
        blob_ids |= dict.fromkeys(x.model_id for x in task.earlier_versions if x.model_id)
    blob_ids |= dict.fromkeys(patch.blob_id for patch in job.patches)
    blob_ids |= dict.fromkeys(task.frozen_id for task in tasks if task.frozen_id)
    has_unreadable_inputs = bool(find_unreadable_inputs(state, job))
    return JobDefinition(
        revision=job.revision,
        tasks=tasks,
        spec=job.spec,
        download_bytes=job.download_bytes,
        upload_bytes=job.upload_bytes,
        quantized_rounds=job.quantized_rounds,
        model_id=job.model_id,
        keyframe_id=job.keyframe_id,
        model_norm=job.model_norm,
        patches=job.patches,
        medians=Medians(job.norms.median_norm, job.norms.median_sample_count),
        measure_affinity=job.measure_affinity,
        is_withheld=is_withheld(state, job),
        latest_version=get_latest_version(state, job),
        has_sealed_round=job.sealed_round is not None,
        serial=job.open_round.serial,
        open_time=job.open_round.open_time,
        delayed_seconds=job.open_round.delayed_seconds,
        abort_count=job.abort_count,
        reopening=job.reopening,
        blobs=[get_blob(state, blob_id) for blob_id in blob_ids],
        unreadable_blob_ids=[key for key in blob_ids if key in state.unreadable_blob_ids],
        has_unreadable_inputs=has_unreadable_inputs,
    )

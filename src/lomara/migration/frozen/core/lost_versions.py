"""Placeholders for the versions whose publication is missing from a log of format 2.

Such a version keeps its number, its update count and its metrics. Only the missing report had the
IDs and the digests of its model and its manifest.
"""

import logging

from lomara.migration.frozen.core.blobs import release_blob, retain_blob
from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.demand import get_latest_version, get_open_version, refresh_demand
from lomara.migration.frozen.core.leases import get_job_leases, revoke_lease
from lomara.migration.frozen.core.publication import publish_round
from lomara.migration.frozen.core.retention import list_versions, release_version
from lomara.migration.frozen.core.state import ClusterState, Job, Task
from lomara.migration.frozen.protocol.api import TaskChange
from lomara.migration.frozen.protocol.link import RoundAggregated
from lomara.migration.frozen.protocol.patches import apply_change
from lomara.migration.frozen.protocol.values import Blob, create_blob_id

LOST_DIGEST = "0" * 32

logger = logging.getLogger(__name__)


def _list_due_changes(state: ClusterState, job: Job) -> list[tuple[Task, TaskChange]]:
    """Return the changes that the sealed round's publication applies, in order."""
    tasks, number = (state.tasks[name] for name in job.tasks), get_open_version(state, job)
    return [(task, x) for task in tasks for x in task.pending_changes if x.from_version <= number]


def _has_outdated_weight(task: Task, change: TaskChange) -> bool:
    return (change.changes.get("weight", task.spec.weight) or 1.0) != task.spec.weight


def is_publication_unlogged(state: ClusterState, job: Job) -> bool:
    """Whether a leader of format 2 publishes the sealed round without logging the report."""
    changes = _list_due_changes(state, job) if job.sealed_round else []
    return any(_has_outdated_weight(task, change) for task, change in changes)


def publish_lost_version(context: Context, job: Job) -> None:
    """Publish the sealed round as the leader did, with placeholders for its blobs."""
    state = context.state
    logger.warning("the log lacks version %d of %s", get_latest_version(state, job) + 1, job.name)
    report = _create_placeholder_report(state, job)
    if not is_publication_unlogged(state, job):
        publish_round(context, report)
        return
    # The leader dropped the change with the outdated weight, and postponed everything after it.
    for task, change in _list_due_changes(state, job):
        task.pending_changes.remove(change)
        if _has_outdated_weight(task, change):
            break
        task.spec = apply_change(task.spec, change)
        task.changes.append(change)
    postponed_changes = {name: state.tasks[name].pending_changes for name in job.tasks}
    postponed_split, job.pending_split = job.pending_split, None
    for name in job.tasks:
        state.tasks[name].pending_changes = []
    publish_round(context, report)
    job.pending_split = postponed_split
    for name, changes in postponed_changes.items():
        state.tasks[name].pending_changes = changes


def _create_placeholder_report(state: ClusterState, job: Job) -> RoundAggregated:
    assert job.sealed_round is not None
    blob_id = create_blob_id(state.time, f"lost{job.sealed_round.id}")
    blob = Blob(blob_id, LOST_DIGEST, 0, [f"?{index}" for index in range(state.copy_count)])
    member_models = [blob] * len(job.tasks)
    return RoundAggregated(
        job.name, job.sealed_round.id, blob, job.model_norm, member_models, blob, None, True
    )


def release_placeholders(context: Context) -> None:
    """A job whose latest version is lost continues from the newest model that it has retained."""
    state = context.state
    for job in state.jobs.values():
        tasks = [state.tasks[name] for name in job.tasks]
        for lease in get_job_leases(state, job):
            if state.blobs[lease.model_id].digest == LOST_DIGEST:
                revoke_lease(context, lease)
        for task in tasks:
            for version in list_versions(task)[:-1]:
                if version.digest == LOST_DIGEST:
                    release_version(context, version)
        if tasks[0].versions[-1].digest == LOST_DIGEST:
            _restore_earlier_model(context, job, tasks)


def _restore_earlier_model(context: Context, job: Job, tasks: list[Task]) -> None:
    state = context.state
    retained_ids = [[x.model_id for x in list_versions(task)[:-1] if x.model_id] for task in tasks]
    if all(retained_ids):
        for task, model_ids in zip(tasks, retained_ids, strict=True):
            release_version(context, task.versions[-1])
            task.versions[-1].model_id = model_ids[-1]
            retain_blob(state, model_ids[-1])
        release_blob(context, job.model_id)
        job.model_id = retained_ids[0][-1] if len(tasks) == 1 else None  # None: composed again.
        retain_blob(state, job.model_id)
    else:
        for task in tasks:
            task.status = "cancelled"
    refresh_demand(context, job)

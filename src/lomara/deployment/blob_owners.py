"""Names the tasks and bundles that need a set of blobs."""

from collections.abc import Collection, Iterator

from lomara.core.state import ClusterState, Task
from lomara.core.tasks.frozen import get_frozen_blob_id


def describe_blobs(state: ClusterState, blob_ids: Collection[str]) -> str:
    owners = []
    for name, task in state.tasks.items():
        uses = [use for blob_id, use in _list_task_blobs(state, task) if blob_id in blob_ids]
        if uses:
            details = ", ".join(dict.fromkeys(uses))
            owners.append(f"task {name!r} of tenant {task.spec.tenant!r} ({details})")
    owners += [f"bundle {key}" for key, item in state.bundles.items() if item.blob_id in blob_ids]
    return f"{len(blob_ids)} blobs of {'; '.join(owners) or 'unfinished leases'}"


def _list_task_blobs(state: ClusterState, task: Task) -> Iterator[tuple[str | None, str]]:
    for version in (*task.kept_versions, *task.versions):
        yield version.model_id, f"version {version.number}"
        yield version.manifest_id, f"manifest {version.number}"
        yield version.optimizer_state_id, "optimizer state"
    yield get_frozen_blob_id(state, task), "frozen tensors"
    for archive in task.archives:
        yield archive.blob_id, f"records {archive.first_number} to {archive.last_number}"
    if (job := state.jobs.get(task.job)) is None:
        return
    yield job.model_id, "the model in training"
    yield job.keyframe_id, "the model in training"
    yield job.trunk_id, "the model in training"
    yield job.optimizer_state_id, "optimizer state"
    for patch in job.patches:
        yield patch.blob_id, "version patches"
    for job_round in filter(None, (job.sealed_round, job.open_round)):
        for item in job_round.sums:
            yield item.blob_id, "unpublished updates"

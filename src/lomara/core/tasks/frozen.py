"""The blobs of frozen tensors. A tenant's tasks share one for each SHA-256."""

from lomara.core.blobs import (
    add_blob,
    discard_blobs,
    get_blob,
    has_live_copies,
    is_referenceable,
    release_blob,
)
from lomara.core.context import Context
from lomara.core.state import ClusterState, Job, Task
from lomara.protocol.values import Blob, FrozenBlob


def get_frozen_key(tenant: str, sha256: str) -> str:
    return f"{tenant}/{sha256}"


def find_task_key(task: Task) -> str | None:
    """Return the task's key in state.frozen_blob_ids."""
    frozen = task.info.frozen
    return get_frozen_key(task.spec.tenant, frozen.sha256) if frozen else None


def get_frozen_blob_id(state: ClusterState, task: Task) -> str | None:
    key = find_task_key(task)
    return state.frozen_blob_ids[key] if key else None


def find_job_frozen(state: ClusterState, job: Job) -> FrozenBlob | None:
    """The members of a merged job have the same frozen tensors."""
    task = state.tasks[job.tasks[0]]
    if task.info.frozen is None or (blob_id := get_frozen_blob_id(state, task)) is None:
        return None
    return FrozenBlob(get_blob(state, blob_id), task.info.frozen.sha256)


def add_frozen_blob(context: Context, key: str, blob: Blob) -> bool:
    """Keep `blob` unless the tenant's has all its copies. Return whether it replaced that."""
    state, previous_id = context.state, context.state.frozen_blob_ids.get(key)
    if previous_id is not None and (
        has_live_copies(state, previous_id) or not is_referenceable(state, blob)
    ):
        discard_blobs(context, [blob])
        return False
    set_frozen_blob(context, key, add_blob(state, blob))
    return previous_id is not None


def set_frozen_blob(context: Context, key: str, blob_id: str) -> None:
    """Take over the caller's reference to blob_id, and release the key's previous blob."""
    release_blob(context, context.state.frozen_blob_ids.get(key))
    context.state.frozen_blob_ids[key] = blob_id


def release_frozen_blob(context: Context, task: Task) -> None:
    """Call after the deletion of `task`."""
    state, key = context.state, find_task_key(task)
    if key is not None and all(find_task_key(other) != key for other in state.tasks.values()):
        release_blob(context, state.frozen_blob_ids.pop(key))

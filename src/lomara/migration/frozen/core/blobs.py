"""Reference counts and copy locations of blobs."""

import math
from collections.abc import Iterable

from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.state import ClusterState, StoredBlob
from lomara.migration.frozen.protocol.values import Blob, get_blob_creation_time

# Real seconds within which a stored blob must gain its first reference.
BLOB_HORIZON_SECONDS = 300.0


def is_referenceable(state: ClusterState, blob: Blob) -> bool:
    """Whether a new blob has f+1 copies, and neither was nor can be deleted."""
    creation_time = get_blob_creation_time(blob.id)
    return (
        len(set(blob.nodes)) >= state.copy_count
        and creation_time >= state.blob_horizon
        and blob.id not in state.deleted_blobs.get(creation_time, ())
    )


def advance_horizon(state: ClusterState, max_horizon: float | None) -> None:
    previous_horizon = state.blob_horizon
    horizon = state.time - state.clock.to_cluster_seconds(BLOB_HORIZON_SECONDS)
    if max_horizon is not None:  # It never returns: an older blob may already be deleted.
        horizon = max(previous_horizon, min(horizon, max_horizon))
    state.blob_horizon = horizon
    if math.ceil(horizon) > math.ceil(previous_horizon):
        for creation_time in [time for time in state.deleted_blobs if time < horizon]:
            del state.deleted_blobs[creation_time]


def _delete_blob(context: Context, blob_id: str) -> None:
    """Keep a tombstone until the horizon passes, so that no repeated report can reference it."""
    state, creation_time = context.state, get_blob_creation_time(blob_id)
    if creation_time >= state.blob_horizon:
        state.deleted_blobs.setdefault(creation_time, set()).add(blob_id)


def add_blob(state: ClusterState, blob: Blob) -> str:
    """Take one reference to a blob, recording it if it is new, and return its ID."""
    if blob.id not in state.blobs:
        copies = dict.fromkeys(blob.nodes, state.time)
        state.blobs[blob.id] = StoredBlob(blob.id, blob.digest, blob.size, copies, 0)
    retain_blob(state, blob.id)
    return blob.id


def retain_blob(state: ClusterState, blob_id: str | None) -> None:
    if blob_id is not None:
        state.blobs[blob_id].reference_count += 1


def release_blob(context: Context, blob_id: str | None) -> None:
    if blob_id is None:
        return
    stored = context.state.blobs[blob_id]
    stored.reference_count -= 1
    if stored.reference_count == 0:
        del context.state.blobs[blob_id]
        _delete_blob(context, blob_id)


def discard_blobs(context: Context, blobs: Iterable[Blob]) -> None:
    """Delete the blobs of a refused report."""
    for blob in blobs:
        if blob.id not in context.state.blobs:
            _delete_blob(context, blob.id)


def reconcile_copies(state: ClusterState, node: str, lost: list[str], found: list[str]) -> None:
    for blob_id in lost:
        if (stored := state.blobs.get(blob_id)) and node in stored.copies:
            del stored.copies[node]
            if state.format_version >= 3 and node not in stored.former_holders:
                stored.former_holders += (node,)
    for blob_id in found:
        if stored := state.blobs.get(blob_id):
            stored.copies[node] = state.time

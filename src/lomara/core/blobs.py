"""Reference counts and copy locations of blobs."""

import math
from collections.abc import Iterable

from lomara.core.context import Context
from lomara.core.state import ClusterState, StoredBlob
from lomara.protocol.values import Blob, get_blob_creation_time

# Real seconds within which a stored blob must gain its first reference.
BLOB_HORIZON_SECONDS = 300.0


def is_referenceable(state: ClusterState, blob: Blob) -> bool:
    """Whether a new blob has f+1 copies, and neither was nor can be deleted."""
    return len(set(blob.nodes)) >= state.copy_count and not is_expired(state, blob.id)


def is_expired(state: ClusterState, blob_id: str) -> bool:
    """Whether the blob can no longer gain its first reference."""
    creation_time = get_blob_creation_time(blob_id)
    return creation_time < state.blob_horizon or blob_id in state.deleted_blobs.get(
        creation_time, ()
    )


def has_live_copies(state: ClusterState, blob_id: str) -> bool:
    """Whether f+1 live nodes have the stored blob."""
    live_nodes = {info.node for info in state.list_node_workers()}
    copy_count = len(live_nodes & state.blobs[blob_id].copies.keys())
    return copy_count >= state.copy_count and blob_id not in state.unreadable_blob_ids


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
    context.deleted_blob_ids.append(blob_id)


def add_blob(state: ClusterState, blob: Blob) -> str:
    """Take one reference to a blob, recording it if it is new, and return its ID."""
    if blob.id not in state.blobs:
        copies = dict.fromkeys(blob.nodes, state.time)
        stored = StoredBlob(blob.id, blob.digest, blob.size, copies, 0)
        state.blob_index.add_blob(stored)
        state.blobs[blob.id] = stored
    retain_blob(state, blob.id)
    return blob.id


def add_remote_blob(state: ClusterState, blob: Blob) -> str:
    """Like add_blob, for a blob that another cell keeps for as long as this one needs it."""
    stored = StoredBlob(blob.id, blob.digest, blob.size, {}, 0)
    stored = state.remote_blobs.setdefault(blob.id, stored)
    stored.copies = dict.fromkeys(blob.nodes, state.time)
    stored.reference_count += 1
    return blob.id


def retain_blob(state: ClusterState, blob_id: str | None) -> None:
    if blob_id is not None:
        state.get_stored_blob(blob_id).reference_count += 1


def release_blob(context: Context, blob_id: str | None) -> None:
    if blob_id is None:
        return
    state = context.state
    stored = state.get_stored_blob(blob_id)
    stored.reference_count -= 1
    if stored.reference_count > 0:
        return
    if blob_id in state.blobs:
        state.blob_index.remove_blob(stored)
        del state.blobs[blob_id]
        _delete_blob(context, blob_id)
    else:
        del state.remote_blobs[blob_id]
        state.unreadable_blob_ids.discard(blob_id)
        context.released_remote_ids.append(blob_id)
        if state.is_root:  # The order deletes no other cell's file, but drops the round's subtotal.
            context.deleted_blob_ids.append(blob_id)


def discard_blobs(context: Context, blobs: Iterable[Blob]) -> None:
    """Delete the blobs of a refused report."""
    for blob in blobs:
        if blob.id not in context.state.blobs:
            _delete_blob(context, blob.id)


def reconcile_copies(state: ClusterState, node: str, lost: list[str], found: list[str]) -> None:
    for blob_id in lost:
        if (stored := state.blobs.get(blob_id)) and node in stored.copies:
            state.blob_index.remove_blob(stored)
            del stored.copies[node]
            if node not in stored.former_holders:
                stored.former_holders += (node,)
            state.blob_index.add_blob(stored)
    for blob_id in found:
        if stored := state.blobs.get(blob_id):
            state.blob_index.remove_blob(stored)
            stored.copies[node] = state.time
            state.blob_index.add_blob(stored)


def get_blob(state: ClusterState, blob_id: str) -> Blob:
    stored = state.get_stored_blob(blob_id)
    return Blob(stored.id, stored.digest, stored.size, list(stored.copies))

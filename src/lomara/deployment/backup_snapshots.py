"""The snapshots of a backup: one for each cell, the root's first."""

from pathlib import Path

import msgspec

from lomara.consensus.cuts import CUT_PREFIX, LogContent, LogCut
from lomara.core.state import ClusterState, create_initial_state
from lomara.leadership.controller import Controller
from lomara.leadership.formats import decode_batch, decode_snapshot, is_earlier_format
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import Blob
from lomara.storage.blob_store import BlobReader, BlobStore


def get_snapshot_id(cell: int) -> str:
    """A snapshot is stored as a blob, which gives it a checksum and a format version."""
    return f"0-{cell}"


def extract_snapshots(response: bytes) -> list[bytes]:
    """`response` is the body of CREATE_SNAPSHOT."""
    if not response.startswith(CUT_PREFIX):
        if is_earlier_format(response):
            # A converted state may reference fewer blobs than that release needs for a restore.
            raise LomaraError(
                "conflict",
                "the cluster runs an earlier release; use that release's `lomara backup`",
            )
        return [response]
    cut = msgspec.msgpack.decode(memoryview(response)[len(CUT_PREFIX) :], type=LogCut)
    return [_replay_log(log, cell, cut.time_scale) for cell, log in enumerate(cut.logs)]


def _replay_log(log: LogContent, cell: int, time_scale: float) -> bytes:
    if any(map(is_earlier_format, filter(None, (log.snapshot, *log.batches)))):
        raise LomaraError(
            "unavailable", "the cluster has no snapshot since its upgrade; try again in a minute"
        )
    if log.snapshot:
        controller = Controller.load(log.snapshot)
    else:
        controller = Controller(create_initial_state(time_scale, cell))
    for batch in log.batches:
        controller.replay(decode_batch(batch))
    return controller.save()


def write_snapshots(directory: Path, snapshots: list[bytes]) -> None:
    """The root's is written last, so a directory without it is an interrupted backup."""
    for cell, snapshot in reversed(list(enumerate(snapshots))):
        blob = Blob(get_snapshot_id(cell), compute_digest(snapshot), len(snapshot), [])
        BlobStore(directory).write(blob, memoryview(snapshot))


def has_all_cells(states: list[ClusterState]) -> bool:
    """A cell that is added during a backup can be in the root's state, yet have no snapshot."""
    return all(cell < len(states) for cell in states[ROOT_CELL].peers)


def drop_missing_cells(states: list[ClusterState], location: str) -> None:
    """Repair such a backup of release 0.5.0, or raise `not_found` if it lacks a cell's data.

    A cell has none until it gets a site, and the restored root adds it again.
    """
    root = states[ROOT_CELL]
    for cell in [cell for cell in root.peers if cell >= len(states)]:
        if cell in root.active_cells:
            raise LomaraError(
                "not_found", f"{location} is not a complete backup: it lacks cell {cell}"
            )
        del root.peers[cell]


def read_snapshots(directory: Path) -> list[tuple[ClusterState, bytes]]:
    """Return each cell's state and saved scheduler."""
    snapshots: list[tuple[ClusterState, bytes]] = []
    while (directory / (snapshot_id := get_snapshot_id(len(snapshots)))).exists():
        snapshots.append(decode_snapshot(bytes(BlobReader(directory).read(snapshot_id))))
    if not snapshots:
        raise LomaraError("not_found", f"{directory} is not a complete backup")
    drop_missing_cells([state for state, _ in snapshots], str(directory))
    return snapshots

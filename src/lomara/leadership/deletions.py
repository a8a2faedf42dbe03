"""Postponing the deletion of the blobs that a running backup may need."""

import math
from collections.abc import Iterable

from lomara.core.state import ClusterState
from lomara.protocol.values import get_blob_creation_time

# Real seconds.
BACKUP_HOLD_SECONDS = 120.0
# Covers a worker's estimate of the cluster time, and the snapshot of a concurrent backup.
CREATION_MARGIN_SECONDS = 5.0


class DeletionQueue:
    """A blob that was created after the snapshot is not held, or a backup would fill the disks."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._release_time = 0.0
        self._max_creation_time = math.inf
        self._held_ids: dict[str, None] = {}  # Each inventory reports a held orphan again.

    def record_snapshot_request(self) -> None:
        """A follower encodes the snapshot later, at a time that only the first download bounds."""
        self._max_creation_time = math.inf
        self._release_time = self._state.get_time_after(BACKUP_HOLD_SECONDS)

    def record_download(self) -> None:
        state = self._state
        if self._max_creation_time == math.inf or state.time >= self._release_time:
            self._max_creation_time = state.get_time_after(CREATION_MARGIN_SECONDS)
        self._release_time = state.get_time_after(BACKUP_HOLD_SECONDS)

    def take_due_ids(self, released_ids: Iterable[str]) -> list[str]:
        """Add released_ids to the queue, and remove and return the IDs that no backup needs."""
        if self._state.time >= self._release_time:
            due_ids, self._held_ids = [*self._held_ids, *released_ids], {}
            return due_ids
        due_ids = []
        for blob_id in released_ids:
            if get_blob_creation_time(blob_id) <= self._max_creation_time:
                self._held_ids[blob_id] = None
            else:
                due_ids.append(blob_id)
        return due_ids

"""Postponing the deletion of the blobs that a running backup may need."""

import math
from collections.abc import Iterable
from itertools import islice, takewhile

from lomara.core.state import ClusterState
from lomara.protocol.values import get_blob_creation_time

# Real seconds.
BACKUP_HOLD_SECONDS = 120.0
# Covers a worker's estimate of the cluster time, and the snapshot of a concurrent backup.
CREATION_MARGIN_SECONDS = 5.0


class DeletionQueue:
    """Holds a blob only if it existed between the oldest and the newest snapshot in use.

    Otherwise a backup, or a series of them, would fill the disks.
    """

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._expiry_times: dict[float, float] = {}  # By a lower bound of the snapshot's time.
        self._max_creation_time = math.inf
        self._release_times: dict[str, float] = {}  # By the held blob's ID, in ascending order.

    def record_snapshot_request(self) -> None:
        """A follower encodes the snapshot later, at a time that only the first download bounds."""
        self._max_creation_time = math.inf
        self._expiry_times[self._state.time] = self._state.get_time_after(BACKUP_HOLD_SECONDS)

    def record_download(self, snapshot_time: float = 0.0) -> None:
        state = self._state
        self._remove_expired_holds()
        if self._max_creation_time == math.inf or not self._expiry_times:
            self._max_creation_time = state.get_time_after(CREATION_MARGIN_SECONDS)
        self._expiry_times[snapshot_time] = state.get_time_after(BACKUP_HOLD_SECONDS)

    def take_due_ids(self, released_ids: Iterable[str]) -> list[str]:
        """Add released_ids to the queue, and remove and return the IDs that no backup needs."""
        self._remove_expired_holds()
        release_times = self._release_times
        min_snapshot_time = min(self._expiry_times, default=math.inf)
        due_ids = list(takewhile(lambda x: release_times[x] < min_snapshot_time, release_times))
        if due_ids:  # After `del`, each iteration would scan the dict's deleted entries.
            self._release_times = dict(islice(release_times.items(), len(due_ids), None))
        for blob_id in released_ids:
            if self._expiry_times and get_blob_creation_time(blob_id) <= self._max_creation_time:
                # Each inventory reports a held orphan again.
                self._release_times.setdefault(blob_id, self._state.time)
            else:
                due_ids.append(blob_id)
        return due_ids

    def _remove_expired_holds(self) -> None:
        now = self._state.time
        self._expiry_times = {key: x for key, x in self._expiry_times.items() if x > now}

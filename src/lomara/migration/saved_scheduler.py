"""The scheduler's part of an earlier snapshot, which the frozen replay does not advance.

A scheduler that loads it extrapolates each share window over the batches after the snapshot.
"""

import msgspec

from lomara.core.state import ClusterState
from lomara.migration.frozen.core import state as frozen

_BOX_LIST_KEYS = ("slowdowns", "speed_expiry_times")  # In the order of the state's boxes.


class SavedScheduler:
    def __init__(self, encoded: bytes, snapshot_state: frozen.ClusterState) -> None:
        self._encoded = encoded
        self._box_names = list(snapshot_state.boxes)
        self._task_ids = {name: job.task_ids for name, job in snapshot_state.jobs.items()}

    def encode_for(self, state: ClusterState) -> bytes:
        """Keep what concerns the jobs and the boxes that `state` still has."""
        if not self._encoded:
            return b""
        saved = msgspec.msgpack.decode(self._encoded)
        saved["jobs"] = {
            name: item
            for name, item in saved["jobs"].items()
            if name in state.jobs and state.jobs[name].task_ids == self._task_ids.get(name)
        }
        for key in _BOX_LIST_KEYS:
            if saved.get(key):
                values = dict(zip(self._box_names, saved[key], strict=False))
                saved[key] = [values.get(name, 0.0) for name in state.boxes]
        return msgspec.msgpack.encode(saved)

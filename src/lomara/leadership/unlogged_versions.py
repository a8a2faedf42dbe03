"""The files of the versions that a leader of format 2 published without logging them.

The state does not have their IDs. They are among the orphans from the time of the aggregation.
"""

from typing import NamedTuple

from lomara.core.state import LOST_DIGEST, ClusterState, Task, Version
from lomara.core.tasks.retention import list_versions
from lomara.protocol.values import get_blob_creation_time

CLOCK_TOLERANCE_SECONDS = 2.0  # Real seconds, of a worker's estimate of the cluster time.


class UnloggedVersion(NamedTuple):
    task: Task
    version: Version

    def has_record(self, state: ClusterState) -> bool:
        is_listed = self.task.find_version(self.version.number) is not None
        return is_listed and state.tasks.get(self.task.spec.name) is self.task

    def may_own_file(self, state: ClusterState, blob_id: str) -> bool:
        tolerance = 1 + state.clock.to_cluster_seconds(CLOCK_TOLERANCE_SECONDS)
        start_time = min(self.version.due_time, self.version.publish_time) - tolerance
        end_time = self.version.publish_time + tolerance
        return (
            blob_id not in state.blobs and start_time <= get_blob_creation_time(blob_id) <= end_time
        )

    def describe_recovery(self, nodes_by_file: dict[str, str]) -> str:
        """Return "" once the version has no file, and retain_versions no longer covers it."""
        task, number = self.task, self.version.number
        cause = (
            f"An earlier release published version {number} of task {task.spec.name} without "
            "logging it, so it cannot be pulled."
        )
        if not nodes_by_file:
            is_recent = number > task.versions[-1].number - task.spec.retain_versions
            return f"{cause} No live node has its files; use another version." if is_recent else ""
        files = ", ".join(f"{name} on {node}" for name, node in sorted(nodes_by_file.items()))
        return (
            f"{cause} These files in data/blobs date from it: {files}. `head -c -36 FILE` extracts "
            "a model or an optimizer state (safetensors), or a manifest (JSON). Then delete them "
            "on every node."
        )


def list_unlogged_versions(state: ClusterState) -> list[UnloggedVersion]:
    return [
        UnloggedVersion(task, version)
        for task in state.tasks.values()
        for version in list_versions(task)
        if version.digest == LOST_DIGEST
    ]

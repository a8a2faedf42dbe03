"""A task's earlier models, manifests and archived records that no live node can read.

The task continues without them, but every backup is incomplete until a recovery discards them.
"""

from typing import NamedTuple

from lomara.core.blobs import release_blob
from lomara.core.context import Context
from lomara.core.state import ClusterState, Task, Version, VersionArchive
from lomara.core.tasks.retention import (
    apply_retention,
    list_versions,
    release_archives,
    release_version,
)


class LostHistory(NamedTuple):
    models: list[Version]  # The versions whose model is unreadable.
    manifests: list[Version]  # The other versions whose manifest is unreadable.
    archives: list[VersionArchive]  # The unreadable ones.
    optimizer_states: list[Version]  # The versions whose state for a fork is unreadable.

    @property
    def is_empty(self) -> bool:
        return not (self.models or self.manifests or self.archives or self.optimizer_states)


def find_lost_history(state: ClusterState, task: Task, model_version: int) -> LostHistory:
    """Return what is unreadable up to model_version, from which the task continues."""
    archives = [item for item in task.archives if item.blob_id in state.unreadable_blob_ids]
    history = LostHistory([], [], archives, [])
    for version in list_versions(task):
        if version.optimizer_state_id in state.unreadable_blob_ids:
            history.optimizer_states.append(version)
        if version.number < model_version and version.model_id in state.unreadable_blob_ids:
            history.models.append(version)
        elif version.number <= model_version and version.manifest_id in state.unreadable_blob_ids:
            history.manifests.append(version)
    return history


def discard_lost_history(context: Context, task: Task, history: LostHistory) -> None:
    for version in history.optimizer_states:
        release_blob(context, version.optimizer_state_id)
        version.optimizer_state_id = None
    for version in history.models:
        version.is_pinned, version.is_model_lost = False, True
        release_version(context, version)
    for version in history.manifests:
        release_blob(context, version.manifest_id)
        version.manifest_id = None
    release_archives(context, task, history.archives)
    apply_retention(context, task)  # It ranks the remaining versions.

"""Version 0 is listed with the settings of its first result.

A change before that result therefore records no previous settings. But another cell may have
committed a result with them already, which the root has yet to receive.
"""

from msgspec.structs import replace

from lomara.core.state import ClusterState, Task
from lomara.protocol.api import TaskChange
from lomara.protocol.merge_patches import MAX_APPLIED_CHANGE_COUNT


def omit_unused_settings(state: ClusterState, task: Task, change: TaskChange) -> TaskChange:
    """Return the change without `previous`. Call before it starts a revision of the panel."""
    if state.active_cells and task.panel.quotas:
        record = task.evaluation_record
        record.omitted_changes.append((task.panel.revision, change))
        del record.omitted_changes[:-MAX_APPLIED_CHANGE_COUNT]
    return replace(change, previous={})


def restore_used_settings(task: Task, revision: int) -> None:
    """Call for the first result of version 0, with its revision of the panel."""
    record = task.evaluation_record
    for previous_revision, change in record.omitted_changes:
        omitted = replace(change, previous={})
        if revision <= previous_revision < task.panel.revision and omitted in task.changes:
            task.changes[task.changes.index(omitted)] = change
    record.omitted_changes = []

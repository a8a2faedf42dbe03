"""Queueing the messages that a command's changes make necessary."""

from lomara.core.cells import outbox, parts
from lomara.core.cells.definitions import send_definitions
from lomara.core.context import Context


def send_changes(context: Context) -> None:
    """Call at the end of each command, in a cluster of several cells."""
    state = context.state
    if not state.is_root:
        for job in filter(None, map(state.jobs.get, context.changed_jobs)):
            parts.send_part(state, job)
        outbox.send_released_blobs(context)
    elif state.active_cells and (context.changed_jobs or context.deleted_tasks):
        send_definitions(state, context.changed_jobs, context.deleted_tasks)
    context.changed_jobs, context.deleted_tasks, context.released_remote_ids = {}, [], []

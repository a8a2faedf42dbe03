"""Applying a peer's messages, and queueing those that a command has made necessary."""

from collections.abc import Callable
from typing import assert_never

from lomara.core import commands
from lomara.core.cells import counts, membership, messages, outbox, parts
from lomara.core.cells.definitions import send_definitions
from lomara.core.cells.replicas import apply_definitions
from lomara.core.context import Context


def apply_messages(
    context: Context,
    command: commands.ApplyMessages,
    apply_command: Callable[[Context, commands.Command], None],
) -> None:
    state = context.state
    for message in outbox.take_messages(state, command):
        match message:
            case messages.JobsChanged():
                apply_definitions(context, message, command.time_offset)
            case messages.QuotasChanged(quotas):
                counts.set_quotas(context, quotas)
            case messages.MediansChanged(medians):
                counts.distribute_medians(context, medians)
            case messages.RoundPart():
                parts.add_part(context, command.peer, message)
            case messages.BlobsReleased():
                outbox.release_exports(context, command.peer, message)
            case messages.RootSettings():
                membership.apply_settings(context, message)
            case messages.SiteAssigned():
                membership.set_site_cell(state, message)
            case (
                commands.EnrolBox()
                | commands.SetDraining()
                | commands.SetRevoked()
                | commands.SetSiteRules()
                | commands.SetWeight()
            ):
                apply_command(context, message)
            case _:
                assert_never(message)
        # A definition may describe only one seal, and a message may cause one.
        send_changes(context)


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

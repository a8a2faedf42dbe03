"""Applying a peer's messages."""

from collections.abc import Callable
from typing import assert_never

from lomara.core import commands
from lomara.core.cells import contributors, counts, membership, messages, moves, outbox, parts
from lomara.core.cells.changes import send_changes
from lomara.core.cells.replicas import apply_definitions
from lomara.core.context import Context
from lomara.core.evaluations import results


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
            case messages.PanelChanged():
                results.set_panel_part(context, command.peer, message)
            case messages.PanelReviewed():
                results.set_panel_progress(context, command.peer, message)
            case messages.ResultsCommitted():
                results.add_remote_results(context, message)
            case messages.BlobsReleased():
                outbox.release_exports(context, command.peer, message)
            case messages.RootSettings():
                membership.apply_settings(context, message)
            case messages.SiteAssigned():
                moves.set_site_cell(state, message)
            case messages.SiteMoving():
                moves.start_move(context, message)
            case messages.SiteExported():
                moves.deliver_site(context, message)
            case messages.ResidualsMoved():
                moves.deliver_residual_history(state, message)
            case messages.ContributorsReleased():
                contributors.deliver_release(context, message)
            case (
                commands.EnrolBox()
                | commands.RevokeTraining()
                | commands.SetClusterVersion()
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

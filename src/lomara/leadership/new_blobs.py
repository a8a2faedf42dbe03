"""Which of the copies that a report or a request names still count when its blob is committed.

A report can wait for minutes, as on a gateway's broken link. No status counts its blob meanwhile,
so the operator may drain, wipe or remove its nodes. The leader deletes those nodes from the blob
before it logs the command. The state machine then refuses the blob, and its sender stores it again.
"""

import math
from collections.abc import Iterator

from lomara.core import commands
from lomara.core.commands import Command
from lomara.core.rounds.publication import list_result_blobs
from lomara.core.state import ClusterState
from lomara.leadership.inventories import InventoryMonitor
from lomara.protocol import link
from lomara.protocol.values import Blob, get_blob_creation_time

_RECORDED_COMMAND_TYPES = frozenset(
    {commands.StartSession, commands.EndSession, commands.RestoreBackup}
    | {commands.ReconcileCopies, commands.SetZones}
)


def _generate_report_blobs(report: link.Report) -> Iterator[Blob]:
    if isinstance(report, link.SumStored | link.SumsCompacted):
        yield report.blob
    elif isinstance(report, link.RoundAggregated):
        yield from list_result_blobs(report)
    elif isinstance(report, link.JobComposed):
        yield report.model
        if report.keyframe:
            yield from (report.keyframe.model, report.keyframe.patch)


def generate_new_blobs(command: Command) -> Iterator[Blob]:
    """Yield each blob to which `command` can give its first reference."""
    match command:
        case commands.ApplyReports():
            for report in command.reports:
                if type(report) is not link.BoxSent:
                    yield from _generate_report_blobs(report)
        case commands.CommitRound() | commands.PublishRound():
            yield from _generate_report_blobs(command.result)
        case commands.SubmitTask():
            yield from filter(None, (command.model, command.frozen))
        case commands.AddBundle():
            yield command.archive
        case commands.ArchiveVersions():
            yield command.blob


class NewBlobFilter:
    """Followers record the commands too, so that a failover refuses no blob."""

    def __init__(self, state: ClusterState, inventories: InventoryMonitor) -> None:
        self._state = state
        self._inventories = inventories
        # By node: when its disk last may have lost files. Infinite while it has no session.
        self._loss_times: dict[str, float] = {}
        self._default_loss_time = state.time  # A snapshot does not say what preceded it.
        self._drain_times = dict.fromkeys(state.draining_nodes, state.time)  # By node.
        self._draining_nodes = state.draining_nodes
        self._zone_time = -math.inf  # Of the last change of the zones.

    def record_command(self, command: Command) -> None:
        """Call after the state machine has applied `command`."""
        state, command_type = self._state, type(command)
        if self._draining_nodes is not state.draining_nodes:  # A message can change it too.
            self._draining_nodes, times = state.draining_nodes, self._drain_times
            self._drain_times = {x: times.get(x, state.time) for x in state.draining_nodes}
        if command_type not in _RECORDED_COMMAND_TYPES:
            return
        match command:
            case commands.StartSession(info) if not info.site:
                self._loss_times[info.node] = state.time  # A new process may have another disk.
            case commands.EndSession(worker_name):
                node = worker_name.partition("/")[0]
                if all(worker.info.node != node for worker in state.workers.values()):
                    self._loss_times[node] = math.inf
            case commands.RestoreBackup():  # It ends every session.
                self._loss_times, self._default_loss_time = {}, math.inf
            case commands.ReconcileCopies(node, lost) if lost:
                self._loss_times[node] = state.time
            case commands.SetZones():
                self._zone_time = state.time

    def remove_unconfirmed_nodes(self, command: Command) -> None:
        """Change the blobs of `command` in place."""
        for blob in generate_new_blobs(command):
            if blob.id not in self._state.blobs:
                blob.nodes = [node for node in blob.nodes if self._has_copy(node, blob.id)]

    def _has_copy(self, node: str, blob_id: str) -> bool:
        creation_time = get_blob_creation_time(blob_id)
        end_time = creation_time + 1  # An ID has only whole seconds.
        if (
            creation_time < self._zone_time
            or end_time <= self._drain_times.get(node, -math.inf)
            or self._inventories.has_lost_file(node, blob_id)
        ):
            return False
        loss_time = self._loss_times.get(node, self._default_loss_time)
        return end_time > loss_time or (
            loss_time < math.inf and self._inventories.lists_file(node, blob_id)
        )

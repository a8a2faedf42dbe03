"""A leader's links to its peers: frames in and frames out, without the sockets."""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass

import msgspec

from lomara.core.boxes.table import BoxTable
from lomara.core.cells.messages import SiteExported
from lomara.core.cluster.restore import renumber_moving_site
from lomara.core.commands import ApplyMessages, Command, CompleteRound, SetRemoteCounts
from lomara.core.state import ClusterState
from lomara.leadership.cells.frames import CellFrame
from lomara.leadership.cells.report_writer import ReportWriter
from lomara.leadership.cells.root import RootPlanner
from lomara.leadership.containment import contain_failure
from lomara.leadership.scheduler_guard import SchedulerGuard
from lomara.protocol.errors import LomaraError
from lomara.scheduling.cluster_fleet import ClusterFleet

# A frame takes further messages until it has this many bytes of them.
MAX_MESSAGE_BYTES = 10**6
# The most by which two leaders' clocks differ in rate.
MAX_CLOCK_DRIFT = 1e-3

_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(CellFrame)
_field_decoder = msgspec.msgpack.Decoder(list[msgspec.Raw])  # The first field is the tag.
_SITE_EXPORTED_TAG = msgspec.Raw(_encoder.encode(SiteExported.__struct_config__.tag))


@dataclass
class _Link:
    sent_sequence: int
    # This log's time less the peer's, in the frame that was least delayed.
    time_offset: float = math.inf
    receive_time: float = 0.0


class CellLinks:
    """A link delivers its frames in order, and loses none until it ends."""

    def __init__(
        self,
        state: ClusterState,
        box_table: BoxTable,
        guard: SchedulerGuard,
        apply: Callable[[Command], None],
    ) -> None:
        self._state = state
        self._box_table = box_table
        self._guard = guard
        self._apply = apply
        self._links: dict[int, _Link] = {}
        self.root = RootPlanner(state)
        self._writer = ReportWriter(state, box_table)
        self._complete_jobs: set[str] = set()
        # Whether history_id is the one that all cells compute after a restore or a recovery.
        # Release 0.5.0 drew one for each cell, so a lease ID of another range may be current.
        self.has_shared_history = False

    @property
    def cluster_fleet(self) -> ClusterFleet | None:
        """None if the root owns every site."""
        return self.root.cluster_fleet if self._state.active_cells else None

    def connect(self, peer: int) -> None:
        """Start a link, which replaces any earlier one."""
        state = self._state
        if peer not in state.peers:
            raise LomaraError("not_found", f"cell {state.cell} has no peer {peer}")
        self._links[peer] = _Link(state.peers[peer].acknowledged_sequence)
        if state.is_root:
            self.root.record_connection(peer)
        else:
            self._writer = ReportWriter(state, self._box_table)

    def disconnect(self, peer: int) -> None:
        self._links.pop(peer, None)

    def is_linked(self, peer: int) -> bool:
        return peer in self._links

    def list_unlinked_cells(self) -> list[int]:
        """In the root, return the cells that have had a site, and have no link now."""
        return [cell for cell in self._state.active_cells if cell not in self._links]

    def get_positions(self) -> dict[int, int]:
        """Return the sequence of the last message to each peer."""
        return {cell: peer.last_sequence for cell, peer in self._state.peers.items()}

    def list_lagging_cells(self, positions: Mapping[int, int]) -> list[int]:
        """Return the peers that have not committed the messages up to `positions`."""
        peers = self._state.peers
        return [cell for cell, x in positions.items() if peers[cell].acknowledged_sequence < x]

    def receive(self, peer: int, data: bytes) -> bool:
        """Return whether the frame needs a plan now. After a LomaraError, end the link."""
        state, link, record = self._state, self._links[peer], self._state.peers[peer]
        try:
            frame = _decoder.decode(data)
        except msgspec.DecodeError as error:
            raise LomaraError(
                "invalid", f"cannot decode a frame of cell {peer}: {error}"
            ) from error
        repeated_count = record.applied_sequence + 1 - frame.first_sequence
        if repeated_count < 0 or frame.applied_sequence > record.last_sequence:
            raise LomaraError(
                "conflict",
                f"the logs of cells {state.cell} and {peer} are of different histories: the frame "
                f"has first_sequence={frame.first_sequence} and applied_sequence="
                f"{frame.applied_sequence}, after {record.applied_sequence} messages received and "
                f"{record.last_sequence} sent",
            )
        max_offset = link.time_offset + MAX_CLOCK_DRIFT * (state.time - link.receive_time)
        link.time_offset, link.receive_time = min(state.time - frame.time, max_offset), state.time
        messages = frame.messages[repeated_count:]
        if self.has_shared_history:
            messages = list(map(self._renumber_leases, messages))
        acknowledged_sequence = max(frame.applied_sequence, record.acknowledged_sequence)
        if messages or acknowledged_sequence > record.acknowledged_sequence:
            self._apply(ApplyMessages(peer, acknowledged_sequence, messages, link.time_offset))
        if frame.counts:
            self._apply(SetRemoteCounts(frame.counts))
        is_urgent = bool(messages)
        if frame.reports:
            is_urgent |= self.root.record_reports(peer, frame.reports)
        return is_urgent

    def _renumber_leases(self, data: bytes) -> bytes:
        """The log gets the changed message, so that a replica of any release applies it."""
        if _field_decoder.decode(data)[0] != _SITE_EXPORTED_TAG:
            return data
        message = msgspec.msgpack.decode(data, type=SiteExported)
        renumber_moving_site(self._state, message)
        return _encoder.encode(message)

    def select_complete_rounds(self, commands: list[CompleteRound]) -> Iterable[CompleteRound]:
        """Of the rounds that lack no box of this cell, return those that this leader seals."""
        state = self._state
        if not state.is_root:
            self._complete_jobs = {command.job for command in commands}
            return ()
        if not state.active_cells:
            return commands
        counts = ((command, state.jobs[command.job].open_round.remote) for command in commands)
        return [command for command, count in counts if count and count.is_complete]

    def plan_counts(self) -> None:
        if self._state.active_cells:
            for command in self.root.generate_commands(self._guard.scheduler):
                self._apply(command)

    def plan_quotas(self) -> None:
        """Call after the scheduler's plan, which has then followed every change of the jobs."""
        command = None
        if self._state.active_cells and (scheduler := self._guard.scheduler):
            with contain_failure("division of the entitlements"):
                command = self.root.plan_quotas(scheduler)
        if command:
            self._apply(command)

    @property
    def has_pending_step(self) -> bool:
        """Whether plan_quotas is in the middle of a solution."""
        return self._guard.scheduler is not None and self.root.cluster_planner.has_pending_step

    @property
    def has_messages(self) -> bool:
        peers = self._state.peers
        return any(x.sent_sequence < peers[cell].last_sequence for cell, x in self._links.items())

    def take_frames(self) -> dict[int, bytes]:
        """Call right after take_output, and send the frames once that batch has committed."""
        return {cell: _encoder.encode(self._create_frame(cell)) for cell in self._links}

    def _create_frame(self, cell: int) -> CellFrame:
        state, link, peer = self._state, self._links[cell], self._state.peers[cell]
        link.sent_sequence = max(link.sent_sequence, peer.acknowledged_sequence)
        frame, size = CellFrame(state.time, peer.applied_sequence, link.sent_sequence + 1), 0
        while link.sent_sequence < peer.last_sequence and size < MAX_MESSAGE_BYTES:
            frame.messages.append(peer.outbox[link.sent_sequence - peer.acknowledged_sequence])
            size += len(frame.messages[-1])
            link.sent_sequence += 1
        if not state.is_root:
            frame.reports = self._writer.create_reports(self._guard.scheduler, self._complete_jobs)
        elif link.sent_sequence == peer.last_sequence:  # A count follows its job's definition.
            frame.counts = self.root.take_counts(cell)
        return frame

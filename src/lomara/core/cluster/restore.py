"""The start of a new history, after a restore or a forced recovery.

Boxes and workers may still hold lease IDs and round IDs from the lost part of the log, also for
boxes that this state has never seen. The new history counts both in a range of its own.
"""

from lomara.core.boxes.connections import end_session
from lomara.core.boxes.receipts import archive_receipts
from lomara.core.cells.messages import SiteExported
from lomara.core.context import Context
from lomara.core.leases.lifecycle import release_lease, revoke_lease
from lomara.core.rounds.sealing import create_round
from lomara.core.state import Box, ClusterState, ReceiptArchive
from lomara.protocol.box import Release
from lomara.protocol.identifiers import COUNTER_RANGE, get_history_id


def start_history(context: Context, history_id: int | None) -> None:
    state = context.state
    if state.recovered_positions is None:
        state.recovered_positions = []
    else:
        state.recovered_positions.append((state.epoch, state.time))
    for worker_name in list(state.workers):
        end_session(context, worker_name)
    for box in state.boxes.values():
        for lease in list(box.leases.values()):
            revoke_lease(context, lease)
            release_lease(context, lease, Release(lease.id, "revoked"))
    if history_id is not None:
        state.history_id = history_id
        state.sequence_floor = history_id * COUNTER_RANGE
        state.residual_history_ids = {}
        _renumber_rounds(state)
    for box in state.boxes.values():
        if history_id is None:
            _renumber_leases(state, box, box.next_sequence + COUNTER_RANGE)
        else:
            _renumber_leases(state, box, state.sequence_floor + 1)


def renumber_moving_site(state: ClusterState, message: SiteExported) -> None:
    """Bring the boxes that were between two cells when the history started into it.

    Where a leader of 0.5.0 drew a cell's history_id, that cell's current boxes are renumbered too,
    so the new sequences must be unused. This changes only `message`.
    """
    if get_history_id(state.sequence_floor) != state.history_id:
        return  # Such a leader has imported another cell's floor, above which leases exist.
    exported = ClusterState(state.copy_count, receipt_archives=message.receipt_archives)
    for box in message.boxes:
        if get_history_id(box.next_sequence) != state.history_id:
            archive = message.receipt_archives.get(box.name) or ReceiptArchive()
            used = (*(end - 1 for _, end in archive.ranges), *archive.forgotten_sequences.values())
            floors = [sequence for sequence in used if get_history_id(sequence) == state.history_id]
            _renumber_leases(exported, box, max([state.sequence_floor, *floors]) + 1)
    if get_history_id(message.sequence_floor) != state.history_id:
        message.sequence_floor = state.sequence_floor


def _renumber_leases(state: ClusterState, box: Box, next_sequence: int) -> None:
    archive_receipts(state, box, box.next_sequence)
    box.next_sequence, box.receipt_floor = next_sequence, next_sequence - 1
    box.rejections.clear()


def _renumber_rounds(state: ClusterState) -> None:
    """A worker may still be aggregating a round that had the same ID and other updates."""
    state.next_round_id = state.history_id * COUNTER_RANGE + 1
    for job in state.jobs.values():
        for current in filter(None, (job.sealed_round, job.open_round)):
            current.id = create_round(state).id

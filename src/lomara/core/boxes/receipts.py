"""The bounded record of the answers on a box's finished leases.

Above a box's receipt_floor, its record lists the rejections. Up to that floor, its archive lists
the receipts, so no number of rejections displaces one.
"""

from lomara.core.state import Box, ClusterState, ReceiptArchive
from lomara.protocol.box import Receipt, Rejection
from lomara.protocol.errors import ErrorCode
from lomara.protocol.identifiers import COUNTER_RANGE
from lomara.protocol.values import parse_lease_id

REJECTION_HISTORY_LENGTH = 64
MAX_ARCHIVED_RANGE_COUNT = 16


def get_recorded_answer(state: ClusterState, lease_id: str) -> Receipt | Rejection:
    """The lease must not be open."""
    box_name, sequence = parse_lease_id(lease_id)
    box = state.boxes.get(box_name)
    if box is not None and box.receipt_floor < sequence < box.next_sequence:
        code = box.rejections.get(sequence)
        if code is None:
            return Receipt(lease_id)
        if code == "stale":
            return Rejection(lease_id, code, "the base version lags by more than max_staleness")
        return Rejection(lease_id, code, f"lease {lease_id} ended without an accepted update")
    archive = state.receipt_archives.get(box_name) or ReceiptArchive()
    if any(start <= sequence < end for start, end in archive.ranges):
        return Receipt(lease_id)
    floors = (*archive.forgotten_sequences.values(), state.unarchived_sequence_floor)
    if any(floor - floor % COUNTER_RANGE < sequence <= floor for floor in floors):
        return Rejection(lease_id, "not_found", f"lease {lease_id} is too old", is_forgotten=True)
    return Rejection(lease_id, "not_found", f"lease {lease_id} has no accepted update")


def _forget_answers(archive: ReceiptArchive, last_sequence: int) -> None:
    history_id, sequences = last_sequence // COUNTER_RANGE, archive.forgotten_sequences
    sequences[history_id] = max(sequences.get(history_id, 0), last_sequence)


def record_answer(state: ClusterState, lease_id: str, rejection_code: ErrorCode | None) -> None:
    box_name, sequence = parse_lease_id(lease_id)
    box = state.boxes[box_name]
    if rejection_code is not None:
        box.rejections[sequence] = rejection_code
        if len(box.rejections) > REJECTION_HISTORY_LENGTH:
            oldest_sequence = min(box.rejections)
            archive_receipts(state, box, oldest_sequence)
            del box.rejections[oldest_sequence]
            box.receipt_floor = max(box.receipt_floor, oldest_sequence)
    elif sequence <= box.receipt_floor:
        _archive_range(state, box, sequence, sequence + 1)


def archive_receipts(state: ClusterState, box: Box, end_sequence: int) -> None:
    """Archive those before end_sequence. The caller then raises receipt_floor past them."""
    excluded = [parse_lease_id(x.id)[1] for x in box.leases.values() if x.decision == "open"]
    start = box.receipt_floor + 1
    for end in sorted([*box.rejections, *excluded, end_sequence]):
        if end > end_sequence:
            break
        if start < end:
            _archive_range(state, box, start, end)
        start = max(start, end + 1)


def _archive_range(state: ClusterState, box: Box, start: int, end: int) -> None:
    archive = state.receipt_archives.setdefault(box.name, ReceiptArchive())
    archive.ranges.append((start, end))
    if len(archive.ranges) > MAX_ARCHIVED_RANGE_COUNT:
        _forget_answers(archive, archive.ranges.pop(0)[1] - 1)

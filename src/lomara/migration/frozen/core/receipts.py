"""The bounded record of the answers on a box's finished leases.

Above a box's receipt_floor, its record lists the rejections. Up to that floor, its archive lists
the receipts, so no number of rejections displaces one.
"""

from lomara.migration.frozen.core.state import Box, ClusterState, ReceiptArchive
from lomara.migration.frozen.protocol.errors import ErrorCode
from lomara.migration.frozen.protocol.identifiers import COUNTER_RANGE
from lomara.migration.frozen.protocol.values import parse_lease_id

REJECTION_HISTORY_LENGTH = 64
MAX_ARCHIVED_RANGE_COUNT = 16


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
    if state.format_version < 3:
        return
    archive = state.receipt_archives.setdefault(box.name, ReceiptArchive())
    archive.ranges.append((start, end))
    if len(archive.ranges) > MAX_ARCHIVED_RANGE_COUNT:
        _forget_answers(archive, archive.ranges.pop(0)[1] - 1)


def mark_format_2_answers_forgotten(state: ClusterState) -> None:
    """Format 2 archived nothing when rejections raised a receipt_floor, or a box was removed."""
    state.unarchived_sequence_floor = state.sequence_floor
    for box in state.boxes.values():
        if len(box.rejections) >= REJECTION_HISTORY_LENGTH:
            archive = state.receipt_archives[box.name] = ReceiptArchive()
            _forget_answers(archive, box.receipt_floor)

"""Reads the position of a stopped etcd member from its write-ahead log (WAL)."""

import struct
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

import google_crc32c


class LogRank(NamedTuple):
    """Orders logs as a Raft election does. An empty disk has the lowest rank."""

    term: int = 0
    last_index: int = 0
    # Breaks ties toward the members that remember the latest election, so no term is reused.
    current_term: int = 0


class RecordType(IntEnum):
    ENTRY = 2
    HARD_STATE = 3
    CHECKSUM = 4
    SNAPSHOT = 5


def read_log_rank(etcd_directory: Path) -> LogRank:
    """Return the rank of the last entry that precedes any torn or corrupt record."""
    paths = sorted((etcd_directory / "member" / "wal").glob("*.wal"))
    records: list[tuple[int, dict[int, int]]] = []
    while paths and not any(record_type == RecordType.ENTRY for record_type, _ in records):
        records[:0] = _read_records(paths.pop().read_bytes())
    term = index = current_term = commit_index = 0
    snapshots = []
    for record_type, fields in records:
        if record_type == RecordType.ENTRY:
            # An entry replaces those at and after its index, so the last one written counts.
            term, index = fields.get(2, 0), fields.get(3, 0)
        elif record_type == RecordType.HARD_STATE:
            current_term, commit_index = fields.get(1, 0), fields.get(3, 0)
        else:
            snapshots.append((fields.get(1, 0), fields.get(2, 0)))
    for snapshot_index, snapshot_term in snapshots:
        # etcd ignores a snapshot beyond the commit index: it crashed while installing it.
        if index < snapshot_index <= commit_index:
            term, index = snapshot_term, snapshot_index
    return LogRank(term, index, current_term)


def _read_records(segment: bytes) -> Iterator[tuple[int, dict[int, int]]]:
    """Yield the type and the integer fields of each valid entry, hard state and snapshot."""
    offset = checksum = 0
    while offset + 8 <= len(segment):
        # The low 56 bits are the record's length. Three bits of the top byte count its padding.
        (frame,) = struct.unpack_from("<Q", segment, offset)
        length, padding = frame & (2**56 - 1), (frame >> 56) & 7
        if length == 0 or offset + 8 + length > len(segment):
            return
        try:
            record, data = _parse_message(segment[offset + 8 : offset + 8 + length])
        except ValueError:
            return
        offset += 8 + length + padding
        record_type, stored_checksum = record.get(1), record.get(2)
        if stored_checksum is None:
            return
        if record_type == RecordType.CHECKSUM:
            checksum = stored_checksum  # The running checksum continues from the last segment.
            continue
        checksum = google_crc32c.extend(checksum, data)
        if checksum != stored_checksum:
            return
        if record_type in (RecordType.ENTRY, RecordType.HARD_STATE, RecordType.SNAPSHOT):
            yield record_type, _parse_message(data)[0]


def _parse_message(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return a protobuf message's varint fields by number, and its last length-delimited field."""
    integers = {}
    data = b""
    offset = 0
    while offset < len(message):
        tag, offset = _parse_varint(message, offset)
        value, offset = _parse_varint(message, offset)
        if tag & 7 == 0:
            integers[tag >> 3] = value
        elif tag & 7 == 2 and offset + value <= len(message):
            data = message[offset : offset + value]
            offset += value
        else:
            raise ValueError(f"invalid protobuf field with {tag=} at {offset=}")
    return integers, data


def _parse_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for byte_index, byte in enumerate(message[offset : offset + 10]):
        value |= (byte & 0x7F) << (7 * byte_index)
        if byte < 0x80:
            return value, offset + byte_index + 1
    raise ValueError(f"unterminated protobuf varint at {offset=}")

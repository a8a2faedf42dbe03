"""The write-ahead log (WAL) of a stopped etcd, with its position and its member list."""

import contextlib
import os
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from lomara.consensus.configuration import Configuration, replay_changes
from lomara.consensus.protobuf import encode_message, parse_message
from lomara.runtime.files import write_directory_atomically

_CONFIGURATION_CHANGE_ENTRY = 1
_READ_BUFFER_BYTES = 2**20
_SEGMENT_BYTES = 64 * 10**6  # What etcd preallocates.


class LogRank(NamedTuple):
    """Orders logs as a Raft election does. An empty disk has the lowest rank."""

    term: int = 0
    last_index: int = 0
    # Breaks ties toward the members that remember the latest election, so no term is reused.
    current_term: int = 0

    @property
    def position(self) -> tuple[int, int]:
        """A member votes only for a candidate whose position is at least its own."""
        return self.term, self.last_index


class LogSummary(NamedTuple):
    rank: LogRank
    member_id: int  # 0 on an empty disk.
    # The members at the commit index, and after each later change. Empty if they are unknown.
    configurations: tuple[Configuration, ...]
    write_time: float  # The Unix time of the last write.
    cluster_id: int = 0  # etcd's own. 0 on an empty disk.


class RecordType(IntEnum):
    METADATA = 1
    ENTRY = 2
    HARD_STATE = 3
    CHECKSUM = 4
    SNAPSHOT = 5


class _Record(NamedTuple):
    type: int
    data: bytes
    checksum: int
    end_offset: int


@dataclass
class _Segment:
    """What one WAL file records, or several consecutive ones."""

    member_id: int = 0
    cluster_id: int = 0
    first_index: int = 0  # The lowest index of an entry, or 0 without entries.
    last_entry: tuple[int, int] = (0, 0)  # Its term and index.
    hard_state: dict[int, int] = field(default_factory=dict)
    snapshot_terms: dict[int, int] = field(default_factory=dict)  # By index.
    changes: dict[int, bytes] = field(default_factory=dict)  # ConfChange messages by index.

    @property
    def commit_index(self) -> int:
        return self.hard_state.get(3, 0)

    @property
    def snapshot_indexes(self) -> list[int]:
        """The latest first. etcd ignores one beyond the commit index: it crashed installing it."""
        return sorted((i for i in self.snapshot_terms if i <= self.commit_index), reverse=True)

    @property
    def rank(self) -> LogRank:
        term, index = self.last_entry
        if (snapshot_index := max(self.snapshot_indexes, default=0)) > index:
            term, index = self.snapshot_terms[snapshot_index], snapshot_index
        return LogRank(term, index, self.hard_state.get(1, 0))

    def replace_entries(self, start_index: int, last_entry: tuple[int, int]) -> None:
        """An entry replaces those at and after its index, so the last one written counts."""
        if start_index <= self.last_entry[1]:
            self.changes = {i: item for i, item in self.changes.items() if i < start_index}
        self.first_index = min(self.first_index or start_index, start_index)
        self.last_entry = last_entry

    def append_segment(self, later: "_Segment") -> None:
        if later.first_index:
            self.replace_entries(later.first_index, later.last_entry)
        self.hard_state = later.hard_state or self.hard_state
        self.snapshot_terms |= later.snapshot_terms
        self.changes |= later.changes


def list_segments(etcd_directory: Path) -> list[Path]:
    """Raises OSError for a directory that cannot be listed, which Path.glob treats as empty."""
    try:
        paths = list((etcd_directory / "member" / "wal").iterdir())
    except FileNotFoundError:
        return []
    return sorted(path for path in paths if path.suffix == ".wal")


def read_log_summary(etcd_directory: Path) -> LogSummary:
    """Read up to the last entry that precedes any torn or corrupt record. Raises OSError."""
    log = _Segment()
    configurations: tuple[Configuration, ...] = ()
    paths = list_segments(etcd_directory)
    for path in reversed(paths):
        later, log = log, _read_segment(path)
        log.append_segment(later)
        if log.first_index and (configurations := _list_configurations(etcd_directory, log)):
            break
    else:
        configurations = _list_configurations(etcd_directory, log)
    write_time = paths[-1].stat().st_mtime if paths else 0.0
    return LogSummary(log.rank, log.member_id, configurations, write_time, log.cluster_id)


def commit_all_entries(etcd_directory: Path) -> None:
    """Append a hard state whose commit index is the last entry's.

    etcd does not sync its commit index, so a confirmed write can lie beyond the stored one.
    """
    rank = read_log_summary(etcd_directory).rank
    state = encode_message({1: max(rank.term, rank.current_term), 3: rank.last_index})
    append_record(etcd_directory, RecordType.HARD_STATE, state)


def append_record(etcd_directory: Path, record_type: RecordType, data: bytes) -> None:
    """Replace whatever follows the last valid record."""
    path = list_segments(etcd_directory)[-1]
    last_record = max(_read_records(path), key=lambda record: record.end_offset)
    checksum = google_crc32c.extend(last_record.checksum, data)
    with path.open("r+b") as file:
        file.seek(last_record.end_offset)
        file.write(_encode_record(record_type, checksum, data))
        file.truncate()


def create_empty_log(etcd_directory: Path, member_id: int, cluster_id: int) -> None:
    """Write the log that a joining etcd creates (wal.Create) once it has found its IDs."""
    content, checksum = b"", 0
    for record_type, data in (
        (RecordType.CHECKSUM, b""),
        (RecordType.METADATA, encode_message({1: member_id, 2: cluster_id})),
        (RecordType.SNAPSHOT, encode_message({1: 0, 2: 0})),
    ):
        checksum = google_crc32c.extend(checksum, data)
        content += _encode_record(record_type, checksum, data)
    (etcd_directory / "member").mkdir(mode=0o700, parents=True, exist_ok=True)
    path = etcd_directory / "member" / "wal" / f"{0:016x}-{0:016x}.wal"
    write_directory_atomically(path.parent, {path.name: content})
    os.truncate(path, _SEGMENT_BYTES)  # etcd allocates the rest when it opens the file.


def reassign_log(etcd_directory: Path, member_id: int, current_term: int) -> None:
    """Make a copy of another member's log that of member_id. Raises OSError or ValueError.

    Only the metadata of each segment names the member, but every checksum covers all earlier
    records. The member counts as having voted in current_term, since it may have done so.
    """
    checksum, commit_index = 0, 0
    original_checksum = None  # At the end of the previous segment.
    paths = list_segments(etcd_directory)
    for path in paths:
        with (new_path := path.with_suffix(".reassigned")).open("wb") as file:
            file.write(_encode_record(RecordType.CHECKSUM, checksum, b""))
            for record in _read_records(path):
                data = record.data
                if (
                    original_checksum is not None
                    and google_crc32c.extend(original_checksum, data) != record.checksum
                ):
                    raise ValueError(f"the segment before {path.name} is corrupt")
                original_checksum = record.checksum
                if record.type == RecordType.METADATA:
                    data = encode_message({**parse_message(data)[0], 1: member_id})
                elif record.type == RecordType.HARD_STATE:
                    commit_index = parse_message(data)[0].get(3, 0)
                checksum = google_crc32c.extend(checksum, data)
                file.write(_encode_record(RecordType(record.type), checksum, data))
            if path == paths[-1]:
                state = encode_message({1: current_term, 2: member_id, 3: commit_index})
                checksum = google_crc32c.extend(checksum, state)
                file.write(_encode_record(RecordType.HARD_STATE, checksum, state))
                file.truncate(max(file.tell(), _SEGMENT_BYTES))
        new_path.replace(path)


def _encode_record(record_type: RecordType, checksum: int, data: bytes) -> bytes:
    record = encode_message({1: record_type, 2: checksum, 3: data})
    padding = -len(record) % 8
    frame = len(record) | ((0x80 | padding) << 56 if padding else 0)
    return struct.pack("<Q", frame) + record + bytes(padding)


def _list_configurations(etcd_directory: Path, log: _Segment) -> tuple[Configuration, ...]:
    """Start from the latest intact snapshot from which the entries of `log` continue."""
    for snapshot_index in log.snapshot_indexes:
        if log.first_index > snapshot_index + 1:
            break
        name = f"{log.snapshot_terms[snapshot_index]:016x}-{snapshot_index:016x}.snap"
        changes = {index: item for index, item in log.changes.items() if index > snapshot_index}
        with contextlib.suppress(FileNotFoundError, ValueError):
            store = _read_store(etcd_directory / "member/snap" / name) if snapshot_index else None
            committed_count = sum(index <= log.commit_index for index in changes)
            return tuple(replay_changes(store, changes.values())[committed_count:])
    return ()


def _read_store(snapshot_path: Path) -> bytes:
    integers, strings = parse_message(snapshot_path.read_bytes())
    snapshot = strings.get(2, b"")
    store = parse_message(snapshot)[1].get(1)
    if not store or google_crc32c.value(snapshot) != integers.get(1):
        raise ValueError(f"{snapshot_path} is corrupt")
    return store


def _read_segment(path: Path) -> _Segment:
    segment, hard_state = _Segment(), b""
    for record in _read_records(path):
        if record.type == RecordType.HARD_STATE:  # Half of the records. Only the last one counts.
            hard_state = record.data
            continue
        fields, strings = parse_message(record.data)
        if record.type == RecordType.ENTRY:
            index = fields.get(3, 0)
            segment.replace_entries(index, (fields.get(2, 0), index))
            if fields.get(1) == _CONFIGURATION_CHANGE_ENTRY:
                segment.changes[index] = strings.get(4, b"")
        elif record.type == RecordType.SNAPSHOT:
            segment.snapshot_terms[fields.get(1, 0)] = fields.get(2, 0)
        elif record.type == RecordType.METADATA:
            segment.member_id, segment.cluster_id = fields.get(1, 0), fields.get(2, 0)
    segment.hard_state = parse_message(hard_state)[0]
    return segment


def _read_records(path: Path) -> Iterator[_Record]:
    """Yield the valid records, without reading the preallocated rest of the file."""
    offset = checksum = 0
    with path.open("rb", buffering=_READ_BUFFER_BYTES) as file:
        size = os.fstat(file.fileno()).st_size
        while True:
            # The low 56 bits are the record's length. Three bits of the top byte count its padding.
            frame = int.from_bytes(file.read(8), "little")
            length, padding = frame & (2**56 - 1), (frame >> 56) & 7
            if length == 0 or offset + 8 + length > size:
                return
            try:
                fields, strings = parse_message(file.read(length + padding)[:length])
            except ValueError:
                return
            offset += 8 + length + padding
            record_type, stored_checksum, data = fields.get(1), fields.get(2), strings.get(3, b"")
            if record_type is None or stored_checksum is None:
                return
            if record_type == RecordType.CHECKSUM:
                checksum = stored_checksum  # The running checksum continues from the last segment.
                continue
            checksum = google_crc32c.extend(checksum, data)
            if checksum != stored_checksum:
                return
            yield _Record(record_type, data, checksum, offset)

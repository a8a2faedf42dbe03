"""The updates that a gateway holds, on disk, so that it sends them after a restart.

Nothing here is acknowledged, so updates are fsynced in the background, and delay no sum. One that
a power loss damages before that fails its digest and is dropped.
"""

import contextlib
import logging
import os
import shutil
import threading
from collections import Counter
from collections.abc import Collection
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from lomara.protocol.tensors import compute_digest
from lomara.runtime.files import sync_directory, write_file_atomically
from lomara.storage.disk_threads import start_disk_step
from lomara.storage.spool import Slot
from lomara.transport.messages import Upload

logger = logging.getLogger(__name__)

_RECORD_SUFFIX = ".json"
_DATA_SUFFIX = ".update"
_MEMBERS_SUFFIX = ".members"
_COPY_SUFFIX = ".copy"
# A record's first field is the digest of the bytes after it. Release 0.5.0 wrote none.
_CHECKSUM_PREFIX = b'{"checksum":"'

_Record = TypeVar("_Record")


class UpdateRecord(msgspec.Struct):
    format_version: Literal[1]
    lease: str
    upload: Upload
    model_header: bytes  # The model itself may be gone, and its ticket expired.


class _MembersRecord(msgspec.Struct):
    format_version: Literal[1]
    leases: list[str]


def _encode_record(record: msgspec.Struct) -> bytes:
    fields = msgspec.json.encode(record).removeprefix(b"{")
    return _CHECKSUM_PREFIX + compute_digest(fields).encode() + b'",' + fields


def _load_record(path: Path, record_type: type[_Record]) -> _Record:
    """Raise ValueError or msgspec.DecodeError if it is damaged."""
    content = path.read_bytes()
    if content.startswith(_CHECKSUM_PREFIX):
        checksum, _, fields = content.removeprefix(_CHECKSUM_PREFIX).partition(b'",')
        if checksum != compute_digest(fields).encode():
            raise ValueError(f"{path.name} does not match its checksum")
    return msgspec.json.decode(content, type=record_type)


def _sync_file(path: Path) -> None:
    with path.open("rb") as file:
        start_disk_step(os.fstat(file.fileno()).st_size)
        os.fsync(file.fileno())


class HeldUpdates:
    """One worker's directory. Every method blocks, and may raise OSError."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self._unsynced_lease_ids: set[str] = set()
        self._call_counts: dict[str, int] = {}  # Of sync_updates, by lease that is not durable.
        self._deletion_lock = threading.Lock()  # A rewrite must not restore a deleted update.

    def save_update(self, record: UpdateRecord, slot: Slot) -> None:
        self.delete_update(record.lease)
        slot.save(self._get_path(record.lease, _DATA_SUFFIX))
        self._get_path(record.lease, _RECORD_SUFFIX).write_bytes(_encode_record(record))
        self._unsynced_lease_ids.add(record.lease)

    def sync_updates(self) -> None:
        """Fsync the held updates that are not durable yet, and raise the last error, if any.

        An update that has failed is written again, after a number of calls that doubles.
        """
        last_error, synced_ids = None, []
        for lease_id in self._unsynced_lease_ids.copy():
            self._unsynced_lease_ids.discard(lease_id)
            self._call_counts[lease_id] = 0
        for lease_id, call_count in list(self._call_counts.items()):
            self._call_counts[lease_id] += 1
            if call_count.bit_count() > 1:
                continue
            try:
                for suffix in (_DATA_SUFFIX, _RECORD_SUFFIX):
                    with contextlib.suppress(FileNotFoundError):
                        sync_file = self._rewrite_file if call_count else _sync_file
                        sync_file(self._get_path(lease_id, suffix))
                synced_ids.append(lease_id)
            except OSError as error:
                last_error = error
        if synced_ids:
            start_disk_step()
            sync_directory(self._directory)
        for lease_id in synced_ids:
            del self._call_counts[lease_id]
        if last_error:
            raise last_error

    def _rewrite_file(self, path: Path) -> None:
        """After a failure Linux marks the pages clean, so another fsync would write nothing.

        The file may be a link to a spool file that the next upload reuses, so it is only read.
        """
        copy_path = path.with_suffix(_COPY_SUFFIX)
        with path.open("rb") as source:
            status = os.fstat(source.fileno())
            try:
                with copy_path.open("wb") as copy:
                    copy_path.chmod(status.st_mode)
                    start_disk_step(status.st_size)
                    shutil.copyfileobj(source, copy)
                    copy.flush()
                    os.fsync(copy.fileno())
                with self._deletion_lock:
                    if os.path.samestat(status, path.stat()):
                        copy_path.replace(path)
            finally:
                copy_path.unlink(missing_ok=True)

    def delete_update(self, lease_id: str) -> None:
        with self._deletion_lock:
            for suffix in (_RECORD_SUFFIX, _DATA_SUFFIX):
                self._get_path(lease_id, suffix).unlink(missing_ok=True)

    def save_members(self, sum_id: str, lease_ids: Collection[str]) -> None:
        record = _encode_record(_MembersRecord(1, sorted(lease_ids)))
        with self._deletion_lock:  # Wait for a deletion of this path that has timed out.
            path = self._get_path(sum_id, _MEMBERS_SUFFIX)
        write_file_atomically(path, record)

    def delete_members(self, sum_id: str) -> None:
        with self._deletion_lock:
            self._get_path(sum_id, _MEMBERS_SUFFIX).unlink(missing_ok=True)

    def load(self) -> tuple[dict[str, tuple[UpdateRecord, Path]], list[list[str]]]:
        """Return the updates by lease ID, and the members of the sums that may have been sent.

        Every other file is deleted. So are all updates if a sum's members cannot be read, and those
        of overlapping records: a save that failed can leave one, and either may be sent.
        """
        updates, groups, used_paths = {}, [], set()
        for path in self._directory.glob(f"*{_RECORD_SUFFIX}"):
            data_path = path.with_suffix(_DATA_SUFFIX)
            try:
                record = _load_record(path, UpdateRecord)
                if data_path.stat().st_size >= record.upload.size:
                    updates[record.lease] = (record, data_path)
                    used_paths |= {path, data_path}
            except (OSError, ValueError, msgspec.DecodeError) as error:
                logger.warning("dropping the held update %s: %s", path.name, error)
        try:
            for path in self._directory.glob(f"*{_MEMBERS_SUFFIX}"):
                lease_ids = _load_record(path, _MembersRecord).leases
                if updates.keys() & lease_ids:
                    groups.append(lease_ids)
                    used_paths.add(path)
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.warning("dropping every held update, whose sums are unknown: %s", error)
            updates, groups, used_paths = {}, [], set()
        counts = Counter(lease_id for group in groups for lease_id in group)
        ambiguous_ids = {x for group in groups if max(counts[x] for x in group) > 1 for x in group}
        for lease_id in ambiguous_ids & updates.keys():
            logger.warning("dropping the held update of %s, whose sum is unknown", lease_id)
            self.delete_update(lease_id)
            del updates[lease_id]
        groups = [group for group in groups if ambiguous_ids.isdisjoint(group)]
        for path in set(self._directory.iterdir()) - used_paths:
            path.unlink()
        return updates, groups

    def _get_path(self, key: str, suffix: str) -> Path:
        return self._directory / (compute_digest(key.encode()) + suffix)

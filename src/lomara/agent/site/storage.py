"""The agent's state directory."""

import contextlib
import logging
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from lomara.agent.site.cache import FileCache
from lomara.agent.site.egress import list_log_paths
from lomara.agent.site.residuals import get_residual_name
from lomara.agent.site.task_directories import TaskDirectories
from lomara.agent.training.messages import MODEL_FILE_NAME, RESIDUAL_FILE_NAME
from lomara.protocol.box import Grant
from lomara.protocol.values import parse_lease_id
from lomara.runtime.files import (
    create_state_directory,
    delete_directory,
    lock_directory,
    sync_directory,
    write_file_atomically,
)

logger = logging.getLogger(__name__)

LOG_DIRECTORY_NAME = "trainer-logs"
_LOCAL_TENSOR_DIRECTORY_NAME = "local-tensors"
_RECORD_FILE_NAME = "lease.json"
# A record that was written without fsync, so a power loss may leave any part of it.
_UNSYNCED_RECORD_FILE_NAME = "unsynced-lease.json"
_MAX_RESIDUAL_AGE_SECONDS = 7 * 86400

_Upload = TypeVar("_Upload")


class _LeaseRecord(msgspec.Struct):
    lease: str
    residual_name: str
    format_version: Literal[1] = 1
    upload: Any = None  # See saved_uploads.py.


def _load_record(directory: Path) -> _LeaseRecord | None:
    if (path := directory / _RECORD_FILE_NAME).exists():
        return msgspec.json.decode(path.read_bytes(), type=_LeaseRecord)
    if (path := directory / _UNSYNCED_RECORD_FILE_NAME).exists():
        try:
            return msgspec.json.decode(path.read_bytes(), type=_LeaseRecord)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            logger.warning("dropped the update of the incomplete record %s: %s", path, error)
    return None


@dataclass(frozen=True)
class LeaseFiles:
    """A lease's directory, which is kept until its update is answered."""

    lease: str
    directory: Path
    residual_path: Path

    @property
    def local_tensor_directory(self) -> Path:
        return self.directory.parents[1] / _LOCAL_TENSOR_DIRECTORY_NAME

    @property
    def staging_directory(self) -> Path:
        """Its file enters local_tensor_directory with the update's receipt."""
        return self.directory / "next-local-tensors"

    def mark_upload_start(self, upload: msgspec.Struct) -> None:
        """From now on, a restarted agent resumes this update, or asks for its answer.

        After a power loss, only a residual or local tensors need the answer. The update's file is
        not synced.
        """
        (self.directory / MODEL_FILE_NAME).unlink()
        if (self.directory / RESIDUAL_FILE_NAME).exists() or self.staging_directory.exists():
            self.save_record(upload)
        else:
            (self.directory / _UNSYNCED_RECORD_FILE_NAME).write_bytes(self._encode_record(upload))

    def save_record(self, upload: msgspec.Struct) -> None:
        """Write a durable record, which replaces that of mark_upload_start."""
        write_file_atomically(self.directory / _RECORD_FILE_NAME, self._encode_record(upload))

    def _encode_record(self, upload: msgspec.Struct) -> bytes:
        return msgspec.json.encode(_LeaseRecord(self.lease, self.residual_path.name, upload=upload))

    def load_upload(self, upload_type: type[_Upload]) -> _Upload | None:
        upload = record.upload if (record := _load_record(self.directory)) else None
        return None if upload is None else msgspec.convert(upload, upload_type, str_keys=True)

    def close(self, is_acknowledged: bool) -> None:
        """Delete the files. An acknowledged update's residual and local tensors become current."""
        for path in self.staging_directory.glob("*.safetensors") if is_acknowledged else ():
            self.local_tensor_directory.mkdir(mode=0o700, exist_ok=True)
            path.replace(self.local_tensor_directory / path.name)
            sync_directory(self.local_tensor_directory)
        next_residual_path = self.directory / RESIDUAL_FILE_NAME
        if is_acknowledged and next_residual_path.exists():
            self.residual_path.parent.mkdir(mode=0o700, exist_ok=True)
            next_residual_path.replace(self.residual_path)
            for path in self.residual_path.parent.iterdir():
                if path.stat().st_mtime < time.time() - _MAX_RESIDUAL_AGE_SECONDS:
                    path.unlink()
        delete_directory(self.directory)


class StateDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.identity_directory = path / "identity"
        self.log_directory = path / LOG_DIRECTORY_NAME
        self.egress_log_path = path / "egress.jsonl"
        self.bundle_directory = path / "bundles"
        self.cache = FileCache(path / "cache")
        self.local_tensor_directory = path / _LOCAL_TENSOR_DIRECTORY_NAME
        self.sum_ledger_path = path / "sums" / "ledger.sqlite"
        self._lease_root = path / "leases"
        self.exchange_directory = path / "sandboxes"
        self._residual_root = path / "residuals"
        self._tasks = TaskDirectories(path, self.egress_log_path)
        self.task_root = self._tasks.root
        self._grants: dict[Path, Grant] = {}  # By the directory of each unclosed lease.
        for directory in (path, self.log_directory, self._lease_root, self._residual_root):
            create_state_directory(directory)
        create_state_directory(self.sum_ledger_path.parent)

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        with lock_directory(self.path, "agent"):
            delete_directory(self.exchange_directory)
            self.exchange_directory.mkdir(mode=0o700, exist_ok=True)
            yield

    def list_private_paths(self) -> list[Path]:
        """Return what no sandbox may see as a whole."""
        roots = [self._lease_root, self._residual_root, self._tasks.root, self._tasks.record_root]
        roots += [self.bundle_directory, self.exchange_directory, self.log_directory]
        roots += [self.cache.root, self.local_tensor_directory, self.sum_ledger_path.parent]
        return [self.identity_directory, *list_log_paths(self.egress_log_path), *roots]

    def create_lease_files(self, grant: Grant) -> LeaseFiles:
        residual_path = self._residual_root / get_residual_name(grant)
        for root in (self._lease_root, self._residual_root):
            root.mkdir(mode=0o700, exist_ok=True)
        directory = Path(tempfile.mkdtemp(dir=self._lease_root))
        self._grants = {path: other for path, other in self._grants.items() if path.exists()}
        self._grants[directory] = grant
        return LeaseFiles(grant.lease, directory, residual_path)

    def prepare_task_directories(self, grant: Grant) -> list[Path]:
        """Return each member's directory, which no other task has used."""
        leased_names = {
            member.task
            for other in self._grants.values()
            if other is not grant
            for member in other.members
        }
        return [
            self._tasks.prepare_directory(grant, index, member.task in leased_names)
            for index, member in enumerate(grant.members)
        ]

    def recover_leases(self, box_name: str) -> Iterator[LeaseFiles]:
        """Yield the updates that an earlier process began to upload, and delete other leases."""
        for directory in list(self._lease_root.iterdir()):
            if record := _load_record(directory):
                if parse_lease_id(record.lease)[0] == box_name:
                    residual_path = self._residual_root / record.residual_name
                    yield LeaseFiles(record.lease, directory, residual_path)
                    continue
                # The cluster disconnects a box that asks about another box's lease.
                logger.warning("dropped an update of a former name", extra={"lease": record.lease})
            delete_directory(directory)

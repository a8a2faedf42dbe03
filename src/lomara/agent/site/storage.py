"""The agent's state directory."""

import contextlib
import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from lomara.agent.training.messages import MODEL_FILE_NAME, RESIDUAL_FILE_NAME
from lomara.protocol.box import Grant
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest
from lomara.runtime.files import write_file_atomically

_RECORD_FILE_NAME = "lease.json"
_TASK_RECORD_FILE_NAME = ".lomara-task.json"
_MAX_RESIDUAL_AGE_SECONDS = 7 * 86400


class _LeaseRecord(msgspec.Struct):
    lease: str
    residual_name: str
    format_version: Literal[1] = 1


class _TaskRecord(msgspec.Struct):
    tenants: set[str]  # The task's tenant is one of these.
    base_version: int
    format_version: Literal[1] = 1


@dataclass(frozen=True)
class LeaseFiles:
    """A lease's directory, which is kept until its update is answered."""

    lease: str
    directory: Path
    residual_path: Path

    def mark_upload_start(self) -> None:
        """From now on, a restarted agent asks the cluster for this update's answer."""
        (self.directory / MODEL_FILE_NAME).unlink()
        record = _LeaseRecord(self.lease, self.residual_path.name)
        write_file_atomically(self.directory / _RECORD_FILE_NAME, msgspec.json.encode(record))

    def close(self, is_acknowledged: bool) -> None:
        """Delete the files. The residual of an acknowledged update replaces the job's last one."""
        next_residual_path = self.directory / RESIDUAL_FILE_NAME
        if is_acknowledged and next_residual_path.exists():
            next_residual_path.replace(self.residual_path)
            for path in self.residual_path.parent.iterdir():
                if path.stat().st_mtime < time.time() - _MAX_RESIDUAL_AGE_SECONDS:
                    path.unlink()
        shutil.rmtree(self.directory, ignore_errors=True)


class StateDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.identity_directory = path / "identity"
        self.log_directory = path / "trainer-logs"
        self.egress_log_path = path / "egress.jsonl"
        self._lease_root = path / "leases"
        self._residual_root = path / "residuals"
        self._task_root = path / "tasks"
        try:
            for directory in (path, self.log_directory, self._lease_root, self._residual_root):
                directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        except OSError as error:
            raise LomaraError(
                "invalid",
                f"the policy's state_directory {path} is not a writable directory: "
                f"{error.strerror}",
            ) from error

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise LomaraError("conflict", f"another agent is using {self.path}") from None
            yield
        finally:
            os.close(descriptor)

    def create_lease_files(self, grant: Grant) -> LeaseFiles:
        # No path is built from the cluster's text without hashing or checking it.
        job = (grant.tenants, grant.members, grant.dataset, grant.encoding)
        residual_path = self._residual_root / compute_digest(msgspec.json.encode(job))
        return LeaseFiles(grant.lease, Path(tempfile.mkdtemp(dir=self._lease_root)), residual_path)

    def prepare_task_directory(self, task: str, tenants: list[str], base_version: int) -> Path:
        """Return the task's directory, emptied if a deleted task of the same name used it.

        A new task shows in a lower version, or in a job without any of the recorded tenants.
        """
        directory = self._task_root / task
        record_path = directory / _TASK_RECORD_FILE_NAME
        record = _TaskRecord(set(tenants), base_version)
        if record_path.exists():
            previous = msgspec.json.decode(record_path.read_bytes(), type=_TaskRecord)
            if base_version < previous.base_version or previous.tenants.isdisjoint(tenants):
                shutil.rmtree(directory)
            else:
                record.tenants &= previous.tenants
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file_atomically(record_path, msgspec.json.encode(record))
        return directory

    def recover_leases(self) -> Iterator[LeaseFiles]:
        """Yield the updates that an earlier process began to upload, and delete other leases."""
        for directory in list(self._lease_root.iterdir()):
            record_path = directory / _RECORD_FILE_NAME
            if record_path.exists():
                record = msgspec.json.decode(record_path.read_bytes(), type=_LeaseRecord)
                yield LeaseFiles(
                    record.lease, directory, self._residual_root / record.residual_name
                )
            else:
                shutil.rmtree(directory)

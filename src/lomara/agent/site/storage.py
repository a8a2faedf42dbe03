"""The agent's state directory."""

import contextlib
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
from lomara.protocol.identifiers import FIRST_HISTORY_ID, get_submission_wall_time
from lomara.protocol.tensors import compute_digest
from lomara.runtime.files import create_state_directory, lock_directory, write_file_atomically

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
    task_id: str | None = None  # None until both the agent and the cluster know task IDs.


def _is_same_task(
    previous: _TaskRecord, previous_wall_time: float, current: _TaskRecord, history_id: int
) -> bool:
    if previous.task_id is not None and current.task_id is not None:
        return previous.task_id == current.task_id
    # The agent or the cluster is being upgraded from a release without task IDs.
    if current.task_id and previous_wall_time < get_submission_wall_time(current.task_id):
        return False
    is_version_plausible = (
        current.base_version >= previous.base_version or history_id != FIRST_HISTORY_ID
    )
    return is_version_plausible and not previous.tenants.isdisjoint(current.tenants)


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
        self.bundle_directory = path / "bundles"
        self._lease_root = path / "leases"
        self.exchange_directory = path / "sandboxes"
        self._residual_root = path / "residuals"
        self._task_root = path / "tasks"
        for directory in (path, self.log_directory, self._lease_root, self._residual_root):
            create_state_directory(directory)

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        with lock_directory(self.path, "agent"):
            shutil.rmtree(self.exchange_directory, ignore_errors=True)
            self.exchange_directory.mkdir(mode=0o700, exist_ok=True)
            yield

    def list_private_paths(self) -> list[Path]:
        """Return what no sandbox may see as a whole."""
        roots = [self._lease_root, self._residual_root, self._task_root, self.bundle_directory]
        roots.append(self.exchange_directory)
        return [self.identity_directory, self.log_directory, self.egress_log_path, *roots]

    def create_lease_files(self, grant: Grant) -> LeaseFiles:
        # No path is built from the cluster's text without hashing or checking it.
        # With a lossy encoding, the members' patterns name the task's ID and the history's.
        job = (grant.tenants, grant.members, grant.dataset, grant.encoding)
        residual_path = self._residual_root / compute_digest(msgspec.json.encode(job))
        return LeaseFiles(grant.lease, Path(tempfile.mkdtemp(dir=self._lease_root)), residual_path)

    def prepare_task_directories(self, grant: Grant) -> list[Path]:
        """Return each member's directory, emptied if another task of the same name used it."""
        return [self._prepare_task_directory(grant, index) for index in range(len(grant.members))]

    def _prepare_task_directory(self, grant: Grant, index: int) -> Path:
        directory = self._task_root / grant.members[index].task
        record_path = directory / _TASK_RECORD_FILE_NAME
        task_id = grant.task_ids[index] if grant.task_ids else None
        record = _TaskRecord(set(grant.tenants), grant.base_versions[index], task_id=task_id)
        if record_path.exists():
            previous = msgspec.json.decode(record_path.read_bytes(), type=_TaskRecord)
            if _is_same_task(previous, record_path.stat().st_mtime, record, grant.history_id):
                record.tenants &= previous.tenants
                record.task_id = previous.task_id if task_id is None else task_id
            else:
                # After a crash, files that have lost their record must not remain under the name.
                deleted_directory = tempfile.mkdtemp(dir=self._lease_root)
                directory.rename(Path(deleted_directory, "task"))
                shutil.rmtree(deleted_directory)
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

"""The directories in which trainers keep a task's files between leases."""

import contextlib
import os
import time
from pathlib import Path
from typing import Literal

import msgspec

from lomara.agent.site.egress import find_last_update
from lomara.protocol.box import Grant
from lomara.protocol.identifiers import FIRST_HISTORY_ID, get_submission_wall_time
from lomara.runtime.files import delete_directory, grant_owner_access, write_file_if_changed

# Format 1 has one record, inside the task's directory, where a trainer can delete it.
_FORMAT_1_FILE_NAME = ".lomara-task.json"
_BUNDLE_DIRECTORY_NAME = "bundle"


class _TaskRecord(msgspec.Struct):
    tenants: set[str]  # The task's tenant is one of these.
    base_version: int
    task_id: str | None = None  # None until both the agent and the cluster know task IDs.
    wall_time: float = 0.0  # Of the lease that set base_version.
    generation: int = 1  # Counts the tasks of one name.
    # Whether the trainer's files are in the subdirectory `bundle`. None: no lease has decided it.
    uses_subdirectory: bool | None = None


class _RecordFile(msgspec.Struct):
    tasks: list[_TaskRecord]  # Of one name, by increasing generation.
    format_version: Literal[2] = 2


class TaskDirectories:
    """No path serves two tasks, because a deleted task's trainer may still write to its own."""

    def __init__(self, state_directory: Path, egress_log_path: Path) -> None:
        self.root = state_directory / "tasks"
        self.record_root = state_directory / "task-records"
        self._egress_log_path = egress_log_path

    def prepare_directory(self, grant: Grant, index: int, has_other_lease: bool) -> Path:
        """Return the directory of member `index`.

        Earlier tasks of its name lose their files, unless has_other_lease: that lease may use them.
        """
        name = grant.members[index].task
        task_id = grant.task_ids[index] if grant.task_ids else None
        current = _TaskRecord(set(grant.tenants), grant.base_versions[index], task_id, time.time())
        records = self._load_records(name)
        if record := _find_record(records, current, grant.history_id):
            record.tenants &= current.tenants
            # A task ID identifies the task, so its record needs no write for each lease.
            # It must only tell version 0 of a later task, in a grant without IDs, from this one.
            if task_id is None or record.task_id is None or not record.base_version:
                record.base_version, record.wall_time = current.base_version, current.wall_time
            record.task_id = record.task_id if task_id is None else task_id
        else:
            record = current
            record.generation = records[-1].generation + 1 if records else 1
            while os.path.lexists(self._get_path(name, record)):
                record.generation += 1  # These files have no known task.
            records.append(record)
        ended_count = 0 if has_other_lease else records.index(record)
        directory = self._get_path(name, record)
        with contextlib.suppress(FileNotFoundError):
            grant_owner_access(directory)
        if record.uses_subdirectory is None:
            record.uses_subdirectory = _is_subdirectory_current(directory, grant)
        for root in (self.root, self.record_root):
            root.mkdir(mode=0o700, exist_ok=True)
        content = msgspec.json.encode(_RecordFile(records[ended_count:]))
        write_file_if_changed(self.record_root / f"{name}.json", content)
        for ended_record in records[:ended_count]:
            delete_directory(self._get_path(name, ended_record))
        if record.uses_subdirectory:
            directory /= _BUNDLE_DIRECTORY_NAME
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        grant_owner_access(directory)
        return directory

    def _get_path(self, name: str, record: _TaskRecord) -> Path:
        return self.root / (name if record.generation == 1 else f"{name}@{record.generation}")

    def _load_records(self, name: str) -> list[_TaskRecord]:
        if (path := self.record_root / f"{name}.json").exists():
            return msgspec.json.decode(path.read_bytes(), type=_RecordFile).tasks
        if (self.root / name).is_dir() and not any(self.root.glob(f"{name}@*")):
            return self._load_format_1_records(name)
        return []

    def _load_format_1_records(self, name: str) -> list[_TaskRecord]:
        """If the trainer has deleted the record, the egress log tells which task it trained."""
        grant_owner_access(self.root / name)
        path = self.root / name / _FORMAT_1_FILE_NAME
        with contextlib.suppress(FileNotFoundError, PermissionError, msgspec.DecodeError):
            record = msgspec.json.decode(path.read_bytes(), type=_TaskRecord)
            record.wall_time = path.stat().st_mtime
            return [record]
        if (update := find_last_update(self._egress_log_path, name)) is None:
            return []
        index = update.tasks.index(name)
        task_id = update.task_ids[index] if update.task_ids else None
        version, wall_time = update.base_versions[index], update.time.timestamp()
        return [_TaskRecord(update.tenants, version, task_id, wall_time)]


def _find_record(
    records: list[_TaskRecord], current: _TaskRecord, history_id: int
) -> _TaskRecord | None:
    if not records:
        return None
    last = records[-1]
    if current.task_id is not None and last.task_id is not None:
        return next((record for record in records if record.task_id == current.task_id), None)
    # The agent or the cluster is being upgraded from a release without task IDs.
    if current.task_id and last.wall_time < get_submission_wall_time(current.task_id):
        return None
    is_version_plausible = (
        current.base_version >= last.base_version or history_id != FIRST_HISTORY_ID
    )
    return last if is_version_plausible and last.tenants & current.tenants else None


def _is_subdirectory_current(directory: Path, grant: Grant) -> bool:
    """Format 1 has a bundle's files in the subdirectory, and an installed trainer's beside it."""
    subdirectory = directory / _BUNDLE_DIRECTORY_NAME
    has_inner_files = any(subdirectory.glob("*"))
    outer_paths = set(directory.glob("*")) - {subdirectory, directory / _FORMAT_1_FILE_NAME}
    return grant.bundle is not None if has_inner_files == bool(outer_paths) else has_inner_files

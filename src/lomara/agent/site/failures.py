"""What the trainer printed during each recent lease that failed. It never leaves the box."""

import contextlib
import logging
import os
import time
from pathlib import Path

import msgspec

from lomara.protocol.box import Grant

FAILURE_DIRECTORY_NAME = "failed-leases"  # In the directory of the trainers' logs.
MAX_FAILURE_COUNT = 100
MAX_OUTPUT_BYTES = 256 * 1024

logger = logging.getLogger(__name__)


class LeaseFailure(msgspec.Struct):
    lease: str
    tasks: list[str]
    error_type: str
    wall_time: float
    log_path: str  # Of the trainer's whole log.
    output: str  # Its end, from the start of the lease on.
    is_truncated: bool


class LeaseLog:
    """The part of a trainer's log that follows this object's creation."""

    def __init__(self, log_path: Path) -> None:
        self._log_path = log_path
        self._start_offset = 0
        with contextlib.suppress(OSError):
            self._start_offset = log_path.stat().st_size

    def save_failure(self, grant: Grant, error_type: str) -> None:
        """A full or failing disk loses the record, and changes nothing else."""
        directory = self._log_path.with_name(FAILURE_DIRECTORY_NAME)
        try:
            output, is_truncated = self._read_output()
            tasks, path = [member.task for member in grant.members], str(self._log_path)
            failure = LeaseFailure(
                grant.lease, tasks, error_type, time.time(), path, output, is_truncated
            )
            directory.mkdir(mode=0o700, exist_ok=True)
            (directory / f"{time.time_ns()}.json").write_bytes(msgspec.json.encode(failure))
            for old_path in sorted(directory.iterdir())[:-MAX_FAILURE_COUNT]:
                old_path.unlink()
        except OSError as error:
            logger.warning("cannot save the log of a failed lease: %s", error)

    def _read_output(self) -> tuple[str, bool]:
        with self._log_path.open("rb") as file:
            size = file.seek(0, os.SEEK_END)
            start_offset = self._start_offset if self._start_offset <= size else 0  # Emptied.
            offset = file.seek(max(start_offset, size - MAX_OUTPUT_BYTES))
            return file.read(MAX_OUTPUT_BYTES).decode(errors="replace"), offset > start_offset


def load_failures(log_directory: Path) -> list[LeaseFailure]:
    """Return them oldest first, without any that the agent is writing or deleting."""
    directory, failures = log_directory / FAILURE_DIRECTORY_NAME, []
    with contextlib.suppress(FileNotFoundError):
        for path in sorted(directory.iterdir()):
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
                failures.append(msgspec.json.decode(path.read_bytes(), type=LeaseFailure))
    return failures

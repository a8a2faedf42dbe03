"""What the trainer printed during each recent lease that failed. It never leaves the box."""

import contextlib
import logging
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
    output: str  # The end of the lease's own part.
    is_truncated: bool


class LeaseLog:
    """The end of what one process wrote while it served a lease."""

    def __init__(self, log_path: Path) -> None:
        self._log_path = log_path
        self._output = bytearray()
        self._is_truncated = False

    def append_output(self, content: bytes) -> None:
        self._output += content
        self._is_truncated |= len(self._output) > MAX_OUTPUT_BYTES
        del self._output[:-MAX_OUTPUT_BYTES]

    def save_failure(self, grant: Grant, error_type: str) -> None:
        """A full or failing disk loses the record, and changes nothing else."""
        directory = self._log_path.with_name(FAILURE_DIRECTORY_NAME)
        try:
            output = self._output.decode(errors="replace")
            tasks, path = [member.task for member in grant.members], str(self._log_path)
            failure = LeaseFailure(
                grant.lease, tasks, error_type, time.time(), path, output, self._is_truncated
            )
            directory.mkdir(mode=0o700, exist_ok=True)
            (directory / f"{time.time_ns()}.json").write_bytes(msgspec.json.encode(failure))
            for old_path in sorted(directory.iterdir())[:-MAX_FAILURE_COUNT]:
                old_path.unlink()
        except OSError as error:
            logger.warning("cannot save the log of a failed lease: %s", error)


def load_failures(log_directory: Path) -> list[LeaseFailure]:
    """Return them oldest first, without any that the agent is writing or deleting."""
    directory, failures = log_directory / FAILURE_DIRECTORY_NAME, []
    with contextlib.suppress(FileNotFoundError):
        for path in sorted(directory.iterdir()):
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
                failures.append(msgspec.json.decode(path.read_bytes(), type=LeaseFailure))
    return failures

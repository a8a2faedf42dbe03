"""The site's record of what leaves a box."""

import contextlib
import io
import logging
import logging.handlers
import os
from datetime import datetime
from pathlib import Path

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.runtime.logs import JsonFormatter

_EGRESS_FILE_BYTES = 64 << 20
_EGRESS_FILE_COUNT = 16


class UpdateEntry(msgspec.Struct):
    time: datetime
    tenants: set[str]
    tasks: list[str]
    base_versions: list[int]
    task_ids: tuple[str, ...] = ()


def list_log_paths(path: Path) -> list[Path]:
    """Return the paths of the log and of its rotated files, newest first."""
    return [path, *(Path(f"{path}.{index}") for index in range(1, _EGRESS_FILE_COUNT))]


def find_last_update(path: Path, task: str) -> UpdateEntry | None:
    """Search the two newest files of the log at `path` for an update of a task of that name."""
    encoded_name = msgspec.json.encode(task)
    for file_path in filter(Path.exists, list_log_paths(path)[:2]):
        for line in reversed(file_path.read_bytes().splitlines()):
            if encoded_name in line:
                with contextlib.suppress(msgspec.DecodeError):  # Another kind of entry.
                    if task in (entry := msgspec.json.decode(line, type=UpdateEntry)).tasks:
                        return entry
    return None


class _RaisingFileHandler(logging.handlers.RotatingFileHandler):
    """The standard handler reports a failed write on standard error, and returns."""

    def shouldRollover(self, record: logging.LogRecord) -> int:
        """Also leave a file that the site has moved or deleted. The base class then reopens."""
        if self.stream is not None and not self._is_at_path(self.stream.fileno()):
            stream, self.stream = self.stream, None
            stream.close()
        return super().shouldRollover(record)

    def _is_at_path(self, descriptor: int) -> bool:
        try:
            return os.path.samestat(os.fstat(descriptor), os.stat(self.baseFilename))
        except FileNotFoundError:
            return False

    def handleError(self, record: logging.LogRecord) -> None:
        stream, self.stream = self.stream, None
        if stream is not None:
            with contextlib.suppress(OSError):
                stream.close()
        raise  # The exception that `emit` is handling.

    def _open(self) -> io.TextIOWrapper:
        """Terminate the line that a failed write or a power loss left incomplete."""
        with open(self.baseFilename, "a+b") as file:
            if (size := file.tell()) and os.pread(file.fileno(), 1, size - 1) != b"\n":
                file.write(b"\n")
        return super()._open()


class EgressLog:
    """JSON lines that describe everything that the box sends, except heartbeats."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._has_failed = False  # The last write.
        try:
            path.open("ab").close()  # An unusable path fails now, and a full disk only in `record`.
        except OSError as error:
            raise LomaraError("unavailable", f"cannot open {path}: {error.strerror}") from error
        self._handler = _RaisingFileHandler(
            path,
            maxBytes=_EGRESS_FILE_BYTES,
            backupCount=_EGRESS_FILE_COUNT - 1,
            encoding="utf-8",
            delay=True,
        )
        self._handler.setFormatter(JsonFormatter("agent"))
        # Outside the logger hierarchy, so that LOMARA_LOG_LEVEL cannot silence it.
        self._logger = logging.Logger("egress")
        self._logger.addHandler(self._handler)

    def record(self, kind: str, **fields: object) -> None:
        """Raise LomaraError if the entry cannot be written. The caller must then send nothing."""
        try:
            self._logger.info(kind, extra={"format_version": 1, **fields})
        except OSError as error:
            self._has_failed = True
            message = f"cannot write {self._path}, so nothing is sent: {error}"
            raise LomaraError("unavailable", message) from error
        self._has_failed = False

    def find_write_error(self) -> str | None:
        """After a failed write, try a `resumed` entry. Return the error if that fails too."""
        try:
            if self._has_failed:
                self.record("resumed")
        except LomaraError as error:
            return error.message
        return None

    def close(self) -> None:
        self._handler.close()

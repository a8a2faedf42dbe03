"""The site's record of what leaves a box."""

import contextlib
import logging
import logging.handlers
from datetime import datetime
from pathlib import Path

import msgspec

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


class EgressLog:
    """JSON lines that describe everything that the box sends, except heartbeats."""

    def __init__(self, path: Path) -> None:
        self._handler = logging.handlers.RotatingFileHandler(
            path, maxBytes=_EGRESS_FILE_BYTES, backupCount=_EGRESS_FILE_COUNT - 1, encoding="utf-8"
        )
        self._handler.setFormatter(JsonFormatter("agent"))
        # Outside the logger hierarchy, so that LOMARA_LOG_LEVEL cannot silence it.
        self._logger = logging.Logger("egress")
        self._logger.addHandler(self._handler)

    def record(self, kind: str, **fields: object) -> None:
        self._logger.info(kind, extra={"format_version": 1, **fields})

    def close(self) -> None:
        self._handler.close()

"""Detection of changes to the code that a trainer process has imported."""

import os
import time
from collections.abc import Iterable
from pathlib import Path

# Device, inode, size and the time of the last change, which no copying tool can preserve.
_Signature = tuple[int, int, int, int]


class SourceFiles:
    """Created before the process starts."""

    def __init__(self, directory: Path, interpreter: Path) -> None:
        self._start_time_ns = time.time_ns()
        self._directory = directory
        self._real_directory = os.path.realpath(directory)  # A deployment may move a symbolic link.
        self._signatures = {str(interpreter): _read_signature(str(interpreter))}
        self._has_changed = False

    def add_files(self, paths: Iterable[str]) -> None:
        for path in paths:
            if (signature := _read_signature(path)) is None:
                continue
            self._signatures[path] = signature
            # The file may have changed since its import. Elsewhere, libraries generate modules.
            if path.startswith(self._real_directory + os.sep):
                self._has_changed |= self._start_time_ns <= signature[-1] <= time.time_ns()

    def is_current(self) -> bool:
        return (
            not self._has_changed
            and os.path.realpath(self._directory) == self._real_directory
            and all(_read_signature(path) == value for path, value in self._signatures.items())
        )


def _read_signature(path: str) -> _Signature | None:
    try:
        status = os.stat(path)
    except (OSError, ValueError):
        return None
    return status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns

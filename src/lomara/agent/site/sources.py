"""Detection of changes to the code that a trainer process has imported."""

import os
import time
from collections.abc import Mapping
from pathlib import Path

from lomara.agent.training.sources import Signature, read_signature


class SourceFiles:
    """Created before the process starts. Every method reads the disk, whose mount may hang."""

    def __init__(self, directory: Path, interpreter: Path) -> None:
        self._start_time_ns = time.time_ns()
        self._directory = directory
        self._real_directory = os.path.realpath(directory)  # A deployment may move a symbolic link.
        self._signatures = {str(interpreter): read_signature(str(interpreter))}
        self._has_changed = False

    def add_files(self, sources: Mapping[str, Signature | None]) -> None:
        """`sources` has each file's signature at its import, if that is known."""
        for path, import_signature in sources.items():
            if (signature := read_signature(path)) is None:
                # A temporary module has been deleted. Only its return would be a change.
                self._signatures[path] = None
                continue
            self._signatures[path] = import_signature or signature
            # The file may have changed since its import. Elsewhere, libraries generate modules.
            if import_signature is None and path.startswith(self._real_directory + os.sep):
                self._has_changed |= self._start_time_ns <= signature[-1] <= time.time_ns()

    def is_current(self) -> bool:
        return not self._has_changed and not self.has_replaced_file()

    def has_replaced_file(self) -> bool:
        """Any thread may call this."""
        return os.path.realpath(self._directory) != self._real_directory or any(
            read_signature(path) != value for path, value in self._signatures.copy().items()
        )

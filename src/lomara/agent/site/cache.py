"""The files that a box keeps between leases to save downloads.

Any of them may be deleted or damaged at any time, so every use checks its digest.
"""

import contextlib
import logging
import os
import shutil
import time
from collections import Counter
from pathlib import Path

logger = logging.getLogger(__name__)

_MAX_UNUSED_SECONDS = 14 * 86400


class FileCache:
    """One subdirectory for each owner. The least recently used files are deleted first."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.limit_bytes = 0
        self._pin_counts: Counter[str] = Counter()  # By the name of a directory that is in use.

    def pin_directory(self, directory: Path) -> None:
        """Create `directory`, and keep its files until unpin_directory."""
        self._pin_counts[directory.name] += 1
        self._create_directory(directory)

    def unpin_directory(self, directory: Path) -> None:
        self._pin_counts -= Counter([directory.name])
        self.evict_files()

    def _create_directory(self, directory: Path) -> None:
        self.root.mkdir(mode=0o700, exist_ok=True)
        directory.mkdir(mode=0o700, exist_ok=True)

    def evict_files(self, min_free_bytes: int = 0) -> None:
        """Stay within limit_bytes, and leave min_free_bytes of the disk if the files can."""
        try:
            statuses = {path: path.stat() for path in self.root.glob("*/*")}
            excess_bytes = sum(status.st_size for status in statuses.values()) - self.limit_bytes
            if statuses and min_free_bytes:
                free_bytes = shutil.disk_usage(self.root).free
                excess_bytes = max(excess_bytes, min_free_bytes - free_bytes)
            for path, status in sorted(statuses.items(), key=lambda item: item[1].st_mtime):
                if path.parent.name in self._pin_counts:
                    continue
                if excess_bytes > 0 or status.st_mtime < time.time() - _MAX_UNUSED_SECONDS:
                    path.unlink()
                    excess_bytes -= status.st_size
                    with contextlib.suppress(OSError):  # It has other files.
                        path.parent.rmdir()
        except OSError as error:
            logger.warning("cannot evict cached files: %s", error)

    def add_file(self, source: Path, path: Path) -> None:
        """Give `source` the second name `path`, unless it alone exceeds limit_bytes."""
        if source.stat().st_size <= self.limit_bytes:
            self._create_directory(path.parent)
            link_file(source, path)
            os.utime(path)
            self.evict_files()


def link_file(source: Path, destination: Path) -> None:
    """Make a hard link, or a copy on a file system that has none."""
    try:
        os.link(source, destination)
    except OSError:
        shutil.copyfile(source, destination)

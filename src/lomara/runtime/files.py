"""Crash-safe writes."""

import os
import tempfile
from pathlib import Path


def write_file_atomically(path: Path, content: bytes | memoryview, mode: int = 0o644) -> None:
    """Replace `path` durably: after a crash it has either its old or its new content."""
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=".incomplete-")
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fchmod(descriptor, mode)
            os.fsync(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        Path(temporary_path).unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming or deletion of the directory's entries durable."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)

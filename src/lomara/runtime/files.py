"""Crash-safe writes, and reads of mapped files and logs."""

import contextlib
import ctypes
import fcntl
import logging
import mmap
import os
import shutil
import stat
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import BinaryIO

from lomara.protocol.errors import LomaraError

_MFD_CLOEXEC = 1

logger = logging.getLogger(__name__)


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


def write_file_if_changed(path: Path, content: bytes) -> None:
    """Like write_file_atomically, but an unchanged file needs no free space."""
    if not path.exists() or path.read_bytes() != content:
        write_file_atomically(path, content)


def write_directory_atomically(
    directory: Path, files: Mapping[str, bytes], mode: int = 0o644
) -> None:
    """Create `directory`, or replace an empty one, with all of `files` or none of them."""
    directory.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory.parent, prefix=".incomplete-") as temporary:
        root = Path(temporary, "files")
        for name, content in files.items():
            (root / name).parent.mkdir(parents=True, exist_ok=True)
            write_file_atomically(root / name, content, mode)
        for subdirectory, _, _ in os.walk(root):
            sync_directory(Path(subdirectory))
        root.replace(directory)


def create_state_directory(path: Path) -> None:
    """Create the private directory that a policy's state_directory names, or check it."""
    try:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=path).close()
    except OSError as error:
        raise LomaraError(
            "invalid",
            f"the policy's state_directory {path} is not a writable directory: {error.strerror}",
        ) from error


def grant_owner_access(directory: Path) -> None:
    """Let the owner list and change `directory`. A symbolic link is not followed."""
    mode = directory.lstat().st_mode
    if stat.S_ISDIR(mode) and mode & stat.S_IRWXU != stat.S_IRWXU:
        directory.chmod(mode | stat.S_IRWXU)


def delete_directory(directory: Path) -> None:
    """Delete a tree whatever its directories' modes are. A failure is logged, not raised."""
    if not os.path.lexists(directory):
        return
    try:
        grant_owner_access(directory)
        for parent, names, _ in os.walk(directory):
            for name in names:
                grant_owner_access(Path(parent, name))
        shutil.rmtree(directory)
    except (OSError, RecursionError) as error:
        logger.warning("cannot delete %s: %s", directory, error)


@contextlib.contextmanager
def lock_directory(directory: Path, program_name: str) -> Iterator[None]:
    """Exclude other processes, or raise "conflict"."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise LomaraError("conflict", f"another {program_name} is using {directory}") from None
        yield
    finally:
        os.close(descriptor)


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming or deletion of the directory's entries durable."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_memory_file(name: str) -> int:
    """Like os.memfd_create, which a Python lacks if it was built for glibc before 2.27."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"memfd_create({name!r}) failed")
    return descriptor


def map_file(path: Path, access: int = mmap.ACCESS_COPY) -> mmap.mmap:
    """Map the whole file, by default copy-on-write: changes stay private to the mapping."""
    with path.open("rb") as file:
        return mmap.mmap(file.fileno(), 0, access=access)


def map_new_file(file: BinaryIO, size: int) -> memoryview:
    """Give an empty file `size` bytes, and return a shared mapping that outlives `file`."""
    # A full disk must raise OSError here, instead of SIGBUS at a later write.
    os.posix_fallocate(file.fileno(), 0, size)
    return memoryview(mmap.mmap(file.fileno(), size))


def read_last_line(path: Path) -> str:
    """Return the last non-blank line of a child process's log, for an error message."""
    return path.read_text(errors="replace").rstrip().rpartition("\n")[2]

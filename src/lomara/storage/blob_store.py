"""A directory of immutable, checksummed files that several processes share.

A file is named by its blob ID and holds the blob's bytes, then a trailer with the format version,
the size and the digest. See journal/blob-store.md.
"""

import contextlib
import errno
import logging
import os
import random
import re
import shutil
import struct
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import allocate_buffer, compute_digest
from lomara.protocol.values import Blob
from lomara.runtime.files import sync_directory
from lomara.storage.disk_threads import start_disk_step
from lomara.storage.file_io import MIN_DIRECT_BYTES, transfer_directly, transfer_range

logger = logging.getLogger(__name__)

BLOB_DIRECTORY_NAME = "blobs"
FORMAT_VERSION = 1
# Writes stop while the disk has less free space, which is left to etcd and the logs.
RESERVED_DISK_BYTES = 256 * 10**6

_MAGIC = b"LOMARABL"
# Digest, size, format version, its complement (which tells damage from a later version), magic.
_TRAILER = struct.Struct("<16sQhh8s")
_BLOB_ID = re.compile(r"[0-9]+-[A-Za-z0-9_-]+")
_TEMPORARY_PREFIX = ".incomplete-"
# These say nothing about the file.
_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


def get_usable_disk_bytes(directory: Path) -> int:
    return max(0, shutil.disk_usage(directory).free - RESERVED_DISK_BYTES)


class BlobReader:
    """Reads a store without creating or changing its directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def get_path(self, blob_id: str) -> Path:
        if not _BLOB_ID.fullmatch(blob_id):
            raise LomaraError("invalid", f"{blob_id[:100]!r} is not a blob ID")
        return self.directory / blob_id

    def read(
        self,
        blob_id: str,
        expected_digest: str | None = None,
        allocate: Callable[[int], memoryview] = allocate_buffer,
    ) -> memoryview:
        """Return the checked bytes, or raise "not_found" or "corrupt".

        A file of a later format version raises "invalid", so that it is not replaced as corrupt.
        """
        try:
            with self.get_path(blob_id).open("rb", buffering=0) as file:
                digest, size = _read_trailer(file.fileno(), blob_id)
                if expected_digest not in (None, digest):
                    raise LomaraError(
                        "corrupt", f"blob {blob_id} has digest {digest}; expected {expected_digest}"
                    )
                data = allocate(size)
                transfer_directly(os.preadv, file.fileno(), data, 0)
        except FileNotFoundError:
            raise LomaraError("not_found", f"blob {blob_id} is not stored") from None
        except OSError as error:
            if error.errno in _RESOURCE_ERRORS:
                raise
            raise LomaraError("corrupt", f"blob {blob_id} is unreadable: {error}") from error
        if compute_digest(data) != digest:
            raise LomaraError("corrupt", f"blob {blob_id} does not match its digest")
        return data


class BlobStore(BlobReader):
    """Every method blocks and is thread-safe. With durable=False nothing is fsynced."""

    def __init__(self, directory: Path, *, durable: bool = True) -> None:
        super().__init__(directory)
        self._durable = durable
        directory.mkdir(parents=True, exist_ok=True)
        if durable:
            for ancestor in (directory.parent, directory.parent.parent):
                with contextlib.suppress(
                    PermissionError
                ):  # Only a readable directory can be synced.
                    sync_directory(ancestor)

    def write(self, blob: Blob, data: memoryview) -> None:
        """Return once the file and its name survive a power loss. `data` has blob.digest."""
        path = self.get_path(blob.id)
        if get_usable_disk_bytes(self.directory) < blob.size:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(self.directory))
        trailer = _TRAILER.pack(
            bytes.fromhex(blob.digest), blob.size, FORMAT_VERSION, ~FORMAT_VERSION, _MAGIC
        )
        temporary_path = f"{self.directory}/{_TEMPORARY_PREFIX}{random.getrandbits(64):x}"
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        try:
            if blob.size < MIN_DIRECT_BYTES:  # Each call takes the GIL from the event loop again.
                transfer_range(os.pwritev, descriptor, memoryview(b"".join((data, trailer))), 0)
            else:
                transfer_directly(os.pwritev, descriptor, data, 0)
                transfer_range(os.pwritev, descriptor, memoryview(trailer), blob.size)
            if self._durable:
                start_disk_step(blob.size)  # Without direct I/O, nothing is on the disk yet.
                os.fsync(descriptor)
            os.replace(temporary_path, path)
        except BaseException:
            Path(temporary_path).unlink(missing_ok=True)
            raise
        finally:
            os.close(descriptor)
        if self._durable:
            sync_directory(self.directory)

    def list_ids(self, min_age_seconds: float = 0.0) -> list[str]:
        """Return the blobs that were written at least min_age_seconds ago."""
        names = self._list_names(min_age_seconds)
        if self._durable:
            sync_directory(self.directory)  # A listed name may have been renamed just now.
        return [name for name in names if _BLOB_ID.fullmatch(name)]

    def find_directory_inode(self) -> tuple[int, int] | None:
        """Return the device and inode numbers, or None if the directory is inaccessible."""
        try:
            status = self.directory.stat()
        except OSError:
            return None
        return status.st_dev, status.st_ino

    def delete(self, blob_ids: Iterable[str]) -> None:
        for blob_id in blob_ids:
            _delete_file(self.get_path(blob_id))

    def delete_temporary_files(self, min_age_seconds: float) -> None:
        """Delete what crashed processes left: every old file whose name starts with a dot."""
        for name in self._list_names(min_age_seconds):
            if name.startswith("."):
                _delete_file(self.directory / name)

    def _list_names(self, min_age_seconds: float) -> list[str]:
        if not min_age_seconds:
            return os.listdir(self.directory)
        entries = list(os.scandir(self.directory))
        return [entry.name for entry in entries if _has_age(entry, min_age_seconds)]


def _has_age(entry: os.DirEntry[str], min_age_seconds: float) -> bool:
    start_disk_step()
    try:
        # The absolute value keeps a backward clock jump from making files young forever.
        return abs(time.time() - entry.stat().st_mtime) >= min_age_seconds
    except OSError as error:
        return not isinstance(error, FileNotFoundError)  # The scrub must see a corrupt inode.


def _delete_file(path: Path) -> None:
    """Log a failure, so that one damaged file does not keep the others."""
    start_disk_step()
    try:
        path.unlink(missing_ok=True)
    except OSError as error:
        logger.warning("cannot delete %s: %s", path, error.strerror)


def _read_trailer(descriptor: int, blob_id: str) -> tuple[str, int]:
    offset = os.fstat(descriptor).st_size - _TRAILER.size
    if offset >= 0:
        trailer = os.pread(descriptor, _TRAILER.size, offset)
        digest, size, version, inverted_version, magic = _TRAILER.unpack(trailer)
        is_intact = magic == _MAGIC and version == ~inverted_version
        if is_intact and version != FORMAT_VERSION:
            raise LomaraError(
                "invalid", f"blob {blob_id} has format version {version}; expected {FORMAT_VERSION}"
            )
        if is_intact and size == offset:
            return digest.hex(), size
    raise LomaraError("corrupt", f"blob {blob_id} has no valid trailer")

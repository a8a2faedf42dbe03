"""The checkpoints of all small uploads, in one append-only file. See journal/small-lease-cost.md.

A file for each would cost several times as much as the upload. The log is never fsynced. Each
record has a digest, so uploads resume after the last record that a crash has left intact.
"""

import logging
import os
import struct
import threading
import time
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from lomara.protocol.tensors import compute_digest
from lomara.storage.checkpoints import UploadLabel
from lomara.storage.disk_threads import DiskThreads, start_disk_step

logger = logging.getLogger(__name__)

LOG_FILE_NAME = "log-1"  # With its format version.
MAX_UPLOAD_BYTES = 512 * 1024  # A larger upload has a file of its own.
_PREFIX = struct.Struct("!I32s")  # A record's size and digest.
_RECORD_BYTES = 4 * 1024 * 1024  # A record ends after the piece that reaches this size.
_PIECE_OVERHEAD_BYTES = 128  # An estimate of an encoded label.
# The log is rewritten once it exceeds its unfinished uploads by this factor, or after these real
# seconds, which bounds how long the bytes of a finished upload stay on the disk.
_MAX_SIZE_FACTOR = 4
_MAX_AGE_SECONDS = 60.0


class PartialUpload(NamedTuple):
    size: int
    content: memoryview  # What has arrived.
    serial: int = 0  # Differs for an upload that has started again with the same label.


class _Piece(msgspec.Struct, array_like=True, gc=False):
    """Replaces the upload's bytes from `offset` on. An upload without bytes has ended."""

    label: UploadLabel
    size: int
    offset: int
    content: memoryview


_decoder = msgspec.msgpack.Decoder(list[_Piece])


class UploadLog:
    def __init__(self, directory: Path, threads: DiskThreads) -> None:
        self.path = directory / LOG_FILE_NAME
        self.size = 0  # Of the file, approximately.
        self._threads = threads
        self._lock = threading.Lock()  # An abandoned write continues in its thread.
        # (serial, saved bytes) of each upload. None: the file's content is unknown.
        self._saved: dict[UploadLabel, tuple[int, int]] | None = None if self.path.exists() else {}
        self._rewrite_time = 0.0

    def read_uploads(self) -> dict[UploadLabel, PartialUpload]:
        """Return what the previous process saved. This blocks."""
        uploads: dict[UploadLabel, tuple[int, bytearray]] = {}
        try:
            for piece in _read_pieces(self.path):
                _, content = uploads.pop(piece.label, (0, bytearray()))
                if piece.offset <= len(content):
                    content[piece.offset :] = piece.content
                if content:
                    uploads[piece.label] = (piece.size, content)
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            logger.warning("dropping the rest of %s: %s", self.path, error)
        return {
            label: PartialUpload(size, memoryview(content))
            for label, (size, content) in uploads.items()
            if time.time() < label.expiry_wall_time
        }

    async def save_uploads(self, uploads: dict[UploadLabel, PartialUpload], max_bytes: int) -> int:
        """Let the next process resume as many of `uploads` as fit in max_bytes, and no others.

        Returns the number of the uploads' bytes that were written, or raises OSError.
        """
        uploads = _select_uploads(uploads, max_bytes)
        if not uploads and self._saved == {}:
            return 0
        pieces = _list_pieces(uploads, self._saved or {})
        max_bytes = min(max_bytes, _MAX_SIZE_FACTOR * _count_bytes(uploads.values()))
        is_appended = (
            bool(self._saved)
            and self.size + _count_bytes(pieces) <= max_bytes
            and time.monotonic() < self._rewrite_time
        )
        if not is_appended:
            pieces, self.size = _list_pieces(uploads, {}), 0
            self._rewrite_time = time.monotonic() + _MAX_AGE_SECONDS
        elif not pieces:
            return 0
        self._saved = None
        self.size += _count_bytes(pieces)
        await self._threads.run(self._write_pieces, pieces, is_appended)
        self._saved = {label: (x.serial, len(x.content)) for label, x in uploads.items()}
        return sum([len(piece.content) for piece in pieces])

    def _write_pieces(self, pieces: list[_Piece], is_appended: bool) -> None:
        with self._lock:
            if not pieces:
                self.path.unlink(missing_ok=True)
            elif is_appended:
                _append_records(self.path, pieces)
            else:
                new_path = self.path.with_suffix(".incomplete")
                new_path.unlink(missing_ok=True)
                _append_records(new_path, pieces)
                new_path.replace(self.path)


def _select_uploads(
    uploads: dict[UploadLabel, PartialUpload], max_bytes: int
) -> dict[UploadLabel, PartialUpload]:
    selected = {}
    for label, upload in uploads.items():
        if upload.content and (size := len(upload.content) + _PIECE_OVERHEAD_BYTES) <= max_bytes:
            selected[label] = upload
            max_bytes -= size
    return selected


def _list_pieces(
    uploads: dict[UploadLabel, PartialUpload], saved: dict[UploadLabel, tuple[int, int]]
) -> list[_Piece]:
    """Return the pieces that turn a log of `saved` into one of `uploads`."""
    pieces = [_Piece(label, 0, 0, memoryview(b"")) for label in saved if label not in uploads]
    for label, (size, content, serial) in uploads.items():
        saved_serial, saved_bytes = saved.get(label, (serial, 0))
        offset = saved_bytes if saved_serial == serial else 0
        if offset < len(content):
            pieces.append(_Piece(label, size, offset, content[offset:]))
    return pieces


def _count_bytes(pieces: Iterable[_Piece | PartialUpload]) -> int:
    return sum([len(piece.content) + _PIECE_OVERHEAD_BYTES for piece in pieces])


def _append_records(path: Path, pieces: list[_Piece]) -> None:
    with open(path, "ab", opener=partial(os.open, mode=0o600)) as file:
        start = byte_count = 0
        for end, piece in enumerate(pieces, 1):
            byte_count += len(piece.content) + _PIECE_OVERHEAD_BYTES
            if byte_count >= _RECORD_BYTES or end == len(pieces):
                record = msgspec.msgpack.encode(pieces[start:end])
                start_disk_step(len(record))
                file.write(_PREFIX.pack(len(record), compute_digest(record).encode()))
                file.write(record)
                start, byte_count = end, 0


def _read_pieces(path: Path) -> Iterator[_Piece]:
    """Raise DecodeError at the first damaged record."""
    with path.open("rb") as file:
        while len(prefix := file.read(_PREFIX.size)) == _PREFIX.size:
            size, digest = _PREFIX.unpack(prefix)
            record = file.read(min(size, 2 * _RECORD_BYTES))
            if compute_digest(record).encode() != digest:
                raise msgspec.DecodeError("a record's digest differs")
            yield from _decoder.decode(record)

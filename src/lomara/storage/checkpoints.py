"""The index of the spool files that a later process can resume. See journal/resumed-uploads.md.

The files are never fsynced. Each has a digest for every segment, so an upload resumes after the
last segment that a crash or a power loss has left intact.
"""

import logging
import os
from collections.abc import Callable
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from lomara.protocol.tensors import compute_digest, create_hasher
from lomara.runtime.files import write_file_atomically
from lomara.storage.file_io import transfer_range

logger = logging.getLogger(__name__)

INDEX_FILE_NAME = "index"
_SEGMENT_COUNT = 32  # Of a complete upload, at most. It bounds the index's size.


class UploadLabel(NamedTuple):
    """Identifies the upload in a slot."""

    lease: str
    digest: str
    expiry_wall_time: float  # After this, its lease accepts no update.


class Segment(NamedTuple):
    end_offset: int  # It starts at the end of the previous one.
    digest: str


class Checkpoint(NamedTuple):
    label: UploadLabel
    size: int
    file_number: int
    segments: tuple[Segment, ...]


class _Index(msgspec.Struct):
    format_version: Literal[1]
    checkpoints: list[Checkpoint]


class SegmentList:
    """The digests of a file that is written in order. One thread at a time may change it."""

    def __init__(self, upload_size: int, segments: tuple[Segment, ...] = ()) -> None:
        self.segments = segments  # Replaced as a whole, so any thread may read it.
        self._min_size = upload_size // _SEGMENT_COUNT
        self._hasher = create_hasher()
        self._open_size = 0  # Of the last segment, while it can grow.

    @property
    def end_offset(self) -> int:
        return self.segments[-1].end_offset if self.segments else 0

    def append_chunk(self, chunk: memoryview) -> None:
        closed_segments = self.segments[:-1] if self._open_size else self.segments
        self._hasher.update(chunk)
        self._open_size += len(chunk)
        last_segment = Segment(self.end_offset + len(chunk), self._hasher.hexdigest())
        self.segments = (*closed_segments, last_segment)
        if self._open_size >= self._min_size:
            self._hasher, self._open_size = create_hasher(), 0

    def verify_file(self, path: Path, consume: Callable[[memoryview], object]) -> None:
        """Drop the segments from the first damaged one on, and pass the others to `consume`."""
        intact_count = offset = 0
        try:
            with path.open("rb", buffering=0) as file:
                for segment in self.segments:
                    data = memoryview(bytearray(segment.end_offset - offset))
                    transfer_range(os.preadv, file.fileno(), data, offset)
                    if compute_digest(data) != segment.digest:
                        break
                    consume(data)
                    intact_count, offset = intact_count + 1, segment.end_offset
        except OSError as error:
            logger.warning("cannot read the spool file %s from %d on: %s", path, offset, error)
        self.segments = self.segments[:intact_count]


def write_index(directory: Path, checkpoints: list[Checkpoint]) -> None:
    content = msgspec.msgpack.encode(_Index(1, checkpoints))
    write_file_atomically(directory / INDEX_FILE_NAME, compute_digest(content).encode() + content)


def read_index(directory: Path) -> list[Checkpoint]:
    """Return no checkpoint if the index is missing or damaged. Boxes then send every byte again."""
    path = directory / INDEX_FILE_NAME
    try:
        stored = path.read_bytes()
        digest_length = len(compute_digest(b""))
        digest, content = stored[:digest_length], stored[digest_length:]
        if compute_digest(content).encode() != digest:
            raise msgspec.DecodeError("its digest differs")
        return msgspec.msgpack.decode(content, type=_Index).checkpoints
    except FileNotFoundError:
        return []
    except (OSError, msgspec.DecodeError) as error:
        logger.warning("dropping the partial uploads of %s: %s", path, error)
        return []

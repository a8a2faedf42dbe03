"""Bounded space for unacknowledged uploads: memory first, then reused files.

An upload with a checkpoint has a file in any case, which the next process takes over. The small
ones in memory share a log instead.
"""

import contextlib
import errno
import logging
import mmap
import os
import time
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Iterator
from itertools import count
from pathlib import Path

from lomara.protocol.health import WorkerHealth
from lomara.runtime.concurrency import BackgroundTasks
from lomara.runtime.files import delete_directory
from lomara.storage.blob_store import get_usable_disk_bytes
from lomara.storage.buffers import BufferPool, round_to_size_class
from lomara.storage.checkpoints import (
    INDEX_FILE_NAME,
    Checkpoint,
    SegmentList,
    UploadLabel,
    read_index,
    write_index,
)
from lomara.storage.disk_threads import DiskThreads, start_disk_step
from lomara.storage.file_io import transfer_directly, transfer_range
from lomara.storage.health import SLOW_STEP_SECONDS, SlownessDetector
from lomara.storage.peers import MIN_BYTES_PER_SECOND
from lomara.storage.upload_log import LOG_FILE_NAME, MAX_UPLOAD_BYTES, PartialUpload, UploadLog
from lomara.transport.connection import Connection, Consumer

logger = logging.getLogger(__name__)

# Of the space that the disk has for a spool without a budget. The rest is for blobs and etcd.
DISK_SHARE = 0.75
_THREAD_COUNT = 8
# An upload to a file holds one write buffer. Each write hands the GIL to a thread, so large ones
# cost less. The uploads divide half of the spare memory equally, anew for each write, and none
# takes over 1/32 of what is left.
_MAX_CHUNK_BYTES = 4 * 1024 * 1024
MIN_CHUNK_BYTES = 128 * 1024
_SPARE_MEMORY_DIVISOR = 32
# Real seconds. Linux writes a cached page to the disk after the first, by default. A file that
# lives longer bypasses the page cache, whose pages cost more CPU time than the disk's transfers.
_WRITEBACK_SECONDS = 30.0
_FAILURE_PAUSE_SECONDS = 5.0
_IDLE_FILE_SECONDS = 60.0
# The disk is slow if an upload's writes take longer than this, and than the upload itself should.
MIN_SLOW_WRITE_SECONDS = 3.0
# Size classes round up by at most this factor.
_ROUNDING_FACTOR = 17 / 16
_MAP_POPULATE: int = getattr(mmap, "MAP_POPULATE", 0)


class Slot(ABC):
    """The space of one upload."""

    is_file: bool

    def __init__(self, size: int) -> None:
        self.size = size
        self.received_bytes = 0
        self.is_verified = True  # False while its bytes are those of an earlier process.
        # No checkpoint covers the bytes in a file's write buffer. At least a page.
        self.max_unwritten_bytes = _MAX_CHUNK_BYTES

    @abstractmethod
    async def verify(self, consume: Consumer) -> None:
        """Reduce received_bytes to the intact ones, and pass those to `consume` in any thread."""

    @abstractmethod
    async def create_checkpoint(self, label: UploadLabel, is_last: bool) -> Checkpoint | None:
        """Return None if no byte is in a file. is_last says that no further byte will arrive."""

    @abstractmethod
    async def receive(self, connection: Connection, consume: Consumer) -> None:
        """Receive the bytes from received_bytes to the end. After an OSError it can resume.

        `consume` is given each byte once, in order.
        """

    @abstractmethod
    def map_data(self) -> memoryview:
        """Return the complete upload. For a file this blocks, and takes memory while held."""

    async def load_data(self) -> memoryview:
        """Like map_data, without blocking. A stalled disk raises TimeoutError."""
        return self.map_data()

    @abstractmethod
    def save(self, path: Path) -> None:
        """Make the complete upload readable at a new path until it is released. This blocks."""

    @abstractmethod
    def release(self) -> None:
        """Call once, when neither `receive` nor a reader of the data is running."""

    async def _fill_buffer(
        self, connection: Connection, buffer: memoryview, consume: Consumer
    ) -> None:
        def consume_part(part: memoryview) -> None:
            self.received_bytes += len(part)
            consume(part)

        await connection.receive_into(buffer, consume_part)


class Spool:
    def __init__(
        self,
        directory: Path,
        buffers: BufferPool,
        memory_bytes: int,
        file_bytes: int | None,
        worker_count: int = 1,
        hold_seconds: float = 0.0,
    ) -> None:
        """worker_count spools share the disk. With file_bytes=None, they take DISK_SHARE of it.

        hold_seconds is the real time for which a complete upload usually stays.
        """
        directory.mkdir(parents=True, exist_ok=True)
        self._checkpoints = [
            item
            for item in read_index(directory)
            if time.time() < item.label.expiry_wall_time
            and (directory / str(item.file_number)).is_file()
        ]
        _delete_unlisted_files(directory, self._checkpoints)
        self._are_files_kept = False  # For the next process.
        self.written_bytes = 0  # To files.
        self._directory = directory
        self._buffers = buffers
        self._threads = DiskThreads("spool", _THREAD_COUNT)
        self._log = UploadLog(directory, self._threads)
        self._slowness = SlownessDetector()
        self._tasks = BackgroundTasks()
        self._memory_budget_bytes = memory_bytes
        self._memory_bytes = 0
        self._file_budget_bytes = file_bytes
        self._worker_count = worker_count
        self._hold_seconds = hold_seconds
        self._write_buffer_count = 0
        self._write_buffer_bytes = 0
        self._used_file_bytes = 0
        self._free_file_bytes = 0
        # A slot takes disk space only as it is written.
        self._file_sizes: dict[Path, int] = {}
        self._file_limit_bytes = self._compute_file_limit(get_usable_disk_bytes(directory))
        # (path, time freed) by size class. Overwriting a cached file costs a quarter of a new one.
        self._free_files: defaultdict[int, list[tuple[Path, float]]] = defaultdict(list)
        self._file_numbers = count(1 + max((x.file_number for x in self._checkpoints), default=-1))
        self._failure_end_time = 0.0

    def restore_uploads(self) -> dict[UploadLabel, Slot]:
        """Return the uploads of the previous process. Call it once, before `allocate`."""
        slots: dict[UploadLabel, Slot] = {}
        for item in self._checkpoints:
            path = self._directory / str(item.file_number)
            slots[item.label] = slot = _FileSlot(self, item.size, path, is_direct=True)
            slot.restore_checkpoint(item)
            self._used_file_bytes += round_to_size_class(item.size)
            self._file_sizes[path] = slot.received_bytes
        for label, upload in self._log.read_uploads().items():
            if label not in slots and (memory_slot := self._allocate_memory(upload.size, 0.0)):
                memory_slot.copy_bytes(upload.content)
                memory_slot.is_verified = False
                slots[label] = memory_slot
        self._file_limit_bytes = self._compute_file_limit(get_usable_disk_bytes(self._directory))
        return slots

    async def save_checkpoints(self, slots: dict[UploadLabel, Slot], is_last: bool = False) -> None:
        """Let the next process resume these uploads, and no others.

        A slot may be released meanwhile. After the last call, its file stays nevertheless.
        """
        self._are_files_kept = is_last
        logged = {
            label: slot.get_partial_upload()
            for label, slot in slots.items()
            if isinstance(slot, _MemorySlot) and slot.size <= MAX_UPLOAD_BYTES
        }
        slots = {label: slot for label, slot in slots.items() if label not in logged}
        await self._save_log(logged)
        results = [await slot.create_checkpoint(label, is_last) for label, slot in slots.items()]
        checkpoints = [item for item in results if item]
        if checkpoints != self._checkpoints:
            try:
                await self._threads.run(write_index, self._directory, checkpoints)
            except OSError as error:
                self._record_failure(error)
            else:
                self._checkpoints = checkpoints

    async def _save_log(self, uploads: dict[UploadLabel, PartialUpload]) -> None:
        """The log takes only the space that the slots leave, and none that they need."""
        try:
            max_bytes = self._file_limit_bytes - self._used_file_bytes
            byte_count = await self._log.save_uploads(uploads, max_bytes)
        except OSError as error:
            self._record_failure(error)
        else:
            self.written_bytes += byte_count
            self._file_sizes[self._log.path] = self._log.size

    @property
    def capacity_bytes(self) -> int:
        """The total size of the uploads that the leader may route here."""
        # Rounding also wastes up to a page per upload, for which the memory is the margin.
        usable_bytes = max(self._file_limit_bytes, self._memory_budget_bytes)
        return int(usable_bytes / _ROUNDING_FACTOR)

    @property
    def used_bytes(self) -> int:
        return self._used_file_bytes + self._memory_bytes

    def get_health(self) -> WorkerHealth:
        is_slow = self._slowness.is_slow or self._threads.max_step_seconds > SLOW_STEP_SECONDS
        return WorkerHealth(
            "its spool's disk does not answer" if self._threads.is_stalled else "",
            "its spool's disk is slower than the uploads" if is_slow else "",
        )

    def allocate(self, size: int, upload_seconds: float = 0.0) -> Slot | None:
        """upload_seconds is the real time that the upload is expected to take."""
        if slot := self._allocate_memory(size, upload_seconds):
            return slot
        is_direct = upload_seconds + self._hold_seconds > _WRITEBACK_SECONDS
        return self._allocate_file(size, is_direct, upload_seconds)

    def store_in_memory(self, content: memoryview) -> Slot | None:
        """Return a copy as a complete upload, or None if `allocate` would not use memory."""
        if slot := self._allocate_memory(len(content), 0.0):
            slot.copy_bytes(content)
        return slot

    def _allocate_memory(self, size: int, upload_seconds: float) -> "_MemorySlot | None":
        capacity = round_to_size_class(size)
        has_file_space = self._used_file_bytes + capacity <= self._file_limit_bytes
        if self._memory_bytes + capacity <= self._memory_budget_bytes:
            # Without file space, `capacity_bytes` has promised this memory to the leader.
            is_in_memory = capacity <= self._buffers.retainable_bytes or not has_file_space
        else:
            # A file is pointless if its write buffer would hold the upload.
            is_in_memory = size <= self._get_max_chunk_size()
        if not is_in_memory:
            return None
        self._memory_bytes += capacity
        self._buffers.retained_bytes += capacity
        return _MemorySlot(self, self._buffers.allocate(size), upload_seconds)

    def _allocate_file(
        self, size: int, is_direct: bool, upload_seconds: float
    ) -> "_FileSlot | None":
        capacity = round_to_size_class(size)
        if self._used_file_bytes + capacity > self._file_limit_bytes:
            return None
        self._used_file_bytes += capacity
        if self._free_files[capacity]:
            self._free_file_bytes -= capacity
            path, _ = self._free_files[capacity].pop()
        else:
            self._delete_free_files(idle_before=0.0)
            path = self._directory / str(next(self._file_numbers))
        return _FileSlot(self, size, path, is_direct, upload_seconds)

    def adopt_file(self, path: Path, size: int) -> Slot:
        """Return a complete upload that Slot.save wrote, even if the spool has no space."""
        slot_path = self._directory / str(next(self._file_numbers))
        os.link(path, slot_path)
        self._used_file_bytes += round_to_size_class(size)
        self._file_sizes[slot_path] = size
        return _FileSlot(self, size, slot_path, is_direct=True)

    def set_budget(self, file_bytes: int | None, worker_count: int) -> None:
        """Replace those arguments of the constructor, from the next refresh_capacity on."""
        self._file_budget_bytes, self._worker_count = file_bytes, worker_count

    async def refresh_capacity(self) -> None:
        """Follow the free space of the disk, and delete the files that stay unused."""
        self._delete_free_files(idle_before=time.monotonic() - _IDLE_FILE_SECONDS)
        try:
            usable_bytes = await self._threads.run(get_usable_disk_bytes, self._directory)
        except OSError as error:
            self._record_failure(error)
        else:
            if time.monotonic() >= self._failure_end_time and not self._threads.is_stalled:
                self._file_limit_bytes = self._compute_file_limit(usable_bytes)

    async def close(self) -> None:
        await self._tasks.close()
        self._threads.close()
        with contextlib.suppress(OSError):
            _delete_unlisted_files(self._directory, self._checkpoints)

    def _compute_file_limit(self, usable_disk_bytes: int) -> int:
        owned_bytes = sum(self._file_sizes.values())
        available_bytes = owned_bytes + usable_disk_bytes // self._worker_count
        if self._file_budget_bytes is None:
            return int(DISK_SHARE * available_bytes)
        return min(self._file_budget_bytes, available_bytes)

    def _get_max_chunk_size(self) -> int:
        buffers = self._buffers
        spare_bytes = min(buffers.retainable_bytes, buffers.budget_bytes - buffers.used_bytes)
        equal_bytes = (
            (spare_bytes + self._write_buffer_bytes) // 2 // (self._write_buffer_count + 1)
        )
        return min(equal_bytes, spare_bytes // _SPARE_MEMORY_DIVISOR, _MAX_CHUNK_BYTES)

    @contextlib.contextmanager
    def _hold_write_buffer(self, slot: Slot) -> Iterator[memoryview]:
        max_size = min(max(self._get_max_chunk_size(), MIN_CHUNK_BYTES), slot.max_unwritten_bytes)
        # Powers of two let uploads reuse each other's buffers.
        buffer = self._buffers.allocate(min(slot.size, 1 << (max_size.bit_length() - 1)))
        self._count_write_buffers(1, len(buffer))
        try:
            yield buffer
        finally:
            self._count_write_buffers(-1, -len(buffer))

    def _count_write_buffers(self, buffer_count: int, byte_count: int) -> None:
        self._write_buffer_count += buffer_count
        self._write_buffer_bytes += byte_count
        self._buffers.retained_bytes += byte_count

    def _record_failure(self, error: OSError) -> None:
        if time.monotonic() >= self._failure_end_time:
            logger.warning("the spool directory %s failed: %s", self._directory, error)
        self._file_limit_bytes = 0
        self._failure_end_time = time.monotonic() + _FAILURE_PAUSE_SECONDS

    def _delete_free_files(self, idle_before: float) -> None:
        for capacity, files in self._free_files.items():
            while files and (
                files[0][1] < idle_before
                or self._used_file_bytes + self._free_file_bytes > self._file_limit_bytes
            ):
                self._free_file_bytes -= capacity
                self._delete_file(files.pop(0)[0])

    def _delete_file(self, path: Path) -> None:
        async def unlink_file() -> None:
            while True:  # Until the disk answers again, or the file would never be freed.
                with contextlib.suppress(TimeoutError):
                    return await self._threads.run(path.unlink, missing_ok=True)

        self._file_sizes.pop(path, None)
        if not self._are_files_kept:
            self._tasks.start(unlink_file())


def _delete_unlisted_files(directory: Path, checkpoints: list[Checkpoint]) -> None:
    names = {LOG_FILE_NAME, *(str(item.file_number) for item in checkpoints)}
    if checkpoints:
        names.add(INDEX_FILE_NAME)
    for path in directory.iterdir():
        if path.is_dir():
            delete_directory(path)
        elif path.name not in names:
            path.unlink()


class _MemorySlot(Slot):
    is_file = False
    _serials = count()

    def __init__(self, spool: Spool, data: memoryview, upload_seconds: float) -> None:
        super().__init__(len(data))
        self._spool = spool
        self._data = data
        self._upload_seconds = upload_seconds
        self._copy: _FileSlot | None = None  # Only the next process reads it.
        self._is_released = False
        self._serial = next(self._serials)

    def copy_bytes(self, content: memoryview) -> None:
        """Take `content` as all that has arrived."""
        self._data[: len(content)] = content
        self.received_bytes = len(content)

    def get_partial_upload(self) -> PartialUpload:
        return PartialUpload(self.size, self._data[: self.received_bytes], self._serial)

    async def verify(self, consume: Consumer) -> None:
        consume(self._data[: self.received_bytes])  # Its records' digests have been checked.
        self.is_verified = True

    async def create_checkpoint(self, label: UploadLabel, is_last: bool) -> Checkpoint | None:
        if self._is_released:
            return None
        # While it is written, the copy is this call's to release.
        copy = self._copy or self._spool._allocate_file(self.size, True, self._upload_seconds)
        self._copy = None
        if copy is None:
            return None
        offset, end = copy.received_bytes, self.received_bytes
        if end < self.size and not is_last:
            end -= end % mmap.PAGESIZE  # Direct I/O needs aligned offsets.
        try:
            if offset < end:
                await copy.store_chunk(self._data[offset:end], offset)
                copy.received_bytes = end
            if not self._is_released:
                self._copy = copy
        except SpoolError:
            return None
        finally:
            if self._copy is None:
                copy.release()
        return await copy.create_checkpoint(label, is_last)

    async def receive(self, connection: Connection, consume: Consumer) -> None:
        await self._fill_buffer(connection, self._data[self.received_bytes :], consume)

    def map_data(self) -> memoryview:
        return self._data

    def save(self, path: Path) -> None:
        with path.open("wb", buffering=0) as file:
            transfer_directly(os.pwritev, file.fileno(), self._data, 0)

    def release(self) -> None:
        capacity = round_to_size_class(self.size)
        self._spool._memory_bytes -= capacity
        self._spool._buffers.retained_bytes -= capacity
        self._is_released = True
        del self._data
        if self._copy is not None:
            self._copy.release()


class _FileSlot(Slot):
    """Holds no descriptor between writes, since a worker can have thousands of slots."""

    is_file = True

    def __init__(
        self, spool: Spool, size: int, path: Path, is_direct: bool, upload_seconds: float = 0.0
    ) -> None:
        super().__init__(size)
        self._spool = spool
        self._path = path
        self._is_direct = is_direct
        self._spare_write_seconds = max(
            MIN_SLOW_WRITE_SECONDS, upload_seconds or size / MIN_BYTES_PER_SECOND
        )
        self._has_unfinished_write = False
        self._segments = SegmentList(size)
        self._has_checkpoint = False
        self._is_released = False

    def restore_checkpoint(self, checkpoint: Checkpoint) -> None:
        self._segments = SegmentList(self.size, checkpoint.segments)
        self.received_bytes = self._segments.end_offset
        self.is_verified, self._has_checkpoint = False, True

    async def verify(self, consume: Consumer) -> None:
        try:
            await self._spool._threads.run(self._segments.verify_file, self._path, consume)
        except OSError as error:
            raise SpoolError(f"cannot read the spool: {error.strerror}") from error
        self.received_bytes, self.is_verified = self._segments.end_offset, True

    async def create_checkpoint(self, label: UploadLabel, is_last: bool) -> Checkpoint | None:
        if self._is_released or not (segments := self._segments.segments):
            return None
        self._has_checkpoint = True
        return Checkpoint(label, self.size, int(self._path.name), segments)

    async def receive(self, connection: Connection, consume: Consumer) -> None:
        while (offset := self.received_bytes) < self.size:
            with self._spool._hold_write_buffer(self) as buffer:
                # After a resumption, a short chunk aligns the later ones for direct I/O.
                size = -offset % mmap.PAGESIZE or len(buffer)
                try:
                    await self._fill_buffer(
                        connection, buffer[: min(size, self.size - offset)], consume
                    )
                except OSError:
                    await self.store_chunk(buffer[: self.received_bytes - offset], offset)
                    raise
                await self.store_chunk(buffer[: self.received_bytes - offset], offset)

    def map_data(self) -> memoryview:
        with self._path.open("rb", buffering=0) as file:
            if os.fstat(file.fileno()).st_size < self.size:
                raise SpoolError(errno.EIO, "the spool file is truncated")
            if self._is_direct:
                data = self._spool._buffers.allocate(self.size)
                transfer_directly(os.preadv, file.fileno(), data, 0)
                return data
            start_disk_step(self.size)
            flags = mmap.MAP_SHARED | _MAP_POPULATE
            return memoryview(mmap.mmap(file.fileno(), self.size, flags, mmap.PROT_READ))

    async def load_data(self) -> memoryview:
        return await self._spool._threads.run(self.map_data)

    def save(self, path: Path) -> None:
        os.link(self._path, path)

    def release(self) -> None:
        spool, capacity = self._spool, round_to_size_class(self.size)
        spool._used_file_bytes -= capacity
        self._is_released = True
        # A write could still change the file's next upload, and the index names this one.
        if self._has_unfinished_write or self._has_checkpoint:
            spool._delete_file(self._path)
            return
        spool._free_file_bytes += capacity
        spool._free_files[capacity].append((self._path, time.monotonic()))

    async def store_chunk(self, chunk: memoryview, offset: int) -> None:
        spool, start_time = self._spool, time.monotonic()
        self._has_unfinished_write = True
        try:
            await spool._threads.run(self._write_chunk, chunk, offset)
        except OSError as error:
            spool._record_failure(error)
            raise SpoolError(f"cannot write to the spool: {error.strerror}") from error
        self._has_unfinished_write = False
        self._spare_write_seconds -= time.monotonic() - start_time
        if self._spare_write_seconds < 0:
            spool._slowness.record_slow_operation()
        spool.written_bytes += len(chunk)
        sizes = spool._file_sizes
        sizes[self._path] = max(sizes.get(self._path, 0), offset + len(chunk))

    def _write_chunk(self, chunk: memoryview, offset: int) -> None:
        descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            transfer = transfer_directly if self._is_direct else transfer_range
            transfer(os.pwritev, descriptor, chunk, offset)
        finally:
            os.close(descriptor)
        if chunk:
            self._segments.append_chunk(chunk)


class SpoolError(OSError):
    """The slot's file failed, so the upload must start again."""

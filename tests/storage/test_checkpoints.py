"""A spool's checkpoints give the next process the bytes that are intact, and no others."""

import contextlib
import mmap
import time

import numpy as np
import pytest
from support.storage_nodes import StubConnection

from lomara.storage import spool
from lomara.storage.buffers import BufferPool
from lomara.storage.checkpoints import INDEX_FILE_NAME, UploadLabel
from lomara.testing.waiting import wait_until_async

DATA = memoryview(np.random.default_rng(0).bytes(1_000_003))
MEMORY_SIZES = pytest.mark.parametrize("memory_bytes", [10**8, 0], ids=["memory", "file"])


def create_spool(directory, memory_bytes=0):
    return spool.Spool(directory, BufferPool(memory_bytes), memory_bytes, 10**8)


def create_label(seconds=60):
    return UploadLabel("box:1", "digest", time.time() + seconds)


async def receive_range(slot, end_offset, consume=len):
    connection = StubConnection(DATA, end_offset)
    connection.offset = slot.received_bytes
    with contextlib.suppress(ConnectionResetError):
        await slot.receive(connection, consume)


async def save_upload(directory, memory_bytes, end_offsets, label, is_last=False):
    """Leave the directory as a killed process does."""
    files = create_spool(directory, memory_bytes)
    slot = files.allocate(len(DATA))
    for end_offset in end_offsets:
        await receive_range(slot, end_offset)
        await files.save_checkpoints({label: slot}, is_last and end_offset == end_offsets[-1])
    return files, slot


async def resume_upload(directory):
    """Return the offset at which the upload resumes, after checking all of its bytes."""
    files, parts = create_spool(directory), []
    (slot,) = files.restore_uploads().values()
    await slot.verify(lambda part: parts.append(bytes(part)))
    offset = slot.received_bytes
    await receive_range(slot, len(DATA), lambda part: parts.append(bytes(part)))
    assert b"".join(parts) == await slot.load_data() == DATA
    await files.close()
    return offset


@MEMORY_SIZES
@pytest.mark.parametrize("end_offset", [5000, 700_001, len(DATA)])
async def test_upload_resumes_within_a_page_of_its_checkpoint(tmp_path, memory_bytes, end_offset):
    await save_upload(tmp_path, memory_bytes, [end_offset // 3, end_offset], create_label())

    assert end_offset - mmap.PAGESIZE < await resume_upload(tmp_path) <= end_offset


@MEMORY_SIZES
async def test_last_checkpoint_has_every_byte_and_outlasts_its_slot(tmp_path, memory_bytes):
    files, slot = await save_upload(tmp_path, memory_bytes, [9001, 70_001], create_label(), True)
    slot.release()
    await files.close()

    assert await resume_upload(tmp_path) == 70_001


@MEMORY_SIZES
@pytest.mark.parametrize("is_truncated", [False, True])
async def test_upload_resumes_before_its_first_damaged_byte(tmp_path, memory_bytes, is_truncated):
    await save_upload(tmp_path, memory_bytes, range(20_000, 900_000, 20_000), create_label())
    with (tmp_path / "0").open("r+b") as file:
        file.seek(500_000)
        if is_truncated:
            file.truncate()
        else:
            file.write(bytes(8))

    assert 440_000 < await resume_upload(tmp_path) <= 500_000


async def test_resumed_upload_survives_another_restart(tmp_path):
    await save_upload(tmp_path, 10**8, [300_001], create_label())
    files = create_spool(tmp_path)
    [(label, slot)] = files.restore_uploads().items()
    await slot.verify(len)
    await receive_range(slot, 800_001)
    await files.save_checkpoints({label: slot})

    assert await resume_upload(tmp_path) == 800_001


@pytest.mark.parametrize("fault", ["expired", "empty index", "damaged index", "missing file"])
async def test_unusable_checkpoint_leaves_no_file(tmp_path, fault):
    await save_upload(tmp_path, 0, [300_000], create_label(-1 if fault == "expired" else 60))
    index_path = tmp_path / INDEX_FILE_NAME
    if fault == "empty index":
        index_path.write_bytes(b"")
    elif fault == "damaged index":
        index_path.write_bytes(index_path.read_bytes().replace(b"box:1", b"box:2"))
    elif fault == "missing file":
        (tmp_path / "0").unlink()

    assert create_spool(tmp_path).restore_uploads() == {}
    assert list(tmp_path.iterdir()) == []


@MEMORY_SIZES
async def test_file_of_a_checkpoint_is_deleted_and_not_reused(tmp_path, memory_bytes):
    files, slot = await save_upload(tmp_path, memory_bytes, [len(DATA)], create_label())

    slot.release()

    await wait_until_async(lambda: not (tmp_path / "0").exists(), timeout=30)
    assert create_spool(tmp_path).restore_uploads() == {}
    await files.close()


async def test_upload_in_memory_writes_nothing_without_a_checkpoint(tmp_path):
    files = create_spool(tmp_path, 10**8)
    await receive_range(files.allocate(len(DATA)), len(DATA))

    await files.save_checkpoints({})

    assert list(tmp_path.iterdir()) == []

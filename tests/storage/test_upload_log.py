"""The checkpoints of small uploads share one file, which gives the next process intact bytes."""

import contextlib
import errno
import random
import time

import pytest
from support.storage_nodes import StubConnection

from lomara.storage import upload_log
from lomara.storage.buffers import BufferPool
from lomara.storage.checkpoints import UploadLabel
from lomara.storage.spool import Spool
from lomara.storage.upload_log import LOG_FILE_NAME

SIZE = 100_003


def create_spool(directory, file_bytes=10**8):
    return Spool(directory, BufferPool(10**8), 10**8, file_bytes)


class Upload:
    def __init__(self, spool, seed, label=None, seconds=600):
        self.data = memoryview(random.Random(seed).randbytes(SIZE))
        self.label = label or UploadLabel(f"box:{seed}", "digest", time.time() + seconds)
        self.slot = spool.allocate(SIZE)

    async def receive_until(self, end_offset):
        connection = StubConnection(self.data, end_offset)
        connection.offset = self.slot.received_bytes
        with contextlib.suppress(ConnectionResetError):
            await self.slot.receive(connection, len)
        return self


async def save_uploads(spool, uploads):
    await spool.save_checkpoints({upload.label: upload.slot for upload in uploads})


async def read_restored_bytes(directory):
    spool, contents = create_spool(directory), {}
    for label, slot in spool.restore_uploads().items():
        parts = []
        assert not slot.is_verified
        await slot.verify(parts.append)
        contents[label] = b"".join(parts)
        assert (slot.size, slot.received_bytes) == (SIZE, len(contents[label]))
    await spool.close()
    return contents


def get_received_bytes(uploads):
    return {x.label: bytes(x.data[: x.slot.received_bytes]) for x in uploads}


async def test_small_uploads_share_one_file_and_write_each_byte_once(tmp_path):
    spool = create_spool(tmp_path)
    uploads = [Upload(spool, seed) for seed in range(100)]

    for end_offset in (1, 30_001, 30_001, SIZE):
        await save_uploads(spool, [await x.receive_until(end_offset) for x in uploads])

    assert [path.name for path in tmp_path.iterdir()] == [LOG_FILE_NAME]
    assert (tmp_path / LOG_FILE_NAME).stat().st_mode & 0o777 == 0o600
    assert spool.written_bytes == 100 * SIZE
    assert await read_restored_bytes(tmp_path) == get_received_bytes(uploads)


@pytest.mark.parametrize("seed", range(3))
async def test_log_has_exactly_the_unfinished_uploads_and_a_bounded_size(tmp_path, seed):
    generator, spool, uploads = random.Random(seed), create_spool(tmp_path), []
    for index in range(60):
        label = None
        if uploads and generator.random() < 0.7:
            ended = uploads.pop(generator.randrange(len(uploads)))
            ended.slot.release()
            label = generator.choice([None, ended.label])  # It starts again with other bytes.
        uploads.append(Upload(spool, index, label))
        for upload in uploads:
            offset = upload.slot.received_bytes + generator.randrange(1, SIZE)
            await upload.receive_until(min(offset, SIZE))
        await save_uploads(spool, uploads)

        assert await read_restored_bytes(tmp_path) == get_received_bytes(uploads)
        assert (tmp_path / LOG_FILE_NAME).stat().st_size < 4.1 * SIZE * len(uploads)
    await save_uploads(spool, [])
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("is_truncated", [False, True])
async def test_upload_resumes_before_the_first_damaged_record(tmp_path, is_truncated):
    spool = create_spool(tmp_path)
    upload = Upload(spool, 0)
    for end_offset in (20_000, 40_000, 60_000, 80_000):
        await save_uploads(spool, [await upload.receive_until(end_offset)])
    with (tmp_path / LOG_FILE_NAME).open("r+b") as file:
        file.seek(50_000)
        if is_truncated:
            file.truncate()
        else:
            file.write(bytes(8))

    assert await read_restored_bytes(tmp_path) == {upload.label: upload.data[:40_000]}

    spool = create_spool(tmp_path)
    upload.slot = spool.restore_uploads()[upload.label]
    await save_uploads(spool, [await upload.receive_until(70_000)])
    assert await read_restored_bytes(tmp_path) == {upload.label: upload.data[:70_000]}


async def test_expired_upload_is_not_restored_and_its_log_is_deleted(tmp_path):
    spool = create_spool(tmp_path)
    await save_uploads(spool, [await Upload(spool, 0, seconds=-1).receive_until(5000)])

    spool = create_spool(tmp_path)
    assert spool.restore_uploads() == {}
    await save_uploads(spool, [])
    assert list(tmp_path.iterdir()) == []


async def test_log_stays_within_the_file_budget(tmp_path):
    spool = create_spool(tmp_path, file_bytes=250_000)
    uploads = [await Upload(spool, seed).receive_until(SIZE) for seed in range(4)]

    for start in range(3):
        await save_uploads(spool, uploads[start:])

        assert (tmp_path / LOG_FILE_NAME).stat().st_size <= 250_000
        assert await read_restored_bytes(tmp_path) == get_received_bytes(uploads[start:][:2])


async def test_finished_upload_leaves_the_disk_while_another_continues(tmp_path, monkeypatch):
    monkeypatch.setattr(upload_log, "_MAX_AGE_SECONDS", 0.0)
    spool = create_spool(tmp_path)
    uploads = [await Upload(spool, seed).receive_until(5000) for seed in range(2)]
    await save_uploads(spool, uploads)

    await save_uploads(spool, uploads[1:])

    assert bytes(uploads[0].data[:5000]) not in (tmp_path / LOG_FILE_NAME).read_bytes()


async def test_log_is_rewritten_after_a_failed_append(tmp_path, monkeypatch):
    def append_part(path, pieces):
        with path.open("ab") as file:
            file.write(b"part of a record")
        raise OSError(errno.ENOSPC, "No space left on device")

    spool = create_spool(tmp_path)
    upload = Upload(spool, 0)
    await save_uploads(spool, [await upload.receive_until(5000)])
    with monkeypatch.context() as patch:
        patch.setattr(upload_log, "_append_records", append_part)
        patch.setattr("lomara.storage.spool._FAILURE_PAUSE_SECONDS", 0.0)
        await save_uploads(spool, [await upload.receive_until(6000)])
    await spool.refresh_capacity()

    await save_uploads(spool, [await upload.receive_until(7000)])

    assert await read_restored_bytes(tmp_path) == get_received_bytes([upload])

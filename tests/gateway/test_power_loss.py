"""A gateway's held updates reach its disk."""

import asyncio
import contextlib
import errno
import os
from unittest import mock

import pytest
from support.gateway_leases import start_leases, wait_in_thread
from support.gateways import submit_task

from lomara.gateway.policy import GatewayDirectory
from lomara.gateway.service import _delete_unused_spools, _reassign_held_updates
from lomara.gateway.update_store import HeldUpdates, UpdateRecord
from lomara.protocol.errors import LomaraError
from lomara.testing.waiting import wait_until_async
from lomara.transport.messages import Continue, Upload
from lomara.transport.pool import ConnectionPool, expect_reply

FSYNC_RECORDER = """
import os

def record_fsync(descriptor, fsync=os.fsync):
    fsync(descriptor)
    with open(os.environ["FSYNC_LOG_PATH"], "a") as log:
        print(os.readlink(f"/proc/self/fd/{descriptor}"), file=log)

os.fsync = record_fsync
"""


def save_updates(held, *lease_ids):
    slot = mock.Mock(save=lambda path: path.write_bytes(b"data"))
    for lease_id in lease_ids:
        held.save_update(UpdateRecord(1, lease_id, Upload("", 4, "0" * 32, 1, {}), b""), slot)


def test_updates_that_are_still_held_are_fsynced_once(tmp_path, monkeypatch):
    inodes, held = [], HeldUpdates(tmp_path)
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    save_updates(held, "a:1", "b:1")
    held.delete_update("b:1")

    held.sync_updates()
    held.sync_updates()

    assert len(inodes) == 3
    assert set(inodes) == {path.stat().st_ino for path in (tmp_path, *tmp_path.iterdir())}


@pytest.mark.parametrize("failed_index", range(5))
def test_failed_fsync_is_repeated_on_a_new_file(tmp_path, monkeypatch, failed_index):
    """Linux marks the pages clean, so a second fsync of the same file succeeds without a write."""
    held = HeldUpdates(directory := tmp_path / "held")
    synced_inodes, lost_inodes = [], set()

    def sync_file(descriptor):
        synced_inodes.append(inode := os.fstat(descriptor).st_ino)
        if len(synced_inodes) == failed_index + 1:
            synced_inodes[-1] = None
            if inode != directory.stat().st_ino:
                lost_inodes.add(inode)
            raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(os, "fsync", sync_file)
    save_updates(held, "a:1", "b:1")
    contents = {path: path.read_bytes() for path in directory.iterdir()}
    for path in contents:  # So that no inode number is reused.
        os.link(path, tmp_path / path.name)

    with pytest.raises(OSError, match="Input/output"):
        held.sync_updates()
    held.sync_updates()

    assert {path: path.read_bytes() for path in directory.iterdir()} == contents
    assert {path.stat().st_ino for path in contents} <= set(synced_inodes) - lost_inodes
    assert synced_inodes[-1] == directory.stat().st_ino


def test_update_that_is_deleted_during_its_rewrite_does_not_return(tmp_path, monkeypatch):
    save_updates(held := HeldUpdates(tmp_path), "a:1")
    monkeypatch.setattr(os, "fsync", mock.Mock(side_effect=OSError(errno.EIO, "failed")))
    with pytest.raises(OSError, match="failed"):
        held.sync_updates()
    monkeypatch.setattr(os, "fsync", lambda descriptor: held.delete_update("a:1"))

    held.sync_updates()

    assert not list(tmp_path.iterdir())


def test_failing_disk_gets_few_rewrites(tmp_path, monkeypatch):
    save_updates(held := HeldUpdates(tmp_path), "a:1")
    monkeypatch.setattr(os, "fsync", fsync := mock.Mock(side_effect=OSError(errno.EIO, "failed")))

    for _ in range(100):
        with contextlib.suppress(OSError):
            held.sync_updates()

    assert 2 < fsync.call_count < 10
    assert len(list(tmp_path.iterdir())) == 2


@pytest.mark.slow
async def test_gateway_fsyncs_a_held_update(
    client, start_gateway, create_box, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(FSYNC_RECORDER)
    (log_path := tmp_path / "fsync.log").touch()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("FSYNC_LOG_PATH", str(log_path))
    await asyncio.to_thread(start_gateway, "fsync")
    submit_task(client, "fsync")
    box, _ = await start_leases(create_box, "fsync", 2)

    await box.upload(1)

    await wait_in_thread(lambda: ".update\n" in log_path.read_text())


@pytest.mark.slow
async def test_partial_upload_resumes_after_a_restart(client, start_gateway, create_box):
    gateway = await asyncio.to_thread(start_gateway, "partial")
    submit_task(client, "partial")
    (box,) = await start_leases(create_box, "partial", 1)
    request = Upload(box.grant.ticket, len(box.model), "0" * 32, 1, {})
    pool = ConnectionPool(box.connector.ssl_context, timeout_seconds=60, max_idle_count=0)

    async def send_first_half():
        """Return the offset at which the gateway continues."""
        connection, reply = await pool.send_request(box.grant.bulk_address, request)
        offset = expect_reply(reply, Continue).offset
        await connection.send_body(memoryview(box.model)[offset : request.size // 2])
        connection.abort()
        return offset

    await wait_until_async(send_first_half, timeout=60, interval=0.2)
    gateway.process.terminate()
    await asyncio.to_thread(gateway.process.wait)
    await wait_in_thread(lambda: not gateway.get_status().worker_count)
    await asyncio.to_thread(gateway.start)

    async def resume_upload():
        with contextlib.suppress(LomaraError):  # The worker may not have its leader yet.
            return [await send_first_half()]

    assert await wait_until_async(resume_upload, timeout=60, interval=0.2) == [request.size // 2]


def test_files_of_a_removed_worker_are_moved_durably(tmp_path, monkeypatch):
    directory, listings = GatewayDirectory(tmp_path), []
    (source := directory.get_held_directory(1)).mkdir(parents=True)
    (source / "sum.members").touch()
    monkeypatch.setattr(os, "fsync", lambda descriptor: listings.append(os.listdir(descriptor)))

    _reassign_held_updates(directory, 1)

    assert listings == [["sum.members"], []]  # The destination, and then the source.


def test_partial_uploads_of_a_removed_worker_are_deleted(tmp_path):
    directory = GatewayDirectory(tmp_path)
    paths = [directory.get_spool_directory(index) / "0" for index in range(2)]
    for path in paths:
        path.parent.mkdir(parents=True)
        path.touch()

    _delete_unused_spools(directory, 1)

    assert [path.exists() for path in paths] == [True, False]

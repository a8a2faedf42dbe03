"""A gateway's held updates reach its disk."""

import os
from unittest import mock

from lomara.gateway.held import HeldUpdates, UpdateRecord
from lomara.transport.messages import Upload


def test_updates_that_are_still_held_are_fsynced_once(tmp_path, monkeypatch):
    inodes, held = [], HeldUpdates(tmp_path)
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    slot = mock.Mock(save=lambda path: path.write_bytes(b"data"))
    for lease_id in ("a:1", "b:1"):
        held.save_update(UpdateRecord(1, lease_id, Upload("", 4, "0" * 32, 1, {}), b""), slot)
    held.delete_update("b:1")

    held.sync_updates()
    held.sync_updates()

    assert len(inodes) == 3
    assert set(inodes) == {path.stat().st_ino for path in (tmp_path, *tmp_path.iterdir())}

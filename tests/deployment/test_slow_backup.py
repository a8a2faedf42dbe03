"""A backup whose downloads outlast the leader's hold on deletions."""

import threading
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from lomara.core.state import ClusterState, StoredBlob
from lomara.deployment import backup
from lomara.leadership.formats import encode_snapshot
from lomara.protocol import api, routes
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest


def test_backup_renews_the_hold_during_a_download(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(backup, "HOLD_RENEWAL_SECONDS", 0.01)
    content, state = b"model", ClusterState(copy_count=2, time=70.9)
    state.blobs["1-a"] = StoredBlob("1-a", compute_digest(content), len(content), {}, 1)
    renewals = threading.Semaphore(0)

    def send_request(method, path, read, *, is_transfer=False, **options):
        if path == routes.CREATE_SNAPSHOT.path:
            return encode_snapshot(state, b"")
        assert path.startswith(routes.DOWNLOAD_BLOB.format_path(blob="1-a"))
        assert path.endswith(f"&size={len(content)}&snapshot_time=70")
        if not is_transfer:
            renewals.release()
            raise LomaraError("unavailable", "a failed renewal must not end the backup")
        assert all(renewals.acquire(timeout=30) for _ in range(2))
        return read(mock.Mock(read=lambda: content))

    backup.create_backup(mock.Mock(**{"session.send": send_request}), tmp_path)

    assert (tmp_path / "blobs" / "1-a").read_bytes().startswith(content)


def test_forwarded_download_has_no_field_that_an_earlier_leader_refuses() -> None:
    assert msgspec.to_builtins(api.BlobQuery("0" * 32, 1)).keys() == {"digest", "size"}

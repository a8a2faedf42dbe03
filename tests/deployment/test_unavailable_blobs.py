"""How long a backup waits for blobs whose nodes are down."""

import math
from pathlib import Path
from unittest import mock

import pytest

from lomara.core.state import ClusterState, StoredBlob
from lomara.deployment import backup
from lomara.leadership.formats import encode_snapshot
from lomara.protocol import routes
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest

CONTENT = b"model"
BLOB_COUNT = 20
RETRY_SECONDS = 30  # A client's default.


class SimulatedSession:
    """Serves no blob until end_time. Only a download that retries advances `time`."""

    def __init__(self, end_time: float) -> None:
        self.time, self._end_time = 0.0, end_time
        self._state = ClusterState(copy_count=2)
        for blob_id in (f"1-{index:x}" for index in range(BLOB_COUNT)):
            digest = compute_digest(CONTENT)
            self._state.blobs[blob_id] = StoredBlob(blob_id, digest, len(CONTENT), {}, 1)

    def call(self, route):
        assert route is routes.GET_READINESS

    def send(self, method, path, read, *, is_transfer=False, should_retry=True):
        if path == routes.CREATE_SNAPSHOT.path:
            return encode_snapshot(self._state, b"")
        if self.time < self._end_time and should_retry:
            self.time += RETRY_SECONDS
        if self.time < self._end_time:
            raise LomaraError("unavailable", "none of its nodes is live")
        return read(mock.Mock(read=lambda: CONTENT))


@pytest.fixture(autouse=True)
def use_one_thread(monkeypatch: pytest.MonkeyPatch) -> None:
    """Concurrent timeouts would each advance the simulated time."""
    monkeypatch.setattr(backup, "SMALL_BLOB_THREAD_COUNT", 1)


@pytest.mark.parametrize("outage_seconds", [0, 90, 290])
def test_backup_waits_for_a_reboot(tmp_path: Path, outage_seconds: int) -> None:
    session = SimulatedSession(outage_seconds)

    backup.create_backup(mock.Mock(session=session), tmp_path)

    assert len(list((tmp_path / "blobs").glob("1-*"))) == BLOB_COUNT
    assert session.time < outage_seconds + RETRY_SECONDS


def test_backup_does_not_wait_for_each_lost_blob(tmp_path: Path) -> None:
    session = SimulatedSession(math.inf)

    with pytest.raises(LomaraError, match=f"incomplete.* {BLOB_COUNT} blobs"):
        backup.create_backup(mock.Mock(session=session), tmp_path)

    assert session.time == 300

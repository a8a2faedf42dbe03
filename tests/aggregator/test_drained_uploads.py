"""The uploads for which a drain waits."""

import time
from types import SimpleNamespace

import pytest

from lomara.aggregator.uploads import UploadReceiver


@pytest.mark.parametrize(("idle_seconds", "expected_count"), [(0.0, 1), (60.0, 0)])
def test_upload_counts_while_its_box_reconnects(idle_seconds, expected_count):
    """A drain closes the control connection, which a small upload shares."""
    idle_time = time.monotonic() - idle_seconds
    upload = SimpleNamespace(outcome=None, connection=None, label=None, idle_time=idle_time)
    receiver = SimpleNamespace(_uploads={"box:1": upload})

    assert UploadReceiver.count_active_uploads(receiver) == expected_count
    assert UploadReceiver.count_active_uploads(receiver, only_without_checkpoint=True) == 0

"""The uploads for which a drain waits."""

import asyncio
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from lomara.aggregator.commit import SumCommitter
from lomara.aggregator.held_sums import HoldingSumWriter
from lomara.aggregator.uploads import UploadReceiver
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.link import Update
from lomara.runtime.concurrency import BackgroundTasks


@pytest.mark.parametrize(("idle_seconds", "expected_count"), [(0.0, 1), (60.0, 0)])
def test_upload_counts_while_its_box_reconnects(idle_seconds, expected_count):
    """A drain closes the control connection, which a small upload shares."""
    idle_time = time.monotonic() - idle_seconds
    upload = SimpleNamespace(outcome=None, connection=None, label=None, idle_time=idle_time)
    receiver = SimpleNamespace(_uploads={"box:1": upload})

    assert UploadReceiver.count_active_uploads(receiver) == expected_count
    assert UploadReceiver.count_active_uploads(receiver, only_without_checkpoint=True) == 0


async def test_drain_stores_the_waiting_updates():
    context = mock.MagicMock(tasks=BackgroundTasks(), cluster_clock=REAL_TIME_CLOCK)
    writer = HoldingSumWriter(context, SumCommitter(), 1000)
    writer._rule = mock.Mock(
        get_hold_seconds=lambda *_: 3600.0, is_full=lambda _: False, is_draining=False
    )
    writer._commit_batch = mock.AsyncMock()
    ticket, update = mock.Mock(lease="box:1"), Update("box:1", 10, 10, 1.0, {})
    context.tasks.start(writer.commit_update(ticket, mock.Mock(), mock.Mock(), "", update))
    await asyncio.sleep(0)

    writer.set_draining(False)
    writer._commit_batch.assert_not_called()
    writer.set_draining(True)

    assert writer._commit_batch.call_args.args[0].updates == [update]
    await context.tasks.close()

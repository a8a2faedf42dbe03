"""A worker that stops has released its uploads' slots, so it must start no further sum."""

import asyncio
from unittest import mock

from lomara.aggregator.commit import SumCommitter
from lomara.aggregator.sums import SumWriter
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.link import Update
from lomara.runtime.concurrency import BackgroundTasks


async def test_flush_timer_starts_no_sum_after_shutdown():
    context = mock.MagicMock(tasks=BackgroundTasks(), cluster_clock=REAL_TIME_CLOCK)
    rule = mock.Mock(get_hold_seconds=lambda *_: 3600.0, is_full=lambda _: False)
    writer = SumWriter(context, rule, mock.Mock(), SumCommitter(), 1000)
    writer._commit_batch = mock.AsyncMock()
    ticket, update = mock.Mock(lease="box:1"), Update("box:1", 10, 10, 1.0, {})
    context.tasks.start(writer.commit_update(ticket, mock.Mock(), mock.Mock(), "", update))
    await asyncio.sleep(0)

    writer.stop_batches()
    await context.tasks.close()
    rule.is_full = lambda _: True
    writer._expire_timer(ticket.sum_key)

    writer._commit_batch.assert_not_called()

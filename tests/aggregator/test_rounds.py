"""The order in which a worker runs the orders on a job's rounds."""

import asyncio
from unittest import mock

from lomara.aggregator.rounds import RoundAggregator
from lomara.protocol.link import ComposeJob
from lomara.runtime.concurrency import BackgroundTasks


async def test_replaced_order_that_fails_in_its_cleanup_leaves_its_successor_listed():
    context = mock.MagicMock(tasks=BackgroundTasks())
    failed = asyncio.Event()
    context.link.send_report.side_effect = lambda _: failed.set()

    async def fail_on_cancellation(*_):
        try:
            await asyncio.Event().wait()
        finally:
            raise OSError("the connection was reset")

    context.compute_threads.run = fail_on_cancellation
    aggregator = RoundAggregator(context, mock.Mock())
    aggregator.start_order(ComposeJob("job", 1, [], []))
    await asyncio.sleep(0)
    aggregator.start_order(ComposeJob("job", 2, [], []))
    await failed.wait()

    assert aggregator.get_aggregating_round_ids() == (2,)
    await context.tasks.close()

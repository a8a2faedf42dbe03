"""The order in which a worker runs a job's merge orders."""

import asyncio
from unittest import mock

from lomara.aggregator.merging import Merger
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
    merger = Merger(context, mock.Mock())
    merger.start_order(ComposeJob("job", 1, [], []))
    await asyncio.sleep(0)
    merger.start_order(ComposeJob("job", 2, [], []))
    await failed.wait()

    assert merger.get_merging_round_ids() == (2,)
    await context.tasks.close()

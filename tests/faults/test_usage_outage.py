"""A real box trains through a loss of the quorum, in which cluster time stands still."""

import asyncio
import contextlib
import time

import pytest
from support.held_boxes import UPDATE, HeldHost, start_box, submit_task
from support.scripted_worker import wait_until

from lomara.agent.work import WorkError

pytestmark = pytest.mark.slow

OUTAGE_SECONDS = 8


class FailingHost(HeldHost):
    """Its first lease fails when the test ends its training, and later ones never end."""

    async def compute_result(self):
        await super().compute_result()
        self.may_upload.clear()
        raise WorkError("KeyError")


@pytest.mark.parametrize("reports_timings", [True, False])
async def test_usage_includes_the_time_without_a_quorum(start_cluster, reports_timings):
    injector = start_cluster()
    cluster, host = injector.cluster, HeldHost()
    host.reports_timings = reports_timings

    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        submit_task(client, min_updates=2)
        box = await start_box(stack, cluster, "sim-0", 1000.0, host)
        await wait_until(lambda: host.is_training)
        start_time = time.monotonic()
        await injector.start_fault("kill", cluster.node_names)
        await asyncio.sleep(OUTAGE_SECONDS)
        injector.end_fault("kill", cluster.node_names)
        await asyncio.to_thread(cluster.wait_until_ready)
        # The status counts the box as online until its old worker's session ends.
        await wait_until(box.connected.is_set)
        host.may_upload.set()
        await wait_until(lambda: host.outcomes)
        expected_seconds = time.monotonic() - start_time

        await wait_until(lambda: client.get_usage("2000-01", "2999-12").rows)
        (row,) = client.get_usage("2000-01", "2999-12").rows
    assert row.device_seconds == pytest.approx(expected_seconds, abs=OUTAGE_SECONDS / 2)


async def test_usage_includes_a_lease_that_ends_before_its_box_reconnects(start_cluster):
    injector = start_cluster()
    cluster, host = injector.cluster, FailingHost()

    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        submit_task(client, min_updates=2)
        await start_box(stack, cluster, "sim-0", 1000.0, host)
        await wait_until(lambda: host.is_training)
        start_time = time.monotonic()
        await injector.start_fault("kill", cluster.node_names)
        await asyncio.sleep(OUTAGE_SECONDS)
        host.may_upload.set()
        await wait_until(lambda: host.outcomes)
        expected_seconds = time.monotonic() - start_time
        await asyncio.sleep(OUTAGE_SECONDS / 2)
        injector.end_fault("kill", cluster.node_names)
        await asyncio.to_thread(cluster.wait_until_ready)

        await wait_until(lambda: client.get_usage("2000-01", "2999-12").rows)
        (row,) = client.get_usage("2000-01", "2999-12").rows
    assert row.device_seconds == pytest.approx(expected_seconds, abs=OUTAGE_SECONDS / 4)
    assert row.download_bytes == len(UPDATE)

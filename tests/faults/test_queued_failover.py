"""Real boxes start their queued grants on a real cluster, also while it has no leader."""

import asyncio
import contextlib

import pytest
from support.held_boxes import HeldHost, start_box, submit_task
from support.scripted_worker import wait_until

from lomara.protocol.box import QUEUED_GRANTS_FEATURE, Receipt

pytestmark = pytest.mark.slow

TRAIN_SECONDS = 2.5


class TimedHost(HeldHost):
    def __init__(self):
        super().__init__()
        self.may_upload.set()

    async def compute_result(self):
        await asyncio.sleep(TRAIN_SECONDS)
        return await super().compute_result()


async def test_queued_grant_starts_without_a_leader_and_is_acknowledged(start_cluster):
    injector = start_cluster()
    cluster, host = injector.cluster, TimedHost()

    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        for index in range(6):
            submit_task(client, name=f"task-{index}", min_updates=1, train_seconds=TRAIN_SECONDS)
        leader = client.get_status().leader
        follower = next(name for name in cluster.node_names if name != leader)
        features = (QUEUED_GRANTS_FEATURE,)
        await start_box(stack, cluster, "sim-0", 1000.0, host, follower, features)
        await wait_until(lambda: len(host.grants) == 2)
        await asyncio.sleep(TRAIN_SECONDS - 0.5)
        await injector.start_fault("pause", [leader])
        await wait_until(lambda: len(host.grants) == 3)
        injector.end_fault("pause", [leader])
        await wait_until(lambda: len(host.answers) >= 3)

    assert all(isinstance(answer, Receipt) for answer in host.answers)
    assert all(grant.start_timeout_seconds > 0 for grant in host.grants[1:3])
    assert host.grants[2].node == leader

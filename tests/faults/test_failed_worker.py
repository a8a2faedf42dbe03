"""Updates survive the failure of the worker that has them, or is receiving them."""

import contextlib

import pytest
from support.held_boxes import UPDATE, HeldHost, start_box, submit_task
from support.scripted_worker import wait_until

from lomara.protocol.box import Receipt

pytestmark = pytest.mark.slow

FAILING_NODE = "node3"


@pytest.mark.parametrize("action", ["partition", "pause"])
async def test_first_lease_is_acknowledged_although_its_worker_fails(start_cluster, action):
    injector = start_cluster(partitionable=True, aggregator_count=4)
    cluster = injector.cluster
    # The fast box ends its upload before the worker notices a partition, and the slow one does not.
    hosts = {1000.0: HeldHost(), 0.6: HeldHost()}

    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        submit_task(client, min_updates=2, target_updates=2)
        for index, (uplink_mbps, host) in enumerate(hosts.items()):
            await start_box(stack, cluster, f"sim-{index}", uplink_mbps, host, FAILING_NODE)
        await wait_until(lambda: all(host.is_training for host in hosts.values()))
        (worker,) = [item for item in client.get_status().workers if item.node == FAILING_NODE]
        assert worker.reserved_bytes >= 2 * len(UPDATE)

        await injector.start_fault(action, [FAILING_NODE])
        for host in hosts.values():
            host.may_upload.set()

        await wait_until(lambda: all(host.answers for host in hosts.values()))
    for host in hosts.values():
        assert host.answers[0] == Receipt(host.grants[0].lease)

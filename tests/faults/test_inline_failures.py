"""An inline update counts once, whatever happens to its worker."""

import asyncio
import contextlib

import numpy as np
import pytest
from support.held_boxes import HeldHost, start_box, submit_task
from support.scripted_worker import wait_until

from lomara.protocol.box import INLINE_FEATURE, Receipt
from lomara.protocol.tensors import serialize_tensors

pytestmark = pytest.mark.slow

FAILING_NODE = "node3"
BOX_COUNT = 12


def create_tensors(value):
    return serialize_tensors({"weight": np.full(1000, value, np.float32)})


@pytest.mark.parametrize("action", ["kill", "pause", "drain"])
async def test_updates_before_and_after_the_fault_are_published_once(start_cluster, action):
    injector = start_cluster(aggregator_count=4)
    cluster = injector.cluster
    hosts = [HeldHost(create_tensors(index / 100)) for index in range(BOX_COUNT)]

    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        for index, host in enumerate(hosts):
            features = (INLINE_FEATURE,)
            await start_box(stack, cluster, f"sim-{index}", 1000.0, host, FAILING_NODE, features)
        # With long leases in a long round, the worker holds the first updates for the others.
        keys = {"min_updates": BOX_COUNT, "train_seconds": 50, "round_seconds": 120}
        submit_task(client, create_tensors(0.0), max_update_norm=1e4, **keys)
        await wait_until(lambda: all(host.is_training for host in hosts))
        inline_hosts = [host for host in hosts if host.grants[0].inline_blobs]
        assert len(inline_hosts) >= 4
        for host in inline_hosts[::2]:
            host.may_upload.set()
        await wait_until(lambda: all(host.outcomes for host in inline_hosts[::2]))
        assert not any(host.answers for host in hosts)

        if action == "drain":
            await asyncio.to_thread(client.admin.drain_node, FAILING_NODE)
        else:
            await injector.start_fault(action, [FAILING_NODE])
        for host in hosts:
            host.may_upload.set()

        await wait_until(lambda: all(host.answers for host in hosts))
        client.cancel_task("task")
        await wait_until(lambda: client.get_version("task").number == 1)
        manifest = client.get_manifest("task", 1)
        weight = client.pull_model("task", 1).to_numpy()["weight"]

    lease_ids = [host.grants[0].lease for host in hosts]
    assert [host.answers for host in hosts] == [[Receipt(lease_id)] for lease_id in lease_ids]
    assert sorted(update.lease for update in manifest.updates) == sorted(lease_ids)
    assert weight == pytest.approx(np.mean(range(BOX_COUNT)) / 100)

"""A failed worker that returns in time commits the uploads that it has."""

import asyncio
import contextlib

import numpy as np
import pytest
from support.held_boxes import UPDATE, HeldHost, start_box, submit_task
from support.scripted_worker import wait_until
from support.waiting import run_ready_callbacks

from lomara.protocol.box import Receipt
from lomara.protocol.tensors import serialize_tensors
from lomara.protocol.timing import DEFAULT_TIMING
from lomara.protocol.values import BYTES_PER_MEGABIT
from lomara.simulation.faults.gateways import GatewayPlan

pytestmark = pytest.mark.slow

UPLOAD_SECONDS = 16
# Too large for a channel, so its transfer outlives the control connection.
LARGE_UPDATE = serialize_tensors({"weight": np.ones(200_000, np.float32)})


def record_control_connections(box):
    addresses, open_connection = [], box._connector.open_control_connection

    async def record_connection(address, timeout_seconds):
        connection = await open_connection(address, timeout_seconds)
        addresses.append(address)
        return connection

    box._connector.open_control_connection = record_connection
    return addresses


async def test_upload_continues_on_a_worker_that_is_cut_off(start_cluster):
    injector, host = start_cluster(partitionable=True, aggregator_count=4), HeldHost()
    uplink_mbps = len(UPDATE) / BYTES_PER_MEGABIT / UPLOAD_SECONDS
    host.may_upload.set()
    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(injector.cluster.create_client())
        box = await start_box(stack, injector.cluster, "sim-0", uplink_mbps, host, "node3")
        await box.connected.wait()
        submit_task(client, min_updates=1, round_seconds=28, max_staleness=0)
        await wait_until(lambda: host.is_training)
        # The leader then moves the lease with less than UPLOAD_SECONDS left.
        timeout_seconds = host.grants[0].timeout_seconds
        await asyncio.sleep(
            timeout_seconds - UPLOAD_SECONDS - DEFAULT_TIMING.session_timeout_seconds + 1
        )

        await injector.start_fault("partition", ["node3"])
        await wait_until(lambda: host.outcomes)
        injector.end_fault("partition", ["node3"])

        await wait_until(lambda: host.answers or host.outcomes[0] != "uploaded")
    assert host.answers[:1] == [Receipt(host.grants[0].lease)]


async def test_box_stops_resending_an_update_with_which_its_gateway_returns(start_cluster):
    injector = start_cluster(gateway_plan=GatewayPlan({"site": 1}, hold_seconds=600))
    cluster, (gateway,) = injector.cluster, injector.gateways.node_names
    held_directory = injector.gateways.get_node_directory(gateway) / "held"
    host, other_host = HeldHost(LARGE_UPDATE), HeldHost()  # The gateway waits for the other.
    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        box = await start_box(stack, cluster, "sim-0", 1000.0, host)
        await start_box(stack, cluster, "sim-1", 1000.0, other_host)
        await wait_until(lambda: client.list_gateways()[0].box_count == 2)
        submit_task(client, LARGE_UPDATE, min_updates=2, train_seconds=600)
        await wait_until(lambda: host.is_training and other_host.is_training)
        host.may_upload.set()
        await wait_until(lambda: host.outcomes and list(held_directory.glob("*/*.json")))
        box.uplink.mbps = len(LARGE_UPDATE) / BYTES_PER_MEGABIT / 600

        await injector.start_fault("kill", [gateway])
        await wait_until(lambda: not client.list_gateways()[0].worker_count)
        await wait_until(lambda: box.uplink.pacers)
        assert not host.answers
        opened_addresses = record_control_connections(box)
        injector.end_fault("kill", [gateway])

        await wait_until(lambda: host.answers)
        await run_ready_callbacks()  # The answer has cancelled the resend's task.
        assert host.answers[0] == Receipt(host.grants[0].lease) and not box.uplink.pacers
        # The connection that finds the gateway also carries the box's return.
        await wait_until(lambda: client.list_gateways()[0].box_count == 2)
        assert len(opened_addresses) == 1

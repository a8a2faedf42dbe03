"""Updates survive the failure of the worker that has them, or is receiving them."""

import asyncio
import contextlib

import numpy as np
import pytest
from support.scripted_worker import wait_until

from lomara.agent.box import Box
from lomara.agent.connector import Connector
from lomara.agent.work import BoxHost, Update, WorkResult
from lomara.config import get_control_offset
from lomara.protocol.box import Capacity, Receipt
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors import compute_digest, serialize_tensors
from lomara.security.profile import load_profile

UPDATE = serialize_tensors({"weight": np.ones(100_000, np.float32)})
FAILING_NODE = "node3"


class HeldHost(BoxHost):
    """Its first lease trains until the test lets it upload."""

    def __init__(self):
        self.grants, self.answers = [], []
        self.is_training, self.may_upload = False, asyncio.Event()

    def create_work(self, grant):
        self.grants.append(grant)
        return self

    def consume_model(self, part):
        pass

    async def compute_result(self):
        self.is_training = True
        await self.may_upload.wait()
        return WorkResult(Update([UPDATE], compute_digest(UPDATE), 1, {}))

    def close(self, is_acknowledged):
        pass

    def record_answer(self, answer):
        self.answers.append(answer)


@pytest.mark.parametrize("action", ["partition", "pause"])
async def test_first_lease_is_acknowledged_although_its_worker_fails(start_cluster, action):
    injector = start_cluster(partitionable=True, aggregator_count=4)
    cluster = injector.cluster
    profile = load_profile(cluster.directory.fleet_directory)
    address = cluster.config.get_node(FAILING_NODE).get_public_address(get_control_offset(0))
    keys = {"dataset": "data", "trainer": "trainer", "train_seconds": 0, "round_seconds": 600}
    spec = TaskSpec(name="task", tenant="tenant", min_updates=2, target_updates=2, **keys)
    # The fast box ends its upload before the worker notices a partition, and the slow one does not.
    hosts = {1000.0: HeldHost(), 0.6: HeldHost()}

    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        client.submit_task(spec, UPDATE)
        for index, (uplink_mbps, host) in enumerate(hosts.items()):
            connector = Connector(profile.coordinators, profile.credentials.create_client_context())
            connector.control_addresses = [address]
            capacity = Capacity(1, 1.0, uplink_mbps, 1000.0, ("data",), ("trainer",))
            box = Box(
                f"sim-{index}", "site", capacity, host, await stack.enter_async_context(connector)
            )
            stack.callback(asyncio.create_task(box.run()).cancel)
        await wait_until(lambda: all(host.is_training for host in hosts.values()))
        (worker,) = [item for item in client.get_status().workers if item.node == FAILING_NODE]
        assert worker.reserved_bytes >= 2 * len(UPDATE)

        await injector.start_fault(action, [FAILING_NODE])
        for host in hosts.values():
            host.may_upload.set()

        await wait_until(lambda: all(host.answers for host in hosts.values()))
    for host in hosts.values():
        assert host.answers[0] == Receipt(host.grants[0].lease)

"""Real boxes whose uploads start when a test allows them."""

import asyncio

import numpy as np

from lomara.agent.box import Box
from lomara.agent.connector import Connector
from lomara.agent.work import BoxHost, Update, WorkResult
from lomara.config import get_control_offset
from lomara.protocol.box import Capacity
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors import compute_digest, serialize_tensors
from lomara.security.profile import load_profile

UPDATE = serialize_tensors({"weight": np.ones(100_000, np.float32)})


class HeldHost(BoxHost):
    """Its first lease trains until the test lets it upload."""

    def __init__(self, update=UPDATE):
        self._update = update
        self.grants, self.answers, self.outcomes = [], [], []
        self.is_training, self.may_upload = False, asyncio.Event()

    def create_work(self, grant):
        self.grants.append(grant)
        return self

    def consume_model(self, part):
        pass

    async def compute_result(self):
        self.is_training = True
        await self.may_upload.wait()
        return WorkResult(Update([self._update], compute_digest(self._update), 1, {}))

    def close(self, is_acknowledged):
        pass

    def record_lease_end(self, grant, outcome, error_type):
        self.outcomes.append(outcome)

    def record_answer(self, answer):
        self.answers.append(answer)


def submit_task(client, model=UPDATE, **fields):
    keys = {"dataset": "data", "trainer": "trainer", "train_seconds": 0, "round_seconds": 600}
    client.submit_task(TaskSpec(tenant="tenant", **{"name": "task"} | keys | fields), model)


async def start_box(stack, cluster, name, uplink_mbps, host, node=None, features=()):
    """The box runs until `stack` closes. It connects to `node` first, or to its site's gateway."""
    profile = load_profile(cluster.directory.fleet_directory)
    connector = Connector(profile.coordinators, profile.credentials.create_client_context())
    if node:
        address = cluster.config.get_node(node).get_public_address(get_control_offset(0))
        connector.control_addresses = [address]
    capacity = Capacity(1, 1.0, uplink_mbps, 1000.0, ("data",), ("trainer",), features=features)
    box = Box(name, "site", capacity, host, await stack.enter_async_context(connector))
    stack.callback(asyncio.create_task(box.run()).cancel)
    return box

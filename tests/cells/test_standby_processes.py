"""A large cell has one replaying follower on real coordinators, also after a node's loss."""

import asyncio
import contextlib

import aiohttp
import msgspec
import pytest

from lomara.aggregator.clock import ResponsiveClock
from lomara.aggregator.discovery import create_link_settings
from lomara.aggregator.link import LeaderLink
from lomara.config import COORDINATOR_PORT, load_node_config
from lomara.coordinator.api.local_handlers import PROBE_PATH, Probe
from lomara.coordinator.replication.standby import MIN_BOX_COUNT
from lomara.deployment.local import LocalCluster
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.link import BoxJoined, WelcomeBox, WorkerInfo
from lomara.runtime.concurrency import run_with_background
from lomara.simulation.faults.injector import assign_sites
from lomara.testing.waiting import wait_until_async

pytestmark = pytest.mark.slow

TIMEOUT_SECONDS = 120
CAPACITY = Capacity(1, 4.0, 20.0, 50.0, ("data",), ("trainer",))


class JoiningWorker:
    def __init__(self, config):
        self._info = WorkerInfo(f"{config.name}/1", config.name, "", "", "", 0)
        self._clock = ResponsiveClock()
        self._link = LeaderLink(create_link_settings(config), self._clock, self)
        self._connections = set(range(MIN_BOX_COUNT))  # Of the boxes without a welcome.

    def get_info(self):
        return self._info

    def get_credits(self):
        return None

    def get_aggregating_round_ids(self):
        return ()

    def on_link_opened(self, is_new_session):
        for index in self._connections:
            hello = Hello(1, f"box{index}", "north", CAPACITY, [], [])
            self._link.send_report(BoxJoined(index, hello))

    def on_order(self, order):
        if isinstance(order, WelcomeBox):
            self._connections.discard(order.connection)

    async def join_boxes(self):
        welcomes = wait_until_async(lambda: not self._connections, TIMEOUT_SECONDS)
        await run_with_background(welcomes, self._clock.run(), self._link.run())


async def wait_for_roles(config, expected_roles):
    """Return the coordinators of the cell by role."""
    context = config.credentials.create_client_context()
    async with aiohttp.ClientSession() as session, asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            roles = {}
            for node in config.cluster.coordinators:
                url = f"https://{config.get_address(node, COORDINATOR_PORT)}{PROBE_PATH}"
                with contextlib.suppress(aiohttp.ClientError, msgspec.ValidationError):
                    async with session.post(url, ssl=context) as response:
                        probe = msgspec.json.decode(await response.read(), type=Probe)
                    roles[node.name] = probe.role
                    if report := probe.follower_report:
                        roles[node.name] = "standby" if report.is_current else "passive"
            if sorted(roles.values()) == expected_roles:
                return {role: name for name, role in roles.items()}
            await asyncio.sleep(0.2)


async def test_passive_follower_becomes_the_standby_while_the_leader_lives(tmp_path):
    with LocalCluster.create(tmp_path / "cluster", cell_count=2) as cluster:
        assign_sites(cluster, {"north": 1})
        config = load_node_config(cluster.directory.get_node_directory("node0"), 1)
        await JoiningWorker(config).join_boxes()
        names = await wait_for_roles(config, ["leader", "passive", "standby"])

        cluster.kill_nodes([names["standby"]])
        await wait_for_roles(config, ["leader", "standby"])

        cluster.start_node(names["standby"])
        await wait_for_roles(config, ["leader", "passive", "standby"])

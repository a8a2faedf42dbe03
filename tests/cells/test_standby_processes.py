"""A large cell has one replaying follower on real coordinators, also after a node's loss."""

import asyncio
import contextlib

import aiohttp
import msgspec
import pytest
from api.test_worker_link import LinkedWorker

from lomara.config import COORDINATOR_PORT, load_node_config
from lomara.coordinator.api.local_handlers import PROBE_PATH, Probe
from lomara.coordinator.replication.standby import MIN_BOX_COUNT
from lomara.deployment.local import LocalCluster
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.link import BoxJoined, WelcomeBox
from lomara.runtime.concurrency import run_with_background
from lomara.simulation.faults.injector import assign_sites
from lomara.testing.waiting import wait_until_async

pytestmark = pytest.mark.slow

TIMEOUT_SECONDS = 120
CAPACITY = Capacity(1, 4.0, 20.0, 50.0, ("data",), ("trainer",))


async def join_boxes(config):
    worker, welcomes = LinkedWorker(config), set()

    def send_joins(is_new_session):
        for index in set(range(MIN_BOX_COUNT)) - welcomes:
            hello = Hello(1, f"box{index}", "north", CAPACITY, [], [])
            worker.link.send_report(BoxJoined(index, hello))

    worker.on_link_opened = send_joins
    worker.on_order = lambda x: welcomes.add(x.connection) if type(x) is WelcomeBox else None
    has_all_welcomes = wait_until_async(lambda: len(welcomes) == MIN_BOX_COUNT, TIMEOUT_SECONDS)
    await run_with_background(has_all_welcomes, worker.clock.run(), worker.link.run())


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
        await join_boxes(config)
        names = await wait_for_roles(config, ["leader", "passive", "standby"])

        cluster.kill_nodes([names["standby"]])
        await wait_for_roles(config, ["leader", "standby"])

        cluster.start_node(names["standby"])
        await wait_for_roles(config, ["leader", "passive", "standby"])

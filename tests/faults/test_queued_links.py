"""Links that delay every byte, as saturated ones do, and lose none."""

import asyncio
import time

import pytest

from lomara.client import Client
from lomara.config import COORDINATOR_PORT
from lomara.consensus.log import WRITE_TIMEOUT_SECONDS
from lomara.protocol.errors import LomaraError

pytestmark = pytest.mark.slow


def list_tasks(cluster, node):
    address = cluster.config.get_node(node).get_public_address(COORDINATOR_PORT)
    profile = cluster.directory.operator_directory
    with Client(profile, coordinators=[address], retry_seconds=0) as client:
        return client.list_tasks()


def test_equal_queues_on_all_links_start_no_election(start_cluster):
    injector = start_cluster(partitionable=True)
    status = asyncio.run(injector.wait_for_leader())
    for _ in range(20):
        for node in status.nodes:
            asyncio.run(injector.start_fault("partition", [node.name]))
        time.sleep(1.5)
        for node in status.nodes:
            injector.end_fault("partition", [node.name])

        assert asyncio.run(injector.wait_for_leader()).epoch == status.epoch


def test_two_survivors_keep_their_leader_through_outages_of_the_quorum(start_cluster):
    injector = start_cluster(partitionable=True)
    asyncio.run(injector.start_fault("kill", asyncio.run(injector.select_nodes("follower"))))
    status = asyncio.run(injector.wait_for_leader())
    for _ in range(2):
        asyncio.run(injector.start_fault("partition", [status.leader]))
        time.sleep(2 * WRITE_TIMEOUT_SECONDS)
        with pytest.raises(LomaraError, match="no quorum"):
            list_tasks(injector.cluster, status.leader)
        injector.end_fault("partition", [status.leader])

        assert asyncio.run(injector.wait_for_leader()).epoch == status.epoch

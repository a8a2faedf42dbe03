"""Nodes that still send heartbeats, but cannot do their work."""

import asyncio
from unittest import mock

from api.cluster import AGGREGATORS, create_model, wait_until
from lomara.coordinator import isolation
from lomara.protocol import routes
from lomara.protocol.link import LINK_PATH
from lomara.security.credentials import Credentials


async def test_pull_avoids_a_holder_with_a_stalled_disk(api_cluster):
    await api_cluster.submit()
    holders = [worker for worker in api_cluster.workers.values() if worker.blobs]
    for holder in holders:
        holder.is_stalled = True
        async with asyncio.timeout(25):
            reply = await api_cluster.call(routes.PULL_MODEL, task="xray", version="latest")
        holder.is_stalled = False

        assert reply.body == create_model()


async def test_leader_resigns_only_if_a_follower_reaches_the_missing_aggregators(api_cluster):
    term = api_cluster.drivers[api_cluster.leader].get_term()
    api_cluster.silent_nodes.update(AGGREGATORS)

    with mock.patch.object(term, "resign", wraps=term.resign) as resign:
        await asyncio.sleep(isolation.MIN_ISOLATION_SECONDS + 4)
        resign.assert_not_called()

    leader, follower = await wait_until(lambda: api_cluster.leader), api_cluster.follower
    async with asyncio.timeout(40):
        while api_cluster.leader in (leader, None):
            for node in AGGREGATORS:
                credentials = Credentials(api_cluster.directory.get_node_directory(node))
                await api_cluster.send("GET", LINK_PATH, credentials, follower)
            await asyncio.sleep(0.3)

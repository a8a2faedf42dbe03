"""Nodes that still send heartbeats, but cannot do their work."""

import asyncio

from api.cluster import create_model
from lomara.protocol import routes


async def test_pull_avoids_a_holder_with_a_stalled_disk(api_cluster):
    await api_cluster.submit()
    holders = [worker for worker in api_cluster.workers.values() if worker.blobs]
    for holder in holders:
        holder.is_stalled = True
        async with asyncio.timeout(25):
            reply = await api_cluster.call(routes.PULL_MODEL, task="xray", version="latest")
        holder.is_stalled = False

        assert reply.body == create_model()

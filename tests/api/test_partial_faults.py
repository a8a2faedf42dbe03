"""Nodes that still send heartbeats, but cannot do their work."""

import asyncio
from unittest import mock

import pytest

from lomara.coordinator.api import transfers
from lomara.core import blobs
from lomara.core.commands import SetDraining
from lomara.protocol import routes
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import LINK_PATH
from lomara.protocol.timing import DEFAULT_TIMING
from lomara.security.credentials import Credentials
from lomara.storage.peers import BlobPeers
from lomara.testing.api_cluster import AGGREGATORS, create_model, wait_until
from lomara.transport.connection import Connection


@pytest.mark.slow
async def test_pull_avoids_a_holder_with_a_stalled_disk(api_cluster):
    await api_cluster.submit()
    holders = [worker for worker in api_cluster.workers.values() if worker.blobs]
    for holder in holders:
        holder.is_stalled = True
        async with asyncio.timeout(25):
            reply = await api_cluster.call(routes.PULL_MODEL, task="xray", version="latest")
        holder.is_stalled = False

        assert reply.body == create_model()


@pytest.mark.parametrize("is_other_holder_slow", [False, True])
async def test_pull_leaves_a_slow_holder_once(api_cluster, monkeypatch, is_other_holder_slow):
    await api_cluster.submit()
    monkeypatch.setattr(transfers, "SLOW_CHUNK_SECONDS", 0.05, raising=False)
    receive_into, sources = Connection.receive_into, []

    async def receive_slowly(connection, destination):
        sources.append(connection)
        if len(sources) == 1:
            await asyncio.Event().wait()
        await asyncio.sleep(0.2 * is_other_holder_slow)
        await receive_into(connection, destination)

    monkeypatch.setattr(Connection, "receive_into", receive_slowly)
    async with asyncio.timeout(25):
        reply = await api_cluster.call(routes.PULL_MODEL, task="xray", version="latest")

    assert reply.body == create_model()


async def test_pull_that_changes_holders_receives_no_chunk_twice(api_cluster):
    model = create_model(transfers.CHUNK_BYTES // 2)  # Two chunks and a part of a third.
    await api_cluster.submit(model=model)
    for worker in api_cluster.workers.values():
        worker.max_sent_bytes = transfers.CHUNK_BYTES * 3 // 2

    reply = await api_cluster.call(routes.PULL_MODEL, task="xray", version="latest")

    assert reply.body == model


async def test_submission_uses_a_drained_node_when_another_disk_is_full(api_cluster):
    drained, full, healthy = AGGREGATORS
    await api_cluster.drivers[api_cluster.leader].execute(SetDraining(drained, True))
    error = LomaraError("unavailable", "No space left on device")
    api_cluster.workers[full].blobs = mock.MagicMock(**{"__setitem__.side_effect": error})

    assert (await api_cluster.submit()).code == "ok"
    assert api_cluster.workers[drained].blobs.keys() == api_cluster.workers[healthy].blobs.keys()


@pytest.mark.slow
async def test_leader_resigns_only_if_a_follower_reaches_the_missing_aggregators(api_cluster):
    term = api_cluster.drivers[api_cluster.leader].get_term()
    api_cluster.silent_nodes.update(AGGREGATORS)

    with mock.patch.object(term, "resign", wraps=term.resign) as resign:
        await asyncio.sleep(DEFAULT_TIMING.min_isolation_seconds + 4)
        resign.assert_not_called()

    leader, follower = await wait_until(lambda: api_cluster.leader), api_cluster.follower
    async with asyncio.timeout(40):
        while api_cluster.leader in (leader, None):
            for node in AGGREGATORS:
                credentials = Credentials(api_cluster.directory.get_node_directory(node))
                await api_cluster.send("GET", LINK_PATH, credentials, follower)
            await asyncio.sleep(0.3)


async def test_submission_that_stores_for_longer_than_the_horizon_is_accepted(
    api_cluster, monkeypatch
):
    monkeypatch.setattr(transfers, "HOLD_INTERVAL_SECONDS", 0.05)
    store, health = BlobPeers.store, api_cluster.drivers[api_cluster.leader].controller.health

    async def store_slowly(peers, blob, *arguments, **keys):
        stored = await store(peers, blob, *arguments, **keys)
        await wait_until(lambda: health.get_max_blob_horizon() is not None)
        await api_cluster.wait_for_replicas()  # They replay the earlier batches with 300 s.
        monkeypatch.setattr(blobs, "BLOB_HORIZON_SECONDS", 0.0)
        end_time = api_cluster.state.time + 0.2
        await wait_until(lambda: api_cluster.state.time > end_time)
        return stored

    monkeypatch.setattr(BlobPeers, "store", store_slowly)

    assert (await api_cluster.submit()).code == "ok"

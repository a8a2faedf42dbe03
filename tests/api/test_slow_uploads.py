"""A client can tell a slow replication of its upload from a lost connection."""

import asyncio

import msgspec

from lomara.coordinator.api import uploads
from lomara.protocol import api, routes
from lomara.storage.peers import BlobPeers
from lomara.testing.api_cluster import create_model, create_spec, wait_until


async def test_health_check_names_an_upload_until_it_is_answered(api_cluster, monkeypatch):
    store, has_started, may_finish = BlobPeers.store, asyncio.Event(), asyncio.Event()

    async def store_slowly(*arguments, **options):
        has_started.set()
        await may_finish.wait()
        return await store(*arguments, **options)

    async def has_upload(key):
        reply = await api_cluster.call(routes.GET_HEALTH, {"upload": key})
        return reply.json.get("has_upload", False)

    async def has_ended():
        return not await has_upload("key")

    monkeypatch.setattr(BlobPeers, "store", store_slowly)
    monkeypatch.setattr(uploads, "RESPONSE_SECONDS", 0.0)
    body = msgspec.json.encode(create_spec()) + b"\n" + create_model()
    headers = {api.IDEMPOTENCY_HEADER: "key"}
    submission = asyncio.create_task(
        api_cluster.send("POST", routes.SUBMIT_TASK.path, data=body, headers=headers)
    )
    await has_started.wait()
    assert [await has_upload(key) for key in ("key", "other", "")] == [True, False, False]

    may_finish.set()
    assert (await submission).status == 200
    await wait_until(has_ended)

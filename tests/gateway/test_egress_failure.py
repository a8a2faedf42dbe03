"""A real gateway that cannot write its egress log, or any file."""

import asyncio
import json

import pytest
from support.gateway_leases import start_leases, wait_in_thread
from support.gateways import submit_task

pytestmark = pytest.mark.slow


async def test_gateway_is_offline_until_it_can_log_its_sum(client, start_gateway, create_box):
    gateway = start_gateway("unlogged")
    submit_task(client, "unlogged")
    (box,) = await start_leases(create_box, "unlogged", 1)
    path = gateway.directory / "state" / "egress-worker-0.jsonl"
    path.unlink()
    path.mkdir()

    await box.upload(1)

    await wait_in_thread(lambda: not gateway.count_workers())
    assert client.list_pending_leases("unlogged").leases == []
    path.rmdir()
    await wait_in_thread(lambda: client.list_pending_leases("unlogged").leases)
    entries = [json.loads(line) for line in path.read_text().splitlines()]
    assert [box.grant.lease] in [x["leases"] for x in entries if x["message"] == "sum"]


async def test_gateway_restarts_on_a_full_disk(start_gateway):
    gateway = start_gateway("full")
    gateway.kill()
    await wait_in_thread(lambda: not gateway.count_workers())

    await asyncio.to_thread(gateway.start, is_disk_full=True)

    assert gateway.count_workers() == 1

"""Leases that were granted before their site had a gateway."""

import asyncio
from collections.abc import Iterator

import pytest
from support.gateways import submit_task

from lomara.deployment.local import LocalCluster
from lomara.protocol.box import Receipt


@pytest.fixture
def cluster(tmp_path) -> Iterator[LocalCluster]:
    with LocalCluster.create(tmp_path / "cluster", 1) as local:
        yield local


async def test_first_gateway_takes_the_updates_of_running_leases(client, start_gateway, create_box):
    boxes = [await create_box("south", index) for index in range(2)]
    for box in boxes:
        while not box.connector.control_addresses:
            await asyncio.sleep(0.1)
            await box.connector.refresh_control_addresses()
        await box.connect(box.connector.control_addresses[0])
    submit_task(client, "south", min_updates=2, target_updates=2)
    for box in boxes:
        await box.start_lease()

    await asyncio.to_thread(start_gateway, "south", min_sum_size=2)
    for box in boxes:
        box.control.socket.abort()
        await box.connect(running=(box.grant.lease,))

    async with asyncio.timeout(60):
        uploads = [await box.upload(1.0, address=box.welcome.bulk_address) for box in boxes]
        for upload in uploads:
            assert isinstance(await upload.wait_for_answer(), Receipt)

"""What a real worker keeps of a cancelled task's partial upload."""

import asyncio

import pytest
from support.scripted_box import ScriptedBox, create_update

from lomara.deployment.local import LocalCluster
from lomara.protocol import box as control
from lomara.protocol.tasks import TaskSpec
from lomara.transport import messages

MAX_POLL_COUNT = 30  # One a second, which is the interval of a worker's maintenance.


async def send_part(box, update):
    """Send up to half of `update`. Return the number of bytes that the worker already had."""
    request = box.create_request(update)
    connection, reply = await box.pool.send_request(box.grant.bulk_address, request)
    offset = reply.offset if isinstance(reply, messages.Continue) else 0
    if isinstance(reply, messages.Continue) and offset == 0:
        await connection.send_body(update[: len(update) // 2])
    connection.abort()
    return offset


@pytest.mark.slow
async def test_cancellation_drops_a_partial_upload(tmp_path):
    keys = {"tenant": "tenant", "dataset": "task", "trainer": "trainer", "min_updates": 1}
    spec = TaskSpec(name="task", train_seconds=0, round_seconds=3000, **keys)
    update = create_update(1)
    with (
        LocalCluster.create(tmp_path, coordinator_count=1, with_fleet=True) as cluster,
        cluster.create_client() as client,
    ):
        client.submit_task(spec, create_update(0))
        box = ScriptedBox(cluster, "task", None)
        try:
            await box.join()
            while await send_part(box, update) == 0:  # Until the worker has read a part.
                pass
            await asyncio.to_thread(client.cancel_task, "task")
            await box.receive(control.Revoke)
            await box.send(control.Release(box.grant.lease, "revoked"))
            for _ in range(MAX_POLL_COUNT):
                await asyncio.sleep(1)
                if (kept_bytes := await send_part(box, update)) == 0:
                    break
        finally:
            await box.close()

    assert kept_bytes == 0

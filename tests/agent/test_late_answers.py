"""An acknowledged update's residual is kept, although its receipt reaches the box late."""

import asyncio

import numpy as np
import pytest
from support.policies import write_policy
from support.scripted_worker import wait_until
from support.sites import get_delta, run_lease, run_site

from lomara.protocol.box import Receipt, Release, Resolve, Revoke
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors
from lomara.transport.box_client import BoxTransferClient

# The small deltas are 0.38 of an int8 level, so they appear only with a residual.
FIELDS = {"encoding": "int8", "configs": [{"mode": "uneven"}]}


@pytest.fixture(autouse=True)
def withhold_receipts(worker):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(3, np.float32)}))
    worker.upload_reply = "pending"


@pytest.mark.slow
async def test_grant_that_overtakes_a_receipt_waits_for_it(worker, tmp_path):
    async with run_site(worker, write_policy(tmp_path)):
        await run_lease(worker, "box:1", **FIELDS)
        await worker.send_grant("box:2", base_versions=[1], **FIELDS)
        assert await worker.receive_message(Resolve) == Resolve("box:1")
        await worker.send_message(Receipt("box:1"))
        await wait_until(lambda: "box:2" in worker.uploads)

    assert get_delta(worker, "box:2")["weight"][1] == 1


async def test_restarted_agent_waits_for_an_earlier_receipt(worker, tmp_path, monkeypatch):
    """The worker that has the first update does not answer, as if paused after its commit."""
    monkeypatch.setattr(BoxTransferClient, "query_answer", lambda *_: asyncio.Future())
    async with run_site(worker, write_policy(tmp_path)):
        await run_lease(worker, "box:1", **FIELDS)
    async with run_site(worker, write_policy(tmp_path)):
        await worker.send_grant("box:2", base_versions=[1], **FIELDS)
        assert await worker.receive_message(Resolve) == Resolve("box:1")
        await worker.send_message(Receipt("box:1"))
        await wait_until(lambda: "box:2" in worker.uploads)

    assert get_delta(worker, "box:2")["weight"][1] == 1


async def test_lease_revoked_after_its_last_byte_asks_for_its_answer(worker, tmp_path, monkeypatch):
    upload = BoxTransferClient.upload

    async def lose_reply(*arguments, **options):
        await upload(*arguments, **options)
        await asyncio.Future()

    monkeypatch.setattr(BoxTransferClient, "upload", lose_reply)
    state_directory = tmp_path / "lomara-agent"
    async with run_site(worker, write_policy(tmp_path)):
        await worker.send_grant("box:1", **FIELDS)
        await wait_until(lambda: worker.uploads)
        await worker.send_message(Revoke("box:1"))
        assert (await worker.receive_message(Release)).outcome == "revoked"
        assert list(state_directory.glob("leases/*/update.safetensors"))
        assert await worker.receive_message(Resolve) == Resolve("box:1")
        await worker.send_message(Receipt("box:1"))
        await wait_until(lambda: list(state_directory.glob("residuals/*")))


@pytest.mark.parametrize("next_tasks", ["ab", "a"])
async def test_next_update_of_a_merged_task_carries_its_residual(worker, tmp_path, next_tasks):
    async with run_site(worker, write_policy(tmp_path)):
        for version, tasks in enumerate(("ab", next_tasks)):
            await run_lease(
                worker,
                f"box:{version + 1}",
                members=[Member(task, ("head",)) for task in tasks],
                base_versions=[version] * len(tasks),
                **FIELDS | {"configs": FIELDS["configs"] * len(tasks)},
            )
            await worker.send_message(Receipt(f"box:{version + 1}"))

    assert get_delta(worker, "box:2")["weight"][1] == 1

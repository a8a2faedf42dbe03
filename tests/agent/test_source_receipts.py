"""A lease waits for the answers that decide the local tensors of its ended `state_from` task."""

import asyncio
from types import SimpleNamespace

import pytest

from lomara.agent.answers import UnansweredUpdates
from lomara.agent.work import BoxHost
from lomara.protocol.box import Receipt
from lomara.protocol.local_tensors import LocalTensors
from lomara.protocol.tasks import Member


def create_grant(task, base_version, local=None):
    return SimpleNamespace(
        members=[Member(task)],
        task_ids=(f"{task}-id",),
        base_versions=[base_version],
        train=True,
        encoding="native",
        local=local,
    )


@pytest.mark.parametrize(
    ("pending_task", "ended_ids", "is_awaited"),
    [("source", ("source-id",), True), ("source", (), False), ("other", ("source-id",), False)],
)
async def test_lease_resolves_only_the_update_of_an_ended_source(
    pending_task, ended_ids, is_awaited
):
    closed_updates = []

    async def request_answer(lease_id):
        asyncio.get_running_loop().call_soon(updates.handle_answer, Receipt(lease_id))

    updates = UnansweredUpdates(BoxHost(), request_answer)
    updates.add_update("box:1", closed_updates.append, create_grant(pending_task, 7))
    local = LocalTensors(("head",), (("source", "source-id"),), ended_source_ids=ended_ids)

    await updates.resolve_earlier_updates(create_grant("later", 0, local))

    assert closed_updates == [True] * is_awaited

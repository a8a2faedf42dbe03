"""A gateway with min_sum_size that cannot save the members of a sum."""

import asyncio
import contextlib
from unittest import mock

import pytest
from support.gateway_leases import start_leases, wait_in_thread
from support.gateways import Gateway, submit_task

from lomara.gateway.update_store import HeldUpdates, UpdateRecord
from lomara.transport.messages import Upload


@pytest.mark.slow
async def test_gateway_leaves_its_boxes_to_another_until_it_can_save_members(
    cluster, client, start_gateway, create_box, tmp_path
):
    gateway = await asyncio.to_thread(start_gateway, "unsaved", min_sum_size=2)
    submit_task(client, "unsaved", min_updates=2)
    boxes = await start_leases(create_box, "unsaved", 2)
    (directory,) = gateway.directory.glob("state/held/*")
    directory.rmdir()
    directory.touch()
    for box in boxes:
        await box.upload(1)
    other = Gateway(cluster, client, tmp_path / "other", "unsaved", min_sum_size=2)
    with contextlib.ExitStack() as stack:
        stack.callback(other.kill)
        await asyncio.to_thread(other.start)

        await wait_in_thread(lambda: not gateway.count_workers())

        assert gateway.list_sent_sums() == []
        directory.unlink()
        directory.mkdir()
        await wait_in_thread(lambda: client.list_pending_leases("unsaved").leases)
        assert set(map(frozenset, gateway.list_sent_sums())) == {frozenset(x.name for x in boxes)}


@pytest.mark.parametrize("failed_group", ["ab", "abc"])
def test_restart_drops_the_updates_of_overlapping_member_records(tmp_path, failed_group):
    """Sending one of them after the other would reveal the box that only one has."""
    held = HeldUpdates(tmp_path)
    slot = mock.Mock(save=lambda path: path.write_bytes(b"data"))
    for lease_id in "abcde":
        held.save_update(UpdateRecord(1, lease_id, Upload("", 4, "0" * 32, 1, {}), b""), slot)
    for group in (failed_group, "bc", "de"):
        held.save_members(group, list(group))

    for _ in range(2):
        updates, groups = HeldUpdates(tmp_path).load()
        assert (updates.keys(), groups) == ({"d", "e"}, [["d", "e"]])

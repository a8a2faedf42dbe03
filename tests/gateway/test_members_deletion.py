"""With min_sum_size, a sum that may have left has its record for as long as a member's file."""

import asyncio
import contextlib
import errno
import threading
from pathlib import Path
from unittest import mock

import pytest
from support.gateway_updates import create_update

from lomara.aggregator.sums import SumDeferredError, SumWriter
from lomara.gateway.policy import GatewayPolicy
from lomara.gateway.sums import GatewaySumWriter
from lomara.gateway.update_store import HeldUpdates
from lomara.protocol.link import MembersReserved, RoundDeadlines
from lomara.storage import disk_threads
from lomara.testing.waiting import wait_until_async

LEASE_IDS = ["a:1", "b:1"]


@pytest.fixture
def writer(tmp_path):
    """Its leader defers a sum while is_deferred is set."""
    context = mock.Mock(policy=GatewayPolicy(min_sum_size=2), get_memory_share=round)
    with contextlib.closing(GatewaySumWriter(context, HeldUpdates(tmp_path), None)) as writer:
        writer.is_deferred = False
        context.link.send_report = lambda report: writer.record_reservation(
            MembersReserved(report.sum_id, [], writer.is_deferred)
        )
        yield writer


async def test_late_deletion_leaves_the_record_of_the_next_attempt(writer, tmp_path, monkeypatch):
    unlink, may_unlink = Path.unlink, threading.Event()

    def unlink_late(path, **options):
        disk_threads._current_step.get().seconds = 3600.0  # The call times out, and continues.
        may_unlink.wait(30)
        unlink(path, **options)

    monkeypatch.setattr(Path, "unlink", unlink_late)
    writer.is_deferred = True
    with pytest.raises((SumDeferredError, TimeoutError)):
        await writer._reserve_members(LEASE_IDS)
    writer.is_deferred = False

    attempt = asyncio.create_task(writer._reserve_members(LEASE_IDS))
    await asyncio.wait([attempt], timeout=0.3)  # A save that does not wait would finish first.
    may_unlink.set()
    await attempt

    await wait_until_async(lambda: not writer._threads.is_stalled, timeout=30)
    assert len(list(tmp_path.glob("*.members"))) == 1


@pytest.mark.parametrize("can_delete", [True, False])
async def test_record_remains_while_a_member_cannot_be_deleted(writer, tmp_path, can_delete):
    """Otherwise a restart would put that member into another sum."""
    delete_update = writer._held.delete_update

    def fail_deletion(lease_id):
        if lease_id == "a:1" and not can_delete:
            raise OSError(errno.EIO, "Input/output error")
        delete_update(lease_id)

    writer.set_deadlines(RoundDeadlines({}))
    await writer._reserve_members(LEASE_IDS)
    with (
        mock.patch.object(SumWriter, "commit_update"),
        mock.patch.multiple(writer._held, save_update=mock.Mock(), delete_update=fail_deletion),
    ):
        for lease_id in LEASE_IDS:
            ticket = mock.Mock(lease=lease_id, tasks=(), task_ids=(), is_dithered=False)
            update = create_update(lease_id)
            await writer.commit_update(ticket, mock.Mock(), mock.Mock(), "", update)

    assert len(list(tmp_path.glob("*.members"))) == (0 if can_delete else 1)

"""With min_sum_size, boxes that train a version again enter only the sum that they were in."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest
from support.gateway_updates import create_update

from lomara.agent import sum_ledger
from lomara.agent.sum_confirmation import confirm_sums
from lomara.agent.sum_ledger import SumLedger
from lomara.aggregator import sums as node_sums
from lomara.aggregator.statistics import WorkerStatistics
from lomara.aggregator.tickets import Ticket
from lomara.gateway import confirmations
from lomara.gateway.policy import GatewayPolicy
from lomara.gateway.sums import GatewaySumWriter
from lomara.protocol import link
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import UpdateLimits
from lomara.protocol.sum_members import SumBase, SumMembers, create_sum_base
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import BackgroundTasks
from lomara.testing.waiting import wait_until_async

DIGEST = "0" * 32
BASE = SumBase(("task",), 0, 1, DIGEST)


def create_members(boxes, proposal_id="", **digests):
    return SumMembers(tuple(boxes), digests or {"task": DIGEST}, proposal_id)


class Writer(GatewaySumWriter):
    async def _compute_sum(self, batch):
        return b"sum"


class Site:
    """Production gateways and boxes' ledgers. Its leader reserves every sum, and answers none."""

    def __init__(self, directory, stack):
        self.directory, self._stack = directory, stack
        self.sent_sums, self.reports = [], []
        self.box_tasks = {}  # By box name.
        self._lease_count = 0
        self._tasks = None

    async def start_gateway(self, disk, min_sum_size=2):
        """The previous gateway crashes, and loses the updates that it held."""
        await self.stop_gateway()
        self._tasks = BackgroundTasks()
        context = mock.Mock(
            policy=GatewayPolicy(min_sum_size=min_sum_size),
            get_memory_share=lambda share: 10**9,
            cluster_clock=REAL_TIME_CLOCK,
            sum_ledger=SumLedger(self.directory / disk / "ledger"),
            statistics=WorkerStatistics(),
            tasks=self._tasks,
            compute_threads=SimpleNamespace(run=asyncio.to_thread),
            link=SimpleNamespace(
                has_quorum=True, get_cluster_time=lambda: 0.0, send_report=self._receive_report
            ),
            central=SimpleNamespace(put_sum=self._put_sum),
        )
        self.writer = Writer(context, mock.Mock(), mock.Mock())
        self._stack.callback(self.writer.close)
        deadline = link.RoundDeadline(0.0, 60.0, 0, False, accepts_incomplete_sums=True)
        self.writer.set_deadlines(link.RoundDeadlines({"task": deadline}))
        self._tasks.start(self._review_updates())

    async def stop_gateway(self):
        if self._tasks is not None:
            self.writer.stop_batches()
            await self._tasks.close()

    async def _review_updates(self):
        while True:
            await asyncio.sleep(0.02)
            self.writer.review_updates()

    def _receive_report(self, report):
        self.reports.append(report)
        if isinstance(report, link.ReserveMembers):
            self.writer.record_reservation(link.MembersReserved(report.sum_id, []))

    async def _put_sum(self, job, request, total):
        self.sent_sums.append("".join(sorted(member.ticket[0] for member in request.members)))
        return link.SumStored(Blob(str(len(self.sent_sums)), DIGEST, 3, []), [])

    def get_ledger(self, box):
        return SumLedger(self.directory / box / "ledger")

    async def upload(self, boxes, *, confirms_sum=True, counts=None, paused_box=None):
        """The updates arrive together. paused_box receives a proposal, and sends nothing more."""
        self.writer._is_stopped, lease_ids = True, set()
        for box in boxes:
            self._lease_count += 1
            lease_id = f"{box}:{self._lease_count}"
            lease_ids.add(lease_id)
            ticket = Ticket(
                *(lease_id, "site", 60.0, 10.0, 1.0, True, False, "task", ("task",), (), "native"),
                *(Blob("model", DIGEST, 8, []), UpdateLimits(), 100),
                task_ids=("task",),
                text=lease_id,
            )
            update = create_update(lease_id, 1.0, (counts or {}).get(box, 10))
            layout, slot = SimpleNamespace(header=b""), SimpleNamespace(size=8)
            commit = self.writer.commit_update(ticket, layout, slot, DIGEST, update, confirms_sum)
            self._tasks.start(commit)
            if confirms_sum:
                self._tasks.start(self._run_box(box, ticket, box == paused_box))
        await wait_until_async(lambda: lease_ids <= self.writer._members.keys(), timeout=60)
        self.writer._is_stopped = False

    async def _run_box(self, box, ticket, is_paused):
        async def poll(sums):
            reply = await self.writer.poll_sum(ticket, sums)
            if is_paused and reply.members:
                raise LomaraError("forbidden", "the box is paused")
            return reply

        base = create_sum_base(ticket.lease, ticket.tasks, (), 0, DIGEST)
        await confirm_sums(self.get_ledger(box), base, ticket.lease, poll)

    async def wait_for_sums(self, count):
        await wait_until_async(lambda: len(self.sent_sums) >= count, timeout=60)
        return self.sent_sums

    async def wait_for_report(self, report_type):
        def find_report():
            return next((x for x in self.reports if isinstance(x, report_type)), None)

        await wait_until_async(lambda: find_report() or len(self.sent_sums) > 1, timeout=60)
        assert len(self.sent_sums) == 1
        return find_report()


@pytest.fixture
async def site(tmp_path, monkeypatch):
    monkeypatch.setattr(node_sums, "get_sum_layout", lambda _: SimpleNamespace(size=0))
    monkeypatch.setattr(node_sums, "_DEFERRAL_SECONDS", 0.01)
    # On a loaded machine, only the box that a test pauses may miss a timeout.
    monkeypatch.setattr(confirmations, "ABSENCE_SECONDS", 30.0)
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack)
        await site.start_gateway("disk")
        yield site
        await site.stop_gateway()


@pytest.mark.parametrize(
    ("disk", "confirms_sum"),
    [("disk", True), ("empty", True), ("disk", False)],
    ids=["crash", "empty disk or other gateway", "earlier agents"],
)
async def test_part_of_a_sum_waits_for_the_rest_while_other_boxes_continue(
    site, disk, confirms_sum
):
    await site.upload("abc", confirms_sum=confirms_sum)
    await site.wait_for_sums(1)
    await site.start_gateway(disk)

    await site.upload("ab", confirms_sum=confirms_sum)
    assert (await site.wait_for_report(link.SumIncomplete)).missing_boxes == ("c",)
    await site.upload("de", confirms_sum=confirms_sum)
    assert await site.wait_for_sums(2) == ["abc", "de"]
    await site.upload("cf", confirms_sum=confirms_sum)
    assert await site.wait_for_sums(3) == ["abc", "de", "abc"]


async def test_one_box_with_its_record_protects_those_that_lost_theirs(site):
    await site.upload("abc")
    await site.wait_for_sums(1)
    await site.start_gateway("empty")
    (site.directory / "a" / "ledger").unlink()

    await site.upload("abde")

    assert await site.wait_for_sums(2) == ["abc", "de"]


@pytest.mark.parametrize(("min_sum_size", "counts"), [(2, {"b": 5}), (3, None)])
async def test_repetition_with_another_weight_or_too_few_boxes_is_rejected(
    site, min_sum_size, counts
):
    """10a + 10b and 10a + 5b give b."""
    await site.upload("ab")
    await site.wait_for_sums(1)
    await site.start_gateway("empty", min_sum_size)

    await site.upload("ab" + "c" * (min_sum_size == 3), counts=counts)

    assert "earlier sum of version 0" in (await site.wait_for_report(link.UpdateRejected)).message


async def test_boxes_whose_updates_were_only_held_may_enter_any_sum(site):
    await site.start_gateway("disk", min_sum_size=3)
    await site.upload("ab")
    await site.start_gateway("empty", min_sum_size=3)

    await site.upload("acd")

    assert await site.wait_for_sums(1) == ["acd"]


async def test_sum_leaves_without_the_box_that_does_not_confirm_it(site):
    await site.upload("abc", paused_box="c")

    assert await site.wait_for_sums(1) == ["ab"]
    base = create_sum_base("a:1", ["task"], (), 0, DIGEST)
    assert [x.members.boxes for x in site.get_ledger("a").list_records(base)] == [("a", "b")]
    reservations = [x for x in site.reports if isinstance(x, link.ReserveMembers)]
    assert (reservations[0].is_exclusive, reservations[-1].is_exclusive) == (True, False)


async def test_two_leases_of_one_box_do_not_share_a_sum(site):
    await site.upload("aab")

    assert await site.wait_for_sums(1) == ["ab"]


async def test_no_sum_leaves_while_the_gateways_ledger_is_unreadable(site):
    path = site.directory / "disk" / "ledger"
    path.parent.mkdir()
    path.write_bytes(b"x" * 4096)

    await site.upload("ab")

    await wait_until_async(lambda: site.writer.members_error, timeout=60)
    assert str(path) in site.writer.members_error and not site.sent_sums
    path.unlink()
    assert await site.wait_for_sums(1) == ["ab"]


def test_proposal_is_final_once_another_lease_has_declared_it(tmp_path):
    """A paused gateway can withdraw it after another gateway has sent that sum."""
    ledger = SumLedger(tmp_path / "ledger")
    ledger.add_sum(BASE, create_members("ab", "first"), "a:1")
    assert ledger.list_declared_sums(BASE, "a:1") == [create_members("ab", "first")]

    assert ledger.list_declared_sums(BASE, "a:2") == [create_members("ab")]
    ledger.delete_proposal(BASE, "first")

    assert not ledger.add_sum(BASE, create_members("ac"), "a:3")


@pytest.mark.parametrize(
    ("changes", "is_same_base"),
    [
        ({"task_keys": ("task",), "model_digest": "split"}, True),
        ({"history_id": 2}, True),
        ({"history_id": 2, "model_digest": "other"}, False),
        ({"task_keys": ("third",)}, False),
        ({"version": 1}, False),
    ],
)
def test_record_holds_after_a_split_and_for_the_same_model_after_a_restore(
    tmp_path, changes, is_same_base
):
    ledger, base = SumLedger(tmp_path / "ledger"), BASE._replace(task_keys=("task", "other"))
    ledger.add_sum(base, create_members("ab"), "a:1")

    assert ledger.add_sum(base._replace(**changes), create_members("ac"), "a:2") != is_same_base


def test_ledger_keeps_each_tasks_recent_versions_up_to_its_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(sum_ledger, "RETAINED_VERSION_COUNT", 1)
    monkeypatch.setattr(sum_ledger, "MAX_RECORD_COUNT", 4)
    ledger = SumLedger(tmp_path / "ledger")
    keys = [("x", 0), ("y", 0), ("z", 0), ("z", 1), ("z", 2), ("w", 0)]
    bases = [BASE._replace(task_keys=(task,), version=version) for task, version in keys]

    for base in bases:
        ledger.add_sum(base, create_members("ab"), "a:1")

    assert [len(ledger.list_records(base)) for base in bases] == [0, 1, 0, 1, 1, 1]

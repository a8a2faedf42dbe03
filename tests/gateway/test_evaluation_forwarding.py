"""Which of a site's workers holds an evaluation, while some are missing or do not answer."""

import asyncio
import ssl
from pathlib import Path
from types import SimpleNamespace

import pytest
from support.waiting import wait_until_async

from lomara.gateway.evaluations import HeldEvaluations
from lomara.gateway.forwarding import MAX_BATCH_SIZE, EvaluationForwarder
from lomara.gateway.saved_evaluations import PoolSaver
from lomara.protocol.box import Evaluation
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import get_pool_id
from lomara.protocol.link import DueEvaluations
from lomara.protocol.placement import rank_workers

FIRST, SECOND, THIRD = NAMES = rank_workers("site", [f"site/gateway/{x}" for x in range(3)])
TICKET = SimpleNamespace(
    lease="box0:1", site="site", tasks=("a", "b"), task_ids=("1", "2"), base_version=0, text=""
)
TICKET.max_sample_counts, TICKET.scalars = (10, 10), ("loss",)
POOL_IDS = [get_pool_id("site", task_id, 0, TICKET.lease) for task_id in TICKET.task_ids]


def list_workers(names=NAMES, min_sum_size=2):
    return [SimpleNamespace(name=x, bulk_address=x, min_sum_size=min_sum_size) for x in names]


class Site:
    """Workers whose requests to each other are calls. A worker's address is its name."""

    def __init__(self, directory):
        self._directory = directory
        self.held, self.savers, self.forwarders, self.reports = {}, {}, {}, []
        self.restart_workers()
        self.unreachable_names = set()
        self.are_replies_lost = False

    def restart_workers(self):
        """As after a crash, they have only what their files have."""
        for index, name in enumerate(NAMES):
            (directory := self._directory / str(index)).mkdir(exist_ok=True)
            held = self.held[name] = HeldEvaluations(2, self.reports.append)
            saver = self.savers[name] = PoolSaver(directory, held)
            saver.restore_pools(lambda text: TICKET)
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            self.forwarders[name] = EvaluationForwarder(name, "site", held, saver, context)
            self.forwarders[name]._send_request = self._send_request

    async def save_pools(self):
        for saver in self.savers.values():
            assert await saver.save_changed_pools()

    def add_evaluation(self, name, index):
        scalars = {"a": {"loss": index}, "b": {"loss": -index}}
        self.held[name].add_evaluation(TICKET, Evaluation(f"box{index}:1", 1, scalars))

    async def forward_evaluations(self, name, listed_names=NAMES):
        await self.forwarders[name].forward_evaluations(list_workers(listed_names))

    async def _send_request(self, address, request):
        if address in self.unreachable_names:
            return False
        if request.evaluations:
            self.held[address].add_to_pool(TICKET, request.task, request.evaluations)
        return not (request.evaluations and self.are_replies_lost)

    def count_evaluations(self):
        """Return each worker's count, in which an evaluation has one part for each task."""
        assert not self.reports
        return [sum(len(pool.evaluations) for pool in self.list_pools(name)) for name in NAMES]

    def list_pools(self, name):
        return list(filter(None, map(self.held[name].get_pool, POOL_IDS)))


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


@pytest.mark.parametrize("is_listed", [False, True], ids=["restarting", "unreachable"])
async def test_evaluations_follow_the_first_worker_whenever_it_returns(site, is_listed):
    site.add_evaluation(FIRST, 0)
    site.add_evaluation(THIRD, 1)
    site.unreachable_names = {FIRST}
    for name in (THIRD, SECOND):
        await site.forward_evaluations(name, NAMES if is_listed else [SECOND, THIRD])
    assert site.count_evaluations() == [2, 2, 0]

    site.unreachable_names = set()
    for name in NAMES:
        await site.forward_evaluations(name)

    assert site.count_evaluations() == [4, 0, 0]
    scalars = {x.task: x.evaluations["box1"].scalars for x in site.list_pools(FIRST)}
    assert scalars == {"a": {"a": {"loss": 1}}, "b": {"b": {"loss": -1}}}


async def test_evaluation_without_a_reply_is_in_only_one_pool(site):
    site.are_replies_lost = True
    for index in range(MAX_BATCH_SIZE + 1):
        site.add_evaluation(THIRD, index)

    await site.forward_evaluations(THIRD)

    assert site.count_evaluations() == [2 * (MAX_BATCH_SIZE + 1), 0, 0]


async def test_forwarder_retries_without_a_further_evaluation(site):
    site.unreachable_names = {FIRST}
    task = asyncio.create_task(site.forwarders[SECOND].run(list_workers))
    await asyncio.sleep(0)
    site.add_evaluation(SECOND, 0)
    await wait_until_async(lambda: not site.held[SECOND].added.is_set(), 60)
    assert site.count_evaluations() == [0, 2, 0]

    site.unreachable_names = set()

    await wait_until_async(lambda: site.count_evaluations() == [2, 0, 0], 60)
    task.cancel()


async def test_worker_with_a_smaller_min_sum_size_gets_no_evaluation(site):
    site.add_evaluation(THIRD, 0)

    await site.forwarders[THIRD].forward_evaluations(list_workers([FIRST], min_sum_size=1))

    assert site.count_evaluations() == [0, 0, 2]


async def test_stopping_worker_keeps_its_evaluations(site):
    site.add_evaluation(THIRD, 0)
    site.forwarders[THIRD].is_stopping = True

    await site.forward_evaluations(THIRD)
    await site.savers[THIRD].close()
    site.restart_workers()

    assert site.count_evaluations() == [0, 0, 2]


async def test_crash_restores_no_forwarded_evaluation(site):
    site.add_evaluation(THIRD, 0)
    await site.save_pools()
    site.restart_workers()
    assert site.count_evaluations() == [0, 0, 2]

    await site.forward_evaluations(THIRD)
    await site.savers[FIRST].save_changed_pools()
    site.restart_workers()

    assert site.count_evaluations() == [2, 0, 0]


async def test_crash_restores_no_reported_evaluation(site):
    for index in range(3):
        site.add_evaluation(FIRST, index)
    await site.save_pools()
    task = asyncio.create_task(site.savers[FIRST].run_deletions())

    site.held[FIRST].set_due_evaluations(
        [DueEvaluations(POOL_IDS[0], "site", ["box0", "box1"], [])]
    )
    assert not site.reports
    (report,) = await wait_until_async(lambda: site.reports, 60)
    task.cancel()
    await site.save_pools()
    site.restart_workers()

    assert [x.scalars for x in report.evaluations] == [{"a": {"loss": 0.5}}] * 2
    assert [len(x.evaluations) for x in site.list_pools(FIRST)] == [1, 3]


async def test_evaluation_stays_while_its_file_cannot_be_deleted(site, monkeypatch):
    def fail_unlink(path):
        raise OSError("injected")

    site.add_evaluation(THIRD, 0)
    await site.save_pools()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "unlink", fail_unlink)
        await site.forward_evaluations(THIRD)
    assert site.count_evaluations() == [0, 0, 2]

    await site.forward_evaluations(THIRD)

    assert site.count_evaluations() == [2, 0, 0]


async def test_evaluation_that_cannot_be_saved_still_leaves(site, monkeypatch):
    def fail_write(descriptor, mode):
        raise OSError("injected")

    monkeypatch.setattr("os.fchmod", fail_write)
    site.add_evaluation(THIRD, 0)
    assert not await site.savers[THIRD].save_changed_pools()

    await site.forward_evaluations(THIRD)

    assert site.count_evaluations() == [2, 0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.275: the save follows later")
async def test_crash_keeps_an_evaluation_that_has_just_been_forwarded(site):
    site.add_evaluation(THIRD, 0)

    await site.forward_evaluations(THIRD)
    site.restart_workers()

    assert sum(site.count_evaluations()) == 2


def test_evaluations_of_a_task_outside_the_ticket_are_refused():
    with pytest.raises(LomaraError, match="task='c' is not a task of lease box0:1"):
        HeldEvaluations(2, pytest.fail).add_to_pool(TICKET, "c", [Evaluation("box0:1", 1, {})])


@pytest.mark.parametrize("due_boxes", [["box0", "box1"], ["box1", "box2"], []])
@pytest.mark.parametrize("new_session_count", [0, 1, 2])
def test_mean_is_repeated_only_if_a_new_session_still_expects_it(
    site, due_boxes, new_session_count
):
    held = site.held[FIRST]
    for index in range(2):
        site.add_evaluation(FIRST, index)
    held.set_due_evaluations([DueEvaluations(POOL_IDS[0], "site", ["box0", "box1"], [])])
    (report,) = site.reports

    for _ in range(new_session_count):
        held.record_new_session()
    due = [DueEvaluations(POOL_IDS[0], "site", due_boxes, [])] if due_boxes else []
    for _ in range(2):
        held.set_due_evaluations(due)

    assert site.reports == [report] * (2 if new_session_count and "box0" in due_boxes else 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.299: the mean is dropped")
@pytest.mark.parametrize("fault", ["restart", "temporarily_not_due"])
async def test_uncommitted_mean_is_repeated_when_its_pool_is_due_again(site, fault):
    due = [DueEvaluations(POOL_IDS[0], "site", ["box0", "box1"], [])]
    for index in range(2):
        site.add_evaluation(FIRST, index)
    site.held[FIRST].set_due_evaluations(due)
    (report,) = site.reports

    if fault == "restart":
        await site.save_pools()
        site.restart_workers()
    site.held[FIRST].record_new_session()
    if fault == "temporarily_not_due":
        site.held[FIRST].set_due_evaluations([])
    site.held[FIRST].set_due_evaluations(due)

    assert site.reports == [report] * 2

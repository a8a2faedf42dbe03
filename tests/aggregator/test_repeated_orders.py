"""A round's result is computed once, however often leaders order it. Bug 16.45."""

import asyncio
from unittest import mock

import pytest

from lomara.aggregator import rounds
from lomara.aggregator.rounds import RoundAggregator
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.link import AggregateRound, CompactSums, ComposeJob, RoundInputs, SumInput
from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import BackgroundTasks

INPUTS = RoundInputs(
    "job", 7, [], Blob("0-model", "", 1, []), [SumInput(Blob("0-sum", "", 1, []), 0, 1, 1.0, [])]
)
AGGREGATION = AggregateRound(INPUTS, 1.0, OptimizerSpec(), None, [], b"")
FINAL_ORDERS = [AGGREGATION, CompactSums(INPUTS, is_urgent=True), ComposeJob("job", 7, [], [])]


class Reducer:
    """Each computation has a new result."""

    def __init__(self):
        self.context = mock.MagicMock(tasks=BackgroundTasks(), cluster_clock=REAL_TIME_CLOCK)
        self.context.get_memory_share.return_value = 10**9
        self.context.link.get_cluster_time.return_value = 100.0
        self.reports, self.start_count, self.may_finish = [], 0, asyncio.Event()
        self.context.link.send_report = self.reports.append
        self.aggregator = aggregator = RoundAggregator(self.context, mock.Mock())
        aggregator._aggregate_round = aggregator._compose_job = aggregator._store = self._compute
        aggregator._reducer.compute_total = mock.AsyncMock()
        self.may_finish.set()

    async def _compute(self, *arguments, **options):
        self.start_count += 1
        await self.may_finish.wait()
        return mock.Mock()

    async def send_order(self, order):
        self.aggregator.start_order(order)
        await run_ready_tasks()


async def run_ready_tasks():
    for _ in range(10):
        await asyncio.sleep(0)


@pytest.mark.parametrize("order", FINAL_ORDERS, ids=lambda order: type(order).__name__)
async def test_each_new_leader_gets_the_finished_result(order):
    reducer = Reducer()
    await reducer.send_order(order)

    for _ in range(2):
        assert reducer.aggregator.get_aggregating_round_ids() == (7,)
        reducer.aggregator.record_link_opening(is_new_session=False)
        await reducer.send_order(order)

    assert reducer.start_count == 1
    assert reducer.reports == [reducer.reports[0]] * 3


@pytest.mark.parametrize("order", FINAL_ORDERS, ids=lambda order: type(order).__name__)
async def test_running_order_continues_and_its_refused_result_is_computed_again(order):
    reducer = Reducer()
    reducer.may_finish.clear()
    await reducer.send_order(order)
    reducer.aggregator.record_link_opening(is_new_session=False)
    await reducer.send_order(order)
    reducer.may_finish.set()
    await run_ready_tasks()
    assert (reducer.start_count, len(reducer.reports)) == (1, 1)

    await reducer.send_order(order)

    assert (reducer.start_count, len(reducer.reports)) == (2, 2)


async def test_result_does_not_outlast_its_session():
    reducer = Reducer()
    await reducer.send_order(AGGREGATION)

    reducer.aggregator.record_link_opening(is_new_session=True)
    await reducer.send_order(AGGREGATION)

    assert reducer.start_count == 2


@pytest.mark.parametrize(("has_quorum", "expected_ids"), [(True, ()), (False, (7,))])
async def test_result_expires_only_under_a_leader(has_quorum, expected_ids, monkeypatch):
    monkeypatch.setattr(rounds, "RESULT_LIFETIME_SECONDS", 0.0)
    reducer = Reducer()
    reducer.context.link.has_quorum = has_quorum
    await reducer.send_order(AGGREGATION)

    reducer.aggregator.drop_expired_results()

    assert reducer.aggregator.get_aggregating_round_ids() == expected_ids


@pytest.mark.parametrize(("deleted_id", "expected_count"), [("0-sum", 0), ("0-other", 1)])
async def test_aggregation_stops_once_another_worker_has_published_its_round(
    deleted_id, expected_count
):
    reducer = Reducer()
    reducer.may_finish.clear()
    await reducer.send_order(AGGREGATION)

    reducer.aggregator.cancel_outdated_aggregations({deleted_id})
    reducer.may_finish.set()
    await run_ready_tasks()

    assert len(reducer.reports) == len(reducer.aggregator.get_aggregating_round_ids())
    assert len(reducer.reports) == expected_count

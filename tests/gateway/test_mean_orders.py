"""What a gateway with min_sum_size enforces on a mean of evaluations, whatever it is ordered."""

import pytest

from lomara.gateway.evaluations import HeldEvaluations, MeanReporter
from lomara.protocol.box import Evaluation
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import PoolEvaluations
from lomara.transport.messages import TakeEvaluations

ADDRESS = "site@gateway.invalid:1"


@pytest.fixture
def held():
    held = HeldEvaluations(min_sum_size=2)
    for lease, loss in (("a:1", 1), ("a:1", 100), ("a:2", 1), ("b:1", 3), ("c:1", 8)):
        held.add_evaluation(Evaluation(lease, 10, {"task": {"loss": loss}}))
    return held


async def list_reported_losses(held, lease_ids):
    reports = []
    order = PoolEvaluations("task", 0, {ADDRESS: lease_ids}, ("loss",), None, min_sum_size=1)
    await MeanReporter(ADDRESS, held, None, reports.append).report_mean(order)
    return [item.scalars["task"]["loss"] for report in reports for item in report.evaluations]


@pytest.mark.parametrize(
    "lease_ids", [["a:1"], ["a:1", "a:2"], ["a:1", "a:1", "b:1"], ["a:1", "unknown:1"]]
)
async def test_mean_needs_one_held_result_of_each_of_enough_boxes(held, lease_ids):
    assert await list_reported_losses(held, lease_ids) == []


async def test_result_enters_only_one_mean_which_may_be_repeated(held):
    for _ in range(2):
        assert await list_reported_losses(held, ["a:1", "b:1"]) == [2, 2]
        assert await list_reported_losses(held, ["a:1", "b:1", "c:1"]) == []


def test_worker_with_a_smaller_min_sum_size_gets_no_result(held):
    with pytest.raises(LomaraError, match="min_sum_size=1; expected at least 2"):
        held.take_evaluations(TakeEvaluations("0" * 32, 1, ["a:1"]))

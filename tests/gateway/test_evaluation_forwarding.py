"""Which of a site's workers holds an evaluation, while some are missing or do not answer."""

import ssl
from types import SimpleNamespace

import pytest

from lomara.gateway.evaluations import HeldEvaluations
from lomara.gateway.forwarding import MAX_BATCH_SIZE, EvaluationForwarder
from lomara.protocol.box import Evaluation
from lomara.protocol.errors import LomaraError
from lomara.protocol.placement import rank_workers

FIRST, SECOND, THIRD = NAMES = rank_workers("site", [f"site/gateway/{x}" for x in range(3)])
TICKET = SimpleNamespace(
    lease="box0:1", site="site", tasks=("a", "b"), task_ids=("1", "2"), base_version=0, text=""
)


class Site:
    """Workers whose requests to each other are calls. A worker's address is its name."""

    def __init__(self):
        self.held = {name: HeldEvaluations(2, pytest.fail) for name in NAMES}
        self.unreachable_names = set()
        self.are_replies_lost = False

    def add_evaluation(self, name, index):
        scalars = {"a": {"loss": index}, "b": {"loss": -index}}
        self.held[name].add_evaluation(TICKET, Evaluation(f"box{index}:1", 1, scalars))

    async def forward_evaluations(self, name, listed_names=NAMES):
        forwarder = EvaluationForwarder(name, "site", self.held[name], ssl.create_default_context())
        forwarder._send_request = self._send_request
        await forwarder.forward_evaluations(
            [SimpleNamespace(name=x, bulk_address=x, min_sum_size=2) for x in listed_names]
        )

    async def _send_request(self, address, request):
        if address in self.unreachable_names:
            return False
        if request.evaluations:
            self.held[address].add_to_pool(TICKET, request.task, request.evaluations)
        return not (request.evaluations and self.are_replies_lost)

    def count_evaluations(self):
        """Return each worker's count, in which an evaluation has one part for each task."""
        pools = (self.held[name].list_pools() for name in NAMES)
        return [sum(len(pool.evaluations) for pool in items) for items in pools]


@pytest.mark.parametrize("is_listed", [False, True], ids=["restarting", "unreachable"])
async def test_evaluations_follow_the_first_worker_whenever_it_returns(is_listed):
    site = Site()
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
    scalars = {x.task: x.evaluations["box1"].scalars for x in site.held[FIRST].list_pools()}
    assert scalars == {"a": {"a": {"loss": 1}}, "b": {"b": {"loss": -1}}}


async def test_evaluation_without_a_reply_is_in_only_one_pool():
    site = Site()
    site.are_replies_lost = True
    for index in range(MAX_BATCH_SIZE + 1):
        site.add_evaluation(THIRD, index)

    await site.forward_evaluations(THIRD)

    assert site.count_evaluations() == [2 * (MAX_BATCH_SIZE + 1), 0, 0]


def test_evaluations_of_a_task_outside_the_ticket_are_refused():
    with pytest.raises(LomaraError, match="task='c' is not a task of lease box0:1"):
        HeldEvaluations(2, pytest.fail).add_to_pool(TICKET, "c", [Evaluation("box0:1", 1, {})])

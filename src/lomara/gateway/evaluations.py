"""Collecting the evaluations of a site with min_sum_size on one of its gateways' workers."""

import logging
import ssl
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import zip_longest

from msgspec.structs import replace

from lomara.aggregator.tickets import Ticket
from lomara.gateway.privacy import pool_evaluations
from lomara.gateway.saved_evaluations import SavedPool
from lomara.protocol.box import Evaluation
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import get_pool_id, get_task_key
from lomara.protocol.link import DueEvaluations, EvaluationsPooled, Report, WorkerInfo
from lomara.protocol.placement import rank_workers
from lomara.protocol.values import parse_lease_id
from lomara.transport.messages import PutEvaluation, Stored
from lomara.transport.pool import ConnectionPool, expect_reply

logger = logging.getLogger(__name__)

PEER_TIMEOUT_SECONDS = 3.0  # Real seconds.
# A pool can wait indefinitely for further boxes, so only their number is bounded.
MAX_POOL_COUNT = 4096


@dataclass
class _Pool:
    task: str
    ticket: Ticket  # Of the latest evaluation.
    evaluations: dict[str, Evaluation] = field(default_factory=dict)  # By box.


class HeldEvaluations:
    """Reports an evaluation at most once: when it is due, pooled with min_sum_size boxes."""

    def __init__(self, min_sum_size: int, send_report: Callable[[Report], None]) -> None:
        self._min_sum_size = min_sum_size
        self._send_report = send_report
        self._pools: dict[str, _Pool] = {}  # Least recently used first.
        self._due: dict[str, DueEvaluations] = {}

    def add_evaluation(self, ticket: Ticket, evaluation: Evaluation) -> None:
        for task, task_id in zip_longest(ticket.tasks, ticket.task_ids, fillvalue=""):
            task_key = get_task_key(task, task_id)
            pool_id = get_pool_id(ticket.site, task_key, ticket.base_version, ticket.lease)
            part = replace(evaluation, scalars={task: evaluation.scalars.get(task, {})})
            if evaluation.member_sample_counts:
                part.member_sample_counts = {task: evaluation.get_sample_count(task)}
            self._add_to_pool(pool_id, task, ticket, part)

    def _add_to_pool(self, pool_id: str, task: str, ticket: Ticket, evaluation: Evaluation) -> None:
        pool = self._pools[pool_id] = self._pools.pop(pool_id, _Pool(task, ticket))
        pool.ticket = ticket
        pool.evaluations[parse_lease_id(ticket.lease)[0]] = evaluation
        if len(self._pools) > MAX_POOL_COUNT:
            del self._pools[next(iter(self._pools))]
        if pool_id in self._due:
            self._report_pool(self._due[pool_id])

    def list_pools(self) -> list[SavedPool]:
        pools = self._pools.items()
        return [SavedPool(key, x.task, x.ticket.text, x.evaluations) for key, x in pools]

    def restore_pool(self, saved: SavedPool, ticket: Ticket) -> None:
        pool = self._pools.setdefault(saved.pool_id, _Pool(saved.task, ticket))
        pool.evaluations |= saved.evaluations

    def set_due_evaluations(self, due: Sequence[DueEvaluations]) -> None:
        self._due = {item.pool_id: item for item in due}
        for item in due:
            self._report_pool(item)

    def _report_pool(self, due: DueEvaluations) -> None:
        if (pool := self._pools.get(due.pool_id)) is None:
            return
        box_names = pool.evaluations.keys() & due.boxes
        if len(box_names) < self._min_sum_size or not box_names.issuperset(due.required_boxes):
            return
        evaluations, ticket = list(map(pool.evaluations.pop, sorted(box_names))), pool.ticket
        if not pool.evaluations:
            del self._pools[due.pool_id]
        counts = ticket.max_sample_counts or (ticket.max_sample_count,) * len(ticket.tasks)
        limits = {pool.task: counts[ticket.tasks.index(pool.task)]}
        pooled = pool_evaluations(evaluations, limits, ticket.scalars, self._min_sum_size)
        self._send_report(EvaluationsPooled(due.pool_id, pooled))


class EvaluationForwarder:
    """A box sends its evaluation to whichever worker it is connected to."""

    def __init__(self, worker_name: str, min_sum_size: int, ssl_context: ssl.SSLContext) -> None:
        self._worker_name = worker_name
        self._min_sum_size = min_sum_size
        self._pool = ConnectionPool(
            ssl_context, timeout_seconds=PEER_TIMEOUT_SECONDS, max_idle_count=8
        )

    def close(self) -> None:
        self._pool.close()

    async def forward_evaluation(
        self, workers: Sequence[WorkerInfo], ticket: Ticket, evaluation: Evaluation
    ) -> bool:
        """Send it to the site's first worker that answers. Return False if that is this one.

        Two pools with one evaluation could reveal it, so only an empty request is ever repeated.
        """
        addresses = {
            x.name: x.bulk_address for x in workers if x.min_sum_size >= self._min_sum_size
        }
        for name in rank_workers(ticket.site, addresses):
            if name == self._worker_name:
                break
            if await self._send_request(addresses[name], PutEvaluation(ticket.text, None)):
                await self._send_request(addresses[name], PutEvaluation(ticket.text, evaluation))
                return True
        return False

    async def _send_request(self, address: str, request: PutEvaluation) -> bool:
        try:
            connection, reply = await self._pool.send_request(address, request)
            with self._pool.use(connection):
                expect_reply(reply, Stored)
        except (OSError, LomaraError) as error:
            logger.warning("cannot forward an evaluation to %s: %r", address, error)
            return False
        return True

"""A gateway's evaluations under min_sum_size, which leave the site only as means.

A worker keeps the results of its own boxes, and only in memory: a box sends each one once, so a
restarted worker has none that it could put into a second mean. The leader leases lost ones again.
"""

import logging
import ssl
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

from lomara.gateway.privacy import compute_sum_id, pool_evaluations
from lomara.protocol.box import Evaluation
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import split_gateway_address
from lomara.protocol.link import EvaluationsPooled, PoolEvaluations, Report
from lomara.protocol.values import parse_lease_id
from lomara.transport.messages import EvaluationsTaken, TakeEvaluations
from lomara.transport.pool import ConnectionPool, expect_reply

logger = logging.getLogger(__name__)

PEER_TIMEOUT_SECONDS = 3.0  # Real seconds.
MAX_HELD_COUNT = 50_000  # Beyond it, the oldest is dropped.
MAX_HELD_VALUE_COUNT = 8_000_000  # Likewise, for the values of their arrays.
MAX_REQUEST_SIZE = 128  # Evaluations in one reply of another worker, whose header is limited.


@dataclass(slots=True)
class _Entry:
    evaluation: Evaluation
    mean_id: str | None = None  # The only mean that it may enter, once one has taken it.


def _count_values(evaluation: Evaluation) -> int:
    return sum(map(len, (evaluation.arrays or {}).values()))


class HeldEvaluations:
    """Gives each evaluation to one mean only, however often that mean asks."""

    def __init__(self, min_sum_size: int) -> None:
        self.min_sum_size = min_sum_size
        self._entries: OrderedDict[str, _Entry] = OrderedDict()  # By lease ID.
        self._value_count = 0

    def add_evaluation(self, evaluation: Evaluation) -> None:
        if evaluation.lease not in self._entries:
            self._entries[evaluation.lease] = _Entry(evaluation)
            self._value_count += _count_values(evaluation)
        while len(self._entries) > MAX_HELD_COUNT or self._value_count > MAX_HELD_VALUE_COUNT:
            self._value_count -= _count_values(self._entries.popitem(last=False)[1].evaluation)

    def take_evaluations(self, request: TakeEvaluations) -> list[Evaluation]:
        if request.min_sum_size < self.min_sum_size:
            raise LomaraError(
                "forbidden",
                f"the mean has min_sum_size={request.min_sum_size}; "
                f"expected at least {self.min_sum_size}",
            )
        entries = []
        for lease_id in request.leases:
            if (entry := self._entries.get(lease_id)) is None:
                raise LomaraError("not_found", f"the evaluation of lease {lease_id} is not held")
            if entry.mean_id not in (None, request.mean_id):
                raise LomaraError("conflict", f"the evaluation of {lease_id} is in another mean")
            entries.append(entry)
        for entry in entries:
            entry.mean_id = request.mean_id
        return [entry.evaluation for entry in entries]


class MeanReporter:
    """Executes the leader's PoolEvaluations orders. The leader repeats one that fails."""

    def __init__(
        self,
        bulk_address: str,
        held: HeldEvaluations,
        ssl_context: ssl.SSLContext | None,
        send_report: Callable[[Report], None],
    ) -> None:
        self._bulk_address = bulk_address
        self._held = held
        self._send_report = send_report
        self._connections = ConnectionPool(
            ssl_context, timeout_seconds=PEER_TIMEOUT_SECONDS, max_idle_count=8
        )

    def close(self) -> None:
        self._connections.close()

    async def report_mean(self, order: PoolEvaluations) -> None:
        min_sum_size = max(order.min_sum_size, self._held.min_sum_size)
        try:
            evaluations = await self._collect_evaluations(order, min_sum_size)
        except (OSError, LomaraError) as error:
            logger.warning("cannot collect the evaluations of task %s: %r", order.task, error)
            return
        pooled = pool_evaluations(
            evaluations, order.max_sample_count, order.scalars, min_sum_size, order.arrays
        )
        self._send_report(EvaluationsPooled(order.task, order.version, pooled))

    async def _collect_evaluations(
        self, order: PoolEvaluations, min_sum_size: int
    ) -> list[Evaluation]:
        lease_ids = [lease_id for group in order.leases.values() for lease_id in group]
        box_count = len({parse_lease_id(lease_id)[0] for lease_id in lease_ids})
        if box_count < max(min_sum_size, len(lease_ids)):
            raise LomaraError(
                "forbidden",
                f"the mean has {len(lease_ids)} leases of {box_count} boxes; expected one lease "
                f"of each of at least {min_sum_size=} boxes",
            )
        mean_id, evaluations = compute_sum_id(lease_ids), []
        batch_size = 1 if order.arrays else MAX_REQUEST_SIZE
        for address, group in order.leases.items():
            for start in range(0, len(group), batch_size):
                batch = group[start : start + batch_size]
                request = TakeEvaluations(mean_id, min_sum_size, batch)
                evaluations += await self._take_evaluations(address, request)
        return evaluations

    async def _take_evaluations(self, address: str, request: TakeEvaluations) -> list[Evaluation]:
        if address == self._bulk_address:
            return self._held.take_evaluations(request)
        if split_gateway_address(address)[0] != split_gateway_address(self._bulk_address)[0]:
            raise LomaraError("forbidden", f"{address=} is not a gateway of this site")
        connection, reply = await self._connections.send_request(address, request)
        with self._connections.use(connection):
            return expect_reply(reply, EvaluationsTaken).evaluations

"""A gateway's evaluations under min_sum_size, which leave the site only as means.

A worker keeps the results of its own boxes, and only in memory: a box sends each one once, so a
restarted worker has none that it could put into a second mean. The leader leases lost ones again.
"""

import logging
import ssl
import time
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
MAX_HELD_COUNT = 50_000
MAX_HELD_VALUE_COUNT = 8_000_000  # Of their arrays.
# Real seconds. The leader repeats the order of a mean every 2 s, for 30 s of cluster time.
TAKEN_RETENTION_SECONDS = 300.0
WAITING_RETENTION_SECONDS = 86_400.0  # No order tells a gateway that a version needs no mean.
MAX_REQUEST_SIZE = 128  # Evaluations in one reply of another worker, whose header is limited.


@dataclass(slots=True)
class _Entry:
    evaluation: Evaluation
    expiry_time: float
    mean_id: str | None = None  # The only mean that it may enter, once one has taken it.


def _count_values(evaluation: Evaluation) -> int:
    return sum(map(len, (evaluation.arrays or {}).values()))


class HeldEvaluations:
    """Gives each evaluation to one mean only, however often that mean asks."""

    def __init__(self, min_sum_size: int) -> None:
        self.min_sum_size = min_sum_size
        self._entries: dict[str, _Entry] = {}  # By lease ID.
        # Each entry is also in one of these queues, which are in the order of expiry.
        self._taken: OrderedDict[str, _Entry] = OrderedDict()
        self._waiting: dict[str, OrderedDict[str, _Entry]] = {}  # By box.
        self._value_count = 0

    def add_evaluation(self, evaluation: Evaluation) -> None:
        """At a limit, drop the oldest taken one, or else that of the box with the most."""
        if (lease_id := evaluation.lease) not in self._entries:
            entry = _Entry(evaluation, time.monotonic() + WAITING_RETENTION_SECONDS)
            queue = self._waiting.setdefault(parse_lease_id(lease_id)[0], OrderedDict())
            self._entries[lease_id] = queue[lease_id] = entry
            self._value_count += _count_values(evaluation)
        while len(self._entries) > MAX_HELD_COUNT or self._value_count > MAX_HELD_VALUE_COUNT:
            queue = self._taken or max(self._waiting.values(), key=len)
            self._delete_entry(next(iter(queue)))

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
            self._dequeue_entry(entry.evaluation.lease)
            entry.mean_id = request.mean_id
            entry.expiry_time = time.monotonic() + TAKEN_RETENTION_SECONDS
            self._taken[entry.evaluation.lease] = entry
        return [entry.evaluation for entry in entries]

    def forget_expired(self) -> None:
        now = time.monotonic()
        for queue in (self._taken, *self._waiting.values()):
            while queue and queue[lease_id := next(iter(queue))].expiry_time < now:
                self._delete_entry(lease_id)

    def _delete_entry(self, lease_id: str) -> None:
        self._dequeue_entry(lease_id)
        self._value_count -= _count_values(self._entries.pop(lease_id).evaluation)

    def _dequeue_entry(self, lease_id: str) -> None:
        if self._taken.pop(lease_id, None) is None:
            box = parse_lease_id(lease_id)[0]
            del self._waiting[box][lease_id]
            if not self._waiting[box]:
                del self._waiting[box]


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

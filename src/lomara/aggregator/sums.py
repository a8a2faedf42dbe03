"""Summing validated updates, storing the sums, and turning verdicts into answers."""

import asyncio
import logging
import time
from typing import NamedTuple

from lomara.aggregation import Term, accumulate, get_sum_layout
from lomara.aggregator.commit import MAX_BATCH_SIZE, Batch, SumCommitter
from lomara.aggregator.context import SUM_MEMORY_SHARE, THREADS_PER_OPERATION, WorkerContext
from lomara.aggregator.forecast import ArrivalForecast
from lomara.aggregator.tickets import SumKey, Ticket
from lomara.protocol.box import Receipt, Rejection
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import SumVerdict, Update
from lomara.protocol.tensors import Layout
from lomara.protocol.values import Blob
from lomara.storage.buffers import ByteLimiter

logger = logging.getLogger(__name__)

# Real seconds between decisions on waiting updates, when nothing else prompts one.
_POLL_SECONDS = 0.02
# Real seconds past its lease's deadline for which an update that cannot be stored is kept.
_STORE_GRACE_SECONDS = 60.0


class _Member(NamedTuple):
    ticket: Ticket
    layout: Layout
    data: memoryview
    answer: asyncio.Future[Receipt | Rejection | None]


class SumWriter:
    """Performs the I/O that a SumCommitter decides."""

    def __init__(self, context: WorkerContext, forecast: ArrivalForecast) -> None:
        self._context = context
        self._forecast = forecast
        group_commit = context.config.cluster.group_commit
        self._committer: SumCommitter[SumKey] = SumCommitter(MAX_BATCH_SIZE if group_commit else 1)
        self._members: dict[str, _Member] = {}  # By lease ID.
        self._limiter = ByteLimiter(context.get_memory_share(SUM_MEMORY_SHARE))
        self._timer: asyncio.TimerHandle | None = None

    async def commit_update(
        self, ticket: Ticket, layout: Layout, data: memoryview, update: Update
    ) -> Receipt | Rejection | None:
        """Return the answer, or None if the update could not be stored. `data` is then unused."""
        answer = asyncio.get_running_loop().create_future()
        self._members[ticket.lease] = _Member(ticket, layout, data, answer)
        cluster_time = self._context.link.get_cluster_time()
        flush_time = time.monotonic() + self._forecast.get_wait_seconds(ticket, cluster_time)
        self._committer.add_update(ticket.sum_key, update, flush_time)
        self._start_batches()
        return await self._members[ticket.lease].answer

    def apply_verdict(self, verdict: SumVerdict) -> None:
        statistics = self._context.statistics
        for answer in self._committer.apply_verdict(verdict, time.monotonic()):
            if isinstance(answer, Receipt):
                statistics.acknowledged_count += 1
                statistics.acknowledged_bytes += len(self._members[answer.lease].data)
            self._finish_update(answer.lease, answer)
        self._start_batches()

    def withdraw_update(self, lease_id: str) -> None:
        """Keep a waiting update out of every sum, which its presence would get refused."""
        member = self._members.get(lease_id)
        if member and self._committer.withdraw_update(member.ticket.sum_key, lease_id):
            self._finish_update(lease_id, None)

    def repeat_reports(self) -> None:
        for report in self._committer.list_unanswered_reports():
            self._context.link.send_report(report)

    def _finish_update(self, lease_id: str, answer: Receipt | Rejection | None) -> None:
        future = self._members.pop(lease_id).answer
        if not future.cancelled():
            future.set_result(answer)

    def _start_batches(self) -> None:
        now = time.monotonic()
        for batch in self._committer.take_batches(
            now, lambda key, flush_time: self._forecast.is_update_expected(key, now, flush_time)
        ):
            self._context.tasks.start(self._commit_batch(batch))
        if self._committer.has_waiting_updates and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(_POLL_SECONDS, self._poll)

    def _poll(self) -> None:
        self._timer = None
        self._start_batches()

    async def _commit_batch(self, batch: Batch[SumKey]) -> None:
        context = self._context
        try:
            blob = await self._store_sum(batch)
        except Exception as error:  # Whatever the cause, the updates must return to the queue.
            is_expected = isinstance(error, LomaraError)
            logger.warning("cannot store a sum: %s", error, exc_info=not is_expected)
            self._committer.record_failure(batch, time.monotonic())
            min_deadline = context.link.get_cluster_time()
            min_deadline -= _STORE_GRACE_SECONDS * context.time_scale
            for update in batch.updates:
                if self._members[update.lease].ticket.deadline < min_deadline:
                    self.withdraw_update(update.lease)
        else:
            context.statistics.sum_count += 1
            context.link.send_report(self._committer.record_stored(batch, blob))
        self._start_batches()

    async def _store_sum(self, batch: Batch[SumKey]) -> Blob:
        context = self._context
        context.link.check_quorum()
        ticket, layout, _, _ = self._members[batch.updates[0].lease]
        terms = [Term(self._members[item.lease].data, item.weight) for item in batch.updates]
        size = get_sum_layout(layout).size
        async with self._limiter.reserve(size):
            total = context.buffers.allocate(size)
            await context.compute_threads.run(
                accumulate, total, layout, terms, thread_count=THREADS_PER_OPERATION
            )
            return await context.blobs.store(total, context.link.get_cluster_time(), ticket.job)

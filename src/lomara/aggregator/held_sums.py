"""Holding a short round's sum in memory, so that one commit can publish it without its copies.

See journal/one-commit-rounds.md.
"""

import asyncio
import contextlib

from lomara.aggregator.commit import Batch, SumCommitter
from lomara.aggregator.context import WorkerContext
from lomara.aggregator.flush import FlushRule
from lomara.aggregator.preparation import is_short_round
from lomara.aggregator.sums import ReplicatedSumStore, SumWriter
from lomara.aggregator.tickets import SumKey, Ticket
from lomara.protocol.link import SumHeld, SumOrigin, SumStored, SumVerdict
from lomara.storage.node_blobs import describe_blob

MAX_HELD_SUM_BYTES = 16 * 10**6
# Real time. A sum is held for about as long as a busy reducer takes to publish it.
MIN_HOLD_SECONDS = 0.1
HOLD_BYTES_PER_SECOND = 40e6
MIN_SPARE_SECONDS = 1.5  # Before a lease's deadline, for the longest hold and the store after it.
# A hold of at least _MIN_ALIGNED_HOLD_SECONDS ends at a multiple of this. Sums that are stored
# together share wake-ups, a warm CPU cache and the leader's append.
_FLUSH_INTERVAL_SECONDS = 0.5
_MIN_ALIGNED_HOLD_SECONDS = 4 * _FLUSH_INTERVAL_SECONDS


class HoldingSumWriter(SumWriter):
    """Stores a held sum unless its verdict arrives first, so a lost message costs only the hold."""

    def __init__(
        self, context: WorkerContext, committer: SumCommitter[SumKey], memory_bytes: int
    ) -> None:
        self._worker_context = context
        self._replicated_store = ReplicatedSumStore(context)
        rule = FlushRule(context.cluster_clock)
        super().__init__(context, rule, self._replicated_store, committer, memory_bytes)
        # By blob ID: the end of each hold, and the verdicts that have ended one.
        self._hold_ends: dict[str, asyncio.Event] = {}
        self._early_verdicts: dict[str, SumVerdict] = {}

    def set_draining(self, is_draining: bool) -> None:
        """The start of a drain stores the updates that are waiting."""
        was_draining, self._rule.is_draining = self._rule.is_draining, is_draining
        if is_draining and not was_draining:
            for key in self._committer.list_keys():
                self._committer.advance_flush_time(key, 0.0)
                self._start_batches(key)

    def _compute_flush_time(self, real_hold_seconds: float) -> float:
        flush_time = super()._compute_flush_time(real_hold_seconds)
        if real_hold_seconds < _MIN_ALIGNED_HOLD_SECONDS:
            return flush_time
        return flush_time - flush_time % _FLUSH_INTERVAL_SECONDS

    def release_sum(self, blob_id: str) -> None:
        if hold_end := self._hold_ends.get(blob_id):
            hold_end.set()

    def apply_verdict(self, verdict: SumVerdict) -> None:
        """If a held sum is being stored by now, its SumStored gets the same verdict again."""
        if verdict.blob_id in self._hold_ends:
            self._early_verdicts[verdict.blob_id] = verdict
            self.release_sum(verdict.blob_id)
        else:
            super().apply_verdict(verdict)

    def _report_sum(self, report: SumStored) -> None:
        if verdict := self._early_verdicts.pop(report.blob.id, None):
            super().apply_verdict(verdict)
        else:
            super()._report_sum(report)

    def _can_hold(self, tickets: list[Ticket], size: int) -> bool:
        """A round with a due time does not end with its last update."""
        context, ticket = self._worker_context, tickets[0]
        spare_seconds = min(item.deadline for item in tickets) - context.link.get_cluster_time()
        return (
            size <= MAX_HELD_SUM_BYTES
            and not (ticket.due_time or context.link.is_paced or context.is_stopping)
            and context.cluster_clock.to_real_seconds(spare_seconds) > MIN_SPARE_SECONDS
            and is_short_round(context, ticket.model)
        )

    async def _store_total(self, batch: Batch[SumKey], total: memoryview) -> SumStored:
        context = self._worker_context
        tickets = [self._members[update.lease].ticket for update in batch.updates]
        if not self._can_hold(tickets, len(total)):
            return await super()._store_total(batch, total)
        blob = await describe_blob(total, context.link.get_cluster_time())
        origin = SumOrigin(tickets[0].model.id, tickets[0].task_ids)
        report = SumStored(blob, batch.updates, origin)
        context.memory_cache.add(blob.id, total)  # The reducer fetches it from there.
        with self._committer.hold_batch(batch):
            self._start_batches(batch.key)
            await self._hold_sum(report)
        if blob.id in self._early_verdicts:
            return report
        return await self._replicated_store.store_sum(total, tickets, batch.updates, blob)

    async def _hold_sum(self, report: SumStored) -> None:
        blob = report.blob
        hold_end = self._hold_ends[blob.id] = asyncio.Event()
        self._context.link.send_report(SumHeld(report))
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(MIN_HOLD_SECONDS + blob.size / HOLD_BYTES_PER_SECOND):
                    await hold_end.wait()
        finally:
            del self._hold_ends[blob.id]

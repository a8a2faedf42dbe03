"""Summing validated updates, storing the sums, and turning verdicts into answers."""

import asyncio
import logging
import time
from typing import NamedTuple, Protocol

from lomara.aggregation import (
    Term,
    accumulate_checked_term,
    accumulate_terms_in_steps,
    get_sum_layout,
)
from lomara.aggregator.commit import MAX_BATCH_SIZE, Batch, SumCommitter
from lomara.aggregator.context import SUM_MEMORY_SHARE, WorkerContext
from lomara.aggregator.flush import FlushRule
from lomara.aggregator.tickets import SumKey, Ticket
from lomara.protocol.box import Receipt, Rejection
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import SumOrigin, SumVerdict, Update
from lomara.protocol.placement import is_merger_sole_adder
from lomara.protocol.tensors import Layout
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import ByteLimiter, StepRunner
from lomara.storage.spool import Slot

logger = logging.getLogger(__name__)

# Real seconds past its lease's deadline for which an update that cannot be stored is kept.
_STORE_GRACE_SECONDS = 60.0
_TIMER_RESOLUTION_SECONDS = 0.002


class _Member(NamedTuple):
    ticket: Ticket
    layout: Layout
    slot: Slot
    digest: str
    answer: asyncio.Future[Receipt | Rejection | None]


class _LostUpdateError(LomaraError):
    def __init__(self, lease_id: str) -> None:
        super().__init__("corrupt", f"the spool file of lease {lease_id} is lost or damaged")
        self.lease_id = lease_id


class SumStore(Protocol):
    async def store_sum(self, total: memoryview, ticket: Ticket, updates: list[Update]) -> Blob:
        """Return once the sum of `updates` is fsynced on f+1 nodes, or raise LomaraError.

        `ticket` is that of one of the updates. The SumWriter then reports the blob to the leader.
        """


class ReplicatedSumStore:
    """Stores a sum from a worker of the cluster's own nodes."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context

    async def store_sum(self, total: memoryview, ticket: Ticket, updates: list[Update]) -> Blob:
        context = self._context
        # The job's name places the second copy on its merger, and the lease ID spreads them.
        key = ticket.job if is_merger_sole_adder(context.directory.workers) else ticket.lease
        return await context.blobs.store(total, context.link.get_cluster_time(), key)


class SumWriter:
    """Performs the I/O that a SumCommitter decides, at the times that a FlushRule gives."""

    def __init__(self, context: WorkerContext, rule: FlushRule, store: SumStore) -> None:
        self._context = context
        self._rule = rule
        self._store = store
        group_commit = context.config.cluster.group_commit
        self._committer: SumCommitter[SumKey] = SumCommitter(MAX_BATCH_SIZE if group_commit else 1)
        self._members: dict[str, _Member] = {}  # By lease ID.
        self._limiter = ByteLimiter(context.get_memory_share(SUM_MEMORY_SHARE))
        self._steps = StepRunner()
        self._timers: dict[SumKey, tuple[float, asyncio.TimerHandle]] = {}  # With their times.

    def expect_update(self, ticket: Ticket) -> None:
        """Make the lease's batch wait for its update, because one of its transfers has started."""
        if ticket.lease not in self._members:
            self._rule.expect_update(ticket)

    def forget_expired_leases(self) -> None:
        self._rule.forget_expired(self._context.link.get_cluster_time())

    async def commit_update(
        self, ticket: Ticket, layout: Layout, slot: Slot, digest: str, update: Update
    ) -> Receipt | Rejection | None:
        """Return the answer, or None if the update could not be stored. The slot is then free."""
        answer = asyncio.get_running_loop().create_future()
        self._members[ticket.lease] = _Member(ticket, layout, slot, digest, answer)
        context, key = self._context, ticket.sum_key
        self._rule.forget_update(ticket.lease)
        hold_seconds = self._rule.get_hold_seconds(
            ticket, context.link.get_cluster_time(), self._committer.count_waiting_updates(key)
        )
        flush_time = time.monotonic() + hold_seconds / context.time_scale
        self._committer.add_update(key, update, flush_time)
        self._start_batches(key)
        return await self._members[ticket.lease].answer

    def apply_verdict(self, verdict: SumVerdict) -> None:
        statistics, key = self._context.statistics, self._committer.get_key(verdict.blob_id)
        for answer in self._committer.apply_verdict(verdict, time.monotonic()):
            if isinstance(answer, Receipt):
                statistics.acknowledged_count += 1
                statistics.acknowledged_bytes += self._members[answer.lease].slot.size
            self._finish_update(answer.lease, answer)
        if key is not None:
            self._start_batches(key)

    def withdraw_update(self, lease_id: str) -> None:
        """Keep an update out of every sum, which its presence would get refused."""
        if key := self._rule.forget_update(lease_id):
            self._start_batches(key)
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

    def _start_batches(self, key: SumKey) -> None:
        now = time.monotonic()
        for batch in self._committer.take_batches(key, now, self._rule.is_full(key)):
            self._context.tasks.start(self._commit_batch(batch))
        flush_time = self._committer.get_flush_time(key)
        if key in self._timers and self._timers[key][0] != flush_time:
            self._timers.pop(key)[1].cancel()
        # Updates that still wait after their flush time continue when the sum before them ends.
        if key not in self._timers and flush_time is not None and flush_time > now:
            delay = flush_time - now + _TIMER_RESOLUTION_SECONDS
            timer = asyncio.get_running_loop().call_later(delay, self._expire_timer, key)
            self._timers[key] = (flush_time, timer)

    def _expire_timer(self, key: SumKey) -> None:
        del self._timers[key]
        self._start_batches(key)

    async def _commit_batch(self, batch: Batch[SumKey]) -> None:
        context = self._context
        try:
            blob = await self._store_sum(batch)
        except Exception as error:  # Whatever the cause, the updates must return to the queue.
            is_expected = isinstance(error, LomaraError)
            logger.warning("cannot store a sum: %s", error, exc_info=not is_expected)
            self._committer.record_failure(batch, time.monotonic())
            if isinstance(error, _LostUpdateError):
                self.withdraw_update(error.lease_id)
            min_deadline = context.link.get_cluster_time()
            min_deadline -= _STORE_GRACE_SECONDS * context.time_scale
            for update in batch.updates:
                member = self._members.get(update.lease)
                if member and member.ticket.deadline < min_deadline:
                    self.withdraw_update(update.lease)
        else:
            context.statistics.sum_count += 1
            ticket = self._members[batch.updates[0].lease].ticket
            origin = SumOrigin(ticket.model.id, ticket.task_ids)
            context.link.send_report(self._committer.record_stored(batch, blob, origin))
        self._start_batches(batch.key)

    async def _store_sum(self, batch: Batch[SumKey]) -> Blob:
        context = self._context
        context.link.check_quorum()
        members = [(self._members[update.lease], update.weight) for update in batch.updates]
        first = members[0][0]
        size = get_sum_layout(first.layout).size
        async with self._limiter.reserve(size, context.load.measure_commit_wait):
            total = context.buffers.allocate(size)
            await self._compute_sum(total, members)
            return await self._store.store_sum(total, first.ticket, batch.updates)

    async def _compute_sum(self, total: memoryview, members: list[tuple[_Member, float]]) -> None:
        """Add the updates in memory in one pass, and files one at a time to bound the memory."""
        terms = [
            Term(item.slot.map_data(), weight) for item, weight in members if not item.slot.is_file
        ]
        if add := bool(terms):
            await self._steps.run(accumulate_terms_in_steps(total, members[0][0].layout, terms))
        for member, weight in members:
            if member.slot.is_file:
                await self._add_file(total, member, weight, add)
                add = True

    async def _add_file(self, total: memoryview, member: _Member, weight: float, add: bool) -> None:
        """A disk can change a file after its validation, so the digest is checked again."""
        try:
            term = Term(await self._context.compute_threads.run(member.slot.map_data), weight)
            await self._steps.run(
                accumulate_checked_term(total, member.layout, term, member.digest, add=add)
            )
        except (OSError, LomaraError):
            raise _LostUpdateError(member.ticket.lease) from None

"""Summing validated updates, storing the sums, and turning verdicts into answers."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Iterator, Sequence
from typing import NamedTuple, Protocol

from lomara.aggregation import (
    Term,
    accumulate_checked_term,
    accumulate_terms_in_steps,
    get_sum_layout,
)
from lomara.aggregation.quantized import InvalidStreamsError, StreamCheck
from lomara.aggregator.commit import RETRY_SECONDS, Batch, SumCommitter
from lomara.aggregator.context import IngestContext, WorkerContext
from lomara.aggregator.flush import FlushRule
from lomara.aggregator.tickets import SumKey, Ticket
from lomara.protocol.box import Receipt, Rejection
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import NormExcess
from lomara.protocol.link import SumOrigin, SumStored, SumVerdict, Update
from lomara.protocol.placement import is_reducer_sole_adder
from lomara.protocol.sum_members import SumMembers
from lomara.protocol.tensors import Layout
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import ByteLimiter, StepRunner
from lomara.storage.peers import get_transfer_timeout
from lomara.storage.spool import Slot
from lomara.transport.messages import SumProposal

logger = logging.getLogger(__name__)

_TIMER_RESOLUTION_SECONDS = 0.002
_DEFERRAL_SECONDS = 0.8
OVERDUE_CHECK_SECONDS = 3.0  # Real seconds.


class SpooledUpdate(NamedTuple):
    ticket: Ticket
    layout: Layout
    slot: Slot
    digest: str
    answer: asyncio.Future[Receipt | Rejection | None]


class UnusableUpdatesError(LomaraError):
    """These updates of a batch can be in no sum of this worker. The others can."""

    def __init__(self, lease_ids: list[str], message: str) -> None:
        super().__init__("unavailable", message)  # A gateway then tries another worker.
        self.lease_ids = lease_ids


@contextlib.contextmanager
def detect_damaged_file(member: SpooledUpdate) -> Iterator[None]:
    """A disk can change a file after its validation, so each reader checks the digest again."""
    try:
        yield
    except (OSError, LomaraError):
        lease_id = member.ticket.lease
        message = f"the spool file of lease {lease_id} is lost or damaged"
        raise UnusableUpdatesError([lease_id], message) from None


@contextlib.contextmanager
def _collect_errors(errors: dict[str, LomaraError]) -> Iterator[None]:
    try:
        yield
    except InvalidStreamsError as error:
        errors.update(error.errors)


def create_term(ticket: Ticket, update: Update, data: memoryview) -> Term:
    check = None
    if ticket.quantization:
        max_change = ticket.limits.compute_integer_limit(update.sample_count)
        check = StreamCheck(
            ticket.lease, ticket.quantization, update.exact_sample_count, max_change
        )
    return Term(data, update.weight, (), update.head_weights, check)


class SumDeferredError(Exception):
    """The updates of a batch must wait for others."""


class _SumOverdueError(LomaraError):
    """Training a sum's updates again is faster than storing it here."""


class SumStore(Protocol):
    async def store_sum(
        self, total: memoryview, tickets: Sequence[Ticket], updates: list[Update]
    ) -> SumStored:
        """Return the leader's report once the sum is fsynced on f+1 nodes, or raise LomaraError."""


class ReplicatedSumStore:
    """Stores a sum from a worker of the cluster's own nodes."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context

    async def store_sum(
        self,
        total: memoryview,
        tickets: Sequence[Ticket],
        updates: list[Update],
        held_blob: Blob | None = None,
    ) -> SumStored:
        """held_blob names a sum that the leader already knows."""
        context, ticket = self._context, tickets[0]
        # The job's name places the second copy on its reducer, and the lease ID spreads them.
        key = ticket.job if is_reducer_sole_adder(context.directory.workers) else ticket.lease
        # An attempt that began earlier may only have lacked the node that has returned since.
        was_replaceable = self._is_replaceable()
        try:
            blob = await self._store_blob(total, key, ticket.train_seconds, held_blob)
        except LomaraError as error:
            if isinstance(error, _SumOverdueError) or (was_replaceable and self._is_replaceable()):
                # Their boxes would wait here, while other workers could take their next updates.
                raise UnusableUpdatesError([x.lease for x in updates], error.message) from error
            raise
        return SumStored(blob, updates, SumOrigin(ticket.model.id, ticket.task_ids))

    def _is_replaceable(self) -> bool:
        directory = self._context.directory
        return self._context.node in directory.excluded_nodes and directory.has_alternative_node

    async def _store_blob(
        self, total: memoryview, key: str, train_seconds: float, held_blob: Blob | None
    ) -> Blob:
        """An excluded worker abandons a sum that takes longer than training its updates again.

        It needs a node on which that size was not overdue, so sums complete if every link is slow.
        """
        context, size, seconds = self._context, len(total), 0.0
        max_seconds = get_transfer_timeout(size)
        now = context.link.get_cluster_time()
        store = asyncio.create_task(context.blobs.store(total, now, key, blob=held_blob))
        try:
            while not (await asyncio.wait([store], timeout=OVERDUE_CHECK_SECONDS))[0]:
                seconds += OVERDUE_CHECK_SECONDS
                if seconds > max_seconds:
                    context.overdue_sum_sizes.add(size)
                if (
                    context.overdue_sum_sizes
                    and self._is_replaceable()
                    and size not in context.directory.overdue_sum_sizes
                    and seconds > context.cluster_clock.to_real_seconds(train_seconds)
                ):
                    message = f"node {context.node} did not store {size} bytes in {seconds:g} s"
                    raise _SumOverdueError("unavailable", message)
        finally:
            if store.cancel():
                await asyncio.wait([store])
        return store.result()


class SumWriter:
    """Performs the I/O that a SumCommitter decides, at the times that a FlushRule gives."""

    # False: the chunks of a `quantized` update are checked while it is added, in one decoding.
    needs_valid_chunks = False

    def __init__(
        self,
        context: IngestContext,
        rule: FlushRule,
        store: SumStore,
        committer: SumCommitter[SumKey],
        memory_bytes: int,
    ) -> None:
        """memory_bytes bounds the sums that are being stored."""
        self._context = context
        self._rule = rule
        self._store = store
        self._committer = committer
        self._members: dict[str, SpooledUpdate] = {}  # By lease ID.
        self._limiter = ByteLimiter(memory_bytes)
        self._steps = StepRunner()
        self._timers: dict[SumKey, tuple[float, asyncio.TimerHandle]] = {}  # With their times.
        self._is_stopped = False
        self._is_flushing = False

    def flush_updates(self) -> None:
        """From now on, no update waits for others."""
        self._is_flushing = True
        for key in self._committer.list_keys():
            self._start_batches(key)

    def stop_batches(self) -> None:
        """Call before the uploads are cancelled, which releases their slots."""
        self._is_stopped = True

    def expect_update(self, ticket: Ticket) -> None:
        """Make the lease's batch wait for its update, because one of its transfers has started."""
        if ticket.lease not in self._members:
            self._rule.expect_update(ticket, self._context.link.get_cluster_time())

    def cancel_expected_update(self, lease_id: str) -> None:
        """The lease has ended without an upload, so its batch stops waiting for it."""
        if key := self._rule.forget_update(lease_id):
            self._start_batches(key)

    def list_comparable_leases(self, ticket: Ticket, excess: NormExcess) -> tuple[str, ...]:
        """Return UpdateRejected.comparable_leases. Only a gateway with min_sum_size has any."""
        return ()

    def check_ticket(self, ticket: Ticket) -> None:
        """Raise LomaraError if no sum of this worker may have an update with these terms."""

    async def poll_sum(self, ticket: Ticket, sums: list[SumMembers]) -> SumProposal:
        raise LomaraError("invalid", "only a gateway proposes sums")

    def forget_expired_leases(self) -> None:
        self._rule.forget_expired(self._context.link.get_cluster_time())

    async def commit_update(
        self,
        ticket: Ticket,
        layout: Layout,
        slot: Slot,
        digest: str,
        update: Update,
        confirms_sum: bool = False,
        is_dithered: bool = False,
    ) -> Receipt | Rejection | None:
        """Return the answer, or None if the update could not be stored. The slot is then free.

        Raises LomaraError if the chunks of a `quantized` update are invalid. confirms_sum and
        is_dithered are as in its Upload, and matter only to a gateway.
        """
        answer = asyncio.get_running_loop().create_future()
        self._members[ticket.lease] = SpooledUpdate(ticket, layout, slot, digest, answer)
        context, key = self._context, ticket.sum_key
        now, start_time = context.link.get_cluster_time(), self._rule.get_start_time(ticket.lease)
        self._rule.forget_update(ticket.lease)
        waiting_count = self._committer.count_waiting_updates(key)
        hold_seconds = self._rule.get_hold_seconds(ticket, now, waiting_count, start_time)
        flush_time = self._compute_flush_time(context.cluster_clock.to_real_seconds(hold_seconds))
        self._committer.add_update(key, update, flush_time)
        self._start_batches(key)
        return await self._members[ticket.lease].answer

    def _compute_flush_time(self, real_hold_seconds: float) -> float:
        return time.monotonic() + real_hold_seconds

    def apply_verdict(self, verdict: SumVerdict) -> None:
        statistics, key = self._context.statistics, self._committer.get_key(verdict.blob_id)
        for answer in self._committer.apply_verdict(verdict, time.monotonic()):
            if isinstance(answer, Receipt):
                statistics.acknowledged_count += 1
                statistics.acknowledged_bytes += self._members[answer.lease].slot.size
            self._finish_update(answer.lease, answer)
        if key is not None:
            self._start_batches(key)

    def withdraw_update(self, lease_id: str) -> bool:
        """Keep an update out of every sum, and return whether it was waiting for one."""
        self.cancel_expected_update(lease_id)
        member = self._members.get(lease_id)
        if not (member and self._committer.withdraw_update(member.ticket.sum_key, lease_id)):
            return False
        self._finish_update(lease_id, None)
        return True

    def repeat_reports(self) -> None:
        for report in self._committer.list_unanswered_reports():
            self._context.link.send_report(report)

    def _finish_update(self, lease_id: str, answer: Receipt | Rejection | None) -> None:
        future = self._members.pop(lease_id).answer
        if not future.cancelled():
            future.set_result(answer)

    def _start_batches(self, key: SumKey) -> None:
        if self._is_stopped:
            return
        now = time.monotonic()
        is_full = self._is_flushing or self._rule.is_full(key)
        for batch in self._committer.take_batches(key, now, is_full):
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
        while not context.link.has_quorum:
            await asyncio.sleep(RETRY_SECONDS)
        try:
            report = await self._store_extended_batch(batch)
        except SumDeferredError:
            self._committer.record_failure(batch, time.monotonic() + _DEFERRAL_SECONDS)
        except InvalidStreamsError as error:
            self._committer.record_failure(batch, time.monotonic())
            for lease_id, cause in error.errors.items():
                self._committer.withdraw_update(batch.key, lease_id)
                if not (answer := self._members.pop(lease_id).answer).cancelled():
                    answer.set_exception(cause)
        except Exception as error:  # Whatever the cause, the updates must return to the queue.
            is_expected = isinstance(error, LomaraError)
            logger.warning("cannot store a sum: %s", error, exc_info=not is_expected)
            self._committer.record_failure(batch, time.monotonic())
            if isinstance(error, UnusableUpdatesError):
                for lease_id in error.lease_ids:
                    self.withdraw_update(lease_id)
            now = context.link.get_cluster_time()
            for update in batch.updates:
                member = self._members.get(update.lease)
                if member and self._rule.is_abandoned(member.ticket, now):
                    self.withdraw_update(update.lease)
        else:
            context.statistics.sum_count += 1
            self._committer.record_stored(batch, report)
            self._report_sum(report)
        self._start_batches(batch.key)

    async def _store_extended_batch(self, batch: Batch[SumKey]) -> SumStored:
        """The batch grows while it waits for memory, and waits again if it then needs more."""
        ticket = self._members[batch.updates[0].lease].ticket
        while True:
            async with self._reserve_memory(size := self._measure_memory(batch), ticket):
                self._committer.extend_batch(batch)
                if self._measure_memory(batch) <= size:
                    return await self._store_sum(batch)

    def _measure_memory(self, batch: Batch[SumKey]) -> int:
        """Return an upper bound on the size of the result of _compute_sum."""
        return get_sum_layout(self._members[batch.updates[0].lease].layout).size

    def _report_sum(self, report: SumStored) -> None:
        self._context.link.send_report(report)

    def _reserve_memory(
        self, size: int, ticket: Ticket
    ) -> contextlib.AbstractAsyncContextManager[None]:
        return self._limiter.reserve(size, self._context.load.measure_commit_wait)

    async def _store_sum(self, batch: Batch[SumKey]) -> SumStored:
        return await self._store_total(batch, await self._compute_sum(batch))

    async def _store_total(self, batch: Batch[SumKey], total: memoryview) -> SumStored:
        tickets = [self._members[update.lease].ticket for update in batch.updates]
        return await self._store.store_sum(total, tickets, batch.updates)

    async def _compute_sum(self, batch: Batch[SumKey]) -> memoryview:
        """Add the updates in memory in one pass, and files one at a time to bound the memory."""
        members = [(self._members[update.lease], update) for update in batch.updates]
        total = self._context.buffers.allocate(get_sum_layout(members[0][0].layout).size)
        terms = [
            create_term(item.ticket, update, item.slot.map_data())
            for item, update in members
            if not item.slot.is_file
        ]
        errors: dict[str, LomaraError] = {}  # Of all members, so that one more attempt suffices.
        if add := bool(terms):
            with _collect_errors(errors):
                await self._steps.run(accumulate_terms_in_steps(total, members[0][0].layout, terms))
        for member, update in members:
            if member.slot.is_file:
                with _collect_errors(errors):
                    await self._add_file(total, member, update, add)
                add = True
        if errors:
            raise InvalidStreamsError(errors)
        return total

    async def _add_file(
        self, total: memoryview, member: SpooledUpdate, update: Update, add: bool
    ) -> None:
        with detect_damaged_file(member):
            data = await member.slot.load_data()
            term = create_term(member.ticket, update, data)
            await self._steps.run(
                accumulate_checked_term(total, member.layout, term, member.digest, add=add)
            )

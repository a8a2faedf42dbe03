"""A gateway's sums: held on disk, agreed on with the leader, and stored by the cluster."""

import asyncio
import contextlib
import logging
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from lomara.agent.site.egress import EgressLog
from lomara.aggregation.forwarding import get_forwarded_size
from lomara.aggregator.commit import Batch, SumCommitter
from lomara.aggregator.context import COMPUTE_THREAD_COUNT
from lomara.aggregator.sums import SpooledUpdate, SumDeferredError, SumWriter, UnusableUpdatesError
from lomara.aggregator.tickets import SumKey, Ticket
from lomara.gateway.confirmations import SumConfirmations
from lomara.gateway.context import SUM_MEMORY_SHARE, GatewayContext
from lomara.gateway.flush import GatewayFlushRule
from lomara.gateway.partners import PartnerRule
from lomara.gateway.privacy import (
    Repetition,
    SumGroups,
    compute_pooled_norm,
    compute_sum_id,
    describe_members,
    is_norm_comparable,
    is_too_coarse,
    list_superseded_leases,
    omit_rare_heads,
    pool_updates,
    separate_repetitions,
)
from lomara.gateway.quantized_sums import (
    forward_updates,
    is_forwarding_smaller,
    round_sum,
)
from lomara.gateway.update_store import HeldUpdates, UpdateRecord
from lomara.protocol import link
from lomara.protocol.box import Receipt, Rejection
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.gateways import MAX_SUM_SIZE, needs_dithered_update, needs_native_update
from lomara.protocol.identifiers import get_lease_history_id
from lomara.protocol.limits import NormExcess
from lomara.protocol.sum_members import SumBase, SumMembers, create_sum_base
from lomara.protocol.tensors import Layout, compute_digest, view_tensors
from lomara.protocol.tensors.dither import find_undithered_dtype
from lomara.protocol.values import parse_lease_id
from lomara.storage.disk_threads import DiskThreads
from lomara.storage.spool import Slot
from lomara.transport.messages import (
    MAX_HEADER_BYTES,
    MAX_SUM_HEADER_BYTES,
    PutSum,
    SumMember,
    SumProposal,
    Upload,
)

logger = logging.getLogger(__name__)

_DISK_THREAD_COUNT = 4
_PROBE_SUM_ID = "probe"
_PROBE_BASE = SumBase((), 0, 0, "")
_SLOW_SUM_SECONDS = 10.0  # Real seconds. A slower sum is logged.
_HEADER_FRACTION = 0.75  # Pooled values can take more digits than a member's own.
# Real seconds without a request of its box, after which an update past its deadline is dropped.
_MAX_SILENT_SECONDS = 60.0

_ReservationReply = asyncio.Future[link.MembersReserved]


def _describe_member(ticket: Ticket, update: link.Update) -> SumMember:
    return SumMember(
        ticket.text,
        update.exact_sample_count,
        update.norm,
        update.scalars,
        update.affinity,
        update.member_sample_counts,
        update.work_fraction,
        update.member_work_fractions,
    )


def _list_scalar_names(tickets: Sequence[Ticket]) -> set[str]:
    return {name for ticket in tickets for name in ticket.scalars}


class CentralSumStore:
    """Stores a sum by sending it to one of the cluster's own workers."""

    def __init__(self, context: GatewayContext, egress_log: EgressLog) -> None:
        self._context = context
        self._egress_log = egress_log

    async def store_sum(
        self, total: memoryview, tickets: Sequence[Ticket], updates: list[link.Update]
    ) -> link.SumStored:
        context = self._context
        if context.policy.min_sum_size > 1:
            updates = pool_updates(
                updates,
                context.policy.min_sum_size,
                _list_scalar_names(tickets),
                tickets[0].tasks,
                pools_head_work=all(ticket.pools_head_work for ticket in tickets),
            )
        digest = await context.compute_threads.run(compute_digest, total)
        lease_ids = [update.lease for update in updates]
        self._egress_log.record(
            "sum", tasks=tickets[0].tasks, leases=lease_ids, size=len(total), digest=digest
        )
        request = PutSum(len(total), digest, list(map(_describe_member, tickets, updates)))
        try:
            return await context.central.put_sum(tickets[0], request, total)
        except LomaraError as error:
            if error.code in RETRYABLE_CODES:
                raise
            for lease_id in lease_ids:
                message = f"the cluster refused the gateway's sum: {error.message}"
                context.link.send_report(link.UpdateRejected(lease_id, error.code, message))
            raise UnusableUpdatesError(lease_ids, error.message) from error


class GatewaySumWriter(SumWriter):
    needs_valid_chunks = True  # It may forward an update, and reserves a sum's members first.

    def __init__(self, context: GatewayContext, held: HeldUpdates, egress_log: EgressLog) -> None:
        policy = context.policy
        self._gateway_rule = GatewayFlushRule(
            context.node, context.cluster_clock, policy.hold_seconds
        )
        super().__init__(
            context,
            self._gateway_rule,
            CentralSumStore(context, egress_log),
            SumCommitter(MAX_SUM_SIZE, self._partition_updates),
            context.get_memory_share(SUM_MEMORY_SHARE),
        )
        self.groups = SumGroups(policy.min_sum_size)
        self._min_sum_size = policy.min_sum_size
        self._held = held
        self._ledger = context.sum_ledger
        self._partners = PartnerRule(self._gateway_rule, policy.min_sum_size, policy.hold_seconds)
        self._confirmations = SumConfirmations()
        self._incomplete_sums: dict[SumKey, list[link.SumIncomplete]] = {}  # As last reported.
        self.members_error: str | None = None  # Of the last attempt to save a sum's members.
        self._threads = DiskThreads("held", _DISK_THREAD_COUNT)
        self._has_deadlines = asyncio.Event()
        self._dither_checks = asyncio.Semaphore(COMPUTE_THREAD_COUNT)  # Each loads an update.
        self._held_lease_ids: set[str] = set()
        self._box_lease_ids: dict[str, set[str]] = {}  # Those in `_members`, by box.
        self._reservations: dict[str, tuple[link.ReserveMembers, _ReservationReply]] = {}
        context.is_update_held = self._held_lease_ids.__contains__

    @property
    def max_step_seconds(self) -> float:
        """Of the running disk calls."""
        return self._threads.max_step_seconds

    def close(self) -> None:
        self._threads.close()

    def expect_update(self, ticket: Ticket) -> None:
        super().expect_update(ticket)
        if self._partners.record_lease_start(ticket):
            self.review_updates()

    def expect_restored_update(self, ticket: Ticket) -> None:
        self._held_lease_ids.add(ticket.lease)
        self.expect_update(ticket)

    def forget_restored_update(self, lease_id: str, _: object) -> None:
        """Call once it has an outcome, which comes without a commit if its file is damaged."""
        self._held_lease_ids.discard(lease_id)
        self.withdraw_update(lease_id)

    def check_ticket(self, ticket: Ticket) -> None:
        is_rounded = needs_native_update(ticket.encoding, self._min_sum_size)
        if (self._min_sum_size > 1 and is_too_coarse(ticket.quantization)) or (
            is_rounded and self._gateway_rule.forces_native_updates(ticket)
        ):
            raise LomaraError(
                "conflict",
                f"lease {ticket.lease} has too few bits a parameter for a sum with "
                f"min_sum_size={self._min_sum_size}, which would show each of its updates",
            )

    async def _check_dither(self, ticket: Ticket, slot: Slot) -> None:
        """The lease may predate min_sum_size, and an earlier agent ignores its is_dithered."""
        context = self._context
        async with self._dither_checks:
            model = context.memory_cache.get(ticket.model.id) or await context.load_model(ticket)
            data = await slot.load_data()
            dtype = await context.compute_threads.run(
                lambda: find_undithered_dtype(
                    view_tensors(model), view_tensors(data), may_be_dithered=ticket.is_dithered
                )
            )
        if dtype is None:
            return
        message = (
            f"the update's values are rounded to {dtype} without dither, so a sum with "
            f"min_sum_size={self._min_sum_size} could show them"
        )
        if not ticket.is_dithered:
            raise LomaraError("conflict", f"{message}; lease {ticket.lease} predates that rule")
        advice = "upgrade the box's agent and its trainer's interpreter, or train in float32"
        raise LomaraError("invalid", f"{message}; {advice}")

    async def poll_sum(self, ticket: Ticket, sums: list[SumMembers]) -> SumProposal:
        self._confirmations.record_request(ticket.lease, sums)
        return await self._confirmations.wait_for_reply(ticket.lease)

    async def commit_update(
        self,
        ticket: Ticket,
        layout: Layout,
        slot: Slot,
        digest: str,
        update: link.Update,
        confirms_sum: bool = False,
        is_dithered: bool = False,
    ) -> Receipt | Rejection | None:
        """A cancellation leaves the update on disk for the next process."""
        lease_id = ticket.lease
        self._held_lease_ids.add(lease_id)
        upload = Upload(
            ticket.text,
            slot.size,
            digest,
            update.exact_sample_count,
            update.scalars,
            update.affinity,
        )
        upload.member_sample_counts = update.member_sample_counts
        upload.work_fraction, upload.confirms_sum = update.work_fraction, confirms_sum
        upload.is_dithered = is_dithered and ticket.is_dithered
        try:
            await self._threads.run(
                self._held.save_update, UpdateRecord(1, lease_id, upload, layout.header), slot
            )
        except OSError as error:
            logger.warning("cannot save an update, which a restart would lose: %s", error)
        await self._has_deadlines.wait()
        try:
            if needs_native_update(ticket.encoding, self._min_sum_size):
                self.check_ticket(ticket)  # A restored update was first checked without deadlines.
            # The values cannot show a dither that the box has clipped or divided afterwards.
            if (
                not upload.is_dithered
                and needs_dithered_update(ticket.encoding, self._min_sum_size)
                and (ticket.is_dithered or self._gateway_rule.forces_native_updates(ticket))
            ):
                await self._check_dither(ticket, slot)
        except (LomaraError, OSError):
            await self._delete_held_update(lease_id, is_acknowledged=False)
            raise
        self._partners.record_update(ticket, self._context.link.get_cluster_time())
        confirms_sum &= self._min_sum_size > 1
        with self._index_by_box(lease_id), self._confirmations.track_update(lease_id, confirms_sum):
            answer = await super().commit_update(ticket, layout, slot, digest, update)
        await self._delete_held_update(lease_id, is_acknowledged=isinstance(answer, Receipt))
        return answer

    async def _delete_held_update(self, lease_id: str, *, is_acknowledged: bool) -> None:
        self._held_lease_ids.discard(lease_id)
        with contextlib.suppress(OSError):
            await self._threads.run(self._held.delete_update, lease_id)
        with contextlib.suppress(OSError):
            await self._release_group(lease_id, is_acknowledged=is_acknowledged)

    @contextlib.contextmanager
    def _index_by_box(self, lease_id: str) -> Iterator[None]:
        box = parse_lease_id(lease_id)[0]
        lease_ids = self._box_lease_ids.setdefault(box, set())
        lease_ids.add(lease_id)
        try:
            yield
        finally:
            lease_ids.discard(lease_id)
            if not lease_ids:
                self._box_lease_ids.pop(box, None)

    def list_comparable_leases(self, ticket: Ticket, excess: NormExcess) -> tuple[str, ...]:
        """Without the rejected box they may be too few for a sum, which would report their norm."""
        if self._min_sum_size == 1 or excess.key != "max_norm_ratio":
            return ()
        ratio = ticket.limits.max_norm_ratio
        waiting = self._committer.list_waiting_updates(ticket.sum_key)[:MAX_SUM_SIZE]
        return tuple(x.lease for x in waiting if is_norm_comparable(x, excess, ratio))

    def set_directory(self, directory: link.Directory) -> None:
        self._gateway_rule.set_directory(directory)

    def set_deadlines(self, order: link.RoundDeadlines) -> None:
        self._gateway_rule.deadlines = order.apply_to(self._gateway_rule.deadlines)
        self._has_deadlines.set()
        self.review_updates()

    def review_updates(self) -> None:
        """Follow the rounds' deadlines, and give up the updates that can be sent no more."""
        context = self._context
        now, tickets = context.link.get_cluster_time(), {}
        self._partners.forget_expired(now)
        unusable_tickets: defaultdict[str, list[Ticket]] = defaultdict(list)  # By job.
        for lease_id, member in list(self._members.items()):
            # A restart can find only some of the members of a sum that may have left.
            is_complete = self._held_lease_ids.issuperset(self.groups.fixed.get(lease_id, ()))
            is_silent = self._confirmations.get_silent_seconds(lease_id) > _MAX_SILENT_SECONDS
            if (
                not is_complete
                or (is_silent and now > member.ticket.deadline)
                or self._rule.is_abandoned(member.ticket, now)
            ):
                self.withdraw_update(lease_id)
            else:
                tickets[member.ticket.sum_key] = member.ticket
        for key, ticket in tickets.items():
            hold_seconds = self._rule.get_hold_seconds(
                ticket, now, self._committer.count_waiting_updates(key)
            )
            seconds = context.cluster_clock.to_real_seconds(hold_seconds)
            self._committer.advance_flush_time(key, time.monotonic() + seconds)
            self._start_batches(key)
            # Those that are too few for a sum would keep their boxes from the task in vain.
            rule = self._gateway_rule
            if (rule.is_closed(ticket) or rule.is_stranded(ticket, now)) and rule.is_full(key):
                for lease_id in self._committer.list_ungrouped_leases(key):
                    if rule.is_closed(ticket):
                        unusable_tickets[ticket.job].append(self._members[lease_id].ticket)
                    else:
                        self.withdraw_update(lease_id)
        for group in filter(self._partners.should_drop, unusable_tickets.values()):
            for ticket in group:
                self.withdraw_update(ticket.lease)
        if self._min_sum_size > 1:
            self._incomplete_sums = {
                key: self._report_incomplete_sums(key)
                for key, ticket in tickets.items()
                if self._gateway_rule.accepts_incomplete_sums(ticket)
            }

    def _report_incomplete_sums(self, key: SumKey) -> list[link.SumIncomplete]:
        """The leader then leases other boxes in place of these, and names the cause."""
        waiting = self._committer.list_waiting_updates(key)
        reports = [
            link.SumIncomplete(
                [update.lease for update in item.updates[:MAX_SUM_SIZE]],
                tuple(item.missing_boxes[: link.MAX_MISSING_BOX_COUNT]),
            )
            for item in self._separate_repetitions(waiting)[1]
            if item.missing_boxes
        ]
        for report in reports:
            if report not in self._incomplete_sums.get(key, ()):
                self._context.link.send_report(report)
        return reports

    def withdraw_superseded_updates(self, order: link.GrantLeases) -> None:
        """A box has one lease of a job at a time, so its earlier updates are already decided.

        So are all of those before a restore. With a lossy encoding the box waits for their answers,
        and a held update's Resolve is withheld.
        """
        terms = order.terms
        for item in order.leases:
            lease_ids = self._box_lease_ids.get(parse_lease_id(item.lease)[0], ())
            for ticket in [self._members[x].ticket for x in lease_ids if x in self._members]:
                is_same_job = (ticket.job, ticket.task_ids) == (terms.job, terms.task_ids)
                is_void = get_lease_history_id(ticket.lease) != get_lease_history_id(item.lease)
                if is_void or (is_same_job and ticket.base_version < terms.base_versions[0]):
                    self.withdraw_update(ticket.lease)

    def record_reservation(self, order: link.MembersReserved) -> None:
        if order.sum_id in self._reservations:
            self._reservations.pop(order.sum_id)[1].set_result(order)

    def repeat_reports(self) -> None:
        super().repeat_reports()
        self._incomplete_sums.clear()
        for report, _ in self._reservations.values():
            self._context.link.send_report(report)

    def _partition_updates(self, updates: Sequence[link.Update]) -> list[list[link.Update]]:
        members = (_describe_member(self._members[item.lease].ticket, item) for item in updates)
        member_bytes = max(len(msgspec.json.encode(member)) for member in members)
        usual_size, largest_size = (
            int(_HEADER_FRACTION * limit / member_bytes)
            for limit in (MAX_HEADER_BYTES, MAX_SUM_HEADER_BYTES)
        )
        # Below 2 * min_sum_size - 1, a division could leave too few updates for another sum.
        max_size = min(max(usual_size, 2 * self._min_sum_size - 1), largest_size, MAX_SUM_SIZE)
        if self._min_sum_size == 1:
            return self.groups.partition(updates, max_size)
        others, repetitions = self._separate_repetitions(updates)
        tickets = [self._members[update.lease].ticket for update in others]
        others = others[: max(0, len(others) - self._partners.count_retained_updates(tickets))]
        complete_groups = [item.updates for item in repetitions if not item.missing_boxes]
        fixed = [update for update in updates if update.lease in self.groups.fixed]
        return self.groups.partition(others + fixed, max_size) + complete_groups

    def _separate_repetitions(
        self, updates: Sequence[link.Update]
    ) -> tuple[list[link.Update], list[Repetition]]:
        """Both parts omit the updates whose sum is fixed, or whose box could confirm none."""
        confirmations = self._confirmations
        updates = [x for x in updates if x.lease not in self.groups.fixed]
        earlier_sums = confirmations.list_earlier_sums(update.lease for update in updates)
        present = [update for update in updates if not confirmations.is_absent(update.lease)]
        return separate_repetitions(present, earlier_sums)

    def _is_forwarded(self, members: Sequence[SpooledUpdate]) -> bool:
        is_quantized = members[0].ticket.quantization is not None
        return is_quantized and self._min_sum_size == 1 and is_forwarding_smaller(members)

    def _measure_memory(self, batch: Batch[SumKey]) -> int:
        """A power of two, so that a growing batch waits again at most once for each doubling."""
        members = [self._members[update.lease] for update in batch.updates]
        dense_size = super()._measure_memory(batch)
        if not self._is_forwarded(members):
            return dense_size
        size = get_forwarded_size([member.slot.size for member in members])
        return min(dense_size, 1 << size.bit_length())

    def _reserve_memory(
        self, size: int, ticket: Ticket
    ) -> contextlib.AbstractAsyncContextManager[None]:
        """The sum that becomes stale first goes first, and the others grow while they wait.

        The wait is no load of this worker: moving its leases to others would only make more sums.
        """
        return self._limiter.reserve(size, rank=ticket.deadline)

    async def _store_sum(self, batch: Batch[SumKey]) -> link.SumStored:
        if self._min_sum_size > 1:
            await self._commit_members(batch.updates)
        else:
            await self._reserve_members([update.lease for update in batch.updates])
        rule, ticket = self._gateway_rule, self._members[batch.updates[0].lease].ticket
        batch = Batch(batch.key, omit_rare_heads(batch.updates, ticket.tasks, self._min_sum_size))
        rule.record_send(ticket, self._context.link.get_cluster_time())
        start_time = time.monotonic()
        total = await self._compute_sum(batch)
        send_time = time.monotonic()
        rule.record_addition(len(batch.updates) * ticket.model.size, send_time - start_time)
        stored = await self._store_total(batch, total)
        if self._min_sum_size > 1:
            stored.pooled_norm = compute_pooled_norm(batch.updates)
        end_time = time.monotonic()
        rule.record_delivery(ticket, end_time - send_time)
        if end_time - start_time > _SLOW_SUM_SECONDS:
            logger.info(
                "job %s took %.1f s to add %d updates, and %.1f s to deliver their sum",
                ticket.job,
                send_time - start_time,
                len(batch.updates),
                end_time - send_time,
            )
        return stored

    async def _compute_sum(self, batch: Batch[SumKey]) -> memoryview:
        """Return a dense sum, or a smaller form of one whose updates are `quantized`."""
        members = [self._members[update.lease] for update in batch.updates]
        quantization = members[0].ticket.quantization
        if self._is_forwarded(members):
            return await forward_updates(self._context, members)
        total = await super()._compute_sum(batch)
        # A private task's bound on each box's influence would not hold for a rounded sum.
        if quantization and self._min_sum_size > 1 and not quantization.is_clipped:
            bits = quantization.compute_sum_bits(item.exact_sample_count for item in batch.updates)
            return await round_sum(self._context, members, total, bits)
        return total

    async def _commit_members(self, updates: list[link.Update]) -> None:
        """Return once the leader, the boxes and the ledger have all recorded the sum's members.

        The boxes follow the leader, which can defer a sum many times.
        """
        lease_ids, confirmations = [update.lease for update in updates], self._confirmations
        if superseded_ids := list_superseded_leases(lease_ids):
            raise UnusableUpdatesError(superseded_ids, "their boxes have sent later updates")
        sum_id, ticket = compute_sum_id(lease_ids), self._members[lease_ids[0]].ticket
        base = create_sum_base(
            ticket.lease, ticket.tasks, ticket.task_ids, ticket.base_version, ticket.model.digest
        )
        members = describe_members(updates, ticket.tasks)
        with self._detect_disk_error():
            records = await self._threads.run(self._ledger.list_records, base)
        if any(record.owner == sum_id for record in records):
            confirmations.skip_confirmation(lease_ids)
            await self._reserve_members(lease_ids)
            return
        confirmations.set_recorded_sums(lease_ids, [record.members for record in records])
        is_new_group = lease_ids[0] not in self.groups.fixed
        if not await confirmations.wait_for_declarations(lease_ids):
            if not is_new_group:  # The absent box may have its rejection from another worker.
                await self._reserve_members(lease_ids)
            raise SumDeferredError
        earlier_sums = confirmations.list_earlier_sums(lease_ids)
        is_repetition = any(item.boxes == members.boxes for item in earlier_sums)
        if any(map(members.conflicts_with, earlier_sums)) or len(updates) < self._min_sum_size:
            if is_new_group and not is_repetition:
                raise SumDeferredError  # The next partition follows earlier_sums.
            self._reject_updates(
                lease_ids,
                f"its box was in an earlier sum of version {base.version} with other members or "
                f"weights, or of fewer than min_sum_size={self._min_sum_size} boxes; only that sum "
                "may be repeated",
            )
            raise UnusableUpdatesError(lease_ids, "they conflict with an earlier sum")
        await self._reserve_members(lease_ids, can_grow=not is_repetition)
        if not await self._record_sum(lease_ids, base, members):
            confirmations.withdraw_proposal(lease_ids)
            if is_new_group:
                await self._dissolve_group(lease_ids)
            raise SumDeferredError

    async def _record_sum(self, lease_ids: list[str], base: SumBase, members: SumMembers) -> bool:
        """After an OSError the ledger may have the sum, so its proposal must stand."""
        if not await self._confirmations.propose_sum(lease_ids, members):
            logger.warning("a box has not confirmed the sum of %s", " ".join(lease_ids))
            return False
        sum_id = compute_sum_id(lease_ids)
        with self._detect_disk_error():
            return await self._threads.run(self._ledger.add_sum, base, members, sum_id)

    def _reject_updates(self, lease_ids: Iterable[str], message: str) -> None:
        for lease_id in lease_ids:
            self._context.link.send_report(link.UpdateRejected(lease_id, "conflict", message))

    async def _reserve_members(self, lease_ids: list[str], *, can_grow: bool = True) -> None:
        """No byte leaves before the leader has reserved every member."""
        sum_id, is_private = compute_sum_id(lease_ids), self._min_sum_size > 1
        is_new_group = is_private and lease_ids[0] not in self.groups.fixed
        if is_new_group:
            await self._save_members(sum_id, lease_ids)
            self.groups.fix_members(lease_ids)
        is_exclusive = is_private and not self._confirmations.can_reserve_again(lease_ids)
        report = link.ReserveMembers(sum_id, lease_ids, is_exclusive, is_new_group and can_grow)
        reply: _ReservationReply = asyncio.get_running_loop().create_future()
        self._reservations[sum_id] = (report, reply)
        self._context.link.send_report(report)
        order = await asyncio.shield(reply)
        if (excluded := order.excluded) or order.is_deferred:
            if is_new_group:
                await self._dissolve_group(lease_ids)
            if order.is_deferred:
                raise SumDeferredError
            raise UnusableUpdatesError(excluded, f"the leader excluded {len(excluded)} updates")

    async def _dissolve_group(self, lease_ids: list[str]) -> None:
        """Nothing of its sum was sent, so its members can form another."""
        with contextlib.suppress(OSError):  # The next attempt must save its record anyway.
            await self._threads.run(self._held.delete_members, compute_sum_id(lease_ids))
        for lease_id in lease_ids:
            del self.groups.fixed[lease_id]

    @contextlib.contextmanager
    def _detect_disk_error(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self.members_error = f"cannot save the members of a sum: {error}"
            raise

    async def _save_members(self, sum_id: str, lease_ids: list[str]) -> None:
        with self._detect_disk_error():
            await self._threads.run(self._held.save_members, sum_id, lease_ids)
        self.members_error = None

    async def probe_disk(self) -> None:
        """After members_error, save an empty record: no further sum may show the recovery."""
        if self.members_error:
            with contextlib.suppress(OSError):
                await self._threads.run(self._ledger.list_records, _PROBE_BASE)
                await self._save_members(_PROBE_SUM_ID, [])
                await self._threads.run(self._held.delete_members, _PROBE_SUM_ID)

    def _delete_group(self, lease_ids: frozenset[str]) -> None:
        """Keep the record if a member's file remains: a restart would put it into another sum."""
        for lease_id in lease_ids:
            self._held.delete_update(lease_id)
        self._held.delete_members(compute_sum_id(lease_ids))

    async def _release_group(self, lease_id: str, *, is_acknowledged: bool) -> None:
        """A sum whose bytes may have left cannot be sent without one of its members."""
        members = self.groups.fixed.pop(lease_id, None)
        if members is None:
            return
        remaining = self.groups.fixed.keys() & members
        if not remaining:
            await self._threads.run(self._delete_group, members)
        if not is_acknowledged:
            self._reject_updates(
                filter(self.withdraw_update, remaining),
                "its sum lost a member, and min_sum_size forbids sending another",
            )

"""Receiving a gateway's sum: the cluster checks it against its members before it stores it."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from statistics import fmean
from weakref import WeakValueDictionary

from lomara.aggregation import Term, accumulate_terms, get_sum_layout
from lomara.aggregation.forwarding import FORWARDED_MAGIC, is_forwarded, split_forwarded_updates
from lomara.aggregation.packed_sums import is_packing_cheaper, pack_sum
from lomara.aggregation.quantized import InvalidStreamsError, check_streams
from lomara.aggregation.sum_validation import decode_sum, validate_sum
from lomara.aggregator.access import Peer
from lomara.aggregator.context import COMPUTE_THREAD_COUNT, SUM_MEMORY_SHARE, WorkerContext
from lomara.aggregator.sums import ReplicatedSumStore, create_term
from lomara.aggregator.tickets import Ticket
from lomara.aggregator.uploads import (
    check_declared_values,
    create_update,
    get_max_upload_size,
    validate_upload,
)
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import Update
from lomara.protocol.quantization import compute_noise_factor
from lomara.protocol.tensors import Buffer, Layout, compute_digest
from lomara.runtime.concurrency import ByteLimiter
from lomara.storage.spool import Slot, Spool
from lomara.transport.connection import Connection
from lomara.transport.messages import (
    PENDING_INTERVAL_SECONDS,
    Continue,
    Pending,
    PutSum,
    SumAccepted,
)
from lomara.transport.server import send_pending_frames

MAX_ADMITTED_BYTES_PER_JOB = 400 * 10**6  # And two sums, however large.
PROGRESS_BYTES = 32 * 1024  # The least part of a sum whose arrival is reported to its gateway.
# A mean of norms that are each within their limit can exceed it by this relative rounding error.
_NORM_TOLERANCE = 1e-9


def _check_declared_norms(tickets: list[Ticket], updates: list[Update]) -> None:
    """With min_sum_size each member declares the weighted mean, so only means are compared."""
    weights = [update.max_weight for update in updates]
    pairs = zip(tickets, updates, strict=True)
    limits = [ticket.limits.compute_norm_limit(update.sample_count) for ticket, update in pairs]
    norm, limit = fmean([update.norm for update in updates], weights), fmean(limits, weights)
    if norm > limit * (1 + _NORM_TOLERANCE):
        raise LomaraError(
            "invalid",
            f"the members' mean norm {norm:.6g} exceeds the {limit:.6g} that their tickets allow "
            "by max_update_norm or max_norm_ratio",
        )


def _measure_stored_size(layout: Layout, size: int, prefix: Buffer) -> int:
    """Return the bytes that _load_sum allocates for a gateway's sum that starts with `prefix`."""
    if is_forwarded(prefix) and is_packing_cheaper(layout, size):
        return len(layout.header) + size
    return get_sum_layout(layout).size


def _load_sum(
    data: memoryview,
    layout: Layout,
    digest: str,
    tickets: list[Ticket],
    updates: list[Update],
    allocate: Callable[[int], memoryview],
) -> memoryview:
    """Check a gateway's sum in any of its forms, and return the dense or packed sum to store."""
    noise_factor = max(
        ticket.quantization.compute_noise_factor(update.exact_sample_count)
        if ticket.quantization
        else 1
        for ticket, update in zip(tickets, updates, strict=True)
    )
    dense_size, limits = get_sum_layout(layout).size, [ticket.limits for ticket in tickets]
    if len(data) == dense_size:
        total = allocate(dense_size)
        total[:] = data
        validate_sum(total, layout, digest, updates, noise_factor, limits)
        return total
    if (actual_digest := compute_digest(data)) != digest:
        message = f"the sum's digest {actual_digest} differs from the declared one"
        raise LomaraError("corrupt", message)
    if is_forwarded(data):
        return _load_forwarded_updates(data, layout, tickets, updates, allocate)
    if (quantization := tickets[0].quantization) is None or quantization.is_clipped:
        raise LomaraError("invalid", "the sum of a private task is rounded; expected it exact")
    bits = quantization.compute_sum_bits(update.exact_sample_count for update in updates)
    total = allocate(dense_size)
    decode_sum(total, data, layout, updates, noise_factor * compute_noise_factor(bits), limits)
    return total


def _load_forwarded_updates(
    data: memoryview,
    layout: Layout,
    tickets: list[Ticket],
    updates: list[Update],
    allocate: Callable[[int], memoryview],
) -> memoryview:
    """Each passes the checks of an upload."""
    streams, terms = split_forwarded_updates(data, len(updates)), list[Term]()
    for ticket, update, stream in zip(tickets, updates, streams, strict=True):
        if len(stream) > (max_size := get_max_upload_size(ticket, layout)):
            message = f"the update of {ticket.lease} has {len(stream)} bytes, over {max_size}"
            raise LomaraError("invalid", message)
        count = update.exact_sample_count
        if validate_upload(ticket, stream, layout, count, None, checks_chunks=False) != update.norm:
            raise LomaraError("invalid", f"the update of {ticket.lease} declares another norm")
        terms.append(create_term(ticket, update, stream))
    try:
        if is_packing_cheaper(layout, len(data)):
            weighted_streams = [term.to_stream() for term in terms]
            check_streams(layout, weighted_streams)
            return pack_sum(layout, weighted_streams)
        total = allocate(get_sum_layout(layout).size)
        accumulate_terms(total, layout, terms)
        return total
    except InvalidStreamsError as error:
        lease_id, cause = next(iter(error.errors.items()))
        raise LomaraError(
            "invalid", f"the update of {lease_id} is invalid: {cause.message}"
        ) from None


class SumAdmission:
    """Bounds the sums that are being received or stored. See journal/gateway-hold.md.

    Otherwise many incoming sums take the network from the copies that would complete them. A job's
    sums wait only for each other, and a slow site delays no other by itself.
    """

    def __init__(self) -> None:
        self._site_locks: WeakValueDictionary[tuple[str, str], asyncio.Lock] = WeakValueDictionary()
        self._job_limiters: WeakValueDictionary[str, ByteLimiter] = WeakValueDictionary()

    @contextlib.asynccontextmanager
    async def admit_sum(self, job: str, site: str, size: int) -> AsyncIterator[None]:
        lock = self._site_locks.setdefault((job, site), asyncio.Lock())
        limiter = self._job_limiters.setdefault(job, ByteLimiter(MAX_ADMITTED_BYTES_PER_JOB))
        async with lock, limiter.reserve(min(size, MAX_ADMITTED_BYTES_PER_JOB // 2)):
            yield


class GatewaySumReceiver:
    """The reply is a signed report, which the gateway sends on its own link to the leader."""

    def __init__(self, context: WorkerContext, spool: Spool) -> None:
        self._context = context
        self._spool = spool
        self._store = ReplicatedSumStore(context)
        self._admission = SumAdmission()
        self._limiter = ByteLimiter(context.get_memory_share(SUM_MEMORY_SHARE))
        # One compute thread remains for the rounds, which would otherwise queue behind the checks.
        self._check_slots = asyncio.Semaphore(COMPUTE_THREAD_COUNT - 1)
        self.backlog_bytes = 0  # The sizes of the requests in progress.

    async def handle_request(self, connection: Connection, peer: Peer, request: PutSum) -> None:
        self.backlog_bytes += request.size
        try:
            await self._accept_sum(connection, peer, request)
        finally:
            self.backlog_bytes -= request.size

    async def _accept_sum(self, connection: Connection, peer: Peer, request: PutSum) -> None:
        context = self._context
        context.link.check_quorum()
        tickets = [context.decode_ticket(member.ticket) for member in request.members]
        updates = self._check_members(peer, tickets, request)
        with send_pending_frames(connection):
            layout = await context.load_layout(tickets[0])
            if context.load.is_congested:
                await context.load.wait_for_admission("upload")
        size, dense_size = request.size, get_sum_layout(layout).size
        if size > dense_size or (size < dense_size and not tickets[0].quantization):
            raise LomaraError("invalid", f"the sum has {size} bytes; expected {dense_size}")
        async with contextlib.AsyncExitStack() as stack:
            with send_pending_frames(connection):
                admission = self._admission.admit_sum(tickets[0].job, tickets[0].site, size)
                await stack.enter_async_context(admission)
            slot = self._spool.allocate(size)
            if slot is None:
                raise LomaraError("overloaded", f"the spool has no space for {size} bytes")
            slot_stack = stack.enter_context(contextlib.ExitStack())
            slot_stack.callback(slot.release)
            connection.send_header(Continue(0))
            prefix = await self._receive_sum(connection, slot)
            stored_size = _measure_stored_size(layout, size, prefix)
            with send_pending_frames(connection):
                async with self._limiter.reserve(stored_size, context.load.measure_commit_wait):
                    total = await self._check_sum(slot, layout, request.digest, tickets, updates)
                    slot_stack.close()
                    report = await self._store.store_sum(total, tickets, updates)
        report.signature = context.signer.sign_sum(report)
        connection.send_header(SumAccepted(report))

    async def _receive_sum(self, connection: Connection, slot: Slot) -> bytearray:
        """Return its first bytes. Report progress, which a proxy's buffers hide from a gateway."""
        frame_time, connection.max_unread_bytes = time.monotonic(), PROGRESS_BYTES
        prefix = bytearray()

        def consume_part(part: memoryview) -> None:
            nonlocal frame_time
            prefix.extend(part[: len(FORWARDED_MAGIC) - len(prefix)])
            self._context.load.record_bytes(len(part), is_upload=True)
            if (now := time.monotonic()) >= frame_time + PENDING_INTERVAL_SECONDS:
                frame_time = now
                connection.send_header(Pending())

        await slot.receive(connection, consume_part)
        return prefix

    def _check_members(self, peer: Peer, tickets: list[Ticket], request: PutSum) -> list[Update]:
        """Apply the checks of an upload's header to each member."""
        updates = []
        for ticket, member in zip(tickets, request.members, strict=True):
            self._context.access.check_gateway(peer, ticket.site)
            check_declared_values(ticket, member)
            if ticket.sum_key != tickets[0].sum_key:
                raise LomaraError("invalid", "the members of the sum have different base models")
            if not member.member_work_fractions.keys() <= set(ticket.tasks):
                raise LomaraError("invalid", f"member_work_fractions may name only {ticket.tasks}")
            update = create_update(ticket, member, member.norm)
            updates.append(update.set_member_work(member.member_work_fractions))
        counts = Counter(update.lease for update in updates)
        if repeated := [lease_id for lease_id, count in counts.items() if count > 1]:
            raise LomaraError("invalid", f"the sum lists a lease twice: {repeated[0]}")
        _check_declared_norms(tickets, updates)
        return updates

    async def _check_sum(
        self, slot: Slot, layout: Layout, digest: str, tickets: list[Ticket], updates: list[Update]
    ) -> memoryview:
        """Return the sum to store, which shares no memory with `slot`."""
        context = self._context
        try:
            data = await slot.load_data()
            async with self._check_slots:
                return await context.compute_threads.run(
                    _load_sum, data, layout, digest, tickets, updates, context.buffers.allocate
                )
        except OSError as error:
            raise LomaraError("unavailable", f"cannot read the spool: {error}") from error

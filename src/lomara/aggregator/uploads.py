"""An update's path through a worker: resumable receipt, validation, commit and answer."""

import asyncio
import math
import mmap
import operator
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from functools import partial

from lomara.aggregation import UpdateScanner, get_max_update_size, validate_update
from lomara.aggregation.validation import NormLimitError, validate_quantized_update
from lomara.aggregator.admission import can_complete_sum
from lomara.aggregator.computation import has_many_tensors
from lomara.aggregator.context import COMPUTE_THREAD_COUNT, IngestContext
from lomara.aggregator.recent_answers import Answer, RecentAnswers, convert_to_bulk_reply
from lomara.aggregator.sums import SumWriter
from lomara.aggregator.tickets import Ticket
from lomara.protocol.box import NoAnswer, Rejection
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import NormExcess, describe_excess
from lomara.protocol.link import MemberWeight, Update, UpdateRejected
from lomara.protocol.tensors import Layout
from lomara.protocol.values import (
    BYTES_PER_MEGABIT,
    FRACTIONAL_COUNT_MESSAGE,
    get_non_finite_marker,
    has_fractional_count,
)
from lomara.storage.checkpoints import UploadLabel
from lomara.storage.spool import Slot, Spool, SpoolError
from lomara.transport.connection import Connection
from lomara.transport.messages import Continue, Failure, Pending, Received, SumMember, Upload
from lomara.transport.server import send_pending_frames

# Real seconds past a lease's deadline for which its ticket starts transfers.
TICKET_GRACE_SECONDS = 5.0
# Real seconds between the Pending frames before an answer, which often takes seconds.
_ANSWER_PENDING_SECONDS = 1.5
# Real seconds. An upload that ends sooner gets no checkpoint: a restart takes as long as it does.
MIN_CHECKPOINT_AGE_SECONDS = 5.0
# Real seconds of such an upload that may wait in its socket, and in a file's write buffer. No
# checkpoint covers those.
_MAX_UNREAD_SECONDS = 2.0
# Real seconds past its ticket's expiry for which a checkpoint is kept. Cluster time stands still
# while the cluster is down.
_CHECKPOINT_GRACE_SECONDS = 300.0
# Real seconds for which a drain awaits an upload that has lost its connection. The drain itself
# closes the control connection, which a small upload shares.
_RECONNECTION_SECONDS = 5.0
# An update of a model up to this size is validated on the event loop. A thread would cost more.
_MAX_LOOP_VALIDATION_BYTES = 512 * 1024
_MIN_SCANNED_TENSOR_BYTES = 16 * 1024  # On average. A part of smaller ones takes the loop too long.


@dataclass(eq=False)
class _Upload:
    ticket: Ticket
    digest: str
    slot: Slot
    scanner: UpdateScanner | None  # None: the update is validated whole.
    start_time: float = field(default_factory=time.monotonic)
    label: UploadLabel | None = None  # Set once it needs checkpoints.
    connection: Connection | None = None  # The one that is sending the body.
    idle: asyncio.Event = field(default_factory=asyncio.Event)  # Set without a connection.
    idle_time: float = 0.0
    is_revoked: bool = False
    outcome: asyncio.Task[Answer | Failure] | None = None  # Set once the last byte is in.


def _is_validated_on_loop(layout: Layout, slot: Slot) -> bool:
    is_small = layout.size <= _MAX_LOOP_VALIDATION_BYTES and not has_many_tensors(layout.header)
    return is_small and not slot.is_file


def _is_scanned(layout: Layout, slot: Slot) -> bool:
    """Whether the event loop checks each part as it arrives, instead of one pass at the end."""
    has_small_tensors = layout.size < _MIN_SCANNED_TENSOR_BYTES * len(layout.tensors)
    if has_small_tensors and has_many_tensors(layout.header):
        return False
    return not _is_validated_on_loop(layout, slot)


def _get_min_deadline(context: IngestContext) -> float:
    grace_seconds = context.cluster_clock.to_cluster_seconds(TICKET_GRACE_SECONDS)
    return context.link.get_cluster_time() - grace_seconds


def is_ticket_expired(context: IngestContext, ticket: Ticket) -> bool:
    return ticket.expiry_time < _get_min_deadline(context)


def check_declared_values(ticket: Ticket, request: Upload | SumMember) -> None:
    """Check what an upload's header declares. The messages repeat no text from the box."""
    if not ticket.train:
        raise LomaraError("invalid", "the lease is for evaluation only and takes no update")
    if request.sample_count == 0:
        raise LomaraError("invalid", "the update has sample_count=0; expected at least 1")
    if not ticket.accepts_fractional_counts and has_fractional_count(
        request.sample_count, request.member_sample_counts
    ):
        raise LomaraError("invalid", FRACTIONAL_COUNT_MESSAGE)
    # min_sum_size can omit the member with the largest count from a sum.
    is_valid = operator.eq if isinstance(request, Upload) else operator.le
    if (counts := request.member_sample_counts) and not (
        counts.keys() <= set(ticket.tasks)
        and is_valid(
            max(counts.get(x, request.sample_count) for x in ticket.tasks), request.sample_count
        )
    ):
        raise LomaraError(
            "invalid",
            f"member_sample_counts may name only {ticket.tasks}, and the largest count of any "
            f"member must be sample_count={request.sample_count}",
        )
    if not request.scalars.keys() <= set(ticket.tasks):
        raise LomaraError("invalid", f"the update has scalars of a task other than {ticket.tasks}")
    undeclared = set[str]().union(*request.scalars.values()).difference(ticket.scalars)
    if (
        undeclared and len(ticket.tasks) > 1
    ):  # A large family's ticket has no room for every marker.
        undeclared.difference_update(map(get_non_finite_marker, ticket.scalars))
    if undeclared:
        raise LomaraError(
            "invalid", f"the update has an undeclared scalar; the task allows {ticket.scalars}"
        )
    if request.affinity is not None:
        size = len(ticket.tasks)
        if not ticket.measure_affinity:
            raise LomaraError(
                "invalid", "the update has an affinity that the lease did not ask for"
            )
        if len(request.affinity) != size or any(len(row) != size for row in request.affinity):
            raise LomaraError("invalid", f"the update's affinity is not a {size} by {size} matrix")


def create_update(ticket: Ticket, request: Upload | SumMember, norm: float) -> Update:
    count = request.sample_count
    weight = float(min(count, ticket.max_sample_count))
    update = Update(ticket.lease, math.ceil(count), weight, norm, request.scalars, request.affinity)
    update.work_fraction = request.work_fraction
    if request.member_sample_counts or ticket.max_sample_counts:
        update.members = _compute_member_weights(ticket, update, request)
    return update


def _compute_member_weights(
    ticket: Ticket, update: Update, request: Upload | SumMember
) -> dict[str, MemberWeight] | None:
    limits = ticket.max_sample_counts or (ticket.max_sample_count,) * len(ticket.tasks)
    counts, members = request.member_sample_counts or {}, {}
    for task, limit in zip(ticket.tasks, limits, strict=True):
        count = counts.get(task, request.sample_count)
        member = MemberWeight(math.ceil(count), float(min(count, limit)))
        if (member.sample_count, member.weight) != (update.sample_count, update.weight):
            members[task] = member
    return members or None


def get_max_upload_size(ticket: Ticket, layout: Layout) -> int:
    if ticket.quantization:
        return ticket.quantization.max_bytes
    return get_max_update_size(layout, ticket.encoding)


def validate_upload(
    ticket: Ticket,
    data: memoryview,
    layout: Layout,
    sample_count: float,
    digest: str | None,
    checks_chunks: bool,
) -> float:
    """Return the update's norm. checks_chunks is as in validate_quantized_update."""
    max_norm = ticket.limits.compute_norm_limit(sample_count)
    if ticket.quantization:
        validate = partial(
            validate_quantized_update,
            data,
            layout,
            ticket.quantization,
            sample_count,
            checks_chunks=checks_chunks,
        )
    else:
        validate = partial(validate_update, data, layout, ticket.encoding)
    max_change = ticket.limits.compute_integer_limit(sample_count)
    return validate(max_norm=max_norm, max_integer_change=max_change, expected_digest=digest).norm


class UploadReceiver:
    """Only the leader decides on an update: a Rejection, too, is sent after its commit."""

    def __init__(
        self,
        context: IngestContext,
        spool: Spool,
        sums: SumWriter,
        send_answer: Callable[[Answer | NoAnswer], None],
    ) -> None:
        """send_answer writes to the control connection of the lease's box, if that is here."""
        self._send_answer = send_answer
        self._context = context
        self._spool = spool
        self._sums = sums
        self._uploads: dict[str, _Upload] = {}  # By lease ID.
        # Those of the previous process that no box has resumed, by lease ID.
        self._restored = {
            label.lease: (label, slot) for label, slot in spool.restore_uploads().items()
        }
        self.saves_complete_uploads = True  # False if the SumWriter keeps them on disk itself.
        self.min_sum_size = 1  # Fewer updates of a sum cannot leave the spool.
        self._recent_answers = RecentAnswers()
        # Bounds the spool files that are in memory at once.
        self._validations = asyncio.Semaphore(COMPUTE_THREAD_COUNT)

    def forget_answers(self) -> None:
        """Call at a new session, which may be in a history that has lost those receipts."""
        self._recent_answers.clear()

    async def handle_upload(self, connection: Connection, ticket: Ticket, request: Upload) -> None:
        if await self._send_known_outcome(connection, ticket, request.answer_on_control):
            return
        try:
            layout = await self._check_header(ticket, request, send_pending_frames(connection))
        except LomaraError as error:
            if error.code == "unavailable":
                raise
            # An earlier attempt through another worker may have been acknowledged.
            rejection = self._context.tasks.start(self._reject_update(ticket, error))
            await self._send_outcome(connection, rejection)
            return
        while (upload := self._uploads.get(ticket.lease)) and upload.connection:
            upload.connection.abort()  # The box gave it up, or it would not send again.
            with send_pending_frames(connection):
                await upload.idle.wait()
        if not (self._recent_answers.find_answer(ticket.lease) or (upload and upload.outcome)):
            upload = self._prepare_upload(ticket, request, layout)
            await self._receive_body(connection, upload)
            upload.outcome = self._context.tasks.start(self._commit(upload, request, layout))
        await self._send_known_outcome(connection, ticket, request.answer_on_control)

    def accept_inline_upload(self, ticket: Ticket, request: Upload, body: memoryview) -> None:
        """Take a whole update, and later send its answer on the control connection.

        Raises LomaraError if it needs handle_upload, which can wait for a file and resume.
        """
        if answer := self._recent_answers.find_answer(ticket.lease):
            self._send_answer(answer)
            return
        upload = self._uploads.get(ticket.lease)
        if upload is None or upload.outcome is None:
            if self.is_incomplete(ticket.lease):
                raise LomaraError("unavailable", f"an upload of {ticket.lease} is in progress")
            if (slot := self._spool.store_in_memory(body)) is None:
                raise LomaraError("overloaded", f"the spool has no memory for {len(body)} bytes")
            context = self._context
            context.statistics.inline_upload_count += 1
            context.load.record_bytes(len(body), is_upload=True)
            self._sums.expect_update(ticket)
            upload = self._uploads[ticket.lease] = _Upload(ticket, request.digest, slot, None)
            upload.outcome = context.tasks.start(self._commit(upload, request, None))
        upload.outcome.add_done_callback(partial(self._send_inline_answer, ticket.lease))

    async def _check_header(
        self, ticket: Ticket, request: Upload, enclose_wait: AbstractContextManager[None]
    ) -> Layout:
        """Return the model's layout, or raise LomaraError. enclose_wait encloses its loading."""
        if is_ticket_expired(self._context, ticket):
            raise LomaraError("lease_ended", f"lease {ticket.lease} is past its deadline")
        check_declared_values(ticket, request)
        if (layout := self._context.layouts.get(ticket.model.id)) is None:
            with enclose_wait:
                layout = await self._context.load_layout(ticket)
        if request.size > (max_size := get_max_upload_size(ticket, layout)):
            raise LomaraError(
                "too_large", f"the update has {request.size} bytes; the limit is {max_size}"
            )
        return layout

    async def _admit_inline_upload(self, ticket: Ticket, request: Upload) -> Layout:
        """Its bytes are in the spool, which bounds the memory of those that wait here."""
        load = self._context.load
        if load.is_congested:
            await load.wait_for_admission("upload")
        load.record_transfer(is_upload=True)
        return await self._check_header(ticket, request, nullcontext())

    def restore_upload(
        self, ticket: Ticket, request: Upload, layout: Layout, slot: Slot
    ) -> asyncio.Task[Answer | Failure]:
        """Validate and commit an update that an earlier process received completely."""
        self._drop_restored_upload(ticket.lease)
        upload = self._uploads[ticket.lease] = _Upload(ticket, request.digest, slot, None)
        upload.outcome = self._context.tasks.start(self._commit(upload, request, layout))
        return upload.outcome

    async def handle_query(self, connection: Connection, ticket: Ticket) -> None:
        if not await self._send_known_outcome(connection, ticket):
            raise LomaraError("not_found", f"this worker has no complete update of {ticket.lease}")

    def is_incomplete(self, lease_id: str) -> bool:
        """Whether the lease's upload has started here, and its last byte is not in."""
        upload = self._uploads.get(lease_id)
        return upload.outcome is None if upload else lease_id in self._restored

    @property
    def is_spool_healthy(self) -> bool:
        health = self._spool.get_health()
        return not (health.failure or health.slowness)

    def get_offset(self, lease_id: str) -> int | None:
        """Return the number of bytes that this worker has of the lease's update, if it has any."""
        if upload := self._uploads.get(lease_id):
            return upload.slot.received_bytes
        return self._restored[lease_id][1].received_bytes if lease_id in self._restored else None

    def count_active_uploads(self, *, only_without_checkpoint: bool = False) -> int:
        """Count the uploads that are arriving, and all complete ones that have no answer."""
        min_idle_time = time.monotonic() - _RECONNECTION_SECONDS

        def is_arriving(upload: _Upload) -> bool:
            if only_without_checkpoint:
                return upload.connection is not None and not upload.label
            return upload.connection is not None or upload.idle_time > min_idle_time

        return sum(x.outcome is not None or is_arriving(x) for x in self._uploads.values())

    async def save_checkpoints(self) -> None:
        """Let the next process resume the uploads that would take long to repeat."""
        max_start_time = time.monotonic() - MIN_CHECKPOINT_AGE_SECONDS
        for upload in self._uploads.values():
            if upload.outcome is None and upload.start_time <= max_start_time:
                self._add_label(upload)
        await self._spool.save_checkpoints(self._list_labelled_slots())

    async def save_last_checkpoints(self) -> None:
        """Interrupt every upload, and save each byte that has arrived."""
        uploads = list(self._uploads.values())
        for upload in uploads:
            self._add_label(upload)
            if upload.connection is not None:
                upload.connection.abort()
        for upload in uploads:
            if upload.connection is not None:
                await upload.idle.wait()
        await self._spool.save_checkpoints(self._list_labelled_slots(), is_last=True)

    def _add_label(self, upload: _Upload) -> None:
        if upload.label is None:
            context, ticket = self._context, upload.ticket
            seconds = context.cluster_clock.to_real_seconds(
                ticket.expiry_time - context.link.get_cluster_time()
            )
            expiry_wall_time = time.time() + seconds + _CHECKPOINT_GRACE_SECONDS
            upload.label = UploadLabel(ticket.lease, upload.digest, expiry_wall_time)

    def _list_labelled_slots(self) -> dict[UploadLabel, Slot]:
        slots = {
            upload.label: upload.slot
            for upload in self._uploads.values()
            if upload.label and (upload.outcome is None or self.saves_complete_uploads)
        }
        return dict(self._restored.values()) | slots

    def _drop_restored_upload(self, lease_id: str) -> None:
        if lease_id in self._restored:
            self._restored.pop(lease_id)[1].release()

    def record_revocation(self, lease_id: str) -> None:
        self._drop_restored_upload(lease_id)
        if upload := self._uploads.get(lease_id):
            upload.is_revoked = True

    def drop_expired_uploads(self) -> None:
        """Unless its lease is revoked, an interrupted upload stays until its deadline.

        The lease may be suspended.
        """
        for label, _ in list(self._restored.values()):
            if label.expiry_wall_time < time.time():
                self._drop_restored_upload(label.lease)
        min_deadline = _get_min_deadline(self._context)
        expired = [
            upload
            for upload in self._uploads.values()
            if upload.ticket.expiry_time < min_deadline
            or (upload.is_revoked and not upload.connection)
        ]
        for upload in expired:
            if upload.outcome is not None:
                continue
            if upload.connection is not None:
                upload.connection.abort()
            else:
                self._drop_upload(upload)

    def _prepare_upload(self, ticket: Ticket, request: Upload, layout: Layout) -> _Upload:
        if upload := self._uploads.get(ticket.lease):
            if (upload.digest, upload.slot.size) == (request.digest, request.size):
                return upload
            self._drop_upload(upload)
        label, slot = self._restored.get(ticket.lease, (None, None))
        if label and slot and (label.digest, slot.size) == (request.digest, request.size):
            del self._restored[ticket.lease]
        else:
            self._drop_restored_upload(ticket.lease)
            label, slot = None, self._allocate_slot(ticket, request)
        scanner = UpdateScanner(layout, ticket.encoding) if _is_scanned(layout, slot) else None
        upload = _Upload(ticket, request.digest, slot, scanner, label=label)
        self._uploads[ticket.lease] = upload
        return upload

    def _get_upload_rate(self, ticket: Ticket) -> float:
        """Return the lease's first slice, in bytes per real second."""
        return self._context.cluster_clock.to_real_rate(ticket.uplink_mbps * BYTES_PER_MEGABIT)

    def _check_sum_space(self, ticket: Ticket, size: int) -> None:
        spool, min_sum_size = self._spool, self.min_sum_size
        if min_sum_size == 1 or spool.used_bytes + min_sum_size * size <= spool.capacity_bytes:
            return
        # _allocate_slot can drop the interrupted ones.
        active = (x for x in self._uploads.values() if x.connection or x.outcome)
        uploads = ((x.ticket.sum_key, x.slot.size) for x in active)
        if not can_complete_sum(ticket.sum_key, size, uploads, spool.capacity_bytes, min_sum_size):
            raise LomaraError(
                "overloaded",
                f"other updates need the spool's free space to reach min_sum_size={min_sum_size}",
            )

    def _allocate_slot(self, ticket: Ticket, request: Upload) -> Slot:
        self._check_sum_space(ticket, request.size)
        rate = self._get_upload_rate(ticket)
        allocate_slot = partial(self._spool.allocate, request.size, request.size / rate)
        slot = allocate_slot()
        while slot is None and self._restored:
            self._drop_restored_upload(next(iter(self._restored)))
            slot = allocate_slot()
        if slot is None:
            # The leader no longer counts the space of an interrupted upload whose lease ended.
            idle = [
                item for item in self._uploads.values() if not (item.connection or item.outcome)
            ]
            idle.sort(key=lambda item: item.idle_time, reverse=True)
            while slot is None and idle:
                self._drop_upload(idle.pop())
                slot = allocate_slot()
        if slot is None:
            raise LomaraError("overloaded", f"the spool has no space for {request.size} bytes")
        return slot

    async def _receive_body(self, connection: Connection, upload: _Upload) -> None:
        scan_part = upload.scanner.consume if upload.scanner else lambda _: None
        upload.connection = connection
        upload.idle.clear()
        self._sums.expect_update(upload.ticket)
        load, max_unread_bytes = self._context.load, connection.max_unread_bytes
        rate = self._get_upload_rate(upload.ticket)
        if upload.slot.size > MIN_CHECKPOINT_AGE_SECONDS * rate:
            connection.max_unread_bytes = max(mmap.PAGESIZE, int(_MAX_UNREAD_SECONDS * rate))
            upload.slot.max_unwritten_bytes = connection.max_unread_bytes

        def consume_part(part: memoryview) -> None:
            load.record_bytes(len(part), is_upload=True)
            scan_part(part)

        try:
            if not upload.slot.is_verified:
                with send_pending_frames(connection):
                    await upload.slot.verify(scan_part)
            connection.send_header(Continue(upload.slot.received_bytes))
            await upload.slot.receive(connection, consume_part)
            load.record_transfer(is_upload=True)
        except SpoolError:
            self._drop_upload(upload)
            raise
        finally:
            connection.max_unread_bytes = max_unread_bytes
            upload.connection, upload.idle_time = None, time.monotonic()
            upload.idle.set()

    def _drop_upload(self, upload: _Upload) -> None:
        del self._uploads[upload.ticket.lease]
        upload.slot.release()

    async def _validate_body(self, upload: _Upload, request: Upload, layout: Layout) -> float:
        """Return the update's norm, or raise LomaraError."""
        ticket, slot = upload.ticket, upload.slot
        if upload.scanner is not None:
            max_norm = ticket.limits.compute_norm_limit(request.sample_count)
            max_change = ticket.limits.compute_integer_limit(request.sample_count)
            norm = upload.scanner.compute_accepted_norm(upload.digest, max_norm, max_change)
            if norm is not None:
                return norm
        arguments = (layout, request.sample_count, upload.digest, self._sums.needs_valid_chunks)
        if _is_validated_on_loop(layout, slot):
            return validate_upload(ticket, slot.map_data(), *arguments)
        async with self._validations:
            data = await slot.load_data()
            threads = self._context.compute_threads
            return await threads.run(validate_upload, ticket, data, *arguments)

    async def _commit(
        self, upload: _Upload, request: Upload, layout: Layout | None
    ) -> Answer | Failure:
        """`layout` is None for an inline upload, whose header is not checked yet."""
        context, ticket = self._context, upload.ticket
        try:
            if layout is None:
                layout = await self._admit_inline_upload(ticket, request)
            self._sums.check_ticket(ticket)
            norm = await self._validate_body(upload, request, layout)
            update = create_update(ticket, request, norm)
            answer = await self._sums.commit_update(
                ticket,
                layout,
                upload.slot,
                upload.digest,
                update,
                request.confirms_sum,
                request.is_dithered,
            )
            if answer is None:
                answer = await asyncio.shield(context.resolver.resolve_lease(ticket.lease))
            self._recent_answers.record_answer(answer)
            return answer
        except OSError as error:
            return Failure("unavailable", f"cannot read the spool: {error.strerror}")
        except NormLimitError as error:
            excess = ticket.limits.create_excess(error.norm, request.sample_count)
            message = f"{describe_excess(excess.norm, excess.limit, excess.key)}; {error.detail}"
            return await self._reject_update(ticket, LomaraError(error.code, message), excess)
        except LomaraError as error:
            # The box may send it again while it holds the lease.
            if error.code == "corrupt" or (error.code == "unavailable" and layout is None):
                return Failure(error.code, error.message)
            return await self._reject_update(ticket, error)
        finally:
            self._drop_upload(upload)

    async def _reject_update(
        self, ticket: Ticket, error: LomaraError, excess: NormExcess | None = None
    ) -> Answer:
        report = UpdateRejected(ticket.lease, error.code, error.message, excess)
        if excess:
            report.comparable_leases = self._sums.list_comparable_leases(ticket, excess)
        self._context.send_report(report)
        answer = await asyncio.shield(self._context.resolver.resolve_lease(ticket.lease))
        if isinstance(answer, Rejection) and answer.code == error.code and not answer.is_forgotten:
            answer = Rejection(ticket.lease, error.code, error.message)
        self._recent_answers.record_answer(answer)
        return answer

    async def _send_known_outcome(
        self, connection: Connection, ticket: Ticket, answer_on_control: bool = False
    ) -> bool:
        if answer := self._recent_answers.find_answer(ticket.lease):
            connection.send_header(convert_to_bulk_reply(answer))
            return True
        upload = self._uploads.get(ticket.lease)
        if upload is None or upload.outcome is None:
            return False
        connection.send_header(Received())
        if answer_on_control:
            upload.outcome.add_done_callback(partial(self._send_control_answer, ticket.lease))
        else:
            await self._send_outcome(connection, upload.outcome)
        return True

    def _send_control_answer(self, lease_id: str, _: object) -> None:
        self._send_answer(self._recent_answers.find_answer(lease_id) or NoAnswer(lease_id))

    def _send_inline_answer(self, lease_id: str, _: object) -> None:
        answer = self._recent_answers.find_answer(lease_id)
        self._send_answer(answer or NoAnswer(lease_id, is_discarded=True))

    async def _send_outcome(
        self, connection: Connection, outcome: asyncio.Task[Answer] | asyncio.Task[Answer | Failure]
    ) -> None:
        """The outcome proceeds whether or not the box stays to read it."""
        while connection.is_open:
            await asyncio.wait([outcome], timeout=_ANSWER_PENDING_SECONDS)
            if outcome.done():
                connection.send_header(convert_to_bulk_reply(outcome.result()))
                return
            self._context.link.check_quorum()
            connection.send_header(Pending())

"""One lease on a box: download, local work and upload, within the lease's deadline."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field
from functools import partial

from lomara.agent.download import ModelDownload
from lomara.agent.elastic import UpdateSizes, compute_stop_time
from lomara.agent.inline import InlineBodies
from lomara.agent.outages import OutageTimer
from lomara.agent.pacing import DeadlineUnreachableError, Link, Pacer
from lomara.agent.redelivery import Redelivery
from lomara.agent.work import (
    BoxHost,
    HeldOutMetrics,
    Outcome,
    RestoredUpload,
    ScalarsByTask,
    Update,
    Work,
    WorkError,
    WorkLimit,
)
from lomara.protocol.box import (
    MEMBER_ERROR_PREFIX,
    Evaluation,
    Extend,
    Grant,
    GrantedFrozen,
    Receipt,
    Rejection,
)
from lomara.protocol.clock import REAL_TIME_CLOCK, ClusterClock
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import split_gateway_address
from lomara.protocol.uplink import MIN_UPDATE_FRACTIONS
from lomara.protocol.values import BYTES_PER_MEGABIT, MAX_SCALAR_MAGNITUDE, get_non_finite_marker
from lomara.transport.box_client import (
    BoxTransferClient,
    CompletedUpload,
    UploadOrphanedError,
    consume_download_part,
)
from lomara.transport.connection import Consumer
from lomara.transport.messages import Download, Upload

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class LeaseContext:
    """What the leases of one box share."""

    host: BoxHost
    transfers: BoxTransferClient
    uplink: Link
    downlink: Link
    connected: asyncio.Event
    send_evaluation: Callable[[Evaluation], Awaitable[None]]
    resolve_earlier_updates: Callable[[Grant], Awaitable[None]]
    send_extension: Callable[[Extend], None]
    inline_bodies: InlineBodies = field(default_factory=InlineBodies)
    clock: ClusterClock = REAL_TIME_CLOCK
    home_bulk_address: str = ""
    accepts_member_sample_counts: bool = False  # As in the latest Welcome.
    requires_gateway: bool = False  # No transfer goes to the cluster's own nodes.
    # An update goes to one gateway once, because two sums with it could reveal it.
    has_min_sum_size: bool = False
    update_sizes: UpdateSizes = field(default_factory=UpdateSizes)  # Of elastic leases.


def add_non_finite_markers(names: Collection[str]) -> list[str]:
    return [*names, *map(get_non_finite_marker, names)]


def select_scalars(scalars: ScalarsByTask, names: Collection[str]) -> ScalarsByTask:
    """Keep the finite scalars that have one of `names`."""
    return {
        task: {
            name: value
            for name, value in values.items()
            if name in names and abs(value) <= MAX_SCALAR_MAGNITUDE
        }
        for task, values in scalars.items()
    }


class Lease:
    """Runs from construction, and calls on_end once its slice of the box is free again."""

    def __init__(
        self,
        grant: Grant,
        max_uplink_mbps: float,
        context: LeaseContext,
        on_end: Callable[["Lease"], None],
        restored: RestoredUpload | None = None,
    ) -> None:
        self.grant = grant
        self.uplink_mbps = grant.uplink_mbps  # Its present slice: 0 while it is suspended.
        self.outcome: Outcome = "failed"
        self.error_type: str | None = None
        self.work: Work | None = restored.work if restored else None
        self.is_restored = restored is not None  # So a worker may have all of its update.
        # An earlier process has released it, so it has no slice and only repeats its update.
        self._is_repetition = restored is not None and restored.is_sent
        self.is_upload_saved = self.is_restored  # The next process can resume it.
        self.cached_download: ModelDownload | None = None  # None: the box has no cache for it.
        self._upload: tuple[Upload, Update, CompletedUpload] | None = None
        self._saved_address = restored.address if restored else ""  # It may have the last byte.
        self.confirmation_address = self._saved_address  # Its worker may propose a sum.
        self._bulk_address = self._saved_address or grant.bulk_address
        self._resume_address = ""  # A worker that the lease has left, and its upload has not.
        self.phase_seconds: list[float] = []  # Download, training and upload, without suspensions.
        self._context = context
        self._on_end = on_end
        self.is_stopping = False
        self.is_body_sent = False
        self.update_size: int | None = None
        self.done_fraction: float | None = None  # The work that its update reports.
        self.is_work_fixed = False
        self._target_fraction = grant.work_fraction
        self._is_abandoned = False
        self._resend_timeout: asyncio.Timeout | None = None  # Not None during a resend.
        self._max_uplink_mbps = max_uplink_mbps
        self._download_pacer: Pacer | None = None
        self._upload_pacer: Pacer | None = None
        self._active_seconds = 0.0  # Cluster seconds of the present phase, until _active_time.
        self._active_time = time.monotonic()
        self._deadline = self._active_time + context.clock.to_real_seconds(grant.timeout_seconds)
        if restored is not None:
            self._deadline = self._active_time + restored.deadline_wall_time - time.time()
        min_upload_bytes = grant.model_size * MIN_UPDATE_FRACTIONS[grant.encoding] * grant.train
        uplink_rate = context.clock.to_real_rate(max_uplink_mbps * BYTES_PER_MEGABIT)
        self._work_deadline = self._deadline - (min_upload_bytes and min_upload_bytes / uplink_rate)
        self._is_work_done = self.is_restored
        self._timer = self._schedule_expiry()
        self._outages = OutageTimer(
            context.clock.to_real_seconds(grant.max_extension_seconds),
            self._extend_deadline,
            lambda: not (self.uplink_mbps or self.task.done()),
        )
        self.task = asyncio.create_task(self._run_phases())
        self.task.add_done_callback(self._finish)
        if restored is not None:
            # When the earlier process stopped is unknown, so this is an upper bound.
            self._outages.add_seconds(time.time() - restored.start_wall_time)

    def stop(self, outcome: Outcome) -> None:
        # A second cancellation would interrupt the wait for the trainer's exit.
        if not self.is_stopping and self.task.cancel():
            self.is_stopping = True
            self.outcome = outcome

    def abandon(self) -> None:
        """Send nothing more for this lease, also if its update is uploaded and has no answer."""
        self.stop("revoked")
        if self._resend_timeout is not None and not self._is_abandoned:
            self._resend_timeout.reschedule(0)
        self._is_abandoned = True

    def set_slice(self, uplink_mbps: float) -> None:
        """0 suspends the lease. The caller then updates the rates of both links."""
        self._count_active_time()
        was_suspended, is_suspended = not self.uplink_mbps, not uplink_mbps
        self.uplink_mbps = uplink_mbps
        if self._upload_pacer is not None:
            self._upload_pacer.slice_mbps = uplink_mbps
            self._upload_pacer.is_recovering &= not is_suspended
        if self._download_pacer is not None:
            self._download_pacer.slice_mbps = self._get_downlink_mbps()
        self._update_work_limit()
        if self.work is not None and is_suspended != was_suspended:
            self.work.set_suspended(is_suspended)

    def set_work(self, work_fraction: float) -> None:
        self._target_fraction = work_fraction
        self._update_work_limit()

    def _update_work_limit(self) -> None:
        grant, context = self.grant, self._context
        if grant.work_bounds is None or self.work is None or self._is_work_done:
            return
        size = context.update_sizes.estimate_size(grant)
        stop_time = compute_stop_time(self._deadline, size, self.uplink_mbps, context.clock)
        self.work.set_limit(WorkLimit(self._target_fraction, stop_time))

    def move(self, bulk_address: str) -> None:
        """Leave the lease's worker, which the leader has found to have failed.

        An upload that has no time to start again stays for as long as that worker takes its bytes:
        a worker that is only cut off can still commit it when it returns.
        """
        previous_address, self._bulk_address = self._bulk_address, bulk_address
        if previous_address == bulk_address:
            return
        if self._upload_pacer is None or self._upload_pacer.can_restart():
            self._context.transfers.interrupt_transfers(previous_address)
        else:
            self._resume_address = previous_address

    def report_extension(self) -> None:
        """Call after each Welcome too, since the message may have been lost."""
        if self._outages.lost_seconds:
            seconds = self._context.clock.to_cluster_seconds(self._outages.lost_seconds)
            self._context.send_extension(Extend(self.grant.lease, round(seconds, 3)))

    def update_timeout(self, timeout_seconds: float) -> None:
        """Follow the leader's deadline, which an outage of the cluster postpones."""
        real_seconds = self._context.clock.to_real_seconds(timeout_seconds)
        deadline = time.monotonic() + real_seconds + self._outages.lost_seconds
        if deadline > self._deadline:
            self._postpone_deadline(deadline - self._deadline)

    def _extend_deadline(self, seconds: float) -> None:
        self._postpone_deadline(seconds)
        self.report_extension()

    def _postpone_deadline(self, seconds: float) -> None:
        self._deadline += seconds
        self._work_deadline += seconds
        for pacer in filter(None, (self._download_pacer, self._upload_pacer)):
            pacer.deadline += seconds
        if not self.task.done():
            self._timer.cancel()
            self._timer = self._schedule_expiry()
            self._update_work_limit()

    def drop_update(self) -> None:
        """Free the update's bytes now. A reference cycle can keep this object for long."""
        self._upload = None

    async def wait_for_answer(self) -> Receipt | Rejection | None:
        """Return a worker's answer to the uploaded update, or None if none can give one."""
        if self._upload is None:
            return None
        context, (request, update, upload) = self._context, self._upload
        resend_update = partial(self._resend_update, request, update)
        # An extension gives the time for a repetition, which min_sum_size forbids.
        outages = None if context.has_min_sum_size else self._outages
        redelivery = Redelivery(
            context.connected,
            lambda: self._deadline,
            outages,
            resend_update,
            self._is_allowed_address,
        )
        return await redelivery.wait_for_answer(upload)

    async def _resend_update(
        self, request: Upload, update: Update, failed_address: str
    ) -> CompletedUpload:
        """The lease's slice has been released, so this uses the idle uplink, or a fixed slice."""
        context, link = self._context, self._context.uplink
        is_fixed = self.grant.is_uplink_fixed
        slice_mbps = self.grant.uplink_mbps if is_fixed else 0.0
        if context.has_min_sum_size:
            raise LomaraError("forbidden", "min_sum_size forbids sending an update again")
        if self._is_abandoned:
            raise LomaraError("forbidden", "the policy's rules for the update have changed")

        def get_addresses() -> list[str]:
            return sorted(self._get_bulk_addresses(), key=lambda item: item == failed_address)

        context.host.record_resend_start(self.grant, update)
        try:
            async with asyncio.timeout(None) as self._resend_timeout:
                with Pacer(
                    link, slice_mbps, update.size, self._deadline, context.clock, is_fixed=is_fixed
                ) as pacer:
                    if not is_fixed:
                        pacer.start_repetition()
                    self._upload_pacer = pacer
                    pacer.record_failure(update.size)
                    self._outages.record_failure(pacer, 0.0)
                    return await context.transfers.upload(
                        get_addresses,
                        request,
                        update.body,
                        pacer.acquire,
                        pacer.set_offset,
                        is_earlier_release=self._is_earlier_release,
                        offsets={failed_address: update.size},
                        can_return=self._can_return,
                        on_body=update.record.save_address if update.record else None,
                    )
        except TimeoutError:
            raise LomaraError("forbidden", "the lease was abandoned during a resend") from None
        finally:
            self._resend_timeout = None

    def _get_downlink_mbps(self) -> float:
        return self._context.downlink.mbps if self.uplink_mbps else 0.0

    def _count_active_time(self) -> None:
        now = time.monotonic()
        if self.uplink_mbps:
            self._active_seconds += self._context.clock.to_cluster_seconds(now - self._active_time)
        self._active_time = now

    def _schedule_expiry(self) -> asyncio.TimerHandle:
        deadline = self._deadline if self._is_work_done else self._work_deadline
        delay = deadline - time.monotonic()
        return asyncio.get_running_loop().call_later(delay, self.stop, "expired")

    def _finish(self, task: asyncio.Task[Outcome]) -> None:
        self._timer.cancel()
        self._outages.stop()
        self._end_phase()
        try:
            self.outcome = task.result()
        except asyncio.CancelledError:
            pass
        except (DeadlineUnreachableError, UploadOrphanedError):
            self.outcome = "expired"
        except WorkError as error:
            self.error_type = error.error_type
        except LomaraError as error:
            logger.warning(error.message, extra={"lease": self.grant.lease, "code": error.code})
            self.error_type = error.code
        except Exception:
            logger.exception("the lease failed", extra={"lease": self.grant.lease})
            self.error_type = "agent_error"
        if self.is_body_sent and self.outcome in ("expired", "vanished"):
            self.outcome = "uploaded"  # A worker may have the update, so the box asks about it.
        self._on_end(self)

    def _end_phase(self) -> None:
        self._count_active_time()
        self.phase_seconds.append(self._active_seconds)
        self._active_seconds = 0.0

    async def _run_phases(self) -> Outcome:
        if self.work is None:
            self.work = self._context.host.create_work(self.grant)
            self._update_work_limit()
            if not self.uplink_mbps:
                self.work.set_suspended(True)
            await self._download_model(self.work)
            await self._context.resolve_earlier_updates(self.grant)
        self._end_phase()
        result = await self.work.compute_result()
        self._end_phase()
        self._timer.cancel()
        self._is_work_done = True
        self._timer = self._schedule_expiry()
        if result.update is None:
            await self._send_metrics(result.metrics)
            return "evaluated"
        if result.update.sample_count <= 0:
            raise WorkError("no_samples")
        if result.member_error_type and not self._context.accepts_member_sample_counts:
            raise WorkError(result.member_error_type)  # The member would count as trained.
        await self._upload_update(result.update)
        if result.member_error_type:
            self.error_type = f"{MEMBER_ERROR_PREFIX}{result.member_error_type}"[:64]
        return "uploaded"

    async def _send_metrics(self, metrics: HeldOutMetrics | None) -> None:
        if metrics is not None and metrics.sample_count > 0:
            scalars = select_scalars(metrics.scalars, add_non_finite_markers(self.grant.scalars))
            evaluation = Evaluation(self.grant.lease, metrics.sample_count, scalars)
            evaluation.member_sample_counts = metrics.member_sample_counts
            evaluation.arrays = metrics.arrays
            await self._context.send_evaluation(evaluation)

    def _get_bulk_addresses(self) -> list[str]:
        context = self._context
        addresses = [self._bulk_address, context.home_bulk_address]
        if self._resume_address:
            addresses.append(self._resume_address)
        if context.requires_gateway:
            addresses = [address for address in addresses if split_gateway_address(address)[0]]
            if not addresses:
                raise LomaraError("forbidden", "the site requires a gateway, and the box has none")
        return addresses

    def _can_return(self, bulk_address: str) -> bool:
        """With min_sum_size, an update at a gateway that the lease has left may find no sum."""
        if self._context.has_min_sum_size:
            return bulk_address in (self._bulk_address, self._resume_address)
        return self._is_allowed_address(bulk_address)

    def _is_allowed_address(self, bulk_address: str) -> bool:
        return not self._context.requires_gateway or bool(split_gateway_address(bulk_address)[0])

    def _is_earlier_release(self, bulk_address: str) -> bool:
        """Only the box's own worker states this, so a site's other gateways are taken to match."""
        context = self._context
        return not context.accepts_member_sample_counts and (
            bulk_address == context.home_bulk_address
            or bool(split_gateway_address(bulk_address)[0])
        )

    async def _download_model(self, work: Work) -> None:
        cache, download = None, ModelDownload(self.grant, self._transfer_body)
        if self.grant.patches is not None:
            cache = self._context.host.open_version_cache(self.grant, work)
        if cache is not None or self.grant.frozen is not None:
            self.cached_download = download
        if (frozen := self.grant.frozen) is not None:
            transfer = partial(self._transfer_frozen_tensors, frozen, download)
            await self._context.host.fetch_frozen_tensors(self.grant, transfer)
        await download.fetch_model(work, cache)

    async def _transfer_frozen_tensors(
        self, frozen: GrantedFrozen, download: ModelDownload, offset: int, consume: Consumer
    ) -> None:
        """Other leases wait for them too, so neither a suspension nor the deadline stops this."""
        context, size = self._context, frozen.size - offset
        download.byte_count += size
        with Pacer(context.downlink, context.downlink.mbps, size, math.inf, context.clock) as pacer:
            await context.transfers.download(
                self._get_bulk_addresses,
                self.grant.ticket,
                consume,
                pacer.acquire,
                size,
                offset=offset,
                blobs=(frozen.digest,),
            )

    async def _transfer_body(self, request: Download, size: int, consume: Consumer) -> None:
        context = self._context
        self._download_pacer = pacer = Pacer(
            context.downlink,
            self._get_downlink_mbps(),
            size,
            self._work_deadline,
            context.clock,
            max_mbps=context.downlink.mbps,
        )
        with pacer:
            body = await context.inline_bodies.take_body(self.grant, request, size)
            if body is not None:
                await pacer.acquire_all()
                consume_download_part(consume, body)
                return
            await context.transfers.download(
                self._get_bulk_addresses,
                request.ticket,
                consume,
                pacer.acquire,
                size,
                partial(self._outages.record_failure, pacer),
                request.offset,
                request.blobs,
            )
        self._outages.stop()

    async def _upload_inline(
        self, request: Upload, update: Update, pacer: Pacer
    ) -> CompletedUpload | None:
        """Return None if no byte was sent, and the update needs an `upload` request.

        Only a repetition recovers a lost inline upload, and min_sum_size forbids that.
        """
        context, transfers = self._context, self._context.transfers
        address = self._get_bulk_addresses()[0]
        if self.is_restored or context.has_min_sum_size or not pacer.is_single_burst:
            return None
        if not transfers.can_upload_inline(address, request.size):
            return None
        if update.record is not None:
            update.record.save_address(address)
        await pacer.acquire_all()
        upload = None
        if not context.has_min_sum_size:  # It can change during the wait.
            upload = transfers.upload_inline(address, request, update.body, self.grant.lease)
        if upload is None:
            pacer.set_offset(0)
        return upload

    async def _upload_update(self, update: Update) -> None:
        grant, context, size = self.grant, self._context, update.size
        self.update_size = size
        self.is_upload_saved = update.record is not None
        names = list(grant.scalars)
        if len(grant.members) > 1 and context.accepts_member_sample_counts:
            names = add_non_finite_markers(names)  # A large family's grant omits some.
        update.scalars = select_scalars(update.scalars, set(names))
        request = Upload(
            grant.ticket, size, update.digest, update.sample_count, update.scalars, update.affinity
        )
        request.member_sample_counts = update.member_sample_counts
        request.is_dithered = update.is_dithered
        request.confirms_sum = context.has_min_sum_size and context.host.sum_ledger is not None
        if grant.work_bounds:
            request.work_fraction = update.work_fraction or 1.0
            self.done_fraction, self.is_work_fixed = update.work_fraction, update.is_work_fixed
            context.update_sizes.record_size(grant, size)
        if self._is_repetition:
            upload = await self._resend_update(request, update, self._saved_address)
            self._upload = (request, update, upload)
            return
        context.host.record_upload_start(grant, update)
        self._upload_pacer = pacer = Pacer(
            context.uplink,
            self.uplink_mbps,
            size,
            self._deadline,
            context.clock,
            max_mbps=self._max_uplink_mbps,
            is_fixed=grant.is_uplink_fixed,
            lease=grant.lease,
        )

        exclusive_address = self._saved_address if context.has_min_sum_size else ""

        def record_address(address: str) -> None:
            if update.record is not None:
                update.record.save_address(address)
            if request.confirms_sum:
                self.confirmation_address = address

        def resume_upload(offset: int) -> None:
            self.is_body_sent |= pacer.moved_bytes >= size  # That attempt's worker may have it.
            pacer.set_offset(offset)
            if not offset and self.uplink_mbps and not grant.is_uplink_fixed:
                pacer.start_recovery()

        try:
            with pacer:
                inline_upload = await self._upload_inline(request, update, pacer)
                upload = inline_upload or await context.transfers.upload(
                    self._get_bulk_addresses,
                    request,
                    update.body,
                    pacer.acquire,
                    resume_upload,
                    grant.lease,
                    is_exclusive=context.has_min_sum_size,
                    is_earlier_release=self._is_earlier_release,
                    on_failure=partial(self._outages.record_failure, pacer),
                    can_return=self._can_return,
                    on_body=record_address,
                    offsets={self._saved_address: size} if self.is_restored else None,
                    exclusive_address=exclusive_address,
                )
        finally:
            self.is_body_sent |= pacer.moved_bytes >= size
        self.is_body_sent |= self.is_restored and not upload.is_rejected
        if self.is_body_sent:
            self._upload = (request, update, upload)
            if update.record is not None:
                update.record.mark_sent(is_inline=inline_upload is not None)
            return
        answer = await upload.wait_for_answer()  # The worker answered before the body.
        raise WorkError(answer.code if isinstance(answer, Rejection) else "conflict")

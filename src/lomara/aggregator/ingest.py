"""The part of a worker that serves boxes, which nodes and gateways share."""

import asyncio
import gc
import math
import resource
import ssl
from abc import ABC, abstractmethod
from contextlib import AsyncExitStack
from typing import Generic, NamedTuple, TypeVar

import msgspec

from lomara.aggregator.access import Peer
from lomara.aggregator.context import IngestContext
from lomara.aggregator.control import ControlService
from lomara.aggregator.control_port import ControlPort
from lomara.aggregator.resolver import REPEAT_SECONDS
from lomara.aggregator.statistics import WorkerStatistics
from lomara.aggregator.sums import SumWriter
from lomara.aggregator.transfers import TransferService
from lomara.aggregator.uploads import UploadReceiver
from lomara.protocol import link
from lomara.protocol.errors import LomaraError
from lomara.protocol.health import WorkerHealth
from lomara.storage.spool import Spool
from lomara.transport.connection import Connection
from lomara.transport.listener import Listener
from lomara.transport.messages import ServerRequest
from lomara.transport.server import BulkServer

# Shares of the descriptor limit.
_CONTROL_DESCRIPTOR_SHARE = 0.35
_BULK_DESCRIPTOR_SHARE = 0.55
# Real seconds.
_SWEEP_SECONDS = 0.25
_MAINTENANCE_SECONDS = 1.0
_CHECKPOINT_SECONDS = 2.0
_CERTIFICATE_CHECK_SECONDS = 60.0
_DRAIN_FRACTION_PER_SWEEP = 0.1
_SPOOL_REPORT_TOLERANCE = 0.1

_Context = TypeVar("_Context", bound=IngestContext)
_Sums = TypeVar("_Sums", bound=SumWriter)


class ListenSettings(NamedTuple):
    host: str
    control_port: int
    bulk_port: int
    ssl_context: ssl.SSLContext | None


class IngestWorker(ABC, Generic[_Context, _Sums]):
    """Connects the parts of a worker, and dispatches the leader's orders to them."""

    def __init__(
        self,
        context: _Context,
        info: link.WorkerInfo,
        listen: ListenSettings,
        spool: Spool,
        sums: _Sums,
    ) -> None:
        self._context = context
        self._info = msgspec.structs.replace(info, spool_bytes=spool.capacity_bytes)
        self._listen_settings = listen
        self._spool = spool
        self._sums = sums
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._uploads = UploadReceiver(
            context, spool, sums, lambda answer: self._control.send_answer(answer)
        )
        self._transfers = TransferService(context, self._uploads, sums, self.handle_server_request)
        self._control: ControlService = ControlService(
            context,
            info.bulk_address,
            int(descriptor_limit * _CONTROL_DESCRIPTOR_SHARE),
            self._transfers,
            sums,
        )
        self._bulk_server = BulkServer(
            self._transfers.create_handler, int(descriptor_limit * _BULK_DESCRIPTOR_SHARE)
        )

    @abstractmethod
    async def start(self, stack: AsyncExitStack) -> None:
        """Prepare what the subclass adds, before the worker listens and links."""

    @abstractmethod
    async def maintain(self) -> None:
        """Called every _MAINTENANCE_SECONDS."""

    async def finish_work(self) -> None:
        """Called at a stop, while the worker still has its link and its listeners."""

    async def handle_server_request(
        self, connection: Connection, peer: Peer, request: ServerRequest
    ) -> None:
        raise LomaraError("forbidden", "this worker serves only boxes")

    async def run(self) -> None:
        context = self._context
        async with AsyncExitStack() as stack:
            stack.callback(context.compute_threads.close)
            stack.push_async_callback(self._spool.close)
            await self.start(stack)
            stack.push_async_callback(context.tasks.close)
            stack.callback(self._sums.stop_batches)
            await self._listen(stack)
            async with asyncio.TaskGroup() as group:
                group.create_task(context.clock.run())
                group.create_task(context.load.run(self._bulk_server.get_queue_seconds))
                group.create_task(context.link.run())
                group.create_task(self._run_sweeps())
                group.create_task(self._run_maintenance())
                group.create_task(self._run_certificate_checks())
                checkpoints = group.create_task(self._run_checkpoints())
                try:
                    await asyncio.Future()
                finally:
                    context.is_stopping = True
                    await self.finish_work()
                    checkpoints.cancel()
                    await asyncio.wait([checkpoints])
                    self._transfers.is_closed = True
                    await self._uploads.save_last_checkpoints()

    def on_link_opened(self, is_new_session: bool) -> None:
        self._control.reset_connections(is_new_session)
        if is_new_session:
            self._uploads.forget_answers()
        self._sums.repeat_reports()
        self._context.resolver.repeat_requests()
        self._context.link.send_report(link.SpoolChanged(self._info.spool_bytes))

    def get_info(self) -> link.WorkerInfo:
        return self._info

    def get_aggregating_round_ids(self) -> tuple[int, ...]:
        return ()

    def get_credits(self) -> link.Credits:
        return msgspec.structs.replace(self._context.load.get_credits(), health=self.get_health())

    def get_health(self) -> WorkerHealth:
        return self._spool.get_health()

    def on_order(self, order: link.Order) -> None:
        context = self._context
        match order:
            case link.GrantLeases():
                self._control.grant_leases(order)
            case link.SendSlices():
                self._control.send_slices(order)
            case link.SendWork(message):
                self._control.send_work(message)
            case link.SumVerdict():
                self._sums.apply_verdict(order)
            case link.WelcomeBox():
                self._control.welcome_box(order)
            case link.DisconnectBox():
                self._control.disconnect_box(order)
            case link.RevokeLease(lease_id):
                self._control.revoke_lease(lease_id)
                self._uploads.record_revocation(lease_id)
                self._sums.withdraw_update(lease_id)
            case link.AnswerBox(answer):
                context.resolver.record_answer(answer)
                self._sums.withdraw_update(answer.lease)
            case link.Directory():
                context.directory = order
                self._control.update_addresses(order)
                if context.access.update_revocations(order):
                    self._close_revoked_connections()

    def get_statistics(self) -> WorkerStatistics:
        return msgspec.structs.replace(
            self._context.statistics,
            box_count=self._control.box_count,
            ingress_bytes=self._context.load.upload_bytes,
            egress_bytes=self._context.load.download_bytes,
            spool_written_bytes=self._spool.written_bytes,
            buffer_bytes=self._context.buffers.used_bytes,
        )

    async def _listen(self, stack: AsyncExitStack) -> None:
        host, control_port, bulk_port, ssl_context = self._listen_settings
        stack.push_async_callback(self._bulk_server.close)
        await self._bulk_server.listen(host, bulk_port, ssl_context)
        stack.callback(self._control.abort_connections)
        port = ControlPort(ssl_context, self._context.access, self._control, self.get_statistics)
        stack.push_async_callback(Listener(host, control_port, port.open_connection).close)

    def _close_revoked_connections(self) -> None:
        self._control.close_revoked_connections()
        self._transfers.abort_revoked_transfers()

    async def _run_sweeps(self) -> None:
        while True:
            await asyncio.sleep(_SWEEP_SECONDS)
            self._control.check_connections(_DRAIN_FRACTION_PER_SWEEP)

    async def _run_checkpoints(self) -> None:
        while True:
            await asyncio.sleep(_CHECKPOINT_SECONDS)
            await self._uploads.save_checkpoints()

    async def _run_certificate_checks(self) -> None:
        while True:
            await asyncio.sleep(_CERTIFICATE_CHECK_SECONDS)
            self._close_revoked_connections()  # Also those whose certificate has expired.

    async def _run_maintenance(self) -> None:
        context = self._context
        while True:
            await asyncio.sleep(_MAINTENANCE_SECONDS)
            self._uploads.drop_expired_uploads()
            self._sums.forget_expired_leases()
            if context.link.has_quorum and not context.link.is_congested:
                context.resolver.repeat_requests(REPEAT_SECONDS)
            await self.maintain()
            context.memory_cache.evict_idle_blobs()
            if not context.buffers.has_space(0):
                gc.collect(1)  # A traceback's reference cycle can hold a large buffer.
            context.buffers.release_idle_buffers()
            await self._spool.refresh_capacity()
            spool_bytes = self._spool.capacity_bytes
            if not math.isclose(
                spool_bytes, self._info.spool_bytes, rel_tol=_SPOOL_REPORT_TOLERANCE
            ):
                self._info.spool_bytes = spool_bytes
                context.link.send_report(link.SpoolChanged(spool_bytes))

"""An aggregator worker: `python -m lomara.aggregator.worker NODE_DIRECTORY INDEX`."""

import argparse
import asyncio
import gc
import math
import resource
import zlib
from contextlib import AsyncExitStack
from pathlib import Path
from typing import assert_never

import msgspec

from lomara.aggregator.access import AccessPolicy
from lomara.aggregator.clock import ResponsiveClock
from lomara.aggregator.context import (
    CACHE_MEMORY_SHARE,
    UPLOAD_MEMORY_SHARE,
    WorkerContext,
)
from lomara.aggregator.control import ControlService
from lomara.aggregator.control_port import ControlPort
from lomara.aggregator.flush import FlushRule
from lomara.aggregator.link import LeaderLink
from lomara.aggregator.merging import Merger
from lomara.aggregator.resolver import Resolver
from lomara.aggregator.statistics import WorkerStatistics
from lomara.aggregator.subtotals import SubtotalStore
from lomara.aggregator.sums import ReplicatedSumStore, SumWriter
from lomara.aggregator.tickets import TicketSigner
from lomara.aggregator.transfers import TransferService
from lomara.aggregator.uploads import UploadReceiver
from lomara.config import (
    NodeConfig,
    get_bulk_offset,
    get_control_offset,
    load_node_config,
)
from lomara.protocol import link
from lomara.runtime.concurrency import BackgroundTasks, ThreadPool
from lomara.runtime.process import run_process
from lomara.security.expiry import read_expiry_time
from lomara.storage.buffers import BufferPool
from lomara.storage.node_blobs import NodeBlobs
from lomara.storage.spool import Spool
from lomara.transport.listener import Listener
from lomara.transport.server import BulkServer

COMPUTE_THREAD_COUNT = 3
# Shares of the descriptor limit.
_CONTROL_DESCRIPTOR_SHARE = 0.35
_BULK_DESCRIPTOR_SHARE = 0.55
# Real seconds.
_SWEEP_SECONDS = 0.25
_MAINTENANCE_SECONDS = 1.0
_CERTIFICATE_CHECK_SECONDS = 60.0
_DRAIN_FRACTION_PER_SWEEP = 0.1
_SPOOL_REPORT_TOLERANCE = 0.1


class Worker:
    """Connects the parts of a worker, and dispatches the leader's orders to them."""

    def __init__(self, config: NodeConfig, index: int) -> None:
        self._index = index
        self._certificate_expiry_time = read_expiry_time(config.credentials.certificate_path)
        clock = ResponsiveClock()
        leader_link = LeaderLink(config, clock, self._get_info, self)
        memory_bytes = config.worker_memory_bytes
        buffers = BufferPool(memory_bytes)
        self._context = context = WorkerContext(
            config=config,
            clock=clock,
            link=leader_link,
            directory=link.Directory([], [], config.cluster.copy_count, [], [], []),
            access=AccessPolicy(config.cluster.insecure),
            tickets=TicketSigner(config.ticket_secret),
            resolver=Resolver(leader_link.send_report),
            buffers=buffers,
            blobs=NodeBlobs(
                config,
                buffers,
                int(memory_bytes * CACHE_MEMORY_SHARE),
                self._get_directory,
                leader_link.send_report,
            ),
            compute_threads=ThreadPool("compute", COMPUTE_THREAD_COUNT),
            tasks=BackgroundTasks(),
            statistics=WorkerStatistics(),
        )
        self._spool = Spool(
            config.spool_directory / f"worker-{index}",
            buffers,
            context.get_memory_share(UPLOAD_MEMORY_SHARE),
            config.worker_spool_bytes,
            config.spec.worker_count,
        )
        self._reported_spool_bytes = self._spool.capacity_bytes
        self._sums = SumWriter(context, FlushRule(context.time_scale), ReplicatedSumStore(context))
        self._uploads = UploadReceiver(
            context, self._spool, self._sums, lambda answer: self._control.send_answer(answer)
        )
        self._subtotals = SubtotalStore(context, self._get_info().name)
        self._transfers = TransferService(context, self._uploads, self._sums, self._subtotals)
        self._merger = Merger(context, self._subtotals)
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._control = ControlService(
            context,
            self._get_info().bulk_address,
            int(descriptor_limit * _CONTROL_DESCRIPTOR_SHARE),
        )
        self._bulk_server = BulkServer(
            self._transfers.create_handler, int(descriptor_limit * _BULK_DESCRIPTOR_SHARE)
        )

    async def run(self) -> None:
        context = self._context
        async with AsyncExitStack() as stack:
            stack.callback(context.compute_threads.close)
            stack.push_async_callback(self._spool.close)
            stack.push_async_callback(context.blobs.close)
            stack.push_async_callback(context.tasks.close)
            await self._listen(stack)
            async with asyncio.TaskGroup() as group:
                group.create_task(context.clock.run())
                group.create_task(context.load.run(self._bulk_server.get_queue_seconds))
                group.create_task(context.link.run())
                group.create_task(self._run_sweeps())
                group.create_task(self._run_maintenance())
                group.create_task(self._run_certificate_checks())
                if self._index == 0:
                    group.create_task(context.blobs.run_scrub())

    def on_link_opened(self, is_new_session: bool) -> None:
        self._control.reset_connections(is_new_session)
        self._sums.repeat_reports()
        self._context.resolver.repeat_questions()
        self._context.link.send_report(link.SpoolChanged(self._reported_spool_bytes))

    def get_merging_round_ids(self) -> tuple[int, ...]:
        return self._merger.get_merging_round_ids()

    def get_credits(self) -> link.Credits:
        return self._context.load.get_credits()

    def on_order(self, order: link.Order) -> None:
        context = self._context
        match order:
            case link.GrantLeases():
                self._control.grant_leases(order)
            case link.SendSlices():
                self._control.send_slices(order)
            case link.SumVerdict():
                self._sums.apply_verdict(order)
            case link.AccumulateSums() | link.CompactSums() | link.MergeRound() | link.ComposeJob():
                self._merger.start_order(order)
            case link.WelcomeBox():
                self._control.welcome_box(order)
            case link.DisconnectBox():
                self._control.disconnect_box(order.connection)
            case link.RevokeLease(lease_id):
                self._control.revoke_lease(lease_id)
                self._sums.withdraw_update(lease_id)
            case link.AnswerBox(answer):
                context.resolver.record_answer(answer)
                self._sums.withdraw_update(answer.lease)
            case link.Directory():
                context.directory = order
                context.blobs.peers.client.set_timeout(order.peer_timeout_seconds)
                self._control.update_addresses(order)
                if context.access.update_revocations(order):
                    self._close_revoked_connections()
            case link.CopyBlob(blob):
                context.tasks.start(context.blobs.repair_copy(blob))
            case link.DeleteBlobs(blob_ids):
                self._delete_blobs(blob_ids)
            case link.ListBlobs(requested_time):
                context.tasks.start(context.blobs.report_inventory(requested_time))
            case link.MembersReserved() | link.RoundDeadlines():
                pass  # These are for gateways.
            case _:
                assert_never(order)

    def _delete_blobs(self, blob_ids: list[str]) -> None:
        """A node's workers divide its files. The next inventory finds those of a dead worker."""
        context = self._context
        self._subtotals.drop_subtotals(blob_ids)
        worker_count, own_ids = context.config.spec.worker_count, []
        for blob_id in blob_ids:
            context.blobs.memory_cache.remove(blob_id)
            if zlib.crc32(blob_id.encode()) % worker_count == self._index:
                own_ids.append(blob_id)
        context.tasks.start(context.blobs.delete(own_ids))

    def _get_directory(self) -> link.Directory:
        return self._context.directory

    def _get_info(self) -> link.WorkerInfo:
        spec, index = self._context.config.spec, self._index
        return link.WorkerInfo(
            name=f"{spec.name}/{index}",
            node=spec.name,
            control_address=spec.get_public_address(get_control_offset(index)),
            bulk_address=spec.get_public_address(get_bulk_offset(index)),
            peer_address=spec.get_peer_address(get_bulk_offset(index)),
            spool_bytes=self._reported_spool_bytes,
            certificate_expiry_time=self._certificate_expiry_time,
        )

    async def _listen(self, stack: AsyncExitStack) -> None:
        config = self._context.config
        ssl_context = None
        if not config.cluster.insecure:
            ssl_context = config.credentials.create_server_context()
        stack.push_async_callback(self._bulk_server.close)
        bulk_port = config.get_listen_port(get_bulk_offset(self._index))
        await self._bulk_server.listen(config.listen_host, bulk_port, ssl_context)

        stack.callback(self._control.abort_connections)
        port = ControlPort(ssl_context, self._context.access, self._control, self._get_statistics)
        control_port = config.get_listen_port(get_control_offset(self._index))
        listener = Listener(config.listen_host, control_port, port.open_connection)
        stack.push_async_callback(listener.close)

    def _get_statistics(self) -> WorkerStatistics:
        context = self._context
        return msgspec.structs.replace(
            context.statistics,
            box_count=self._control.box_count,
            durable_bytes=context.blobs.durable_bytes,
            spool_written_bytes=self._spool.written_bytes,
            buffer_bytes=context.buffers.used_bytes,
        )

    def _close_revoked_connections(self) -> None:
        self._control.close_revoked_connections()
        self._transfers.abort_revoked_transfers()

    async def _run_sweeps(self) -> None:
        while True:
            await asyncio.sleep(_SWEEP_SECONDS)
            self._control.check_connections(_DRAIN_FRACTION_PER_SWEEP)
            if not self._context.link.has_quorum:
                self._uploads.interrupt_uploads()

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
            self._subtotals.drop_idle_rounds()
            context.blobs.memory_cache.evict_idle_blobs()
            if not context.buffers.has_space(0):
                gc.collect(1)  # A traceback's reference cycle can hold a large buffer.
            context.buffers.release_idle_buffers()
            await self._spool.refresh_capacity()
            spool_bytes = self._spool.capacity_bytes
            if not math.isclose(
                spool_bytes, self._reported_spool_bytes, rel_tol=_SPOOL_REPORT_TOLERANCE
            ):
                self._reported_spool_bytes = spool_bytes
                context.link.send_report(link.SpoolChanged(spool_bytes))


def main() -> None:
    parser = argparse.ArgumentParser(description="Run one aggregator worker of a node.")
    parser.add_argument("node_directory", type=Path)
    parser.add_argument("index", type=int)
    arguments = parser.parse_args()

    async def run_worker() -> None:
        await Worker(load_node_config(arguments.node_directory), arguments.index).run()

    run_process(f"worker-{arguments.index}", run_worker)


if __name__ == "__main__":
    main()

"""An aggregator worker: `python -m lomara.aggregator.worker NODE_DIRECTORY INDEX [--cell N]`."""

import argparse
import asyncio
import time
import zlib
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

from lomara.aggregator.access import Peer
from lomara.aggregator.commit import MAX_BATCH_SIZE, SumCommitter
from lomara.aggregator.context import (
    SUM_MEMORY_SHARE,
    UPLOAD_MEMORY_SHARE,
    WorkerContext,
)
from lomara.aggregator.gateway_sums import GatewaySumReceiver
from lomara.aggregator.held_sums import HoldingSumWriter
from lomara.aggregator.ingest import IngestWorker, ListenSettings
from lomara.aggregator.rounds import RoundAggregator
from lomara.aggregator.statistics import WorkerStatistics
from lomara.aggregator.subtotals import SubtotalStore
from lomara.aggregator.tickets import SumKey
from lomara.config import (
    NodeConfig,
    get_bulk_offset,
    get_control_offset,
    get_process_name,
    load_node_config,
)
from lomara.protocol import link
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.protocol.health import WorkerHealth
from lomara.runtime.process import run_process
from lomara.runtime.version import get_version
from lomara.security.expiry import read_expiry_time
from lomara.storage.blob_service import BlobService
from lomara.storage.spool import Spool
from lomara.transport.connection import Connection
from lomara.transport.link_budget import LINK_BUDGET, TransferPriority, use_priority
from lomara.transport.messages import (
    AddSums,
    Backlog,
    BlobRequest,
    GetBacklog,
    GetBlob,
    GetRange,
    PrefetchModel,
    PutPatchedBlob,
    PutStripe,
    PutSum,
    ServerRequest,
    Stored,
    TakeEvaluations,
)
from lomara.transport.stream import NODE_STREAM_WEIGHT

# Real seconds for which a stopping worker completes uploads and commits them.
MAX_STOP_SECONDS = 8.0
_STOP_POLL_SECONDS = 0.05


def _describe_worker(config: NodeConfig, index: int) -> link.WorkerInfo:
    spec = config.spec
    return link.WorkerInfo(
        name=f"{spec.name}/{index}",
        node=spec.name,
        control_address=spec.get_public_address(get_control_offset(index), config.cell),
        bulk_address=spec.get_public_address(get_bulk_offset(index), config.cell),
        peer_address=spec.get_peer_address(get_bulk_offset(index), config.cell),
        spool_bytes=0,
        certificate_expiry_time=read_expiry_time(config.credentials.certificate_path),
        shared_address=config.get_shared_address(spec),
        version=get_version(),
    )


def _get_order_priority(order: link.Order) -> TransferPriority:
    """A round's aggregation also waits for the additions that earlier orders have started."""
    is_awaited = not isinstance(order, link.CompactSums) or order.is_urgent
    return TransferPriority.PUBLICATION if is_awaited else TransferPriority.SUM


def _get_request_priority(request: ServerRequest) -> TransferPriority:
    is_awaited = isinstance(request, PutStripe | PutPatchedBlob | AddSums | GetRange)
    is_awaited |= isinstance(request, GetBlob) and request.is_awaited
    return TransferPriority.PUBLICATION if is_awaited else TransferPriority.SUM


class Worker(IngestWorker[WorkerContext, HoldingSumWriter]):
    """A worker of one of the cluster's own nodes also stores blobs and aggregates rounds."""

    def __init__(self, config: NodeConfig, index: int) -> None:
        self._index = index
        context, info = WorkerContext(config, self), _describe_worker(config, index)
        spool = Spool(
            config.spool_directory / f"worker-{index}",
            context.buffers,
            context.get_memory_share(UPLOAD_MEMORY_SHARE),
            config.worker_spool_bytes,
            config.total_worker_count,
        )
        sum_bytes = context.get_memory_share(SUM_MEMORY_SHARE)
        committer: SumCommitter[SumKey] = SumCommitter(
            MAX_BATCH_SIZE if config.cluster.group_commit else 1
        )
        sums = HoldingSumWriter(context, committer, sum_bytes)
        listen = ListenSettings(
            config.listen_host,
            config.get_listen_port(get_control_offset(index)),
            config.get_listen_port(get_bulk_offset(index)),
            None if config.cluster.insecure else config.credentials.create_server_context(),
        )
        super().__init__(context, info, listen, spool, sums)
        self._blob_service = BlobService(context.blobs, context.buffers, sum_bytes)
        self._gateway_sums = GatewaySumReceiver(context, spool)
        self._subtotals = SubtotalStore(context, info.name)
        self._rounds = RoundAggregator(context, self._subtotals)

    async def start(self, stack: AsyncExitStack) -> None:
        stack.push_async_callback(self._context.blobs.close)
        self._context.tasks.start(
            self._context.blobs.run_probes(self._context.link.get_cluster_time)
        )
        self._context.tasks.start(self._context.blobs.run_disk_checks())
        budget = LINK_BUDGET.run(self._list_probe_addresses, lambda: self._context.link.is_open)
        self._context.tasks.start(budget)
        if self._index == 0:
            self._context.tasks.start(self._context.blobs.run_scrub())
            self._context.tasks.start(self._context.blobs.watch_directory())

    def _list_probe_addresses(self) -> list[str]:
        """Return an address of each other live node, beginning with the next ones by name."""
        node = self._context.node
        workers = sorted(self._context.directory.workers, key=lambda x: (x.node < node, x.name))
        return list({x.node: x.peer_address for x in workers if x.node != node}.values())

    async def maintain(self) -> None:
        config = self._context.config  # `cell add` changes its number of workers.
        self._spool.set_budget(config.worker_spool_bytes, config.total_worker_count)
        self._subtotals.drop_idle_rounds()
        self._rounds.preparations.drop_expired_preparations()
        self._rounds.drop_expired_results()

    async def finish_work(self) -> None:
        """Uploads with a checkpoint are not waited for, because the next process resumes them."""
        self._sums.flush_updates()
        end_time = time.monotonic() + MAX_STOP_SECONDS
        while (
            self._uploads.count_active_uploads(only_without_checkpoint=True)
            and self._context.link.has_quorum
            and time.monotonic() < end_time
        ):
            await asyncio.sleep(_STOP_POLL_SECONDS)

    async def handle_server_request(
        self, connection: Connection, peer: Peer, request: ServerRequest
    ) -> None:
        if isinstance(request, PutSum):
            await self._gateway_sums.handle_request(connection, peer, request)
            return
        if isinstance(request, GetBacklog):
            self._context.access.check_role(peer, "gateway")
            connection.send_header(Backlog(self._gateway_sums.backlog_bytes))
            return
        if isinstance(request, TakeEvaluations):
            raise LomaraError("forbidden", "only a gateway accepts put_evaluations")
        self._context.access.check_role(peer, "node")
        connection.stream.weight = NODE_STREAM_WEIGHT
        if isinstance(request, BlobRequest):
            sender = peer.identity.name if peer.identity else ""
            with use_priority(_get_request_priority(request)):
                await self._blob_service.handle_request(connection, request, sender)
        elif isinstance(request, PrefetchModel):
            if request.previous_id in self._context.layouts:
                self._rounds.prefetch_model(request.model, request.job)
            connection.send_header(Stored())
        else:
            with use_priority(_get_request_priority(request)):
                await self._subtotals.handle_request(connection, request)

    def on_link_opened(self, is_new_session: bool) -> None:
        super().on_link_opened(is_new_session)
        self._rounds.record_link_opening(is_new_session)

    def get_aggregating_round_ids(self) -> tuple[int, ...]:
        return self._rounds.get_aggregating_round_ids()

    def get_health(self) -> WorkerHealth:
        spool, blobs = super().get_health(), self._context.blobs.get_health()
        if not blobs.slowness:
            self._context.overdue_sum_sizes.clear()
        return WorkerHealth(
            blobs.failure or spool.failure,
            blobs.slowness or spool.slowness,
            blobs.oldest_blob_time,
            tuple(self._context.overdue_sum_sizes),
            self._context.config.cluster_file.is_unsaved,
            blobs.is_slow_without_work,
            is_stopping=self._context.is_stopping,
            upload_count=self._count_drain_uploads(),
            disk_problem=blobs.disk_problem,
        )

    def _count_drain_uploads(self) -> int | None:
        context = self._context
        if context.node not in context.directory.draining_nodes:
            return None
        return self._uploads.count_active_uploads()

    def get_statistics(self) -> WorkerStatistics:
        statistics = super().get_statistics()
        statistics.durable_bytes = self._context.blobs.durable_bytes
        return statistics

    def on_order(self, order: link.Order) -> None:
        context = self._context
        match order:
            case (
                link.AccumulateSums()
                | link.CompactSums()
                | link.AggregateRound()
                | link.ComposeJob()
            ):
                with use_priority(_get_order_priority(order)):
                    self._rounds.start_order(order)
            case link.StoreSum(blob_id):
                self._sums.release_sum(blob_id)
            case link.SendReports():
                context.link.end_collection()
            case link.FetchSum():
                self._rounds.preparations.prefetch_sum(order)
            case link.PrepareRound():
                self._rounds.preparations.start_preparation(order)
            case link.CopyBlob(blob, progress_seconds, source):
                derive = partial(self._rounds.extract_again, blob, source) if source else None
                with use_priority(TransferPriority.REPAIR):
                    context.tasks.start(context.blobs.repair_copy(blob, progress_seconds, derive))
            case link.DeleteBlobs(blob_ids):
                self._delete_blobs(blob_ids)
            case link.ListBlobs():
                context.tasks.start(context.blobs.report_inventory(order))
            case link.Directory():
                context.blobs.peers.client.set_timeout(order.peer_timeout_seconds)
                super().on_order(order)
                self._sums.set_draining(context.node in order.draining_nodes)
            case _:
                super().on_order(order)

    def _delete_blobs(self, blob_ids: list[str]) -> None:
        """A node's workers divide its files. The next inventory finds those of a dead worker."""
        context = self._context
        self._subtotals.drop_subtotals(blob_ids)
        self._rounds.cancel_outdated_aggregations(set(blob_ids))
        worker_count, own_ids = context.config.spec.worker_count, []
        for blob_id in blob_ids:
            context.blobs.memory_cache.remove(blob_id)
            if zlib.crc32(blob_id.encode()) % worker_count == self._index:
                own_ids.append(blob_id)
        context.tasks.start(context.blobs.delete(own_ids))


def main() -> None:
    parser = argparse.ArgumentParser(description="Run one aggregator worker of a node.")
    parser.add_argument("node_directory", type=Path)
    parser.add_argument("index", type=int)
    parser.add_argument("--cell", type=int, default=ROOT_CELL)
    arguments = parser.parse_args()

    async def run_worker() -> None:
        config = load_node_config(arguments.node_directory, arguments.cell)
        await Worker(config, arguments.index).run()

    run_process(get_process_name(f"worker-{arguments.index}", arguments.cell), run_worker)


if __name__ == "__main__":
    main()

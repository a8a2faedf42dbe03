"""What the parts of one worker process share."""

from dataclasses import dataclass, field
from functools import cached_property

from lomara.aggregator.access import AccessPolicy
from lomara.aggregator.clock import ResponsiveClock
from lomara.aggregator.link import LeaderLink
from lomara.aggregator.load import LoadMonitor
from lomara.aggregator.resolver import Resolver
from lomara.aggregator.statistics import WorkerStatistics
from lomara.aggregator.tickets import TicketSigner
from lomara.config import NodeConfig
from lomara.protocol.link import Directory
from lomara.runtime.concurrency import BackgroundTasks, ThreadPool
from lomara.storage.buffers import BufferPool
from lomara.storage.node_blobs import NodeBlobs

# Shares of a worker's memory budget. The rest is for merges and for transfer buffers.
UPLOAD_MEMORY_SHARE = 0.5
CACHE_MEMORY_SHARE = 0.2
SUM_MEMORY_SHARE = 0.1  # Once for sums being stored, and once for copies being received.
# Threads of one large accumulation or merge.
THREADS_PER_OPERATION = 2


@dataclass
class WorkerContext:
    config: NodeConfig
    clock: ResponsiveClock
    link: LeaderLink
    directory: Directory
    access: AccessPolicy
    tickets: TicketSigner
    resolver: Resolver
    buffers: BufferPool
    blobs: NodeBlobs
    compute_threads: ThreadPool
    tasks: BackgroundTasks
    statistics: WorkerStatistics
    load: LoadMonitor = field(default_factory=LoadMonitor)

    @cached_property
    def time_scale(self) -> float:
        return self.config.cluster.time_scale

    def get_memory_share(self, share: float) -> int:
        return int(self.buffers.budget_bytes * share)

"""What the parts of one worker process share."""

from abc import ABC, abstractmethod
from collections import OrderedDict

from lomara.aggregator.access import AccessPolicy
from lomara.aggregator.clock import ResponsiveClock
from lomara.aggregator.computation import has_many_tensors
from lomara.aggregator.discovery import LinkSettings, create_link_settings
from lomara.aggregator.link import LeaderLink, LinkListener
from lomara.aggregator.load import LoadMonitor
from lomara.aggregator.resolver import Resolver
from lomara.aggregator.statistics import WorkerStatistics
from lomara.aggregator.tickets import Ticket, TicketSigner
from lomara.config import NodeConfig
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import Directory, LeaseOrder, Report
from lomara.protocol.tensors import Layout, parse_layout
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import BackgroundTasks, ThreadPool
from lomara.storage.buffers import BufferPool
from lomara.storage.memory_cache import MemoryCache
from lomara.storage.node_blobs import NodeBlobs

# Shares of a worker's memory budget.
UPLOAD_MEMORY_SHARE = 0.5
CACHE_MEMORY_SHARE = 0.2
SUM_MEMORY_SHARE = 0.1  # Once for sums being stored, and once for copies being received.
AGGREGATION_MEMORY_SHARE = 0.5  # While it is in use, the uploads and the cache get less.
# Threads of one large accumulation or aggregation.
THREADS_PER_OPERATION = 2
COMPUTE_THREAD_COUNT = 3
_LAYOUT_COUNT = 1024


class IngestContext(ABC):
    """What serving boxes needs, on a node and on a gateway alike."""

    memory_cache: MemoryCache  # load_blob adds to it.

    def __init__(
        self,
        settings: LinkSettings,
        listener: LinkListener,
        access: AccessPolicy,
        memory_bytes: int,
    ) -> None:
        self.node = settings.node
        self.cluster_clock = settings.cluster_clock
        self.clock = ResponsiveClock()
        self.link = LeaderLink(settings, self.clock, listener)
        self.directory = Directory([], [], 1, [], [], [])
        self.access = access
        self.is_stopping = False
        self.resolver = Resolver(self.send_report)
        self.buffers = BufferPool(memory_bytes)
        self.compute_threads = ThreadPool("compute", COMPUTE_THREAD_COUNT)
        self.tasks = BackgroundTasks()
        self.statistics = WorkerStatistics()
        self.load = LoadMonitor()
        self.layouts: OrderedDict[str, Layout] = OrderedDict()  # By model ID.

    @abstractmethod
    def decode_ticket(self, text: str) -> Ticket: ...

    @abstractmethod
    def issue_ticket(self, ticket: Ticket, order: LeaseOrder) -> str: ...

    @abstractmethod
    async def load_blob(self, ticket: Ticket, blob: Blob) -> memoryview:
        """Return the checked bytes of a blob that `ticket` names."""

    def retain_blobs(self, ticket: Ticket) -> None:  # noqa: B027
        """Note that a lease uses the ticket's blobs. Only a gateway needs this, for its cache."""

    async def load_model(self, ticket: Ticket) -> memoryview:
        return await self.load_blob(ticket, ticket.model)

    async def load_layout(self, ticket: Ticket) -> Layout:
        if (layout := self.layouts.get(ticket.model.id)) is None:
            layout = self.layouts[ticket.model.id] = await self._read_layout(ticket)
            if len(self.layouts) > _LAYOUT_COUNT:
                self.layouts.popitem(last=False)
        return layout

    async def _read_layout(self, ticket: Ticket) -> Layout:
        """On a gateway, this also keeps the cached version current."""
        model = self.memory_cache.get(ticket.model.id) or await self.load_model(ticket)
        if not has_many_tensors(model):
            return parse_layout(model)
        return await self.compute_threads.run(parse_layout, model)

    def check_running(self) -> None:
        if self.is_stopping:
            raise LomaraError("unavailable", f"a worker of {self.node} is stopping")

    def send_report(self, report: Report) -> None:
        """Report what a box has sent, or has caused."""
        self.link.send_report(report)

    def get_memory_share(self, share: float) -> int:
        return int(self.buffers.budget_bytes * share)


class WorkerContext(IngestContext):
    """A worker of one of the cluster's own nodes also stores blobs and signs."""

    def __init__(self, config: NodeConfig, listener: LinkListener) -> None:
        access = AccessPolicy(
            config.cluster.insecure, check_node=lambda node: config.cluster.check_certificate(node)
        )
        super().__init__(create_link_settings(config), listener, access, config.worker_memory_bytes)
        self.config = config
        self.overdue_sum_sizes: set[int] = set()  # As in WorkerHealth.
        self.directory.copy_count = config.cluster.copy_count
        self.signer = TicketSigner(config.ticket_secret, config.alternate_ticket_secret)
        self.blobs = NodeBlobs(
            config,
            self.buffers,
            self.get_memory_share(CACHE_MEMORY_SHARE),
            lambda: self.directory,
            self.link.send_report,
        )
        self.memory_cache = self.blobs.memory_cache

    def decode_ticket(self, text: str) -> Ticket:
        return self.signer.decode_ticket(text)

    def issue_ticket(self, ticket: Ticket, order: LeaseOrder) -> str:
        # The site's first gateway can start during the lease.
        return self.signer.encode_ticket(ticket, for_gateway=True)

    async def load_blob(self, ticket: Ticket, blob: Blob) -> memoryview:
        return await self.blobs.load(blob, ticket.job, is_shared=True)

    async def _read_layout(self, ticket: Ticket) -> Layout:
        """A patch keeps the header, so a worker that serves only patches needs no new model."""
        for patch in reversed(ticket.patches or ()):
            if layout := self.layouts.get(patch.base_id):
                return layout
        return await super()._read_layout(ticket)

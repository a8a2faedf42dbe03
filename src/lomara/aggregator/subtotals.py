"""Adding a round's stored sums on the nodes that hold them.

A busy job makes sums faster than one worker can receive them. When several of the sums that the
merger still lacks are on one node, that node adds them and sends one subtotal, so the merger's
traffic is bounded by the number of nodes, whatever its backlog.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Sequence
from functools import partial

from msgspec.structs import replace

from lomara.aggregation import Term, accumulate_terms, get_sum_layout
from lomara.aggregator.context import SUM_MEMORY_SHARE, THREADS_PER_OPERATION, WorkerContext
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import RoundInputs, SumInput
from lomara.protocol.tensors import Layout, parse_layout
from lomara.runtime.concurrency import ByteLimiter
from lomara.transport.connection import Connection
from lomara.transport.messages import Body
from lomara.transport.server import send_pending_frames

logger = logging.getLogger(__name__)

MAX_CONCURRENT_SUM_COUNT = 32
# Bounds the size of a request.
MAX_SUBTOTAL_SUM_COUNT = 32

TermLoader = Callable[[], Awaitable[Term]]


def group_sums_by_node(
    sums: Sequence[SumInput], own_node: str, live_nodes: Collection[str]
) -> tuple[list[SumInput], list[tuple[str, list[SumInput]]]]:
    """Return the sums to load one by one, and groups of two or more that another node holds."""
    remaining = {item.blob.id: item for item in sums}
    sums_by_node: defaultdict[str, list[SumInput]] = defaultdict(list)
    for item in sums:
        for node in item.blob.nodes if own_node not in item.blob.nodes else ():
            if node in live_nodes:
                sums_by_node[node].append(item)
    groups = []
    for node in sorted(sums_by_node, key=lambda node: -len(sums_by_node[node])):
        held = [item for item in sums_by_node[node] if item.blob.id in remaining]
        for start in range(0, len(held) - 1, MAX_SUBTOTAL_SUM_COUNT):
            group = held[start : start + MAX_SUBTOTAL_SUM_COUNT]
            groups.append((node, [remaining.pop(item.blob.id) for item in group]))
    return list(remaining.values()), groups


class SumAdder:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._limiter = ByteLimiter(context.get_memory_share(SUM_MEMORY_SHARE))

    async def load_layout(self, inputs: RoundInputs) -> Layout:
        context = self._context
        model = await context.blobs.load(inputs.model, inputs.job, is_shared=True)
        return await context.compute_threads.run(parse_layout, model)

    async def add_sums(
        self, total: memoryview, layout: Layout, inputs: RoundInputs, *, add: bool
    ) -> None:
        """Write the scaled inputs.sums to `total`, or add them. A failure leaves it undefined."""
        context = self._context
        live_nodes = {worker.node for worker in context.directory.workers}
        singles, groups = group_sums_by_node(inputs.sums, context.config.name, live_nodes)
        loaders: list[TermLoader] = [partial(self._load_sum, item, inputs.job) for item in singles]
        loaders += [
            partial(self._load_subtotal, node, layout, replace(inputs, sums=group))
            for node, group in groups
        ]
        await self._add_terms(total, layout, inputs, loaders, add)

    async def send_subtotal(self, connection: Connection, inputs: RoundInputs) -> None:
        with send_pending_frames(connection):
            layout = await self.load_layout(inputs)
            async with self._limiter.reserve(get_sum_layout(layout).size):
                subtotal = await self._compute_subtotal(layout, inputs)
        self._context.statistics.subtotal_count += 1
        connection.send_header(Body(len(subtotal)))
        await connection.send_body(subtotal)

    async def _compute_subtotal(self, layout: Layout, inputs: RoundInputs) -> memoryview:
        subtotal = self._context.buffers.allocate(get_sum_layout(layout).size)
        loaders = [partial(self._load_sum, item, inputs.job) for item in inputs.sums]
        await self._add_terms(subtotal, layout, inputs, loaders, add=False)
        return subtotal

    async def _add_terms(
        self,
        total: memoryview,
        layout: Layout,
        inputs: RoundInputs,
        loaders: Sequence[TermLoader],
        add: bool,
    ) -> None:
        context = self._context
        batch_size = context.get_memory_share(SUM_MEMORY_SHARE) // len(total)
        batch_size = max(2, min(batch_size, MAX_CONCURRENT_SUM_COUNT))
        for start in range(0, len(loaders), batch_size):
            terms = await asyncio.gather(*(load() for load in loaders[start : start + batch_size]))
            await context.compute_threads.run(
                accumulate_terms,
                total,
                layout,
                terms,
                members=inputs.members,
                add=add or start > 0,
                thread_count=THREADS_PER_OPERATION,
            )

    async def _load_sum(self, item: SumInput, job_name: str) -> Term:
        blobs = self._context.blobs
        data = await blobs.load(item.blob, job_name)
        blobs.memory_cache.remove(item.blob.id)
        return Term(data, item.scale, item.members)

    async def _load_subtotal(self, node: str, layout: Layout, inputs: RoundInputs) -> Term:
        """Ask the node for the subtotal. If it fails, fetch each sum from any of its copies."""
        context = self._context
        peers = context.blobs.peers
        workers = [worker for worker in context.directory.workers if worker.node == node]
        for worker in peers.order_workers(inputs.job, workers)[:1]:
            subtotal = context.buffers.allocate(get_sum_layout(layout).size)
            try:
                await peers.fetch_subtotal(worker, inputs, subtotal)
                return Term(subtotal, 1.0)
            except (OSError, LomaraError) as error:
                logger.info("no subtotal from %s: %r", worker.name, error)
        return Term(await self._compute_subtotal(layout, inputs), 1.0)

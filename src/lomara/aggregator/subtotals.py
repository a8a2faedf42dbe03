"""A worker's subtotals: for each round, the total of the sums that its reducer assigned here."""

import asyncio
import math
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from lomara.aggregation import Term, accumulate_terms, add_sum_ranges
from lomara.aggregation.packed_sums import is_packed, read_sum_layout
from lomara.aggregator.computation import estimate_cost, run_computation
from lomara.aggregator.context import SUM_MEMORY_SHARE, THREADS_PER_OPERATION, WorkerContext
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import RoundInputs, SumInput, WorkerInfo
from lomara.protocol.tensors import Layout, compute_digest
from lomara.runtime.concurrency import SingleFlight
from lomara.storage.peers import get_transfer_timeout
from lomara.transport.connection import Connection
from lomara.transport.messages import AddSums, Body, GetRange, SourceFailed, Stored
from lomara.transport.server import send_pending_frames

MAX_CONCURRENT_SUM_COUNT = 32
# More connections at once overflow a slow link's queue, and some of them then stall for seconds.
MAX_CONCURRENT_SOURCE_COUNT = 8
# Real seconds after which an unused subtotal is dropped. The stored sums rebuild it.
IDLE_SUBTOTAL_SECONDS = 300.0
IDLE_ROUND_SECONDS = 1.0  # Without a subtotal.


def compute_subtotal_key(sums: Sequence[SumInput]) -> str:
    """The scales count too, because an uncommitted order may have had others."""
    terms = sorted(f"{item.blob.id}*{item.scale!r}" for item in sums)
    return compute_digest(" ".join(terms).encode())


class RangeError(LomaraError):
    """A range failed at the named worker, or on the link to it."""

    def __init__(self, worker_name: str, cause: str) -> None:
        super().__init__("unavailable", f"no range from {worker_name}: {cause}")
        self.worker_name = worker_name
        self.cause = cause


class Subtotal(NamedTuple):
    """Once a total needs it, it is immutable, so it can be sent or stored beside its successor."""

    key: str
    scales: dict[str, float]  # Of its sums, by blob ID.
    layout: Layout  # Of `data`.
    data: memoryview


@dataclass
class _Round:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    subtotal: Subtotal | None = None
    additions: SingleFlight[Subtotal] = field(default_factory=SingleFlight)
    requested_scales: dict[str, float] = field(default_factory=dict)  # Of the last addition.
    immutable_keys: set[str] = field(default_factory=set)  # Any other subtotal grows in place.
    last_use_time: float = 0.0
    is_preaggregation: bool = True  # Otherwise a reducer is about to collect the subtotal.


class SubtotalStore:
    def __init__(self, context: WorkerContext, worker_name: str) -> None:
        self.worker_name = worker_name
        self._context = context
        self._rounds: dict[int, _Round] = {}  # By round ID.
        self._source_slots = asyncio.Semaphore(MAX_CONCURRENT_SOURCE_COUNT)

    async def handle_request(self, connection: Connection, request: AddSums | GetRange) -> None:
        if isinstance(request, AddSums):
            with send_pending_frames(connection):
                await self.add_sums(request.inputs, is_preaggregation=request.is_preaggregation)
            connection.send_header(Stored())
            return
        subtotal = self._get_subtotal(request)
        data = subtotal.data[request.start : request.end]
        if len(request.keys) > 1:
            try:
                with send_pending_frames(connection):
                    data = await self.add_ranges(request, subtotal.layout)
            except RangeError as error:
                connection.send_header(SourceFailed(error.worker_name, error.cause))
                return
        self._context.statistics.subtotal_count += 1
        connection.send_header(Body(len(data)))
        await connection.send_body(data)

    async def add_sums(self, inputs: RoundInputs, *, is_preaggregation: bool) -> Subtotal:
        """Make the round's subtotal that of exactly inputs.sums. This outlives a cancellation.

        With is_preaggregation, a later call may change the result's data.
        """
        state = self._rounds.setdefault(inputs.round_id, _Round())
        if is_preaggregation and not (
            state.subtotal
            or state.lock.locked()
            or self._context.buffers.has_space(inputs.model.size)
        ):
            raise LomaraError("overloaded", f"no memory for a subtotal of job {inputs.job}")
        scales = {item.blob.id: item.scale for item in inputs.sums}
        if not state.requested_scales.items() <= scales.items():
            # An earlier addition cannot shorten this one, and may be searching for a deleted sum.
            previous, state.subtotal = state.subtotal, None
            if previous:  # That addition may still read it.
                state.immutable_keys.add(previous.key)
            state = _Round(subtotal=previous, immutable_keys=state.immutable_keys)
            self._rounds[inputs.round_id] = state
        state.requested_scales = scales
        state.last_use_time, state.is_preaggregation = time.monotonic(), is_preaggregation
        key = compute_subtotal_key(inputs.sums)
        if not is_preaggregation:
            state.immutable_keys.add(key)
        return await state.additions.run(
            key, lambda: self._replace_subtotal(state, inputs, key, scales)
        )

    async def add_ranges(self, request: GetRange, layout: Layout) -> memoryview:
        """Return the total of the requested range of each subtotal in request.keys."""
        buffers, size = self._context.buffers, request.end - request.start
        ranges: dict[str, memoryview] = {}
        if self.worker_name in request.keys:
            ranges[self.worker_name] = self._get_subtotal(request).data[request.start : request.end]
        has_failed = False

        async def load_range(name: str) -> None:
            async with self._source_slots:
                if not has_failed:
                    ranges[name] = buffers.allocate(size)
                    source_request = replace(request, keys={name: request.keys[name]})
                    await self.fetch_range(name, source_request, ranges[name])

        # Each worker starts after itself, so that all are read at once by equally many others.
        sources = sorted(request.keys.keys() - ranges, key=lambda x: (x < self.worker_name, x))
        try:
            await asyncio.gather(*map(load_range, sources))
        except LomaraError:
            has_failed = True  # The transfers in progress finish, which keeps their connections.
            raise
        total, terms = buffers.allocate(size), [ranges[name] for name in request.keys]
        await self._context.compute_threads.run(add_sum_ranges, total, layout, request.start, terms)
        return total

    async def fetch_range(self, worker_name: str, request: GetRange, output: memoryview) -> None:
        """Raise RangeError if it is known which worker failed, else another LomaraError."""
        peers = self._context.blobs.peers
        address = peers.get_address(self._get_worker(worker_name))
        try:
            async with asyncio.timeout(get_transfer_timeout(len(output) * len(request.keys))):
                failure = await peers.client.get_range(address, request, output)
        except (OSError, LomaraError) as error:
            if isinstance(error, LomaraError) and len(request.keys) > 1:
                raise  # A worker of an earlier release does not name a failed source.
            raise RangeError(worker_name, repr(error)) from error
        if failure:
            raise RangeError(failure.worker, failure.message)

    def drop_subtotals(self, deleted_blob_ids: Collection[str]) -> None:
        """A sum is deleted once it is published or compacted, which outdates its subtotal."""
        for state in self._rounds.values():
            if state.subtotal and not state.subtotal.scales.keys().isdisjoint(deleted_blob_ids):
                state.subtotal = None

    def free_memory(self, size: int, round_id: int) -> None:
        """Drop other rounds' subtotals until `size` bytes, with this round's subtotal, fit."""
        if (own := self._rounds.get(round_id)) and own.subtotal:
            size = max(0, size - len(own.subtotal.data))
        for state in reversed(self._rounds.values()):  # The newest rounds are sealed last.
            if self._context.buffers.has_space(size):
                return
            if state is not own and state.is_preaggregation:
                state.subtotal = None

    def drop_idle_rounds(self) -> None:
        now = time.monotonic()
        for round_id, state in list(self._rounds.items()):
            idle_seconds = IDLE_SUBTOTAL_SECONDS if state.subtotal else IDLE_ROUND_SECONDS
            if now > state.last_use_time + idle_seconds and not state.lock.locked():
                del self._rounds[round_id]

    def _get_worker(self, worker_name: str) -> WorkerInfo:
        for worker in self._context.directory.workers:
            if worker.name == worker_name:
                return worker
        raise RangeError(worker_name, "the worker is not live")

    def _get_subtotal(self, request: GetRange) -> Subtotal:
        state = self._rounds.get(request.round_id)
        subtotal = state.subtotal if state else None
        if state is None or subtotal is None or subtotal.key != request.keys.get(self.worker_name):
            raise LomaraError(
                "not_found", f"{self.worker_name} lacks this subtotal of round {request.round_id}"
            )
        state.immutable_keys.add(subtotal.key)
        return subtotal

    async def _replace_subtotal(
        self, state: _Round, inputs: RoundInputs, key: str, scales: dict[str, float]
    ) -> Subtotal:
        context = self._context
        max_size = max(item.blob.size for item in inputs.sums)
        batch_size = context.get_memory_share(SUM_MEMORY_SHARE) // max_size
        batch_size = max(2, min(batch_size, MAX_CONCURRENT_SUM_COUNT))
        async with state.lock:
            if state.subtotal and not state.subtotal.scales.items() <= scales.items():
                state.subtotal = None
            previous = state.subtotal
            if previous and previous.key == key:
                return previous
            remaining = [
                item for item in inputs.sums if not (previous and item.blob.id in previous.scales)
            ]
            layout = previous.layout if previous else await self._load_layout(inputs)
            for start in range(0, len(remaining), batch_size):
                batch = remaining[start : start + batch_size]
                terms = await asyncio.gather(*(self._load_sum(item, inputs.job) for item in batch))
                is_added = start > 0
                # Deciding after the first load keeps `previous` through a failure of that load.
                if not is_added and previous and previous.key not in state.immutable_keys:
                    data, is_added, state.subtotal = previous.data, True, None
                elif not is_added:
                    data = context.buffers.allocate(layout.size)
                    terms[:0] = [Term(previous.data, 1.0)] if previous else []
                add_terms = partial(
                    accumulate_terms,
                    data,
                    layout,
                    terms,
                    members=inputs.members,
                    add=is_added,
                    thread_count=THREADS_PER_OPERATION,
                )
                has_streams = any(is_packed(term.data) for term in terms)
                byte_count = math.inf if has_streams else (len(terms) + 1) * layout.size
                byte_count = estimate_cost(layout.header, byte_count)
                await run_computation(context.compute_threads, byte_count, add_terms)
                terms.clear()
            state.subtotal = Subtotal(key, scales, layout, data)
            return state.subtotal

    async def _load_layout(self, inputs: RoundInputs) -> Layout:
        """A sum is on this node, unlike the model, but one from before a split has more tensors."""
        first = inputs.sums[0]
        blob = first.blob if first.members == inputs.members else inputs.model
        data = await self._context.blobs.load(blob, inputs.job)
        threads, byte_count = self._context.compute_threads, estimate_cost(data, len(data))
        return await run_computation(threads, byte_count, partial(read_sum_layout, data))

    async def _load_sum(self, item: SumInput, job_name: str) -> Term:
        blobs = self._context.blobs
        data = await blobs.load(item.blob, job_name)
        blobs.memory_cache.remove(item.blob.id)
        return Term(data, item.scale, item.members)

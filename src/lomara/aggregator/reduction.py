"""Adding a round's sums on many workers at once. See journal/scale.md.

A busy job makes sums faster than one worker can receive them, so each is added to a subtotal on a
node that holds it. The total is then a reduce-scatter and a gather: each of those workers adds one
byte range of all subtotals, and the merger collects the ranges. Whatever the number of sums, a
worker sends and receives about the size of one.
"""

import asyncio
import logging
from collections.abc import Collection

from msgspec.structs import replace

from lomara.aggregation import get_sum_layout, split_sum
from lomara.aggregator.context import WorkerContext
from lomara.aggregator.subtotals import SubtotalStore, compute_subtotal_key
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import RoundInputs, WorkerInfo
from lomara.protocol.placement import assign_sums
from lomara.protocol.tensors import parse_layout
from lomara.storage.peers import get_read_timeout
from lomara.transport.messages import AddSums, GetRange

logger = logging.getLogger(__name__)

# A range stands for this many bytes of all subtotals together. Ranges travel on separate
# connections, which is several times faster than one connection that competes with the boxes'.
BYTES_PER_RANGE = 32 * 10**6
MAX_RANGE_COUNT = 64
# Then the merger fetches every sum itself, which needs no connection between the other workers.
MAX_ATTEMPT_COUNT = 4


class RoundReducer:
    def __init__(self, context: WorkerContext, subtotals: SubtotalStore) -> None:
        self._context = context
        self._subtotals = subtotals
        self._name = subtotals.worker_name
        self._hinted_keys: dict[str, dict[str, str]] = {}  # By job name, then worker name.

    async def send_hints(self, inputs: RoundInputs) -> None:
        """Extend the subtotals that lack a sum. A failure only leaves more for compute_total."""
        workers = self._context.directory.workers
        hinted_keys = self._hinted_keys.get(inputs.job, {})
        self._hinted_keys[inputs.job], _ = await self._add_sums(inputs, workers, hinted_keys)

    async def compute_total(self, inputs: RoundInputs) -> memoryview:
        """Return the total of the scaled inputs.sums, which the caller must not change."""
        context = self._context
        self._hinted_keys.pop(inputs.job, None)
        failed_nodes: set[str] = set()
        keys = await self._prepare_subtotals(inputs, failed_nodes)
        if keys.keys() != {self._name}:
            model = await context.blobs.load(inputs.model, inputs.job, is_shared=True)
            layout = get_sum_layout(await context.compute_threads.run(parse_layout, model))
            total = context.buffers.allocate(layout.size)
            total[: len(layout.header)] = layout.header
            range_count = 1 + len(keys) * layout.size // BYTES_PER_RANGE
            range_count = min(range_count, MAX_RANGE_COUNT)
            if range_count > (reducer_count := len(self._choose_reducers(keys))):
                range_count -= range_count % reducer_count
            ranges = split_sum(layout, range_count)

            async def reduce_range(reducer: str, start: int, end: int) -> None:
                request = GetRange(inputs.round_id, start, end, keys)
                try:
                    if reducer == self._name:
                        await self._subtotals.add_ranges(request, layout, total[start:end])
                    else:
                        await self._subtotals.fetch_range(reducer, request, total[start:end])
                    ranges.remove((start, end))
                except LomaraError as error:
                    logger.warning("job %s: %s", inputs.job, error.message)

            for attempt in range(MAX_ATTEMPT_COUNT):
                if attempt:
                    keys = await self._prepare_subtotals(inputs, failed_nodes)
                reducers = self._choose_reducers(keys)
                # The rotation gives a range that failed to another worker.
                await asyncio.gather(
                    *(
                        reduce_range(reducers[index % len(reducers)], *byte_range)
                        for index, byte_range in enumerate(ranges, attempt)
                    )
                )
                if not ranges:
                    return total
        return (await self._subtotals.add_sums(inputs, is_hint=False)).data

    def _choose_reducers(self, keys: dict[str, str]) -> list[str]:
        """The merger has the total to receive and the model to send, so others add if they can."""
        others = [name for name in keys if name != self._name]
        return others if len(others) > 1 else [self._name]

    async def _prepare_subtotals(
        self, inputs: RoundInputs, failed_nodes: set[str]
    ) -> dict[str, str]:
        """Return the keys of subtotals that cover inputs.sums. Extend failed_nodes."""
        while True:
            workers = [
                worker
                for worker in self._context.directory.workers
                if worker.node not in failed_nodes or worker.name == self._name
            ]
            keys, errors = await self._add_sums(inputs, workers, None)
            if not errors:
                return keys
            if self._name in errors:
                raise errors[self._name]
            logger.warning("job %s: no subtotal from %r", inputs.job, errors)
            failed_nodes.update(worker.node for worker in workers if worker.name in errors)

    async def _add_sums(
        self,
        inputs: RoundInputs,
        workers: Collection[WorkerInfo],
        hinted_keys: dict[str, str] | None,
    ) -> tuple[dict[str, str], dict[str, Exception]]:
        """Return the new subtotals' keys and the errors, by worker. hinted_keys marks a hint."""
        peers = self._context.blobs.peers
        addresses = {worker.name: peers.get_address(worker) for worker in workers}
        keys: dict[str, str] = {}
        errors: dict[str, Exception] = {}

        async def add_sums(name: str, request: AddSums) -> None:
            key = compute_subtotal_key(request.inputs.sums)
            try:
                if name == self._name:
                    await self._subtotals.add_sums(request.inputs, is_hint=request.is_hint)
                elif hinted_keys is None or hinted_keys.get(name) != key:
                    # A worker whose threads wait for a stalled disk still sends Pending.
                    size = sum(item.blob.size for item in request.inputs.sums)
                    async with asyncio.timeout(get_read_timeout(size)):
                        await peers.client.add_sums(addresses[name], request)
                keys[name] = key
            except (OSError, LomaraError) as error:
                errors[name] = error

        await asyncio.gather(
            *(
                add_sums(name, AddSums(replace(inputs, sums=sums), hinted_keys is not None))
                for name, sums in assign_sums(inputs, self._name, workers).items()
            )
        )
        return dict(sorted(keys.items())), errors

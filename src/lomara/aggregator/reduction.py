"""Adding a round's sums on many workers at once. See journal/scale.md.

A busy job makes sums faster than one worker can receive them, so each is added to a subtotal on a
node that holds it. The total is then a reduce-scatter and a gather: each of those workers adds one
byte range of all subtotals, and the reducer collects the ranges. Whatever the number of sums, a
worker sends and receives about the size of one.
"""

import asyncio
import logging
import time
from collections.abc import Collection
from functools import partial

from msgspec.structs import replace

from lomara.aggregation import get_sum_layout
from lomara.aggregation.packed_sums import MAX_PACKED_FRACTION
from lomara.aggregator.context import WorkerContext
from lomara.aggregator.ranges import RangeCollector, SubtotalKeys
from lomara.aggregator.subtotals import IDLE_SUBTOTAL_SECONDS, SubtotalStore, compute_subtotal_key
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import RoundInputs, SumInput, WorkerInfo
from lomara.protocol.placement import assign_sums
from lomara.protocol.tensors import parse_layout
from lomara.storage.health import SlownessDetector
from lomara.storage.peers import get_read_timeout
from lomara.transport.messages import AddSums

logger = logging.getLogger(__name__)

# Real seconds after which a job's subtotal keys are forgotten, so that a job that is deleted or
# moved leaves nothing here. The next pre-aggregation reaches every subtotal before it is idle.
KEY_LIFETIME_SECONDS = IDLE_SUBTOTAL_SECONDS / 2


def _choose_adders(
    inputs: RoundInputs, reducer: str, workers: Collection[WorkerInfo]
) -> dict[str, list[SumInput]]:
    """As assign_sums, but the reducer takes the first packed sums, up to the model's size.

    They are fewer bytes than one subtotal, and arrive before the seal. The choice depends on no
    worker and no later sum, so it replaces no subtotal.
    """
    remaining_bytes, first_sums = inputs.model.size, {}
    for item in inputs.sums:
        if item.blob.size <= MAX_PACKED_FRACTION * inputs.model.size:
            if (remaining_bytes := remaining_bytes - item.blob.size) < 0:
                break
            first_sums[item.blob.id] = item
    other_sums = [item for item in inputs.sums if item.blob.id not in first_sums]
    assigned = assign_sums(replace(inputs, sums=other_sums), reducer, workers)
    if first_sums:
        assigned.setdefault(reducer, []).extend(first_sums.values())
    return assigned


class RoundReducer:
    def __init__(self, context: WorkerContext, subtotals: SubtotalStore) -> None:
        self._context = context
        self._subtotals = subtotals
        self._name = subtotals.worker_name
        self._job_keys: dict[str, tuple[float, SubtotalKeys]] = {}  # With an expiry time, by job.
        # Of the ranges that other workers add. Each of their failures can take a timeout.
        self._range_slowness = SlownessDetector()

    async def preaggregate_sums(self, inputs: RoundInputs) -> None:
        """Extend the subtotals that lack a sum. A failure only leaves more for compute_total."""
        now = time.monotonic()
        self._job_keys = {job: item for job, item in self._job_keys.items() if now < item[0]}
        expiry_time, keys = self._job_keys.get(inputs.job, (now + KEY_LIFETIME_SECONDS, {}))
        keys, _ = await self._add_sums(
            inputs, self._context.directory.workers, keys, is_preaggregation=True
        )
        self._job_keys[inputs.job] = (expiry_time, keys)

    async def compute_total(self, inputs: RoundInputs) -> memoryview:
        """Return the total of the scaled inputs.sums, which the caller must not change."""
        context = self._context
        self._job_keys.pop(inputs.job, None)
        prepare_subtotals = partial(self._prepare_subtotals, inputs, set())
        keys = await prepare_subtotals({})
        if keys.keys() != {self._name}:
            model = await context.blobs.load(inputs.model, inputs.job, is_shared=True)
            layout = get_sum_layout(await context.compute_threads.run(parse_layout, model))
            total = context.buffers.allocate(layout.size)
            is_local = self._range_slowness.is_slow
            collector = RangeCollector(
                self._subtotals, inputs, layout, keys, prepare_subtotals, is_local=is_local
            )
            if await collector.collect_total(total):
                return total
            self._range_slowness.record_slow_operation()
        # Fetching every sum needs no connection between the other workers.
        return (await self._subtotals.add_sums(inputs, is_preaggregation=False)).data

    async def _prepare_subtotals(
        self, inputs: RoundInputs, failed_nodes: set[str], known_keys: SubtotalKeys
    ) -> SubtotalKeys:
        """Return the keys of subtotals that cover inputs.sums. Extend failed_nodes."""
        while True:
            workers = [
                worker
                for worker in self._context.directory.workers
                if worker.node not in failed_nodes or worker.name == self._name
            ]
            known_keys, errors = await self._add_sums(
                inputs, workers, known_keys, is_preaggregation=False
            )
            if not errors:
                return known_keys
            if self._name in errors:
                raise errors[self._name]
            logger.warning("job %s: no subtotal from %r", inputs.job, errors)
            failed_nodes.update(worker.node for worker in workers if worker.name in errors)

    async def _add_sums(
        self,
        inputs: RoundInputs,
        workers: Collection[WorkerInfo],
        known_keys: SubtotalKeys,
        *,
        is_preaggregation: bool,
    ) -> tuple[SubtotalKeys, dict[str, Exception]]:
        """Return the keys and the errors by worker. One with a known key is not asked again."""
        peers = self._context.blobs.peers
        addresses = {worker.name: peers.get_address(worker) for worker in workers}
        keys: SubtotalKeys = {}
        errors: dict[str, Exception] = {}

        async def add_sums(name: str, request: AddSums) -> None:
            key = compute_subtotal_key(request.inputs.sums)
            try:
                if name == self._name:
                    await self._subtotals.add_sums(
                        request.inputs, is_preaggregation=is_preaggregation
                    )
                elif known_keys.get(name) != key:
                    # A worker whose threads wait for a stalled disk still sends Pending.
                    size = sum(item.blob.size for item in request.inputs.sums)
                    async with asyncio.timeout(get_read_timeout(size)):
                        await peers.client.send_request(addresses[name], request)
                keys[name] = key
            except (OSError, LomaraError) as error:
                errors[name] = error

        await asyncio.gather(
            *(
                add_sums(name, AddSums(replace(inputs, sums=sums), is_preaggregation))
                for name, sums in _choose_adders(inputs, self._name, workers).items()
            )
        )
        return dict(sorted(keys.items())), errors

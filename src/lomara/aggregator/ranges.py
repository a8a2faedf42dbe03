"""Collecting a round's total by byte range, around slow, dead and unreachable workers."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Awaitable, Callable

from lomara.aggregation import split_sum
from lomara.aggregator.subtotals import RangeError, SubtotalStore
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import RoundInputs
from lomara.protocol.tensors import Layout
from lomara.runtime.concurrency import run_with_background
from lomara.transport.messages import GetRange

logger = logging.getLogger(__name__)

# A range stands for this many bytes of all subtotals together. Ranges travel on separate
# connections, which is several times faster than one connection that competes with the boxes'.
BYTES_PER_RANGE = 32 * 10**6
MAX_RANGE_COUNT = 64
# Up to this many bytes of all subtotals, the reducer reads them in less time than a further hop.
MAX_LOCAL_BYTES = 4 * 10**6
# A reducer sends one range while it adds another, and a few reducers take more each.
MIN_CONSUMERS_PER_REDUCER = 2
MIN_CONSUMER_COUNT = 16
MAX_ATTEMPT_COUNT = 4  # Of one range.

SubtotalKeys = dict[str, str]  # By worker name.
_Range = tuple[int, int]


class _ConsumersEndedError(Exception):
    """The consumers cannot finish the remaining ranges."""


class RangeCollector:
    """Consumers take the ranges from one queue, each for one reducer, so a fast one takes more.

    prepare_subtotals(known_keys) asks every other worker for its subtotal, replaces those that do
    not answer, and returns the new keys. With is_local, this worker adds every range.
    """

    def __init__(
        self,
        subtotals: SubtotalStore,
        inputs: RoundInputs,
        layout: Layout,
        keys: SubtotalKeys,
        prepare_subtotals: Callable[[SubtotalKeys], Awaitable[SubtotalKeys]],
        *,
        is_local: bool = False,
    ) -> None:
        self._is_local = is_local or len(keys) * layout.size <= MAX_LOCAL_BYTES
        self._subtotals = subtotals
        self._inputs = inputs
        self._layout = layout
        self._keys = keys
        self._prepare_subtotals = prepare_subtotals
        range_count = min(1 + len(keys) * layout.size // BYTES_PER_RANGE, MAX_RANGE_COUNT)
        if range_count > (reducer_count := len(self._choose_reducers())):
            range_count -= range_count % reducer_count
        self._remaining = split_sum(layout, range_count)
        self._failure_counts: Counter[_Range] = Counter()
        self._consumer_count = 0

    async def collect_total(self, total: memoryview) -> bool:
        """Fill `total`, or return False once a range has failed MAX_ATTEMPT_COUNT times."""
        total[: len(self._layout.header)] = self._layout.header
        while self._remaining:
            if max(self._failure_counts.values(), default=0) >= MAX_ATTEMPT_COUNT:
                return False
            queue: asyncio.Queue[_Range] = asyncio.Queue()
            for byte_range in self._remaining:
                queue.put_nowait(byte_range)
            reducers = self._choose_reducers()
            reducers *= max(MIN_CONSUMERS_PER_REDUCER, MIN_CONSUMER_COUNT // len(reducers))
            self._consumer_count = len(reducers)
            with contextlib.suppress(_ConsumersEndedError):
                await run_with_background(
                    queue.join(), *(self._consume_ranges(name, queue, total) for name in reducers)
                )
        return True

    def _choose_reducers(self) -> list[str]:
        """The reducer has the total to receive and the model to send, so others add if they can."""
        reducer = self._subtotals.worker_name
        others = [name for name in self._keys if name != reducer]
        return others if len(others) > 1 and not self._is_local else [reducer]

    async def _consume_ranges(
        self, reducer: str, queue: asyncio.Queue[_Range], total: memoryview
    ) -> None:
        keys = self._keys
        while True:
            start, end = byte_range = await queue.get()
            error = await self._reduce_range(reducer, keys, start, total[start:end])
            if error is None:
                self._remaining.remove(byte_range)
                queue.task_done()
                continue
            logger.warning("job %s: %s", self._inputs.job, error.message)
            self._failure_counts[byte_range] += 1
            # On a loaded link any request can time out, so only a second failure of the same
            # worker replaces it. An error that names none excludes all.
            unverified_workers = (
                {error.worker_name} if isinstance(error, RangeError) else keys.keys()
            )
            self._keys = await self._prepare_subtotals(
                {name: key for name, key in keys.items() if name not in unverified_workers}
            )
            if self._keys != keys or self._failure_counts[byte_range] >= MAX_ATTEMPT_COUNT:
                raise _ConsumersEndedError
            queue.put_nowait(byte_range)
            queue.task_done()
            # An empty range tells whether the reducer reaches every source, and delays no other.
            if await self._reduce_range(reducer, keys, start, total[start:start]):
                self._consumer_count -= 1
                if not self._consumer_count:
                    raise _ConsumersEndedError
                return

    async def _reduce_range(
        self, reducer: str, keys: SubtotalKeys, start: int, output: memoryview
    ) -> LomaraError | None:
        subtotals = self._subtotals
        request = GetRange(self._inputs.round_id, start, start + len(output), keys)
        try:
            if reducer == subtotals.worker_name:
                # The thread of a cancelled addition continues, so it must not write to `output`.
                output[:] = await subtotals.add_ranges(request, self._layout)
            else:
                await subtotals.fetch_range(reducer, request, output)
        except LomaraError as error:
            return error
        return None

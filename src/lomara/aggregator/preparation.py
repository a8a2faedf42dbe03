"""The reducer's side of a round that is aggregated before the commit of its seal.

A PrepareRound is not committed, so its result counts only for an order with the same digest.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field

from lomara.aggregator.context import WorkerContext
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import (
    AggregateRound,
    FetchSum,
    PrepareRound,
    RoundAggregated,
    RoundPrepared,
)
from lomara.protocol.placement import SHORT_ROUND_SECONDS
from lomara.protocol.values import Blob, get_blob_creation_time

logger = logging.getLogger(__name__)

# Real seconds for which a preparation waits for its sums, and its result for the committed order.
PREPARATION_TIMEOUT_SECONDS = 10.0


def is_short_round(context: WorkerContext, base_model: Blob) -> bool:
    """Return whether the round on base_model has lasted at most SHORT_ROUND_SECONDS so far."""
    cluster_seconds = context.link.get_cluster_time() - get_blob_creation_time(base_model.id)
    return context.cluster_clock.to_real_seconds(cluster_seconds) <= SHORT_ROUND_SECONDS


@dataclass
class _Preparation:
    order: AggregateRound
    expiry_time: float
    has_sums: bool = False
    task: asyncio.Task[RoundAggregated | None] = field(init=False)


class PreparedRounds:
    """Each job has at most one preparation."""

    def __init__(
        self,
        context: WorkerContext,
        aggregate_round: Callable[
            [AggregateRound, Collection[str] | None], Awaitable[RoundAggregated]
        ],
    ) -> None:
        """aggregate_round also takes the workers that made the sums, or None if one is unknown."""
        self._context = context
        self._aggregate_round = aggregate_round
        self._preparations: dict[str, _Preparation] = {}  # By job name.

    def start_preparation(self, hint: PrepareRound) -> None:
        order = hint.order
        if previous := self._preparations.get(order.inputs.job):
            if _can_reuse(previous, order):
                if previous.task.done() and (result := previous.task.result()):
                    self._context.link.send_report(RoundPrepared(order.digest, result))
                return
            previous.task.cancel()
        preparation = _Preparation(order, time.monotonic() + PREPARATION_TIMEOUT_SECONDS)
        preparation.task = self._context.tasks.start(self._prepare_round(preparation, hint.sources))
        self._preparations[order.inputs.job] = preparation

    def prefetch_sum(self, hint: FetchSum) -> None:
        """Fetch a round's early sums while its other uploads continue."""

        async def fetch_sum() -> None:
            with contextlib.suppress(LomaraError):
                await self._load_held_sum(hint.blob, hint.worker)

        self._context.tasks.start(fetch_sum())

    def is_preparing(self, job_name: str, round_id: int) -> bool:
        preparation = self._preparations.get(job_name)
        return preparation is not None and preparation.order.inputs.round_id == round_id

    async def take_result(self, order: AggregateRound) -> RoundAggregated | None:
        """Return the prepared result of a committed order, or None if the caller must aggregate."""
        preparation = self._preparations.pop(order.inputs.job, None)
        if preparation is None:
            return None
        if not _can_reuse(preparation, order):
            preparation.task.cancel()
            return None
        return await preparation.task

    def drop_expired_preparations(self) -> None:
        now = time.monotonic()
        for job_name, item in list(self._preparations.items()):
            if now > item.expiry_time and (item.task.done() or not item.has_sums):
                self._preparations.pop(job_name).task.cancel()

    async def _prepare_round(
        self, preparation: _Preparation, sources: dict[str, str]
    ) -> RoundAggregated | None:
        """A failure needs no report, because the committed order repeats the work."""
        order = preparation.order
        held_blobs = [item.blob for item in order.inputs.sums if item.blob.id in sources]
        try:
            # These references keep the sums in the memory cache, which is their only location.
            held_sums = await asyncio.gather(
                *(self._load_held_sum(blob, sources[blob.id]) for blob in held_blobs)
            )
            preparation.has_sums = True
            is_all_held = len(held_blobs) == len(order.inputs.sums)
            result = await self._aggregate_round(order, sources.values() if is_all_held else None)
            del held_sums
        except LomaraError as error:
            logger.info("cannot prepare a round of job %s: %s", order.inputs.job, error.message)
            return None
        if self._preparations.get(order.inputs.job) is preparation:
            self._context.link.send_report(RoundPrepared(order.digest, result))
        return result

    async def _load_held_sum(self, blob: Blob, holder_name: str) -> memoryview:
        for worker in self._context.directory.workers:
            if worker.name == holder_name:
                return await self._context.blobs.load_held_blob(blob, worker)
        raise LomaraError("unavailable", f"worker {holder_name} of sum {blob.id} is not live")


def _can_reuse(preparation: _Preparation, order: AggregateRound) -> bool:
    """A preparation that lacks a sum may never get it, while `order` names the sum's holders."""
    has_failed = preparation.task.done() and (
        preparation.task.cancelled()
        or preparation.task.exception() is not None
        or preparation.task.result() is None
    )
    return preparation.has_sums and not has_failed and preparation.order.digest == order.digest

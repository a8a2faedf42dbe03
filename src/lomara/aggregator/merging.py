"""The leader's orders on a job's rounds: accumulating, compacting, merging and composing."""

import asyncio
import logging
import time
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from lomara.aggregation import (
    compose_model,
    extract_member,
    get_sum_layout,
    merge_round,
)
from lomara.aggregator.context import THREADS_PER_OPERATION, WorkerContext
from lomara.aggregator.subtotals import SumAdder
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import (
    AccumulateSums,
    CompactSums,
    ComposeJob,
    JobComposed,
    MergeRound,
    OrderFailed,
    RoundInputs,
    RoundMerged,
    SumsCompacted,
)
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import Buffer, Layout
from lomara.protocol.values import Blob

logger = logging.getLogger(__name__)

# Real seconds after which an unused running total is dropped. The stored sums rebuild it.
IDLE_TOTAL_SECONDS = 300.0

MergeOrder = AccumulateSums | CompactSums | MergeRound | ComposeJob


@dataclass
class _Total:
    """The sum of a round's sums with indices below end_index."""

    round_id: int
    model_id: str
    members: list[Member]
    layout: Layout  # Of the model.
    data: memoryview
    end_index: int = 0


@dataclass
class _JobState:
    """A job's orders run one at a time."""

    orders: list[MergeOrder] = field(default_factory=list)  # orders[0] is running.
    total: _Total | None = None
    last_order_time: float = 0.0


def _get_round_id(order: MergeOrder) -> int:
    return order.round_id if isinstance(order, ComposeJob) else order.inputs.round_id


class Merger:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._adder = SumAdder(context)
        self._jobs: dict[str, _JobState] = {}

    def start_order(self, order: MergeOrder) -> None:
        name = order.job if isinstance(order, ComposeJob) else order.inputs.job
        job = self._jobs.setdefault(name, _JobState())
        job.last_order_time = time.monotonic()
        if not job.orders:
            job.orders.append(order)
            self._context.tasks.start(self._run_orders(job))
        elif isinstance(order, AccumulateSums | CompactSums) or not (
            type(job.orders[0]) is type(order)
            and _get_round_id(job.orders[0]) == _get_round_id(order)
        ):
            # A later order covers the waiting ones, except that a hint does not compact.
            is_hint = isinstance(order, AccumulateSums)
            kept = [item for item in job.orders[1:] if is_hint and type(item) is not type(order)]
            job.orders[1:] = [*kept, order]

    def drop_idle_totals(self) -> None:
        idle_before = time.monotonic() - IDLE_TOTAL_SECONDS
        for name, job in list(self._jobs.items()):
            if not job.orders and job.last_order_time < idle_before:
                del self._jobs[name]

    async def _run_orders(self, job: _JobState) -> None:
        while job.orders:
            order = job.orders[0]
            try:
                await self._run_order(job, order)
            except Exception as error:  # Whatever the cause, the leader must reassign the order.
                self._report_failure(order, error)
            del job.orders[0]

    def _report_failure(self, order: MergeOrder, error: Exception) -> None:
        is_expected = isinstance(error, LomaraError)
        if is_expected and isinstance(order, AccumulateSums):
            return  # A hint's sums may have been compacted or merged since.
        logger.warning("%s failed: %s", type(order).__name__, error, exc_info=not is_expected)
        self._context.link.send_report(OrderFailed(_get_round_id(order), str(error)))

    async def _run_order(self, job: _JobState, order: MergeOrder) -> None:
        context = self._context
        match order:
            case AccumulateSums(inputs):
                if job.total is not None or context.buffers.has_space(inputs.model.size):
                    await self._add_sums(job, inputs)
            case CompactSums(inputs):
                total = await self._add_sums(job, inputs)
                snapshot = context.buffers.allocate(len(total.data))
                await context.compute_threads.run(
                    np.copyto, np.asarray(snapshot), np.asarray(total.data)
                )
                # Storing in the background keeps a seal from waiting for it.
                context.tasks.start(self._store_compaction(order, snapshot))
            case MergeRound():
                context.link.send_report(await self._merge_round(job, order))
            case ComposeJob():
                models = [await self._load_model(blob, order.job) for blob in order.models]
                model = await context.compute_threads.run(compose_model, models, order.members)
                blob = await self._store(model, order.job)
                context.link.send_report(JobComposed(order.job, order.round_id, blob))

    async def _add_sums(self, job: _JobState, inputs: RoundInputs) -> _Total:
        """Bring the job's running total up to exactly the sums of `inputs`."""
        context = self._context
        total = job.total
        boundaries = {item.end_index for item in inputs.sums}
        if (
            total is None
            or (total.round_id, total.model_id) != (inputs.round_id, inputs.model.id)
            or total.members != inputs.members
            or total.end_index not in boundaries
        ):
            job.total = total = None
            layout = await self._adder.load_layout(inputs)
            data = context.buffers.allocate(get_sum_layout(layout).size)
            total = _Total(inputs.round_id, inputs.model.id, inputs.members, layout, data)
        if remaining := [item for item in inputs.sums if item.start_index >= total.end_index]:
            job.total = None  # A failure leaves the total undefined.
            await self._adder.add_sums(
                total.data, total.layout, replace(inputs, sums=remaining), add=total.end_index > 0
            )
            total.end_index = remaining[-1].end_index
            job.total = total
        return total

    async def _store_compaction(self, order: CompactSums, snapshot: memoryview) -> None:
        inputs = order.inputs
        try:
            blob = await self._store(snapshot, inputs.job)
        except LomaraError as error:
            self._report_failure(order, error)
        else:
            report = SumsCompacted(inputs.round_id, inputs.sums[-1].end_index, blob)
            self._context.link.send_report(report)

    async def _merge_round(self, job: _JobState, order: MergeRound) -> RoundMerged:
        context, inputs = self._context, order.inputs
        total = await self._add_sums(job, inputs)
        state = order.optimizer_state
        result = await context.compute_threads.run(
            merge_round,
            await self._load_model(inputs.model, inputs.job),
            total.data,
            order.total_weight,
            order.optimizer,
            await context.blobs.load(state, inputs.job) if state else None,
            members=inputs.members,
            optimizer_members=order.optimizer_members,
            allocate=context.buffers.allocate,
            thread_count=THREADS_PER_OPERATION,
        )
        job.total = None
        del total
        outputs = [result.model, order.manifest]
        if result.optimizer_state is not None:
            outputs.append(result.optimizer_state)
        model, manifest, *states = await asyncio.gather(
            *(self._store(output, inputs.job) for output in outputs)
        )
        member_models = [
            await self._store_member_model(result.model, member, inputs)
            for member in (inputs.members if len(inputs.members) > 1 else ())
        ]
        return RoundMerged(
            job=inputs.job,
            round_id=inputs.round_id,
            model=model,
            model_norm=result.model_norm,
            member_models=member_models,
            manifest=manifest,
            optimizer_state=states[0] if states else None,
        )

    async def _store_member_model(self, model: Buffer, member: Member, inputs: RoundInputs) -> Blob:
        threads = self._context.compute_threads
        extracted = await threads.run(extract_member, model, member, inputs.members)
        return await self._store(extracted, inputs.job)

    async def _load_model(self, blob: Blob, job_name: str) -> memoryview:
        return await self._context.blobs.load(blob, job_name, is_shared=True)

    async def _store(self, data: Buffer, job_name: str) -> Blob:
        context = self._context
        return await context.blobs.store(
            memoryview(data), context.link.get_cluster_time(), job_name
        )

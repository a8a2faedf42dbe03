"""The leader's orders on a job's rounds: accumulate, compact, aggregate and compose."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterator, Collection, Sequence, Set
from dataclasses import dataclass
from functools import partial
from itertools import pairwise

from lomara.aggregation import aggregate_round, compose_model, extract_member
from lomara.aggregation.rounding import Rounding, add_rounding
from lomara.aggregation.statistics import Statistics, extract_statistics
from lomara.aggregator.computation import estimate_cost, run_computation
from lomara.aggregator.context import AGGREGATION_MEMORY_SHARE, THREADS_PER_OPERATION, WorkerContext
from lomara.aggregator.noise import add_gaussian_noise
from lomara.aggregator.preparation import PreparedRounds, is_short_round
from lomara.aggregator.reduction import RoundReducer
from lomara.aggregator.subtotals import SubtotalStore
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import (
    AccumulateSums,
    AggregateRound,
    CompactSums,
    ComposeJob,
    JobComposed,
    MemberSource,
    OrderFailed,
    RoundAggregated,
    RoundInputs,
    StoredKeyframe,
    SumsCompacted,
)
from lomara.protocol.manifests import encode_manifests
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import Buffer, compute_digest, get_update_layout, parse_layout
from lomara.protocol.tensors.declaration import record_orders
from lomara.protocol.tensors.frozen import describe_whole_model
from lomara.protocol.tensors.keyframes import create_keyframe
from lomara.protocol.tensors.members import combine_member_tensors
from lomara.protocol.tensors.normalization import list_statistic_names
from lomara.protocol.tensors.quantizer import measure_quantized_size
from lomara.protocol.values import Blob, FileInfo
from lomara.runtime.concurrency import ByteLimiter
from lomara.storage.peers import BlobPatch
from lomara.transport.messages import PrefetchModel

logger = logging.getLogger(__name__)

# An aggregation that takes more real seconds is logged.
SLOW_AGGREGATION_SECONDS = 1.0
# A holder builds a model from its patch only if that saves this many bytes, and half of them all.
MIN_PATCH_SAVING_BYTES = 10**6
# Real seconds from a link's opening, or from the result, in which a leader may repeat its order.
RESULT_LIFETIME_SECONDS = 30.0

RoundOrder = AccumulateSums | CompactSums | AggregateRound | ComposeJob
_Result = SumsCompacted | RoundAggregated | JobComposed


@dataclass
class _RunningOrder:
    order: RoundOrder
    task: asyncio.Task[None]
    link_number: int  # Of the link on which the order last arrived.
    next_order: AccumulateSums | CompactSums | None = None


@dataclass
class _FinishedOrder:
    """A new link's leader repeats the order before it reads the result that is sent again."""

    round_id: int
    order_type: type[RoundOrder]
    link_number: int
    result: _Result
    expiry_time: float  # Monotonic.


def _get_round_id(order: RoundOrder) -> int:
    return order.round_id if isinstance(order, ComposeJob) else order.inputs.round_id


def _is_final(order: RoundOrder) -> bool:
    """Whether the order ends its round on this cell, which makes its result unique."""
    if isinstance(order, CompactSums):
        return order.is_urgent
    return not isinstance(order, AccumulateSums)


def _estimate_memory(order: AggregateRound) -> int:
    """Return the bytes of the total, and of the old and the new model and optimizer state."""
    # A packed sum is smaller than the total.
    sum_bytes = max([order.inputs.model.size, *(item.blob.size for item in order.inputs.sums)])
    state_bytes = order.optimizer_state.size if order.optimizer_state else 0
    if not order.optimizer_state and order.optimizer.name != "fedavg":
        state_bytes = sum_bytes  # The first state has up to two moments, and no predecessor.
    if not order.optimizer_state and order.patch_bits:
        state_bytes += sum_bytes // 2  # Likewise for the residual.
    frozen_bytes = order.frozen.blob.size if order.frozen else 0
    manifest_bytes = len(order.manifest) * len(order.inputs.members)
    return manifest_bytes + frozen_bytes + sum_bytes + 2 * (order.inputs.model.size + state_bytes)


def _measure_updates(order: ComposeJob, model: Buffer, composed: JobComposed) -> set[str]:
    """Set the size of the job's updates in `composed`, and return the names of its statistics."""
    layout = parse_layout(model)
    names = list_statistic_names(
        layout.tensors, order.members, order.buffer_tensors, order.head_buffer_tensors
    )
    if order.encoding == "quantized":
        composed.quantized_size = measure_quantized_size(layout, names)
    elif order.encoding is not None:
        composed.update_bytes = get_update_layout(layout, order.encoding, frozenset(names)).size
    return names


def _create_manifests(order: AggregateRound, rounding: Rounding | None) -> list[bytes]:
    manifests = encode_manifests(order)
    return add_rounding(manifests, order.inputs.members, rounding) if rounding else manifests


def _choose_patch(base: Blob | None, patch: bytes | None) -> BlobPatch | None:
    """Return what a holder of `base` gets instead of the next model, if anything."""
    if base is None or patch is None:
        return None
    is_cheaper = base.size - len(patch) >= max(len(patch), MIN_PATCH_SAVING_BYTES)
    return BlobPatch(base, memoryview(patch)) if is_cheaper else None


class RoundAggregator:
    """A job's orders run one at a time."""

    def __init__(self, context: WorkerContext, subtotals: SubtotalStore) -> None:
        self._context = context
        self._worker_name = subtotals.worker_name
        self._subtotals = subtotals
        self._reducer = RoundReducer(context, subtotals)
        self.preparations = PreparedRounds(context, self._produce_version)
        self._running: dict[str, _RunningOrder] = {}  # By job name.
        self._finished: dict[str, _FinishedOrder] = {}  # Only final orders, by job name.
        self._link_number = 0
        self._limiter = ByteLimiter(context.get_memory_share(AGGREGATION_MEMORY_SHARE))

    def get_aggregating_round_ids(self) -> tuple[int, ...]:
        orders = [running.order for running in self._running.values()]
        round_ids = [_get_round_id(order) for order in orders if _is_final(order)]
        return (*round_ids, *(finished.round_id for finished in self._finished.values()))

    def record_link_opening(self, is_new_session: bool) -> None:
        self._link_number += 1
        if is_new_session:  # It may follow a restore, after which round IDs can repeat.
            self._finished.clear()
        for finished in self._finished.values():
            finished.expiry_time = time.monotonic() + RESULT_LIFETIME_SECONDS

    def drop_expired_results(self) -> None:
        if self._context.link.has_quorum:
            now = time.monotonic()
            self._finished = {job: x for job, x in self._finished.items() if now < x.expiry_time}

    def cancel_outdated_aggregations(self, deleted_blob_ids: Set[str]) -> None:
        """A sealed round's sum is deleted only once the round needs no result."""
        for job_name, running in list(self._running.items()):
            if isinstance(running.order, AggregateRound) and any(
                item.blob.id in deleted_blob_ids for item in running.order.inputs.sums
            ):
                running.task.cancel()
                self._start_next_order(job_name)

    def start_order(self, order: RoundOrder) -> None:
        job_name = order.job if isinstance(order, ComposeJob) else order.inputs.job
        if self._handle_repetition(job_name, order):
            return
        if running := self._running.get(job_name):
            if isinstance(order, AccumulateSums | CompactSums):
                # A later order covers the waiting one, except that AccumulateSums does not compact.
                if isinstance(order, CompactSums) or not isinstance(
                    running.next_order, CompactSums
                ):
                    running.next_order = order
                return
            running.task.cancel()  # The leader would refuse its result.
        task = self._context.tasks.start(self._run_job_order(job_name, order))
        self._running[job_name] = _RunningOrder(order, task, self._link_number)

    def _handle_repetition(self, job_name: str, order: RoundOrder) -> bool:
        """Return whether `order` needs no work, because it is running or was answered again."""
        running, finished = self._running.get(job_name), self._finished.pop(job_name, None)
        if not _is_final(order):
            return False
        key = (type(order), _get_round_id(order))
        if running and _is_final(running.order):
            is_same = (type(running.order), _get_round_id(running.order)) == key
            if is_same:
                running.link_number = self._link_number
            return is_same
        # A repetition on the same link means that the leader has refused the result.
        if not finished or finished.link_number == self._link_number:
            return False
        if (finished.order_type, finished.round_id) != key:
            return False
        finished.link_number, self._finished[job_name] = self._link_number, finished
        self._context.link.send_report(finished.result)
        return True

    async def _run_job_order(self, job_name: str, order: RoundOrder) -> None:
        result = None
        try:
            result = await self._run_order(order)
        except Exception as error:  # Whatever the cause, the leader must reassign the order.
            is_expected = isinstance(error, LomaraError)
            logger.warning("%s failed: %s", type(order).__name__, error, exc_info=not is_expected)
            self._context.link.send_report(OrderFailed(_get_round_id(order), str(error)))
        running = self._running.get(job_name)
        if running is None or running.task is not asyncio.current_task():
            return  # It was replaced, and an error took the place of its cancellation.
        if result and _is_final(order):
            expiry_time = time.monotonic() + RESULT_LIFETIME_SECONDS
            self._finished[job_name] = _FinishedOrder(
                _get_round_id(order), type(order), running.link_number, result, expiry_time
            )
        self._start_next_order(job_name)

    def _start_next_order(self, job_name: str) -> None:
        if next_order := self._running.pop(job_name).next_order:
            self.start_order(next_order)

    async def _run_order(self, order: RoundOrder) -> _Result | None:
        """Report the result, if the order has one, and return it."""
        context = self._context
        result: _Result
        match order:
            case AccumulateSums(inputs):
                if self.preparations.is_preparing(inputs.job, inputs.round_id):
                    return None
                # A new reducer then need not fetch the model after the seal.
                if context.config.name not in inputs.model.nodes:
                    self.prefetch_model(inputs.model, inputs.job)
                await self._reducer.preaggregate_sums(inputs)
                return None
            case CompactSums(inputs):
                total = await self._reducer.compute_total(inputs)
                blob = await self._store(total, inputs.job, is_urgent=order.is_urgent)
                result = SumsCompacted(inputs.round_id, inputs.sums[-1].end_index, blob)
            case AggregateRound():
                prepared = await self.preparations.take_result(order)
                result = prepared or await self._produce_version(order)
            case ComposeJob():
                result = await self._compose_job(order)
        context.link.send_report(result)
        return result

    async def _compose_job(self, order: ComposeJob) -> JobComposed:
        threads = self._context.compute_threads
        models = [await self._load_model(blob, order.job) for blob in order.models]
        model, blob = models[0], order.models[0]
        if len(models) > 1 or order.trunk:
            trunk = await self._load_model(order.trunk, order.job) if order.trunk else None
            model = await threads.run(compose_model, models, order.members, trunk)
            blob = await self._store(model, order.job)
        composed = JobComposed(order.job, order.round_id, blob)
        measure = partial(_measure_updates, order, model, composed)
        names = await run_computation(threads, estimate_cost(model, 0), measure)
        if order.encoding == "quantized" and order.needs_keyframe:
            files = await threads.run(create_keyframe, model, names, self._context.buffers.allocate)
            blobs = [await self._store(file, order.job) for file in files]
            composed.keyframe = StoredKeyframe(*blobs)
        return composed

    async def _produce_version(
        self, order: AggregateRound, worker_names: Collection[str] | None = None
    ) -> RoundAggregated:
        """The caller reports the result at once, which keeps its blobs referenceable.

        worker_names has the workers that served the round, if they are known.
        """
        context = self._context
        async with self._reserve_memory(order):
            with context.blobs.hold_horizon(context.link.get_cluster_time()):
                result = await self._aggregate_round(order)
        # The caller's report goes first.
        asyncio.get_running_loop().call_soon(
            self._announce_model, result.model, order.inputs, worker_names
        )
        return result

    @contextlib.asynccontextmanager
    async def _reserve_memory(self, order: AggregateRound) -> AsyncIterator[None]:
        size = _estimate_memory(order)
        async with self._limiter.reserve(size):
            self._context.buffers.retained_bytes += size
            try:
                self._context.memory_cache.evict_excess_blobs()
                self._subtotals.free_memory(size, order.inputs.round_id)
                yield
            finally:
                self._context.buffers.retained_bytes -= size

    def prefetch_model(self, model: Blob, job_name: str) -> None:
        """Start loading the model into the cache, if memory is spare."""

        async def load_model() -> None:
            with contextlib.suppress(LomaraError):
                await self._load_model(model, job_name)

        if self._context.buffers.has_space(model.size):
            self._context.tasks.start(load_model())

    def _announce_model(
        self, model: Blob, inputs: RoundInputs, worker_names: Collection[str] | None
    ) -> None:
        """Once the grants are out, a fetch would queue behind the boxes' downloads."""
        context, peers = self._context, self._context.blobs.peers
        if not is_short_round(context, inputs.model):
            return
        request = PrefetchModel(inputs.job, model, inputs.model.id)

        async def send_request(address: str) -> None:
            with contextlib.suppress(OSError, LomaraError):  # Its first download fetches it.
                await peers.client.send_request(address, request)

        for worker in context.directory.workers:
            has_served = worker_names is None or worker.name in worker_names
            if has_served and worker.name != self._worker_name:
                context.tasks.start(send_request(peers.get_address(worker)))

    async def _aggregate_round(self, order: AggregateRound) -> RoundAggregated:
        context, inputs, state = self._context, order.inputs, order.optimizer_state
        deviation = order.noise_deviation
        phase_times = [time.monotonic()]
        extracted_bases = await self._extract_bases(order)
        total, base_model, *base_states = await asyncio.gather(
            self._reducer.compute_total(inputs),
            self._load_model(inputs.model, inputs.job),
            *([context.blobs.load(state, inputs.job)] if state else []),
        )
        phase_times.append(time.monotonic())
        compute_model = partial(
            aggregate_round,
            base_model,
            total,
            order.total_weight,
            order.optimizer,
            base_states[0] if base_states else None,
            members=inputs.members,
            optimizer_members=order.optimizer_members,
            variance_tensors=order.variance_tensors,
            head_rules=order.head_rules,
            statistics=order.statistics,
            extracted_bases=extracted_bases,
            has_unknown_variances=order.has_unknown_variances,
            add_noise=partial(add_gaussian_noise, deviation=deviation) if deviation else None,
            patch_bits=order.patch_bits,
            has_keyframe=order.has_keyframe,
            packs_residuals=order.packs_residuals,
            mean_staleness=order.mean_staleness,
            work_scale=order.work_scale,
            allocate=context.buffers.allocate,
            thread_count=THREADS_PER_OPERATION,
        )
        # Noise and rounding cost many passes over the model.
        byte_count = math.inf if deviation or order.patch_bits else _estimate_memory(order)
        byte_count = estimate_cost(base_model, byte_count)
        result = await run_computation(context.compute_threads, byte_count, compute_model)
        del total, base_model, base_states, compute_model
        phase_times.append(time.monotonic())
        next_model: Buffer = result.model
        if order.tensor_orders:
            next_model = await context.compute_threads.run(
                record_orders, next_model, inputs.members, order.tensor_orders
            )
        patch = None
        if result.rounding and next_model is result.model:  # A patch cannot change the header.
            patch = result.rounding.patch
        is_derived = order.member_table or order.packed_entries
        manifests = await run_computation(
            context.compute_threads,
            math.inf if is_derived else len(order.manifest) * len(inputs.members),
            partial(_create_manifests, order, result.rounding),
        )
        model, manifest, next_state, patch_blob = await asyncio.gather(
            self._store(next_model, inputs.job, patch=_choose_patch(order.patch_base, patch)),
            self._store(manifests[0], inputs.job),
            self._store_if_present(result.optimizer_state, inputs.job),
            self._store_if_present(patch, inputs.job),
        )
        member_models = []
        if len(inputs.members) > 1:
            for member in inputs.members:
                member_models.append(await self._store_member_model(next_model, member, inputs))
        other_manifests = [await self._store(item, inputs.job) for item in manifests[1:]]
        whole_models = await self._describe_whole_models(order, member_models or [model])
        phase_times.append(time.monotonic())
        if phase_times[-1] - phase_times[0] > SLOW_AGGREGATION_SECONDS:
            logger.info(
                "job %s took %.1f s to add its sums, %.1f s to optimize and %.1f s to store",
                inputs.job,
                *(end - start for start, end in pairwise(phase_times)),
            )
        return RoundAggregated(
            job=inputs.job,
            round_id=inputs.round_id,
            model=model,
            model_norm=result.model_norm,
            member_models=member_models,
            manifest=manifest,
            optimizer_state=next_state,
            patch=patch_blob,
            whole_models=whole_models,
            other_manifests=tuple(other_manifests),
            stored_base_versions=result.stored_base_versions,
        )

    async def _describe_whole_models(
        self, order: AggregateRound, models: Sequence[Blob]
    ) -> tuple[FileInfo, ...]:
        """A version's digest is that of the file that users pull, with the frozen tensors."""
        if order.frozen is None:
            return ()
        threads, job_name, files = self._context.compute_threads, order.inputs.job, []
        frozen = await self._load_model(order.frozen.blob, job_name)
        for blob in models:
            model = await self._load_model(blob, job_name)
            files.append(await threads.run(describe_whole_model, model, frozen))
        return tuple(files)

    async def _extract_bases(self, order: AggregateRound) -> dict[int, Statistics]:
        """Read the bases that the optimizer state lacks, with one model in memory at a time."""
        if order.statistics is None:
            return {}
        context, patterns, bases = self._context, order.optimizer.buffer_tensors, {}
        for version, blobs in order.statistics.base_models.items():
            parts = []
            for blob in blobs:
                model = await context.blobs.load(blob, order.inputs.job)
                parts.append(await context.compute_threads.run(extract_statistics, model, patterns))
                del model
            bases[version] = combine_member_tensors(parts, order.inputs.members)
        return bases

    async def _store_member_model(self, model: Buffer, member: Member, inputs: RoundInputs) -> Blob:
        threads = self._context.compute_threads
        extracted = await threads.run(extract_member, model, member, inputs.members)
        return await self._store(extracted, inputs.job)

    async def extract_again(self, blob: Blob, source: MemberSource) -> memoryview:
        """Return the bytes of a member's version whose copies are all lost."""
        context, model = self._context, await self._load_model(source.model, source.model.id)
        data = await context.compute_threads.run(
            extract_member, model, source.member, source.members
        )
        if await context.compute_threads.run(compute_digest, data) != blob.digest:
            raise LomaraError("corrupt", f"blob {blob.id} is not a part of {source.model.id}")
        return memoryview(data)

    async def _load_model(self, blob: Blob, job_name: str) -> memoryview:
        return await self._context.blobs.load(blob, job_name, is_shared=True)

    async def _store_if_present(self, data: Buffer | None, job_name: str) -> Blob | None:
        return None if data is None else await self._store(data, job_name)

    async def _store(
        self, data: Buffer, job_name: str, is_urgent: bool = True, patch: BlobPatch | None = None
    ) -> Blob:
        context = self._context
        return await context.blobs.store(
            memoryview(data),
            context.link.get_cluster_time(),
            job_name,
            is_urgent=is_urgent,
            patch=patch,
        )

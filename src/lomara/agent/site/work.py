"""The local work of a real lease, and the agent's own check of the trainer's output."""

import asyncio
import logging
import mmap
import tempfile
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from typing import TypeVar

from lomara.agent.lease import add_non_finite_markers, select_scalars
from lomara.agent.site.arrays import list_approved_shapes, select_arrays
from lomara.agent.site.devices import DeviceAllocator
from lomara.agent.site.failures import LeaseLog
from lomara.agent.site.frozen import get_frozen_path
from lomara.agent.site.local_tensors import LocalTensorFiles
from lomara.agent.site.policy import AFFINITY_SCALAR, TIMINGS_SCALAR, Policy
from lomara.agent.site.pool import TrainerPool
from lomara.agent.site.programs import Programs
from lomara.agent.site.residuals import load_inherited_residual, record_merged_job
from lomara.agent.site.saved_uploads import save_upload
from lomara.agent.site.storage import StateDirectory
from lomara.agent.site.timing import LeaseTimer
from lomara.agent.site.versions import VersionFiles
from lomara.agent.training.local_work import LimitWriter
from lomara.agent.training.messages import (
    MODEL_FILE_NAME,
    RESIDUAL_FILE_NAME,
    UPDATE_FILE_NAME,
    EvaluationSummary,
    UpdateSummary,
    WorkReply,
    WorkRequest,
)
from lomara.agent.work import (
    HeldOutMetrics,
    ScalarsByTask,
    Update,
    WorkError,
    WorkLimit,
    WorkResult,
)
from lomara.protocol.box import Grant
from lomara.protocol.clock import ClusterClock
from lomara.protocol.error_advice import FRACTIONAL_COUNT_ERROR
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import RESIDUAL_ENCODINGS
from lomara.protocol.tensors import (
    compute_digest,
    get_update_layout,
    parse_layout,
    serialize_tensors,
)
from lomara.protocol.tensors.clipping import clip_update, iterate_clipped_parts
from lomara.protocol.tensors.normalization import list_statistic_names
from lomara.protocol.tensors.quantized import read_chunks
from lomara.protocol.uplink import MIN_UPDATE_FRACTIONS
from lomara.protocol.values import (
    BASE_SCALARS_MARKER,
    BYTES_PER_MEGABIT,
    FRACTIONAL_COUNT_MESSAGE,
    SLOW_IMPORT_ERROR,
    has_fractional_count,
)
from lomara.runtime.files import map_file, map_new_file, write_file_atomically

logger = logging.getLogger(__name__)

_Result = TypeVar("_Result")
# An import counts as hung once it outlasts the longest successful one by this much.
_MAX_IMPORT_OVERRUN_SECONDS = 30.0
# Of the model. An elastic lease leaves time to encode, check and save its update at this rate.
_ENCODING_BYTES_PER_SECOND = 50e6


@dataclass(slots=True)
class TaskHistory:
    """What the box's earlier leases of one job have shown."""

    has_member_failed: bool = False  # In the last merged training that returned an update.


class TrainerWork:
    def __init__(
        self,
        grant: Grant,
        get_policy: Callable[[], Policy],
        state: StateDirectory,
        pool: TrainerPool,
        device_allocator: DeviceAllocator,
        programs: Programs,
        history: TaskHistory,
        clock: ClusterClock,
        get_upload_mbps: Callable[[Grant], float],
    ) -> None:
        self._get_upload_mbps = get_upload_mbps
        self._history = history
        self._clock = clock
        self._timer = LeaseTimer()
        self._deadline = time.monotonic() + clock.to_real_seconds(grant.timeout_seconds)
        self._grant = grant
        self._get_policy = get_policy
        self._policy = policy = get_policy()  # The lease ends if its rules in that change.
        self._programs = programs
        self._pool = pool
        self._device_allocator = device_allocator
        member_scalars = grant.member_scalars or {x.task: grant.scalars for x in grant.members}
        allowed_names = set(policy.scalars) - {AFFINITY_SCALAR, TIMINGS_SCALAR}
        self._scalar_names = {
            task: [name for name in names if name in allowed_names]
            for task, names in member_scalars.items()
        }
        self._measure_affinity = grant.measure_affinity and AFFINITY_SCALAR in policy.scalars
        self._is_suspended = False
        self._files = state.create_lease_files(grant)
        self._residual_path = self._files.residual_path  # The one that the update carries.
        self._model_path = self._files.directory / MODEL_FILE_NAME
        self._local_files = grant.local and LocalTensorFiles(self._files, grant, policy)
        self.version_cache = VersionFiles(state.cache, grant, self._model_path)
        self._cache, self._frozen_path = state.cache, get_frozen_path(state.cache, grant)
        if self._frozen_path is not None:
            self._cache.pin_directory(self._frozen_path.parent)
        self._has_process = False
        self._has_slow_import = False
        self.log: LeaseLog | None = None  # Set with the process.
        self._limit_writer: LimitWriter | None = None
        # Fetching and importing the code overlap the model's download.
        self._acquisition = asyncio.create_task(self._acquire_process())

    def consume_model(self, part: memoryview) -> None:
        with self._model_path.open("ab") as file:
            file.write(part)

    async def compute_result(self) -> WorkResult:
        try:
            return await self._compute_result()
        except asyncio.CancelledError:
            # A bundle may choose its import's duration from the data.
            if self._has_slow_import and not (self._grant.privacy and self._grant.bundle):
                raise WorkError(SLOW_IMPORT_ERROR) from None  # The lease keeps its outcome.
            raise
        except (WorkError, LomaraError) as error:
            if self._grant.privacy is None:
                raise
            # The trainer chooses an exception's class, and may do so from the data.
            logger.warning("a private lease failed: %r", error, extra={"lease": self._grant.lease})
            raise WorkError("trainer_failed") from error

    async def _compute_result(self) -> WorkResult:
        result = WorkResult()
        try:
            await self._acquisition
            await self._wait_for_import()
            if self._local_files:
                await asyncio.to_thread(self._local_files.prepare_input)
                self._check_source()
            if not self._grant.train:
                metrics = await self._evaluate_model()
                self._check_source()
                return WorkResult(metrics=metrics)
            if self._grant.encoding in RESIDUAL_ENCODINGS:
                await self._prepare_residual()
            reply = await self._run_trainer(train=True)
            summary, result.member_error_type = reply.update, reply.member_error_type
        finally:
            self._release_process()
        if summary is None:
            raise WorkError("invalid_result")
        had_member_failed = self._history.has_member_failed
        self._history.has_member_failed = result.member_error_type is not None
        if result.member_error_type is not None and not had_member_failed:
            # A retry may succeed, but an upload ends the box's training of this base version.
            raise WorkError(result.member_error_type)
        if self._grant.quantization:
            await asyncio.to_thread(self._check_stream, self._grant.quantization.max_bytes)
        else:
            self._check_header()
        update = self._load_update(summary)
        if (privacy := self._grant.privacy) is not None:
            result = WorkResult()
            update = await asyncio.to_thread(self._clip_update, summary, privacy.clip_norm)
        update.is_dithered = summary.is_dithered and self._grant.is_dithered
        result.update = update
        if self._local_files and summary.sample_count:
            await asyncio.to_thread(self._local_files.stage_output)
        self._check_source()
        save_upload(self._files, self._grant, self._policy, result, self._deadline)
        return result

    def _check_source(self) -> None:
        """The present policy decides whether another task's local tensors may be used."""
        if self._local_files:
            self._local_files.check_source(self._get_policy())

    def set_suspended(self, is_suspended: bool) -> None:
        self._is_suspended = is_suspended
        self._timer.set_suspended(is_suspended)
        self._update_compute_units()

    def set_limit(self, limit: WorkLimit) -> None:
        stop_time = limit.stop_time - self._grant.model_size / _ENCODING_BYTES_PER_SECOND
        try:
            self._limit_writer = self._limit_writer or LimitWriter(self._files.directory)
            self._limit_writer.write_limit(WorkLimit(limit.work_fraction, stop_time))
        except OSError as error:  # The trainer keeps its earlier limit, or fails without any.
            extra = {"lease": self._grant.lease}
            logger.warning("cannot write the work limit: %s", error, extra=extra)

    def close(self, is_acknowledged: bool) -> None:
        if self._limit_writer is not None:
            self._limit_writer.close()
        if not self._acquisition.cancel() and not self._acquisition.cancelled():
            self._acquisition.exception()  # The lease may have ended before it awaited this.
        self._release_process()
        self._files.close(is_acknowledged)
        if self._frozen_path is not None:
            self._cache.unpin_directory(self._frozen_path.parent)

    async def _acquire_process(self) -> None:
        grant = self._grant
        program, self._state_directories = await self._programs.prepare_program(grant, self._policy)
        self._devices = self._device_allocator.assign_devices(
            grant.lease, tuple(grant.members), grant.gpus, self._get_policy().capacity.list_gpus()
        )
        program = replace(program, visible_devices=self._devices.visible_devices)
        self._shapes = list_approved_shapes(grant, self._policy.arrays, program.trainer.directory)
        self.process = await self._pool.acquire_process(
            program, grant.compute_units, frozenset(grant.tenants)
        )
        if self._devices.is_exclusive:
            self._pool.discard_device_users(self._devices.used_devices)
        self._has_process = True
        self.log = LeaseLog(self.process.log_path)
        self.process.output.set_listener(self.log.append_output)
        self._update_compute_units()

    async def _wait_for_import(self) -> None:
        start_time, was_loaded = self._timer.get_time(), self.process.is_loaded
        try:
            await self._run_step(self.process.wait_until_loaded())
        finally:
            # A slow import gets longer leases, which one that never ends must not.
            wait_seconds = self._timer.get_time() - start_time
            min_seconds = wait_seconds - _MAX_IMPORT_OVERRUN_SECONDS
            if not was_loaded and self._pool.has_loaded(self.process.program, min_seconds):
                self._has_slow_import = self._is_import_slow(wait_seconds)

    def _is_import_slow(self, wait_seconds: float) -> bool:
        """Return whether less time is left to train than wait_seconds or grant.train_seconds."""
        grant, clock = self._grant, self._clock
        upload_rate = clock.to_real_rate(self._get_upload_mbps(grant) * BYTES_PER_MEGABIT)
        upload_bytes = grant.model_size * MIN_UPDATE_FRACTIONS[grant.encoding] * grant.train
        seconds = self._deadline - time.monotonic() - upload_bytes / upload_rate
        return seconds < max(wait_seconds, clock.to_real_seconds(grant.train_seconds))

    def _update_compute_units(self) -> None:
        if self._has_process:
            compute_units = 0.0 if self._is_suspended else self._grant.compute_units
            self._pool.set_compute_units(self.process, compute_units)

    def _release_process(self) -> None:
        if self._has_process:
            self._has_process = False
            self.process.output.set_listener(None)
            self._pool.release_process(self.process)
        self._device_allocator.release_devices(self._grant.lease)

    async def _evaluate_model(self) -> HeldOutMetrics:
        if (summary := (await self._run_trainer(train=False)).evaluation) is None:
            raise WorkError("no_evaluation")
        if summary.sample_count == 0:
            raise WorkError("evaluate.no_samples")
        scalars = self._select_scalars(summary.scalars)
        arrays = select_arrays(self._grant, summary, self._shapes, self._policy.arrays.min_count)
        counts = self._select_sample_counts(summary)
        return HeldOutMetrics(summary.sample_count, scalars, counts, arrays)

    async def _run_trainer(self, train: bool) -> WorkReply:
        reply = await self._run_step(self.process.execute_request(self._create_request(train)))
        grant, summary = self._grant, reply.update if train else reply.evaluation
        if (
            summary is not None
            and has_fractional_count(summary.sample_count, summary.member_sample_counts)
            and not grant.accepts_fractional_counts
            and not (train and grant.privacy)  # A private update always has the count 1.
        ):
            logger.warning(FRACTIONAL_COUNT_MESSAGE, extra={"lease": grant.lease})
            raise WorkError(FRACTIONAL_COUNT_ERROR)
        return reply

    async def _run_step(self, step: Awaitable[_Result]) -> _Result:
        try:
            return await step
        except WorkError as error:
            logger.warning(
                "the trainer failed with %s; see %s",
                error.error_type,
                self.process.log_path,
                extra={"lease": self._grant.lease},
            )
            raise

    async def _prepare_residual(self) -> None:
        path = self._files.residual_path
        record_merged_job(self._grant, path)
        if content := await asyncio.to_thread(load_inherited_residual, self._grant, path):
            self._residual_path = self._files.directory / "inherited-residual.safetensors"
            self._residual_path.write_bytes(content)

    def _create_request(self, train: bool) -> WorkRequest:
        grant = self._grant
        dataset = self._policy.datasets[grant.dataset]
        residual_path = self._residual_path
        if grant.discard_residual:  # A late receipt could restore a file that is deleted now.
            residual_path = self._files.directory / "nonexistent-residual"
        return WorkRequest(
            lease_directory=str(self._files.directory),
            residual_path=str(residual_path),
            state_directories=list(map(str, self._state_directories)),
            members=grant.members,
            base_versions=grant.base_versions,
            configs=grant.configs,
            tensor_orders=grant.tensor_orders or {},
            dataset=grant.dataset,
            data_path=dataset.path,
            data_options=dataset.options,
            scalar_names=self._scalar_names,
            array_shapes=grant.arrays or {},
            local_tensors=grant.local.patterns if grant.local else (),
            encoding=grant.encoding,
            quantization=grant.quantization,
            work_fraction=grant.work_fraction,
            slot_index=self._devices.slot_index,
            devices=self._devices.used_devices if self._devices.is_exclusive else (),
            work_bounds=grant.work_bounds,
            train=train,
            measure_affinity=self._measure_affinity,
            buffer_tensors=grant.buffer_tensors,
            head_buffer_tensors=grant.head_buffer_tensors,
            has_exact_statistics=grant.has_exact_statistics,
            has_slice_scales=grant.has_slice_scales,
            is_dithered=grant.is_dithered,
            frozen_path=None if self._frozen_path is None else str(self._frozen_path),
        )

    def _check_header(self) -> None:
        """Require the one header that the base model implies, which leaves no room for text."""
        grant, model_layout = self._grant, parse_layout(map_file(self._model_path))
        exact_names = set[str]()
        if grant.encoding == "int8" and grant.has_exact_statistics:
            exact_names = list_statistic_names(
                model_layout.tensors, grant.members, grant.buffer_tensors, grant.head_buffer_tensors
            )
        content, bfloat16_names = map_file(self._files.directory / UPDATE_FILE_NAME), []
        if grant.encoding == "int8" and grant.has_slice_scales:
            try:
                entries = parse_layout(content).tensors
            except LomaraError as error:
                raise WorkError("invalid_tensors") from error
            bfloat16_names = [name for name, entry in entries.items() if entry.dtype == "BF16"]
        layout = get_update_layout(
            model_layout,
            grant.encoding,
            frozenset(exact_names),
            frozenset(bfloat16_names),
            grant.is_dithered,
        )
        if len(content) != layout.size or content[: len(layout.header)] != layout.header:
            raise WorkError("invalid_tensors")

    def _check_stream(self, max_bytes: int) -> None:
        """Require a stream that decodes to the model's tensors, and has nothing else."""
        content = map_file(self._files.directory / UPDATE_FILE_NAME)
        if len(content) > max_bytes:
            raise WorkError("invalid_tensors")
        try:
            for _ in read_chunks(content, parse_layout(map_file(self._model_path)), max_bytes):
                pass
        except LomaraError as error:
            raise WorkError("invalid_tensors") from error

    def _load_update(self, summary: UpdateSummary) -> Update:
        content = memoryview(map_file(self._files.directory / UPDATE_FILE_NAME))
        affinity = summary.affinity if self._measure_affinity else None
        member_count = len(self._grant.members)
        if affinity is not None and list(map(len, affinity)) != [member_count] * member_count:
            raise WorkError("invalid_affinity")
        scalars = self._select_scalars(summary.scalars)
        for task in summary.base_scalar_tasks:
            if scalars.get(task):  # Without an approved scalar, the trainer may send nothing.
                scalars[task][BASE_SCALARS_MARKER] = 1.0
        counts = self._select_sample_counts(summary)
        update = Update([content], summary.digest, summary.sample_count, scalars, affinity, counts)
        if self._grant.work_bounds:
            update.is_work_fixed = summary.is_work_fixed
            if TIMINGS_SCALAR in self._policy.scalars:  # The work done by a deadline is a speed.
                update.work_fraction = summary.work_fraction
        return update

    def _clip_update(self, summary: UpdateSummary, clip_norm: float) -> Update:
        """The agent clips, because the trainer may be the tenant's code. Nothing else is sent."""
        if summary.sample_count == 0:
            raise WorkError("no_samples")
        path = self._files.directory / UPDATE_FILE_NAME
        source = map_file(path)
        # The copy has no name, so the trainer cannot change it after it is clipped.
        with tempfile.TemporaryFile(dir=path.parent.parent) as file:
            content = map_new_file(file, len(source))
        content[:] = source
        layout = parse_layout(map_file(self._model_path))
        residual_path = path.with_name(RESIDUAL_FILE_NAME)
        if self._grant.quantization:
            with tempfile.TemporaryFile(dir=path.parent.parent) as file:
                file.writelines(iterate_clipped_parts(content, layout, clip_norm))
                file.flush()
                content = memoryview(mmap.mmap(file.fileno(), 0))
        elif clip_update(content, layout, clip_norm) and residual_path.exists():
            # The rounding error of the unclipped delta can exceed clip_norm by any factor.
            write_file_atomically(residual_path, serialize_tensors({}))
        path.unlink()  # The trainer may still have it open.
        update = Update([content], compute_digest(content), 1, {}, None)
        update.is_work_fixed = self._grant.work_bounds is not None  # The trainer cannot choose it.
        return update

    def _select_scalars(self, scalars: ScalarsByTask) -> ScalarsByTask:
        selected: ScalarsByTask = {}
        for task, names in self._scalar_names.items():
            selected |= select_scalars({task: scalars.get(task, {})}, add_non_finite_markers(names))
        return selected

    def _select_sample_counts(
        self, summary: UpdateSummary | EvaluationSummary
    ) -> dict[str, float] | None:
        """Return the members' counts below sample_count, if the cluster accepts them."""
        tasks, counts = self._grant.member_scalars or (), summary.member_sample_counts
        largest = summary.sample_count
        return {task: counts[task] for task in tasks if counts.get(task, largest) < largest} or None

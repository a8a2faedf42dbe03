"""One lease inside a trainer process: evaluation, training and the encoding of the update."""

import copy
import dataclasses
import logging
import math
import operator
import re
import statistics
import sys
from collections.abc import Callable, Mapping
from fractions import Fraction
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from lomara.agent.training.arrays import convert_arrays
from lomara.agent.training.frozen import FrozenTensors
from lomara.agent.training.loading import Trainer, is_forked_child
from lomara.agent.training.local_work import WorkMeter, attach_meter
from lomara.agent.training.messages import (
    LOCAL_INPUT_FILE_NAME,
    LOCAL_OUTPUT_FILE_NAME,
    MODEL_FILE_NAME,
    EvaluationSummary,
    UpdateSummary,
    WorkReply,
    WorkRequest,
)
from lomara.agent.training.naming import (
    arrange_tensors,
    convert_trained_model,
    read_task_naming,
    watch_optimizers,
)
from lomara.agent.training.output import check_trained_model, write_update
from lomara.agent.work import WorkError
from lomara.grouping.affinity import measure_cosine_affinity
from lomara.protocol.arrays import ArrayValues
from lomara.protocol.error_advice import TENSOR_ORDER_ERROR
from lomara.protocol.tensors import (
    Array,
    combine_member_tensors,
    parse_job_name,
    parse_layout,
    select_member_tensors,
    view_tensors,
)
from lomara.protocol.tensors.dither import create_dither
from lomara.protocol.tensors.frozen import select_names
from lomara.protocol.tensors.normalization import is_statistic
from lomara.protocol.tensors.positions import TensorOrderError, check_returned_arrays
from lomara.protocol.values import MAX_SCALAR_MAGNITUDE, SampleCount, get_non_finite_marker
from lomara.runtime.files import map_file
from lomara.trainer import (
    EvaluationResult,
    MergedResult,
    Model,
    Scalars,
    TaskContext,
    Tensors,
    TrainResult,
)

logger = logging.getLogger(__name__)

_Result = TypeVar("_Result")


class Execution:
    def __init__(self, trainer: Trainer, request: WorkRequest) -> None:
        self._trainer = trainer
        self._request = request
        self._member_error: Exception | None = None  # The first one.
        self._work_fractions: list[float] = []  # Of each successful call whose work is known.
        self._is_work_fixed = False
        self._base_scalar_tasks: list[str] = []
        self._directory = Path(request.lease_directory)
        self._base = map_file(self._directory / MODEL_FILE_NAME)
        self._trunk_names = tuple(
            name
            for name in parse_layout(self._base).tensors
            if parse_job_name(name, request.members)[0] is None
        )
        self._namings = {
            member.task: read_task_naming(parse_layout(self._base), member, request)
            for member in request.members
        }
        local_names: set[str] = set()
        if request.local_tensors:  # Such a task is never merged.
            (naming,) = self._namings.values()
            local_names = select_names(naming, "local_tensors", request.local_tensors)
        local_path = self._directory / LOCAL_INPUT_FILE_NAME
        self._frozen = FrozenTensors(request.frozen_path, local_names, local_path)
        self._contexts = {
            member.task: self._create_context(index) for index, member in enumerate(request.members)
        }

    def run(self) -> WorkReply:
        if "torch" not in sys.modules:
            return self._run_trainer()
        from lomara.protocol.tensors.state_dict_loads import check_state_dict_loads

        bases = [
            arrange_tensors(self._load_stored_tensors(task) | self._frozen.tensors, naming)
            for task, naming in self._namings.items()
        ]
        with check_state_dict_loads(bases):
            return self._run_trainer()

    def _run_trainer(self) -> WorkReply:
        if self._request.train:
            update = self._save_update(self._train_models())
            error_type = None if self._member_error is None else get_error_type(self._member_error)
            return WorkReply(update=update, member_error_type=error_type)
        return WorkReply(evaluation=self._evaluate_models())

    def _create_context(self, index: int) -> TaskContext:
        request = self._request
        return TaskContext(
            task=request.members[index].task,
            base_version=request.base_versions[index],
            config=request.configs[index],
            dataset=request.dataset,
            data_path=None if request.data_path is None else Path(request.data_path),
            data_options=copy.deepcopy(request.data_options),
            state_directory=Path(request.state_directories[index]),
            work_fraction=request.work_fraction,
            trunk_names=self._trunk_names,
            slot_index=request.slot_index,
            devices=request.devices,
            measure_affinity=request.measure_affinity,
        )

    def _load_models(self) -> dict[str, Model]:
        """Return a fresh copy of each member's base version. They share their trunk arrays."""
        members = self._request.members
        tensors = view_tensors(map_file(self._directory / MODEL_FILE_NAME))
        frozen, models = self._frozen.load_trainer_tensors(), {}
        for member in members:
            stored = select_member_tensors(tensors, member, members) | frozen
            models[member.task] = Model.from_stored(stored, self._namings[member.task], frozen)
        return models

    def _convert_model(self, task: str, trained: Tensors) -> dict[str, Array]:
        stored, naming = self._load_stored_tensors(task), self._namings[task]
        return convert_trained_model(trained, stored, naming, self._frozen)

    def _run_members(
        self, run_member: Callable[[TaskContext], int | Fraction]
    ) -> dict[str, int | Fraction]:
        """Return the sample counts from run_member. A member that fails has no samples.

        The first failure is raised if no member has any.
        """
        counts: dict[str, int | Fraction] = dict.fromkeys(self._contexts, 0)
        for task, context in self._contexts.items():
            try:
                counts[task] = run_member(context)
            except Exception as error:
                if is_forked_child() or len(self._contexts) == 1:
                    raise
                logger.exception("the trainer failed for task %s", task)
                if self._member_error is None:
                    self._member_error = error
        if self._member_error is not None and not any(counts.values()):
            raise self._member_error
        return counts

    def _evaluate_models(self) -> EvaluationSummary | None:
        if (evaluate := self._trainer.evaluate) is None:
            return None
        scalars: dict[str, Scalars] = {}
        arrays: ArrayValues = {}

        def evaluate_member(context: TaskContext) -> int | Fraction:
            if (result := evaluate(self._load_models()[context.task], context)) is None:
                return 0
            count = _check_count(_require_type(result, EvaluationResult).sample_count)
            scalars[context.task] = self._copy_scalars(context.task, result)
            if count:
                arrays.update(convert_arrays(result.arrays, self._request.array_shapes))
            return count

        counts = {x: _encode_count(y) for x, y in self._run_members(evaluate_member).items()}
        if not scalars:
            return None
        return EvaluationSummary(
            max(counts.values()), self._select_scalars(scalars), counts, arrays
        )

    def _copy_scalars(self, task: str, result: TrainResult | EvaluationResult) -> Scalars:
        """The trainer may reuse the dictionary, or a tensor in it, for the next member."""
        names = self._request.scalar_names[task]
        items = result.scalars.items() if result.sample_count else ()
        return {name: float(value) if name in names else value for name, value in items}

    def _train_models(self) -> MergedResult:
        is_merged = len(self._contexts) > 1
        if is_merged and self._trainer.train_merged is not None:
            meter = self._create_meter(1)
            contexts = {task: attach_meter(x, meter) for task, x in self._contexts.items()}
            result = self._trainer.train_merged(self._load_models(), contexts)
            self._record_work(meter, _require_type(result, MergedResult))
            return result
        models: dict[str, dict[str, Array]] = {}
        scalars: dict[str, Scalars] = {}
        work_fraction = self._request.work_fraction / len(self._contexts)

        def train_member(context: TaskContext) -> int | Fraction:
            task, context = context.task, dataclasses.replace(context, work_fraction=work_fraction)
            base = self._load_models()[task]
            received = {} if base.is_ordered else dict(base.items())
            meter = self._create_meter(len(self._contexts))
            with watch_optimizers(base) as check_parameter_sources:
                trained = self._trainer.train(base, attach_meter(context, meter))
            count = _check_count(_require_type(trained, TrainResult).sample_count)
            if is_merged and count == 0:  # Its tensors may not be finite.
                return 0
            model = self._convert_model(task, trained.model)
            check_returned_arrays(received, trained.model)
            check_parameter_sources(trained.model)
            if is_merged:
                # Invalid tensors must fail this member before they enter the mean trunk.
                check_trained_model(self._load_stored_tensors(task), model)
                # The trainer may reuse its tensors for the next member.
                model = {name: array.copy() for name, array in model.items()}
            scalars[task] = self._copy_scalars(task, trained)
            self._record_work(meter, trained)
            if trained.has_base_scalars:
                self._base_scalar_tasks.append(task)
            models[task] = model
            return count

        counts = self._run_members(train_member)
        models = {x: models[x] if x in models else self._load_stored_tensors(x) for x in counts}
        affinity = self._average_trunks(models, counts) if is_merged else None
        return MergedResult(models, max(counts.values()), scalars, affinity, counts)

    def _create_meter(self, member_count: int) -> WorkMeter | None:
        if (bounds := self._request.work_bounds) is None:
            return None
        return WorkMeter(bounds, self._request.work_fraction, member_count, self._directory)

    def _record_work(self, meter: WorkMeter | None, result: TrainResult | MergedResult) -> None:
        if meter is not None and result.sample_count:
            if (fraction := meter.measure_fraction(result.work_fraction)) is not None:
                self._work_fractions.append(fraction)
            self._is_work_fixed |= not meter.is_adjustable

    def _load_stored_tensors(self, task: str) -> dict[str, Array]:
        """Return the task's base version without its tied names."""
        members = self._request.members
        member = next(member for member in members if member.task == task)
        return select_member_tensors(view_tensors(self._base), member, members)

    def _average_trunks(
        self, models: dict[str, dict[str, Array]], counts: Mapping[str, int | Fraction]
    ) -> list[list[float]]:
        """Give each model the mean trunk of those with samples; return their deltas' cosines."""
        base = view_tensors(self._base)
        trained_tasks = [task for task in models if counts[task]] or list(models)
        deltas: dict[str, list[Array]] = {task: [] for task in models}
        trunk = {name: base[name] for name in self._trunk_names}
        if any(x[name].shape != trunk[name].shape for x in models.values() for name in trunk):
            raise WorkError("invalid_tensors")
        # A mean of rounded values is on a grid too, but on none that encode_update can find.
        dithered_tasks = trained_tasks if self._request.is_dithered else []
        dithers = {task: create_dither(trunk, models[task]) for task in dithered_tasks}
        for name in self._trunk_names:
            if base[name].dtype.kind in "biu":
                mean = _average_integers(base[name], [models[x][name] for x in trained_tasks])
            else:
                is_wide = base[name].dtype in (np.float64, np.complex64)
                dtype = base[name].dtype if is_wide else np.dtype(np.float32)
                # A sum of the values would round a constant tensor, or overflow.
                initial = base[name].astype(dtype)
                changes = {task: x[name].astype(dtype) - initial for task, x in models.items()}
                change = np.mean([changes[x] for x in trained_tasks], axis=0)
                for task, dither in dithers.items():
                    if name in dither.dtypes:
                        noise = dither.create_noise(name, models[task][name], changes[task])
                        change = change + noise / len(dithers)
                mean = np.asarray(initial + change)
                # Statistics follow the shared inputs, and would pull every cosine toward 1.
                if not is_statistic(name, self._request.buffer_tensors):
                    for task in models:
                        delta = changes[task]
                        deltas[task] += [delta.real, delta.imag] if dtype.kind == "c" else [delta]
            for model in models.values():
                model[name] = mean
        return measure_cosine_affinity(list(deltas.values()))

    def _save_update(self, result: MergedResult) -> UpdateSummary:
        request = self._request
        counts = {
            task: _encode_count(result.member_sample_counts.get(task, result.sample_count))
            for task in self._contexts
        }
        models = [self._convert_model(task, result.models[task]) for task in self._contexts]
        for task, model in zip(self._contexts, models, strict=True):
            if counts[task] == 0 and len(models) > 1:  # Its head may not be finite.
                stored = self._load_stored_tensors(task)
                model.update({name: stored[name] for name in stored.keys() - self._trunk_names})
        trained = combine_member_tensors(models, request.members)
        work_fraction = statistics.fmean(self._work_fractions or [1.0])
        digest = write_update(request, self._base, trained, max(counts.values()), work_fraction)
        if request.local_tensors:
            self._frozen.write_local_tensors(self._directory / LOCAL_OUTPUT_FILE_NAME)
        return UpdateSummary(
            digest,
            max(counts.values()),
            self._select_scalars({x: item for x, item in result.scalars.items() if counts.get(x)}),
            self._convert_affinity(result) if request.measure_affinity else None,
            counts,
            work_fraction if self._work_fractions else None,
            self._is_work_fixed,
            self._base_scalar_tasks,
            request.is_dithered,
        )

    def _convert_affinity(self, result: MergedResult) -> list[list[float]] | None:
        if result.affinity is None:
            return None
        affinity = [[float(value) for value in row] for row in result.affinity]
        return affinity if all(math.isfinite(value) for row in affinity for value in row) else None

    def _select_scalars(self, scalars: Mapping[str, Scalars]) -> dict[str, dict[str, float]]:
        selected: dict[str, dict[str, float]] = {task: {} for task in self._contexts}
        for task, values in selected.items():
            for name, value in scalars.get(task, {}).items():
                if name not in self._request.scalar_names[task]:
                    logger.warning("withheld scalar %r: the task or the policy omits it", name)
                elif abs(float(value)) <= MAX_SCALAR_MAGNITUDE:
                    values[name] = float(value)
                else:
                    logger.warning("scalar %r is %r; reported as not finite", name, float(value))
                    values[get_non_finite_marker(name)] = 1.0
        return selected


def get_error_type(error: BaseException) -> str:
    """Return the name that leaves the box in place of the exception."""
    if isinstance(error, TensorOrderError):
        return TENSOR_ORDER_ERROR
    name = error.error_type if isinstance(error, WorkError) else type(error).__name__
    return re.sub(r"[^A-Za-z0-9_]", "", name).lstrip("_")[:64] or "Exception"


def _encode_count(sample_count: int | Fraction) -> float:
    """Return an int, unless sample_count has a fractional part."""
    if isinstance(sample_count, Fraction):
        return int(sample_count) if sample_count.denominator == 1 else float(sample_count)
    return operator.index(sample_count)


def _check_count(sample_count: int | Fraction) -> int | Fraction:
    try:
        msgspec.convert(_encode_count(sample_count), SampleCount)
    except msgspec.ValidationError as error:
        raise WorkError("invalid_result") from error
    return sample_count if isinstance(sample_count, Fraction) else operator.index(sample_count)


def _average_integers(base: Array, tensors: list[Array]) -> Array:
    """Return `base` plus the tensors' mean delta, rounded half to even as in an aggregation."""
    if any(tensor.dtype != base.dtype for tensor in tensors):
        raise WorkError("invalid_tensors")
    wide_base = base.astype(np.int64)
    mean = np.mean([tensor.astype(np.int64) - wide_base for tensor in tensors], axis=0)
    return np.asarray(wide_base + np.rint(mean).astype(np.int64)).astype(base.dtype)


def _require_type(result: object, expected_type: type[_Result]) -> _Result:
    if not isinstance(result, expected_type):
        raise TypeError(
            f"the trainer returned a {type(result).__name__}; "
            f"expected a lomara.trainer.{expected_type.__name__}"
        )
    return result

"""One lease inside a trainer process: evaluation, training and the encoding of the update."""

import dataclasses
import logging
import math
import operator
from collections.abc import Mapping
from pathlib import Path
from typing import TypeVar

import numpy as np

from lomara.agent.training.loading import Trainer, is_forked_child
from lomara.agent.training.messages import (
    MODEL_FILE_NAME,
    RESIDUAL_FILE_NAME,
    UPDATE_FILE_NAME,
    EvaluationSummary,
    UpdateSummary,
    WorkReply,
    WorkRequest,
)
from lomara.agent.work import WorkError
from lomara.grouping.affinity import measure_cosine_affinity
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import (
    Array,
    combine_member_tensors,
    compute_digest,
    encode_update,
    parse_job_name,
    parse_layout,
    select_member_tensors,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.arrays import convert_tensors
from lomara.protocol.tensors.naming import drop_tied_tensors, expand_tensors, read_member_naming
from lomara.protocol.tensors.normalization import is_statistic
from lomara.protocol.values import MAX_SCALAR_MAGNITUDE, get_non_finite_marker
from lomara.runtime.files import map_file, write_file_atomically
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
        self._directory = Path(request.lease_directory)
        self._base = map_file(self._directory / MODEL_FILE_NAME)
        self._trunk_names = tuple(
            name
            for name in parse_layout(self._base).tensors
            if parse_job_name(name, request.members)[0] is None
        )
        self._namings = {
            member.task: read_member_naming(parse_layout(self._base), member, request.members)
            for member in request.members
        }
        self._contexts = {
            member.task: self._create_context(index) for index, member in enumerate(request.members)
        }

    def run(self) -> WorkReply:
        if self._request.train:
            return WorkReply(update=self._save_update(self._train_models()))
        return WorkReply(evaluation=self._evaluate_models())

    def _create_context(self, index: int) -> TaskContext:
        request = self._request
        return TaskContext(
            task=request.members[index].task,
            base_version=request.base_versions[index],
            config=request.configs[index],
            dataset=request.dataset,
            data_path=None if request.data_path is None else Path(request.data_path),
            data_options=request.data_options,
            state_directory=Path(request.state_directories[index]),
            work_fraction=request.work_fraction,
            trunk_names=self._trunk_names,
            measure_affinity=request.measure_affinity,
        )

    def _load_models(self) -> dict[str, Model]:
        """Return a fresh copy of each member's base version. They share their trunk arrays."""
        members = self._request.members
        tensors = view_tensors(map_file(self._directory / MODEL_FILE_NAME))
        models = {}
        for member in members:
            naming = self._namings[member.task]
            model = Model(expand_tensors(select_member_tensors(tensors, member, members), naming))
            model.is_ordered, model.ties = naming.is_ordered, naming.ties
            models[member.task] = model
        return models

    def _convert_model(self, task: str, trained: Tensors) -> dict[str, Array]:
        try:
            return drop_tied_tensors(convert_tensors(trained), self._namings[task])
        except LomaraError as error:
            raise WorkError("invalid_tensors") from error

    def _evaluate_models(self) -> EvaluationSummary | None:
        if self._trainer.evaluate is None:
            return None
        counts, scalars, errors = {}, {}, []
        for task, context in self._contexts.items():
            try:
                result = self._trainer.evaluate(self._load_models()[task], context)
            except Exception as error:
                if is_forked_child() or len(self._contexts) == 1:
                    raise
                logger.exception("`evaluate` failed for task %s", task)
                errors.append(error)
                continue
            if result is not None:
                counts[task] = _require_type(result, EvaluationResult).sample_count
                scalars[task] = self._copy_scalars(task, result)
        if errors and not any(counts.values()):
            raise errors[0]
        if not counts:
            return None
        counts = self._convert_counts(counts, 0)
        return EvaluationSummary(max(counts.values()), self._select_scalars(scalars), counts)

    def _copy_scalars(self, task: str, result: TrainResult | EvaluationResult) -> Scalars:
        """The trainer may reuse the dictionary, or a tensor in it, for the next member."""
        names = self._request.scalar_names[task]
        items = result.scalars.items() if result.sample_count else ()
        return {name: float(value) if name in names else value for name, value in items}

    def _convert_counts(self, counts: Mapping[str, int], default: int) -> dict[str, int]:
        return {task: operator.index(counts.get(task, default)) for task in self._contexts}

    def _train_models(self) -> MergedResult:
        if len(self._contexts) > 1 and self._trainer.train_merged is not None:
            result = self._trainer.train_merged(self._load_models(), self._contexts)
            return _require_type(result, MergedResult)
        models, scalars, counts = {}, {}, {}
        is_merged = len(self._contexts) > 1
        work_fraction = self._request.work_fraction / len(self._contexts)
        for task, context in self._contexts.items():
            context = dataclasses.replace(context, work_fraction=work_fraction)
            trained = self._trainer.train(self._load_models()[task], context)
            trained = _require_type(trained, TrainResult)
            is_unused = is_merged and trained.sample_count == 0  # Its tensors may not be finite.
            tensors = self._load_models()[task] if is_unused else trained.model
            models[task] = self._convert_model(task, tensors)
            if is_merged:  # The trainer may reuse its tensors for the next member.
                models[task] = {name: array.copy() for name, array in models[task].items()}
            scalars[task], counts[task] = self._copy_scalars(task, trained), trained.sample_count
        affinity = self._average_trunks(models, counts) if is_merged else None
        return MergedResult(models, max(counts.values()), scalars, affinity, counts)

    def _average_trunks(
        self, models: dict[str, dict[str, Array]], counts: Mapping[str, int]
    ) -> list[list[float]]:
        """Give each model the mean trunk of those with samples; return their deltas' cosines."""
        base = view_tensors(self._base)
        trained_tasks = [task for task in models if counts[task]] or list(models)
        deltas: dict[str, list[Array]] = {task: [] for task in models}
        for name in self._trunk_names:
            if any(model[name].shape != base[name].shape for model in models.values()):
                raise WorkError("invalid_tensors")
            if base[name].dtype.kind in "biu":
                mean = _average_integers(base[name], [models[x][name] for x in trained_tasks])
            else:
                is_wide = base[name].dtype in (np.float64, np.complex64)
                dtype = base[name].dtype if is_wide else np.dtype(np.float32)
                # A sum of the values would round a constant tensor, or overflow.
                initial = base[name].astype(dtype)
                changes = {task: x[name].astype(dtype) - initial for task, x in models.items()}
                mean = np.asarray(initial + np.mean([changes[x] for x in trained_tasks], axis=0))
                # Statistics follow the shared inputs, and would pull every cosine toward 1.
                for task in () if is_statistic(name, self._request.buffer_tensors) else models:
                    delta = changes[task]
                    deltas[task] += [delta.real, delta.imag] if dtype.kind == "c" else [delta]
            for model in models.values():
                model[name] = mean
        return measure_cosine_affinity(list(deltas.values()))

    def _save_update(self, result: MergedResult) -> UpdateSummary:
        request = self._request
        models = [self._convert_model(task, result.models[task]) for task in self._contexts]
        residual = _load_residual(Path(request.residual_path))
        trained = combine_member_tensors(models, request.members)
        try:
            update = encode_update(self._base, trained, request.encoding, residual)
        except LomaraError as error:
            raise WorkError("invalid_tensors") from error
        (self._directory / UPDATE_FILE_NAME).write_bytes(update.data)
        if update.residual:
            next_residual = serialize_tensors(update.residual)
            write_file_atomically(self._directory / RESIDUAL_FILE_NAME, next_residual)
        counts = self._convert_counts(result.member_sample_counts, result.sample_count)
        return UpdateSummary(
            compute_digest(update.data),
            max(counts.values()),
            self._select_scalars({x: item for x, item in result.scalars.items() if counts.get(x)}),
            self._convert_affinity(result) if request.measure_affinity else None,
            counts,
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


def _load_residual(path: Path) -> dict[str, Array] | None:
    """Only an acknowledged update replaces the file, so a damaged one must not fail the lease."""
    try:
        return view_tensors(map_file(path)) if path.exists() else None
    except (OSError, ValueError, LomaraError) as error:
        logger.warning("ignored the unreadable residual %s: %s", path, error)
        return None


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

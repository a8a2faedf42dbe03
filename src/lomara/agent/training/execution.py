"""One lease inside a trainer process: evaluation, training and the encoding of the update."""

import dataclasses
import logging
import math
import operator
from collections.abc import Mapping
from pathlib import Path
from typing import TypeVar

import numpy as np

from lomara.agent.training.loading import Trainer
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
        results = {}
        for task, context in self._contexts.items():
            if (result := self._trainer.evaluate(self._load_models()[task], context)) is None:
                return None
            results[task] = _require_type(result, EvaluationResult)
        scalars = {task: result.scalars for task, result in results.items() if result.sample_count}
        return EvaluationSummary(
            max(operator.index(result.sample_count) for result in results.values()),
            self._select_scalars(scalars),
        )

    def _train_models(self) -> MergedResult:
        if len(self._contexts) > 1 and self._trainer.train_merged is not None:
            result = self._trainer.train_merged(self._load_models(), self._contexts)
            return _require_type(result, MergedResult)
        models, scalars, sample_count = {}, {}, 0
        work_fraction = self._request.work_fraction / len(self._contexts)
        for task, context in self._contexts.items():
            context = dataclasses.replace(context, work_fraction=work_fraction)
            trained = self._trainer.train(self._load_models()[task], context)
            trained = _require_type(trained, TrainResult)
            models[task] = self._convert_model(task, trained.model)
            if len(self._contexts) > 1:  # The trainer may reuse its tensors for the next member.
                models[task] = {name: array.copy() for name, array in models[task].items()}
            scalars[task] = trained.scalars
            sample_count = max(sample_count, trained.sample_count)
        affinity = self._average_trunks(list(models.values())) if len(models) > 1 else None
        return MergedResult(models, sample_count, scalars, affinity)

    def _average_trunks(self, models: list[dict[str, Array]]) -> list[list[float]]:
        """Put the mean of separately trained trunks in models[0]; return their deltas' cosines."""
        base = view_tensors(self._base)
        deltas: list[list[Array]] = [[] for _ in models]
        for name in self._trunk_names:
            if base[name].dtype.kind in "biuc":
                continue  # Counters, masks and complex tensors keep the first member's values.
            dtype = np.float64 if base[name].dtype == np.float64 else np.float32
            tensors: list[Array] = [model[name].astype(dtype) for model in models]
            models[0][name] = np.asarray(np.mean(tensors, axis=0))
            if is_statistic(name, self._request.buffer_tensors):
                continue  # They follow the shared inputs, and would pull every cosine toward 1.
            for member_deltas, tensor in zip(deltas, tensors, strict=True):
                member_deltas.append(tensor - base[name].astype(dtype))
        return measure_cosine_affinity(deltas)

    def _save_update(self, result: MergedResult) -> UpdateSummary:
        request = self._request
        models = [self._convert_model(task, result.models[task]) for task in self._contexts]
        residual_path = Path(request.residual_path)
        residual = view_tensors(map_file(residual_path)) if residual_path.exists() else None
        trained = combine_member_tensors(models, request.members)
        try:
            update = encode_update(self._base, trained, request.encoding, residual)
        except LomaraError as error:
            raise WorkError("invalid_tensors") from error
        (self._directory / UPDATE_FILE_NAME).write_bytes(update.data)
        if update.residual:
            next_residual = serialize_tensors(update.residual)
            write_file_atomically(self._directory / RESIDUAL_FILE_NAME, next_residual)
        return UpdateSummary(
            compute_digest(update.data),
            operator.index(result.sample_count),
            self._select_scalars(result.scalars),
            self._convert_affinity(result) if request.measure_affinity else None,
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
                if name not in self._request.scalar_names:
                    logger.warning("withheld scalar %r: the task or the policy omits it", name)
                elif abs(float(value)) <= MAX_SCALAR_MAGNITUDE:
                    values[name] = float(value)
                else:
                    logger.warning("scalar %r is %r; reported as not finite", name, float(value))
                    values[get_non_finite_marker(name)] = 1.0
        return selected


def _require_type(result: object, expected_type: type[_Result]) -> _Result:
    if not isinstance(result, expected_type):
        raise TypeError(
            f"the trainer returned a {type(result).__name__}; "
            f"expected a lomara.trainer.{expected_type.__name__}"
        )
    return result

"""Normalization statistics: tensors that are estimated from data instead of trained."""

import glob
import json
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import groupby, pairwise
from typing import NamedTuple

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors.dtypes import is_integer
from lomara.protocol.tensors.layout import Buffer, TensorEntry, parse_layout, view_tensor
from lomara.protocol.tensors.members import matches_any
from lomara.protocol.tensors.naming import is_positional, read_naming

# fnmatch patterns of their PyTorch, Keras and Flax names.
VARIANCE_TENSORS = ("*running_var", "*moving_variance", "*moving_variance:0", "*batch_stats*var")
MEAN_TENSORS = ("*running_mean", "*moving_mean", "*moving_mean:0", "*batch_stats*mean")
STATISTIC_TENSORS = VARIANCE_TENSORS + MEAN_TENSORS

_INITIAL_PRELU_SLOPE = 0.25  # PyTorch's.
_MAX_REPORTED_NAME_COUNT = 300


class AmbiguousModelError(LomaraError):
    def __init__(self, message: str, certain_variances: tuple[str, ...]) -> None:
        super().__init__("invalid", message)
        self.certain_variances = certain_variances


@dataclass
class _Tensor:
    """Reads its values at most once."""

    name: str
    model: Buffer
    entry: TensorEntry

    @cached_property
    def _value_range(self) -> tuple[float, float]:
        entry = self.entry
        if is_integer(entry.dtype) or entry.dtype == "C64" or not entry.element_count:
            return -math.inf, math.inf
        values = view_tensor(self.model, entry)
        return float(values.min()), float(values.max())

    @property
    def is_non_negative(self) -> bool:
        """Whether it could be a variance or a scale, which are not zero throughout."""
        minimum, maximum = self._value_range
        return minimum >= 0 and maximum > 0

    @property
    def constant(self) -> float | None:
        """The value of every element, if they are equal."""
        minimum, maximum = self._value_range
        return minimum if minimum == maximum else None


class _Run(NamedTuple):
    vectors: list[_Tensor]  # Consecutive, and of one size.
    counter: int | None  # The single integer that follows the last, if that is non-negative.


def is_statistic(name: str, buffer_tensors: tuple[str, ...]) -> bool:
    """buffer_tensors holds the task's own patterns, from its OptimizerSpec."""
    return matches_any(name, STATISTIC_TENSORS + buffer_tensors)


def needs_known_statistics(spec: TaskSpec) -> bool:
    """False if each version is the plain mean of trained models, whose variances are valid."""
    is_plain_mean = spec.optimizer.name == "fedavg" and spec.optimizer.learning_rate in (None, 1)
    is_exact = spec.encoding == "native" and spec.privacy is None and spec.merge_family is None
    is_fresh = spec.max_staleness == 0 or spec.max_versions == 1
    return spec.max_versions != 0 and not (is_plain_mean and is_exact and is_fresh)


def find_unnamed_statistics(
    model: Buffer,
    buffer_tensors: tuple[str, ...],
    variance_tensors: tuple[str, ...] | None = None,
    warnings: list[str] | None = None,
) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Return fnmatch patterns of the means and of the variances that lack the usual names.

    variance_tensors replaces all inference. Without it, this can raise AmbiguousModelError, or
    append to `warnings` which tensors only their order has classified.
    """
    layout = parse_layout(model)
    naming = read_naming(layout)
    # An unconfirmed order may be random, which would separate a variance from its mean.
    order = naming.names if naming.is_ordered else sorted(naming.names)
    names = [naming.ties.get(name, name) for name in order]
    tensors = [_Tensor(name, model, layout.tensors[name]) for name in names]
    runs = list(_split_runs(tensors)) if is_positional(naming.names) else []
    if variance_tensors is None:
        layer_variances, ambiguous, assumed = _find_positional_variances(runs)
        listed = _find_listed_variances(tensors, buffer_tensors)
        variances = layer_variances | listed
        ambiguous -= variances | {mean for mean, name in pairwise(names) if name in variances}
        if ambiguous:
            raise _create_ambiguity_error(ambiguous, variances)
        if (assumed := assumed - listed) and warnings is not None:
            warnings.append(
                f"each of the tensors {_format_positions(assumed)} may be a running variance or a "
                "trained tensor. By the order of BatchNorm and LayerNorm, the task runs with "
                f"variance_tensors = {_format_positions(variances)}; if the model has other "
                "running variances than these, submit it with that key"
            )
    else:
        layer_variances = variances = _find_declared_variances(tensors, variance_tensors)
    means = {
        mean.name
        for run in runs
        for mean, variance in pairwise(run.vectors)
        if variance.name in layer_variances and mean.name not in layer_variances
    }
    return (
        tuple(glob.escape(name) for name in names if name in means),
        tuple(glob.escape(name) for name in names if name in variances),
    )


def _split_runs(tensors: list[_Tensor]) -> Iterator[_Run]:
    def get_vector_shape(tensor: _Tensor) -> tuple[int, ...] | None:
        entry = tensor.entry
        return entry.shape if len(entry.shape) == 1 and not is_integer(entry.dtype) else None

    end_index = 0
    for shape, group in groupby(tensors, get_vector_shape):
        vectors = list(group)
        end_index += len(vectors)
        if shape is not None and len(vectors) > 1:
            following = [tensor.entry for tensor in tensors[end_index : end_index + 1]]
            has_counter = any(x.element_count == 1 and is_integer(x.dtype) for x in following)
            counter = None
            if has_counter and vectors[-1].is_non_negative:
                counter = int(view_tensor(vectors[-1].model, following[0]).item())
            yield _Run(vectors, counter)


def _find_positional_variances(runs: list[_Run]) -> tuple[set[str], set[str], set[str]]:
    """Return the variances of complete layers, and two sets of tensors that may be variances.

    Those of the first are in no usual order. A BatchNorm's or LayerNorm's decides the second.

    A complete layer is scale, offset, mean and variance. PyTorch appends a counter to each, and
    Keras to none.
    """
    variances: set[str] = set()
    ambiguous: set[str] = set()
    assumed: set[str] = set()
    # Every BatchNorm of a model counts the same batches.
    layer_counts = Counter(run.counter for run in runs if run.counter is not None)
    has_counters = bool(layer_counts)
    for vectors, counter in runs:
        has_counter = counter is not None
        if counter is not None:
            mean, variance = vectors[-2:]
            is_initial = (mean.constant, variance.constant) == (0, 1)
            is_certain = len(vectors) >= 4 or is_initial or (counter and layer_counts[counter] > 1)
            (variances if is_certain else ambiguous).add(variance.name)
        start_index = 0  # Of the first vector after the last complete layer.
        candidates: dict[int, bool] = {}  # By index: whether it makes the run ambiguous.
        for index in range(1, len(vectors) - (4 if has_counter else 0)):
            variance, preceding = vectors[index], vectors[max(start_index, index - 3) : index]
            if not preceding or not variance.is_non_negative:
                continue
            signs = [vector.is_non_negative for vector in preceding]
            is_complete = signs == [True, False, False]
            is_plausible = _may_be_statistics(preceding[-1], variance)
            # With an offset next, it may be the scale of a layer without statistics.
            is_scale = index + 1 < len(vectors) and not vectors[index + 1].is_non_negative
            if is_plausible and not has_counters:
                assumed.add(variance.name)
            if is_complete and is_plausible and not has_counters:
                variances.add(variance.name)
                candidates.pop(index - 3, None)
                start_index = index + 1
            elif is_complete or is_plausible:
                candidates[index] = not is_scale or (len(signs) == 3 and not signs[1])
        if any(candidates.values()):
            ambiguous.update(vectors[index].name for index in candidates)
    return variances, ambiguous, assumed


def _may_be_statistics(mean: _Tensor, variance: _Tensor) -> bool:
    """Statistics start at 0 and 1, and one batch changes both."""
    if mean.constant == 0 or variance.constant == 1:
        return (mean.constant, variance.constant) == (0, 1)
    return variance.constant != _INITIAL_PRELU_SLOPE


def _find_listed_variances(tensors: list[_Tensor], buffer_tensors: tuple[str, ...]) -> set[str]:
    """A listed tensor is a variance if it starts at 1, or follows a listed mean."""
    variances = set()
    mean_shape = None
    for tensor in tensors:
        if not matches_any(tensor.name, buffer_tensors):
            mean_shape = None
        elif tensor.is_non_negative and (tensor.constant == 1 or tensor.entry.shape == mean_shape):
            variances.add(tensor.name)
            mean_shape = None
        else:
            mean_shape = tensor.entry.shape
    return variances


def _find_declared_variances(tensors: list[_Tensor], patterns: tuple[str, ...]) -> set[str]:
    variances = [tensor for tensor in tensors if matches_any(tensor.name, patterns)]
    for tensor in variances:
        if not tensor.is_non_negative and tensor.constant != 0:
            raise LomaraError(
                "invalid",
                f"key `variance_tensors`: tensor {tensor.name!r} cannot be a variance; expected "
                "real floating-point values of at least 0",
            )
    return {tensor.name for tensor in variances}


def _format_positions(names: set[str]) -> str:
    excess_count = len(names) - _MAX_REPORTED_NAME_COUNT
    suffix = f" and {excess_count} more" if excess_count > 0 else ""
    return json.dumps(sorted(names, key=int)[:_MAX_REPORTED_NAME_COUNT]) + suffix


def _create_ambiguity_error(ambiguous: set[str], variances: set[str]) -> LomaraError:
    return AmbiguousModelError(
        f"the model is ambiguous: each of the tensors {_format_positions(ambiguous)} may be a "
        "running variance, as in BatchNorm, or a trained tensor, as in RMSNorm or PReLU. List all "
        "of the model's running variances in key `variance_tensors`. If these tensors are all "
        f"trained, that is variance_tensors = {_format_positions(variances)}",
        tuple(variances),
    )

"""Normalization statistics: tensors that are estimated from data instead of trained."""

import glob
import json
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import HeadPatterns, Member, TaskSpec
from lomara.protocol.tensors.dtypes import is_integer
from lomara.protocol.tensors.layout import Buffer, TensorEntry, parse_layout, view_tensor
from lomara.protocol.tensors.members import parse_job_name
from lomara.protocol.tensors.naming import is_positional, read_naming
from lomara.protocol.tensors.patterns import matches_any

# fnmatch patterns of their PyTorch, Keras and Flax names.
VARIANCE_TENSORS = ("*running_var", "*moving_variance", "*moving_variance:0", "*batch_stats*var")
MEAN_TENSORS = ("*running_mean", "*moving_mean", "*moving_mean:0", "*batch_stats*mean")
STATISTIC_TENSORS = VARIANCE_TENSORS + MEAN_TENSORS

_MAX_REPORTED_NAME_COUNT = 300


class UnnamedStatistics(NamedTuple):
    """fnmatch patterns of the statistics that lack the usual names."""

    means: tuple[str, ...]
    variances: tuple[str, ...]
    is_incomplete: bool  # Further tensors may be variances, which the task's settings permit.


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
    def is_vector(self) -> bool:
        return len(self.entry.shape) == 1 and not is_integer(self.entry.dtype)

    @property
    def is_counter(self) -> bool:
        return self.entry.element_count == 1 and is_integer(self.entry.dtype)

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


def is_statistic(name: str, buffer_tensors: tuple[str, ...]) -> bool:
    """buffer_tensors holds the task's own patterns, from its OptimizerSpec."""
    return matches_any(name, STATISTIC_TENSORS) or matches_any(name, buffer_tensors)


def list_statistic_names(
    names: Iterable[str],
    members: Sequence[Member],
    buffer_tensors: tuple[str, ...],
    head_buffer_tensors: HeadPatterns | None = None,
) -> set[str]:
    """Return the statistics among the tensors of the job of `members`."""
    statistic_names, head_patterns = set(), head_buffer_tensors or {}
    for name in names:
        member, own_name = parse_job_name(name, members)
        if is_statistic(own_name, head_patterns.get(member.task if member else "", buffer_tensors)):
            statistic_names.add(name)
    return statistic_names


def needs_known_statistics(spec: TaskSpec) -> bool:
    """False if each version is the plain mean of trained models, whose variances are valid."""
    is_plain_mean = spec.optimizer.name == "fedavg" and spec.optimizer.learning_rate in (None, 1)
    is_exact = spec.encoding == "native" and spec.privacy is None and spec.merge_family is None
    is_fresh = spec.max_staleness == 0 or spec.max_versions == 1
    is_plain_mean &= spec.max_work_fraction == 1
    return spec.max_versions != 0 and not (is_plain_mean and is_exact and is_fresh)


def find_unnamed_statistics(model: Buffer, spec: TaskSpec) -> UnnamedStatistics:
    """Raise LomaraError if the task's results depend on a `variance_tensors` that it lacks."""
    layout = parse_layout(model)
    naming = read_naming(layout)
    # An unconfirmed order may be random, which would separate a variance from its mean.
    order = naming.names if naming.is_ordered else sorted(naming.names)
    names = [naming.ties.get(name, name) for name in order]
    tensors = [_Tensor(name, model, layout.tensors[name]) for name in names]
    # In a positional model, a running variance directly follows its mean.
    pairs = _list_vector_pairs(tensors) if is_positional(naming.names) else []
    candidates: list[str] = []
    if spec.variance_tensors is None:
        listed = spec.optimizer.buffer_tensors
        means, variances = set(), _find_listed_variances(tensors, listed)
        candidates = [
            tensor.name
            for _, tensor in pairs
            if tensor.is_non_negative and not matches_any(tensor.name, listed)
        ]
        if candidates and needs_known_statistics(spec):
            raise _create_declaration_error(candidates, variances, tensors)
    else:
        variances = _find_declared_variances(tensors, spec.variance_tensors)
        means = {mean.name for mean, variance in pairs if variance.name in variances} - variances
    return UnnamedStatistics(
        tuple(glob.escape(name) for name in names if name in means),
        tuple(glob.escape(name) for name in names if name in variances),
        is_incomplete=bool(candidates),
    )


def _list_vector_pairs(tensors: list[_Tensor]) -> list[tuple[_Tensor, _Tensor]]:
    """Return the consecutive floating-point vectors of equal size."""
    return [
        (first, second)
        for first, second in pairwise(tensors)
        if first.is_vector and second.is_vector and first.entry.shape == second.entry.shape
    ]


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


def _create_declaration_error(
    candidates: list[str], listed_variances: set[str], tensors: list[_Tensor]
) -> LomaraError:
    names = listed_variances.union(candidates)
    message = (
        f"missing key `variance_tensors`: each of the tensors {_format_positions(names)} may be a "
        "running variance, as in BatchNorm, or a trained scale. List the running variances, or set "
        "variance_tensors = [] if the model has none"
    )
    before_counters = {first.name for first, second in pairwise(tensors) if second.is_counter}
    if suggested := names & before_counters:
        message += (
            ". For PyTorch's BatchNorm, whose variance precedes a counter, set "
            f"variance_tensors = {_format_positions(suggested)}"
        )
    return LomaraError("invalid", message)

"""The base values of normalization statistics, which a round averages as values.

A sum holds only deltas, so sum(weight * (base + delta)) also needs the statistics of each base.
The optimizer state carries them from round to round: for each statistic, one row per version.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.statistics import StatisticsPlan
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import (
    Array,
    Buffer,
    TensorType,
    parse_job_name,
    parse_layout,
    project_name,
)
from lomara.protocol.tensors.layout import view_components
from lomara.protocol.tensors.normalization import is_statistic

_TENSOR_PREFIX = "bases/"
_VERSIONS_KEY = "base_versions"  # In the state's metadata: the version of each row, as JSON.

Statistics = dict[str, Array]  # Flat components, by tensor name.


class WeightedBase(NamedTuple):
    weight: float
    values: Array


def extract_statistics(model: Buffer, buffer_tensors: tuple[str, ...]) -> Statistics:
    """Return copies, so that the caller can release `model`."""
    return {
        name: view_components(model, entry).copy()
        for name, entry in parse_layout(model).tensors.items()
        if is_statistic(name, buffer_tensors)
    }


def average_bases(bases: Sequence[WeightedBase], indices: slice) -> Array:
    """Return the weighted mean of a block. An element that no version changed stays exact."""
    first, *others = bases
    if not others:
        return first.values[indices]
    total_weight = sum(base.weight for base in bases)
    origin = first.values[indices].astype(np.float64)
    mean = origin.copy()
    for weight, values in others:
        mean += (values[indices].astype(np.float64) - origin) * (weight / total_weight)
    return mean


class BaseHistory:
    """The statistics of a job's recent versions, under the tensor names of its latest model."""

    def __init__(
        self,
        plan: StatisticsPlan,
        model: Buffer,
        members: Sequence[Member],
        state: Buffer | None,
        state_members: Sequence[Member],
        extracted: Mapping[int, Statistics],
    ) -> None:
        """`extracted` has the statistics of plan.base_models."""
        self._plan = plan
        self._model, self._model_tensors = model, parse_layout(model).tensors
        self._members, self._state_members = members, state_members or members
        self._extracted = extracted
        self._stored_versions: list[int] = []
        self._stored_tensors: Statistics = {}
        if state is not None:
            layout = parse_layout(state)
            self._stored_versions = msgspec.json.decode(layout.metadata.get(_VERSIONS_KEY, "[]"))
            self._stored_tensors = {
                name.removeprefix(_TENSOR_PREFIX): view_components(state, entry)
                for name, entry in layout.tensors.items()
                if name.startswith(_TENSOR_PREFIX)
            }

    def list_bases(self, name: str) -> list[WeightedBase]:
        """Return the values of statistic `name` from which the round's updates started."""
        weights = self._plan.base_weights
        if member := parse_job_name(name, self._members)[0]:
            weights = self._plan.head_base_weights.get(member.task, weights)
        return [
            WeightedBase(weight, self._get_values(name, version))
            for version, weight in sorted(weights.items())
            if weight > 0
        ]

    def describe_rows(self, names: Sequence[str]) -> tuple[dict[str, TensorType], dict[str, str]]:
        """Return the tensors and the metadata that the statistics `names` add to the next state."""
        versions = self._plan.kept_versions
        if not versions or not names:
            return {}, {}
        types = {}
        for name in names:
            entry = self._model_tensors[name]
            shape = (len(versions), entry.element_count)
            types[_TENSOR_PREFIX + name] = TensorType(entry.dtype, shape)
        return types, {_VERSIONS_KEY: msgspec.json.encode(versions).decode()}

    def write_rows(self, state: Buffer) -> None:
        """Fill the tensors of describe_rows in the next state."""
        for state_name, entry in parse_layout(state).tensors.items():
            if state_name.startswith(_TENSOR_PREFIX):
                rows = np.split(view_components(state, entry), len(self._plan.kept_versions))
                for version, row in zip(self._plan.kept_versions, rows, strict=True):
                    row[:] = self._get_values(state_name.removeprefix(_TENSOR_PREFIX), version)

    def _get_values(self, name: str, version: int) -> Array:
        if version == self._plan.latest_version:
            return view_components(self._model, self._model_tensors[name])
        if version in self._extracted:
            return self._extracted[version][name]
        stored = self._stored_tensors.get(project_name(name, self._members, self._state_members))
        if stored is None or version not in self._stored_versions:
            raise LomaraError(
                "invalid", f"the optimizer state lacks statistic {name!r} of version {version}"
            )
        rows = stored.reshape(len(self._stored_versions), stored.size // len(self._stored_versions))
        row: Array = rows[self._stored_versions.index(version)]
        return row

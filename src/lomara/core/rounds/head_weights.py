"""The weights of a round's updates in each member's head.

No function takes a step of the interpreter for each pair of a member and an update, except for the
entries of cluster version 4. Sums are sequential or exact, so every replica has the same result.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lomara.core.rounds.staleness import compute_undiscounted_weight
from lomara.core.state import Round
from lomara.protocol.link import MemberWeight
from lomara.protocol.member_table import MEMBER_DTYPE, MemberMatrix, MemberTable, pack_matrix

FloatArray = NDArray[np.float64]
_Key = TypeVar("_Key")
_UNSET_MEMBER = (0, 0, 0.0, 0.0)


def create_member_row(members: Mapping[str, MemberWeight], tasks: Sequence[str]) -> MemberMatrix:
    values = [
        (1, max(x.sample_count, 0), x.weight, x.work_fraction or 0.0) if x else _UNSET_MEMBER
        for x in map(members.get, tasks)
    ]
    return np.array([values], MEMBER_DTYPE)


def append_member_rows(target: Round, tasks: Sequence[str], rows: MemberMatrix) -> None:
    """Call before the rows' entries are appended. `tasks` are those of the round's job."""
    target.member_table = target.member_table or MemberTable(tuple(tasks))
    assert target.member_table.tasks == tuple(tasks)
    target.member_table.append_rows(len(target.entries), rows)


def read_stored_rows(source: Round, tasks: Sequence[str]) -> MemberMatrix | None:
    """Return the rows of source.member_table, which lack the entries' own `members`."""
    table = source.member_table
    return table.read_matrix(tasks, len(source.entries)) if table else None


def select_member_table(source: Round, tasks: Sequence[str]) -> MemberTable | None:
    rows = read_stored_rows(source, tasks)
    return None if rows is None else pack_matrix(tasks, rows)


def sort_entries(source: Round) -> Round:
    """Return a copy whose entries are in the order of their leases."""
    indices = sorted(range(len(source.entries)), key=lambda index: source.entries[index].lease)
    result = replace(source, entries=[source.entries[index] for index in indices])
    if table := source.member_table:
        rows = table.read_matrix(table.tasks, len(indices))
        result.member_table = pack_matrix(table.tasks, rows[indices])
    return result


def _read_member_matrix(source: Round, tasks: Sequence[str]) -> MemberMatrix | None:
    matrix = read_stored_rows(source, tasks)
    for index, entry in enumerate(source.entries):
        if entry.members:
            if matrix is None:
                matrix = np.zeros((len(source.entries), len(tasks)), MEMBER_DTYPE)
            matrix[index] = create_member_row(entry.members, tasks)[0]
    return matrix


def _create_vector(values: Iterable[float]) -> FloatArray:
    return np.fromiter(values, np.float64)


def _sum_sequentially(values: FloatArray) -> float:
    return float(np.add.accumulate(values)[-1])


class HeadWeights:
    """The values of `tasks` in one round. A head without any weight has those of the trunk."""

    def __init__(self, source: Round, tasks: Sequence[str]) -> None:
        self._source, self._entries, self.tasks = source, source.entries, tasks
        # None: no update has other values for any member.
        self.matrix = _read_member_matrix(source, tasks)
        self._trunk_weights = _create_vector(entry.weight for entry in source.entries)
        # Indexed by [member, update], and with the discounts of the trunk's weights.
        self._weights = np.broadcast_to(self._trunk_weights, (len(tasks), len(source.entries)))
        self.has_own_weights = self.matrix is not None and bool(self.matrix["is_set"].any())
        if self.matrix is not None:
            discounts = _create_vector(
                x.weight / x.undiscounted_weight if x.undiscounted_weight else 0.0
                for x in source.entries
            )
            self._weights = self._select_values(self.matrix["weight"].T * discounts, self._weights)

    def _select_values(self, own_values: FloatArray, trunk_values: FloatArray) -> FloatArray:
        assert self.matrix is not None
        return np.ascontiguousarray(np.where(self.matrix["is_set"].T, own_values, trunk_values))

    def sum_by_key(self, keys: Iterable[_Key]) -> tuple[list[_Key], dict[str, FloatArray]]:
        """`keys` has one per entry. Return the distinct ones, and each task's total for each."""
        key_indices: dict[_Key, int] = {}
        indices = np.array([key_indices.setdefault(x, len(key_indices)) for x in keys], np.intp)
        return list(key_indices), {
            task: np.bincount(indices, weights).astype(np.float64, copy=False)
            for task, weights in zip(self.tasks, self._weights, strict=True)
        }

    def compute_total_weights(self) -> list[float]:
        """Return the divisor of each head."""
        total_weight = self._source.total_weight
        if self.matrix is None or not self.has_own_weights:
            return [total_weight] * len(self.tasks)
        trunk_weights = _create_vector(map(compute_undiscounted_weight, self._entries))
        weights = self._select_values(self.matrix["weight"].T, trunk_weights)
        weights[:, [entry.is_outlier for entry in self._entries]] = 0.0
        return [_sum_sequentially(row) or total_weight for row in weights]

    def compute_mean_staleness(self) -> list[float]:
        staleness = _create_vector(entry.staleness for entry in self._entries)
        rows = (row if row.any() else self._trunk_weights for row in self._weights)
        return [_sum_sequentially(row * staleness) / _sum_sequentially(row) for row in rows]

    def compute_work_scales(self) -> list[float]:
        """Return what compute_work_scale would for each head alone."""
        trunk_fractions = _create_vector(entry.work_fraction for entry in self._entries)
        scales = []
        for index, own_weights in enumerate(self._weights):
            weights, fractions = self._trunk_weights, trunk_fractions
            if self.matrix is not None and own_weights.any():
                own_fractions = self.matrix["work_fraction"][:, index]
                weights = own_weights
                fractions = np.where(own_fractions, own_fractions, trunk_fractions)
            if (fractions == 1).all():
                scales.append(1.0)
            else:
                total_work = math.fsum((weights * fractions).tolist())
                scales.append(total_work / math.fsum(weights.tolist()))
        return scales

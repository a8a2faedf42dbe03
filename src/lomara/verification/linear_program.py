"""Sparse linear programs: minimize `costs @ x` subject to `A @ x <= limits`."""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike
from scipy.optimize import linprog
from scipy.sparse import csr_array

from lomara.verification.eligibility import FloatArray, IntArray


class Solution(NamedTuple):
    cost: float
    duals: FloatArray  # Per row: how much the cost falls per unit of its limit.


def solve_program(
    costs: FloatArray, matrix: object, limits: FloatArray, bounds: FloatArray, method: str = "highs"
) -> Solution | None:
    """Return None if the program is infeasible. `bounds` has one (low, high) row per column."""
    # The stubs of linprog omit sparse matrices.
    result = linprog(costs, matrix, limits, bounds=bounds, method=method)  # type: ignore[call-overload]
    return Solution(result.fun, -result.ineqlin.marginals) if result.success else None


class ConstraintMatrix:
    def __init__(self) -> None:
        self.row_count = 0
        self.column_count = 0
        self._entries: list[list[np.ndarray]] = []

    def add_rows(self, count: int) -> IntArray:
        self.row_count += count
        return np.arange(self.row_count - count, self.row_count)

    def add_columns(self, count: int) -> IntArray:
        self.column_count += count
        return np.arange(self.column_count - count, self.column_count)

    def add_entries(self, rows: ArrayLike, columns: ArrayLike, values: ArrayLike) -> None:
        """Add coefficients; the three arguments are broadcast against each other."""
        self._entries.append(
            [array.ravel() for array in np.broadcast_arrays(rows, columns, values)]
        )

    def build(self) -> "csr_array[np.float64, tuple[int, int]]":
        rows, columns, values = (np.concatenate(part) for part in zip(*self._entries, strict=True))
        shape = (self.row_count, self.column_count)
        return csr_array((values.astype(float), (rows, columns)), shape=shape)

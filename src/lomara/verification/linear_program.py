"""Sparse linear programs: minimize `costs @ x` subject to `A @ x <= limits`."""

import highspy
import numpy as np
from numpy.typing import ArrayLike
from scipy.sparse import csr_array

from lomara.verification.eligibility import BoolArray, FloatArray, IntArray

_ADDED_COLUMN_COUNT = 1500
_MIN_REDUCED_COST = -1e-8
_PRIMAL_SIMPLEX = 4  # A basis stays feasible when columns are added.


def create_solver(
    costs: FloatArray,
    matrix: "csr_array[np.float64, tuple[int, int]]",
    limits: FloatArray,
    lower_bounds: FloatArray,
) -> highspy.Highs:
    program, columns = highspy.HighsLp(), matrix.tocsc()
    program.num_row_, program.num_col_ = matrix.shape
    program.col_cost_ = costs
    program.col_lower_, program.col_upper_ = lower_bounds, np.full(len(costs), np.inf)
    program.row_lower_, program.row_upper_ = np.full(len(limits), -np.inf), limits
    program.a_matrix_.start_ = columns.indptr.tolist()
    program.a_matrix_.index_ = columns.indices.tolist()
    program.a_matrix_.value_ = columns.data.tolist()
    solver = highspy.Highs()  # type: ignore[no-untyped-call]
    solver.setOptionValue("output_flag", False)
    solver.setOptionValue("threads", 1)
    solver.passModel(program)
    return solver


def find_least_cost(
    costs: FloatArray,
    matrix: "csr_array[np.float64, tuple[int, int]]",
    limits: FloatArray,
    lower_bounds: FloatArray,
    is_initial: BoolArray,
) -> float | None:
    """Return None if the program is infeasible.

    It starts with the columns of is_initial, and adds those that lower the cost until none does.
    The others' lower bounds must be 0.
    """
    columns, is_used = matrix.tocsc(), is_initial.copy()
    solver = create_solver(costs[is_used], matrix[:, is_used], limits, lower_bounds[is_used])
    solver.setOptionValue("solver", "ipm")
    while True:
        solver.run()
        if solver.getModelStatus() != highspy.HighsModelStatus.kOptimal:
            if is_used.all():
                return None
            return find_least_cost(costs, matrix, limits, lower_bounds, np.ones_like(is_used))
        reduced_costs = (costs - np.array(solver.getSolution().row_dual) @ columns) * ~is_used
        added = np.argsort(reduced_costs)[:_ADDED_COLUMN_COUNT]
        added = added[reduced_costs[added] < _MIN_REDUCED_COST]
        if len(added) == 0:
            return float(solver.getObjectiveValue())
        is_used[added] = True
        part, bounds = columns[:, added], (lower_bounds[added], np.full(len(added), np.inf))
        starts, rows = part.indptr[:-1].astype(np.int32), part.indices.astype(np.int32)
        solver.addCols(len(added), costs[added], *bounds, part.nnz, starts, rows, part.data)
        solver.setOptionValue("solver", "simplex")
        solver.setOptionValue("simplex_strategy", _PRIMAL_SIMPLEX)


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

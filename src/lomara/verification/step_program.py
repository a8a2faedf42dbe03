"""The oracle's linear program, which is solved many times with slightly different limits."""

from typing import NamedTuple

import highspy
import numpy as np
from scipy.sparse import csr_array

from lomara.verification.eligibility import FloatArray, IntArray
from lomara.verification.linear_program import create_solver

_FEASIBILITY_TOLERANCE = 1e-7  # The solver's own.
_INTERIOR_POINT_TOLERANCE = 1e-6  # Relative. The solver's own is 1e-8.
_STATUS = highspy.HighsModelStatus


class Solution(NamedTuple):
    step: float
    duals: FloatArray  # Per row: how much the step grows per unit of its limit.
    values: FloatArray  # Per column.


class StepProgram:
    """Maximizes `step` subject to `matrix @ x + step * direction <= limits` and bounds on x >= 0.

    With the simplex method, each solution starts from the last one's basis. Each row (i, j) of
    `ordered_columns` also requires x[i] <= x[j]. These outnumber the other rows tenfold and rarely
    bind, so the solver has one only while it matters.
    """

    def __init__(
        self,
        matrix: "csr_array[np.float64, tuple[int, int]]",
        ordered_columns: IntArray,
        *,
        uses_interior_point: bool,
    ) -> None:
        self._uses_interior_point = uses_interior_point
        # By this fraction, a solution may exceed what is feasible.
        self.relative_tolerance = (
            _INTERIOR_POINT_TOLERANCE if uses_interior_point else _FEASIBILITY_TOLERANCE
        )
        self._row_count, self._step_column = matrix.shape
        self._ordered_columns = ordered_columns
        self._added_pairs = np.empty(0, np.int64)  # One per row after those of `matrix`.
        self._direction = np.zeros(self._row_count)
        self._limits = np.zeros(self._row_count)
        shape = (self._row_count, self._step_column + 1)
        matrix = csr_array((matrix.data, matrix.indices, matrix.indptr), shape=shape)
        costs = np.append(np.zeros(self._step_column), -1.0)
        self._solver = create_solver(costs, matrix, self._limits, np.zeros(len(costs)))

    def set_upper_bounds(self, upper_bounds: FloatArray) -> None:
        """Bound the first columns. Call it before each series of steps."""
        count = len(upper_bounds)
        indexes = np.arange(count, dtype=np.int32)
        self._remove_slack_rows()
        self._solver.changeColsBounds(count, indexes, np.zeros(count), upper_bounds)

    def maximize_step(
        self, direction: FloatArray, limits: FloatArray, max_step: float
    ) -> Solution | None:
        """Return None if no step is feasible, not even a negative one."""
        solver = self._solver
        for row in np.flatnonzero(direction != self._direction).tolist():
            solver.changeCoeff(row, self._step_column, direction[row])
        for row in np.flatnonzero(limits != self._limits).tolist():
            solver.changeRowBounds(row, -np.inf, limits[row])
        self._direction, self._limits = direction.copy(), limits.copy()
        solver.changeColBounds(self._step_column, -np.inf, max_step)
        while self._run_solver():
            solution = solver.getSolution()
            values = np.array(solution.col_value)
            if not self._add_violated_rows(values):
                return Solution(values[-1], -np.array(solution.row_dual[: self._row_count]), values)
        return None

    def _run_solver(self) -> bool:
        if self._uses_interior_point:
            # A vertex would also use the few boxes of each class as unevenly as it can.
            self._solver.setOptionValue("solver", "ipm")
            self._solver.setOptionValue("run_crossover", "off")
        self._solver.run()
        if self._solver.getModelStatus() not in (_STATUS.kOptimal, _STATUS.kInfeasible):
            self._solver.clearSolver()  # A warm start or an interior point can end with kUnknown.
            self._solver.setOptionValue("run_crossover", "on")
            self._solver.run()
        return self._solver.getModelStatus() == _STATUS.kOptimal

    def _add_violated_rows(self, values: FloatArray) -> bool:
        lower_values, upper_values = values[self._ordered_columns].T
        is_violated = lower_values > upper_values + _FEASIBILITY_TOLERANCE
        is_violated[self._added_pairs] = False
        pairs = np.flatnonzero(is_violated)
        if count := len(pairs):
            self._added_pairs = np.append(self._added_pairs, pairs)
            self._solver.addRows(
                count,
                np.full(count, -np.inf),
                np.zeros(count),
                2 * count,
                np.arange(0, 2 * count, 2, dtype=np.int32),
                self._ordered_columns[pairs].ravel().astype(np.int32),
                np.tile([1.0, -1.0], count),
            )
        return count > 0

    def _remove_slack_rows(self) -> None:
        if len(self._added_pairs) > self._row_count and not self._uses_interior_point:
            statuses = self._solver.getBasis().row_status[self._row_count :]
            is_slack = np.array([item == highspy.HighsBasisStatus.kBasic for item in statuses])
            rows = (self._row_count + np.flatnonzero(is_slack)).astype(np.int32)
            self._solver.deleteRows(len(rows), rows)
            self._added_pairs = self._added_pairs[~is_slack]

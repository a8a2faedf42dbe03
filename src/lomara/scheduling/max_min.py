"""Hierarchical weighted max-min fairness over a polytope, by a sequence of linear programs."""

from collections.abc import Generator, Sequence
from dataclasses import dataclass, field

import highspy
import numpy as np

from lomara.scheduling.drf import Claim, FloatArray, compute_effective_weights

# A model of the solver's CPU time. It divides the work into steps without reading a clock.
_CALL_SECONDS = 3e-4
_CALL_SECONDS_PER_ENTRY = 2e-7
_ITERATION_SECONDS_PER_ENTRY = 5e-9
_STEP_SECONDS = 0.01

_DUAL_TOLERANCE = 1e-7
# Each stage keeps this fraction of the previous levels, so that rounding leaves it feasible.
_RETAINED_FRACTION = 1 - 1e-7


@dataclass(slots=True)
class Polytope:
    """Non-negative variables with upper bounds, under rows of the form `sum <= limit`.

    Row i < consumer_count is special: its sum is what consumer i receives.
    """

    consumer_count: int
    row_limits: list[float] = field(default_factory=list)
    upper_bounds: list[float] = field(default_factory=list)
    starts: list[int] = field(default_factory=list)
    rows: list[int] = field(default_factory=list)
    values: list[float] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.row_limits = [np.inf] * self.consumer_count

    def add_row(self, limit: float) -> int:
        self.row_limits.append(limit)
        return len(self.row_limits) - 1

    def add_variable(self, upper_bound: float, coefficients: dict[int, float]) -> int:
        """`coefficients` is keyed by row index."""
        self.upper_bounds.append(upper_bound)
        self.starts.append(len(self.rows))
        self.rows += coefficients
        self.values += coefficients.values()
        return len(self.starts) - 1


def solve_max_min(
    polytope: Polytope,
    claims: Sequence[Claim],
    maximums: FloatArray,
    prices: FloatArray | None = None,
) -> Generator[float, None, FloatArray]:
    """Raise all consumers at their effective weights, and freeze each one that cannot rise.

    Yields the estimated CPU seconds of each step, so that the caller can bound its latency.
    Each stage adds to `prices` what one more unit for a consumer would take from the frozen ones.
    """
    solver = _create_solver(polytope)
    level_column = len(polytope.starts)
    entry_count = len(polytope.rows) + 1
    amounts = np.zeros(polytope.consumer_count)
    active = maximums > 0
    while active.any():
        rates = compute_effective_weights(claims, active)
        rates /= rates.max()
        amounts *= _RETAINED_FRACTION
        for consumer, rate in enumerate(rates.tolist()):
            solver.changeCoeff(consumer, level_column, -rate)
            solver.changeRowBounds(consumer, amounts[consumer], np.inf)
        max_level = ((maximums - amounts)[active] / rates[active]).min()
        solver.changeColBounds(level_column, 0, max_level)
        if not (yield from _run_solver(solver, entry_count)):
            # HiGHS ends about one warm start in 1,000 with the status kUnknown.
            solver.clearSolver()
            if not (yield from _run_solver(solver, entry_count)):
                break  # Numerically degenerate weights: the levels so far are feasible.
        result = solver.getSolution()
        amounts += rates * result.col_value[level_column]
        duals = np.abs(result.row_dual[: polytope.consumer_count])
        frozen = duals > _DUAL_TOLERANCE
        if prices is not None and frozen.any():
            prices += duals / np.average(duals[frozen], weights=amounts[frozen].clip(1e-9))
        frozen |= amounts >= maximums * _RETAINED_FRACTION
        if not (active & frozen).any():
            break
        active &= ~frozen
    return amounts


def _run_solver(solver: highspy.Highs, entry_count: int) -> Generator[float, None, bool]:
    """Return whether it found the optimum. Yields the estimated CPU seconds of each step."""
    iteration_seconds = entry_count * _ITERATION_SECONDS_PER_ENTRY
    call_seconds = _CALL_SECONDS + entry_count * _CALL_SECONDS_PER_ENTRY
    iteration_limit = max(50, int(_STEP_SECONDS / iteration_seconds))
    solver.setOptionValue("simplex_iteration_limit", iteration_limit)
    status = highspy.HighsModelStatus.kIterationLimit
    while status == highspy.HighsModelStatus.kIterationLimit:
        solver.run()
        status = solver.getModelStatus()
        yield call_seconds + solver.getInfo().simplex_iteration_count * iteration_seconds
    return status == highspy.HighsModelStatus.kOptimal


def _create_solver(polytope: Polytope) -> highspy.Highs:
    """The last column is the level, whose negation is minimized."""
    program = highspy.HighsLp()
    program.num_col_, program.num_row_ = len(polytope.starts) + 1, len(polytope.row_limits)
    program.col_cost_ = np.append(np.zeros(len(polytope.starts)), -1.0)
    program.col_lower_ = np.zeros(program.num_col_)
    program.col_upper_ = np.append(polytope.upper_bounds, 0.0)
    program.row_lower_ = np.full(program.num_row_, -np.inf)
    program.row_upper_ = np.array(polytope.row_limits)
    program.a_matrix_.start_ = [*polytope.starts, len(polytope.rows), len(polytope.rows)]
    program.a_matrix_.index_ = polytope.rows
    program.a_matrix_.value_ = polytope.values
    solver = highspy.Highs()  # type: ignore[no-untyped-call]
    solver.setOptionValue("output_flag", False)
    # Presolve would discard the basis, from which each step and each stage resumes.
    solver.setOptionValue("presolve", "off")
    solver.setOptionValue("threads", 1)
    solver.setOptionValue("simplex_strategy", 4)  # Primal: every basis stays feasible.
    solver.passModel(program)
    return solver

"""The entitlement oracle: hierarchical weighted max-min division of the online fleet's slots.

It shares no code with the scheduler. All tasks' slots rise together, each at its effective
weight; a task stops rising when a linear program over box classes finds that no placement gives
it more, and its part of the tenant's weight passes to the tenant's other tasks.
"""

from typing import NamedTuple

import numpy as np

from lomara.verification.box_classes import classify_boxes
from lomara.verification.eligibility import BoolArray, Eligibility, FloatArray, IntArray
from lomara.verification.linear_program import ConstraintMatrix
from lomara.verification.run import Phase, Run
from lomara.verification.step_program import StepProgram

_RELATIVE_SLACK = 1e-7  # Keeps a level that the solver has just reached feasible.
_LEAST_DUAL = 1e-7


class _Step(NamedTuple):
    """A straight part of the filling path. It ends when a task reaches its own limit."""

    levels: FloatArray
    increments: FloatArray
    is_rising: BoolArray


class EntitlementOracle:
    def __init__(self, run: Run, eligibility: Eligibility) -> None:
        self._eligibility = eligibility
        self._tasks = tasks = list(run.tasks.values())
        self._tenant_indexes = np.unique([task.tenant for task in tasks], return_inverse=True)[1]
        self._max_leases = np.array(
            [np.inf if task.max_leases is None else task.max_leases for task in tasks]
        )
        self.partition, classes = classify_boxes(
            eligibility, np.array([task.compute_units for task in tasks])
        )
        # One column per class and eligible task: the mean number of its leases there.
        self._column_classes = np.repeat(
            np.arange(len(classes)), [len(box_class.task_indexes) for box_class in classes]
        )
        self._column_tasks = np.concatenate([box_class.task_indexes for box_class in classes])
        self._column_slots = np.concatenate([box_class.lease_slot_counts for box_class in classes])
        matrix = ConstraintMatrix()
        columns = matrix.add_columns(len(self._column_tasks))
        self._level_rows = matrix.add_rows(len(tasks))
        matrix.add_entries(self._level_rows[self._column_tasks], columns, -self._column_slots)
        self._lease_rows = matrix.add_rows(len(tasks))
        matrix.add_entries(self._lease_rows[self._column_tasks], columns, 1)
        box_rows: list[IntArray] = []  # Per class: the rows whose limit is its online box count.
        ordered_columns = [np.empty((0, 2), np.int64)]
        for label, box_class in enumerate(classes):
            own_columns = columns[self._column_classes == label]
            if box_class.packings is None:
                sizes = box_class.slices[box_class.slice_indexes]
                sizes = sizes[:, sizes.any(0)]
                box_rows.append(matrix.add_rows(sizes.shape[1]))
                matrix.add_entries(box_rows[-1], own_columns[:, None], sizes)
            else:
                kinds, packings = box_class.packings
                own_kinds = kinds[box_class.slice_indexes]
                box_row, pairs = _add_packings(matrix, own_columns, own_kinds, packings)
                box_rows.append(box_row)
                ordered_columns.append(pairs)
        self._box_rows = np.concatenate(box_rows)
        self._box_row_classes = np.repeat(np.arange(len(classes)), list(map(len, box_rows)))
        self._row_count = matrix.row_count
        coefficients = matrix.build()
        coefficients.eliminate_zeros()
        self._program = StepProgram(coefficients, np.concatenate(ordered_columns))

    def divide_slots(self, phase: Phase, start_time: float, end_time: float) -> FloatArray:
        """Return each task's entitled slots, for the mean online fleet of the interval."""
        task_count = len(self._tasks)
        online = self._eligibility.get_online_fractions(start_time, end_time)
        box_counts = np.bincount(self.partition.labels, online)
        occupancies = self.partition.sum_by_class(self._eligibility.occupancies, online)
        # A merged lease is one lease of each member, but each is credited only its fraction.
        fractions = np.array([phase.lease_fractions.get(task.task, 1.0) for task in self._tasks])
        max_leases = self._max_leases * fractions
        upper_bounds = (occupancies * fractions)[self._column_classes, self._column_tasks]
        limits = np.zeros(self._row_count)
        limits[self._box_rows] = box_counts[self._box_row_classes]
        limits[self._lease_rows] = np.minimum(max_leases, box_counts.sum())
        widest_slots = np.ones(task_count)
        np.maximum.at(widest_slots, self._column_tasks, self._column_slots)
        own_limits = np.minimum(
            np.bincount(self._column_tasks, upper_bounds * self._column_slots, task_count),
            max_leases * widest_slots,
        )
        task_weights = np.array([phase.task_weights.get(task.task, 0.0) for task in self._tasks])
        tenant_weights = np.array([phase.tenant_weights.get(t.tenant, 0.0) for t in self._tasks])
        levels = np.zeros(task_count)
        is_rising = (task_weights > 0) & (own_limits > 0)
        self._program.set_upper_bounds(upper_bounds * is_rising[self._column_tasks])
        while is_rising.any():
            levels = levels * (1 - _RELATIVE_SLACK)  # So that the path starts strictly feasible.
            path = self._trace_path(levels, is_rising, own_limits, task_weights, tenant_weights)
            levels, is_rising = self._follow_path(path, limits)
        return levels

    def _trace_path(
        self,
        levels: FloatArray,
        is_rising: BoolArray,
        own_limits: FloatArray,
        task_weights: FloatArray,
        tenant_weights: FloatArray,
    ) -> list[_Step]:
        """Return how the levels would rise if tasks did not compete for boxes."""
        path = []
        while is_rising.any():
            weights = task_weights * is_rising
            totals = np.bincount(self._tenant_indexes, weights)[self._tenant_indexes]
            rates = tenant_weights * weights / np.where(is_rising, totals, 1)
            distances = np.where(is_rising, own_limits - levels, np.inf).clip(0) / np.where(
                is_rising, rates, 1
            )
            path.append(_Step(levels, rates * distances.min(), is_rising))
            levels = levels + path[-1].increments
            is_rising = is_rising & (distances > distances.min() * (1 + 1e-9))
        return path

    def _follow_path(self, path: list[_Step], limits: FloatArray) -> tuple[FloatArray, BoolArray]:
        """Return the last feasible levels on the path, and the tasks that can still rise."""
        low, high = 0, len(path)
        index = 0  # Competition for boxes usually ends the first step.
        while low < high:
            step = path[index]
            fraction, is_blocked = self._solve_step(step, limits)
            if fraction >= 1:
                low = index + 1
            elif fraction == -np.inf and index == 0:
                raise RuntimeError("the entitlement's linear program failed at feasible levels")
            elif fraction >= 0 or index == low:
                return step.levels + max(
                    0, fraction
                ) * step.increments, step.is_rising & ~is_blocked
            else:
                high = index
            index = min((low + high) // 2, len(path) - 1)
        if low < len(path):  # The previous step was feasible to its end; this one cannot begin.
            return path[low].levels, path[low].is_rising
        return path[-1].levels + path[-1].increments, np.zeros_like(path[-1].is_rising)

    def _solve_step(self, step: _Step, limits: FloatArray) -> tuple[float, BoolArray]:
        """Return the feasible fraction of the step, and the tasks that stop it there."""
        length = step.increments.sum()
        if length == 0:
            return 1.0, step.is_rising
        direction = np.zeros(self._row_count)
        direction[self._level_rows] = step.increments / length
        limits[self._level_rows] = -step.levels * (1 - _RELATIVE_SLACK)
        solution = self._program.maximize_step(direction, limits, length)
        if solution is None:
            return -np.inf, np.zeros_like(step.is_rising)
        duals = solution.duals[self._level_rows] * step.is_rising
        # The solver can return the upper bound a rounding error short, with no binding row.
        fraction = float(solution.step / length) if duals.max() > 0 else 1.0
        return fraction, duals >= _LEAST_DUAL * duals.max()


def _add_packings(
    matrix: ConstraintMatrix, lease_columns: IntArray, slice_indexes: IntArray, packings: IntArray
) -> tuple[IntArray, IntArray]:
    """Limit a class's leases to a mixture of packings.

    Return the row that sums its boxes, and pairs of columns whose first may not exceed its second.
    """
    packing_columns = matrix.add_columns(len(packings))
    slice_rows = matrix.add_rows(packings.shape[1])
    matrix.add_entries(slice_rows[slice_indexes], lease_columns, 1)
    matrix.add_entries(slice_rows, packing_columns[:, None], -packings)
    # A task has one lease on a box, even if the packing there has two slices of its size.
    is_repeated = (packings.max(0) > 1)[slice_indexes]
    repeated, positions = np.unique(slice_indexes[is_repeated], return_inverse=True)
    holder_columns = matrix.add_columns(len(repeated))  # The boxes that have the slice.
    is_held = packings[:, repeated].clip(0, 1)
    for sign in (1, -1):  # An equation.
        holder_rows = matrix.add_rows(len(repeated))
        matrix.add_entries(holder_rows, holder_columns, sign)
        matrix.add_entries(holder_rows, packing_columns[:, None], -sign * is_held)
    box_row = matrix.add_rows(1)
    matrix.add_entries(box_row, packing_columns, 1)
    return box_row, np.column_stack([lease_columns[is_repeated], holder_columns[positions]])

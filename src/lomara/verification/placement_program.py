"""The linear program that decides how far the tasks' slots can rise in one segment of time.

Tasks that are interchangeable on every box can share their columns, as a *group*. That drops each
member's own limits, so a solution counts only if dividing it among the members obeys them.
"""

from typing import NamedTuple

import numpy as np

from lomara.verification.box_classes import BoxClass
from lomara.verification.eligibility import BoolArray, FloatArray, IntArray
from lomara.verification.linear_program import ConstraintMatrix
from lomara.verification.step_program import Solution, StepProgram


class Supply(NamedTuple):
    """The mean online fleet of a segment."""

    box_counts: FloatArray  # Per class.
    max_lease_counts: FloatArray  # [class, task]
    max_leases: FloatArray  # Per task, on all classes together.


class GroupLimitError(Exception):
    """A solution cannot be divided among a group's members. These need columns of their own."""

    def __init__(self, task_indexes: IntArray) -> None:
        self.task_indexes = task_indexes


def group_tasks(classes: list[BoxClass], has_max_leases: BoolArray) -> IntArray:
    """Return a label for each task, which is equal if their leases can replace each other."""
    task_count = len(has_max_leases)
    signatures = np.zeros((task_count, len(classes), 2), np.int32)
    for label, box_class in enumerate(classes):
        signatures[box_class.task_indexes, label, 0] = box_class.lease_slot_counts
        signatures[box_class.task_indexes, label, 1] = _get_slice_kinds(box_class)
    labels: dict[bytes | int, int] = {}
    keys = (i if has_max_leases[i] else signatures[i].tobytes() for i in range(task_count))
    return np.array([labels.setdefault(key, len(labels)) for key in keys])


def _get_slice_kinds(box_class: BoxClass) -> IntArray:
    if box_class.packings is None:
        return box_class.slice_indexes
    kinds: IntArray = box_class.packings.kinds[box_class.slice_indexes]
    return kinds


class PlacementProgram:
    def __init__(self, classes: list[BoxClass], task_groups: IntArray, *, is_large: bool) -> None:
        """task_groups has each task's label, from 0 without gaps."""
        self._task_groups = task_groups
        self._group_sizes = np.bincount(task_groups)
        is_representative = np.zeros(len(task_groups), bool)
        is_representative[np.unique(task_groups, return_index=True)[1]] = True
        selections = [is_representative[box_class.task_indexes] for box_class in classes]
        # One column per class and eligible group: the mean number of its leases there.
        self._column_classes = np.repeat(np.arange(len(classes)), list(map(np.sum, selections)))
        pairs = list(zip(classes, selections, strict=True))
        self._column_groups = task_groups[np.concatenate([x.task_indexes[y] for x, y in pairs])]
        self._column_slots = np.concatenate([x.lease_slot_counts[y] for x, y in pairs])
        matrix = ConstraintMatrix()
        columns = matrix.add_columns(len(self._column_groups))
        self._level_rows = matrix.add_rows(len(self._group_sizes))
        matrix.add_entries(self._level_rows[self._column_groups], columns, -self._column_slots)
        self._lease_rows = matrix.add_rows(len(self._group_sizes))
        matrix.add_entries(self._lease_rows[self._column_groups], columns, 1)
        box_rows: list[IntArray] = []  # Per class: the rows whose limit is its online box count.
        ordered_columns = [np.empty((0, 2), np.int64)]
        class_columns = np.split(columns, np.cumsum(list(map(np.sum, selections)))[:-1])
        for (box_class, selection), own_columns in zip(pairs, class_columns, strict=True):
            kinds = _get_slice_kinds(box_class)[selection]
            if box_class.packings is None:
                sizes = box_class.slices[kinds]
                sizes = sizes[:, sizes.any(0)]
                box_rows.append(matrix.add_rows(sizes.shape[1]))
                matrix.add_entries(box_rows[-1], own_columns[:, None], sizes)
            else:
                rows, ordered = _add_packings(matrix, own_columns, kinds, box_class.packings[1])
                box_rows.append(rows)
                ordered_columns.append(ordered)
        self._box_rows = np.concatenate(box_rows)
        self._box_row_classes = np.repeat(np.arange(len(classes)), list(map(len, box_rows)))
        self._ordered_columns = np.concatenate(ordered_columns)
        is_alone = self._group_sizes[self._column_groups[self._ordered_columns[:, 0]]] == 1
        self._limits = np.zeros(matrix.row_count)
        coefficients = matrix.build()
        coefficients.eliminate_zeros()
        self._program = StepProgram(
            coefficients, self._ordered_columns[is_alone], uses_interior_point=is_large
        )
        self._max_lease_counts = np.zeros((len(classes), len(task_groups)))

    @property
    def relative_tolerance(self) -> float:
        return self._program.relative_tolerance

    def set_supply(self, supply: Supply) -> None:
        """Call it before each series of steps."""
        self._max_lease_counts = supply.max_lease_counts
        self._limits[self._box_rows] = supply.box_counts[self._box_row_classes]
        max_leases = np.minimum(supply.max_leases, supply.box_counts.sum())
        self._limits[self._lease_rows] = np.bincount(self._task_groups, max_leases)
        bounds = np.zeros((len(self._group_sizes), len(supply.box_counts)))
        np.add.at(bounds, self._task_groups, supply.max_lease_counts.T)
        self._program.set_upper_bounds(bounds[self._column_groups, self._column_classes])

    def maximize_step(
        self, levels: FloatArray, direction: FloatArray, max_step: float
    ) -> tuple[float, FloatArray] | None:
        """Return the longest feasible step from `levels`, and each task's dual value.

        Return None if no step is feasible. Raise GroupLimitError if the groups are too coarse.
        """
        row_direction, limits = np.zeros(len(self._limits)), self._limits
        row_direction[self._level_rows] = np.bincount(self._task_groups, direction)
        limits[self._level_rows] = -np.bincount(self._task_groups, levels)
        solution = self._program.maximize_step(row_direction, limits, max_step)
        if solution is None:
            return None
        if len(self._group_sizes) < len(self._task_groups) and solution.step >= 0:
            self._check_division(solution, levels + solution.step * direction)
        return solution.step, solution.duals[self._level_rows][self._task_groups]

    def _check_division(self, solution: Solution, levels: FloatArray) -> None:
        """Give each member its level, from every class in the proportions of its group."""
        shape = (len(self._max_lease_counts), len(self._group_sizes))
        lease_counts, holder_counts = np.zeros(shape), np.full(shape, np.inf)
        values = solution.values[: len(self._column_groups)]
        lease_counts[self._column_classes, self._column_groups] = values
        columns, holders = self._ordered_columns.T
        holder_counts[self._column_classes[columns], self._column_groups[columns]] = (
            solution.values[holders]
        )
        groups = self._task_groups
        slot_counts = np.bincount(self._column_groups, values * self._column_slots, shape[1])
        own_counts = lease_counts[:, groups] * (levels / slot_counts[groups].clip(1e-30))
        limits = np.minimum(self._max_lease_counts, holder_counts[:, groups])
        excess = (own_counts - limits).clip(0).sum(0)
        is_exceeded = (excess > self.relative_tolerance * levels) & (self._group_sizes[groups] > 1)
        if is_exceeded.any():
            raise GroupLimitError(np.flatnonzero(is_exceeded))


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

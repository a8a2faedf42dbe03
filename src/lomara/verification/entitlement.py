"""The entitlement oracle: hierarchical weighted max-min division of the online fleet's slots.

It shares no code with the scheduler. All tasks' slots rise together, each at its effective
weight; a task stops rising when a linear program over box classes finds that no placement gives
it more, and its part of the tenant's weight passes to the tenant's other tasks.
"""

import copy
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from lomara.runtime.process import count_usable_cores
from lomara.verification.box_classes import classify_boxes
from lomara.verification.eligibility import BoolArray, Eligibility, FloatArray, IntArray
from lomara.verification.placement_program import (
    GroupLimitError,
    PlacementProgram,
    Supply,
    group_tasks,
)
from lomara.verification.run import Phase, Run

# With more pairs of a class and an eligible task, interchangeable tasks share their columns, and
# an interior point method replaces the simplex method, whose time grows much faster.
MAX_SIMPLEX_COLUMN_COUNT = 5000
# A task is blocked if its dual value is this fraction of the greatest. No dual value of an interior
# point is exactly 0. A blocked task below the fraction is found by the next step, of length 0.
_LEAST_DUAL = 1e-7
_LEAST_INTERIOR_DUAL = 1e-3
# A large program solves this many consecutive segments, and then starts again with whole groups.
_SEGMENTS_PER_PROGRAM = 4
# With a large program, the segments that start at most this long before another get its division.
# One commit answers many submissions, whose recorded times differ only by the client's threads.
SIMULTANEOUS_SECONDS = 0.01

Segment = tuple[Phase, float, float]  # With its start and end time.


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
        self.partition, self._classes = classify_boxes(
            eligibility, np.array([task.compute_units for task in tasks])
        )
        self._lease_slot_counts = np.zeros((len(self._classes), len(tasks)))  # 0: not eligible.
        for label, box_class in enumerate(self._classes):
            self._lease_slot_counts[label, box_class.task_indexes] = box_class.lease_slot_counts
        self._is_large = bool(np.count_nonzero(self._lease_slot_counts) > MAX_SIMPLEX_COLUMN_COUNT)
        self._task_groups: IntArray = np.arange(len(tasks))
        if self._is_large:
            self._task_groups = group_tasks(self._classes, np.isfinite(self._max_leases))
        self._program = PlacementProgram(self._classes, self._task_groups, is_large=self._is_large)

    def divide_segments(self, segments: Sequence[Segment]) -> list[FloatArray]:
        """Return divide_slots of each segment. The solver releases the interpreter's lock."""
        if not self._is_large:
            return [self.divide_slots(*segment) for segment in segments]
        solved: list[Segment] = []  # The latest first.
        indexes: list[int] = []  # In `solved`, of each segment.
        for segment in reversed(segments):
            if not solved or segment[1] < solved[-1][1] - SIMULTANEOUS_SECONDS:
                solved.append(segment)
            indexes.append(len(solved) - 1)

        def divide_batch(start_index: int) -> list[FloatArray]:
            # While few tasks are pending, each needs its own columns, which slow other segments.
            oracle = copy.copy(self)
            oracle._program = PlacementProgram(self._classes, self._task_groups, is_large=True)
            batch = solved[start_index : start_index + _SEGMENTS_PER_PROGRAM]
            return [oracle.divide_slots(*segment) for segment in batch]

        with ThreadPoolExecutor(count_usable_cores()) as executor:
            batches = executor.map(divide_batch, range(0, len(solved), _SEGMENTS_PER_PROGRAM))
            divisions = [slots for batch in batches for slots in batch]
        return [divisions[index] for index in reversed(indexes)]

    def divide_slots(self, phase: Phase, start_time: float, end_time: float) -> FloatArray:
        """Return each task's entitled slots, for the mean online fleet of the interval."""
        online = self._eligibility.get_online_fractions(start_time, end_time)
        occupancies = self.partition.sum_by_class(self._eligibility.occupancies, online)
        # A merged lease is one lease of each member, but each is credited only its fraction.
        fractions = np.array([phase.lease_fractions.get(task.task, 1.0) for task in self._tasks])
        max_leases, max_lease_counts = self._max_leases * fractions, occupancies * fractions
        own_limits = np.minimum(
            (max_lease_counts * self._lease_slot_counts).sum(0),
            max_leases * self._lease_slot_counts.max(0, initial=1),
        )
        task_weights = np.array([phase.task_weights.get(task.task, 0.0) for task in self._tasks])
        tenant_weights = np.array([phase.tenant_weights.get(t.tenant, 0.0) for t in self._tasks])
        levels = np.zeros(len(self._tasks))
        is_rising = (task_weights > 0) & (own_limits > 0)
        box_counts = np.bincount(self.partition.labels, online).astype(float)
        supply = Supply(box_counts, max_lease_counts * is_rising, max_leases)
        self._program.set_supply(supply)
        while is_rising.any():
            # So that the path starts strictly feasible.
            levels = levels * (1 - self._program.relative_tolerance)
            path = self._trace_path(levels, is_rising, own_limits, task_weights, tenant_weights)
            try:
                levels, is_rising = self._follow_path(path)
            except GroupLimitError as error:
                self._separate_tasks(error.task_indexes)
                self._program.set_supply(supply)
        return levels

    def _separate_tasks(self, task_indexes: IntArray) -> None:
        labels = self._task_groups.copy()
        labels[task_indexes] = len(labels) + task_indexes
        self._task_groups = np.unique(labels, return_inverse=True)[1]
        self._program = PlacementProgram(self._classes, self._task_groups, is_large=self._is_large)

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

    def _follow_path(self, path: list[_Step]) -> tuple[FloatArray, BoolArray]:
        """Return the last feasible levels on the path, and the tasks that can still rise."""
        low, high = 0, len(path)
        index = 0  # Competition for boxes usually ends the first step.
        while low < high:
            step = path[index]
            fraction, is_blocked = self._solve_step(step)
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

    def _solve_step(self, step: _Step) -> tuple[float, BoolArray]:
        """Return the feasible fraction of the step, and the tasks that stop it there."""
        length, tolerance = step.increments.sum(), self._program.relative_tolerance
        if length == 0:
            return 1.0, step.is_rising
        levels = step.levels * (1 - tolerance)
        solution = self._program.maximize_step(levels, step.increments / length, length)
        if solution is None:
            return -np.inf, np.zeros_like(step.is_rising)
        distance, duals = solution[0], solution[1] * step.is_rising
        # The solver can return the upper bound a rounding error short, with no binding row.
        is_complete = duals.max() <= 0 or distance >= length * (1 - tolerance)
        least_dual = _LEAST_INTERIOR_DUAL if self._is_large else _LEAST_DUAL
        return 1.0 if is_complete else float(distance / length), duals >= least_dual * duals.max()

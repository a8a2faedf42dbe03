"""A bound on `updates_per_hour`: a linear program over box classes, tasks and uplink slices.

The fleet is a fluid in steady state. Boxes train at median speed, vanish at the hazard that the
history shows, and never wait for a grant. Every task gets the promised share, and slow boxes get
TARGET_PARTICIPATION where the fleet allows it.
"""

import math
from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from lomara.verification.box_classes import Partition
from lomara.verification.eligibility import BoolArray, Eligibility, FloatArray, IntArray
from lomara.verification.linear_program import ConstraintMatrix, find_least_cost
from lomara.verification.run import Run
from lomara.verification.share import PROMISED_SHARE, TaskShare
from lomara.verification.throughput import WARM_UP_SECONDS, TaskThroughput

TARGET_PARTICIPATION = 0.5
_UPLINK_BIN_RATIO = 1.5
_SLICE_FRACTIONS = np.array([0.03, 0.08, 0.16, 0.3, 0.5, 0.72, 1.0])
# The logarithm is replaced by its tangents at these fractions of a task's highest possible rate.
_TANGENT_POINTS = np.geomspace(1e-4, 1, 100)
# With more pairs of a class and a demand, a task's limits per box hold only for its boxes together.
# That is still an upper bound, and so many tasks rarely reach these limits.
_MAX_LIMITED_PAIR_COUNT = 8000
# With more pairs, a class also has boxes that differ in the most plentiful tasks. Each task is
# still limited to the resources of its own boxes.
MAX_EXACT_PAIR_COUNT = 50_000
_MAX_MERGED_PAIR_COUNT = 20_000
_INITIAL_COLUMN_STRIDE = 29  # Of a large program. Coprime with the number of slices.


class _Demand(NamedTuple):
    """Tasks that differ only in name. By symmetry they share one set of variables."""

    task_index: int
    task_count: int
    weight: float
    entitled_slots: float
    # How much of a lease's resources it uses in the steady state: less than 1 if it is pending
    # for part of the run, or if the members of its family can share each lease.
    usage: float
    family_size: int


def compute_throughput_bound(
    run: Run,
    eligibility: Eligibility,
    shares: dict[str, TaskShare],
    throughput: dict[str, TaskThroughput],
) -> float | None:
    """Return None if the run has no time after the warm-up or the program is infeasible."""
    demands = _list_demands(run, shares, throughput)
    if not demands:
        return None
    if not eligibility.is_eligible[:, [demand.task_index for demand in demands]].any(0).all():
        return None
    for share, participation in (
        (PROMISED_SHARE, TARGET_PARTICIPATION),
        (PROMISED_SHARE, 0),
        (0, 0),
    ):
        bound = _Program(run, eligibility, demands).solve(share, participation)
        if bound is not None:
            return bound
    return None


def _list_demands(
    run: Run, shares: dict[str, TaskShare], throughput: dict[str, TaskThroughput]
) -> list[_Demand]:
    family_sizes = Counter(task.merge_family for task in run.tasks.values() if task.merge_family)
    interval = np.array([WARM_UP_SECONDS, run.end.time])
    demands: dict[tuple[object, ...], _Demand] = {}
    for index, (name, task) in enumerate(run.tasks.items()):
        seconds, weight = throughput[name].measured_seconds, throughput[name].effective_weight
        if seconds == 0 or shares[name].exclusion:
            continue
        slots = float(np.diff(shares[name].entitlement.evaluate(interval))[0]) / seconds
        family_size = family_sizes[task.merge_family] if task.merge_family else 1
        usage = seconds / (run.end.time - WARM_UP_SECONDS) / family_size
        key = (
            *(
                task.dataset,
                task.mean_upload_mb,
                task.mean_download_mb,
                task.compute_units,
                task.memory_mb,
                task.gpus,
                task.uplink_mbps,
                task.max_leases,
            ),
            *(task.train_seconds, task.round_seconds, task.max_staleness, family_size),
            *(f"{value:.4g}" for value in (weight, slots, usage)),
        )
        count = demands[key].task_count + 1 if key in demands else 1
        demands[key] = _Demand(index, count, weight, slots, usage, family_size)
    return list(demands.values())


def _partition_boxes(
    eligibility: Eligibility, is_borrower: BoolArray, demands: list[_Demand]
) -> Partition:
    uplinks = eligibility.uplink_mbps
    uplink_bins = np.log(uplinks / uplinks.min()) // math.log(_UPLINK_BIN_RATIO)
    columns = [eligibility.slot_counts, eligibility.compute_units, eligibility.is_slow, is_borrower]
    columns += [uplink_bins, *eligibility.reserved_fractions.max(2, initial=0)]
    slot_columns: dict[bytes, IntArray] = {}
    eligibility_columns: dict[bytes, IntArray] = {}
    slots_per_box: defaultdict[bytes, float] = defaultdict(float)  # Entitled, by those keys.
    for demand in demands:
        slot_counts = eligibility.lease_slot_counts[:, demand.task_index]
        is_eligible = eligibility.is_eligible[:, demand.task_index]
        slot_columns[slot_counts.tobytes()] = slot_counts
        key = (slot_counts * is_eligible).tobytes()
        eligibility_columns[key] = slot_counts * is_eligible
        slots_per_box[key] += demand.entitled_slots * demand.task_count / is_eligible.sum()
    partition = Partition(np.column_stack([*columns, *eligibility_columns.values()]))
    if partition.class_count * len(demands) <= MAX_EXACT_PAIR_COUNT:
        return partition
    partition = Partition(np.column_stack([*columns, *slot_columns.values()]))
    for key in sorted(slots_per_box, key=slots_per_box.__getitem__, reverse=True):
        finer = Partition(np.column_stack([partition.labels, eligibility_columns[key]]))
        if finer.class_count * len(demands) > _MAX_MERGED_PAIR_COUNT:
            break
        partition = finer
    return partition


class _Program:
    """Each variable is the mean number of running leases of one task, class and slice."""

    def __init__(self, run: Run, eligibility: Eligibility, demands: list[_Demand]) -> None:
        self._tasks = list(run.tasks.values())
        self._eligibility = eligibility
        self._demands = demands
        self._is_borrower = np.array([box.borrow_uplink for box in run.declarations])
        self._partition = _partition_boxes(eligibility, self._is_borrower, demands)
        self._is_large = self._partition.class_count * len(demands) > _MAX_LIMITED_PAIR_COUNT
        online = self._online = eligibility.get_online_fractions(WARM_UP_SECONDS, run.end.time)
        self._box_counts = np.bincount(self._partition.labels, online).astype(float)
        self._uplink_mbps = self._partition.average_by_class(eligibility.uplink_mbps)
        end_times = eligibility.session_end_times
        dropout_count = ((end_times > WARM_UP_SECONDS) & (end_times < run.end.time)).sum()
        online_seconds = online.sum() * (run.end.time - WARM_UP_SECONDS)
        self._hazard = max(1e-12, dropout_count / max(1.0, online_seconds))
        self._matrix = ConstraintMatrix()
        self._limits: list[FloatArray] = []
        resource_count = 3 + len(eligibility.reserved_fractions)
        self._resource_rows = [self._add_rows(self._box_counts) for _ in range(resource_count)]
        # The same for the eligible boxes, if they are only a part of some class. By that mask.
        self._eligible_resource_rows: dict[bytes, list[IntArray]] = {}

    def solve(self, share: float, participation: float) -> float | None:
        objectives = [self._add_demand(demand, share, participation) for demand in self._demands]
        columns = [column for column, _ in objectives]
        weights = np.array([demand.weight * demand.task_count for demand in self._demands])
        weights /= weights.sum()
        costs = np.zeros(self._matrix.column_count)
        costs[columns] = -weights
        lower_bounds = np.zeros(len(costs))
        lower_bounds[columns] = -np.inf
        limits = np.concatenate(self._limits)
        is_initial = np.arange(len(costs)) % (_INITIAL_COLUMN_STRIDE if self._is_large else 1) == 0
        for column in columns:
            is_initial[column - 1 : column + 1] = True  # A demand's total and its logarithm.
        cost = find_least_cost(costs, self._matrix.build(), limits, lower_bounds, is_initial)
        if cost is None:
            return None
        return 3600 * math.exp(weights @ np.log([rate for _, rate in objectives]) - cost)

    def _add_rows(self, limits: FloatArray | list[float]) -> IntArray:
        self._limits.append(np.asarray(limits, float))
        return self._matrix.add_rows(len(limits))

    def _list_resource_rows(
        self, is_eligible: BoolArray, labels: IntArray, box_counts: FloatArray
    ) -> list[list[IntArray]]:
        """Return the rows for the resources that a task uses, for each of `labels`."""
        class_rows = [rows[labels] for rows in self._resource_rows]
        if np.array_equal(box_counts, self._box_counts[labels]):
            return [class_rows]
        key = is_eligible.tobytes()
        if key not in self._eligible_resource_rows:
            self._eligible_resource_rows[key] = [self._add_rows(box_counts) for _ in class_rows]
        return [class_rows, self._eligible_resource_rows[key]]

    def _add_demand(self, demand: _Demand, share: float, participation: float) -> tuple[int, float]:
        """Return the column of log(rate / highest_rate), and highest_rate in updates a second."""
        eligibility, matrix, index = self._eligibility, self._matrix, demand.task_index
        task = self._tasks[index]
        is_eligible, box_labels = eligibility.is_eligible[:, index], self._partition.labels
        eligible_boxes = np.flatnonzero(is_eligible)
        labels, positions, eligible_counts = np.unique(
            box_labels[eligible_boxes], return_index=True, return_counts=True
        )
        boxes = eligible_boxes[positions]

        def average(values: FloatArray) -> FloatArray:
            totals = np.bincount(box_labels, values * is_eligible)[labels]
            return np.asarray(totals / eligible_counts, float)[:, None]

        uplink_mbps = self._uplink_mbps[labels, None]
        fractions = average(eligibility.uplink_fractions[:, index])
        if task.uplink_mbps is None:
            fractions = np.maximum(fractions, _SLICE_FRACTIONS)
        upload_seconds = task.mean_upload_mb * 8 / (fractions * uplink_mbps)
        seconds = average(eligibility.fixed_seconds[:, index]) + upload_seconds
        # A box that borrows needs a lease's uplink only during its upload.
        held_fractions = np.where(self._is_borrower[boxes, None], upload_seconds / seconds, 1)
        # Of the leases that start, exp(-hazard * seconds) finish; the others run for a part.
        rates = self._hazard / np.expm1((self._hazard * seconds).clip(1e-15, 50))
        columns = matrix.add_columns(rates.size).reshape(rates.shape)
        slot_counts = eligibility.lease_slot_counts[boxes, index, None]
        sizes = (
            slot_counts / eligibility.slot_counts[boxes, None],
            task.compute_units / eligibility.compute_units[boxes, None].clip(1e-30),
            fractions * held_fractions,
            *eligibility.reserved_fractions[:, boxes, index, None],
        )
        box_counts = np.bincount(box_labels, self._online * is_eligible).astype(float)[labels]
        for resource_rows in self._list_resource_rows(is_eligible, labels, box_counts):
            for rows, size in zip(resource_rows, sizes, strict=True):
                matrix.add_entries(rows[:, None], columns, size * demand.task_count * demand.usage)
        # A box holds one lease of the task at a time, and contributes once per version.
        box_limits = box_counts.sum(keepdims=True) if self._is_large else box_counts
        matrix.add_entries(self._add_rows(box_limits)[:, None], columns, 1)
        per_round = rates * task.round_seconds
        matrix.add_entries(self._add_rows(box_limits)[:, None], columns, per_round)
        if task.max_leases is not None:
            matrix.add_entries(self._add_rows([task.max_leases]), columns, 1)
        least_slots = share * demand.entitled_slots * demand.family_size
        matrix.add_entries(self._add_rows([-least_slots]), columns, -slot_counts)
        slow_fraction = eligibility.is_slow[eligibility.is_eligible[:, index]].mean()
        deficits = participation * slow_fraction - eligibility.is_slow[boxes, None]
        matrix.add_entries(self._add_rows([0]), columns, deficits * per_round)

        total_count = max(1e-9, float(box_counts.sum()))
        total_column, logarithm_column = matrix.add_columns(2)
        total_row = self._add_rows([0])
        matrix.add_entries(total_row, total_column, total_count)
        matrix.add_entries(total_row, columns, -per_round)
        tangent_rows = self._add_rows(np.log(_TANGENT_POINTS) - 1)
        matrix.add_entries(tangent_rows, logarithm_column, 1)
        matrix.add_entries(tangent_rows, total_column, -1 / _TANGENT_POINTS)
        return int(logarithm_column), total_count / task.round_seconds

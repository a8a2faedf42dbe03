"""Groups of boxes that the linear programs treat as interchangeable."""

from dataclasses import dataclass

import numpy as np
from scipy.sparse import csr_array

from lomara.verification.eligibility import Eligibility, FloatArray, IntArray
from lomara.verification.packings import Packings, list_packings
from lomara.verification.safety import ROUNDING_TOLERANCE

TARGET_CLASS_COUNT = 300
# Uplink slices are compared in these fractions of a box's uplink: the finest resolution that
# stays within TARGET_CLASS_COUNT. Each separates slices above one half from the others.
_UPLINK_RESOLUTIONS = (12, 6, 4, 2)
# Boxes whose tasks cannot fill them must not lend their spare slots to busier boxes.
_DEMAND_BIN_EDGES = (1.0, 1.5)


class Partition:
    """The declarations, grouped by equal rows of `signatures`."""

    def __init__(self, signatures: FloatArray) -> None:
        rows = np.ascontiguousarray(signatures, np.float32)
        keys = rows.view(np.dtype((np.void, rows.shape[1] * rows.itemsize))).ravel()
        _, self.representatives, self.labels = np.unique(
            keys, return_index=True, return_inverse=True
        )
        self.class_count = len(self.representatives)

    def sum_by_class(self, values: FloatArray, weights: FloatArray) -> FloatArray:
        """Return the weighted sum of the rows of `values` in each class."""
        count = len(self.labels)
        membership = csr_array(
            (weights, (self.labels, np.arange(count))), (self.class_count, count)
        )
        return np.asarray(membership @ values, np.float64)

    def average_by_class(self, values: FloatArray) -> FloatArray:
        return self.sum_by_class(values, 1 / np.bincount(self.labels)[self.labels])


@dataclass(frozen=True)
class BoxClass:
    task_indexes: IntArray  # The tasks that can run here.
    lease_slot_counts: IntArray  # Per entry of task_indexes.
    slice_indexes: IntArray  # Per entry of task_indexes: its row in `slices`.
    slices: FloatArray  # Columns: the fractions of a box's slots, compute, uplink and the rest.
    # None if only slots limit the box, or if there are too many sets: then resources are divisible.
    packings: Packings | None


def classify_boxes(
    eligibility: Eligibility, task_compute_units: FloatArray
) -> tuple[Partition, list[BoxClass]]:
    slot_counts = eligibility.slot_counts
    uplink_fractions = _drop_unless_binding(eligibility.uplink_fractions, slot_counts)
    compute_fractions = _drop_unless_binding(
        eligibility.is_eligible
        * task_compute_units
        / eligibility.compute_units.clip(1e-30)[:, None],
        slot_counts,
    )
    reserved = [_drop_unless_binding(x, slot_counts) for x in eligibility.reserved_fractions]
    demands = (eligibility.occupancies * eligibility.lease_slot_counts).sum(1) / slot_counts.clip(1)
    exact_columns = [
        slot_counts,
        eligibility.compute_units * compute_fractions.any(1),
        *reserved,
        np.digitize(demands, _DEMAND_BIN_EDGES),
        eligibility.is_eligible * eligibility.lease_slot_counts,
    ]
    for resolution in _UPLINK_RESOLUTIONS:
        bins = np.ceil(uplink_fractions * resolution * (1 - ROUNDING_TOLERANCE))
        partition = Partition(np.column_stack([*exact_columns, bins]))
        if partition.class_count <= TARGET_CLASS_COUNT or not bins.any():
            break
    mean_uplink_fractions = partition.average_by_class(uplink_fractions)
    classes = []
    for label, box in enumerate(partition.representatives):
        tasks = np.flatnonzero(eligibility.is_eligible[box])
        lease_slot_counts = eligibility.lease_slot_counts[box, tasks]
        slices, slice_indexes, task_counts = np.unique(
            np.column_stack(
                [
                    lease_slot_counts / max(1, slot_counts[box]),
                    compute_fractions[box, tasks],
                    mean_uplink_fractions[label, tasks],
                    *(fractions[box, tasks] for fractions in reserved),
                ]
            ),
            axis=0,
            return_inverse=True,
            return_counts=True,
        )
        packings = list_packings(slices, task_counts) if slices[:, 1:].any() else None
        classes.append(BoxClass(tasks, lease_slot_counts, slice_indexes.ravel(), slices, packings))
    return partition, classes


def _drop_unless_binding(fractions: FloatArray, slot_counts: IntArray) -> FloatArray:
    """Zero the row of each box on which even the largest slices, one per slot, fit together."""
    descending = -np.sort(-fractions, axis=1)
    largest_total = (descending * (np.arange(fractions.shape[1]) < slot_counts[:, None])).sum(1)
    return np.asarray(fractions * (largest_total > 1 + ROUNDING_TOLERANCE)[:, None])

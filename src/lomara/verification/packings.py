"""The sets of slices that fit one box together."""

from typing import NamedTuple

import numpy as np

from lomara.verification.eligibility import FloatArray, IntArray
from lomara.verification.safety import ROUNDING_TOLERANCE

MAX_PACKING_COUNT = 2000
# Bounds the sets of slices that are compared to find the interchangeable slices, times the slices.
_MAX_COMPARED_ENTRY_COUNT = 2_000_000


class Packings(NamedTuple):
    kinds: IntArray  # Per slice. Slices of one kind can replace each other in every set that fits.
    counts: IntArray  # [packing, kind]: the maximal sets that fit, with one lease per task at most.


def list_packings(slices: FloatArray, task_counts: IntArray) -> Packings | None:
    """`slices` has one row of fractions of a box per slice. None: there are too many sets."""
    kinds = _find_kinds(slices)
    _, representatives = np.unique(kinds, return_index=True)
    sizes, max_counts = slices[representatives], np.bincount(kinds, task_counts).astype(np.int64)
    sets = _list_fitting_sets(sizes, max_counts, MAX_PACKING_COUNT)
    if sets is None:
        return None
    counts, can_grow = sets
    return Packings(kinds, counts[~can_grow.any(1)])


def _find_kinds(slices: FloatArray) -> IntArray:
    """Two slices are of one kind if they fit beside the same sets of slices."""
    no_limits = np.full(len(slices), np.iinfo(np.int64).max)
    sets = _list_fitting_sets(slices, no_limits, _MAX_COMPARED_ENTRY_COUNT // len(slices))
    if sets is None:
        return np.arange(len(slices))
    kinds: dict[bytes, int] = {}
    return np.array([kinds.setdefault(fits.tobytes(), len(kinds)) for fits in sets[1].T])


def _list_fitting_sets(
    sizes: FloatArray, max_counts: IntArray, max_set_count: int
) -> tuple[IntArray, np.ndarray] | None:
    """Return, by [set, slice], the count of the slice and whether one more would fit."""
    counts, last_indexes = np.zeros((1, len(sizes)), np.int64), np.zeros(1, np.int64)
    all_counts, all_fits = [], []
    set_count = 1
    while len(counts):
        free = 1 + ROUNDING_TOLERANCE - counts @ sizes
        fits = counts < max_counts
        for resource in range(sizes.shape[1]):
            fits &= sizes[:, resource] <= free[:, [resource]]
        all_counts.append(counts)
        all_fits.append(fits)
        # Each set is reached once, by adding its slices in order.
        parents, last_indexes = np.nonzero(fits & (np.arange(len(sizes)) >= last_indexes[:, None]))
        set_count += len(parents)
        if set_count > max_set_count:
            return None
        counts = counts[parents]
        counts[np.arange(len(parents)), last_indexes] += 1
    return np.concatenate(all_counts), np.concatenate(all_fits)

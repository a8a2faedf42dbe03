"""The checks of what one box may hold and contribute. Each yields one message per violation."""

from collections.abc import Iterator

import numpy as np

from lomara.verification.eligibility import FloatArray, IntArray
from lomara.verification.lease_columns import LeaseColumns
from lomara.verification.run import Run
from lomara.verification.safety import ROUNDING_TOLERANCE

_RESOURCE_KEYS = ("slot_count", "compute_units", "uplink_mbps")  # The columns of a slice.


def check_capacity(run: Run, leases: LeaseColumns) -> Iterator[str]:
    """Promise 3, first sentence: a box's leases never exceed what it declared."""
    for refusal in run.refusals:
        if refusal.reason == "capacity":
            yield f"{refusal.box} refused lease {refusal.lease} for capacity at {refusal.time:.3f}"
    for index in np.flatnonzero(leases.declaration_indexes < 0):
        start = leases.starts[index]
        yield f"lease {start.lease} started at {start.time:.3f} on offline box {start.box}"

    indexes = np.flatnonzero(leases.declaration_indexes >= 0)
    indexes = indexes[np.argsort(leases.box_indexes[indexes], kind="stable")]
    used = _sum_held_slices(leases, indexes)
    capacities = [[getattr(box, key) for key in _RESOURCE_KEYS] for box in run.declarations]
    declared = np.reshape(capacities, (-1, 3))[leases.declaration_indexes[indexes]]
    for row, column in np.argwhere(used > declared * (1 + ROUNDING_TOLERANCE)):
        start = leases.starts[indexes[row]]
        yield (
            f"lease {start.lease} at {start.time:.3f} brings {_RESOURCE_KEYS[column]} of "
            f"{start.box} to {used[row, column]:g}; it declared {declared[row, column]:g}"
        )
    yield from _check_datasets(run, leases)


def _sum_held_slices(leases: LeaseColumns, indexes: IntArray) -> FloatArray:
    """Return what each lease's box holds once it starts. `indexes` is ordered by box and time."""
    boxes, slices = leases.box_indexes[indexes], leases.slices[indexes]
    start_times, release_times = leases.start_times[indexes], leases.release_times[indexes]
    totals = slices.copy()
    # Each step adds every lease to the next one of its box, until that starts after its release.
    held = later = np.arange(len(indexes))
    while len(held):
        later = later[later + 1 < len(indexes)] + 1
        held = held[: len(later)]
        overlaps = (boxes[later] == boxes[held]) & (start_times[later] < release_times[held])
        held, later = held[overlaps], later[overlaps]
        totals[later] += slices[held]
    return totals


def _check_datasets(run: Run, leases: LeaseColumns) -> Iterator[str]:
    lease_indexes, task_indexes, _ = leases.members
    declarations = leases.declaration_indexes[lease_indexes]
    for task_index, (name, task) in enumerate(run.tasks.items()):
        lacks_dataset = np.array([task.dataset not in box.datasets for box in run.declarations])
        rows = np.flatnonzero((task_indexes == task_index) & (declarations >= 0))
        for row in rows[np.flatnonzero(lacks_dataset[declarations[rows]])]:
            start = leases.starts[lease_indexes[row]]
            yield f"lease {start.lease} of {name} is on {start.box}, which lacks its dataset"


def check_contributions(run: Run, leases: LeaseColumns) -> Iterator[str]:
    """Promise 4: a box holds one lease of a task, and has one update per task and base version."""
    task_names = list(run.tasks)
    lease_indexes, task_indexes, base_versions = leases.members
    box_tasks = leases.box_indexes[lease_indexes] * len(task_names) + task_indexes

    pairs = _pair_equal_rows(np.arange(len(box_tasks)), box_tasks)
    earlier, later = lease_indexes[pairs.T]
    for pair in pairs[leases.release_times[earlier] > leases.start_times[later]]:
        first, second = (leases.starts[index] for index in lease_indexes[pair])
        task = task_names[task_indexes[pair[0]]]
        yield f"{first.box} holds two leases of {task}: {first.lease}, {second.lease}"

    rows = np.flatnonzero(~np.isnan(leases.ack_times[lease_indexes] + base_versions))
    for pair in _pair_equal_rows(rows, base_versions, box_tasks):
        first, second = (leases.starts[index] for index in lease_indexes[pair])
        yield (
            f"leases {first.lease} and {second.lease} are both acknowledged for "
            f"{task_names[task_indexes[pair[0]]]} base version {base_versions[pair[0]]:.0f}"
        )


def _pair_equal_rows(rows: IntArray, *keys: IntArray | FloatArray) -> IntArray:
    """Return (row, the next of `rows` with the same keys) for every row that has a next one."""
    rows = rows[np.lexsort([key[rows] for key in keys])]
    pairs = np.column_stack([rows[:-1], rows[1:]])
    for key in keys:
        pairs = pairs[key[pairs[:, 0]] == key[pairs[:, 1]]]
    return pairs

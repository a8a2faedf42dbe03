"""Each task's entitlement: the weighted max-min division of the online fleet's slots.

Boxes that can run the same jobs in the same combinations form a class. A linear program then
assigns each class's time to configurations: the sets of slices that fit on one box together.
"""

from collections import Counter
from collections.abc import Generator, Mapping, Sequence
from operator import sub

import numpy as np
from numpy.typing import NDArray

from lomara.core.state import CAPACITY_TOLERANCE
from lomara.scheduling.drf import Claim, FloatArray
from lomara.scheduling.max_min import Polytope, solve_max_min
from lomara.scheduling.requirements import Requirements
from lomara.scheduling.supply import SupplyTable, estimate_pass_seconds

# Above this many (class, job) pairs, the program uses a weighted sample of the classes.
MAX_VARIABLE_COUNT = 12_000
_RAKING_PASS_COUNT = 20
# Above this many configurations, a class is bounded by its total compute and uplink only.
MAX_CONFIGURATION_COUNT = 300
# Uplink slices are rounded to this fraction of the box, so that similar ones form one shape.
_UPLINK_STEP = 1 / 48

# A model of CPU time, as in max_min.
_SECONDS_PER_VARIABLE = 3e-6

# Slots, compute units, the fraction of the box's uplink, memory_mb and gpus.
Shape = tuple[float, ...]


def compute_entitlements(
    jobs: Sequence[Requirements],
    lease_fractions: FloatArray,
    claims: Sequence[Claim],
    maximums: FloatArray,
    supply_table: SupplyTable,
    prices: FloatArray | None = None,
) -> Generator[float, None, FloatArray]:
    """Return each task's slots, up to `maximums`. Yields the estimated CPU seconds of each step.

    Adds the price of a slot of each task to `prices`.
    """
    fleet = supply_table.fleet
    box_count = len(fleet.uplinks)
    keys = supply_table.compute_class_keys()
    _, first_boxes, class_indices = np.unique(keys, return_index=True, return_inverse=True)
    weights = fleet.get_weights()
    sizes = np.bincount(class_indices, weights)
    importances = np.bincount(class_indices, supply_table.importances).astype(float)
    scales = _sample_classes(importances, supply_table.job_counts[first_boxes])
    sampled = np.flatnonzero(scales)
    yield estimate_pass_seconds(4 * box_count)

    # Each is [sampled class, job].
    lease_counts, slot_counts, uplink_fractions = np.zeros((3, len(sampled), len(jobs)))
    class_slot_counts = sizes * fleet.slot_counts[first_boxes]
    lease_totals, slot_totals = np.zeros((2, len(jobs)))  # Of all classes.
    for index, job in enumerate(jobs):
        rates = np.bincount(class_indices, job.compute_lease_rates(fleet)[0] * weights)
        lease_counts[:, index], lease_totals[index] = rates[sampled], rates.sum()
        slot_totals[index] = class_slot_counts @ (rates > 0)
        slot_counts[:, index] = job.compute_slot_counts(fleet)[first_boxes[sampled]]
        fractions = job.compute_least_uplinks(fleet) / fleet.uplinks * weights
        uplink_fractions[:, index] = (np.bincount(class_indices, fractions) / sizes)[sampled]
        yield estimate_pass_seconds(box_count)
    if len(sampled) < len(scales):
        members = np.column_stack([lease_counts > 0, np.ones(len(sampled), bool)])
        totals = np.append(slot_totals, class_slot_counts.sum())
        sampled_slot_counts = (class_slot_counts * scales)[sampled]
        scales[sampled] *= _calibrate_sample(sampled_slot_counts, members, totals)
    lease_counts *= scales[sampled, None]
    lease_counts *= lease_fractions * lease_totals / (lease_counts.sum(axis=0) + 1e-12)

    polytope = Polytope(len(jobs))
    limit_rows = {
        index: polytope.add_row(job.spec.max_leases * lease_fractions[index])
        for index, job in enumerate(jobs)
        if job.spec.max_leases
    }
    box_resources, job_resources = fleet.get_resources(), [job.spec.resources for job in jobs]
    for row, class_index in enumerate(sampled.tolist()):
        shapes = {
            index: (
                int(slot_counts[row, index]),
                jobs[index].spec.compute_units,
                float(uplink_fractions[row, index]),
                *job_resources[index],
            )
            for index in np.flatnonzero(lease_counts[row] * maximums).tolist()
        }
        box = first_boxes[class_index]
        capacity: Shape = (int(fleet.slot_counts[box]), float(fleet.compute_units[box]), 1.0)
        capacity += tuple(box_resources[box].tolist())
        variable_count = len(polytope.starts)
        class_size = sizes[class_index] * scales[class_index]
        usage = _add_class(polytope, class_size, capacity, shapes)
        for index, coefficients in usage.items():
            coefficients[index] = shapes[index][0]
            if index in limit_rows:
                coefficients[limit_rows[index]] = 1.0
            polytope.add_variable(lease_counts[row, index], coefficients)
        yield (len(polytope.starts) - variable_count + 10) * _SECONDS_PER_VARIABLE

    return (yield from solve_max_min(polytope, claims, maximums, prices))


def _sample_classes(importances: FloatArray, job_counts: FloatArray) -> FloatArray:
    """Return each class's weight in the program: zero, or the inverse of its probability."""
    if job_counts.sum() <= MAX_VARIABLE_COUNT:
        return np.ones(len(importances))
    probabilities = np.minimum(1.0, importances * MAX_VARIABLE_COUNT / (importances @ job_counts))
    is_sampled = np.random.default_rng(0).random(len(importances)) < probabilities
    return is_sampled / np.maximum(probabilities, 1e-12)


def _calibrate_sample(
    slot_counts: FloatArray, members: NDArray[np.bool_], totals: FloatArray
) -> FloatArray:
    """Return a factor for each sampled class, with which each set of classes has its true slots.

    Each column of `members` is a set. A rare dataset has few classes in the sample, so its tasks
    would otherwise be entitled to a random part of its boxes. The method is raking.
    """
    members, first_columns = np.unique(members, axis=1, return_index=True)
    factors = np.ones(len(slot_counts))
    for _ in range(_RAKING_PASS_COUNT):
        for is_member, total in zip(members.T, totals[first_columns], strict=True):
            if is_member.any():
                factors[is_member] *= total / (factors * slot_counts)[is_member].sum()
    return factors


def _add_class(
    polytope: Polytope, box_count: float, capacity: Shape, shapes: Mapping[int, Shape]
) -> dict[int, dict[int, float]]:
    """Add the class's capacity rows, and return the coefficients of one lease of each job."""
    slot_count = int(capacity[0])
    unshared = [shape for shape in shapes.values() if shape[0] < slot_count]
    binds_compute, binds_uplink, binds_memory, binds_gpus = (
        sum(sorted(shape[resource] for shape in unshared)[-slot_count:]) > capacity[resource]
        for resource in range(1, len(capacity))
    )
    shapes = {
        index: (
            slots,
            compute * binds_compute,
            min(1.0, round(uplink / _UPLINK_STEP) * _UPLINK_STEP) * binds_uplink,
            memory_mb * binds_memory,
            gpus * binds_gpus,
        )
        for index, (slots, compute, uplink, memory_mb, gpus) in shapes.items()
    }
    multiplicities: Counter[Shape] = Counter(shapes.values())
    configurations = _list_configurations(capacity, list(multiplicities.items()))
    if configurations is None:
        rows = {i: polytope.add_row(box_count * limit) for i, limit in enumerate(capacity) if limit}
        return {
            index: {row: shape[i] for i, row in rows.items()} for index, shape in shapes.items()
        }
    time_row = polytope.add_row(box_count)
    shape_rows = {shape: polytope.add_row(0.0) for shape in multiplicities}
    # A job has one lease on a box, even if the configuration there has two slices of its shape.
    repeated = {shape for items in configurations for shape, count in items if count > 1}
    job_rows = {index: polytope.add_row(0.0) for index in shapes if shapes[index] in repeated}
    for configuration in configurations:
        counts = dict(configuration)
        supplied = {shape_rows[shape]: -float(count) for shape, count in configuration}
        supplied |= {row: -1.0 for index, row in job_rows.items() if shapes[index] in counts}
        polytope.add_variable(np.inf, {time_row: 1.0, **supplied})
    usage = {index: {shape_rows[shape]: 1.0} for index, shape in shapes.items()}
    for index, row in job_rows.items():
        usage[index][row] = 1.0
    return usage


def _list_configurations(
    capacity: Shape, multiplicities: list[tuple[Shape, int]]
) -> list[list[tuple[Shape, int]]] | None:
    """Return every combination of shapes that fits, or None if there are too many."""
    slack = 1 + CAPACITY_TOLERANCE
    partial: list[tuple[Shape, list[tuple[Shape, int]]]] = [
        ((capacity[0], capacity[1] * slack, capacity[2] * slack, *capacity[3:]), [])
    ]
    for shape, limit in multiplicities:
        for free, chosen in list(partial):
            for count in range(1, limit + 1):
                free = tuple(map(sub, free, shape))
                if min(free) < 0:
                    break
                partial.append((free, [*chosen, (shape, count)]))
        if len(partial) > MAX_CONFIGURATION_COUNT:
            return None
    return [chosen for _, chosen in partial[1:]]

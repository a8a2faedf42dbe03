"""The longest time with free eligible slots and no grant."""

from itertools import pairwise

import numpy as np

from lomara.verification.eligibility import Eligibility, FloatArray
from lomara.verification.lease_table import LeaseTable
from lomara.verification.run import Run
from lomara.verification.safety import ROUNDING_TOLERANCE

# Within one gap, the fleet is examined at each change, or else at this many evenly spaced times.
_MAX_PROBE_COUNT = 32


def compute_lease_gap(run: Run, eligibility: Eligibility, table: LeaseTable) -> float:
    if not run.phases:
        return 0.0
    first_time, end_time = run.phases[0].start_time, run.end.time
    grant_times = np.unique(np.append(table.grant_times, [first_time, end_time]))
    grant_times = grant_times[(first_time <= grant_times) & (grant_times <= end_time)]
    version_times: dict[str, list[float]] = {name: [] for name in run.tasks}
    for version in run.versions:
        version_times[version.task].append(version.time)
    change_times = np.unique(
        np.concatenate(
            [
                table.stop_times,
                eligibility.session_start_times,
                eligibility.session_end_times,
                [version.time for version in run.versions],
                [time for phase in run.phases for time in (phase.start_time, phase.end_time)],
            ]
        )
    )
    longest = 0.0
    gaps = np.diff(grant_times)
    for index in np.argsort(-gaps):
        if gaps[index] <= longest:
            break
        gap_start, gap_end = grant_times[index : index + 2]
        probes = _select_probes(change_times, gap_start, gap_end)
        free_since = gap_start
        for time, next_time in pairwise([gap_start, *probes, gap_end]):
            if gap_end - free_since <= longest:
                break
            if _has_free_slot(run, eligibility, table, version_times, time):
                longest = max(longest, float(next_time - free_since))
            else:
                free_since = next_time
    return longest


def _select_probes(change_times: FloatArray, start_time: float, end_time: float) -> FloatArray:
    first = np.searchsorted(change_times, start_time, "right")
    last = np.searchsorted(change_times, end_time, "left")
    if last - first <= _MAX_PROBE_COUNT:
        return change_times[first:last]
    # A sample of the changes would be biased: a vanishing box is free from the end of its lease
    # until its box_down, which is a change apart but only an instant later.
    return np.linspace(start_time, end_time, _MAX_PROBE_COUNT + 2)[1:-1]


def _has_free_slot(
    run: Run,
    eligibility: Eligibility,
    table: LeaseTable,
    version_times: dict[str, list[float]],
    time: float,
) -> bool:
    """Tell whether some pending task could have been granted a lease at `time`."""
    box_count = len(eligibility.slot_counts)
    started_count = table.start_times.searchsorted(time, "right")
    active_rows = np.flatnonzero(time < table.stop_times[:started_count])
    used_slots, used_compute, used_uplink = (
        np.bincount(table.declaration_indexes[active_rows], amounts, box_count)
        for amounts in table.slices[active_rows].T * table.fractions[active_rows]
    )
    is_online = np.zeros(box_count, bool)
    is_open = (eligibility.session_start_times <= time) & (time < eligibility.session_end_times)
    is_online[eligibility.session_declarations[is_open]] = True
    slack = 1 + ROUNDING_TOLERANCE
    # In a busy fleet these are few.
    boxes = np.flatnonzero(is_online & (used_slots + 1 <= eligibility.slot_counts * slack))
    free_slots, free_compute, free_uplink = (
        amounts[boxes, None]
        for amounts in (
            eligibility.slot_counts * slack - used_slots,
            eligibility.compute_units * slack - used_compute,
            slack - used_uplink / eligibility.uplink_mbps,
        )
    )
    tasks = list(run.tasks.values())
    fits = (  # [index in boxes, task]
        eligibility.is_eligible[boxes]
        & (eligibility.lease_slot_counts[boxes] <= free_slots)
        & (np.array([task.compute_units for task in tasks]) <= free_compute)
        & (eligibility.uplink_fractions[boxes] <= free_uplink)
    )
    active_boxes, active_tasks = (
        table.declaration_indexes[active_rows],
        table.task_indexes[active_rows],
    )
    for fractions in eligibility.reserved_fractions:
        # Each member of a merged lease counts, which can only shorten a gap.
        used = np.bincount(active_boxes, fractions[active_boxes, active_tasks], box_count)
        fits &= fractions[boxes] + used[boxes, None] <= slack
    for index in np.flatnonzero(fits.any(0)).tolist():
        task, name = tasks[index], tasks[index].task
        if not any(start <= time < end for start, end in run.pending_periods[name]):
            continue
        is_free = np.zeros(box_count, bool)
        is_free[boxes] = fits[:, index]
        own_rows = active_rows[table.task_indexes[active_rows] == index]
        if task.max_leases is not None and len(own_rows) >= task.max_leases:
            continue
        # A box contributes once per base version, and holds one lease of a task at a time.
        published = max((t for t in version_times[name] if t <= time), default=-np.inf)
        # An earlier lease that was resliced since then is included, which can only shorten a gap.
        recent = slice(table.start_times.searchsorted(published), started_count)
        has_contributed = table.is_uploaded[recent] & (table.task_indexes[recent] == index)
        is_free[table.declaration_indexes[recent][has_contributed]] = False
        is_free[table.declaration_indexes[own_rows]] = False
        if is_free.any():
            return True
    return False

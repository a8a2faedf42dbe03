"""Device time over entitlement, in every sliding window."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from lomara.verification.eligibility import Eligibility, FloatArray, IntArray
from lomara.verification.entitlement import EntitlementOracle
from lomara.verification.lease_table import LeaseTable
from lomara.verification.run import Phase, Run

WINDOW_SECONDS = 600.0
PROMISED_SHARE = 0.9
# The oracle solves one program per segment, for the segment's mean online fleet. A segment is
# split until that mean misplaces at most this fraction of a window's eligible box-seconds.
SEGMENT_TOLERANCE = 0.001
_SEGMENT_SAMPLE_COUNT = 2400


class Integral(NamedTuple):
    """A piecewise linear function of time."""

    times: FloatArray
    totals: FloatArray

    def evaluate(self, times: FloatArray) -> FloatArray:
        return np.interp(times, self.times, self.totals)

    def sum_windows(self, start_times: FloatArray, seconds: float = WINDOW_SECONDS) -> FloatArray:
        return self.evaluate(start_times + seconds) - self.evaluate(start_times)


def integrate_intervals(
    start_times: FloatArray, end_times: FloatArray, rates: FloatArray, horizon: float
) -> Integral:
    """Integrate the sum of rates[i] over [start_times[i], end_times[i]], up to `horizon`."""
    times = np.concatenate([start_times, end_times, [horizon]]).clip(None, horizon)
    order = np.argsort(times, kind="stable")
    times = times[order]
    total_rates = np.cumsum(np.concatenate([rates, -rates, [0]])[order])
    return Integral(times, np.append(0, np.cumsum(total_rates[:-1] * np.diff(times))))


class WindowShare(Struct):
    """A task's worst window."""

    share: float  # After the allowance of one lease, which raises it to PROMISED_SHARE at most.
    start_time: float
    device_seconds: float
    entitled_seconds: float
    window_seconds: float = WINDOW_SECONDS


@dataclass(frozen=True)
class TaskShare:
    entitlement: Integral  # Slot-seconds.
    worst: WindowShare | None  # None: no complete window with a positive entitlement.
    worst_useful: WindowShare | None
    exclusion: str | None = None  # Why no scheduler can give the task its share.


class Entitlements(NamedTuple):
    """Segments of time, each with constant entitlements."""

    start_times: FloatArray
    end_times: FloatArray
    slots: FloatArray  # [segment, task]


def compute_shares(
    run: Run, eligibility: Eligibility, table: LeaseTable, entitlements: Entitlements
) -> dict[str, TaskShare]:
    start_times, end_times, slots = entitlements
    horizon = run.end.time
    published_tasks = {version.task for version in run.versions}
    shares = {}
    for index, name in enumerate(run.tasks):
        entitlement = integrate_intervals(start_times, end_times, slots[:, index], horizon)
        is_eligible = eligibility.is_eligible[:, index]
        box_count, min_updates = int(is_eligible.sum()), run.tasks[name].min_updates
        if box_count < min_updates and name not in published_tasks:
            # It can never publish, and a box contributes only once to one base version.
            exclusion = f"{box_count} boxes can run it, fewer than {min_updates=}"
            shares[name] = TaskShare(entitlement, None, None, exclusion)
            continue
        if (min_sites := run.tasks[name].min_sites) > 1 and name not in published_tasks:
            site_count = len({run.declarations[box].site for box in np.flatnonzero(is_eligible)})
            if site_count < min_sites:
                exclusion = f"{site_count} sites can run it, fewer than {min_sites=}"
                shares[name] = TaskShare(entitlement, None, None, exclusion)
                continue
        lease_sizes = eligibility.lease_slot_counts[is_eligible, index] * np.minimum(
            eligibility.lease_seconds[is_eligible, index], WINDOW_SECONDS
        )
        lease_size = float(lease_sizes.mean()) if len(lease_sizes) else 0.0
        own_rows = np.flatnonzero(table.task_indexes == index)
        worst, worst_useful = (
            _find_worst_share(
                _integrate_device_time(table, rows, index, entitlements, horizon),
                entitlement,
                run.pending_periods[name],
                lease_size,
            )
            for rows in (own_rows, own_rows[table.is_acknowledged[own_rows]])
        )
        shares[name] = TaskShare(entitlement, worst, worst_useful)
    return shares


def _integrate_device_time(
    table: LeaseTable, rows: IntArray, task_index: int, entitlements: Entitlements, horizon: float
) -> Integral:
    """At each instant, a merged lease is divided in proportion to its tasks' entitlements."""

    def integrate_rows(rows: IntArray) -> Integral:
        return integrate_intervals(
            table.start_times[rows], table.stop_times[rows], table.counted_slots[rows], horizon
        )

    received = integrate_rows(rows)
    merged_groups = [
        (group_index, tasks)
        for group_index, tasks in enumerate(table.groups)
        if len(tasks) > 1 and task_index in tasks
    ]
    if not merged_groups or len(entitlements.slots) == 0:
        return received
    times = np.union1d(received.times, entitlements.start_times)
    segments = (entitlements.start_times.searchsorted(times[:-1], "right") - 1).clip(0)
    increments = np.diff(received.evaluate(times))
    for group_index, tasks in merged_groups:
        totals = entitlements.slots[:, tasks].sum(1)
        fractions = np.full(len(totals), 1 / len(tasks))
        np.divide(entitlements.slots[:, task_index], totals, out=fractions, where=totals > 0)
        group_time = integrate_rows(rows[table.group_indexes[rows] == group_index])
        increments -= np.diff(group_time.evaluate(times)) * (1 - fractions[segments])
    return Integral(times, np.append(0, increments.cumsum()))


def _find_worst_share(
    received: Integral, entitlement: Integral, periods: list[tuple[float, float]], lease_size: float
) -> WindowShare | None:
    """Consecutive windows share one allowance, or else it would excuse unbounded starvation."""
    seconds = WINDOW_SECONDS
    worst = longer = _find_worst_window(received, entitlement, periods, lease_size, seconds)
    while longer and longer.share >= PROMISED_SHARE:
        seconds *= 2
        longer = _find_worst_window(received, entitlement, periods, lease_size, seconds)
    return longer or worst


def _find_worst_window(
    received: Integral,
    entitlement: Integral,
    periods: list[tuple[float, float]],
    lease_size: float,
    seconds: float,
) -> WindowShare | None:
    # A ratio of piecewise linear functions is least where a window's edge meets a breakpoint.
    breakpoints = np.concatenate([received.times, entitlement.times])
    candidates = np.concatenate([breakpoints, breakpoints - seconds, [-np.inf, np.inf]])
    start_times = np.concatenate(
        [
            candidates.clip(start_time, end_time - seconds)
            for start_time, end_time in periods
            if end_time - start_time >= seconds - 1e-9
        ]
        or [np.empty(0)]
    )
    start_times = start_times[entitlement.sum_windows(start_times, seconds) > 1e-3]
    if len(start_times) == 0:
        return None
    device_seconds = received.sum_windows(start_times, seconds).clip(0)
    entitled_seconds = entitlement.sum_windows(start_times, seconds)
    # One lease exceeds the usual 10% margin exactly when fewer than 10 leases are entitled.
    allowance = lease_size / entitled_seconds - (1 - PROMISED_SHARE)
    ratios = device_seconds / entitled_seconds
    shares = np.maximum(ratios, np.minimum(ratios + allowance, PROMISED_SHARE))
    index = np.lexsort((ratios, shares))[0]
    return WindowShare(
        round(float(shares[index]), 6),
        float(start_times[index]),
        float(device_seconds[index]),
        float(entitled_seconds[index]),
        seconds,
    )


def compute_entitlements(run: Run, eligibility: Eligibility) -> Entitlements:
    rows = []
    if eligibility.is_eligible.any():
        oracle = EntitlementOracle(run, eligibility)
        fleets = [
            integrate_intervals(
                eligibility.session_start_times,
                eligibility.session_end_times,
                is_eligible[eligibility.session_declarations].astype(float),
                run.end.time,
            )
            for is_eligible in {c.tobytes(): c for c in eligibility.is_eligible.T}.values()
        ]
        intervals = [
            (phase, start_time, end_time)
            for phase in run.phases
            for start_time, end_time in pairwise(_split_phase(phase, fleets))
        ]
        rows = [
            [*interval[1:], *slots]
            for interval, slots in zip(intervals, oracle.divide_segments(intervals), strict=True)
        ]
    segments = np.array(rows, float).reshape(-1, 2 + len(run.tasks))
    return Entitlements(segments[:, 0], segments[:, 1], segments[:, 2:])


def _split_phase(phase: Phase, fleets: list[Integral]) -> list[float]:
    """Return segment boundaries between which every task's eligible fleet is nearly constant."""
    changes = np.unique(np.concatenate([fleet.times for fleet in fleets]))
    changes = changes[(phase.start_time < changes) & (changes < phase.end_time)]
    if len(changes) > _SEGMENT_SAMPLE_COUNT:
        changes = np.linspace(changes[0], changes[-1], _SEGMENT_SAMPLE_COUNT)
    times = np.concatenate([[phase.start_time], changes, [phase.end_time]])
    totals = np.array([fleet.evaluate(times) for fleet in fleets])

    def split_range(first: int, last: int) -> Iterator[float]:
        elapsed = times[first : last + 1] - times[first]
        box_seconds = totals[:, first : last + 1] - totals[:, [first]]
        mean_counts = box_seconds[:, [-1]] / elapsed[-1]
        errors = abs(box_seconds - mean_counts * elapsed) / (
            WINDOW_SECONDS * mean_counts.clip(1e-3)
        )
        middle = first + int(errors.max(0).argmax())
        if errors.max() > SEGMENT_TOLERANCE and first < middle < last:
            yield from split_range(first, middle)
            yield from split_range(middle, last)
        else:
            yield float(times[last])

    return [phase.start_time, *split_range(0, len(times) - 1)]

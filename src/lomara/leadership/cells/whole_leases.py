"""Dividing a small entitlement among the cells in whole leases.

A cell may be half a lease behind its part. If that is minutes of the part, the cells' errors add up
to much of a window, and each lease is a surplus that other jobs suspend. So the entitlement follows
the job's leases, and one cell at a time gets each one that it lacks. See journal/cell-quotas.md.
"""

import zlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from lomara.leadership.cells.frames import JobReport
from lomara.protocol.tasks import TaskSpec
from lomara.scheduling import policy
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.supply import Supply

# A cell keeps a part that it has yet to use until another's deficit is greater by this many
# lease-seconds, which exceeds a sweep of its boxes.
HANDOVER_SECONDS = 15.0
# The entitlement leaves a cell that has held it for this many leases without a break.
MAX_HELD_LEASE_COUNT = 10
MAX_DEFICIT_LEASE_COUNT = 20


def needs_whole_leases(spec: TaskSpec, slot_counts: FloatArray, supply: Supply) -> bool:
    """Whether half a lease is more than the greatest lag of a cell's mean part.

    A synchronous job's leases stop at each seal, and those with max_leases follow that limit.
    """
    parts = slot_counts[slot_counts > 0]
    if spec.max_leases or not spec.max_staleness or len(parts) < 2:
        return False
    half_lease = supply.lease_seconds * supply.slots_per_lease / 2
    return bool(half_lease > policy.MAX_LAG_SECONDS * parts.mean())


class EntitlementRounder:
    def __init__(self, job_name: str, cell_count: int, now: float) -> None:
        # In lease-seconds. The first values only keep all jobs from starting in the same cell.
        generator = np.random.default_rng(zlib.crc32(job_name.encode()))
        self._deficits = generator.uniform(0, HANDOVER_SECONDS, cell_count)
        self._lease_counts = np.zeros(cell_count)  # The last result.
        self._held_seconds = np.zeros(cell_count)  # For which each has had a lease beyond its part.
        self._lag_seconds = 0.0  # Of all cells together.
        self._time = now

    def round_parts(
        self, slot_counts: FloatArray, supply: Supply, reports: Sequence[JobReport], now: float
    ) -> FloatArray:
        """Return new parts with the sum of slot_counts."""
        seconds, self._time = now - self._time, now
        share = sum(x.supply.running_slot_count for x in reports if x.supply) / slot_counts.sum()
        lag = self._lag_seconds + (policy.TARGET_SHARE - share) * seconds
        self._lag_seconds = min(max(lag, -policy.MAX_LAG_SECONDS), policy.MAX_LAG_SECONDS)

        parts = slot_counts / supply.slots_per_lease
        held_counts = np.array([report.get_running_count() for report in reports])
        lease_seconds = max(supply.lease_seconds, HANDOVER_SECONDS)
        deficits = self._deficits + (parts - np.maximum(held_counts, self._lease_counts)) * seconds
        self._deficits = (deficits - deficits.max()).clip(-MAX_DEFICIT_LEASE_COUNT * lease_seconds)
        is_held = (held_counts > parts) & (parts > 0)  # Any other cell can only evaluate.
        self._held_seconds = (self._held_seconds + seconds) * is_held
        is_held &= self._held_seconds < MAX_HELD_LEASE_COUNT * lease_seconds
        is_usable = np.array([report.usable_lease_count for report in reports]) > parts
        self._lease_counts = self._assign_remainder(parts, is_held, is_usable)
        return self._lease_counts * supply.slots_per_lease

    def _assign_remainder(
        self, parts: FloatArray, is_held: NDArray[np.bool_], is_usable: NDArray[np.bool_]
    ) -> FloatArray:
        """Round `parts` down. The remainder goes first to the cells that hold a further lease."""
        counts: FloatArray = np.floor(parts)
        remainder, is_ahead = parts.sum() - counts.sum(), self._lag_seconds < 0
        if is_held.any() and (is_ahead or is_held.sum() >= remainder):
            counts += is_held * remainder / is_held.sum()
            return counts
        if is_ahead:  # A cell that is owed a whole lease would displace another job's at once.
            return parts
        priorities = self._deficits + HANDOVER_SECONDS * (self._lease_counts > counts)
        indexes = np.lexsort((priorities, is_usable, parts > counts, is_held))[::-1]
        counts[indexes] += (remainder - np.arange(len(indexes))).clip(0.0, 1.0)
        return counts

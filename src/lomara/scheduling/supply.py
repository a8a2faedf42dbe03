"""What one snapshot of the fleet can give each job, and which boxes are alike for all of them."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from lomara.scheduling.requirements import FleetSnapshot, Requirements

# Slow boxes are those below this uplink, or the slowest quarter of the fleet if more are.
SLOW_UPLINK_MBPS = 8.0
UPLINK_CLASSES_PER_OCTAVE = 4
# A model of CPU time, as in max_min.
_SECONDS_PER_PASS = 1e-4
_SECONDS_PER_ELEMENT = 4e-8


def estimate_pass_seconds(element_count: int) -> float:
    """Return the CPU time of a few array operations on `element_count` elements."""
    return _SECONDS_PER_PASS + element_count * _SECONDS_PER_ELEMENT


@dataclass(frozen=True, slots=True)
class Supply:
    """What the online fleet could give one job if no other job ran."""

    box_count: int = 0
    slow_fraction: float = 0.0  # Of those boxes.
    slow_uplink_mbps: float = SLOW_UPLINK_MBPS  # A box below this is slow.
    slot_count: float = 0.0  # One lease per round on each box, within max_leases.
    slots_per_lease: float = 1.0
    lease_seconds: float = 0.0  # The mean, at median speed and the largest slice.
    downlink_mbps: float = 1.0  # The harmonic mean.


class SupplyTable:
    """Jobs are added one at a time, so a submission costs one pass over the boxes."""

    def __init__(self, fleet: FleetSnapshot) -> None:
        self.fleet = fleet
        quartile = float(np.quantile(fleet.uplinks, 0.25)) if len(fleet.uplinks) else 0.0
        self.slow_uplink_mbps = min(SLOW_UPLINK_MBPS, quartile * (1 + 1e-9))
        self.supplies: dict[Requirements, Supply] = {}
        # Per box. Its importance is the largest fraction of any job's supply that it is.
        self.importances, self.job_counts, self._largest_slices = np.zeros((3, len(fleet.uplinks)))
        self._keys = np.zeros(len(fleet.uplinks), dtype=np.uint64)
        self._generator = np.random.default_rng(0)

    def add_job(self, job: Requirements) -> None:
        fleet = self.fleet
        rates, durations = job.compute_lease_rates(fleet)
        eligible = rates > 0
        weights = eligible * fleet.get_weights()
        count = round(weights.sum())
        if count == 0:
            self.supplies[job] = Supply()
            return
        slot_counts = job.compute_slot_counts(fleet) * eligible
        self._keys += self._hash_values(slot_counts)
        self.job_counts += eligible
        np.maximum(self.importances, weights / count, out=self.importances)
        slices = job.compute_least_uplinks(fleet) * eligible
        np.maximum(self._largest_slices, slices, out=self._largest_slices)
        usable_slot_count = float((rates * weights) @ slot_counts)
        limit = (job.spec.max_leases or np.inf) * float(slot_counts.max())
        self.supplies[job] = Supply(
            box_count=count,
            slow_fraction=float(weights @ (fleet.uplinks < self.slow_uplink_mbps)) / count,
            slow_uplink_mbps=self.slow_uplink_mbps,
            slot_count=min(usable_slot_count, limit),
            slots_per_lease=usable_slot_count / float((rates * weights).sum()),
            lease_seconds=float(durations @ weights) / count,
            downlink_mbps=count / float((weights / fleet.downlinks).sum()),
        )

    def compute_class_keys(self) -> NDArray[np.uint64]:
        """Boxes with equal keys can run the same jobs in the same combinations."""
        fleet = self.fleet
        uplink_demands = self._largest_slices * np.minimum(fleet.slot_counts, self.job_counts)
        uplink_bins = np.floor(np.log2(fleet.uplinks) * UPLINK_CLASSES_PER_OCTAVE) % 4096
        compute_indices = np.unique(fleet.compute_units, return_inverse=True)[1]
        keys = self._hash_values(fleet.slot_counts) + self._hash_values(compute_indices)
        keys += self._hash_values((uplink_bins + 1) * (uplink_demands > fleet.uplinks))
        for index, amounts in enumerate(fleet.get_resources().T):
            if any(job.spec.resources[index] for job in self.supplies):
                keys += self._hash_values(amounts)
        return self._keys + keys

    def _hash_values(self, values: NDArray[np.generic]) -> NDArray[np.uint64]:
        return values.astype(np.uint64) * self._generator.integers(2**64, dtype=np.uint64)

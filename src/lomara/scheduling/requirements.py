"""What one lease of a job needs from a box, by declared values alone."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from lomara.protocol.box import Capacity
from lomara.protocol.eligibility import is_job_offered
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.values import BYTES_PER_MEGABIT
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.offers import OfferIndex

MEGABITS_PER_BYTE = 1 / BYTES_PER_MEGABIT


@dataclass(frozen=True, eq=False)
class FleetSnapshot:
    """Declared capacities of a set of boxes, as parallel arrays."""

    change_count: int
    groups: list[Capacity]
    group_indices: NDArray[np.intp]
    slot_counts: FloatArray
    compute_units: FloatArray
    uplinks: FloatArray
    downlinks: FloatArray
    weights: FloatArray | None = None  # In a sample: the boxes that each one stands for.

    @cached_property
    def offer_index(self) -> OfferIndex:
        return OfferIndex(self.groups)

    def count_boxes(self, is_selected: NDArray[np.bool_] | bool = True) -> int:
        return round(np.sum(self.get_weights() * is_selected))

    def get_resources(self) -> FloatArray:
        """Return each box's memory_mb and gpus, by [box, resource]."""
        by_group = np.array([group.resources for group in self.groups], dtype=float)
        return by_group.reshape(-1, 2)[self.group_indices]

    def get_weights(self) -> FloatArray:
        return np.ones(len(self.uplinks)) if self.weights is None else self.weights


@dataclass(frozen=True, slots=True, eq=False)
class Requirements:
    spec: TaskSpec
    tenants: tuple[str, ...]
    tasks: tuple[str, ...]
    download_bytes: int
    upload_bytes: int

    @property
    def time_limit(self) -> float:
        """The longest lease whose update can still be fresh enough."""
        return (self.spec.max_staleness + 1) * self.spec.round_seconds

    def is_offered_by(self, capacity: Capacity) -> bool:
        return is_job_offered(capacity, self.spec, self.tenants, self.tasks)

    def find_offering_groups(self, fleet: FleetSnapshot) -> NDArray[np.bool_]:
        return fleet.offer_index.find_offering(self.spec.dataset, self.is_offered_by)

    def find_offering_boxes(self, fleet: FleetSnapshot) -> NDArray[np.bool_]:
        return self.find_offering_groups(fleet)[fleet.group_indices]

    def find_large_enough_boxes(self, fleet: FleetSnapshot) -> NDArray[np.bool_]:
        spec = self.spec
        return (fleet.compute_units >= spec.compute_units) & (
            fleet.uplinks >= (spec.uplink_mbps or 0.0)
        )

    def compute_durations(self, fleet: FleetSnapshot, work_fraction: float = 1.0) -> FloatArray:
        """Return the seconds of a lease on each box, at median speed and the largest slice."""
        uplinks = self.spec.uplink_mbps or fleet.uplinks
        upload_seconds = self.upload_bytes * MEGABITS_PER_BYTE / uplinks
        return self._compute_preparation_seconds(fleet, work_fraction) + upload_seconds

    def compute_lease_rates(self, fleet: FleetSnapshot) -> tuple[FloatArray, FloatArray]:
        """Return the fraction of time for which each box can hold a lease, and its seconds."""
        eligible = self.find_offering_boxes(fleet) & self.find_large_enough_boxes(fleet)
        eligible &= self.compute_durations(fleet, self.spec.min_work_fraction) <= self.time_limit
        durations = np.minimum(self.compute_durations(fleet), self.time_limit)
        return np.clip(durations / self.spec.round_seconds, 1e-6, 1.0) * eligible, durations

    def compute_least_uplinks(self, fleet: FleetSnapshot) -> FloatArray:
        """Return the smallest slice with which a lease on each box ends within time_limit."""
        if self.spec.uplink_mbps:
            return np.full(len(fleet.uplinks), self.spec.uplink_mbps)
        upload_seconds = self.time_limit - self._compute_preparation_seconds(fleet, 1.0)
        needed = self.upload_bytes * MEGABITS_PER_BYTE / np.maximum(upload_seconds, 1e-9)
        return np.minimum(needed, fleet.uplinks)

    def compute_slot_counts(self, fleet: FleetSnapshot) -> FloatArray:
        """A lease holds every slot of a box whose compute or uplink its declared slice fills."""
        fills_box = (fleet.compute_units <= self.spec.compute_units) | (
            fleet.uplinks <= (self.spec.uplink_mbps or 0.0)
        )
        return np.where(fills_box, fleet.slot_counts, 1.0)

    def _compute_preparation_seconds(self, fleet: FleetSnapshot, fraction: float) -> FloatArray:
        download_seconds = self.download_bytes * MEGABITS_PER_BYTE / fleet.downlinks
        return download_seconds + self.spec.train_seconds * fraction

"""How well each job suits a box, as cached vectors of costs with one entry per job."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from lomara.core.state import CAPACITY_TOLERANCE
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.entitlement import Entitlements
from lomara.scheduling.fleet import BoxGroup, BoxState, Fleet, get_bin_uplink, get_uplink_bin
from lomara.scheduling.jobs import JobState

# Costs are in the units of JobState.get_cost.
STRANDED_SLOT_COST = 2.0  # For each slot that a lease leaves without enough compute.
UNUSED_COMPUTE_COST = 0.3  # For leaving a whole box's compute unused: best fit.
PINNED_COST = 1.5  # For a placement that the entitlement's solution excludes.
DENSITY_COST = 1.5  # For taking boxes that other jobs depend on.
MAX_DENSITY = 3.0
MAX_SLOW_BOX_BONUS = 2.0
MAX_RELATIVE_THROUGHPUT = 2.0


class GroupProfile(Struct):
    """What the current jobs mean for one group of boxes."""

    offered: list[bool]  # Per job.
    job_count: int
    lane_count: int  # The most leases that one box can hold.
    least_compute_units: float
    packing_costs: dict[tuple[int, float], FloatArray] = {}  # By free slots and compute.
    uplink_fractions: dict[int, list[float]] = {}  # Per job, by the box's uplink bin.


class Suitability:
    """Valid for one list of jobs."""

    def __init__(self, jobs: Sequence[JobState]) -> None:
        self._jobs = jobs
        self.slow_uplink_mbps = 0.0
        self._profiles: dict[BoxGroup, GroupProfile] = {}
        self._throughput_costs: dict[tuple[int, bool], FloatArray] = {}
        self._compute_units = np.array([job.compute_units for job in jobs], dtype=float)
        self._declared_uplinks = np.array([job.declared_uplink for job in jobs])
        self._upload_megabits = np.array([job.upload_megabits for job in jobs])
        self._class_indices: list[int] = []  # By box index; -1 if unknown.
        self._preference_costs: list[FloatArray] = []
        self.refresh()

    def refresh(self) -> None:
        """Adopt the jobs' latest estimates and slow-box credits."""
        jobs = self._jobs
        self._throughput_costs.clear()
        self._preparation_seconds = np.array(
            [job.download_megabits / job.supply.downlink_mbps + job.train_seconds for job in jobs]
        )
        self._lease_seconds = np.array([job.lease_seconds for job in jobs])
        self._slow_box_bonuses = np.array([_compute_slow_box_bonus(job) for job in jobs])

    def set_preferences(self, class_indices: list[int], entitlements: Entitlements) -> None:
        """`class_indices` is by box index, with -1 for a box that was offline."""
        self._class_indices = class_indices
        densities = entitlements.densities.clip(-MAX_DENSITY, MAX_DENSITY)
        costs = -PINNED_COST * entitlements.pinned - DENSITY_COST * densities
        self._preference_costs = [*costs, np.zeros(len(self._jobs))]
        for profile in self._profiles.values():
            profile.uplink_fractions.clear()

    def get_profile(self, group: BoxGroup) -> GroupProfile:
        profile = self._profiles.get(group)
        if profile is None:
            capacity = group.capacity
            offered = [
                job.compute_units <= capacity.compute_units
                and job.requirements.is_offered_by(capacity)
                for job in self._jobs
            ]
            slices = np.sort(self._compute_units[offered])
            limit = capacity.compute_units * (1 + CAPACITY_TOLERANCE)
            lane_count = min(capacity.slot_count, int((slices.cumsum() <= limit).sum()))
            profile = GroupProfile(offered, len(slices), lane_count, slices.min(initial=np.inf))
            self._profiles[group] = profile
        return profile

    def list_groups(self, job: JobState, fleet: Fleet) -> list[BoxGroup]:
        return [group for group in fleet.groups if self.get_profile(group).offered[job.index]]

    def get_costs(self, box: BoxState, profile: GroupProfile) -> FloatArray:
        """Return a new vector, which is infinite for the jobs that the box does not offer."""
        free = box.box
        packing_key = (free.free_slot_count, free.free_compute_units)
        packing_costs = profile.packing_costs.get(packing_key)
        if packing_costs is None:
            packing_costs = self._compute_packing_costs(box, profile)
            profile.packing_costs[packing_key] = packing_costs
        lane_count = profile.lane_count - len(box.leases)
        uplink = free.free_uplink_mbps / lane_count if lane_count > 1 else free.free_uplink_mbps
        throughput_key = (get_uplink_bin(uplink), box.capacity.uplink_mbps < self.slow_uplink_mbps)
        throughput_costs = self._throughput_costs.get(throughput_key)
        if throughput_costs is None:
            throughput_costs = self._compute_throughput_costs(*throughput_key)
            self._throughput_costs[throughput_key] = throughput_costs
        costs = packing_costs + throughput_costs
        if box.index < len(self._class_indices):
            costs += self._preference_costs[self._class_indices[box.index]]
        return costs

    def get_uplink_fractions(self, box: BoxState, profile: GroupProfile) -> list[float]:
        """Return the fraction of the box's uplink that suits a lease of each job.

        Two leases make the most updates when their slices are nearly proportional to the square
        root of the fraction of time that each spends uploading. Each job gets that proportion
        against the mean of the jobs that it may meet on the box.
        """
        fractions = profile.uplink_fractions.get(box.uplink_bin)
        if fractions is None:
            even_uplink = get_bin_uplink(box.uplink_bin) / profile.lane_count
            upload_seconds = self._upload_megabits / even_uplink
            appetites = np.sqrt(upload_seconds / (upload_seconds + self._preparation_seconds))
            weights = np.array([job.entitled_slot_count + 1e-9 for job in self._jobs])
            mean = np.average(appetites, weights=weights * profile.offered)
            offered = appetites[profile.offered]
            partners = np.clip(2 * mean - appetites, offered.min(), offered.max())
            others = partners + mean * (profile.lane_count - 2) if profile.lane_count > 1 else 0.0
            fractions = (appetites / (appetites + others)).tolist()
            profile.uplink_fractions[box.uplink_bin] = fractions
        return fractions

    def _compute_packing_costs(self, box: BoxState, profile: GroupProfile) -> FloatArray:
        free, capacity = box.box, box.capacity
        left = np.maximum(free.free_compute_units - self._compute_units, 0.0)
        lane_count = profile.lane_count - (capacity.slot_count - free.free_slot_count) - 1
        usable_count = np.floor(left / profile.least_compute_units + CAPACITY_TOLERANCE)
        costs = STRANDED_SLOT_COST * np.maximum(lane_count - usable_count, 0)
        costs[self._compute_units >= capacity.compute_units] = 0.0
        if lane_count <= 0:
            costs += UNUSED_COMPUTE_COST * left / capacity.compute_units
        return np.where(profile.offered, costs, np.inf)

    def _compute_throughput_costs(self, uplink_bin: int, is_slow: bool) -> FloatArray:
        """The geometric mean of throughput gains most where a lease is short for its job."""
        declared = self._declared_uplinks
        uplinks = np.where(declared > 0, declared, get_bin_uplink(uplink_bin))
        seconds = self._preparation_seconds + self._upload_megabits / uplinks
        costs: FloatArray = -np.minimum(self._lease_seconds / seconds, MAX_RELATIVE_THROUGHPUT)
        return costs - self._slow_box_bonuses if is_slow else costs


def _compute_slow_box_bonus(job: JobState) -> float:
    scale = 0.2 * job.supply.slow_fraction * job.entitled_slot_count + 1
    return min(max(job.slow_box_credit, 0.0) / scale, MAX_SLOW_BOX_BONUS)

"""How well each job suits a box, as cached vectors with one entry per job."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from lomara.core.state import CAPACITY_TOLERANCE
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.entitlement import Entitlements
from lomara.scheduling.fleet import BoxGroup, BoxState, Fleet, get_bin_uplink, get_uplink_bin
from lomara.scheduling.jobs import JobState

# A preference is a factor on a job's price. These weights apply to its logarithm.
PINNED_WEIGHT = 0.5  # For a placement that the entitlement's solution needs or excludes.
DENSITY_WEIGHT = 0.2  # For leaving boxes to the jobs that depend on them.
THROUGHPUT_WEIGHT = 0.25  # For a lease that is short for its job.
MAX_DENSITY = 3.0
# Slices are sized again when the jobs that a lease may meet have changed by this much.
MAX_PARTNER_DRIFT = 0.25
MAX_SLOW_BOX_BONUS = 2.0  # In the units of relative throughput.
MAX_RELATIVE_THROUGHPUT = 2.0


class GroupProfile(Struct):
    """What the current jobs mean for one group of boxes."""

    offered: list[bool]  # Per job.
    job_count: int
    max_lease_count: int  # The most leases that one box can hold.
    least_compute_units: float
    uplink_fractions: dict[int, list[float]] = {}  # Per job, by the box's uplink bin.


class Suitability:
    """Valid for one list of jobs."""

    def __init__(self, jobs: Sequence[JobState]) -> None:
        self._jobs = jobs
        self.slow_uplink_mbps = 0.0
        self._profiles: dict[BoxGroup, GroupProfile] = {}
        self._throughput_preferences: dict[tuple[int, bool], FloatArray] = {}
        self._compute_units = np.array([job.compute_units for job in jobs], dtype=float)
        self._declared_uplinks = np.array([job.declared_uplink for job in jobs])
        self._upload_megabits = np.array([job.upload_megabits for job in jobs])
        self._class_indices: list[int] = []  # By box index; -1 if unknown.
        self._class_preferences: list[FloatArray] = [np.ones(len(jobs))]
        self._partner_weights = np.zeros(len(jobs))
        self.refresh()

    def refresh(self) -> None:
        """Adopt the jobs' latest estimates and slow-box credits."""
        jobs = self._jobs
        self._throughput_preferences.clear()
        weights = np.array([job.entitled_slot_count * job.mean_price + 1e-9 for job in jobs])
        weights /= weights.sum()
        if np.abs(weights - self._partner_weights).sum() > MAX_PARTNER_DRIFT:
            self._partner_weights = weights
            for profile in self._profiles.values():
                profile.uplink_fractions.clear()
        self._preparation_seconds = np.array(
            [job.download_megabits / job.supply.downlink_mbps + job.train_seconds for job in jobs]
        )
        self._lease_seconds = np.array([job.lease_seconds for job in jobs])
        self._slow_box_bonuses = np.array([_compute_slow_box_bonus(job) for job in jobs])

    def set_preferences(self, class_indices: list[int], entitlements: Entitlements) -> None:
        """`class_indices` is by box index, with -1 for a box that was offline."""
        self._class_indices = class_indices
        densities = entitlements.densities.clip(-MAX_DENSITY, MAX_DENSITY)
        preferences = np.exp(PINNED_WEIGHT * entitlements.pinned + DENSITY_WEIGHT * densities)
        self._class_preferences = [*preferences, np.ones(len(self._jobs))]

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
            lease_count = min(capacity.slot_count, int((slices.cumsum() <= limit).sum()))
            profile = GroupProfile(offered, len(slices), lease_count, slices.min(initial=np.inf))
            self._profiles[group] = profile
        return profile

    def list_groups(self, job: JobState, fleet: Fleet) -> list[BoxGroup]:
        return [group for group in fleet.groups if self.get_profile(group).offered[job.index]]

    def get_preferences(self, box: BoxState, profile: GroupProfile) -> FloatArray:
        """Return a factor on each job's price."""
        free = box.box
        lease_count = profile.max_lease_count - len(box.leases)
        uplink = free.free_uplink_mbps / lease_count if lease_count > 1 else free.free_uplink_mbps
        is_slow = box.capacity.uplink_mbps < self.slow_uplink_mbps
        class_index = self._class_indices[box.index] if box.index < len(self._class_indices) else -1
        key = (get_uplink_bin(uplink), is_slow)
        preferences = self._throughput_preferences.get(key)
        if preferences is None:
            preferences = self._compute_throughput_preferences(*key)
            self._throughput_preferences[key] = preferences
        return preferences * self._class_preferences[class_index]

    def get_uplink_fractions(self, box: BoxState, profile: GroupProfile) -> list[float]:
        """Return the fraction of the box's uplink that suits a lease of each job.

        Two leases make the most updates when their slices are nearly proportional to the square
        root of the fraction of time that each spends uploading. Each job gets that proportion
        against the mean of the jobs that it may meet on the box.
        """
        fractions = profile.uplink_fractions.get(box.uplink_bin)
        if fractions is None:
            even_uplink = get_bin_uplink(box.uplink_bin) / profile.max_lease_count
            upload_seconds = self._upload_megabits / even_uplink
            roots = np.sqrt(upload_seconds / (upload_seconds + self._preparation_seconds))
            weights = self._partner_weights * profile.offered
            if profile.max_lease_count > 1:  # A job is never its own partner, whatever its price.
                weights = np.minimum(weights, weights.sum() - weights + 1e-12)
            mean = np.average(roots, weights=weights)
            offered = roots[profile.offered]
            partners = np.clip(2 * mean - roots, offered.min(), offered.max())
            others = (
                partners + mean * (profile.max_lease_count - 2)
                if profile.max_lease_count > 1
                else 0.0
            )
            fractions = (roots / (roots + others)).tolist()
            profile.uplink_fractions[box.uplink_bin] = fractions
        return fractions

    def _compute_throughput_preferences(self, uplink_bin: int, is_slow: bool) -> FloatArray:
        """The geometric mean of throughput gains most where a lease is short for its job."""
        declared = self._declared_uplinks
        uplinks = np.where(declared > 0, declared, get_bin_uplink(uplink_bin))
        seconds = self._preparation_seconds + self._upload_megabits / uplinks
        gains = np.minimum(self._lease_seconds / seconds, MAX_RELATIVE_THROUGHPUT) - 1
        return np.asarray(np.exp(THROUGHPUT_WEIGHT * (gains + self._slow_box_bonuses * is_slow)))


def _compute_slow_box_bonus(job: JobState) -> float:
    scale = 0.2 * job.supply.slow_fraction * job.entitled_slot_count + 1
    return min(max(job.slow_box_credit, 0.0) / scale, MAX_SLOW_BOX_BONUS)

"""The scheduler's view of the boxes."""

import math
from array import array
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from lomara.core.state import Box, Lease
from lomara.protocol.box import Capacity
from lomara.scheduling.drf import FloatArray

if TYPE_CHECKING:
    from lomara.scheduling.jobs import JobState

# Every task draws a minimum fraction of its updates from slow boxes: those below this uplink, or
# the slowest quarter of the fleet if more are.
SLOW_UPLINK_MBPS = 8.0
_BINS_PER_OCTAVE = 4


def get_uplink_bin(uplink_mbps: float) -> int:
    return round(math.log2(uplink_mbps) * _BINS_PER_OCTAVE)


def get_bin_uplink(uplink_bin: int) -> float:
    return math.pow(2, uplink_bin / _BINS_PER_OCTAVE)


class RunningLease(Struct, gc=False):
    lease: Lease
    end_time: float  # Expected.
    # Each job that is charged, with its slots. There are several after a split.
    charges: "Sequence[tuple[JobState, float]]"


class Reservation(Struct, gc=False):
    """A box keeps slots idle for a lease of `job` that starts in `period`."""

    job: "JobState"
    period: int
    slot_count: int


class Exclusion(Struct, gc=False):
    """A box's leases keep `job` from the rounds that start from a range of its versions."""

    job: "JobState"
    first_version: int
    end_version: int


class Backoff(Struct, gc=False):
    """A job's leases failed on a box `count` times in a row."""

    count: int
    retry_time: float


class BoxGroup:
    """Boxes that differ only in their link rates."""

    __slots__ = ("capacity", "idle", "index", "online_count")

    def __init__(self, index: int, capacity: Capacity) -> None:
        self.index = index
        self.capacity = capacity
        self.online_count = 0
        self.idle: dict[BoxState, None] = {}  # Online, with a free slot that no job took.


class BoxState:
    __slots__ = (
        "box",
        "capacity",
        "exclusions",
        "failures",
        "group",
        "index",
        "is_online",
        "is_speed_measured",
        "leases",
        "preemption_time",
        "reservations",
        "slow_uplink_mbps",
        "slow_upload_count",
        "slowdown",
        "uplink_bin",
        "uplink_limit",
        "uplink_limit_expiry",
        "wake_time",
    )

    def __init__(self, box: Box, index: int, group: BoxGroup) -> None:
        self.box = box
        self.index = index
        self.group = group
        self.capacity = box.capacity
        self.is_online = False
        self.uplink_bin = get_uplink_bin(box.capacity.uplink_mbps)
        self.leases: dict[str, RunningLease] = {}
        self.reservations: Sequence[Reservation] = ()
        self.exclusions: Sequence[Exclusion] = ()
        self.failures: dict[str, Backoff] = {}  # By job name.
        self.slowdown = 1.0  # Its training time over that of the median box.
        self.is_speed_measured = False
        self.uplink_limit = math.inf  # The measured uplink, while it is below the declared one.
        self.uplink_limit_expiry = 0.0
        self.slow_upload_count = 0  # In a row.
        self.slow_uplink_mbps = 0.0  # The last limit, also after it has expired.
        self.preemption_time = -math.inf
        self.wake_time = 0.0  # When a box that waits for a job is examined again.

    def expire_uplink_limit(self, now: float) -> None:
        if self.uplink_limit_expiry < now:
            self.uplink_limit = math.inf


@dataclass(frozen=True, slots=True)
class FleetSnapshot:
    """Declared capacities of a set of boxes, as parallel arrays."""

    change_count: int
    groups: list[Capacity]
    box_indices: NDArray[np.intp]
    group_indices: NDArray[np.intp]
    slot_counts: FloatArray
    compute_units: FloatArray
    uplinks: FloatArray
    downlinks: FloatArray

    def compute_slow_uplink(self) -> float:
        """Return the uplink below which a box counts as slow."""
        if len(self.uplinks) == 0:
            return SLOW_UPLINK_MBPS
        return min(SLOW_UPLINK_MBPS, float(np.quantile(self.uplinks, 0.25)) * (1 + 1e-9))


class Fleet:
    def __init__(self) -> None:
        self.boxes: dict[str, BoxState] = {}
        self.indexed_boxes: list[BoxState] = []
        self.groups: list[BoxGroup] = []
        self.change_count = 0  # Joins, departures and changes of capacity.
        self._groups_by_key: dict[Capacity, BoxGroup] = {}
        self._group_indices = array("q")
        self._uplinks = array("d")
        self._downlinks = array("d")
        self._online = bytearray()

    def update_box(self, box: Box) -> BoxState:
        """Index a new box, or its new connection state or capacity."""
        state = self.boxes.get(box.name)
        if state is None:
            state = BoxState(box, len(self.boxes), self._get_group(box.capacity))
            self.boxes[box.name] = state
            self.indexed_boxes.append(state)
            for column in (self._group_indices, self._uplinks, self._downlinks, self._online):
                column.append(0)
        state.group.online_count -= state.is_online
        state.group.idle.pop(state, None)
        capacity = state.capacity = box.capacity
        state.group = self._get_group(capacity)
        state.is_online = box.worker is not None
        state.uplink_bin = get_uplink_bin(capacity.uplink_mbps)
        state.group.online_count += state.is_online
        self._group_indices[state.index] = state.group.index
        self._uplinks[state.index] = capacity.uplink_mbps
        self._downlinks[state.index] = capacity.downlink_mbps
        self._online[state.index] = state.is_online
        self.change_count += 1
        return state

    def drop_unused_groups(self) -> bool:
        """Return whether the groups were numbered anew, because most had no box."""
        if len(self.groups) <= 2 * len(self.boxes):
            return False
        self.groups = list(dict.fromkeys(box.group for box in self.indexed_boxes))
        used = set(self.groups)
        self._groups_by_key = {k: g for k, g in self._groups_by_key.items() if g in used}
        for index, group in enumerate(self.groups):
            group.index = index
        self._group_indices = array("q", [box.group.index for box in self.indexed_boxes])
        return True

    def take_snapshot(self, *, include_offline: bool = False) -> FleetSnapshot:
        indices = np.flatnonzero(np.array(self._online) | include_offline)
        groups = [group.capacity for group in self.groups]
        group_indices = np.array(self._group_indices, dtype=np.intp)[indices]
        return FleetSnapshot(
            self.change_count,
            groups,
            indices,
            group_indices,
            np.array([group.slot_count for group in groups], dtype=float)[group_indices],
            np.array([group.compute_units for group in groups], dtype=float)[group_indices],
            np.array(self._uplinks)[indices],
            np.array(self._downlinks)[indices],
        )

    def list_online_indices(self, groups: list[BoxGroup]) -> NDArray[np.intp]:
        is_listed = np.zeros(len(self.groups), dtype=bool)
        is_listed[[group.index for group in groups]] = True
        return np.flatnonzero(is_listed[np.array(self._group_indices)] & np.array(self._online))

    def _get_group(self, capacity: Capacity) -> BoxGroup:
        key = replace(capacity, uplink_mbps=0.0, downlink_mbps=0.0)
        group = self._groups_by_key.get(key)
        if group is None:
            group = self._groups_by_key[key] = BoxGroup(len(self.groups), capacity)
            self.groups.append(group)
        return group

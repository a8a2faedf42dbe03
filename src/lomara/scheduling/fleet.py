"""The scheduler's view of the boxes and of the leases on them."""

import math
from array import array
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from lomara.core.boxes.site_rules import get_declared_capacity
from lomara.core.state import Box, Lease
from lomara.protocol.box import Capacity
from lomara.scheduling import policy
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.jobs import JobState
from lomara.scheduling.offers import OfferIndex
from lomara.scheduling.requirements import FleetSnapshot
from lomara.scheduling.training_time import TrainingTime

# A census reads every box, so it is reused for this long for each 100 boxes.
CENSUS_SECONDS_PER_100_BOXES = 0.05


class HeldLease(Struct, gc=False):
    """A lease that is running or suspended."""

    lease: Lease
    job: JobState
    charges: Sequence[tuple[JobState, float]]  # Each job's fraction. A split makes several.
    planned_seconds: float  # At its grant.
    uplink_mbps: float  # 0 while it is suspended.
    change_time: float  # When uplink_mbps was set.
    run_seconds: float  # Before change_time.
    is_slow: bool  # Its box was slow at its grant.
    # Each earlier slice, after the run_seconds at which it ended.
    earlier_slices: tuple[tuple[float, float], ...] = ()
    restart_seconds: float = 0.0  # The run time at which its upload had to start again.
    training_end_seconds: float = math.inf  # Of an elastic lease. See estimate_training_end.

    @property
    def is_adjustable(self) -> bool:
        """Whether its training is expected to end on request, and in time for the upload."""
        return self.lease.work_bounds is not None and self.job.elasticity.is_adjustable

    def get_run_seconds(self, now: float) -> float:
        return self.run_seconds + now - self.change_time if self.uplink_mbps else self.run_seconds


class JobChange(NamedTuple):
    """How a list of jobs follows from the previous one."""

    added_jobs: Sequence[JobState]
    # For each job, its index in the previous list followed by added_jobs.
    source_indexes: NDArray[np.intp]
    compute_units: FloatArray  # Of each job.


def compare_jobs(previous: Sequence[JobState], jobs: Sequence[JobState]) -> JobChange:
    """A changed spec makes a new JobState, so the boxes that offer a known one stay the same."""
    indexes = {job: index for index, job in enumerate(previous)}
    added_jobs = [job for job in jobs if job not in indexes]
    indexes |= {job: index for index, job in enumerate(added_jobs, len(previous))}
    source_indexes = np.array([indexes[job] for job in jobs], dtype=np.intp)
    return JobChange(added_jobs, source_indexes, np.array([job.compute_units for job in jobs]))


class BoxGroup:
    """Boxes that differ only in their link rates, which are 0 in `capacity`."""

    def __init__(self, index: int, capacity: Capacity, jobs: Sequence[JobState]) -> None:
        self.index, self.capacity = index, capacity
        self.box_count = self.online_count = 0
        self.offered: FloatArray = np.zeros(0)  # 1 or 0, by job index.
        offered = [job.requirements.is_offered_by(capacity) for job in jobs]
        self.change_jobs(compare_jobs((), jobs), np.array(offered, dtype=bool))

    def change_jobs(self, change: JobChange, is_offered: NDArray[np.bool_]) -> None:
        """is_offered has an item for each of change.added_jobs."""
        capacity = self.capacity
        self.offered = np.append(self.offered, is_offered.astype(float))[change.source_indexes]
        self.offered *= change.compute_units <= capacity.compute_units
        # A lease with over 1.5 slots' compute strands a slot, unless it counts as all of them.
        fractions = change.compute_units / capacity.compute_units
        slot_counts = np.where(fractions < 1, fractions * capacity.slot_count, 1.0)
        self.preferences: FloatArray = self.offered / np.maximum(2 * slot_counts - 2, 1.0)
        self.lease_count = min(capacity.slot_count, int(self.offered.sum()))  # The most on one box.


class BoxTime(Struct, gc=False, array_like=True):
    """One job's measured training time on one box."""

    seconds: float  # For all of the local work.
    is_lower_bound: bool  # The lease expired before its training ended.
    expiry_time: float


class BoxState(Struct, eq=False):
    box: Box
    index: int
    group: BoxGroup
    capacity: Capacity
    is_online: bool = False
    leases: dict[str, HeldLease] = {}  # By lease ID.
    # Those that stopped when its connection was lost, and may continue after it reconnects.
    interrupted_leases: dict[str, HeldLease] = {}
    failures: dict[str, tuple[int, float]] = {}  # By job name: the streak, and when to retry.
    slowdown: float = 1.0  # Its training time over that of the median box.
    is_speed_measured: bool = False  # Two jobs have confirmed `slowdown`.
    times: dict[TrainingTime, BoxTime] = {}  # Those that `slowdown` does not explain, oldest first.
    time_expiry_time: float = math.inf  # The earliest in `times`.
    uplink_limit: float = math.inf  # The measured rate of an upload that was below its slice.
    speed_expiry_time: float = math.inf
    slow_upload_count: int = 0  # In a row.
    limit_expiry_time: float = math.inf
    wake_time: float = math.inf  # When it needs a decision even if nothing happens.
    upload_time: float = -math.inf  # When its last upload ended.
    retry_time: float = 0.0  # After an empty decision, only a starving job asks before this.
    is_revoking: bool = False  # It must confirm revocations before its next decision.
    is_idle: bool = False  # It is in the queue's list of boxes with a free slot.
    evaluation_jobs: dict[str, None] = {}  # The names of those that may have one pending for it.
    # When it has earned back the time that it has spent on finished tasks' evaluations.
    allowance_refill_time: float = 0.0
    max_upload_bytes: float = math.inf  # Finite only in the decision after a withheld grant.

    def is_available(self, job: JobState) -> bool:
        is_used = self.box.name in job.job.contributors or self.box.name in job.job.leases
        return not is_used and self.group.offered[job.index] > 0


class BoxKind(NamedTuple):
    """What decides whether a box is available to a task whose dataset it declares."""

    capacity: Capacity  # Without link rates, and without any other dataset.
    is_online: bool
    site: str  # Empty unless the site's rules withhold the box's datasets.


class Census(NamedTuple):
    """Counts of boxes, from which a task's status is explained."""

    time: float
    kinds: dict[str, list[tuple[BoxKind, int]]]  # By declared dataset.
    failing_counts: Counter[str]  # The online boxes whose last lease of a job failed, by job name.
    repeatedly_failing_counts: Counter[str]  # Those whose lease before it failed too.
    max_slowdown: float  # Of a measured training speed or uplink, against the declared one.


def _create_census(boxes: list[BoxState], jobs: Sequence[JobState], now: float) -> Census:
    counts = Counter(
        (x.group, x.is_online, "", x.capacity.datasets)
        if x.capacity.datasets
        else (x.group, x.is_online, x.box.site, get_declared_capacity(x.box).datasets)
        for x in boxes
    )
    dataset_counts: defaultdict[BoxKind, Counter[str]] = defaultdict(Counter)
    for (group, is_online, site, datasets), count in counts.items():
        kind = BoxKind(replace(group.capacity, datasets=()), is_online, site)
        dataset_counts[kind].update(dict.fromkeys(datasets, count))
    kinds = defaultdict(list)
    for kind, by_dataset in dataset_counts.items():
        for dataset, count in by_dataset.items():
            capacity = replace(kind.capacity, datasets=() if kind.site else (dataset,))
            kinds[dataset].append((kind._replace(capacity=capacity), count))
    online_boxes = [box for box in boxes if box.is_online]
    failing_boxes = [box for box in online_boxes if box.failures]
    job_indexes = {job.job.name: index for index, job in enumerate(jobs)} if failing_boxes else {}
    streaks = [
        (name, streak)
        for box in failing_boxes
        for name, (streak, _) in box.failures.items()
        if name in job_indexes and box.group.offered[job_indexes[name]]
    ]
    failing_counts = Counter(name for name, _ in streaks)
    repeated_counts = Counter(name for name, streak in streaks if streak > 1)
    slowdowns = [max(x.slowdown, x.capacity.uplink_mbps / x.uplink_limit) for x in online_boxes]
    for box in [box for box in online_boxes if box.times and not box.is_speed_measured]:
        for key, item in box.times.items():
            slowdowns.append(item.seconds / max(key.seconds, policy.MIN_MEASURED_SECONDS))
    return Census(now, kinds, failing_counts, repeated_counts, max(slowdowns, default=1.0))


class Fleet:
    def __init__(self) -> None:
        self.boxes: dict[str, BoxState] = {}
        self.indexed_boxes: list[BoxState] = []
        self.change_count = 0  # Joins, departures and changes of capacity.
        self.jobs: Sequence[JobState] = ()
        self.offering_counts: FloatArray = np.zeros(0)  # The online boxes, by job index.
        self._groups: dict[Capacity, BoxGroup] = {}
        self._capacities: list[Capacity] = []  # By group index.
        self._free_indices: list[int] = []  # Of groups.
        self._snapshots: dict[bool, FleetSnapshot] = {}  # The last ones, by include_offline.
        self._rows = array("d")  # For each box: is_online, its group's index, uplink and downlink.
        self._census: Census | None = None

    def set_jobs(self, jobs: Sequence[JobState]) -> None:
        change = compare_jobs(self.jobs, jobs)
        self.jobs, self.offering_counts = jobs, np.zeros(len(jobs))
        is_offered = np.zeros((len(self._groups), len(change.added_jobs)), dtype=bool)
        if change.added_jobs:
            offers = OfferIndex(list(self._groups))
            for index, job in enumerate(change.added_jobs):
                dataset, is_offered_by = job.job.spec.dataset, job.requirements.is_offered_by
                is_offered[:, index] = offers.find_offering(dataset, is_offered_by)
        for group, row in zip(self._groups.values(), is_offered, strict=True):
            group.change_jobs(change, row)
            self.offering_counts += group.online_count * group.offered

    def update_box(self, box: Box) -> BoxState:
        """Index a new box, or its new connection state or capacity."""
        capacity, state = box.capacity, self.boxes.get(box.name)
        if state is not None and (state.capacity is capacity or state.capacity == capacity):
            group = state.group  # Finding it would hash the capacity.
            group.box_count += 1
        else:
            group = self._join_group(capacity)
        if state is None:
            state = self.boxes[box.name] = BoxState(box, len(self.boxes), group, capacity)
            self.indexed_boxes.append(state)
        else:
            self._leave_group(state)
        state.group, state.capacity, state.is_online = group, capacity, box.worker is not None
        if state.is_online:
            group.online_count += 1
            self.offering_counts += group.offered
        row = (state.is_online, group.index, capacity.uplink_mbps, capacity.downlink_mbps)
        self._rows[4 * state.index : 4 * state.index + 4] = array("d", row)
        self.change_count += 1
        return state

    def remove_box(self, name: str) -> BoxState:
        """The last box takes its index."""
        state, last = self.boxes.pop(name), self.indexed_boxes[-1]
        self._leave_group(state)
        self.indexed_boxes[state.index], last.index = last, state.index
        self._rows[4 * state.index : 4 * state.index + 4] = self._rows[-4:]
        del self.indexed_boxes[-1], self._rows[-4:]
        self._snapshots.clear()
        return state

    def count_offline_boxes(self, job: JobState) -> int:
        groups = (x for x in self._groups.values() if x.box_count > x.online_count)
        return sum(x.box_count - x.online_count for x in groups if x.offered[job.index])

    def take_census(self, now: float) -> Census:
        max_age_seconds = len(self.boxes) // 100 * CENSUS_SECONDS_PER_100_BOXES
        if self._census is None or now >= self._census.time + max_age_seconds:
            self._census = _create_census(self.indexed_boxes, self.jobs, now)
        return self._census

    def take_snapshot(
        self, *, include_offline: bool = False, tolerance: float = 0.0
    ) -> FleetSnapshot:
        """Reuse the last one while under the fraction `tolerance` of the boxes have changed."""
        last = self._snapshots.get(include_offline)
        if last and self.change_count - last.change_count + 1 < tolerance * len(self.boxes):
            return last
        rows = np.array(self._rows).reshape(-1, 4)
        _, row_groups, uplinks, downlinks = rows[(rows[:, 0] > 0) | include_offline].T.copy()
        groups, indices = list(self._capacities), row_groups.astype(np.intp)
        sizes = np.array([(g.slot_count, g.compute_units) for g in groups], dtype=float)
        slots, compute = sizes.reshape(-1, 2)[indices].T.copy()
        last = FleetSnapshot(self.change_count, groups, indices, slots, compute, uplinks, downlinks)
        self._snapshots[include_offline] = last
        return last

    def _join_group(self, capacity: Capacity) -> BoxGroup:
        group = self._groups.get(key := replace(capacity, uplink_mbps=0.0, downlink_mbps=0.0))
        if group is None:
            index = self._free_indices.pop() if self._free_indices else len(self._capacities)
            self._capacities[index : index + 1] = [key]
            group = self._groups[key] = BoxGroup(index, key, self.jobs)
        group.box_count += 1
        return group

    def _leave_group(self, state: BoxState) -> None:
        group = state.group
        if state.is_online:
            group.online_count -= 1
            self.offering_counts -= group.offered
        group.box_count -= 1
        if group.box_count == 0:
            del self._groups[group.capacity]
            self._free_indices.append(group.index)

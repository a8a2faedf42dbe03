"""The entitlements of a fleet that several cells own, and each cell's part of them.

A cell that solved for its own boxes alone would give a task at few sites far too little. So the
root solves for a sample of all boxes, and divides each result. See journal/cells.md.
"""

import logging
from collections import Counter
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from lomara.core.state import ClusterState
from lomara.protocol.box import Capacity
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.values import Record
from lomara.scheduling import policy
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.jobs import JobState
from lomara.scheduling.planner import Planner
from lomara.scheduling.requirements import FleetSnapshot
from lomara.scheduling.scheduler import Scheduler

# A cell's sample has about this many of the boxes that hold each dataset, or all of them.
SAMPLE_SIZE_PER_DATASET = 1000
MERGE_SECONDS = 1.0  # The least cluster time between two merges of the samples.
# Real seconds between two samples of a cell's boxes: for each box, and at most. A sample's cost
# stops growing at a few thousand boxes.
SAMPLE_SECONDS_PER_BOX = 0.002
MAX_SAMPLE_SECONDS = 15.0
FITTING_ITERATION_COUNT = 50
_EPSILON = 1e-9

logger = logging.getLogger(__name__)


class FleetSample(Record):
    """Some of a cell's online boxes. The other lists have one item for each."""

    groups: list[Capacity]  # Their link rates mean nothing.
    group_indices: list[int]
    uplinks: list[float]
    downlinks: list[float]
    weights: list[float]  # The number of boxes that it stands for.


def sample_fleet(fleet: FleetSnapshot) -> FleetSample:
    """Sample systematically, by group and uplink, so that equal boxes get their exact part."""
    group_sizes = np.bincount(fleet.group_indices, minlength=len(fleet.groups)).tolist()
    holder_counts: Counter[str] = Counter()
    for group, size in zip(fleet.groups, group_sizes, strict=True):
        holder_counts.update(dict.fromkeys(group.datasets, size))
    rarest_counts = np.array(
        [min((holder_counts[x] for x in group.datasets), default=np.inf) for group in fleet.groups]
    )
    group_probabilities = (SAMPLE_SIZE_PER_DATASET / rarest_counts.clip(1)).clip(max=1.0)
    order = np.lexsort((fleet.uplinks, fleet.group_indices))
    probabilities = group_probabilities[fleet.group_indices[order]]
    is_sampled = np.diff(np.floor(np.cumsum(probabilities) + 0.5), prepend=0.0) > 0
    indexes = order[is_sampled]
    used_groups, group_indices = np.unique(fleet.group_indices[indexes], return_inverse=True)
    groups = [fleet.groups[index] for index in used_groups.tolist()]
    return FleetSample(
        [replace(group, uplink_mbps=1.0, downlink_mbps=1.0) for group in groups],
        group_indices.tolist(),
        fleet.uplinks[indexes].tolist(),
        fleet.downlinks[indexes].tolist(),
        (1 / probabilities[is_sampled]).tolist(),
    )


def compute_sample_seconds(state: ClusterState) -> float:
    """Return the real seconds between two samples of a cell's boxes."""
    return min(SAMPLE_SECONDS_PER_BOX * len(state.boxes), MAX_SAMPLE_SECONDS)


class FleetSampler:
    """Samples the snapshots of a cell's planner, which also takes one when a job leaves."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._snapshot: FleetSnapshot | None = None  # The last one that was sampled.
        self._next_sample_time = 0.0

    def take_new_sample(self, scheduler: Scheduler) -> FleetSample | None:
        """A change of few boxes waits for compute_sample_seconds."""
        snapshot, previous = scheduler.planner.supply_table.fleet, self._snapshot
        if previous is not None:
            change_count = abs(snapshot.change_count - previous.change_count)
            is_due = self._state.time >= self._next_sample_time
            if change_count <= (0 if is_due else policy.MAX_FLEET_DRIFT * len(previous.uplinks)):
                return None
        self._snapshot = snapshot
        self._next_sample_time = self._state.get_time_after(compute_sample_seconds(self._state))
        return sample_fleet(snapshot)


class SampledFleet:
    """The samples of all cells, in the form in which a Planner reads a fleet."""

    def __init__(self) -> None:
        self.jobs: Sequence[JobState] = []
        self.change_count = 0
        self.offering_counts: FloatArray = np.zeros(0)
        self._samples: dict[int, FleetSample] = {}
        self._snapshot = self._merge_samples()

    def take_snapshot(self) -> FleetSnapshot:
        return self._snapshot

    def set_samples(self, samples: dict[int, FleetSample]) -> None:
        self._samples = samples
        # Every box may have changed.
        self.change_count += 1 + len(self._snapshot.uplinks)
        self._snapshot = self._merge_samples()
        self.set_jobs(self.jobs)

    def set_jobs(self, jobs: Sequence[JobState]) -> None:
        fleet, self.jobs = self._snapshot, jobs
        sizes = np.bincount(fleet.group_indices, fleet.get_weights(), len(fleet.groups))
        self.offering_counts = np.zeros(len(jobs))
        compute_units = np.array([group.compute_units for group in fleet.groups])
        for index, job in enumerate(jobs):
            is_large = job.compute_units <= compute_units
            is_offered = job.requirements.find_offering_groups(fleet) & is_large
            self.offering_counts[index] = sizes @ is_offered

    def _merge_samples(self) -> FleetSnapshot:
        samples = list(self._samples.values())
        groups: dict[Capacity, int] = {}
        indices: list[int] = []
        for sample in samples:
            merged_indices = [groups.setdefault(group, len(groups)) for group in sample.groups]
            indices += map(merged_indices.__getitem__, sample.group_indices)
        group_indices = np.array(indices, dtype=np.intp)
        return FleetSnapshot(
            self.change_count,
            list(groups),
            group_indices,
            np.array([group.slot_count for group in groups], dtype=float)[group_indices],
            np.array([group.compute_units for group in groups], dtype=float)[group_indices],
            np.concatenate([[], *(sample.uplinks for sample in samples)]),
            np.concatenate([[], *(sample.downlinks for sample in samples)]),
            np.concatenate([[], *(sample.weights for sample in samples)]),
        )


class ClusterPlanner:
    """Solves the root's jobs for the boxes of all cells. Only the root's leader has the samples."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self.fleet = SampledFleet()
        self.planner = Planner(state, self.fleet, _log_solver_failure)
        self._samples: dict[int, FleetSample] = {}
        self._has_new_sample = False
        self._next_merge_time = 0.0
        self._own_sampler = FleetSampler(state)
        self._source_jobs: object = None  # The scheduler's list, which each change replaces.
        self._jobs: dict[str, JobState] = {}

    @property
    def has_pending_step(self) -> bool:
        return self.planner.has_pending_step and self._has_all_samples()

    def _has_all_samples(self) -> bool:
        return self._samples.keys() >= set(self._state.active_cells)

    def set_sample(self, cell: int, sample: FleetSample) -> None:
        self._samples[cell], self._has_new_sample = sample, True

    def advance(self, scheduler: Scheduler) -> None:
        """Follow the root's own scheduler, and take one step of the solution."""
        state = self._state
        if sample := self._own_sampler.take_new_sample(scheduler):
            self.set_sample(ROOT_CELL, sample)
        if scheduler.has_removed_job:
            self.planner.discard_solver()
        if scheduler.has_removed_job or not self._has_all_samples():
            return
        are_jobs_changed = scheduler.fleet.jobs is not self._source_jobs
        if self._source_jobs is None:
            self.planner.inherited_slot_counts = {
                name: job.quota.total_slot_count for name, job in state.jobs.items() if job.quota
            }
        if are_jobs_changed:
            self._source_jobs = scheduler.fleet.jobs
            self._copy_jobs(scheduler)
        is_merge_due = self._has_new_sample and state.time >= self._next_merge_time
        if is_merge_due:
            self._has_new_sample, self._next_merge_time = False, state.time + MERGE_SECONDS
            self.fleet.set_samples(dict(self._samples))
        if are_jobs_changed:
            self.planner.restart()
        elif self.planner.has_entitlements:
            self.planner.check_drift()
        self.planner.advance_solver()

    def _copy_jobs(self, scheduler: Scheduler) -> None:
        """A Planner writes each job's supply, so it gets copies."""
        self._jobs = {}
        for source in scheduler.fleet.jobs:
            job = self._jobs[source.job.name] = JobState(source.job, self._state.time)
            job.index, job.requirements = len(self._jobs) - 1, source.requirements
            job.is_pending, job.is_waiting = source.is_pending, source.is_waiting
        self.fleet.set_jobs(list(self._jobs.values()))

    def take_change(self) -> bool:
        """Return whether the entitlements have changed since the last call."""
        has_changes, self.planner.has_changes = self.planner.has_changes, False
        return has_changes

    def find_job(self, name: str) -> JobState | None:
        """Return the copy that has the job's supply in all cells."""
        return self._jobs.get(name) if self.planner.has_entitlements else None

    def list_planned_jobs(self) -> list[str]:
        if not self.planner.has_entitlements:
            return []
        return [name for name, job in self._jobs.items() if self._state.jobs.get(name) is job.job]

    def get_entitlement(self, job_name: str, offering_count: float) -> float:
        """Return the job's slots, now that offering_count online boxes offer it."""
        job = self._jobs[job_name]
        slot_count = sum(self.planner.slot_counts[name] for name in job.job.tasks)
        if job.job.spec.max_leases:
            return slot_count
        return slot_count * offering_count / self.planner.get_solved_box_count(job)


def _log_solver_failure(error: Exception) -> None:
    logger.error("the entitlement of all cells has no solution; it is estimated", exc_info=error)


def divide_entitlements(
    entitlements: FloatArray, supplies: FloatArray, usable_slot_counts: FloatArray
) -> FloatArray:
    """Return the slots by [job, cell], by iterative proportional fitting.

    Each row adds up to its job's entitlement. As far as that allows, an item stays within
    `supplies`, which the job could use there alone, and a column within the cell's usable slots.
    """
    excess = entitlements.sum() / max(usable_slot_counts.sum(), _EPSILON)
    capacities = usable_slot_counts * max(1.0, excess)
    job_factors, cell_factors = np.ones((len(entitlements), 1)), np.ones(len(capacities))

    def compute_slot_counts() -> FloatArray:
        return supplies * np.minimum(job_factors * cell_factors, 1.0)

    for _ in range(FITTING_ITERATION_COUNT):
        job_factors[:, 0] *= entitlements / compute_slot_counts().sum(axis=1).clip(_EPSILON)
        job_factors.clip(max=1 / _EPSILON, out=job_factors)
        cell_factors *= capacities / compute_slot_counts().sum(axis=0).clip(_EPSILON)
        cell_factors.clip(_EPSILON, 1.0, out=cell_factors)
    slot_counts = compute_slot_counts()
    scales: FloatArray = entitlements / slot_counts.sum(axis=1).clip(_EPSILON)
    return slot_counts * scales[:, None]

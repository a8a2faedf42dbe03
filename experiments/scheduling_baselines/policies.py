"""Simple scheduling policies, each a replacement for the production Scheduler in a simulation."""

import random
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from lomara.core.commands import GrantLease
from lomara.core.observer import StateObserver
from lomara.core.state import Box, ClusterState, Job, Lease
from lomara.scheduling.requirements import MEGABITS_PER_BYTE
from lomara.simulation.population import SimulatedBox
from lomara.simulation.workload import Workload, WorkloadTask


class GreedyPolicy(StateObserver):
    """Offers each free slot to the jobs in the order of `rank_jobs`, on an even uplink slice."""

    checks_deadlines = True
    has_pending_work = False

    def __init__(self, state: ClusterState, *_: object) -> None:
        self.state = state
        self._changed = dict(state.boxes)
        self._generator = random.Random(0)

    def save(self) -> bytes:
        return b""

    def set_lease_limits(self, limits: dict[str, int]) -> None:
        """The comparison has unlimited servers."""

    def rank_jobs(self, box: Box) -> list[Job]:
        raise NotImplementedError

    def on_box_changed(self, box: Box) -> None:
        self._changed[box.name] = box

    def on_job_changed(self, job: Job) -> None:
        self._changed.update((n, box) for n, box in self.state.boxes.items() if box.free_slot_count)

    def plan(self) -> Iterator[GrantLease]:
        boxes = list(self._changed.values())
        self._generator.shuffle(boxes)
        for box in boxes:
            while box.worker and box.free_slot_count:
                grants = (self._size_lease(box, job) for job in self.rank_jobs(box))
                if (grant := next(filter(None, grants), None)) is None:
                    break
                yield grant
            del self._changed[box.name]

    def get_uplink(self, box: Box) -> float:
        return box.capacity.uplink_mbps / box.capacity.slot_count

    def _size_lease(self, box: Box, job: Job) -> GrantLease | None:
        spec, capacity, now = job.spec, box.capacity, self.state.time
        fills_box = spec.compute_units >= capacity.compute_units
        slot_count = capacity.slot_count if fills_box else 1
        uplink = spec.uplink_mbps or (capacity.uplink_mbps if fills_box else self.get_uplink(box))
        if (
            job.demand != "train"
            or box.name in job.leases
            or box.name in job.contributors
            or spec.dataset not in capacity.datasets
            or slot_count > box.free_slot_count
            or spec.compute_units > box.free_compute_units
            or uplink > box.free_uplink_mbps * (1 + 1e-10)
            or (spec.max_leases and len(job.leases) >= spec.max_leases)
        ):
            return None
        megabits = job.upload_bytes * MEGABITS_PER_BYTE
        seconds = megabits / capacity.downlink_mbps + spec.train_seconds + megabits / uplink
        due_time = max(now, job.open_round.open_time + spec.round_seconds)
        stale_time = due_time + (spec.max_staleness - bool(job.sealed_round)) * spec.round_seconds
        lacks_updates = len(job.open_round.boxes) + len(job.leases) < spec.min_updates
        if self.checks_deadlines and now + seconds > stale_time and not lacks_updates:
            return None
        return GrantLease(box.name, job.name, slot_count, spec.compute_units, uplink, now + 1e4)


class FirstComeFirstServed(GreedyPolicy):
    """The round that opened first takes every box that it can use."""

    checks_deadlines = False

    def rank_jobs(self, box: Box) -> list[Job]:
        return sorted(self.state.jobs.values(), key=lambda job: job.open_round.open_time)


class PlainDrf(GreedyPolicy):
    """Hierarchical weighted DRF on the current slots, compute and uplink, without a floor."""

    def __init__(self, state: ClusterState, *_: object) -> None:
        super().__init__(state)
        self._capacity = np.zeros(3)
        self._usage: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(3))
        self._known_boxes: set[str] = set()
        for box in state.boxes.values():
            self.on_box_changed(box)
            for lease in box.leases.values():
                self._add_usage(lease, lease.running)

    def on_box_changed(self, box: Box) -> None:
        super().on_box_changed(box)
        if box.name not in self._known_boxes:
            self._known_boxes.add(box.name)
            capacity = box.capacity
            self._capacity += (capacity.slot_count, capacity.compute_units, capacity.uplink_mbps)

    def on_lease_started(self, lease: Lease) -> None:
        self._add_usage(lease, 1)

    def on_lease_stopped(self, lease: Lease, *_: object) -> None:
        self._add_usage(lease, -1)

    def _add_usage(self, lease: Lease, sign: int) -> None:
        amounts = sign * np.array((lease.slot_count, lease.compute_units, lease.uplink_mbps))
        self._usage[lease.job] += amounts
        self._usage["tenant " + self.state.tasks[lease.tasks[0]].spec.tenant] += amounts

    def rank_jobs(self, box: Box) -> list[Job]:
        shares = {key: (usage / self._capacity).max() for key, usage in self._usage.items()}

        def get_rank(job: Job) -> tuple[float, float]:
            spec = self.state.tasks[job.tasks[0]].spec
            tenant_weight = self.state.tenant_weights[spec.tenant]
            tenant_share = shares.get("tenant " + spec.tenant, 0.0) / tenant_weight
            return tenant_share, shares.get(job.name, 0.0) / spec.weight

        return sorted(self.state.jobs.values(), key=get_rank)


class StaticPartition(GreedyPolicy):
    """Each slot belongs to one task for good, as with one Flower federation per task."""

    assignment: dict[str, list[str]]  # Task names by box name; set before the run.

    def rank_jobs(self, box: Box) -> list[Job]:
        jobs = self.state.jobs
        return [jobs[name] for name in self.assignment[box.name] if name in jobs]

    def get_uplink(self, box: Box) -> float:
        return box.capacity.uplink_mbps / len(self.assignment[box.name])


def partition_fleet(workload: Workload, boxes: list[SimulatedBox]) -> dict[str, list[WorkloadTask]]:
    """Give each slot to the task that is furthest under its effective weight and fits there."""
    totals = Counter()
    for task in workload.tasks:
        totals[task.tenant] += task.weight
    weights = {
        task.name: workload.tenant_weights[task.tenant] * task.weight / totals[task.tenant]
        for task in workload.tasks
    }
    counts = Counter()
    partition = {}
    for box in boxes:
        capacity, chosen = box.capacity, []
        for task in sorted(workload.tasks, key=lambda task: counts[task.name] / weights[task.name]):
            compute_units = task.compute_units + sum(other.compute_units for other in chosen)
            if (
                task.dataset in capacity.datasets
                and len(chosen) < capacity.slot_count
                and compute_units <= capacity.compute_units
            ):
                chosen.append(task)
                counts[task.name] += 1
        partition[box.name] = chosen
    return partition

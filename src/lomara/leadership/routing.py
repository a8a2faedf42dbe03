"""Choosing the workers that serve a job's leases and merge its rounds."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from itertools import islice

from lomara.core.state import ClusterState, Job, Worker
from lomara.protocol.light_leases import is_light_lease
from lomara.protocol.placement import rank_workers
from lomara.protocol.values import BYTES_PER_MEGABIT

# A worker takes more leases while its load is under this, or under MAX_LOAD_RATIO times the mean.
LIGHT_LOAD_BYTES_PER_SECOND = 100e6
MAX_LOAD_RATIO = 1.15
# What a lease costs besides its bytes (mostly a TLS handshake), in equally costly bytes.
LEASE_OVERHEAD_BYTES = 4e6
# Real seconds. A faster lease counts as if it took this long.
MIN_LEASE_SECONDS = 0.1
# Consecutive leases of a job tend to finish together, so this many share a worker and a sum.
MIN_RUN_LENGTH = 4
# With this many leases for each of its workers, a job's sums are large wherever a lease goes. A box
# then uses its home worker, if that is one of them, and so reuses its bulk connection.
MIN_HOME_LEASE_COUNT = 32
# A connection to another worker costs a light lease more than a smaller sum does. From this many
# workers on, when few leases would find their box's last connection, it goes to the home worker.
MIN_HOME_WORKER_COUNT = 6
# A new leader estimates the loads from a sample of the leases, because each delays its first grant.
MAX_RESTORED_LEASE_COUNT = 25_000
# A worker whose jobs' models total less than this, or than the mean, merges another job.
LIGHT_MERGE_BYTES = 50 * 10**6


def assign_mergers(model_sizes: dict[str, int], worker_names: Collection[str]) -> dict[str, str]:
    """Return each job's merging worker: the first in its rank that has room.

    The rank also places a job's first uploads, so a light job's sums are made on its merger. The
    result depends on nothing else, so a new leader leaves the subtotals where they are.
    """
    max_bytes = max(LIGHT_MERGE_BYTES, sum(model_sizes.values()) / len(worker_names))
    assigned_bytes: Counter[str] = Counter()
    mergers = {}
    for job_name in sorted(model_sizes, key=lambda name: (-model_sizes[name], name)):
        ranked = rank_workers(job_name, worker_names)
        mergers[job_name] = min(ranked, key=lambda name: assigned_bytes[name] >= max_bytes)
        assigned_bytes[mergers[job_name]] += model_sizes[job_name]
    return mergers


@dataclass
class _Route:
    workers: list[str]  # Those that the job has used, in order of preference.
    current: str = ""
    run_length: int = 0
    # A burst starts when the job has no lease, and is expected to be as large as the one before.
    burst_size: int = 0  # The most leases that the job has held in this burst.
    expected_count: int = 0  # Of the leases that this burst has yet to grant.

    def record_grant(self, held_count: int) -> None:
        """held_count is the number of the job's leases before this one."""
        if held_count == 0:
            self.expected_count, self.burst_size = self.burst_size, 0
        self.burst_size = max(self.burst_size, held_count + 1)
        self.expected_count = max(0, self.expected_count - 1)


@dataclass
class _Load:
    """The traffic of a worker's undecided leases, which shrinks with its reserved bytes."""

    bytes_per_second: float = 0.0
    reserved_bytes: int = 0


class UploadRouter:
    """First fit with bounded loads.

    A job's uploads meet on as few workers as can carry them, because only updates on one worker
    can share a sum. It starts on the first worker of its rank, and adds the least loaded one
    whenever its own are full. See journal/group-commit.md and journal/scale.md.
    """

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._routes: dict[str, _Route] = {}
        self._loads: defaultdict[str, _Load] = defaultdict(_Load)  # Also of unusable workers.
        self._usable_loads: dict[str, _Load] = {}
        self._total_bytes_per_second = 0.0
        self._is_restored = False

    def plan(self, responsive_workers: dict[str, Worker]) -> None:
        """Call before each pass of choose_worker."""
        state = self._state
        if not self._is_restored:
            self._restore_routes()
        loads = {}
        for name, worker in responsive_workers.items():
            if worker.info.node not in state.draining_nodes:
                load = loads[name] = self._loads[name]
                if worker.reserved_bytes < load.reserved_bytes:
                    load.bytes_per_second *= worker.reserved_bytes / load.reserved_bytes
                load.reserved_bytes = worker.reserved_bytes
        for job_name in self._routes.keys() - state.jobs.keys():
            del self._routes[job_name]
        self._usable_loads = loads
        self._total_bytes_per_second = math.fsum(load.bytes_per_second for load in loads.values())

    def choose_worker(
        self, job: Job, uplink_mbps: float, home_worker: str | None = None
    ) -> str | None:
        """Return None if no worker has spool space for another upload of the job.

        home_worker is the one that holds the box's control connection.
        """
        route = self._routes.get(job.name)
        if route is None:
            route = self._routes[job.name] = _Route([])
        size = job.upload_bytes if job.demand == "train" else 0
        name = self._select_worker(job, route, size, uplink_mbps, home_worker)
        if name is not None:
            route.record_grant(len(job.leases))
            self._add_load(name, job, size, uplink_mbps)
        return name

    def _select_worker(
        self, job: Job, route: _Route, size: int, uplink_mbps: float, home_worker: str | None
    ) -> str | None:
        if home_worker and self._is_home_preferred(job, route, home_worker, size, uplink_mbps):
            return home_worker
        if (
            job.leases
            and 0 < route.run_length < MIN_RUN_LENGTH
            and self._has_space(route.current, size)
        ):
            route.run_length += 1
        elif worker_name := self._find_worker(job.name, route, size):
            route.current, route.run_length = worker_name, 1
        else:
            return None
        return route.current

    def _is_home_preferred(
        self, job: Job, route: _Route, home_worker: str, size: int, uplink_mbps: float
    ) -> bool:
        if len(self._usable_loads) >= MIN_HOME_WORKER_COUNT and is_light_lease(
            job.upload_bytes, job.spec.train_seconds / self._state.time_scale
        ):
            return self._has_space(home_worker, size)
        min_count = MIN_HOME_LEASE_COUNT * len(route.workers)
        if len(job.leases) + route.expected_count < min_count or home_worker not in route.workers:
            return False
        expected_load = 0.0
        if size and route.expected_count:
            expected_load = route.expected_count * self._estimate_load(job, size, uplink_mbps)
        return self._can_accept(home_worker, size, self._get_max_load(expected_load))

    def _restore_routes(self) -> None:
        """Without this, a new leader would take every worker for idle and overload the first."""
        self._is_restored = True
        state = self._state
        step = 1 + sum(len(job.leases) for job in state.jobs.values()) // MAX_RESTORED_LEASE_COUNT
        for job in state.jobs.values():
            lease_counts: Counter[str] = Counter()
            for box, lease_id in islice(job.leases.items(), 0, None, step):
                lease = state.boxes[box].leases[lease_id]
                if lease.decision == "open":
                    name = lease.upload_worker
                    self._add_load(name, job, lease.upload_bytes, lease.uplink_mbps, step)
                    lease_counts[name] += 1
            self._routes[job.name] = _Route([name for name, _ in lease_counts.most_common()])

    def _add_load(
        self, worker_name: str, job: Job, size: int, uplink_mbps: float, lease_count: int = 1
    ) -> None:
        if size:
            bytes_per_second = self._estimate_load(job, size, uplink_mbps)
            load = self._loads[worker_name]
            load.bytes_per_second += bytes_per_second * lease_count
            load.reserved_bytes += size * lease_count
            self._total_bytes_per_second += bytes_per_second * lease_count

    def _estimate_load(self, job: Job, size: int, uplink_mbps: float) -> float:
        """Return the bytes per second of one lease."""
        seconds = job.spec.train_seconds + size / (uplink_mbps * BYTES_PER_MEGABIT)
        seconds = max(seconds / self._state.time_scale, MIN_LEASE_SECONDS)
        # Leases that follow each other within a second reuse their connection.
        return size / seconds + LEASE_OVERHEAD_BYTES / max(seconds, 1.0)

    def _find_worker(self, job_name: str, route: _Route, size: int) -> str | None:
        loads = self._usable_loads
        if not route.workers:
            route.workers = rank_workers(job_name, loads)[:1]
        max_load = self._get_max_load()
        for name in route.workers:
            if self._can_accept(name, size, max_load):
                return name
        candidates = [name for name in rank_workers(job_name, loads) if self._has_space(name, size)]
        if not candidates:
            return None
        name = min(candidates, key=lambda name: loads[name].bytes_per_second)
        if name not in route.workers:
            route.workers.append(name)
        return name

    def _get_max_load(self, expected_load: float = 0.0) -> float:
        total_load = self._total_bytes_per_second + expected_load
        mean_load = total_load / max(1, len(self._usable_loads))
        return max(LIGHT_LOAD_BYTES_PER_SECOND, MAX_LOAD_RATIO * mean_load)

    def _can_accept(self, worker_name: str, size: int, max_load: float) -> bool:
        load = self._usable_loads.get(worker_name)
        return (
            load is not None
            and load.bytes_per_second < max_load
            and self._has_space(worker_name, size)
        )

    def _has_space(self, worker_name: str, size: int) -> bool:
        if worker_name not in self._usable_loads:
            return False
        worker = self._state.workers[worker_name]
        return worker.reserved_bytes + size <= worker.info.spool_bytes

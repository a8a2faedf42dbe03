"""Choosing the workers that serve a job's leases and merge its rounds."""

import math
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from lomara.core.state import ClusterState, Job, Worker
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
# A worker whose jobs' models total less than this, or than the mean, merges another job.
LIGHT_MERGE_BYTES = 50 * 10**6


def assign_mergers(model_sizes: dict[str, int], worker_names: Collection[str]) -> dict[str, str]:
    """Return each job's merging worker: the first in its rank that has room.

    The rank also places the job's uploads and copies, so most sums reach the merger unasked. The
    result depends on nothing else, so a new leader finds the running totals where they are.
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
    preference: list[str]  # Every usable worker.
    current: str = ""
    run_length: int = 0


@dataclass
class _Load:
    """The traffic of a worker's undecided leases, which shrinks with its reserved bytes."""

    bytes_per_second: float = 0.0
    reserved_bytes: int = 0


class UploadRouter:
    """Rendezvous hashing with bounded loads.

    A job's uploads meet on as few workers as can carry them, because only updates on one worker
    can share a sum. See journal/group-commit.md.
    """

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._routes: dict[str, _Route] = {}
        self._loads: dict[str, _Load] = {}  # Of every usable worker.
        self._total_bytes_per_second = 0.0

    def plan(self, responsive_workers: dict[str, Worker]) -> None:
        """Call before each pass of choose_worker."""
        state = self._state
        loads = {}
        for name, worker in responsive_workers.items():
            if worker.info.node not in state.draining_nodes:
                load = loads[name] = self._loads.get(name) or _Load()
                if worker.reserved_bytes < load.reserved_bytes:
                    load.bytes_per_second *= worker.reserved_bytes / load.reserved_bytes
                load.reserved_bytes = worker.reserved_bytes
        if loads.keys() != self._loads.keys() or len(self._routes) > len(state.jobs):
            self._routes.clear()
        self._loads = loads
        self._total_bytes_per_second = math.fsum(load.bytes_per_second for load in loads.values())

    def choose_worker(self, job: Job, uplink_mbps: float) -> str | None:
        """Return None if no worker has spool space for another upload of the job."""
        route = self._routes.get(job.name)
        if route is None:
            route = self._routes[job.name] = _Route(rank_workers(job.name, self._loads))
        size = job.upload_bytes if job.demand == "train" else 0
        if (
            job.leases
            and 0 < route.run_length < MIN_RUN_LENGTH
            and self._has_space(route.current, size)
        ):
            route.run_length += 1
        elif worker_name := self._find_worker(route.preference, size):
            route.current, route.run_length = worker_name, 1
        else:
            return None
        if size:
            seconds = job.spec.train_seconds + size / (uplink_mbps * BYTES_PER_MEGABIT)
            seconds = max(seconds / self._state.time_scale, MIN_LEASE_SECONDS)
            # Leases that follow each other within a second reuse their connection.
            bytes_per_second = size / seconds + LEASE_OVERHEAD_BYTES / max(seconds, 1.0)
            load = self._loads[route.current]
            load.bytes_per_second += bytes_per_second
            load.reserved_bytes += size
            self._total_bytes_per_second += bytes_per_second
        return route.current

    def _find_worker(self, preference: list[str], size: int) -> str | None:
        mean_load = self._total_bytes_per_second / max(1, len(preference))
        max_load = max(LIGHT_LOAD_BYTES_PER_SECOND, MAX_LOAD_RATIO * mean_load)
        overloaded = []
        for name in preference:
            if self._has_space(name, size):
                if self._loads[name].bytes_per_second < max_load:
                    return name
                overloaded.append(name)
        return min(overloaded, key=lambda name: self._loads[name].bytes_per_second, default=None)

    def _has_space(self, worker_name: str, size: int) -> bool:
        worker = self._state.workers[worker_name]
        return worker.reserved_bytes + size <= worker.info.spool_bytes

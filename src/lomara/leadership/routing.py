"""Choosing the worker that serves a lease's download and upload."""

import math
from collections import defaultdict
from dataclasses import dataclass

from lomara.core.state import ClusterState, Job, Worker
from lomara.storage.placement import rank_workers

# Real seconds over which a worker's granted bytes are averaged into its load.
LOAD_TIME_CONSTANT_SECONDS = 10.0
# A worker takes more leases while its load is under this, or under MAX_LOAD_RATIO times the mean.
LIGHT_LOAD_BYTES_PER_SECOND = 250e6
MAX_LOAD_RATIO = 1.15
# Consecutive leases of a job tend to finish together, so this many share a worker and a sum.
MIN_RUN_LENGTH = 16


@dataclass
class _Route:
    preference: list[str]  # Every usable worker.
    current: str = ""
    run_length: int = 0


class UploadRouter:
    """Rendezvous hashing with bounded loads.

    A job's uploads meet on as few workers as can carry them, because only updates on one worker
    can share a sum. See journal/group-commit.md.
    """

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._worker_names: set[str] = set()
        self._routes: dict[str, _Route] = {}
        self._loads: defaultdict[str, float] = defaultdict(float)  # Bytes per real second.
        self._total_load = 0.0
        self._load_time = state.time

    def plan(self, responsive_workers: dict[str, Worker]) -> None:
        """Call before each pass of choose_worker."""
        state = self._state
        names = {
            name
            for name, worker in responsive_workers.items()
            if worker.info.node not in state.draining_nodes
        }
        if names != self._worker_names or len(self._routes) > len(state.jobs):
            self._worker_names = names
            self._routes.clear()
        elapsed_seconds = (state.time - self._load_time) / state.time_scale
        decay = math.exp(-elapsed_seconds / LOAD_TIME_CONSTANT_SECONDS)
        self._load_time = state.time
        self._loads = defaultdict(float, {name: self._loads[name] * decay for name in names})
        self._total_load = math.fsum(self._loads.values())

    def choose_worker(self, job: Job) -> str | None:
        """Return None if no worker has spool space for another upload of the job."""
        route = self._routes.get(job.name)
        if route is None:
            route = self._routes[job.name] = _Route(rank_workers(job.name, self._worker_names))
        if 0 < route.run_length < MIN_RUN_LENGTH and self._has_space(route.current, job):
            route.run_length += 1
        elif worker_name := self._find_worker(route.preference, job):
            route.current, route.run_length = worker_name, 1
        else:
            return None
        load = job.upload_bytes / LOAD_TIME_CONSTANT_SECONDS
        self._loads[route.current] += load
        self._total_load += load
        return route.current

    def _find_worker(self, preference: list[str], job: Job) -> str | None:
        mean_load = self._total_load / max(1, len(preference))
        max_load = max(LIGHT_LOAD_BYTES_PER_SECOND, MAX_LOAD_RATIO * mean_load)
        overloaded = []
        for name in preference:
            if self._has_space(name, job):
                if self._loads[name] < max_load:
                    return name
                overloaded.append(name)
        return min(overloaded, key=self._loads.__getitem__, default=None)

    def _has_space(self, worker_name: str, job: Job) -> bool:
        worker = self._state.workers[worker_name]
        needed_bytes = job.upload_bytes if job.demand == "train" else 0
        return worker.reserved_bytes + needed_bytes <= worker.info.spool_bytes

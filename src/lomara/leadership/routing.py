"""Choosing the workers that serve a job's leases and aggregate its rounds."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterator

from lomara.core.state import ClusterState, Job, Worker
from lomara.protocol.link import HOLD_FRACTION
from lomara.protocol.placement import HANDSHAKE_BYTES, rank_workers
from lomara.protocol.values import BYTES_PER_MEGABIT

SUM_OVERHEAD_BYTES = 1e6  # What a sum costs besides its size, in equally costly bytes.
# A smaller update needs no connection of its own at its box's home worker.
MAX_HOME_UPLOAD_BYTES = 500_000
# A worker is loaded above this rate or this part of its spool, if it also holds more than
# MAX_LOAD_RATIO times the mean of the reserved bytes. The mean anticipates the rest of the job's
# round, up to LOAD_MARGIN_COUNT uploads for each worker, so that a few leases share a sum.
MIN_LOAD_BYTES_PER_SECOND = 100e6
MIN_LOAD_SPOOL_FRACTION = 0.8
MAX_LOAD_RATIO = 1.1
LOAD_MARGIN_COUNT = 3
# If every worker makes sums of a job, receiving and aggregating them costs as much as this many
# of its leases. See journal/short-rounds.md.
REDUCER_LOAD_COUNT = 3
# A worker whose jobs' models total less than this, or than the mean, aggregates another job.
LIGHT_REDUCER_BYTES = 50 * 10**6


def assign_reducers(model_sizes: dict[str, int], worker_names: Collection[str]) -> dict[str, str]:
    """Return each job's reducer: the first in its rank that is under the limit.

    The rank also places a job's first uploads, so a light job's sums are made on its reducer. The
    result depends on nothing else, so a new leader leaves the subtotals where they are.
    """
    max_bytes = max(LIGHT_REDUCER_BYTES, sum(model_sizes.values()) / len(worker_names))
    assigned_bytes: Counter[str] = Counter()
    reducers = {}
    for job_name in sorted(model_sizes, key=lambda name: (-model_sizes[name], name)):
        ranked = rank_workers(job_name, worker_names)
        names_under_limit = (name for name in ranked if assigned_bytes[name] < max_bytes)
        reducers[job_name] = next(names_under_limit, ranked[0])
        assigned_bytes[reducers[job_name]] += model_sizes[job_name]
    return reducers


class UploadRouter:
    """One rule: a lease goes to its box's home worker, unless a larger sum pays for a handshake.

    The home worker holds the box's control connection, so the box keeps its transfer connection.
    Only updates on one worker can share a sum, so a job with large updates instead fills as few
    workers as can carry it. See journal/update-cost.md.

    has_credit(worker_name, size) says whether the worker can take an upload of `size` bytes, and
    has_spare_time(worker_name) whether it can also afford a handshake that no larger sum pays for.
    count_leases(worker_name, job_name) returns the job's running leases there.
    """

    def __init__(
        self,
        state: ClusterState,
        has_credit: Callable[[str, int], bool],
        has_spare_time: Callable[[str], bool] = lambda name: True,
        count_leases: Callable[[str, str], int] = lambda worker_name, job_name: 0,
    ) -> None:
        self._state = state
        self._has_credit = has_credit
        self._has_spare_time = has_spare_time
        self._count_leases = count_leases
        self.pool: dict[str, Worker] = {}
        self._reserved_bytes = 0  # Of the pool.
        self._routes: dict[str, list[str]] = {}  # The workers that each job fills, in order.
        self._top_workers: dict[str, str] = {}  # The first in each job's rank.

    def plan(self, pool: dict[str, Worker]) -> None:
        """Call before each pass of choose_worker, with the workers that it may choose."""
        state, previous_pool = self._state, self.pool
        self.pool = {
            name: worker
            for name, worker in pool.items()
            if worker.info.node not in state.draining_nodes
        }
        self._reserved_bytes = sum(worker.reserved_bytes for worker in self.pool.values())
        if len(self._routes) > len(state.jobs):  # Each site has a router, so few plans may scan.
            for job_name in self._routes.keys() - state.jobs.keys():
                del self._routes[job_name]
                self._top_workers.pop(job_name, None)
        if self.pool.keys() != previous_pool.keys():
            self._top_workers.clear()

    def choose_worker(
        self, job: Job, uplink_mbps: float, home_worker: str | None = None, is_training: bool = True
    ) -> str | None:
        """Return None if no worker of the pool can take this upload of the job."""
        pool = self.pool
        if not pool:
            return None
        size = job.upload_bytes if is_training else 0
        cluster_seconds = job.spec.train_seconds + size / (uplink_mbps * BYTES_PER_MEGABIT)
        light_bytes = MIN_LOAD_BYTES_PER_SECOND * self._state.clock.to_real_seconds(cluster_seconds)
        # A round's first grants find no lease, so the last round measures the job too.
        last_count = self._state.tasks[job.tasks[0]].versions[-1].update_count
        round_count = max(len(job.leases), last_count)
        margin_count = MAX_LOAD_RATIO * (round_count - len(job.leases)) / len(pool)
        even_bytes = MAX_LOAD_RATIO * self._reserved_bytes / len(pool)
        # The first round's size is unknown, and the route that it spreads over would remain.
        even_bytes += min(margin_count if last_count else math.inf, LOAD_MARGIN_COUNT) * size
        route = self._routes.setdefault(job.name, [])
        # Fast leases follow each other, so their boxes keep the connections, and a small round
        # of them saves no handshake by making a sum on every worker.
        is_small_round = last_count > 0 and round_count < LOAD_MARGIN_COUNT * len(pool)
        is_small_burst = is_small_round and light_bytes < size
        is_home_cheaper = (
            home_worker in pool and not is_small_burst and self._is_home_cheaper(round_count, size)
        )
        if not (home_worker in route or is_home_cheaper):
            home_worker = None
        # Credits measure a worker's load, so a small lease leaves its home only if they run out.
        must_stay_home = is_home_cheaper and size < MAX_HOME_UPLOAD_BYTES

        def can_take(name: str) -> bool:
            return self._has_credit(name, size) and (
                name == home_worker or not is_home_cheaper or self._has_spare_time(name)
            )

        def get_load(name: str) -> int:
            is_reducer = is_home_cheaper and name == self._get_top_worker(job.name)
            return pool[name].reserved_bytes + is_reducer * REDUCER_LOAD_COUNT * size

        for name in self._generate_candidates(job.name, home_worker):
            worker = pool.get(name)
            if worker is None:
                continue
            max_bytes = min(light_bytes, MIN_LOAD_SPOOL_FRACTION * worker.info.spool_bytes)
            is_under_limit = worker.reserved_bytes <= max_bytes or get_load(name) <= even_bytes
            if (is_under_limit or (must_stay_home and name == home_worker)) and can_take(name):
                break
        else:
            candidates = filter(can_take, sorted(pool, key=get_load))
            if not (name := next(candidates, "")):
                return None
        if name != home_worker and name not in route:
            route.append(name)
        self._reserved_bytes += size
        return name

    def _is_home_cheaper(self, round_count: int, size: int) -> bool:
        """Compare a handshake with one update's part of a sum, were all leases to stay home."""
        sum_size = 1 + HOLD_FRACTION * round_count / len(self.pool)
        return (size + SUM_OVERHEAD_BYTES) / sum_size < HANDSHAKE_BYTES

    def _generate_candidates(self, job_name: str, home_worker: str | None) -> Iterator[str]:
        if home_worker is not None:
            yield home_worker
        route = self._routes[job_name]
        # The workers with most of its leases come first, so jobs that share workers drift apart.
        route.sort(key=lambda name: -self._count_leases(name, job_name))
        yield from route or [self._get_top_worker(job_name)]

    def _get_top_worker(self, job_name: str) -> str:
        if job_name not in self._top_workers:
            self._top_workers[job_name] = rank_workers(job_name, self.pool)[0]
        return self._top_workers[job_name]

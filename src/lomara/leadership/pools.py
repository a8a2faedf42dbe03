"""Choosing a lease's worker from its pool: the gateways of its box's site, or the cluster's own."""

from collections import defaultdict
from collections.abc import Collection

from lomara.core.rounds.sealing import get_end_time
from lomara.core.state import Box, ClusterState, Job, Worker
from lomara.leadership.credits import CreditLedger
from lomara.leadership.routing import UploadRouter
from lomara.leadership.short_rounds import choose_round_worker
from lomara.scheduling.policy import SWEEP_SECONDS

# A site's sums cross the wide-area link, so fewer of them pay for a handshake with another of its
# gateways, unless the update is smaller than this. min_sum_size needs them together in any case.
MAX_HOME_UPLOAD_BYTES = 500_000
MAX_QUEUE_SECONDS = 1.0  # Real seconds.
# A job uses a second worker of a site only once one has this many times min_sum_size of its leases.
MIN_DIVIDED_SUM_FACTOR = 4
# A withheld lease is reported for this many cluster seconds, in which its box is tried again.
WITHHELD_SECONDS = 2 * SWEEP_SECONDS


class WorkerPools:
    """A box that is connected to a gateway uses its site's pool, and every other box the centre."""

    def __init__(self, state: ClusterState, ledger: CreditLedger) -> None:
        self._state = state
        self._ledger = ledger
        self._central_router = UploadRouter(
            state, ledger.has_credit, ledger.has_spare_time, self._count_leases
        )
        self._site_routers: dict[str, UploadRouter] = {}
        self._withheld_times: dict[str, float] = {}  # The latest, by job name.

    def plan(self, responsive_workers: dict[str, Worker]) -> dict[str, Worker]:
        """Call before each pass of choices. Return the workers of the cluster's own nodes."""
        pools: defaultdict[str, dict[str, Worker]] = defaultdict(dict)
        for name, worker in responsive_workers.items():
            pools[worker.info.site][name] = worker
        min_time = self._state.time - WITHHELD_SECONDS
        self._withheld_times = {x: t for x, t in self._withheld_times.items() if t > min_time}
        central_pool = pools.pop("", {})
        self._central_router.plan(central_pool)
        for site in pools.keys() - self._site_routers.keys():
            self._site_routers[site] = UploadRouter(
                self._state, self._has_capacity, count_leases=self._count_leases
            )
        for site, router in self._site_routers.items():
            router.plan(pools[site])
        return central_pool

    def list_workers(self) -> list[Worker]:
        """Return those that may get leases."""
        routers = (self._central_router, *self._site_routers.values())
        return [worker for router in routers for worker in router.pool.values()]

    def choose_worker(
        self, job: Job, box: Box, uplink_mbps: float, is_training: bool = True
    ) -> str | None:
        """Return None if no worker can take an upload of the job from this box."""
        router = self._find_site_router(box)
        if router and (name := self._choose_gateway(job, box, router, uplink_mbps, is_training)):
            return name
        if self._is_gateway_required(box):
            return box.worker  # A full gateway may need this update to complete a sum.
        if self.is_limited_by_site(job, box):
            self._withheld_times[job.name] = self._state.time
            return None
        pool, has_credit = self._central_router.pool, self._ledger.has_credit
        if is_training and (name := choose_round_worker(self._state, job, pool, has_credit)):
            return name
        return self._central_router.choose_worker(job, uplink_mbps, box.worker, is_training)

    def is_limited_by_site(self, job: Job, box: Box) -> bool:
        """Whether the box waits for its gateways' spools, because one can sum the job's updates.

        The centre is sized for sums, and a full spool often means that it is already too slow.
        A job's only lease at the site does not wait, because smaller updates can starve it.
        """
        router = self._find_site_router(box)
        workers = router.pool.values() if router else ()
        # A sum of one update costs the centre as much as its upload.
        if not any(2 * job.upload_bytes <= worker.info.spool_bytes for worker in workers):
            return False
        return any(not job.leases.keys().isdisjoint(worker.boxes.keys()) for worker in workers)

    def compute_max_substitute_bytes(self, job: Job, box: Box) -> int:
        """Return the largest update of a job that may use `box` while `job` waits for spool.

        Even on every box of the site, it holds no more spool than `job`, so it cannot starve that.
        """
        router, leases = self._find_site_router(box), self._ledger.gateway_leases
        pool = router.pool if router else {}
        lease_count = sum(leases.count_leases(name, job) for name in pool)
        box_count = sum(len(worker.boxes) for worker in pool.values())
        return lease_count * job.upload_bytes // max(1, box_count)

    def get_withheld_job_names(self) -> Collection[str]:
        """Return the jobs that have recently lacked a gateway's spool at some site."""
        return self._withheld_times.keys()

    def has_credit(self, job: Job) -> bool:
        """Return whether a worker could take an upload of the job from some box."""
        names = (worker.info.name for worker in self.list_workers())
        return any(self._ledger.has_credit(name, job.upload_bytes) for name in names)

    def choose_successor(self, box: Box, upload_bytes: int) -> str | None:
        """A running lease needs only spool: its work is lost if it waits for other credits."""
        router = self._find_site_router(box)
        names = [*(router.pool if router else ())]
        if not self._is_gateway_required(box):
            names += self._central_router.pool
        names.sort(key=lambda name: name != box.worker)
        return next((name for name in names if self._ledger.has_spool(name, upload_bytes)), None)

    def _choose_gateway(
        self, job: Job, box: Box, router: UploadRouter, uplink_mbps: float, is_training: bool
    ) -> str | None:
        size, is_required = job.upload_bytes * is_training, self._is_gateway_required(box)
        if is_required and is_training and (name := self._find_sum_worker(job, box, router)):
            return name
        names = [x for x in router.pool if not size or self._ledger.has_spool(x, size)]
        # Even at a busy home, a small transfer costs less than a handshake elsewhere.
        if size < MAX_HOME_UPLOAD_BYTES and not is_required and box.worker in names:
            return box.worker
        if size and (used_names := self._list_congested_workers(job, router)):
            names = [name for name in used_names if name in names]
            return min(names, key=self._has_standing_queue, default=None)
        name = router.choose_worker(job, uplink_mbps, None, is_training)
        # A busy site queues its own transfers while it has spool.
        return name or min(names, key=self._ledger.get_load, default=None)

    def _list_congested_workers(self, job: Job, router: UploadRouter) -> list[str]:
        """While the site's sums are overdue, return the job's workers, most leases first.

        A further worker would add its own sums to the slow link. One with a standing queue may be
        overdue because of its own load, which another worker can take.
        """
        leases = self._ledger.gateway_leases
        if not any(
            leases.has_overdue_sum(x) and not self._has_standing_queue(x) for x in router.pool
        ):
            return []
        counts = {name: leases.count_leases(name, job) for name in router.pool}
        return sorted(filter(counts.__getitem__, counts), key=lambda name: -counts[name])

    def _find_sum_worker(self, job: Job, box: Box, router: UploadRouter) -> str | None:
        """Return the worker whose sum needs this update for min_sum_size, whatever its load."""
        state, leases = self._state, self._ledger.gateway_leases
        if len(router.pool) < 2:
            return None
        counts = {name: leases.count_partners(name, job) for name in router.pool}
        names = [
            x for x in router.pool if counts[x] and self._ledger.has_spool(x, job.upload_bytes)
        ]
        names.sort(key=lambda name: -counts[name])
        min_size = state.gateway_sites[box.site]
        if names and (
            counts[names[0]] < MIN_DIVIDED_SUM_FACTOR * min_size or state.time >= get_end_time(job)
        ):
            return names[0]
        return next((name for name in names if counts[name] < min_size), None)

    def _has_capacity(self, gateway_worker: str, upload_bytes: int) -> bool:
        """Only a standing queue counts: a job that a passing peak spread would keep its sums."""
        has_spool = self._ledger.has_spool(gateway_worker, upload_bytes)
        return has_spool and not self._has_standing_queue(gateway_worker)

    def _has_standing_queue(self, gateway_worker: str) -> bool:
        return self._ledger.accounts[gateway_worker].credits.queue_seconds >= MAX_QUEUE_SECONDS

    def _count_leases(self, worker_name: str, job_name: str) -> int:
        return self._ledger.accounts[worker_name].job_counts[job_name]

    def _find_site_router(self, box: Box) -> UploadRouter | None:
        if self._site_routers and box.worker is not None:
            return self._site_routers.get(self._state.workers[box.worker].info.site)
        return None

    def _is_gateway_required(self, box: Box) -> bool:
        return self._state.gateway_sites.get(box.site, 1) > 1

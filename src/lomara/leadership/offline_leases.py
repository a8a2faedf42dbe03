"""Freeing the spool that the leases of vanished boxes reserve, when other leases wait for it."""

from collections import defaultdict
from collections.abc import Collection, Iterator

from lomara.core.commands import PreemptLease
from lomara.core.compatibility import preempts_offline_leases
from lomara.core.state import ClusterState, Lease, Worker

# A box keeps its lease for the job's train_seconds offline, within these cluster seconds.
MIN_OFFLINE_SECONDS = 15.0
MAX_OFFLINE_SECONDS = 60.0
MAX_RESERVED_FRACTION = 0.9  # Of a pool's spool. The limits of the jobs keep it just below full.


def generate_preemptions(
    state: ClusterState, workers: Collection[Worker], waiting_job_names: Collection[str]
) -> Iterator[PreemptLease]:
    """Free each full pool, longest absence first. The caller applies each before the next."""
    sizes = {state.jobs[name].upload_bytes for name in waiting_job_names if name in state.jobs}
    if not (sizes and preempts_offline_leases(state)):
        return
    pools: defaultdict[str, list[Worker]] = defaultdict(list)
    for worker in workers:
        pools[worker.info.site].append(worker)
    excess_bytes = {site: _measure_excess(pool, sizes) for site, pool in pools.items()}
    sites = {x.info.name: x.info.site for x in workers if excess_bytes[x.info.site] > 0}
    for lease in _list_offline_leases(state, sites) if sites else ():
        site = sites[lease.upload_worker]
        if excess_bytes[site] > 0 and lease.decision == "open":
            excess_bytes[site] -= lease.upload_bytes
            yield PreemptLease(lease.id)


def _measure_excess(pool: list[Worker], sizes: Collection[int]) -> float:
    """Return the bytes that the pool lacks for the largest waiting update on each worker."""
    return sum(
        worker.reserved_bytes
        + max((size for size in sizes if size <= worker.info.spool_bytes), default=0)
        - MAX_RESERVED_FRACTION * worker.info.spool_bytes
        for worker in pool
    )


def _list_offline_leases(state: ClusterState, worker_names: Collection[str]) -> list[Lease]:
    leases = []
    for box in [box for box in state.boxes.values() if box.worker is None and box.leases]:
        for lease in box.leases.values():
            if lease.train and lease.is_interruptible and lease.upload_worker in worker_names:
                task = state.tasks.get(lease.tasks[0])
                seconds = min(task.spec.train_seconds if task else 0, MAX_OFFLINE_SECONDS)
                if state.time - box.offline_time >= max(seconds, MIN_OFFLINE_SECONDS):
                    leases.append(lease)
    return sorted(leases, key=lambda lease: state.boxes[lease.box].offline_time)

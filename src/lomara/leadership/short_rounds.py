"""Choosing the few workers that serve a short round of few leases. See journal/short-rounds.md.

Every worker of such a round fetches its model and stores a sum, and the round waits for both.
"""

import math
from collections.abc import Callable

from lomara.core.state import ClusterState, Job, Worker
from lomara.leadership.routing import MAX_HOME_UPLOAD_BYTES
from lomara.protocol.placement import SHORT_ROUND_SECONDS, rank_workers

# The fixed cost of a worker's model fetch and sum in each round, in equally costly bytes.
WORKER_OVERHEAD_BYTES = 4e6


def has_short_rounds(state: ClusterState, job: Job) -> bool:
    """Return whether the job's last round took at most SHORT_ROUND_SECONDS."""
    versions = state.tasks[job.tasks[0]].versions
    if len(versions) < 2:
        return False
    cluster_seconds = versions[-1].publish_time - versions[-2].publish_time
    return state.clock.to_real_seconds(cluster_seconds) <= SHORT_ROUND_SECONDS


def compute_worker_count(lease_count: int, model_bytes: int, copy_count: int) -> int:
    """Return the number of workers that minimizes the duration of a round of lease_count leases.

    With k workers, each transfers 2 * lease_count / k models, and the reducer receives k sums.
    The copy_count holders of the model cost nothing more: they store every sum in any case.
    """
    transfer_bytes = 2 * lease_count * model_bytes
    return max(copy_count, round(math.sqrt(transfer_bytes / (model_bytes + WORKER_OVERHEAD_BYTES))))


def select_round_workers(
    state: ClusterState, job: Job, lease_count: int, pool: dict[str, Worker]
) -> list[str]:
    """Return the workers for a short round of lease_count leases, or none if it needs all.

    A model's holders come first. On each of their nodes, the job's top-ranked worker has stored
    it, and still has it in memory.
    """
    worker_count = compute_worker_count(lease_count, job.download_bytes, state.copy_count)
    if worker_count >= len(pool) or job.model_id is None:
        return []
    holder_nodes = state.get_stored_blob(job.model_id).copies
    names = rank_workers(job.name, pool)
    top_workers = {pool[name].info.node: name for name in reversed(names)}
    names.sort(
        key=lambda name: (
            top_workers[pool[name].info.node] != name,
            pool[name].info.node not in holder_nodes,
        )
    )
    return names[:worker_count]


def choose_round_worker(
    state: ClusterState, job: Job, pool: dict[str, Worker], has_credit: Callable[[str, int], bool]
) -> str | None:
    """Return the least loaded of the round's workers, or None to leave the lease to the router.

    A worker may exceed the pool's mean load by its part of this round, so that jobs whose rounds
    prefer one worker do not overload it.
    """
    size = job.upload_bytes
    if size < MAX_HOME_UPLOAD_BYTES or not has_short_rounds(state, job):
        return None
    last_count = state.tasks[job.tasks[0]].versions[-1].update_count
    lease_count = max(len(job.leases) + 1, last_count)
    if not (names := select_round_workers(state, job, lease_count, pool)):
        return None
    mean_bytes = sum(worker.reserved_bytes for worker in pool.values()) / len(pool)
    max_bytes = mean_bytes + size * lease_count / len(names)
    # On a tie the reducer comes last, because it also receives the other workers' sums.
    candidates = sorted(reversed(names), key=lambda name: pool[name].reserved_bytes)
    for name in candidates:
        if pool[name].reserved_bytes <= max_bytes and has_credit(name, size):
            return name
    return None

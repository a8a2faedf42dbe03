from collections import Counter
from types import SimpleNamespace

from lomara.core.state import ClusterState, Worker
from lomara.leadership.routing import UploadRouter, assign_mergers
from lomara.protocol.link import WorkerInfo


def create_state(worker_count: int, spool_bytes: int = 10**15) -> ClusterState:
    state = ClusterState(copy_count=2)
    for index in range(worker_count):
        info = WorkerInfo(f"node{index}/0", f"node{index}", "", "", "", spool_bytes)
        state.workers[info.name] = Worker(info, "session")
    return state


def route_leases(state: ClusterState, upload_bytes: int, lease_count: int, mbps: float) -> Counter:
    """Return how many of one job's concurrent leases each worker gets, in the second round."""
    spec = SimpleNamespace(train_seconds=0.0)
    job = SimpleNamespace(name="job", spec=spec, upload_bytes=upload_bytes, demand="train")
    state.jobs["job"] = job
    router = UploadRouter(state)
    for _ in range(2):
        job.leases = {}
        for worker in state.workers.values():
            worker.reserved_bytes = 0
        for index in range(lease_count):
            router.plan(state.workers)
            name = job.leases[index] = router.choose_worker(job, mbps)
            if name is not None:
                state.workers[name].reserved_bytes += upload_bytes
    return Counter(job.leases.values())


def test_slow_uploads_stay_on_one_worker() -> None:
    assert len(route_leases(create_state(10), 200 * 10**6, 150, mbps=5.0)) == 1


def test_heavy_job_is_spread_evenly() -> None:
    counts = route_leases(create_state(10), 200 * 10**6, 3000, mbps=100.0)

    assert len(counts) >= 9
    assert max(counts.values()) <= 1.2 * counts.total() / 10


def test_no_lease_exceeds_the_spool_or_reaches_a_draining_node() -> None:
    state = create_state(3, spool_bytes=1050)
    state.draining_nodes.append("node1")

    counts = route_leases(state, 100, 60, mbps=5.0)

    assert counts == {"node0/0": 10, "node2/0": 10, None: 40}


def test_large_jobs_get_separate_mergers_whatever_their_order() -> None:
    model_sizes = {f"job{index}": 200 * 10**6 for index in range(6)} | {"small": 1000}
    worker_names = list(create_state(8).workers)

    mergers = assign_mergers(model_sizes, worker_names)

    assert len(set(mergers.values())) == 7
    assert assign_mergers(dict(reversed(model_sizes.items())), worker_names[::-1]) == mergers

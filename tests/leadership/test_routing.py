from collections import Counter
from types import SimpleNamespace

from lomara.core.state import ClusterState, Worker
from lomara.leadership.routing import UploadRouter
from lomara.protocol.link import WorkerInfo


def create_state(worker_count: int, spool_bytes: int = 10**15) -> ClusterState:
    state = ClusterState(copy_count=2)
    for index in range(worker_count):
        info = WorkerInfo(f"node{index}/0", f"node{index}", "", "", "", spool_bytes)
        state.workers[info.name] = Worker(info, "session")
    return state


def route_leases(state: ClusterState, upload_bytes: int, leases_per_second: int) -> Counter:
    """Return how many of one job's leases each worker gets in a minute."""
    job = state.jobs["job"] = SimpleNamespace(name="job", upload_bytes=upload_bytes, demand="train")
    router = UploadRouter(state)
    counts: Counter[str | None] = Counter()
    for _ in range(60 * leases_per_second):
        state.time += 1 / leases_per_second
        router.plan(state.workers)
        name = router.choose_worker(job)
        counts[name] += 1
        if name is not None:
            state.workers[name].reserved_bytes += upload_bytes
    return counts


def test_light_job_stays_on_one_worker() -> None:
    assert len(route_leases(create_state(10), 2 * 10**6, leases_per_second=20)) == 1


def test_heavy_job_is_spread_evenly() -> None:
    counts = route_leases(create_state(10), 200 * 10**6, leases_per_second=100)

    assert len(counts) >= 9
    assert max(counts.values()) <= 1.25 * counts.total() / 10


def test_no_lease_exceeds_the_spool_or_reaches_a_draining_node() -> None:
    state = create_state(3, spool_bytes=1050)
    state.draining_nodes.append("node1")

    counts = route_leases(state, 100, leases_per_second=1)

    assert counts == {"node0/0": 10, "node2/0": 10, None: 40}

from collections import Counter
from types import SimpleNamespace

import pytest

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
    job.leases = {}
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


def grant_leases(state: ClusterState, job_names: list[str], lease_count: int) -> None:
    """Route that many more leases of each job, in rotation, with a new leader's router."""
    router = UploadRouter(state)
    spec = SimpleNamespace(train_seconds=0.0)
    for name in job_names:
        job = SimpleNamespace(name=name, spec=spec, upload_bytes=10**8, demand="train", leases={})
        state.jobs.setdefault(name, job)
    for name in job_names * lease_count:
        router.plan(state.workers)
        job, box = state.jobs[name], str(len(state.boxes))
        worker_name = router.choose_worker(job, 8.0)
        state.workers[worker_name].reserved_bytes += job.upload_bytes
        lease = SimpleNamespace(
            job=name,
            upload_worker=worker_name,
            upload_bytes=10**8,
            uplink_mbps=8.0,
            decision="open",
        )
        job.leases[box], state.boxes[box] = box, SimpleNamespace(leases={box: lease})


def test_heavy_jobs_rarely_share_a_worker_and_a_failover_overloads_none() -> None:
    state = create_state(30)
    job_names = ["a", "b", "c", "d"]

    grant_leases(state, job_names, 300)
    grant_leases(state, job_names, 300)

    leases = [lease for box in state.boxes.values() for lease in box.leases.values()]
    assert max(Counter(lease.upload_worker for lease in leases).values()) <= 110
    assert len({(lease.job, lease.upload_worker) for lease in leases}) <= 32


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


def test_only_a_busy_job_sends_a_lease_to_its_home_worker_and_within_the_load_bound() -> None:
    state = create_state(4)
    spec = SimpleNamespace(train_seconds=0.0)
    job = SimpleNamespace(name="job", spec=spec, upload_bytes=200 * 10**6, demand="train")
    state.jobs["job"], job.leases = job, {}
    router, names = UploadRouter(state), list(state.workers)

    def route_to_homes(homes: list[str]) -> list[str]:
        for home in homes:
            router.plan(state.workers)
            name = job.leases[len(job.leases)] = router.choose_worker(job, 100.0, home)
            state.workers[name].reserved_bytes += job.upload_bytes
        return list(job.leases.values())[-len(homes) :]

    assert len(set(route_to_homes(names))) == 1
    route_to_homes(names * 100)
    assert route_to_homes(names * 5) == names * 5
    assert route_to_homes(names[:1] * 400).count(names[0]) < 200


def test_burst_after_a_large_one_uses_home_workers_from_its_first_lease() -> None:
    state = create_state(4)
    spec = SimpleNamespace(train_seconds=0.0)
    job = SimpleNamespace(name="job", spec=spec, upload_bytes=200 * 10**6, demand="train")
    state.jobs["job"] = job
    router, names = UploadRouter(state), list(state.workers)

    def route_burst(homes: list[str]) -> list[str]:
        job.leases = {}
        for worker in state.workers.values():
            worker.reserved_bytes = 0
        for home in homes:
            router.plan(state.workers)
            name = job.leases[len(job.leases)] = router.choose_worker(job, 100.0, home)
            state.workers[name].reserved_bytes += job.upload_bytes
        return list(job.leases.values())

    homes = sorted(names * 100)
    assert route_burst(homes) != homes
    assert route_burst(homes) == homes
    assert route_burst(names[:1] * 400).count(names[0]) < 130
    route_burst(names)
    assert len(set(route_burst(names))) == 1


@pytest.mark.parametrize(
    ("worker_count", "upload_bytes", "train_seconds", "is_home_used"),
    [
        (8, 10**5, 60.0, True),
        (3, 10**5, 60.0, False),
        (8, 10**7, 60.0, False),
        (8, 10**5, 0, False),
    ],
)
def test_light_lease_of_a_large_cluster_goes_to_its_home_worker(
    worker_count: int, upload_bytes: int, train_seconds: float, is_home_used: bool
) -> None:
    state = create_state(worker_count)
    spec = SimpleNamespace(train_seconds=train_seconds)
    job = SimpleNamespace(name="job", spec=spec, upload_bytes=upload_bytes, demand="train")
    state.jobs["job"], job.leases = job, {}
    router, homes = UploadRouter(state), list(state.workers)
    router.plan(state.workers)

    chosen = [router.choose_worker(job, 100.0, home) for home in homes]

    assert chosen == (homes if is_home_used else chosen[:1] * worker_count)

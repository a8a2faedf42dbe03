from collections import Counter

import pytest
from support.routed_fleet import Fleet, create_state

from lomara.leadership.credits import CreditLedger
from lomara.leadership.routing import UploadRouter, assign_reducers
from lomara.protocol.placement import rank_workers


@pytest.mark.parametrize("worker_count", [3, 45])
def test_small_updates_stay_on_their_home_workers(worker_count: int) -> None:
    fleet = Fleet(worker_count)
    fleet.add_job("job", 400_000)
    homes = sorted(fleet.names * 20)

    assert fleet.route_leases("job", homes, mbps=0.1) == homes


def test_small_fast_updates_stay_on_unequally_loaded_home_workers() -> None:
    fleet = Fleet(6)
    fleet.add_job("job", 50_000, last_update_count=256)
    homes = fleet.names[:1] * 156 + fleet.names[1:] * 20

    assert fleet.route_leases("job", homes, mbps=1e6) == homes


def test_large_slow_updates_meet_on_one_worker() -> None:
    fleet = Fleet(10)
    fleet.add_job("job", 200 * 10**6)

    assert len(set(fleet.route_leases("job", fleet.names * 15, mbps=5.0))) == 1


def test_job_whose_rounds_fill_every_workers_sums_stays_home_from_its_first_lease() -> None:
    fleet = Fleet(4)
    fleet.add_job("job", 20 * 10**6, last_update_count=400)

    assert fleet.route_leases("job", fleet.names * 100, mbps=100.0) == fleet.names * 100


@pytest.mark.parametrize("upload_bytes", [10**6, 200 * 10**6])
def test_heavy_job_is_spread_evenly_although_its_boxes_have_one_home(upload_bytes: int) -> None:
    fleet = Fleet(10)
    fleet.add_job("job", upload_bytes)

    counts = Counter(fleet.route_leases("job", fleet.names[:1] * 3000, mbps=100.0))

    assert len(counts) >= 9
    assert max(counts.values()) <= 1.2 * counts.total() / 10


@pytest.mark.parametrize("upload_bytes", [2 * 10**6, 200 * 10**6])
def test_small_round_of_fast_leases_is_divided_evenly_among_few_workers(upload_bytes: int) -> None:
    fleet = Fleet(6)

    for last_update_count in (0, 8, 8):
        fleet.add_job("job", upload_bytes, last_update_count)
        for worker in fleet.state.workers.values():
            worker.reserved_bytes = 0
        counts = Counter(fleet.route_leases("job", fleet.names + fleet.names[:2], mbps=1e6))

    assert list(counts.values()) == [2, 2, 2, 2]


def test_reducer_of_a_job_that_stays_home_gets_fewer_fast_leases() -> None:
    fleet = Fleet(6)
    fleet.add_job("job", 2 * 10**6, last_update_count=32)

    counts = Counter(fleet.route_leases("job", fleet.names[:4] * 8, mbps=1e6))

    assert counts.pop(rank_workers("job", fleet.names)[0]) <= 3
    assert max(counts.values()) == 6


def test_heavy_jobs_rarely_share_a_worker_and_a_failover_overloads_none() -> None:
    fleet, job_names = Fleet(30), ["a", "b", "c", "d"]
    for name in job_names:
        fleet.add_job(name, 10**8)

    pairs_by_term = []
    for _ in range(2):
        fleet.router = UploadRouter(fleet.state, CreditLedger(fleet.state).has_credit)
        pairs_by_term.append(
            {(name, *fleet.route_leases(name, [None], 8.0)) for name in job_names * 300}
        )

    assert max(worker.reserved_bytes for worker in fleet.state.workers.values()) <= 110 * 10**8
    assert all(len(pairs) <= 20 for pairs in pairs_by_term)


def test_no_lease_exceeds_the_spool_or_reaches_a_draining_node() -> None:
    fleet = Fleet(3, spool_bytes=1050)
    fleet.state.draining_nodes.append("node1")
    fleet.add_job("job", 100)

    counts = Counter(fleet.route_leases("job", fleet.names * 20, mbps=5.0))

    assert counts == {"node0/0": 10, "node2/0": 10, None: 40}


def test_worker_without_credit_gets_no_lease() -> None:
    fleet = Fleet(3)
    fleet.router = UploadRouter(fleet.state, lambda name, size: name == "node2/0")
    fleet.add_job("job", 100)

    assert set(fleet.route_leases("job", fleet.names, mbps=5.0)) == {"node2/0"}


def test_large_jobs_get_separate_reducers_whatever_their_order() -> None:
    model_sizes = {f"job{index}": 200 * 10**6 for index in range(6)} | {"small": 1000}
    worker_names = list(create_state(8).workers)

    reducers = assign_reducers(model_sizes, worker_names)

    assert len(set(reducers.values())) == 7
    assert assign_reducers(dict(reversed(model_sizes.items())), worker_names[::-1]) == reducers


@pytest.mark.parametrize("has_spare_time", [False, True])
def test_small_update_leaves_a_full_home_only_for_a_worker_with_spare_time(has_spare_time) -> None:
    fleet = Fleet(3)
    home_worker = fleet.names[0]
    router = UploadRouter(
        fleet.state, lambda name, size: name != home_worker, lambda name: has_spare_time
    )
    router.plan(fleet.state.workers)
    fleet.add_job("job", 1000)
    job = fleet.state.jobs["job"]

    assert (router.choose_worker(job, 10.0, home_worker) is not None) == has_spare_time

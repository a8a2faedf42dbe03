"""Which of its site's gateways a lease goes to, and when to the cluster's own nodes."""

from types import SimpleNamespace

import pytest
from support.evaluations import Site
from support.routed_fleet import Fleet

from lomara.core.commands import MoveLease
from lomara.core.state import Worker
from lomara.leadership.credits import CreditLedger
from lomara.leadership.pools import WorkerPools
from lomara.protocol.link import Credits, WorkerInfo

GATEWAY = "site/gateway/0"


@pytest.mark.parametrize(("spool_bytes", "expected_worker"), [(10**9, GATEWAY), (10**6, "node0/0")])
def test_only_a_spool_that_is_smaller_than_the_update_sends_a_lease_to_the_centre(
    spool_bytes, expected_worker
):
    fleet = Fleet(worker_count=1)
    fleet.add_job("job", upload_bytes=10**8)
    state, ledger = fleet.state, CreditLedger(fleet.state)
    info = WorkerInfo(GATEWAY, "site/gateway", "", "", "", spool_bytes, site="site")
    state.workers[GATEWAY] = Worker(info, "session")
    account = ledger.accounts[GATEWAY]
    account.credits, account.lease_rate = Credits(1.0, 1e9, 0, queue_seconds=5.0), 10.0
    pools = WorkerPools(state, ledger)
    pools.plan(state.workers)

    box = SimpleNamespace(site="site", worker=GATEWAY)

    assert pools.choose_worker(state.jobs["job"], box, 10.0) == expected_worker


def create_site(upload_bytes, gateway_count=3):
    fleet = Fleet(worker_count=1)
    fleet.add_job("job", upload_bytes)
    names = [f"site/gateway{index}/0" for index in range(gateway_count)]
    for name in names:
        info = WorkerInfo(name, name[:-2], "", "", "", 10**10, site="site")
        fleet.state.workers[name] = Worker(info, "session")
    return fleet.state, CreditLedger(fleet.state), names


def route_leases(state, ledger, pools, homes):
    chosen = []
    for home in homes:
        pools.plan(state.workers)
        job = state.jobs["job"]
        chosen.append(
            name := pools.choose_worker(job, SimpleNamespace(site="site", worker=home), 5)
        )
        state.workers[name].reserved_bytes += job.upload_bytes
        ledger.accounts[name].job_counts["job"] += 1
    return chosen


def test_small_update_stays_on_its_home_gateway():
    state, ledger, names = create_site(10**4)

    assert route_leases(state, ledger, WorkerPools(state, ledger), names * 5) == names * 5


def test_only_a_standing_queue_spreads_a_job():
    state, ledger, names = create_site(10**8)
    for name in names:
        account = ledger.accounts[name]
        account.credits, account.lease_rate = Credits(10.0, 1e9, 0), 12.0
        account.leases, account.backlog_count = dict.fromkeys(range(100)), 100
        assert not ledger.has_credit(name, 10**8)
    pools = WorkerPools(state, ledger)

    (name,) = set(route_leases(state, ledger, pools, names * 5))
    ledger.accounts[name].credits.queue_seconds = 2.0

    assert name not in route_leases(state, ledger, pools, names)


def test_job_leaves_spare_spool_and_returns_to_the_gateway_with_most_of_its_leases():
    state, ledger, names = create_site(10**8)
    pools = WorkerPools(state, ledger)
    chosen = route_leases(state, ledger, pools, names[:1] * 100)
    first, second = dict.fromkeys(chosen)
    assert chosen.count(first) == 81

    state.workers[first].reserved_bytes = 0
    ledger.accounts[first].job_counts["job"] = 1

    assert route_leases(state, ledger, pools, names) == [second] * 3


@pytest.mark.parametrize("holder", ["site/gateway/0", "site/gateway/1"])
def test_lease_joins_the_updates_that_are_too_few_for_min_sum_size(holder):
    site = Site(2, "ab")
    for index in range(2):
        site.start_gateway(f"site/gateway/{index}", 2)
    site.submit()
    site.apply(MoveLease(*site.hold_updates("a"), holder))
    pools = WorkerPools(site.state, CreditLedger(site.state))
    pools.plan(site.state.workers)

    assert pools.choose_worker(site.get_job(), site.state.boxes["b"], 5) == holder

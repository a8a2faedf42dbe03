"""When a lease of a site with a gateway goes to the cluster's own nodes."""

from types import SimpleNamespace

import pytest
from leadership.test_routing import Fleet

from lomara.core.state import Worker
from lomara.leadership.credits import CreditLedger
from lomara.leadership.pools import WorkerPools
from lomara.protocol.link import Credits, WorkerInfo

GATEWAY = "site/gateway/0"


@pytest.mark.parametrize(("spool_bytes", "expected_worker"), [(10**9, GATEWAY), (10**6, "node0/0")])
def test_only_a_full_spool_sends_a_lease_to_the_centre(spool_bytes, expected_worker):
    fleet = Fleet(worker_count=1)
    fleet.add_job("job", upload_bytes=10**8)
    state, ledger = fleet.state, CreditLedger(fleet.state)
    info = WorkerInfo(GATEWAY, "site/gateway", "", "", "", spool_bytes, site="site")
    state.workers[GATEWAY] = Worker(info, "session")
    account = ledger.accounts[GATEWAY]
    account.credits, account.lease_rate = Credits(1.0, 1e9, 0), 10.0
    pools = WorkerPools(state, ledger)
    pools.plan(state.workers)

    box = SimpleNamespace(site="site", worker=GATEWAY)

    assert pools.choose_worker(state.jobs["job"], box, 10.0) == expected_worker

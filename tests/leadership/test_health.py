"""Leases and aggregations leave a node that cannot do them, although it sends heartbeats."""

import pytest
from support.failover import Failover
from support.health_reports import report_health
from support.leader import Leader

from lomara.core.blobs import BLOB_HORIZON_SECONDS
from lomara.leadership.health import HORIZON_HOLD_SECONDS
from lomara.protocol import link
from lomara.protocol.health import WorkerHealth
from lomara.protocol.values import Blob, create_blob_id

FAILING, SLOW = WorkerHealth(failure="failing"), WorkerHealth(slowness="slow")


@pytest.mark.parametrize("health", [FAILING, SLOW])
def test_lease_moves_from_an_unhealthy_worker(health):
    healths = report_health(leader := Leader())
    leader.join_box("box")
    (grant,) = leader.collect_orders(link.GrantLeases, 5)
    worker_name = grant.leases[0].upload_worker

    healths[worker_name[0]] = health

    (moved,) = leader.collect_orders(link.GrantLeases, 2)
    assert moved.leases[0].upload_worker != worker_name


def test_aggregation_moves_from_a_failing_worker():
    healths = report_health(leader := Failover())
    leader.start_aggregation()

    healths[leader.preferred] = FAILING

    assert leader.collect_reducers(1) in ([leader.second], [leader.third])


@pytest.mark.parametrize(
    ("reported", "expected_nodes"),
    [
        ((SLOW, None, None), ("a",)),
        ((SLOW, SLOW, None), ()),
        ((FAILING, SLOW, SLOW), ("a",)),
        ((FAILING, FAILING, FAILING), ()),
    ],
)
def test_nodes_are_excluded_only_while_others_do_better(reported, expected_nodes):
    healths = report_health(leader := Leader())
    healths.update(zip("abc", reported, strict=True))

    assert leader.collect_orders(link.Directory, 1)[-1].excluded_nodes == expected_nodes

    healths.clear()
    leader.collect_orders(link.Directory, 1)
    assert not leader.controller.health.excluded_nodes


def test_aggregation_that_stores_for_longer_than_the_horizon_publishes():
    healths = report_health(leader := Failover())
    leader.start_aggregation()
    state = leader.controller.state
    model, manifest = (Blob(create_blob_id(state.time, x), "digest", 1, ["a", "b"]) for x in "xy")

    healths[leader.preferred] = WorkerHealth(oldest_blob_time=state.time)
    leader.collect_reducers(BLOB_HORIZON_SECONDS + 10)
    healths.clear()
    leader.collect_reducers(1)
    report = link.RoundAggregated("task", leader.round_id, model, 1.0, [], manifest, None)
    leader.report(leader.preferred, report)

    assert state.tasks["task"].versions[-1].number == 1
    leader.collect_reducers(HORIZON_HOLD_SECONDS)
    assert state.blob_horizon == state.time - BLOB_HORIZON_SECONDS

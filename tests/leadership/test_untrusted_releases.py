"""What one box reports in a release counts only as far as its lease makes it possible."""

import pytest
from support.leader import Leader

from lomara.core.commands import ChangeTask, SubmitTask
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello, Release
from lomara.protocol.tasks import ModelInfo, QuantizedSize, TaskSpec
from lomara.protocol.values import Blob

FEATURES = ("quantized", "elastic")


def create_leader(**keys):
    leader = Leader()
    leader.controller.apply(ChangeTask("task", "cancel"))
    defaults = {"dataset": "data", "trainer": "trainer", "min_updates": 1, "max_staleness": 0}
    defaults |= {"train_seconds": 10, "round_seconds": 60}
    spec = TaskSpec(name="tested", tenant="tenant", **defaults | keys)
    info = ModelInfo(100_000, 25_000, 1.0, quantized_size=QuantizedSize(25_000, 100))
    leader.controller.apply(SubmitTask(spec, info, Blob("0-tested", "", 100_000, ["a", "b"])))
    return leader


def join_box(leader, name, running=(), downlink_mbps=50.0):
    capacity = Capacity(1, 4.0, 20.0, downlink_mbps, ("data",), ("trainer",), features=FEATURES)
    leader.report("c", link.BoxJoined(1, Hello(1, name, "site", capacity, list(running), [])))


def wait_for_grant(leader):
    for _ in range(2000):
        if orders := leader.collect_orders(link.GrantLeases, 0.25):
            return orders[0].leases[0]
    raise AssertionError("no lease was granted")


@pytest.mark.parametrize(
    "fields",
    [
        {"upload_seconds": 2, "upload_bytes": 0},
        {"upload_seconds": 2, "upload_bytes": 1},
        {"upload_seconds": 1e9},
        {"train_seconds": 1e15},
        {"train_seconds": 2, "work_fraction": 1e-15},
    ],
    ids=str,
)
def test_impossible_number_extends_no_later_deadline(fields):
    leader = create_leader(encoding="quantized", min_work_fraction=0.5, max_work_fraction=2)
    join_box(leader, "faulty")
    lease = wait_for_grant(leader).lease
    leader.collect_orders(link.GrantLeases, 4)

    leader.report("c", link.BoxSent(Release(lease, "uploaded", **fields)))
    leader.report("c", link.UpdateRejected(lease, "lease_ended", ""))

    assert wait_for_grant(leader).deadline - leader.controller.state.time < 200
    assert leader.controller.scheduler_guard.failure_count == 0


@pytest.mark.parametrize("outcome", ["revoked", "evaluated", "failed"])
def test_box_that_ends_each_training_lease_without_an_update_has_a_backoff(outcome):
    leader, lease_count = create_leader(), 0
    join_box(leader, "faulty")

    while leader.controller.state.time < 30:
        leader.report("c", link.BoxSent(Release(wait_for_grant(leader).lease, outcome)))
        lease_count += 1

    assert lease_count <= 6


def test_extreme_declaration_during_a_lease_does_not_lengthen_the_jobs_leases():
    leader = create_leader()
    join_box(leader, "faulty")
    lease = wait_for_grant(leader)

    for downlink_mbps in (1e-15, 50.0):
        leader.report("c", link.BoxLeft("faulty", 1, 0.0))
        join_box(leader, "faulty", [lease.lease], downlink_mbps)

    controller = leader.controller
    controller.credits.refresh_rates()
    assert controller.scheduler.jobs["tested"].lease_seconds < 3 * lease.deadline
    assert (
        1 / controller.credits.get_lease_rates(controller.state.jobs["tested"])[0]
        < 3 * lease.deadline
    )


def test_one_early_release_does_not_make_idle_workers_appear_loaded():
    def measure_load(outcome):
        leader = create_leader(train_seconds=500, round_seconds=600, target_updates=50)
        leader.credits = link.Credits(1.0, 1e9, 1)
        join_box(leader, "faulty")
        leader.report("c", link.BoxSent(Release(wait_for_grant(leader).lease, outcome)))
        leader.report("c", link.BoxLeft("faulty", 1, 0.0))
        for index in range(50):
            join_box(leader, f"box{index}")
        orders = leader.collect_orders(link.GrantLeases, 10)
        assert sum(len(order.leases) for order in orders) == 50
        return sum(account.load for account in leader.controller.credits.accounts.values())

    assert measure_load("uploaded") == pytest.approx(measure_load("failed"), rel=0.1)

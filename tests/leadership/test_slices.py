"""Suspension and cancellation in the state machine, and the orders that carry them to a box."""

import math

import pytest
from support.scenario import FAMILY, WORKER, Scenario

from lomara.core import commands
from lomara.core.commands import ChangeSlices
from lomara.leadership.controller import Controller
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello, Release
from lomara.protocol.errors import LomaraError


def join_box(scenario, running=(), max_suspended_leases=1, connection=7):
    capacity = Capacity(1, 4.0, 10.0, 50.0, ("data",), ("trainer",), None, max_suspended_leases)
    return scenario.report(link.BoxJoined(connection, Hello(1, "d", "site", capacity, running, [])))


@pytest.fixture
def scenario():
    """Box d has one slot and room for one lease. d:1 is suspended, and d:2 runs at 5 Mbps."""
    scenario = Scenario()
    join_box(scenario)
    for name in ("task", "other", "third"):
        scenario.submit(name)
    scenario.advance(10)
    scenario.apply(ChangeSlices("d", {scenario.grant("d"): 0.0}))
    scenario.grant("d", "other")
    return scenario


def test_leases_swap_in_one_command(scenario):
    scenario.advance(20)
    scenario.apply(ChangeSlices("d", {"d:1": 8.0, "d:2": 0.0}))

    box = scenario.state.boxes["d"]
    assert (box.free_slot_count, box.free_uplink_mbps) == (0, 2.0)
    assert box.leases["d:1"].suspended_seconds == 20
    assert scenario.upload("d:1").acknowledged == ["d:1"]
    assert (box.free_slot_count, box.free_uplink_mbps) == (1, 10.0)


@pytest.mark.parametrize(
    ("slices", "reason"),
    [
        ({"d:1": 1.0}, "capacity"),
        ({"d:2": 10.1}, "capacity"),
        ({"d:2": 0.0}, "at most 1"),
        ({"d:2": -1.0}, "positive"),
        ({"d:2": math.nan}, "positive"),
        ({"d:2": 1.0, "d:3": 1.0}, "has ended"),
    ],
)
def test_refused_change_changes_nothing(scenario, slices, reason):
    with pytest.raises(LomaraError, match=reason):
        scenario.apply(ChangeSlices("d", slices))

    leases = scenario.state.boxes["d"].leases.values()
    assert [(lease.suspended, lease.uplink_mbps) for lease in leases] == [(True, 5), (False, 5)]


@pytest.mark.parametrize("uplink_mbps", [0.0, 1.0])
def test_box_without_room_is_never_sent_slices(scenario, uplink_mbps):
    with pytest.raises(LomaraError, match="no room"):
        scenario.apply(ChangeSlices("a", {scenario.grant("a"): uplink_mbps}))


def test_revoked_lease_keeps_its_room_until_its_release(scenario):
    scenario.apply(commands.PreemptLease("d:1"))
    with pytest.raises(LomaraError, match="at most 1"):
        scenario.apply(ChangeSlices("d", {"d:2": 0.0}))

    scenario.report(link.BoxSent(Release("d:1", "revoked")))
    scenario.apply(ChangeSlices("d", {"d:2": 0.0}))
    assert scenario.grant("d", "third") == "d:3"


def test_lease_that_finished_before_its_suspension_arrived_is_acknowledged(scenario):
    assert scenario.upload("d:1").acknowledged == ["d:1"]
    assert scenario.state.boxes["d"].free_slot_count == 0


def test_repeated_grant_carries_the_suspension_that_made_room_for_it(scenario):
    (order,) = GrantWriter(scenario.state).create_repeated_orders(
        scenario.state.workers[WORKER], 10
    )
    assert [(lease.lease, lease.slices) for lease in order.leases] == [("d:2", {"d:1": 0.0})]


def test_change_that_a_worker_may_have_missed_is_repeated(scenario):
    scenario.advance(10)
    scenario.apply(ChangeSlices("d", {"d:2": 9.0}))
    writer, worker = GrantWriter(scenario.state), scenario.state.workers[WORKER]

    expected = link.SendSlices({7: {"d:1": 0.0, "d:2": 9.0}})
    assert writer.create_repeated_orders(worker, 20) == [expected]
    assert writer.create_repeated_orders(worker, 21) == []


def test_returning_box_is_sent_its_slices(scenario):
    scenario.report(link.BoxLeft("d", 7, 0.0))
    scenario.context.resliced_boxes.clear()
    join_box(scenario, ["d:1", "d:2"], connection=8)

    orders = GrantWriter(scenario.state).create_orders([], scenario.context.resliced_boxes)
    assert list(orders) == [(WORKER, link.SendSlices({8: {"d:1": 0.0}}))]


def test_box_that_withdraws_its_room_loses_its_suspended_lease(scenario):
    orders = join_box(scenario, ["d:1", "d:2"], max_suspended_leases=0, connection=8)
    assert link.WelcomeBox("d", 8, ["d:1"]) in orders


def cancel_task(scenario, name):
    """Return the leases that a leader revokes."""
    controller = Controller(scenario.state)
    controller.apply(commands.ChangeTask(name, "cancel"))
    orders = controller.take_output()[1].get(WORKER, [])
    return [order.lease for order in orders if isinstance(order, link.RevokeLease)]


def test_cancellation_stops_leases_and_publishes_the_uploaded_updates(scenario):
    acknowledged, uploaded, running = (scenario.grant(box) for box in "abc")
    scenario.upload(acknowledged)
    scenario.report(link.BoxSent(Release(uploaded, "uploaded")))

    assert cancel_task(scenario, "task") == ["d:1", running]

    assert scenario.store_sum(uploaded).acknowledged == [uploaded]
    entries = scenario.get_job().sealed_round.entries
    assert [entry.lease for entry in entries] == [acknowledged, uploaded]


def test_merged_lease_stops_when_its_last_task_is_cancelled(scenario):
    for name in "xy":
        scenario.submit(name, **FAMILY)
    scenario.compose("x")
    lease = scenario.grant("a", "x")

    assert cancel_task(scenario, "x") == []
    assert cancel_task(scenario, "y") == [lease]

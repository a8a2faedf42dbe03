"""Leases in each state, and the actions that change them."""

from support.task_changes import set_capacity

from lomara.core import commands
from lomara.leadership.aggregation import AggregationDispatcher
from lomara.leadership.credits import CreditLedger
from lomara.protocol import link
from lomara.protocol.box import Release

WORKING = ("running", "suspended", "offline")
UPLOADED = ("uploaded", "reserved", "reserved_before_release")
ACKNOWLEDGED = ("acknowledged", "acknowledged_before_release")
LEASE_STATES = (*WORKING, *UPLOADED, *ACKNOWLEDGED, "sealed")


def apply_actions(scenario, *actions, task="task"):
    for action in actions:
        scenario.apply(commands.ChangeTask(task, action))
        if action == "cancel":
            scenario.apply(commands.StopCancelledLeases(task))


def create_lease(scenario, lease_state):
    set_capacity(scenario, "a", max_suspended_leases=1)
    lease = scenario.grant("a")
    if lease_state == "suspended":
        scenario.apply(commands.ChangeSlices("a", {lease: 0.0}))
    elif lease_state == "offline":
        scenario.report(link.BoxLeft("a", 1, 0.0))
    elif lease_state in ("uploaded", "reserved", "acknowledged", "sealed"):
        scenario.report(link.BoxSent(Release(lease, "uploaded")))
    if lease_state.startswith("reserved"):
        scenario.report(link.ReserveMembers("sum", [lease], False))
    if lease_state in (*ACKNOWLEDGED, "sealed"):
        scenario.store_sum(lease)
    if lease_state == "sealed":
        scenario.advance(60)
    return lease


def plan_orders(scenario):
    """Return the orders that a new leader gives for the jobs."""
    state, orders = scenario.state, scenario.context.orders
    orders.clear()
    AggregationDispatcher(state, orders, CreditLedger(state)).plan(state.workers, set())
    return [order for worker_orders in orders.values() for order in worker_orders]

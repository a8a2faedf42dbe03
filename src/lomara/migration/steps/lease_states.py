"""Derives a lease's two states from the flags that format 3 stored."""

from lomara.core.leases.states import CapacityState, ResultState
from lomara.migration.frozen.core import state as frozen


def get_capacity_state(lease: frozen.Lease) -> CapacityState:
    if not lease.holding:
        return "released"
    if lease.running:
        return "suspended" if lease.suspended else "running"
    return "stopped_suspended" if lease.suspended else "stopped"


def get_result_state(lease: frozen.Lease) -> ResultState:
    """The bytes of an unconfirmed upload are still to be counted, also if it is reserved."""
    if lease.decision != "open":
        return lease.decision
    if lease.is_upload_unconfirmed:
        return "claimed"
    return "reserved" if lease.sum_id else "open"

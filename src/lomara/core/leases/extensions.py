"""Extending a lease by the time that its box has lost to failed transfers.

The update still counts only if it is fresh enough: a seal revokes an extended lease like any other.
"""

from lomara.core.leases.lifecycle import find_lease
from lomara.core.state import Box, ClusterState, Lease
from lomara.core.tasks.records import list_lease_records
from lomara.protocol.box import EXTENSION_FEATURE, Extend

# Cluster seconds. A task with shorter rounds gets this much, which covers a node's reboot.
MIN_EXTENSION_LIMIT_SECONDS = 120.0


def can_extend_leases(box: Box) -> bool:
    return EXTENSION_FEATURE in box.capacity.features


def get_extension_limit(state: ClusterState, lease: Lease) -> float:
    """Return the longest extension in all: one round, by which its last round can be delayed."""
    seconds = [record.spec.round_seconds for record in list_lease_records(state, lease)]
    return max([MIN_EXTENSION_LIMIT_SECONDS, *seconds])


def get_unextended_deadlines(box: Box) -> dict[str, float]:
    """By lease ID. The box adds its own extensions, which it may not have reported yet."""
    leases = box.leases.values() if can_extend_leases(box) else ()
    return {x.id: x.deadline - x.extension_seconds for x in leases if x.decision == "open"}


def extend_lease(state: ClusterState, message: Extend) -> None:
    lease = find_lease(state, message.lease)
    if lease is None or lease.decision != "open" or not can_extend_leases(state.boxes[lease.box]):
        return
    seconds = min(message.seconds, get_extension_limit(state, lease))
    if seconds > lease.extension_seconds:
        lease.deadline += seconds - lease.extension_seconds
        lease.extension_seconds = seconds

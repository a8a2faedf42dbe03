"""Suspending and resuming leases, and replacing their uplink slices.

A change needs no confirmation. The box receives all of its changed slices before, or with, any
grant that uses the freed capacity, and again whenever it may have missed them.
"""

import math

from lomara.core.commands import ChangeSlices
from lomara.core.context import Context
from lomara.core.leases.lifecycle import get_excess, recompute_free_capacity
from lomara.core.leases.states import QUEUED_STATES
from lomara.core.state import CAPACITY_TOLERANCE, Box, Lease
from lomara.protocol.errors import LomaraError


def change_slices(context: Context, command: ChangeSlices) -> None:
    state, observer = context.state, context.observer
    if (box := state.boxes.get(command.box)) is None:
        raise LomaraError("conflict", f"cannot apply {command}: the box is not in this cell")
    if reason := _find_refusal(box, command.uplink_mbps):
        raise LomaraError("conflict", f"cannot apply {command}: {reason}")
    suspended, resumed = [], []
    for lease_id, uplink_mbps in command.uplink_mbps.items():
        lease = box.leases[lease_id]
        if uplink_mbps == get_slice(lease):
            continue
        if lease.suspended and lease.change_time is not None:
            lease.suspended_seconds += state.time - lease.change_time
        lease.apply_capacity_event("resume" if uplink_mbps else "suspend")
        lease.change_time = state.time
        if uplink_mbps:
            lease.uplink_mbps = uplink_mbps
            resumed.append(lease)
        else:
            suspended.append(lease)
    recompute_free_capacity(box)
    context.resliced_boxes[box.name] = None
    for lease in suspended:
        observer.on_lease_suspended(lease)
    for lease in resumed:
        observer.on_lease_resumed(lease)


def get_slice(lease: Lease) -> float:
    """Return the lease's uplink slice in Mbps, which is 0 while it is suspended."""
    return 0.0 if lease.suspended else lease.uplink_mbps


def list_changed_slices(box: Box) -> dict[str, float]:
    """Return the slice of each lease that the box may hold with another."""
    return {
        lease.id: get_slice(lease)
        for lease in box.leases.values()
        if lease.change_time is not None and lease.holding
    }


def _find_refusal(box: Box, slices: dict[str, float]) -> str | None:
    capacity = box.capacity
    if not capacity.max_suspended_leases:
        return "the box declares no room for suspended leases"
    slot_count, compute_units, uplink_mbps, suspended_count, changed_count = 0, 0.0, 0.0, 0, 0
    for lease in box.leases.values():
        if lease.capacity_state == "released" or lease.capacity_state in QUEUED_STATES:
            continue
        if lease.successor_id:
            if lease.id in slices:  # Its box may already have started the successor.
                return "a lease has a queued successor"
            excess = get_excess(box.leases[lease.successor_id], lease)
            slot_count += excess[0]
            compute_units += excess[1]
            uplink_mbps += excess[2]
        if lease.running and lease.id in slices:
            changed_count += 1
        if lease_mbps := slices.get(lease.id, get_slice(lease)):
            if not 0 < lease_mbps < math.inf:
                return "a slice must be 0 or a positive number"
            slot_count += lease.slot_count
            compute_units += lease.compute_units
            uplink_mbps += lease_mbps
        else:
            suspended_count += 1
    if changed_count < len(slices):
        return "a lease has ended or is revoked, or the box is offline"
    if suspended_count > capacity.max_suspended_leases:
        return f"the box keeps at most {capacity.max_suspended_leases} suspended leases"
    if (
        slot_count > capacity.slot_count
        or compute_units > capacity.compute_units * (1 + CAPACITY_TOLERANCE)
        or uplink_mbps > capacity.uplink_mbps * (1 + CAPACITY_TOLERANCE)
    ):
        return "the slices exceed the box's capacity"
    return None

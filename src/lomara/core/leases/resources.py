"""The memory and the GPUs that a box's leases have reserved."""

from lomara.core.commands import GrantLease
from lomara.core.leases.states import QUEUED_STATES
from lomara.core.state import Box, ClusterState, Job, Lease
from lomara.protocol.resources import NO_RESOURCES, Resources


def get_grant_resources(state: ClusterState, job: Job, grant: GrantLease) -> Resources:
    """An evaluation runs one member of a merged job, and needs only that task's resources."""
    spec = job.spec if grant.evaluation is None else state.tasks[grant.evaluation[0]].spec
    return spec.resources


def get_reserved_resources(box: Box, lease: Lease) -> Resources:
    """A lease and its queued successor never run together, so they reserve the larger amounts."""
    if lease.successor_id:
        return lease.resources.compute_maximum(box.leases[lease.successor_id].resources)
    return lease.resources


def compute_free_resources(box: Box) -> Resources:
    """An amount is negative if the box has lowered its declaration."""
    free = box.capacity.resources
    for lease in box.leases.values():
        if lease.holding and lease.capacity_state not in QUEUED_STATES:
            free = free.subtract(get_reserved_resources(box, lease))
    return free


def has_free_resources(box: Box, needed: Resources, predecessor: Lease | None = None) -> bool:
    if needed == NO_RESOURCES:
        return True
    if predecessor is not None:
        needed = needed.subtract(predecessor.resources)
    return compute_free_resources(box).covers(needed)


def exceeds_declared_resources(box: Box, lease: Lease) -> bool:
    """Whether the lease holds a resource of which the box's leases have too much."""
    if lease.resources == NO_RESOURCES:
        return False
    pairs = zip(lease.resources, compute_free_resources(box), strict=True)
    return any(held > 0 and free < 0 for held, free in pairs)

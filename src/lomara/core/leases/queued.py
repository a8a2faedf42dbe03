"""Queued grants: a box holds its next lease, and starts it when its predecessor is uploaded.

The box starts it without asking, so each rule that could fail by then is ensured beforehand.

| Rule | Ensured by |
| --- | --- |
| Capacity | The pair reserves the larger slice, and the predecessor's slice cannot change. |
| max_leases | A lease of such a job follows only one of the same job, and replaces it. |
| Staleness, sites, changes | It is in its job and its box from the grant, so it is revoked alike. |
| One update per version | It follows a lease of its own job only with a later base version. |
"""

from lomara.core.commands import GrantLease
from lomara.core.compatibility import guards_local_tensors
from lomara.core.context import Context
from lomara.core.jobs.demand import get_latest_version
from lomara.core.leases.lifecycle import (
    create_lease,
    find_training_refusal,
    get_base_version,
    get_excess,
    has_free_capacity,
    recompute_free_capacity,
    revoke_lease,
)
from lomara.core.leases.resources import has_free_resources
from lomara.core.state import Box, ClusterState, Job, Lease
from lomara.protocol.box import QUEUED_GRANTS_FEATURE
from lomara.protocol.errors import LomaraError


def queue_lease(context: Context, grant: GrantLease) -> None:
    state = context.state
    box, job = state.boxes[grant.box], state.jobs[grant.job]
    if reason := _find_refusal(state, box, job, grant):
        raise LomaraError("conflict", f"cannot apply {grant}: {reason}")
    lease = create_lease(state, box, job, grant)
    lease.capacity_state, lease.predecessor_id = "queued", grant.predecessor_id
    box.leases[grant.predecessor_id].successor_id = job.queued_leases[box.name] = lease.id
    (job.next_leases if box.name in job.leases else job.leases)[box.name] = lease.id
    recompute_free_capacity(box)
    context.observer.on_lease_queued(lease)


def _find_refusal(state: ClusterState, box: Box, job: Job, grant: GrantLease) -> str | None:
    predecessor = box.leases.get(grant.predecessor_id)
    if QUEUED_GRANTS_FEATURE not in box.capacity.features:
        return "the box does not declare queued grants"
    if predecessor is None or predecessor.capacity_state != "running" or predecessor.successor_id:
        return "the predecessor does not run, or has a successor"
    if grant.evaluation is not None or not predecessor.train:
        return "only a training lease can follow another"
    if not can_follow(state, job, predecessor):
        return "a lease of this job cannot follow the predecessor"
    if not has_free_capacity(box, *get_excess(grant, predecessor)):
        return "the slice exceeds the predecessor's and the box's free capacity"
    if not has_free_resources(box, job.spec.resources, predecessor):
        return "the memory or the GPUs exceed the predecessor's and the box's free ones"
    return find_training_refusal(box, job)


def can_follow(state: ClusterState, job: Job, predecessor: Lease) -> bool:
    """Whether a lease of the job's latest version may be queued behind `predecessor`."""
    spec, lease_id = job.spec, job.leases.get(predecessor.box)
    if spec.merge_family:  # A merge or a split would replace the job.
        return False
    if lease_id is None:
        return spec.max_leases is None
    return (
        lease_id == predecessor.id
        and predecessor.box not in job.next_leases
        and get_base_version(predecessor) < get_latest_version(state, job)
        and spec.encoding == "native"  # The predecessor's answer decides the residual.
        and not (spec.local_tensors and guards_local_tensors(state))  # It decides those too.
        and not exceeds_max_leases(state, job)
    )


def exceeds_max_leases(state: ClusterState, job: Job) -> bool:
    return job.lease_limit < state.tasks[job.tasks[0]].running_count


def revoke_unstartable_leases(context: Context, job: Job) -> None:
    """A pause or a lower max_leases lets the running leases finish, but starts no other."""
    state = context.state
    if job.demand == "train" and job.spec.max_leases is None:
        return
    is_closed = job.demand != "train" or exceeds_max_leases(state, job)
    for box_name, lease_id in list(job.queued_leases.items()):
        lease = state.boxes[box_name].leases[lease_id]
        if lease.is_interruptible and (is_closed or box_name not in job.next_leases):
            revoke_lease(context, lease)

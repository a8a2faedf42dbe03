"""The agreement with a gateway on the members of a sum, before it sends the sum's bytes.

Only the loss of its gateway's copy, or a raised min_boxes without min_sum_size, abandons one
reserved update. The members share a base version, so they become stale together. The commit of
another sum with one of them still refuses this one.
"""

from lomara.core.context import Context
from lomara.core.leases.lifecycle import (
    find_lease,
    get_job_leases,
    get_lease_jobs,
    move_lease,
    revoke_lease,
)
from lomara.core.state import ClusterState, Lease
from lomara.core.tasks.sites import enforce_open_sites
from lomara.core.tasks.usage import record_upload_bytes
from lomara.core.updates.min_boxes import enforce_min_boxes
from lomara.core.updates.unacknowledged import is_sum_premature
from lomara.protocol.link import MembersReserved, ReserveMembers, SumIncomplete


def record_incomplete_sum(state: ClusterState, report: SumIncomplete) -> None:
    for lease_id in report.leases:
        if (lease := find_lease(state, lease_id)) and lease.train and lease.decision == "open":
            lease.missing_boxes = report.missing_boxes


def reserve_members(context: Context, worker_name: str, report: ReserveMembers) -> MembersReserved:
    """Reserve every lease for the sum, or none of them. The worker becomes their upload_worker."""
    state = context.state
    leases = {lease_id: find_lease(state, lease_id) for lease_id in report.leases}
    for lease in leases.values():
        enforce_min_boxes(context, lease)  # At the commit, its bytes have already left the site.
        enforce_open_sites(context, lease)
    reservable = {
        lease_id: lease
        for lease_id, lease in leases.items()
        if lease is not None and _is_reservable(state, lease, report)
    }
    if len(reservable) == len(leases):
        # Also for a deferred sum: the leases that it waits for must upload to the same worker.
        for lease in reservable.values():
            lease.missing_boxes = ()
            if lease.upload_worker != worker_name:
                move_lease(context, lease.id, worker_name)
        members = list(reservable.values())
        if report.may_defer and members and not members[0].sum_id:
            can_grow = _can_grow(state, members)
            jobs = get_lease_jobs(state, members[0])
            if any(is_sum_premature(state, job, members, can_grow=can_grow) for job in jobs):
                if can_grow:
                    return MembersReserved(report.sum_id, [], is_deferred=True)
                for lease in members:  # They train again, with the boxes that the round needs.
                    revoke_lease(context, lease)
                return MembersReserved(report.sum_id, list(leases))
        for lease in reservable.values():
            if lease.result_state == "claimed":
                record_upload_bytes(state, lease)
            lease.apply_result_event("reserve")
            lease.sum_id = report.sum_id
    return MembersReserved(report.sum_id, [name for name in leases if name not in reservable])


def _can_grow(state: ClusterState, members: list[Lease]) -> bool:
    """After a split, only another lease from before it can join a sum of the merged model."""
    first, member_ids = members[0], {lease.id for lease in members}
    if first.job in state.jobs:
        return True
    site = state.boxes[first.box].site
    return any(
        lease.model_id == first.model_id
        and lease.id not in member_ids
        and lease.result_state in ("open", "claimed")
        and state.boxes[lease.box].site == site
        for job in get_lease_jobs(state, first)
        for lease in get_job_leases(state, job)
    )


def _is_reservable(state: ClusterState, lease: Lease, report: ReserveMembers) -> bool:
    return (
        lease.decision == "open"
        and lease.box not in state.revoked["box"]
        and not (report.is_exclusive and lease.sum_id not in ("", report.sum_id))
    )

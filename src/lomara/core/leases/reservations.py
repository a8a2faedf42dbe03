"""The agreement with a gateway on the members of a sum, before it sends the sum's bytes.

Only the loss of its gateway's copy, or a raised min_boxes without min_sum_size, abandons one
reserved update. The members share a base version, so they become stale together. The commit of
another sum with one of them still refuses this one.
"""

from lomara.core.context import Context
from lomara.core.leases.lifecycle import find_lease, get_lease_jobs, move_lease
from lomara.core.state import ClusterState, Lease
from lomara.core.tasks.usage import record_upload_bytes
from lomara.core.updates.commit import enforce_min_boxes
from lomara.core.updates.unacknowledged import is_sum_premature
from lomara.protocol.link import MembersReserved, ReserveMembers


def reserve_members(context: Context, worker_name: str, report: ReserveMembers) -> MembersReserved:
    """Reserve every lease for the sum, or none of them. The worker becomes their upload_worker."""
    state = context.state
    leases = {lease_id: find_lease(state, lease_id) for lease_id in report.leases}
    for lease in leases.values():
        enforce_min_boxes(context, lease)  # At the commit, its bytes have already left the site.
    reservable = {
        lease_id: lease
        for lease_id, lease in leases.items()
        if lease is not None and _is_reservable(state, lease, report)
    }
    if len(reservable) == len(leases):
        # Also for a deferred sum: the leases that it waits for must upload to the same worker.
        for lease in reservable.values():
            if lease.upload_worker != worker_name:
                move_lease(context, lease.id, worker_name)
        if report.may_defer and _is_deferred(state, list(reservable.values())):
            return MembersReserved(report.sum_id, [], is_deferred=True)
        for lease in reservable.values():
            if lease.result_state == "claimed":
                record_upload_bytes(state, lease)
            lease.apply_result_event("reserve")
            lease.sum_id = report.sum_id
    return MembersReserved(report.sum_id, [name for name in leases if name not in reservable])


def _is_deferred(state: ClusterState, leases: list[Lease]) -> bool:
    if not leases or leases[0].sum_id:
        return False
    return any(is_sum_premature(state, job, leases) for job in get_lease_jobs(state, leases[0]))


def _is_reservable(state: ClusterState, lease: Lease, report: ReserveMembers) -> bool:
    return (
        lease.decision == "open"
        and lease.box not in state.revoked["box"]
        and not (report.is_exclusive and lease.sum_id not in ("", report.sum_id))
    )

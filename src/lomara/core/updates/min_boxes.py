"""A site's min_boxes: no version with an update of the box has fewer boxes.

A receipt imposes that number on its round. These rules keep the round able to reach it.
"""

from collections.abc import Sequence

from lomara.core.context import Context
from lomara.core.jobs.demand import get_latest_version
from lomara.core.leases.lifecycle import (
    get_base_version,
    get_lease_jobs,
    get_lease_tasks,
    revoke_lease,
)
from lomara.core.state import ClusterState, Job, Lease
from lomara.core.tasks.records import get_lease_record
from lomara.protocol.eligibility import is_job_offered


def find_raised_minimum(state: ClusterState, lease: Lease) -> int | None:
    """Return the box's min_boxes if that exceeds both its grant's minimum and a round's."""
    rules = state.boxes[lease.box].capacity.privacy
    if rules is None:
        return None
    records = (get_lease_record(state, lease, task) for task in get_lease_tasks(state, lease))
    granted_minimum = max((record.spec.min_updates for record in records), default=0)
    rounds = (job.open_round for job in get_lease_jobs(state, lease))
    round_minimum = min((current.min_box_count for current in rounds), default=0)
    return rules.min_boxes if rules.min_boxes > max(granted_minimum, round_minimum) else None


def _has_left_site(state: ClusterState, lease: Lease) -> bool:
    """Whether the update may have been sent in a min_sum_size sum."""
    return bool(lease.sum_id) and state.gateway_sites.get(state.boxes[lease.box].site, 1) > 1


def enforce_min_boxes(context: Context, lease: Lease | None) -> None:
    """Revoke an open lease whose box has raised min_boxes, unless it has left in a sum.

    The partners' next sum would differ from that one by exactly this update.
    """
    state = context.state
    if lease is None or lease.decision != "open" or _has_left_site(state, lease):
        return
    if find_raised_minimum(state, lease):
        revoke_lease(context, lease)


def refuse_unreachable_sum(context: Context, leases: Sequence[Lease]) -> bool:
    """Reject a whole min_sum_size sum if no round could reach a member's raised min_boxes.

    Its boxes do not train that version again, so no later sum reveals one of them.
    """
    state = context.state
    if not _has_left_site(state, leases[0]):
        return False
    minimum = max(find_raised_minimum(state, lease) or 0 for lease in leases)
    jobs, box_names = get_lease_jobs(state, leases[0]), {lease.box for lease in leases}
    if not minimum or all(_count_reachable_boxes(state, job, box_names) >= minimum for job in jobs):
        return False
    for job in jobs:
        if get_base_version(leases[0]) == get_latest_version(state, job):
            job.contributors.update(box_names)
    for lease in leases:
        revoke_lease(context, lease)
    return True


def _count_reachable_boxes(state: ClusterState, job: Job, added_boxes: set[str]) -> int:
    """Count the boxes that the open round could have. This reads every box."""
    current = job.open_round
    online_boxes = {
        box.name
        for box in state.boxes.values()
        if box.worker
        and box.name not in job.contributors
        and is_job_offered(box.capacity, job.spec, job.tenants, job.tasks)
    }
    remote_count = current.remote.available_count if current.remote else 0
    return current.box_count + len((online_boxes | added_boxes) - current.boxes) + remote_count

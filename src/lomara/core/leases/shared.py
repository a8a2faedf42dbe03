"""Leases from before a split, whose update enters every group or none.

One group's max_staleness or max_versions must not cost another group such an update.
"""

from collections import defaultdict
from collections.abc import Iterator

from lomara.core.context import Context
from lomara.core.jobs.demand import get_open_version, get_version_limit
from lomara.core.leases.lifecycle import get_base_version, list_sibling_jobs, revoke_lease
from lomara.core.state import ClusterState, Job, Lease


def iterate_shared_leases(state: ClusterState, job: Job) -> Iterator[Lease]:
    """Yield the leases with an expected update that another group awaits too, oldest first."""
    for box_name, lease_id in job.leases.items():
        lease = state.boxes[box_name].leases[lease_id]
        if lease.job == job.name:
            return  # The inherited leases precede the job's own.
        is_expected = lease.decision == "open" and (lease.running or not lease.holding)
        if lease.train and is_expected and list_sibling_jobs(state, lease, job):
            yield lease


def revoke_leases_without_partners(context: Context, job: Job) -> None:
    """Revoke the inherited leases of each site that has fewer of them than its min_sum_size.

    No further lease of their model is granted, so their gateway could never send their sum. Nor
    could it complete the repetition of a sum that lacks some boxes.
    """
    state = context.state
    groups: defaultdict[tuple[str, str], list[Lease]] = defaultdict(list)  # By site and model.
    for box_name, lease_id in job.leases.items():
        lease = state.boxes[box_name].leases[lease_id]
        if lease.job == job.name:
            break
        if lease.train and lease.decision == "open":
            groups[state.boxes[box_name].site, lease.model_id].append(lease)
    for (site, _), group in groups.items():
        leases = [lease for lease in group if not lease.missing_boxes]
        for lease in group:
            if lease.missing_boxes:
                revoke_lease(context, lease)
        if len(leases) < state.gateway_sites.get(site, 1) and not any(x.sum_id for x in leases):
            for lease in leases:
                revoke_lease(context, lease)


def must_await_shared_lease(state: ClusterState, job: Job) -> bool:
    """Whether a seal would end a lease that another group's own rounds would still accept."""
    for lease in iterate_shared_leases(state, job):
        if not _is_last_round(state, job, lease):
            return False  # The later leases are no staler.
        for other in list_sibling_jobs(state, lease, job):
            end_time = other.open_round.open_time + other.spec.round_seconds
            if state.time < end_time or not _is_last_round(state, other, lease):
                return True
    return False


def _is_last_round(state: ClusterState, job: Job, lease: Lease) -> bool:
    """Whether no round of the job after the open one would accept the lease's update."""
    number = get_open_version(state, job) + 1
    if number > get_version_limit(state, job, "max_versions", number):
        return True
    staleness = number - 1 - get_base_version(lease)
    return staleness > get_version_limit(state, job, "max_staleness", number)

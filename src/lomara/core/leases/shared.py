"""Leases from before a split, whose update enters every group or none.

One group's max_staleness or max_versions must not cost another group such an update.
"""

from collections.abc import Iterator

from lomara.core.jobs.demand import get_open_version, get_version_limit
from lomara.core.leases.lifecycle import get_base_version, list_sibling_jobs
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

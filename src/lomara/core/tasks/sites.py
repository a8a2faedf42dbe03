"""Applying a task's `sites`, `evaluation_sites` and `min_sites` to this cell's boxes and leases."""

from lomara.core.boxes.site_rules import get_declared_capacity, set_declared_capacity
from lomara.core.compatibility import tracks_key_effects
from lomara.core.context import Context
from lomara.core.jobs.demand import get_open_version
from lomara.core.leases.lifecycle import (
    get_job_leases,
    get_lease_jobs,
    list_sibling_jobs,
    revoke_lease,
)
from lomara.core.rounds.reopening import recount_sites
from lomara.core.state import ClusterState, Job, Lease
from lomara.protocol.site_selection import is_site_selected, list_named_sites
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.values import parse_lease_id


def apply_site_selection(context: Context, job: Job) -> None:
    """Call when the job is new or its specs have changed, before its observer is notified."""
    state = context.state
    specs = [state.tasks[name].spec for name in job.tasks]
    selections = [item for spec in specs for item in (spec.sites, spec.evaluation_sites)]
    for site in list_named_sites(*selections):
        if site not in state.named_sites:
            _name_site(context, site)
    recount_sites(state, job)
    if job.spec.sites is not None:
        for lease in get_job_leases(state, job):
            is_selected = is_site_selected(job.spec.sites, state.boxes[lease.box].site)
            if lease.train and not is_selected and not list_sibling_jobs(state, lease, job):
                revoke_lease(context, lease)


def count_excluded_updates(
    state: ClusterState, job: Job, previous: TaskSpec, spec: TaskSpec
) -> int:
    """Count the open round's updates from the sites that `spec` newly excludes."""
    if previous.sites == spec.sites:
        return 0
    names = (parse_lease_id(entry.lease)[0] for entry in job.open_round.entries)
    sites = (
        box.site if (box := state.boxes.get(x)) else state.find_enrolled_site(x) for x in names
    )
    return sum(
        is_site_selected(previous.sites, site) and not is_site_selected(spec.sites, site)
        for site in sites
    )


def enforce_open_sites(context: Context, lease: Lease | None) -> None:
    """Revoke a lease whose site is excluded by a change that waits for the sealed round."""
    state = context.state
    if lease is None or lease.decision != "open" or not tracks_key_effects(state):
        return
    site, jobs = state.boxes[lease.box].site, get_lease_jobs(state, lease)
    if jobs and all(job.sealed_round and _is_excluded_next(state, job, site) for job in jobs):
        revoke_lease(context, lease)


def _is_excluded_next(state: ClusterState, job: Job, site: str) -> bool:
    for change in reversed(state.tasks[job.tasks[0]].pending_changes):
        if change.from_version <= get_open_version(state, job) and "sites" in change.changes:
            selection = change.changes["sites"]
            return not is_site_selected(selection and tuple(selection), site)
    return False


def _name_site(context: Context, site: str) -> None:
    """Let the capacities of the site's boxes tell them from those of other sites."""
    context.state.named_sites.add(site)
    for box in context.box_table.get_columns().list_site_boxes(site):
        set_declared_capacity(context, box, get_declared_capacity(box))
        context.observer.on_box_changed(box)

"""Applying a task's `sites`, `evaluation_sites` and `min_sites` to this cell's boxes and leases."""

from lomara.core.boxes.site_rules import get_declared_capacity, set_declared_capacity
from lomara.core.context import Context
from lomara.core.leases.lifecycle import get_job_leases, list_sibling_jobs, revoke_lease
from lomara.core.rounds.reopening import recount_sites
from lomara.core.state import Job
from lomara.protocol.site_selection import is_site_selected, list_named_sites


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


def _name_site(context: Context, site: str) -> None:
    """Let the capacities of the site's boxes tell them from those of other sites."""
    context.state.named_sites.add(site)
    for box in context.box_table.get_columns().list_site_boxes(site):
        set_declared_capacity(context, box, get_declared_capacity(box))
        context.observer.on_box_changed(box)

"""Letting a box train again whose update one cell discards after its site has moved to another."""

from collections import defaultdict
from collections.abc import Iterable

from lomara.core.cells.messages import ContributorsReleased
from lomara.core.cells.outbox import send_message, send_to_root
from lomara.core.context import Context
from lomara.core.jobs.demand import get_latest_version, refresh_demand
from lomara.core.state import ClusterState, Job


def release_moved_contributors(state: ClusterState, job: Job, box_names: Iterable[str]) -> None:
    """Call when this cell discards these boxes' updates of the latest version."""
    boxes_by_site: defaultdict[str, list[str]] = defaultdict(list)
    for name in sorted(job.moved_contributors.keys() & box_names):
        boxes_by_site[job.moved_contributors.pop(name)].append(name)
    tasks = [(name, state.tasks[name].id) for name in job.tasks]
    for site, names in boxes_by_site.items():
        _forward(state, ContributorsReleased(site, tasks, get_latest_version(state, job), names))


def deliver_release(context: Context, message: ContributorsReleased) -> None:
    state = context.state
    if _forward(state, message):
        return
    for name in dict.fromkeys(task.job for task in state.find_tasks(message.tasks)):
        job = state.jobs[name]
        if get_latest_version(state, job) == message.latest_version:
            job.contributors.difference_update(message.boxes)
            refresh_demand(context, job, changed=True)


def _forward(state: ClusterState, message: ContributorsReleased) -> bool:
    """Return False if this cell owns the site. The message follows each of its SiteExported."""
    cell = state.get_site_cell(message.site)
    if cell == state.cell:
        return False
    if state.is_root:
        send_message(state, [cell], message)
    else:
        send_to_root(state, message)
    return True

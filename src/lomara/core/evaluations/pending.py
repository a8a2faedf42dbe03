"""Which versions of a job's tasks each box has yet to evaluate.

A review derives this from the panels and the committed results. Whatever loses a result, the next
review finds it missing, and its evaluation is leased again.
"""

from collections.abc import Iterator
from functools import cache, partial

from lomara.core.cells.panels import divide_panel, send_panel_part
from lomara.core.context import Context
from lomara.core.evaluations.means import can_be_leased, review_means
from lomara.core.evaluations.panels import (
    list_contested_versions,
    list_missing_boxes,
    refresh_panel,
)
from lomara.core.evaluations.ranking import get_ranking
from lomara.core.evaluations.retries import (
    count_version_failures,
    find_boxes_to_replace,
    has_attempts_left,
    is_replacement_due,
)
from lomara.core.evaluations.state import OpenEvaluation, PendingEvaluation
from lomara.core.evaluations.strata import get_panel_size
from lomara.core.state import ClusterState, Job, Task, Version
from lomara.core.tasks.retention import apply_retention, get_version

# Of one task, besides the contested ones. Each keeps its model.
MAX_OPEN_VERSION_COUNT = 10
# Real seconds between reviews. Each missing result adds to them, which bounds the leader's load.
REVIEW_SECONDS = 0.5
REVIEW_SECONDS_PER_RESULT = 0.0002
# For a finished task, while no box can evaluate it.
IDLE_REVIEW_SECONDS = 5.0


def review_evaluations(context: Context, job: Job, accepts_leases: bool) -> None:
    """Recompute job.pending_evaluations, and set the time of the next review."""
    state = context.state
    tasks = [state.tasks[name] for name in job.tasks]
    previous, job.pending_evaluations = job.pending_evaluations, {}
    missing_count = 0
    for task in tasks:
        if task.spec.evaluation_box_count:
            missing_count += _review_task(context, job, task)
        elif task.open_evaluations:
            task.open_evaluations, task.evaluation_retries = {}, {}
            task.panel.parts, task.panel.sent_part = {}, None
            apply_retention(context, task)
    if not accepts_leases:
        job.pending_evaluations = {}
    for items in job.pending_evaluations.values():
        if len(tasks) > 1:  # No member's backlog precedes all of another's.
            items.sort(key=lambda item: item.version)
        items.sort(key=lambda item: item.is_deferred)
    job.evaluation_review_time = _compute_review_time(state, job, tasks, missing_count)
    if added_boxes := [name for name in job.pending_evaluations if name not in previous]:
        context.observer.on_evaluations_added(job, added_boxes)


def _compute_review_time(
    state: ClusterState, job: Job, tasks: list[Task], missing_count: int
) -> float | None:
    """Return None if only a publication or a command can give the job further evaluations."""
    if missing_count and (job.pending_evaluations or job.leases or any(map(_is_retrying, tasks))):
        return state.get_time_after(REVIEW_SECONDS + REVIEW_SECONDS_PER_RESULT * missing_count)
    if not (missing_count or any(_lacks_boxes(state, task) for task in tasks)):
        # Another cell may come to need this one's boxes.
        is_needed = state.has_cells and any(task.open_evaluations for task in tasks)
        is_running = tasks[0].status == "running"
        return state.get_time_after(IDLE_REVIEW_SECONDS) if is_needed and is_running else None
    seconds = REVIEW_SECONDS if tasks[0].status == "running" else IDLE_REVIEW_SECONDS
    return state.get_time_after(seconds + REVIEW_SECONDS_PER_RESULT * missing_count)


def request_review(state: ClusterState, task: Task, real_seconds: float = REVIEW_SECONDS) -> None:
    job, time = state.jobs[task.job], state.get_time_after(real_seconds)
    state.dormant_jobs.discard(job.name)
    if job.evaluation_review_time is None or time < job.evaluation_review_time:
        job.evaluation_review_time = time


def _lacks_boxes(state: ClusterState, task: Task) -> bool:
    required_count = task.spec.evaluation_box_count
    if required_count and not state.is_root:
        required_count = get_panel_size(state, task)
    return task.versions[-1].evaluation_count < required_count


def _is_retrying(task: Task) -> bool:
    return any(not retry.is_failing for retry in task.evaluation_retries.values())


def _review_task(context: Context, job: Job, task: Task) -> int:
    """Add the task's evaluations to job.pending_evaluations, and count its missing results."""
    state, latest = context.state, task.versions[-1]
    refresh_panel(context, task, find_boxes_to_replace(task))
    if state.active_cells:
        divide_panel(context, task)
        if task.panel.box_count != get_panel_size(state, task):
            refresh_panel(context, task, find_boxes_to_replace(task))
    if task.panel.has_changed:
        apply_retention(context, task)  # It ranks the versions, which decides the contested ones.
    required_numbers = _open_required_versions(state, task)
    pending: dict[int, list[str]] = {}  # The boxes that can be leased now, by version.
    closed_numbers, blocked_numbers, missing_count = [], [], 0
    panel = task.panel
    # A cell with a quota of 0 awaits no member, unless the root has yet to divide the panel.
    is_empty = not panel.members and (panel.box_count > 0 or not any(panel.quotas.values()))
    awaits_members = is_empty or panel.awaits_paused_site or is_replacement_due(task)
    is_ready = cache(partial(_is_ready, state, task))
    for number in sorted(task.open_evaluations):
        version = get_version(task, number)
        box_names = review_means(context, task, version, _list_awaited_boxes(state, task, version))
        held = task.open_evaluations[number].held
        may_get_member = (
            awaits_members
            and version.model_id is not None
            and version.evaluation_count < task.spec.evaluation_box_count
        )
        if not (box_names or held or may_get_member or version is latest):
            closed_numbers.append(number)
            continue
        missing_count += len(box_names) + len(held)
        unleased = [x for x in box_names if not _is_leased(state, job, x, task, number)]
        is_readable = version.model_id not in state.unreadable_blob_ids
        pending[number] = [x for x in unleased if is_readable and is_ready(x)]
        if not pending[number] and len(unleased) == len(box_names) and not held:
            blocked_numbers.append(number)
    optional_numbers = [number for number in pending if number not in required_numbers]
    closed_numbers += _select_skipped_versions(optional_numbers, blocked_numbers, latest.number)
    for number in closed_numbers:
        del task.open_evaluations[number]
        pending.pop(number, None)
    if closed_numbers:
        apply_retention(context, task)
    if task.status != "finished":  # A backlog is served in order, so its versions become complete.
        required_numbers.remove(latest.number)
    for number in sorted(pending, key=lambda number: number not in required_numbers):
        for name in pending[number]:
            item = _create_pending_evaluation(task, name, number)
            job.pending_evaluations.setdefault(name, []).append(item)
    if not state.is_root:
        send_panel_part(state, task)
    return missing_count


def _create_pending_evaluation(task: Task, box_name: str, number: int) -> PendingEvaluation:
    retry = task.evaluation_retries.get(box_name)
    return PendingEvaluation(
        task.spec.name,
        number,
        is_latest=number == task.versions[-1].number,
        failure_count=retry.failure_count if retry else 0,
        is_deferred=count_version_failures(task, box_name, number) > 1,
    )


def list_undecided_numbers(state: ClusterState, task: Task) -> list[int]:
    """Return the versions that further evaluations may prove better than the best one."""
    if task.spec.best_metric is None:
        return []
    panel, ranking = task.panel, get_ranking(task.spec)
    awaited = _iterate_awaited_versions(state, task)
    numbers = {version.number for version in awaited if ranking not in version.lost_rankings}
    return sorted(numbers.union(panel.candidate_numbers).difference(panel.candidate_numbers[:1]))


def is_evaluation_awaited(state: ClusterState, task: Task) -> bool:
    """Whether some version may get a further result from the present panel."""
    if not task.spec.evaluation_box_count:
        return False
    latest_number = task.versions[-1].number
    is_unopened = any(
        x.latest_number < latest_number for x in task.panel.parts.values() if x.members
    )
    return is_unopened or next(_iterate_awaited_versions(state, task), None) is not None


def _iterate_awaited_versions(state: ClusterState, task: Task) -> Iterator[Version]:
    for number in task.open_evaluations:
        version = get_version(task, number)
        if task.panel.awaits_paused_site or _list_awaited_boxes(state, task, version):
            yield version
    for part in task.panel.parts.values():
        for number in part.open_numbers:
            remote = task.find_version(number)
            if remote is None or remote.model_id is None:
                continue
            missing_boxes = set(list_missing_boxes(state, task, remote)) & part.members.keys()
            if part.awaits_paused_site or missing_boxes - part.failing_members.keys():
                yield remote


def _open_required_versions(state: ClusterState, task: Task) -> set[int]:
    """Open the latest version, and those that need results to decide the best one."""
    numbers = [task.versions[-1].number]
    for version in list_contested_versions(task):
        if _list_awaited_boxes(state, task, version):
            numbers.append(version.number)
    for number in numbers:
        task.open_evaluations.setdefault(number, OpenEvaluation())
    return set(numbers)


def _list_awaited_boxes(state: ClusterState, task: Task, version: Version) -> list[str]:
    if version.model_id is None:
        return []
    return [
        name
        for name in list_missing_boxes(state, task, version)
        if name in state.boxes and has_attempts_left(task, name, version.number)
    ]


def _select_skipped_versions(
    numbers: list[int], blocked_numbers: list[int], latest_number: int
) -> list[int]:
    """Return those of `numbers` that exceed the backlog, in which the latest version also counts.

    The oldest that no box can evaluate now go first. Then the backlog is thinned where it is
    densest, so a panel that cannot keep up evaluates an even sample of the versions.
    """
    excess_count = max(0, len(numbers) + 1 - MAX_OPEN_VERSION_COUNT)
    skipped = [number for number in numbers if number in blocked_numbers][:excess_count]
    kept = [number for number in numbers if number not in skipped] + [latest_number]
    while len(skipped) < excess_count:
        # The oldest stays, since the boxes are working on it.
        gaps = {index: kept[index + 1] - kept[index - 1] for index in range(len(kept) - 2, 0, -1)}
        skipped.append(kept.pop(min(gaps, key=gaps.__getitem__)))
    return skipped


def _is_leased(state: ClusterState, job: Job, box_name: str, task: Task, number: int) -> bool:
    if box_name not in job.leases:
        return False
    lease = state.boxes[box_name].leases[job.leases[box_name]]
    is_open_evaluation = not lease.train and lease.decision == "open"
    return is_open_evaluation and (lease.tasks[0], lease.base_versions[0]) == (
        task.spec.name,
        number,
    )


def _is_ready(state: ClusterState, task: Task, box_name: str) -> bool:
    retry = task.evaluation_retries.get(box_name)
    is_due = retry is None or retry.retry_time <= state.time
    return is_due and can_be_leased(task, state.boxes[box_name])

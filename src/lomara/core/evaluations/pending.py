"""The review of a job's evaluations, which recomputes the ones that each box may be leased.

It derives them from the root's record, the panels and the committed results. Whatever loses a
result, the next review finds it missing, and its evaluation is leased again.
"""

from lomara.core.cells.panels import send_panel_progress, update_panel
from lomara.core.compatibility import has_evaluation_record
from lomara.core.context import Context
from lomara.core.evaluations import budget, record
from lomara.core.evaluations.members import add_pending_evaluations, review_members
from lomara.core.evaluations.panels import is_mean_incomplete
from lomara.core.evaluations.state import OpenEvaluation
from lomara.core.evaluations.strata import get_panel_size
from lomara.core.evaluations.version_4 import review as version_4
from lomara.core.state import ClusterState, Job, Task
from lomara.core.tasks.retention import apply_retention, get_version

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
    for task, is_postponed in budget.iterate_members(state, job):
        if task.spec.evaluation_box_count and is_postponed:
            _close_unusable_versions(state, task)
            missing_count += _needs_review(state, task)
        elif task.spec.evaluation_box_count and has_evaluation_record(state):
            missing_count += _review_task(context, job, task, accepts_leases)
        elif task.spec.evaluation_box_count:
            missing_count += version_4.review_task(context, job, task)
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
    state.end_dormancy(job.name)
    if job.evaluation_review_time is None or time < job.evaluation_review_time:
        job.evaluation_review_time = time


def _lacks_boxes(state: ClusterState, task: Task) -> bool:
    if task.versions[-1].number not in task.open_evaluations:
        return False
    required_count = task.spec.evaluation_box_count
    if not state.is_root:
        required_count = get_panel_size(state, task)
    return task.versions[-1].evaluation_count < required_count


def _is_retrying(task: Task) -> bool:
    return any(not retry.is_failing for retry in task.evaluation_retries.values())


def postpone_review(state: ClusterState, job: Job, accepts_leases: bool) -> bool:
    """Leave the review to the next AdvanceTime and return True, if the budget is spent."""
    tasks = [state.tasks[name] for name in job.tasks]
    is_free = not job.spec.evaluation_box_count
    if is_free or not has_evaluation_record(state) or budget.can_review_at_once(state):
        return False
    request_review(state, tasks[0], 0.0)
    for task in tasks:
        _close_unusable_versions(state, task)
    if not accepts_leases:
        job.pending_evaluations = {}
    return True


def _needs_review(state: ClusterState, task: Task) -> bool:
    is_new = state.is_root and task.evaluation_record.last_number < 0
    is_requested = bool(record.list_requested_numbers(state, task))
    return is_new or is_requested or list(task.open_evaluations) != _list_open_numbers(state, task)


def _close_unusable_versions(state: ClusterState, task: Task) -> None:
    for number in list(task.open_evaluations):
        if get_version(task, number).model_id is None or not task.spec.evaluation_box_count:
            close_evaluation(state, task, number)


def close_evaluation(state: ClusterState, task: Task, number: int) -> None:
    """Lease the version no further, also if the job's next review is postponed."""
    if task.open_evaluations.pop(number, None) is not None:
        job, key = state.jobs[task.job], (task.spec.name, number)
        job.pending_evaluations = {
            name: others
            for name, items in job.pending_evaluations.items()
            if (others := [item for item in items if item.key != key])
        }


def _review_task(context: Context, job: Job, task: Task, accepts_leases: bool) -> int:
    """Add the task's evaluations to job.pending_evaluations, and count its missing results."""
    state, latest, previous_supply = context.state, task.versions[-1], task.panel.supply
    if state.is_root and task.evaluation_record.last_number < latest.number:
        apply_retention(context, task)
    update_panel(context, task)
    has_closed = _open_versions(state, task)
    requested_numbers = record.list_requested_numbers(state, task)
    progress, missing_boxes = review_members(context, task, requested_numbers, accepts_leases)
    budget.charge_review(state, task, task.panel.supply is not previous_supply)
    if state.is_root:
        record.review_record(context, task, progress, accepts_leases)
        if (numbers := record.list_requested_numbers(state, task)) != requested_numbers:
            requested_numbers, has_closed = numbers, True
            _open_versions(state, task)
    else:
        send_panel_progress(state, task, progress)
    if has_closed:
        apply_retention(context, task)
        requested_numbers = record.list_requested_numbers(state, task)

    # A backlog is served in order, so that its versions become complete.
    numbers = [latest.number] if task.status == "finished" else []
    numbers += requested_numbers
    if is_mean_incomplete(state, task, latest):
        numbers.append(latest.number)
    elif latest.number not in requested_numbers:
        missing_boxes.pop(latest.number, None)
    numbers = [x for x in dict.fromkeys(numbers) if x in task.open_evaluations]
    items = [(number, missing_boxes.get(number, [])) for number in numbers]
    add_pending_evaluations(state, job, task, items)
    held_count = sum(len(evaluation.held) for evaluation in task.open_evaluations.values())
    return max(held_count + sum(len(names) for _, names in items), bool(requested_numbers))


def _list_open_numbers(state: ClusterState, task: Task) -> list[int]:
    """The latest accepts results of new members, unless they could contradict a final best one."""
    spec, numbers = task.spec, set(record.list_requested_numbers(state, task))
    if task.status != "finished" or (spec.best_metric is None and spec.max_versions != 0):
        numbers.add(task.versions[-1].number)
    versions = map(task.find_version, sorted(numbers))
    return [version.number for version in versions if version and version.model_id]


def _open_versions(state: ClusterState, task: Task) -> bool:
    """Open exactly the versions that accept results. Return whether any other was open."""
    previous = task.open_evaluations
    task.open_evaluations = {
        number: previous.get(number) or OpenEvaluation()
        for number in _list_open_numbers(state, task)
    }
    return bool(previous.keys() - task.open_evaluations.keys())


def list_undecided_numbers(state: ClusterState, task: Task) -> list[int]:
    """Return the versions that further evaluations may prove better than the best one."""
    if not has_evaluation_record(state):
        return version_4.list_undecided_numbers(state, task)
    return record.list_undecided_versions(state, task)


def is_evaluation_awaited(state: ClusterState, task: Task) -> bool:
    """Whether some version is owed a result."""
    if not has_evaluation_record(state):
        return version_4.is_evaluation_awaited(state, task)
    return bool(task.evaluation_record.awaited_numbers)

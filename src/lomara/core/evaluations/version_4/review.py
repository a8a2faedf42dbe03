"""Each cell decides which versions its members evaluate."""

from collections.abc import Iterator
from functools import cache, partial

from lomara.core.cells.panels import send_panel_part, update_panel
from lomara.core.context import Context
from lomara.core.evaluations.means import review_means
from lomara.core.evaluations.members import (
    create_pending_evaluation,
    find_leased_evaluation,
    is_ready,
)
from lomara.core.evaluations.panels import list_candidates, list_missing_boxes
from lomara.core.evaluations.ranking import get_ranking
from lomara.core.evaluations.record import MAX_AWAITED_VERSION_COUNT
from lomara.core.evaluations.retries import count_version_failures, list_failing_boxes
from lomara.core.evaluations.state import MAX_FAILURE_COUNT, OpenEvaluation
from lomara.core.state import ClusterState, Job, Task, Version
from lomara.core.tasks.retention import apply_retention, get_version


def review_task(context: Context, job: Job, task: Task) -> int:
    """Add the task's evaluations to job.pending_evaluations, and count its missing results."""
    state, latest = context.state, task.versions[-1]
    update_panel(context, task)
    if task.panel.has_changed:
        apply_retention(context, task)  # It ranks the versions, which decides the contested ones.
    required_numbers = _open_required_versions(state, task)
    pending: dict[int, list[str]] = {}  # The boxes that can be leased now, by version.
    closed_numbers, blocked_numbers, missing_count = [], [], 0
    panel = task.panel
    # A cell with a quota of 0 awaits no member, unless the root has yet to divide the panel.
    is_empty = not panel.members and (panel.box_count > 0 or not any(panel.quotas.values()))
    awaits_members = is_empty or panel.awaits_paused_site or _is_replacement_due(task)
    is_box_ready = cache(partial(is_ready, state, task))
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
        unleased = [x for x in box_names if find_leased_evaluation(state, job, x, task) != number]
        is_readable = version.model_id not in state.unreadable_blob_ids
        pending[number] = [x for x in unleased if is_readable and is_box_ready(x)]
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
            item = create_pending_evaluation(task, name, number)
            job.pending_evaluations.setdefault(name, []).append(item)
    if not state.is_root:
        send_panel_part(state, task)
    return missing_count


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
            missing_boxes = set(_list_missing_boxes(state, task, remote)) & part.members.keys()
            if part.awaits_paused_site or missing_boxes - part.failing_members.keys():
                yield remote


def _open_required_versions(state: ClusterState, task: Task) -> set[int]:
    """Open the latest version, and those that need results to decide the best one."""
    numbers = [task.versions[-1].number]
    for version in _list_contested_versions(task):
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
        for name in _list_missing_boxes(state, task, version)
        if name in state.boxes and _has_attempts_left(task, name, version.number)
    ]


def _select_skipped_versions(
    numbers: list[int], blocked_numbers: list[int], latest_number: int
) -> list[int]:
    """Return those of `numbers` that exceed the backlog, in which the latest version also counts.

    The oldest that no box can evaluate now go first. Then the backlog is thinned where it is
    densest, so a panel that cannot keep up evaluates an even sample of the versions.
    """
    excess_count = max(0, len(numbers) + 1 - MAX_AWAITED_VERSION_COUNT)
    skipped = [number for number in numbers if number in blocked_numbers][:excess_count]
    kept = [number for number in numbers if number not in skipped] + [latest_number]
    while len(skipped) < excess_count:
        # The oldest stays, since the boxes are working on it.
        gaps = {index: kept[index + 1] - kept[index - 1] for index in range(len(kept) - 2, 0, -1)}
        skipped.append(kept.pop(min(gaps, key=gaps.__getitem__)))
    return skipped


def _list_contested_versions(task: Task) -> list[Version]:
    """Return the versions that need a result of every member, to decide which is the best."""
    return list_candidates(task) if len(task.panel.candidate_numbers) > 1 else []


def _list_missing_boxes(state: ClusterState, task: Task, version: Version) -> list[str]:
    is_contested = any(version is other for other in _list_contested_versions(task))
    return list_missing_boxes(state, task, version, is_contested)


def _is_replacement_due(task: Task) -> bool:
    """Return whether a failing member has had a lease since the panel was last selected."""
    panel = task.panel
    return any(
        name in panel.members and task.evaluation_retries[name].end_time >= panel.selection_time
        for name in list_failing_boxes(task)
    )


def _has_attempts_left(task: Task, box_name: str, number: int) -> bool:
    """A failing box gets one lease of each later version, unless the task needs it to finish."""
    if task.spec.max_versions == 0 and task.status != "finished":
        return True
    if count_version_failures(task, box_name, number) >= MAX_FAILURE_COUNT:
        return False
    retry = task.evaluation_retries.get(box_name)
    return retry is None or not retry.is_failing or retry.failed_version < number


def has_stopped_improving(state: ClusterState, task: Task) -> bool:
    """Whether a version far enough after the best has the metric, and none up to it can win."""
    panel, ranking = task.panel, get_ranking(task.spec)
    if ranking is None or panel.has_changed or not panel.candidate_numbers:
        return False
    start_number = max(panel.candidate_numbers[0], task.stopping_start_version)
    min_number = start_number + (task.spec.early_stopping_versions or 0)
    measured_numbers = [
        version.number
        for version in task.versions[max(0, min_number - task.versions[0].number) :]
        if (mean := ranking.get_mean(version)).weight or mean.non_finite_count
    ]
    # An undecided version before the best one can only make the plateau longer.
    return bool(measured_numbers) and not any(
        panel.candidate_numbers[0] < number <= measured_numbers[0]
        for number in list_undecided_numbers(state, task)
    )

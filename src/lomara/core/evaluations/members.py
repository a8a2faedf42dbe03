"""What one cell's members owe the versions that the root requests, and which they can be leased."""

from collections import Counter
from collections.abc import Iterable
from itertools import compress
from typing import NamedTuple

from lomara.core.context import Context
from lomara.core.evaluations.comparison import is_empty_result
from lomara.core.evaluations.means import can_be_leased, review_means
from lomara.core.evaluations.panels import list_missing_boxes
from lomara.core.evaluations.retries import count_version_failures, list_failing_boxes
from lomara.core.evaluations.state import (
    MEMBER_TIMEOUT_SECONDS,
    UNPROVEN_MEMBER_TIMEOUT_SECONDS,
    PanelProgress,
    PendingEvaluation,
)
from lomara.core.evaluations.strata import find_evaluators
from lomara.core.state import ClusterState, Job, Task, Version
from lomara.core.tasks.retention import get_version


class MemberReview(NamedTuple):
    progress: PanelProgress
    missing_boxes: dict[int, list[str]]  # By open version: the members that need a lease.


def review_members(
    context: Context, task: Task, requested_numbers: list[int], accepts_leases: bool
) -> MemberReview:
    """Call after refresh_panel, with each of requested_numbers in task.open_evaluations."""
    state, panel = context.state, task.panel
    expired = _find_expired_members(state, task, accepts_leases)
    paused_boxes = _list_paused_boxes(context, task)
    missing_boxes, complete_numbers = {}, []
    for number, evaluation in sorted(task.open_evaluations.items()):
        version, is_requested = get_version(task, number), number in requested_numbers
        excluded = {x for x in expired if not _has_attempt_left(state, task, x, version)}
        excluded.update(evaluation.abandoned_boxes)
        lacking = list_missing_boxes(state, task, version, is_requested)
        lacking = [name for name in lacking if name in panel.members and name not in excluded]
        names = review_means(context, task, version, [x for x in lacking if x in state.boxes])
        missing_boxes[number] = names
        is_owed = (
            evaluation.held
            or any(name not in expired or task.status == "finished" for name in names)
            or any(name not in state.boxes for name in lacking)  # Its replacement is due.
            or any(name not in version.results for name in paused_boxes)
        )
        if is_requested and not is_owed:
            complete_numbers.append(number)
    boxes = (state.boxes.get(name) for name in panel.members)
    progress = PanelProgress(
        revision=state.jobs[task.job].revision,
        complete_numbers=complete_numbers,
        online_count=sum(bool(box and box.worker) for box in boxes),
        withheld_count=_count_withheld_boxes(context, task),
        paused_count=sum(name not in panel.members for name in paused_boxes),
    )
    return MemberReview(progress, missing_boxes)


def _find_expired_members(state: ClusterState, task: Task, accepts_leases: bool) -> set[str]:
    """Return the members that have been offline or failing for so long that they owe nothing."""
    panel, start_times = task.panel, {}
    panel.proven_members = {name: None for name in panel.proven_members if name in panel.members}
    for name in panel.unavailable_members:
        if (box := state.boxes.get(name)) is None or box.worker is None:
            start_times[name] = box.offline_time if box else state.time
    short_timeouts = set()
    for name in list_failing_boxes(task):
        if name in panel.members and name not in start_times:
            start_times[name] = task.evaluation_retries[name].end_time
            if name not in panel.proven_members:
                short_timeouts.add(name)
    panel.outage_times = {
        name: panel.outage_times.get(name, time) if accepts_leases else state.time
        for name, time in start_times.items()
    }
    return {
        name
        for name, time in panel.outage_times.items()
        if state.time - time
        >= (UNPROVEN_MEMBER_TIMEOUT_SECONDS if name in short_timeouts else MEMBER_TIMEOUT_SECONDS)
    }


def _has_attempt_left(state: ClusterState, task: Task, box_name: str, version: Version) -> bool:
    """An expired member that is online still gets one lease of each latest version.

    A task that only evaluates needs the result to finish, so it never stops trying.
    """
    if task.spec.max_versions == 0:
        return True
    retry, box = task.evaluation_retries.get(box_name), state.boxes.get(box_name)
    if retry is None or box is None or box.worker is None:
        return False
    return version is task.versions[-1] and retry.failed_version < version.number


def _list_paused_boxes(context: Context, task: Task) -> list[str]:
    """Return the boxes that would fill the panel when their sites resume."""
    if not task.panel.awaits_paused_site:
        return []
    columns = context.box_table.get_columns()
    return list(compress(columns.row_indexes, find_evaluators(task, columns)[1].tolist()))


def _count_withheld_boxes(context: Context, task: Task) -> int:
    """Count the boxes that are fewer than min_sum_size beside their site's boxes without rows."""
    state, results = context.state, task.versions[-1].results
    if task.spec.max_versions != 0:
        return 0
    sites = {result.site for result in results.values() if is_empty_result(result)}
    if not (sites := {site for site in sites if state.gateway_sites.get(site, 1) > 1}):
        return 0
    columns = context.box_table.get_columns()
    boxes = compress(columns.boxes, find_evaluators(task, columns)[0].tolist())
    counts = Counter(box.site for box in boxes if box.site in sites and box.name not in results)
    return sum(count for site, count in counts.items() if count < state.gateway_sites[site])


def find_leased_evaluation(state: ClusterState, job: Job, box_name: str, task: Task) -> int | None:
    """Return the version of the task that the box is evaluating."""
    if box_name not in job.leases:
        return None
    lease = state.boxes[box_name].leases[job.leases[box_name]]
    is_evaluating = not lease.train and lease.decision == "open"
    return lease.base_versions[0] if is_evaluating and lease.tasks[0] == task.spec.name else None


def is_ready(state: ClusterState, task: Task, box_name: str) -> bool:
    retry = task.evaluation_retries.get(box_name)
    is_due = retry is None or retry.retry_time <= state.time
    return is_due and can_be_leased(task, state.boxes[box_name])


def create_pending_evaluation(task: Task, box_name: str, number: int) -> PendingEvaluation:
    retry = task.evaluation_retries.get(box_name)
    return PendingEvaluation(
        task.spec.name,
        number,
        is_latest=number == task.versions[-1].number,
        failure_count=retry.failure_count if retry else 0,
        is_deferred=count_version_failures(task, box_name, number) > 1,
    )


def add_pending_evaluations(
    state: ClusterState, job: Job, task: Task, missing_boxes: Iterable[tuple[int, list[str]]]
) -> None:
    """Append to job.pending_evaluations, in the order of missing_boxes."""
    numbers_by_box: dict[str, list[int]] = {}
    shared_items, failed_boxes = {}, set(task.evaluation_retries)
    for number, names in missing_boxes:
        if get_version(task, number).model_id not in state.unreadable_blob_ids:
            shared_items[number] = create_pending_evaluation(task, "", number)
            failed_boxes.update(task.open_evaluations[number].failure_counts)
            for name in names:
                numbers_by_box.setdefault(name, []).append(number)
    failing_boxes = set(list_failing_boxes(task))
    for name, numbers in numbers_by_box.items():
        if (leased_number := find_leased_evaluation(state, job, name, task)) in numbers:
            numbers = [number for number in numbers if number != leased_number]
        if not (numbers and is_ready(state, task, name)):
            continue
        items = [shared_items[number] for number in numbers]
        if name in failed_boxes:
            items = [create_pending_evaluation(task, name, number) for number in numbers]
        if name in failing_boxes:  # The older versions may be what makes it fail.
            items.sort(key=lambda item: not item.is_latest)
        job.pending_evaluations.setdefault(name, []).extend(items)

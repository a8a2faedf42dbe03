"""Ending a task whose best_metric has not improved for early_stopping_versions."""

import math

from lomara.core.compatibility import has_evaluation_record
from lomara.core.context import Context
from lomara.core.evaluations.ranking import (
    find_decided_best,
    find_standing,
    get_last_settled_number,
)
from lomara.core.evaluations.version_4 import review as version_4
from lomara.core.state import ClusterState, Job, Task
from lomara.core.tasks.ending import apply_last_version, find_earliest_end


def stop_if_not_improving(context: Context, job: Job) -> None:
    """Call after the job's versions have been ranked."""
    state = context.state
    if not (job.spec.early_stopping_versions and state.is_root):
        return
    task = state.tasks[job.tasks[0]]
    if task.stop_version is not None or task.has_ended or not _has_stopped_improving(state, task):
        return
    number = find_earliest_end(state, job)
    if job.spec.max_versions is None or number < job.spec.max_versions:
        task.stop_version = number
        apply_last_version(context, task)


def _has_stopped_improving(state: ClusterState, task: Task) -> bool:
    """Whether a version far enough after the best has lost, and none up to it can still win."""
    if not has_evaluation_record(state):
        return version_4.has_stopped_improving(state, task)
    record, best, standing = task.evaluation_record, find_decided_best(task), find_standing(task)
    if record.ranking is None or standing is None:
        return False
    best_number = best.number if best else -1
    if any(x > best_number for x in task.panel.candidate_numbers):
        return False
    min_number = max(best_number, standing.improvement_number, task.stopping_start_version)
    min_number += task.spec.early_stopping_versions or 0
    # An awaited version before the best one can only make the plateau longer.
    end_number = min((x for x in record.awaited_numbers if x > best_number), default=math.inf)
    if not record.ranking.uses_evaluation:
        end_number = min(end_number, get_last_settled_number(task) + 1)
    versions = task.versions[max(0, min_number - task.versions[0].number) :]
    measured = filter(record.ranking.is_measured, versions)
    numbers = {version.number for version in measured if version.number < end_number}
    # Without comparable means, the estimate decides, at least one version later.
    estimate = standing.estimate
    if estimate and estimate.is_plateau and estimate.number in numbers - {min_number}:
        return True
    return bool(numbers.difference(record.skipped_numbers, standing.incomparable_numbers))

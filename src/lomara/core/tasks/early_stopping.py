"""Ending a task whose best_metric has not improved for early_stopping_versions."""

from lomara.core.context import Context
from lomara.core.evaluations.pending import list_undecided_numbers
from lomara.core.evaluations.ranking import get_ranking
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

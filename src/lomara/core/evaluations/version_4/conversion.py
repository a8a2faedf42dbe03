"""Fills each task's evaluation record from the marks of cluster version 4."""

from lomara.core.context import Context
from lomara.core.evaluations import record as records
from lomara.core.evaluations.pending import request_review
from lomara.core.evaluations.ranking import count_pairs, get_ranking, is_better, is_ranked
from lomara.core.evaluations.version_4.ranking import is_open
from lomara.core.evaluations.version_4.review import is_evaluation_awaited, list_undecided_numbers
from lomara.core.state import ClusterState, EvaluationRecord, Standing, Task, Version
from lomara.core.tasks.retention import list_versions


def convert_evaluations(context: Context) -> None:
    state = context.state
    for task in state.tasks.values():
        if state.is_root:
            _create_record(context, task)
        else:  # Until the root's next definition.
            task.panel.candidate_numbers = sorted(task.open_evaluations)
        for version in list_versions(task):
            version.lost_rankings = ()
            answered = (name for name in version.results if name in task.panel.members)
            task.panel.proven_members |= dict.fromkeys(answered)
        if task.spec.evaluation_box_count:
            request_review(state, task, 0.0)


def _create_record(context: Context, task: Task) -> None:
    state, panel, ranking = context.state, task.panel, get_ranking(task.spec)
    retained = [version for version in list_versions(task) if version.model_id]
    record = EvaluationRecord(task.versions[-1].number, ranking=ranking)
    if task.spec.evaluation_box_count:
        record.awaited_numbers = _list_awaited_numbers(state, task, retained)
        record.expected_count = len(panel.list_all_members())
    if (latest := task.versions[-1]).number == 0 and latest.evaluation_count:
        record.common_scalars = list(task.spec.scalars)
    panel.candidate_numbers, panel.has_changed = panel.candidate_numbers[:1], True
    if ranking is not None:
        record.standings = [Standing(ranking, next(iter(panel.candidate_numbers), None))]
    task.evaluation_record = record
    records.update_record(context, task, retained)
    if task.spec.evaluation_box_count:
        records.invalidate_progress(context, task)


def _list_awaited_numbers(state: ClusterState, task: Task, retained: list[Version]) -> list[int]:
    """A best version that was final stays so."""
    numbers = set(list_undecided_numbers(state, task))
    ranking = get_ranking(task.spec)
    if task.has_ended and not numbers and (ranking or not is_evaluation_awaited(state, task)):
        return []
    numbers.update(version.number for version in retained if is_open(task, version))
    best = next((x for x in retained if [x.number] == task.panel.candidate_numbers[:1]), None)
    if ranking and best:  # A version could be marked as lost before its last results.
        numbers.update(
            version.number
            for version in retained
            if is_ranked(version, ranking)
            and count_pairs(version, best, ranking) >= task.spec.evaluation_box_count
            and is_better(task, version, best, ranking)
        )
    return sorted(numbers)

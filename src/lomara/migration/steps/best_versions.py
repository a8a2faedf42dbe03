"""Keeps each task's best versions, and the boxes that its evaluation means already include."""

from lomara.core.state import BoxResult, ClusterState, Ranking, Task
from lomara.migration.frozen.core import state as frozen
from lomara.migration.frozen.core.evaluations import is_final
from lomara.migration.frozen.core.ranking import get_ranking, select_best
from lomara.migration.frozen.core.retention import list_versions

# Format 3 stored no result of a single box. A comparison requests one with a later revision.
_UNKNOWN_REVISION = -1


def keep_best_versions(previous: frozen.ClusterState, state: ClusterState) -> None:
    for name, task in state.tasks.items():
        _list_evaluated_boxes(previous.tasks[name], task)
        _mark_lost_rankings(previous.tasks[name], task)


def _list_evaluated_boxes(previous: frozen.Task, task: Task) -> None:
    versions = task.kept_versions + task.versions
    for stored, version in zip(list_versions(previous), versions, strict=True):
        if len(stored.evaluated_boxes) < stored.evaluation_count:
            version.has_deleted_results = version.has_earlier_evaluations = True
        elif version.model_id:
            for box_name in sorted(stored.evaluated_boxes):
                version.results[box_name] = BoxResult(0.0, {}, _UNKNOWN_REVISION)


def _mark_lost_rankings(previous: frozen.Task, task: Task) -> None:
    """Only a version that still awaits evaluations can replace the stored best one."""
    retained = [version for version in list_versions(previous) if version.model_id]
    current = get_ranking(previous.spec)
    for ranking in filter(None, dict.fromkeys([current, *previous.rankings])):
        if (best := select_best(retained, ranking)) is None:
            continue
        if ranking == current:
            task.panel.candidate_numbers = [best.number]
        converted = Ranking(ranking.metric, ranking.is_maximal, ranking.uses_evaluation)
        for stored in retained:
            is_decided = stored.is_fully_evaluated or is_final(previous, stored)
            if stored is not best and is_decided and (version := task.find_version(stored.number)):
                version.lost_rankings += (converted,)

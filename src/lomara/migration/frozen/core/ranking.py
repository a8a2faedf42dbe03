"""Which version of a task is the best. A missing or non-finite result is never an advantage."""

import math
from collections.abc import Iterable

from lomara.migration.frozen.core.evaluations import is_final
from lomara.migration.frozen.core.metrics import get_evaluation_range
from lomara.migration.frozen.core.state import Ranking, Task, Version
from lomara.migration.frozen.protocol.tasks import TaskSpec

MAX_RANKING_COUNT = 10


def get_ranking(spec: TaskSpec) -> Ranking | None:
    if spec.best_metric is None:
        return None
    return Ranking(spec.best_metric, spec.is_best_maximal, spec.evaluation_box_count > 0)


def record_ranking(task: Task, spec: TaskSpec) -> None:
    """Retain the best version under `spec`, also while the task has another spec."""
    if ranking := get_ranking(spec):
        others = [other for other in task.rankings if other != ranking]
        task.rankings = [*others, ranking][-MAX_RANKING_COUNT:]


def _compute_score(version: Version, ranking: Ranking) -> float:
    """A lower score is better."""
    mean = ranking.get_mean(version)
    return ranking.sign * mean.total / mean.weight


def _count_results(version: Version, ranking: Ranking) -> int:
    """Return 0 for a training metric, of which no number of results is expected."""
    return get_evaluation_range(version, ranking.metric).count if ranking.uses_evaluation else 0


def _measure_completeness(version: Version, ranking: Ranking) -> float:
    """Versions that have every result that was requested are equal, whatever their number."""
    count = _count_results(version, ranking)
    report_count = count + ranking.get_mean(version).non_finite_count
    has_all_results = version.is_fully_evaluated and report_count == version.evaluation_count
    return math.inf if ranking.uses_evaluation and has_all_results else count


def _is_better_with_fewer_results(version: Version, rival: Version, ranking: Ranking) -> bool:
    """Give the samples that `version` lacks the worst value that a box reported for either."""
    if version.pending_count:
        return False
    ranges = [get_evaluation_range(item, ranking.metric) for item in (version, rival)]
    worst_score = max(ranking.sign * x for item in ranges for x in (item.minimum, item.maximum))
    fraction = min(1.0, ranking.get_mean(version).weight / ranking.get_mean(rival).weight)
    score = fraction * _compute_score(version, ranking) + (1 - fraction) * worst_score
    rival_score = _compute_score(rival, ranking)
    return score < rival_score and not math.isclose(score, rival_score, rel_tol=1e-12)


def select_best(versions: Iterable[Version], ranking: Ranking) -> Version | None:
    """Of equally good versions, return the first."""
    ranked = [version for version in versions if ranking.get_mean(version).weight > 0]
    min_count = min((ranking.get_mean(x).non_finite_count for x in ranked), default=0)
    ranked = [x for x in ranked if ranking.get_mean(x).non_finite_count == min_count]
    best = None
    while ranked:  # The comparison is not transitive, so it starts with the most results.
        completeness = max(_measure_completeness(version, ranking) for version in ranked)
        peers = (x for x in ranked if _measure_completeness(x, ranking) == completeness)
        best = min(peers, key=lambda version: _compute_score(version, ranking))
        ranked = [
            version
            for version in ranked
            if _measure_completeness(version, ranking) < completeness
            and _is_better_with_fewer_results(version, best, ranking)
        ]
    return best


def _list_complete_versions(task: Task, versions: list[Version], ranking: Ranking) -> list[Version]:
    """Return those with evaluation_box_count results or, in a smaller fleet, with the most."""
    counts = [_count_results(version, ranking) for version in versions]
    min_count = min(task.spec.evaluation_box_count, max(counts, default=0))
    return [version for version, count in zip(versions, counts, strict=True) if count >= min_count]


def list_best_numbers(task: Task, versions: list[Version], format_version: int) -> set[int]:
    """Return the numbers of those `versions` that are the best by some ranking, or may yet be."""
    current = get_ranking(task.spec)
    if format_version < 3:  # It compares the means as they stand.
        if current is None:
            return set()
        ranked = [version for version in versions if current.get_mean(version).weight > 0]
        return {min(ranked, key=lambda x: _compute_score(x, current)).number} if ranked else set()
    selected: list[Version | None] = []
    for ranking in filter(None, {current, *task.rankings}):
        selected.append(select_best(versions, ranking))
        if ranking.uses_evaluation:
            final = [version for version in versions if is_final(task, version)]
            complete = _list_complete_versions(task, final, ranking)
            selected += [select_best(final, ranking), select_best(complete, ranking)]
            selected += [version for version in versions if not is_final(task, version)]
    return {version.number for version in selected if version}

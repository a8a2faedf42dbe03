"""Which version of a task is the best. A missing or non-finite result is never an advantage.

Comparisons on common boxes can form cycles, so a ranking of the retained versions could change
when a model is deleted. Each version is therefore compared once with the best of the decided ones,
when record.py finds that neither is owed a result.

A site with min_sum_size evaluates no version twice, so versions whose means have other boxes or
settings can be *incomparable*. Each of those keeps its model until a comparable version beats it,
and pool_offsets.py estimates which of them is the best.
"""

from collections.abc import Iterable
from itertools import chain

from lomara.core.evaluations.comparison import (
    NO_DIFFERENCE,
    compare_evaluations,
    compare_means,
    compare_site_training,
    has_only_means,
    list_paired_names,
)
from lomara.core.evaluations.pool_offsets import (
    compute_score,
    has_pool,
    prune_offsets,
    update_estimate,
)
from lomara.core.state import PoolEstimate, Ranking, Standing, Task, Version
from lomara.protocol.tasks import TaskSpec

MAX_RANKING_COUNT = 10
# Of one ranking. Each keeps its model.
MAX_INCOMPARABLE_VERSION_COUNT = 5


def get_ranking(spec: TaskSpec) -> Ranking | None:
    if spec.best_metric is None:
        return None
    return Ranking(spec.best_metric, spec.is_best_maximal, spec.evaluation_box_count > 0)


def record_ranking(task: Task, spec: TaskSpec) -> None:
    """Retain the best version under `spec`, also while the task has another spec."""
    if ranking := get_ranking(spec):
        others = [other for other in task.rankings if other != ranking]
        task.rankings = [*others, ranking][-MAX_RANKING_COUNT:]


def list_rankings(task: Task) -> list[Ranking]:
    """Return the present ranking first, and then the earlier and the scheduled ones."""
    return [x for x in dict.fromkeys([get_ranking(task.spec), *task.rankings]) if x]


def is_ranked(version: Version, ranking: Ranking) -> bool:
    return version.model_id is not None and ranking.get_mean(version).weight > 0


def find_standing(task: Task) -> Standing | None:
    """Return the standing of the present ranking."""
    record = task.evaluation_record
    return next((x for x in record.standings if x.ranking == record.ranking), None)


def find_decided_best(task: Task) -> Version | None:
    """Return the best of the decided versions by the present ranking."""
    number = standing.best_number if (standing := find_standing(task)) else None
    return None if number is None else task.find_version(number)


def list_incomparable_numbers(task: Task) -> list[int]:
    """Return the retained versions that may be better, but that no result can decide."""
    return list(standing.incomparable_numbers) if (standing := find_standing(task)) else []


def count_pairs(first: Version, second: Version, ranking: Ranking) -> int:
    return len(list_paired_names(first.results, second.results, ranking.metric))


def is_better(task: Task, version: Version, rival: Version, ranking: Ranking) -> bool:
    """Of two equally good versions, the earlier one is better."""
    if not ranking.uses_evaluation:
        difference = compare_site_training(version, rival, ranking)
    elif has_only_means(version) and has_only_means(rival):
        max_count = task.spec.evaluation_box_count
        count, rival_count = (min(x.evaluation_count, max_count) for x in (version, rival))
        if count != rival_count:
            return count > rival_count
        difference = compare_means(version, rival, ranking)
    else:
        difference = compare_evaluations(version, rival, ranking)
    return (difference, version.number) < (NO_DIFFERENCE, rival.number)


def _are_comparable(first: Version, second: Version, ranking: Ranking) -> bool:
    """Whether no further evaluation is needed to compare them on most of their boxes."""
    if not ranking.uses_evaluation or (has_only_means(first) and has_only_means(second)):
        return True
    max_count = max(first.evaluation_count, second.evaluation_count)
    return 2 * count_pairs(first, second, ranking) > max_count


def update_standing(task: Task, standing: Standing, version: Version) -> list[int]:
    """Compare a version that has just been decided with those that no version has beaten.

    Return the numbers of the versions that MAX_INCOMPARABLE_VERSION_COUNT forces out.
    """
    ranking, number = standing.ranking, standing.best_number
    if not is_ranked(version, ranking) or version.number == number:
        return []
    best = None if number is None else task.find_version(number)
    # No box evaluates the best version of another ranking again.
    is_present = ranking == task.evaluation_record.ranking
    if is_present and ranking.uses_evaluation and (standing.estimate or has_pool(version)):
        if best and not standing.estimate:
            standing.estimate = update_estimate(None, best, ranking)
        standing.estimate = update_estimate(standing.estimate, version, ranking)
        return _update_pooled_standing(task, standing, standing.estimate, version)
    if best is None or (
        (is_present or _are_comparable(version, best, ranking))
        and is_better(task, version, best, ranking)
    ):
        standing.best_number = version.number
    return []


def _is_decidable(first: Version, second: Version, ranking: Ranking) -> bool:
    """Whether is_better has evidence, when either version may have a min_sum_size mean."""
    if not (has_pool(first) or has_pool(second)) or count_pairs(first, second, ranking):
        return True
    if has_only_means(first) or has_only_means(second):  # Format 3 stored only the boxes' names.
        return first.results.keys() == second.results.keys()
    results = chain(first.results.values(), second.results.values())
    is_finite = all(ranking.metric in result.scalars for result in results)
    return not is_finite and compare_evaluations(first, second, ranking).non_finite_count != 0


def _update_pooled_standing(
    task: Task, standing: Standing, estimate: PoolEstimate, version: Version
) -> list[int]:
    ranking, numbers = standing.ranking, (standing.best_number, *standing.incomparable_numbers)
    found = (task.find_version(x) for x in numbers if x is not None and x != version.number)
    unbeaten, has_won, has_lost = [], False, False
    for rival in filter(None, found):
        if not _is_decidable(version, rival, ranking):
            unbeaten.append(rival)
        elif is_better(task, version, rival, ranking):
            has_won = True
        else:
            unbeaten.append(rival)
            has_lost = True
    if not has_lost:
        unbeaten.append(version)
    if len(unbeaten) > 1:
        unbeaten.sort(key=lambda x: (compute_score(estimate, x, ranking), x.number))
    kept = unbeaten[: 1 + MAX_INCOMPARABLE_VERSION_COUNT]
    standing.best_number = kept[0].number
    standing.incomparable_numbers = tuple(sorted(x.number for x in kept[1:]))
    if kept[0] is version or (has_won and not has_lost):
        standing.improvement_number = max(standing.improvement_number, version.number)
    prune_offsets(estimate, kept)
    return [x.number for x in unbeaten[len(kept) :]]


def select_group_winners(
    task: Task, versions: Iterable[Version], ranking: Ranking
) -> list[Version]:
    """Return the best of each group of comparable versions, in the order of the groups."""
    winners: list[Version] = []
    for version in (x for x in versions if is_ranked(x, ranking)):
        for index, winner in reversed(list(enumerate(winners))):
            if _are_comparable(version, winner, ranking):
                if is_better(task, version, winner, ranking):
                    winners[index] = version
                break
        else:
            winners.append(version)
    return winners


def select_pool_winners(versions: Iterable[Version], ranking: Ranking) -> set[int]:
    """Return the best of each group of pooled versions with equal boxes and settings.

    Unlike select_group_winners, it reads each result once.
    """
    winners: dict[frozenset[tuple[str, int]], Version] = {}
    for version in (x for x in versions if is_ranked(x, ranking) and has_pool(x)):
        key = frozenset((name, result.revision) for name, result in version.results.items())
        if key not in winners or compare_means(version, winners[key], ranking) < NO_DIFFERENCE:
            winners[key] = version
    return {version.number for version in winners.values()}


def select_provisional_best(task: Task, undecided: list[Version]) -> Version | None:
    """Return the best version by the results so far. Those of a minority select none."""
    record, best = task.evaluation_record, find_decided_best(task)
    if (ranking := record.ranking) is None:
        return None

    def is_improvement(version: Version, rival: Version) -> bool:
        min_count = 1
        if version.evaluation_count <= rival.evaluation_count:
            min_count += record.available_count // 2
        return (
            len(version.results) >= min_count
            and count_pairs(version, rival, ranking) >= min_count
            and is_better(task, version, rival, ranking)
        )

    # Partial results must not reverse the order of two versions that have more.
    leaders = [best] if best else []
    for version in sorted(undecided, key=lambda version: -version.evaluation_count):
        if is_ranked(version, ranking) and all(is_improvement(version, x) for x in leaders):
            leaders = [*leaders[:1], version]
    return leaders[-1] if leaders else None


def get_last_settled_number(task: Task) -> int:
    """Return the last version whose training metrics can change no more.

    Scalars of the received model arrive with the next max_staleness + 1 versions.
    """
    latest, count = task.versions[-1], task.spec.max_staleness + 1
    has_base_scalars = any(x.round_metrics is not None for x in task.versions[-count:])
    return latest.number - count * has_base_scalars

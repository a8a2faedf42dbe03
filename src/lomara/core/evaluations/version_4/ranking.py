"""Which version of a task is the best. A missing or non-finite result is never an advantage.

Comparisons on common boxes are not transitive. So the versions challenge the best one in order,
and one that has lost conclusively is marked, and never compared again.
"""

from lomara.core.context import Context
from lomara.core.evaluations.comparison import (
    NO_DIFFERENCE,
    compare_means,
    compare_results,
    compare_training,
    has_only_means,
    list_common_names,
    list_paired_names,
)
from lomara.core.evaluations.panels import list_lacking_members
from lomara.core.evaluations.ranking import get_ranking, list_rankings
from lomara.core.state import ClusterState, Ranking, Task, Version

# For each ranking: the best version, and those that further evaluations may prove better.
MAX_CANDIDATE_COUNT = 3


def is_open(task: Task, version: Version) -> bool:
    """Whether the version may get further results."""
    number = version.number
    return number in task.open_evaluations or any(
        part.is_open(number) for part in task.panel.parts.values()
    )


class _Comparator:
    """Compares the versions of one task by one ranking."""

    def __init__(self, state: ClusterState, task: Task, ranking: Ranking) -> None:
        self._state, self._task, self._ranking = state, task, ranking
        self._awaited_members: dict[int, set[str]] = {}  # By version number.
        self._unavailable_members = set(task.panel.list_all_unavailable_members())

    def _get_awaited_members(self, version: Version) -> set[str]:
        """Return the available members whose result the version lacks."""
        if version.number not in self._awaited_members:
            names = set(list_lacking_members(self._state, self._task, version))
            names.difference_update(self._unavailable_members)
            self._awaited_members[version.number] = names
        return self._awaited_members[version.number]

    def is_improvement(self, later: Version, earlier: Version) -> bool:
        """Whether the results so far make `later` the better version."""
        ranking, pair = self._ranking, (later.results, earlier.results)
        if not ranking.uses_evaluation:
            return compare_training(later, earlier, ranking) < NO_DIFFERENCE
        if has_only_means(later) and has_only_means(earlier):
            return self._has_better_mean(later, earlier)
        awaited_count = len(self._get_awaited_members(later) | self._get_awaited_members(earlier))
        names = list_paired_names(*pair, ranking.metric)
        if not names and not awaited_count:
            # A site with min_sum_size evaluates no version twice, so only its means remain.
            names = list_common_names(*pair, ranking.metric)
        if not names:
            is_unpairable = has_only_means(earlier) and not awaited_count
            return is_unpairable and self._has_better_mean(later, earlier)
        if len(names) <= awaited_count and later.evaluation_count <= earlier.evaluation_count:
            return False
        return compare_results(*pair, names, ranking) < NO_DIFFERENCE

    def _has_better_mean(self, later: Version, earlier: Version) -> bool:
        max_count = self._task.spec.evaluation_box_count
        count, other_count = (min(x.evaluation_count, max_count) for x in (later, earlier))
        if count != other_count:
            return count > other_count
        return compare_means(later, earlier, self._ranking) < NO_DIFFERENCE

    def has_lost(self, version: Version, rival: Version) -> bool:
        """Whether `rival` is better, and no expected result can change that."""
        ranking, pair = self._ranking, (rival.results, version.results)
        if not ranking.uses_evaluation:
            return True
        awaited = self._get_awaited_members(version)
        if (awaited or self._task.panel.awaits_any_paused_site) and is_open(self._task, version):
            return False
        if not self._get_awaited_members(rival) <= awaited:
            return False
        names = list_paired_names(*pair, ranking.metric)
        # A model is not deleted for the results of a minority, while the other members may follow.
        unpaired = (awaited | self._unavailable_members).difference(names)
        if len(names) <= min(len(unpaired), version.evaluation_count // 2):
            return False
        difference = compare_results(*pair, names, ranking)
        return (difference, rival.number) < (NO_DIFFERENCE, version.number)

    def select_best(self, versions: list[Version]) -> Version:
        """Of equally good versions, return the first."""
        best = versions[0]
        for version in versions[1:]:
            if self.is_improvement(version, best):
                best = version
        return best

    def _list_complete_versions(self, versions: list[Version]) -> list[Version]:
        return [version for version in versions if not self._get_awaited_members(version)]

    def _omit_complete_losers(self, versions: list[Version]) -> list[Version]:
        """Rank the complete versions first, so that partial results cannot reverse their order."""
        complete = self._list_complete_versions(versions)
        if not 1 < len(complete) < len(versions):
            return versions
        best = self.select_best(complete)
        lost_numbers = {x.number for x in complete if x is not best and self.has_lost(x, best)}
        return [version for version in versions if version.number not in lost_numbers]

    def select_candidates(self, versions: list[Version]) -> tuple[list[Version], list[Version]]:
        """Return the candidates, best first, and the versions that are out of the ranking."""
        candidates: list[Version] = []
        remaining = self._omit_complete_losers(versions)
        while remaining and len(candidates) < MAX_CANDIDATE_COUNT:
            eligible = remaining
            if len(candidates) == MAX_CANDIDATE_COUNT - 1:
                # The missing results of the other candidates may prove a complete version better.
                eligible = self._list_complete_versions(remaining) or remaining
            best = self.select_best(eligible)
            candidates.append(best)
            remaining = [x for x in remaining if x is not best and not self.has_lost(x, best)]
        kept_numbers = {version.number for version in candidates}
        kept_numbers |= {x.number for x in remaining if is_open(self._task, x)}
        return candidates, [x for x in versions if x.number not in kept_numbers]


def _list_ranked_versions(versions: list[Version], ranking: Ranking) -> list[Version]:
    ranked = [version for version in versions if ranking.get_mean(version).weight > 0]
    # If the best version's model is lost, the others are ranked again.
    return [version for version in ranked if ranking not in version.lost_rankings] or ranked


def _update_candidates(state: ClusterState, task: Task, versions: list[Version]) -> set[int]:
    """Mark the `versions` that have lost. Return the numbers of every ranking's candidates."""
    current = get_ranking(task.spec)
    rankings = list_rankings(task)
    for version in versions:
        version.lost_rankings = tuple(x for x in version.lost_rankings if x in rankings)
    numbers: set[int] = set()
    task.panel.candidate_numbers, task.panel.has_changed = [], False
    for ranking in rankings:
        ranked = _list_ranked_versions(versions, ranking)
        candidates, losers = _Comparator(state, task, ranking).select_candidates(ranked)
        for version in ranked:
            version.lost_rankings = tuple(x for x in version.lost_rankings if x != ranking)
        for version in losers:
            version.lost_rankings += (ranking,)
        numbers.update(version.number for version in candidates)
        if ranking == current:
            task.panel.candidate_numbers = [version.number for version in candidates]
    return numbers


def rank_versions(context: Context, task: Task, versions: list[Version]) -> set[int]:
    """Return the numbers of the `versions` that keep their model and their results."""
    previous_numbers = task.panel.candidate_numbers
    numbers = _update_candidates(context.state, task, versions)
    if task.panel.parts and task.panel.candidate_numbers != previous_numbers:
        context.mark_job(context.state.jobs[task.job])
    return numbers | {version.number for version in versions if is_open(task, version)}

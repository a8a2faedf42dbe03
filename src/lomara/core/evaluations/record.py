"""The root's record of the versions that are owed results.

A version is *awaited* from its publication until it is decided. It is decided once it has as many
results as the panel has members, on the same boxes as the best version, or else once every cell
reports that its members owe neither version a result. The best version, undecided_versions, early
stopping and is_evaluating derive from this record, and the cells lease what it requests.
"""

from collections.abc import Collection

from lomara.core.context import Context
from lomara.core.evaluations.comparison import is_empty_result
from lomara.core.evaluations.pool_offsets import has_pool, update_estimate
from lomara.core.evaluations.ranking import (
    count_pairs,
    find_decided_best,
    get_last_settled_number,
    get_ranking,
    is_better,
    is_ranked,
    list_rankings,
    select_group_winners,
    select_pool_winners,
    select_provisional_best,
    update_standing,
)
from lomara.core.evaluations.state import MEMBER_TIMEOUT_SECONDS, PanelProgress
from lomara.core.state import ClusterState, Job, PoolEstimate, Ranking, Standing, Task, Version

# Of one task. Each keeps its model.
MAX_AWAITED_VERSION_COUNT = 10
MAX_SKIPPED_VERSION_COUNT = 1000
# In place of MEMBER_TIMEOUT_SECONDS, while fewer than half of the members are online.
MAJORITY_TIMEOUT_SECONDS = 24 * 3600.0


def list_awaited_versions(task: Task) -> list[Version]:
    versions = map(task.find_version, task.evaluation_record.awaited_numbers)
    return [version for version in versions if version and version.model_id]


def list_requested_numbers(state: ClusterState, task: Task) -> list[int]:
    """Return the versions that every member is to evaluate, the best one first."""
    if not state.is_root:
        return task.panel.candidate_numbers
    numbers = task.evaluation_record.awaited_numbers
    if numbers and (best := find_decided_best(task)):
        return list(dict.fromkeys([best.number, *numbers]))
    return list(numbers)


def list_protected_numbers(task: Task, retained: list[Version]) -> set[int]:
    """Return the versions that keep their model and their results."""
    record, last_number = task.evaluation_record, get_last_settled_number(task)
    numbers = {*record.awaited_numbers, *task.open_evaluations}
    for standing in record.standings:
        numbers.update(standing.incomparable_numbers)
        if (number := standing.best_number) is not None:
            numbers.add(number)
            if number > last_number and not standing.ranking.uses_evaluation:  # It may yet lose.
                settled = (version for version in retained if version.number <= last_number)
                numbers.update(
                    x.number for x in select_group_winners(task, settled, standing.ranking)
                )
    return numbers


def update_record(context: Context, task: Task, retained: list[Version]) -> None:
    """Apply the publications, the changes of the spec and the lost models since the last call."""
    record, previous_numbers = task.evaluation_record, list_requested_numbers(context.state, task)
    published = [version for version in retained if version.number > record.last_number]
    record.last_number = task.versions[-1].number
    awaited = list_awaited_versions(task) + published if task.spec.evaluation_box_count else []
    record.awaited_numbers = [version.number for version in awaited]
    previous_best = find_decided_best(task)
    _update_rankings(task, retained)
    for standing in record.standings:
        if not standing.ranking.uses_evaluation:
            for version in published:
                update_standing(task, standing, version)
    best, provisional = find_decided_best(task), task.panel.candidate_numbers
    if best is not previous_best or not set(provisional) & set(record.awaited_numbers):
        task.panel.has_changed |= best is not previous_best
        task.panel.candidate_numbers = [best.number] if best else []
    _limit_backlog(task)
    _announce_requests(context, task, previous_numbers)


def _update_rankings(task: Task, retained: list[Version]) -> None:
    """Rank the retained versions for a new ranking, and for one whose best model is lost."""
    record, present = task.evaluation_record, get_ranking(task.spec)
    valid_numbers = {None, *(version.number for version in retained)}
    standings = {x.ranking: x for x in record.standings if x.best_number in valid_numbers}
    estimates = {x.ranking: x.estimate for x in record.standings}
    for standing in standings.values():
        numbers = standing.incomparable_numbers
        standing.incomparable_numbers = tuple(x for x in numbers if x in valid_numbers)
    if present != record.ranking:
        record.ranking, task.panel.candidate_numbers, task.panel.has_changed = present, [], True
        standings = {ranking: x for ranking, x in standings.items() if ranking != present}
    if present is None:
        record.skipped_numbers = []
    record.standings = [
        standings.get(ranking) or _create_standing(task, retained, ranking, estimates.get(ranking))
        for ranking in list_rankings(task)
    ]


def _create_standing(
    task: Task, retained: list[Version], ranking: Ranking, estimate: PoolEstimate | None
) -> Standing:
    record = task.evaluation_record
    if ranking.uses_evaluation:
        retained = [x for x in retained if x.number not in record.awaited_numbers]
        for version in retained:
            if is_ranked(version, ranking) and has_pool(version):
                estimate = update_estimate(estimate, version, ranking)
    winners = select_group_winners(task, retained, ranking)
    winners.sort(key=lambda version: -version.evaluation_count)
    best = winners[0] if winners else None
    for version in winners[1:]:
        if ranking == record.ranking:  # The present panel evaluates both.
            await_version(task, version)
        elif best and is_better(task, version, best, ranking):
            best = version
    return Standing(ranking, best.number if best else None, estimate=estimate)


def await_version(task: Task, version: Version) -> None:
    record = task.evaluation_record
    record.awaited_numbers = sorted({*record.awaited_numbers, version.number})
    record.skipped_numbers = [x for x in record.skipped_numbers if x != version.number]


def _announce_requests(context: Context, task: Task, previous_numbers: list[int]) -> None:
    state = context.state
    if state.active_cells and list_requested_numbers(state, task) != previous_numbers:
        context.mark_job(state.jobs[task.job])


def _limit_backlog(task: Task) -> None:
    """Thin the backlog where it is densest, so that the panel evaluates an even sample.

    The versions that only unavailable members lack go first, and of those the best with the same
    min_sum_size means last. The oldest stays, since the boxes are working on it, and so do the
    latest and the provisional best one.
    """
    record = task.evaluation_record
    numbers = record.awaited_numbers
    if len(numbers) <= MAX_AWAITED_VERSION_COUNT:
        return
    min_count = max(record.available_count, 1)
    blocked = {x.number: x for x in list_awaited_versions(task) if len(x.results) >= min_count}
    winners = select_pool_winners(blocked.values(), record.ranking) if record.ranking else set()

    def get_priority(index: int) -> tuple[bool, bool, bool, int, int]:
        number, gap = numbers[index], numbers[index + 1] - numbers[index - 1]
        is_provisional = number in task.panel.candidate_numbers
        return is_provisional, number not in blocked, number in winners, gap, -index

    while len(numbers) > MAX_AWAITED_VERSION_COUNT:
        _record_skip(task, numbers.pop(min(range(1, len(numbers) - 1), key=get_priority)))


def _record_skip(task: Task, number: int) -> None:
    record, best = task.evaluation_record, find_decided_best(task)
    if record.ranking is not None and not (best and best.number == number):
        numbers = sorted({*record.skipped_numbers, number})
        record.skipped_numbers = numbers[-MAX_SKIPPED_VERSION_COUNT:]


def invalidate_progress(context: Context, task: Task) -> None:
    """Ignore each other cell's reports until it has applied the job's next definition."""
    record = task.evaluation_record
    record.min_revision = context.state.last_revision + 1
    record.required_count = None
    context.mark_job(context.state.jobs[task.job])


def decide_complete_version(context: Context, task: Task, version: Version) -> None:
    """Call when the version's mean has become complete. It compares no other awaited version."""
    record, previous_numbers = task.evaluation_record, list_requested_numbers(context.state, task)
    if version.number in record.awaited_numbers and _has_all_results(task, version):
        _decide_version(task, version)
    numbers = {*task.panel.candidate_numbers, version.number}
    _set_provisional_best(task, [x for x in list_awaited_versions(task) if x.number in numbers])
    _announce_requests(context, task, previous_numbers)


def review_record(
    context: Context, task: Task, own_progress: PanelProgress, accepts_leases: bool
) -> None:
    """Decide each version that is owed no result. Call after divide_panel."""
    state, record = context.state, task.evaluation_record
    previous_numbers = list_requested_numbers(state, task)
    reports = [record.progress.get(cell) for cell in state.active_cells]
    current = [own_progress, *(x for x in reports if x and x.revision >= record.min_revision)]
    has_all_cells = len(current) > len(reports) and all(x.supply for x in task.panel.parts.values())
    complete_numbers: set[int] = set()
    if _review_members(state, task, current if has_all_cells else None, accepts_leases):
        complete_numbers = set.intersection(*(set(x.complete_numbers) for x in current))
    if task.spec.max_versions == 0:
        _review_exclusions(task, current, complete_numbers)
    for version in list_awaited_versions(task):
        if _has_all_results(task, version) or _is_owed_nothing(task, version, complete_numbers):
            _decide_version(task, version)
    if task.panel.has_changed:
        _set_provisional_best(task, list_awaited_versions(task))
        task.panel.has_changed = False
    _announce_requests(context, task, previous_numbers)


def _review_members(
    state: ClusterState, task: Task, reports: list[PanelProgress] | None, accepts_leases: bool
) -> bool:
    """Set the record's counts. Return False while boxes are expected to join or to return.

    The panel loses a member before it gains the replacement in another cell, while a site moves,
    and while a dataset is unavailable. `reports` is None unless every cell has a current one.
    """
    record, panel, box_count = task.evaluation_record, task.panel, task.spec.evaluation_box_count
    member_count = len(panel.list_all_members())
    record.available_count = member_count - len(panel.list_all_unavailable_members())
    if reports is None:
        record.required_count = None
        return False
    if task.spec.max_versions == 0:  # A box leaves its panel once it has answered.
        record.required_count, record.expected_count, record.shortage_time = None, 0, None
        return True
    if record.shortage_time is None or not accepts_leases:
        record.shortage_time = state.time
    expected_count = max(min(record.expected_count, box_count), member_count)
    # A paused site's former members count as online ones. Their cell reports what they owe.
    paused_count = min(sum(x.paused_count for x in reports), expected_count - member_count)
    member_count += paused_count
    online_count = paused_count + sum(progress.online_count for progress in reports)
    is_minority = 2 * online_count < max(expected_count, 1)
    timeout = MEMBER_TIMEOUT_SECONDS if member_count < expected_count else 0.0
    if is_minority:
        timeout = MAJORITY_TIMEOUT_SECONDS
    is_waiting = state.time < record.shortage_time + timeout
    record.expected_count = expected_count if is_waiting else member_count
    if not (is_waiting or is_minority):
        record.shortage_time = None
    min_count = box_count if panel.awaits_any_paused_site else 0
    record.required_count = max(min_count, record.expected_count) or None
    return not is_waiting


def _review_exclusions(
    task: Task, reports: list[PanelProgress], complete_numbers: Collection[int]
) -> None:
    """A task that only evaluates also counts the boxes that have answered without a result."""
    record, latest = task.evaluation_record, task.versions[-1]
    if task.status != "finished":
        record.excluded_count = sum(map(is_empty_result, latest.results.values()))
        record.excluded_count += sum(progress.withheld_count for progress in reports)
        record.is_exhausted = latest.number in complete_numbers


def count_answers(task: Task) -> int:
    """Count the boxes toward the evaluation_box_count of a task that only evaluates."""
    record = task.evaluation_record
    excluded_count = record.excluded_count if record.is_exhausted else 0
    return task.versions[-1].evaluation_count + excluded_count


def _find_rival(task: Task, version: Version) -> Version | None:
    """Return the version with which the awaited one will be compared."""
    best = find_decided_best(task)
    return None if best is version else best


def _has_all_results(task: Task, version: Version) -> bool:
    record, box_count = task.evaluation_record, task.spec.evaluation_box_count
    if task.spec.max_versions == 0:
        return task.status == "finished" or count_answers(task) >= box_count
    required_count = record.required_count or max(box_count, len(task.panel.list_all_members()))
    if version.evaluation_count < required_count and not version.has_earlier_evaluations:
        return False
    rival, ranking = _find_rival(task, version), record.ranking
    if rival is None or ranking is None or not is_ranked(version, ranking):
        return True
    return count_pairs(version, rival, ranking) >= required_count


def _is_owed_nothing(task: Task, version: Version, complete_numbers: Collection[int]) -> bool:
    if task.spec.max_versions == 0 or version.number not in complete_numbers:
        return False
    rival = _find_rival(task, version)
    return rival is None or rival.number in complete_numbers


def _decide_version(task: Task, version: Version) -> None:
    record = task.evaluation_record
    record.awaited_numbers.remove(version.number)
    for standing in record.standings:
        if standing.ranking.uses_evaluation:
            for number in update_standing(task, standing, version):
                _record_skip(task, number)
    if record.ranking and not record.ranking.is_measured(version):
        _record_skip(task, version.number)
    task.panel.has_changed = True


def _set_provisional_best(task: Task, undecided: list[Version]) -> None:
    best = select_provisional_best(task, undecided)
    task.panel.candidate_numbers = [best.number] if best else []


def reconsider_version(context: Context, task: Task, version: Version) -> None:
    """Await the latest version or a skipped one again, after a result that it was not owed."""
    state, record = context.state, task.evaluation_record
    is_full = version.evaluation_count >= (record.required_count or task.spec.evaluation_box_count)
    is_open = version is task.versions[-1] or (is_full and version.number in record.skipped_numbers)
    is_final = task.has_ended and not list_undecided_versions(state, task)
    if is_open and not is_final and task.spec.evaluation_box_count:
        previous_numbers = list_requested_numbers(state, task)
        await_version(task, version)
        _announce_requests(context, task, previous_numbers)


def list_undecided_versions(state: ClusterState, task: Task) -> list[int]:
    """Return the numbers of the versions that may yet prove better than the best one."""
    if task.spec.best_metric is None:
        return []
    numbers = set(list_requested_numbers(state, task)).difference(task.panel.candidate_numbers)
    if task.status == "cancelled" and _may_publish(state, state.jobs[task.job]):
        numbers.add(task.versions[-1].number + 1)
    return sorted(numbers)


def _may_publish(state: ClusterState, job: Job) -> bool:
    """A cancelled task still publishes the updates that its boxes have uploaded."""
    current = job.open_round
    leases = (state.boxes[box].leases[lease_id] for box, lease_id in job.leases.items())
    return (
        job.sealed_round is not None
        or current.minimum_time is not None
        or (bool(state.active_cells) and not job.are_other_cells_idle)
        or any(lease.train and lease.decision == "open" for lease in leases)
    )

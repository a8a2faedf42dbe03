"""The default limit on one box's influence: which sums enter a round with their full weight.

No update is refused. A sum that other boxes have not corroborated is held outside its round's
total. It enters with its full weight once they do, and otherwise with a negligible one at the seal.
journal/outliers.md has the alternatives.
"""

from collections.abc import Iterator, Sequence
from itertools import chain

from msgspec.structs import replace

from lomara.migration.frozen.core.bounds import list_integer_jump_boxes
from lomara.migration.frozen.core.error_counts import record_error
from lomara.migration.frozen.core.format_2_outliers import Format2Comparison
from lomara.migration.frozen.core.magnitudes import (
    BOXES_PER_SKIPPED_NORM,
    MIN_WITNESS_COUNT,
    MagnitudeComparison,
    create_outlier_terms,
    merge_magnitudes,
)
from lomara.migration.frozen.core.members import recompute_empty_members
from lomara.migration.frozen.core.metrics import add_scalars, count_non_finite
from lomara.migration.frozen.core.state import ClusterState, HeldSum, Job, ManifestEntry, Round, Sum
from lomara.migration.frozen.protocol.link import BoxMagnitude, PooledVerdict, Update
from lomara.migration.frozen.protocol.values import parse_lease_id


def list_doubtful_leases(
    state: ClusterState, job: Job, base_version: int, updates: Sequence[Update]
) -> list[str]:
    """Return the leases of `updates` that may become outliers, and so need a sum each."""
    if len(updates) == 1 or job.spec.privacy:
        return []
    comparison = _create_comparison(state, job, merge_magnitudes(state, job, base_version, updates))
    members = _describe_members(state, job, Sum("", 0, 0, 1.0, []), updates)
    pairs = zip(updates, members, strict=True)
    return [update.lease for update, member in pairs if not comparison.is_ordinary(member)]


def add_sum(
    state: ClusterState,
    job: Job,
    item: Sum,
    base_version: int,
    updates: Sequence[Update],
    *,
    may_hold: bool,
    pooled_verdict: PooledVerdict | None,
) -> None:
    """Add or hold the sum of `updates`, whose entries the caller then appends to the open round."""
    members = _describe_members(state, job, item, updates)
    job.discounted_boxes.difference_update(member.box for member in members)
    if state.format_version >= 3:
        held = max(members, key=lambda member: member.norm * member.sample_count)
    else:
        held = min(members, key=lambda member: member.norm)
        may_hold = may_hold and not (job.spec.max_update_norm and job.spec.max_sample_count)
    if may_hold:
        job.magnitudes = merge_magnitudes(state, job, base_version, updates)
        if pooled_verdict and state.format_version >= 3:
            members = _apply_pooled_verdict(job, pooled_verdict, held, members)
    comparison = _create_comparison(state, job)
    if not may_hold:
        _admit_sum(job, comparison, [held])
    elif state.format_version < 3:
        job.open_round.held_sums.append(held)
        _admit_ordinary_sums(job, comparison)
    elif all(map(comparison.is_ordinary, members)):
        _admit_sum(job, comparison, members)
    else:
        job.open_round.held_sums.append(held)


def _apply_pooled_verdict(
    job: Job, verdict: PooledVerdict, held: HeldSum, members: list[HeldSum]
) -> list[HeldSum]:
    """Correct the records of `members`, which share one mean norm, and return those to judge."""
    other_boxes = {member.box for member in members} - {held.box}
    if verdict == "outlier":  # The others' norm is that of the outlier, so they are no witnesses.
        job.magnitudes = {name: x for name, x in job.magnitudes.items() if name not in other_boxes}
        return [held]
    for member in members:
        member.previous = None  # The gateway may have withheld the previous update.
        if verdict == "one_doubtful" and member.box in other_boxes & job.magnitudes.keys():
            job.magnitudes[member.box] = replace(job.magnitudes[member.box], is_inflated=True)
    return members


def _describe_members(
    state: ClusterState, job: Job, item: Sum, updates: Sequence[Update]
) -> list[HeldSum]:
    """Return the sum as each of its updates would represent it."""
    weight, members = sum(update.weight for update in updates), []
    for update in updates:
        box_name = parse_lease_id(update.lease)[0]
        member = HeldSum(
            sum=item,
            weight=weight,
            first_entry=len(job.open_round.entries),
            entry_count=len(updates),
            commit_time=state.time,
            box=box_name,
            norm=update.norm,
            sample_count=update.sample_count,
        )
        if state.format_version >= 3:
            member.previous = job.magnitudes.get(box_name)
            member.trunk_weight, member.members = update.weight, update.members
            member.had_other_boxes = _has_other_boxes(job, box_name)
        members.append(member)
    return members


def _has_other_boxes(job: Job, box_name: str) -> bool:
    return any(name != box_name for name in chain(job.magnitudes, job.leases))


def _create_comparison(
    state: ClusterState, job: Job, magnitudes: dict[str, BoxMagnitude] | None = None
) -> MagnitudeComparison:
    comparison_type = MagnitudeComparison if state.format_version >= 3 else Format2Comparison
    magnitudes = magnitudes or job.magnitudes
    return comparison_type(
        create_outlier_terms(state, job, len(job.open_round.boxes)),
        magnitudes,
        job.open_round.integer_changes,
        is_first_update_expected=not job.leases.keys() <= magnitudes.keys(),
    )


def review_held_sums(state: ClusterState, job: Job) -> None:
    """Admit the corroborated sums, and record which boxes a seal would discount now."""
    current = job.open_round
    if not current.held_sums or state.format_version < 3:
        return
    prefixes = tuple(f"{box}:" for held in current.held_sums for box in _list_boxes(current, held))
    _admit_ordinary_sums(job, _create_comparison(state, job))
    outlier_indexes = {
        index for held, excess in _judge_sums(state, job) if excess for index in held.entry_indexes
    }
    counted_entries: dict[str, list[ManifestEntry]] = {}
    for index, entry in enumerate(current.entries):
        if entry.lease.startswith(prefixes):
            box_name = parse_lease_id(entry.lease)[0]
            entries = counted_entries.setdefault(box_name, [])
            if index in outlier_indexes:
                job.discounted_boxes.add(box_name)
            else:
                entries.append(entry)
                job.discounted_boxes.discard(box_name)
    current.outlier_boxes = frozenset(name for name, x in counted_entries.items() if not x)
    for box_name, entries in counted_entries.items():
        if entries:
            recompute_empty_members(job, box_name, entries)


def _admit_ordinary_sums(job: Job, comparison: MagnitudeComparison) -> None:
    current = job.open_round
    candidates, current.held_sums = current.held_sums, []
    for held in candidates:
        if comparison.is_ordinary(held):
            _admit_sum(job, comparison, [held])
        else:
            current.held_sums.append(held)


def _judge_sums(state: ClusterState, job: Job) -> Iterator[tuple[HeldSum, float | None]]:
    """Yield each held sum with its excess, which is None unless it is an outlier."""
    comparison, held_sums = _create_comparison(state, job), job.open_round.held_sums
    if state.format_version >= 3:
        held_sums = sorted(held_sums, key=lambda held: -held.norm)
    outlier_boxes: set[str] = set()
    for held in held_sums:
        # A box that is alone in its job is the majority.
        is_alone = not held.had_other_boxes and not _has_other_boxes(job, held.box)
        excess = None if is_alone else comparison.compute_excess(held, outlier_boxes)
        if excess:
            outlier_boxes.update(_list_boxes(job.open_round, held))
        yield held, excess


def is_witness_expected(state: ClusterState, job: Job) -> bool:
    """Whether the open round has an unusual update that another box may soon corroborate.

    A jump in the learning rate makes the first update on a version look like an outlier.
    """
    current, spec = job.open_round, job.spec
    if job.demand != "train":
        return False
    timeout_seconds = (spec.max_staleness + 1) * spec.round_seconds
    comparison = _create_comparison(state, job)
    for held, excess in _judge_sums(state, job):
        if excess and state.time < held.commit_time + timeout_seconds:
            skipped_count = len(comparison.list_witnesses(held.box)) // BOXES_PER_SKIPPED_NORM
            staleness = current.entries[held.first_entry].staleness
            if _is_box_expected(state, job, staleness, max(MIN_WITNESS_COUNT, 1 + skipped_count)):
                return True
    if state.format_version < 3 or state.time >= (current.due_time or 0.0) + timeout_seconds:
        return False
    if not (jump_boxes := list_integer_jump_boxes(current, job.tasks)):
        return False
    entries = (entry for entry in current.entries if parse_lease_id(entry.lease)[0] in jump_boxes)
    return _is_box_expected(state, job, min(x.staleness for x in entries), MIN_WITNESS_COUNT)


def _is_box_expected(state: ClusterState, job: Job, staleness: int, witness_count: int) -> bool:
    """Whether an update lacks witness_count others within `staleness`, and a box may send one."""
    reported: set[str] = set()
    for entry in job.open_round.entries:
        if entry.staleness <= staleness:
            reported.add(parse_lease_id(entry.lease)[0])
            if len(reported) > witness_count:
                return False
    return any(
        name not in reported and name in state.boxes and state.boxes[name].worker
        for name in chain(job.magnitudes, job.leases)
    )


def settle_held_sums(state: ClusterState, job: Job) -> None:
    """Add every held sum to the open round, which is about to be sealed."""
    current, comparison = job.open_round, _create_comparison(state, job)
    outliers: list[tuple[HeldSum, float]] = []
    verdicts = _judge_sums(state, job)
    # In format 2, each admission affects the later verdicts.
    for held, excess in list(verdicts) if state.format_version >= 3 else verdicts:
        if excess is None:
            _admit_sum(job, comparison, [held])
        else:
            outliers.append((held, excess))
    current.held_sums = []
    current.total_weight = current.total_weight or sum(held.weight for held, _ in outliers)
    for held, excess in outliers:
        _discount_sum(state, job, held, excess)


def _discount_sum(state: ClusterState, job: Job, held: HeldSum, excess: float) -> None:
    current = job.open_round
    # The square makes the outlier's term far smaller than that of an ordinary update.
    factor = min(1.0, current.total_weight / held.weight) / min(excess, 1e100) ** 2
    _append_sum(current, held, factor)
    for index in held.entry_indexes:
        entry = current.entries[index]  # The jobs of a split share it.
        current.entries[index] = replace(entry, weight=entry.weight * factor, is_outlier=True)
    for box_name in _list_boxes(current, held) if state.format_version >= 3 else ():
        if magnitude := job.magnitudes.get(box_name):
            job.magnitudes[box_name] = replace(magnitude, is_outlier=True)
    for task in job.tasks if held.box in state.boxes else ():
        record_error(
            state.tasks[task],
            state.boxes[held.box],
            "outlier",
            state.time,
            f"the update with norm {held.norm:.6g} and sample_count={held.sample_count} is far "
            "beyond those of the other boxes, and has a negligible weight; if it is correct, "
            "set max_update_norm and max_sample_count",
        )


def _list_boxes(current: Round, held: HeldSum) -> list[str]:
    return [parse_lease_id(current.entries[index].lease)[0] for index in held.entry_indexes]


def _admit_sum(job: Job, comparison: MagnitudeComparison, members: Sequence[HeldSum]) -> None:
    _append_sum(job.open_round, members[0], 1.0)
    job.open_round.total_weight += members[0].weight
    for task, scalars, weight in members[0].scalar_reports:
        if task in job.tasks:
            means = job.open_round.metrics.setdefault(task, {})
            add_scalars(job, means, scalars, weight)
            count_non_finite(job.scalars, means, scalars)
    for member in members:
        if magnitude := job.magnitudes.get(member.box):
            job.magnitudes[member.box] = comparison.accept_update(magnitude, member)


def _append_sum(current: Round, held: HeldSum, factor: float) -> None:
    index = current.sums[-1].end_index if current.sums else 0
    current.sums.append(
        replace(held.sum, start_index=index, end_index=index + 1, scale=held.sum.scale * factor)
    )

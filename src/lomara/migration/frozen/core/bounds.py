"""The limit on a minority's changes to integer tensors, which an update's norm does not cover."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from statistics import median_high, median_low

from msgspec.structs import replace

from lomara.migration.frozen.core.state import Round
from lomara.migration.frozen.protocol.values import (
    TRUNK_PART,
    IntegerChanges,
    merge_integer_changes,
    parse_lease_id,
)

MAX_INTEGER_CHANGE = 2**32
INTEGER_CHANGE_FACTOR = 1000
# Several boxes do not corroborate each other beyond this multiple of the majority's changes.
MINORITY_CHANGE_FACTOR = 10**6
# Of two boxes that disagree, neither is an outlier. Earlier rounds count as a third.
MIN_COMPARED_BOX_COUNT = 3


def record_integer_changes(current: Round, box_name: str, changes: IntegerChanges) -> None:
    previous = current.integer_changes.get(box_name)
    current.integer_changes[box_name] = (
        merge_integer_changes([previous, changes]) if previous else changes
    )


def _has_parts(source: Round) -> bool:
    return any(changes.parts for changes in source.integer_changes.values())


def _may_exceed_limits(source: Round) -> bool:
    """False for the usual round, which then needs no pass over its entries for each member."""
    changes = source.integer_changes.values()
    return bool(source.outlier_boxes) or any(
        x.table or x.counter > INTEGER_CHANGE_FACTOR for x in changes
    )


def _select_part(source: Round, part: str) -> Round:
    """Return the round of the trunk, or of one task as if it had trained apart."""
    entries = [
        replace(entry, weight=weight)
        for entry in source.entries
        if (weight := entry.get_member_weight(part))
    ]
    boxes = {parse_lease_id(entry.lease)[0] for entry in entries}
    earlier, changes = source.earlier_integer_changes, source.integer_changes
    return replace(
        source,
        entries=entries,
        boxes=boxes,
        integer_changes={name: x.get_part(part) for name, x in changes.items() if name in boxes},
        earlier_integer_changes=earlier.get_part(part) if earlier else None,
    )


def list_integer_jump_boxes(current: Round, tasks: Sequence[str] = ()) -> set[str]:
    """Return the boxes whose change is far beyond those that earlier rounds accepted."""
    if _has_parts(current) and _may_exceed_limits(current):
        return {name for x in tasks for name in list_integer_jump_boxes(_select_part(current, x))}
    reference = current.earlier_integer_changes or IntegerChanges(0, 0)
    changes = current.integer_changes
    return {name for name in changes if _is_beyond(changes[name], reference, INTEGER_CHANGE_FACTOR)}


def is_integer_change_proportional(
    changes: dict[str, IntegerChanges], box_name: str, count_ratio: float
) -> bool:
    """Whether count_ratio times the other boxes' samples can explain the box's changes."""
    others = [change for name, change in changes.items() if name != box_name]
    if not others or box_name not in changes:
        return True
    reference = IntegerChanges(max(x.counter for x in others), max(x.table for x in others))
    return not _is_beyond(changes[box_name], reference, INTEGER_CHANGE_FACTOR * count_ratio)


def _is_beyond(changes: IntegerChanges, reference: IntegerChanges, factor: float) -> bool:
    pairs = ((changes.counter, reference.counter), (changes.table, reference.table))
    return any(change > factor * max(other, 1) for change, other in pairs)


def compute_integer_limits(sealed: Round) -> IntegerChanges | None:
    """Return the limits on the mean delta, if a box exceeds one. A head may have its own."""
    if _has_parts(sealed):
        sealed = _select_part(sealed, TRUNK_PART)
    # Updates that release 0.1.0 acknowledged have no record of their changes.
    if len(sealed.integer_changes) < max(1, len(sealed.boxes)):
        return None
    limits = _compare_changes(sealed)[0]
    changes = sealed.integer_changes.values()
    is_exceeded = any(x.counter > limits.counter or x.table > limits.table for x in changes)
    return limits if is_exceeded else None


def compute_head_integer_limits(sealed: Round, tasks: Sequence[str]) -> dict[str, IntegerChanges]:
    """Return the limits of the heads that do not have those of compute_integer_limits."""
    if not (_has_parts(sealed) and _may_exceed_limits(sealed)):
        return {}
    trunk_limits = compute_integer_limits(sealed)
    return {
        task: limits or IntegerChanges(MAX_INTEGER_CHANGE, MAX_INTEGER_CHANGE)
        for task in tasks
        if (limits := compute_integer_limits(_select_part(sealed, task))) != trunk_limits
    }


def compute_accepted_changes(sealed: Round, tasks: Sequence[str] = ()) -> IntegerChanges | None:
    """Return the largest changes that this round or an earlier one has accepted.

    Its table_ids are the tables that several boxes of one round changed, so they are not constant.
    """
    if not sealed.integer_changes:
        return sealed.earlier_integer_changes
    if not _has_parts(sealed):
        return _compare_changes(sealed)[1]
    parts = {
        name: compute_accepted_changes(_select_part(sealed, name)) or IntegerChanges(0, 0)
        for name in (TRUNK_PART, *tasks)
    }
    accepted = merge_integer_changes(list(parts.values()))
    if len(tasks) > 1:
        accepted.set_parts(parts)
    return accepted


def _compare_changes(sealed: Round) -> tuple[IntegerChanges, IntegerChanges]:
    """Return the limits, and the largest accepted changes."""
    weights: defaultdict[str, float] = defaultdict(float)
    for entry in sealed.entries:
        weights[parse_lease_id(entry.lease)[0]] += entry.weight
    counters = {name: _clamp_change(x.counter) for name, x in sealed.integer_changes.items()}
    tables = {name: _clamp_change(x.table) for name, x in sealed.integer_changes.items()}
    earlier = sealed.earlier_integer_changes or IntegerChanges(0, 0)
    # A box with fewer samples than a batch may advance no counter, whereas a table is constant.
    counter_limit, counter = _compute_limit(sealed, counters, weights, earlier.counter, 1)
    changed_ids = {x for item in sealed.integer_changes.values() for x in item.table_ids}
    is_trained = bool(changed_ids) and changed_ids.issubset(earlier.table_ids)
    table_limit, table = _compute_limit(sealed, tables, weights, earlier.table, int(is_trained))
    if is_trained and max(tables.values()) <= earlier.table:
        table_limit = max(table_limit, earlier.table)
    box_counts = Counter(
        table_id
        for name, item in sealed.integer_changes.items()
        if tables[name] <= table and name not in sealed.outlier_boxes
        for table_id in set(item.table_ids)
    )
    accepted = IntegerChanges(counter, table, tuple(x for x in box_counts if box_counts[x] > 1))
    limits = IntegerChanges(counter_limit, table_limit)
    return limits, merge_integer_changes([accepted, earlier])


def _clamp_change(change: int) -> int:
    """A gateway may declare any value, but its sum is validated against this range."""
    return min(max(change, 0), MAX_INTEGER_CHANGE)


def _compute_limit(
    sealed: Round,
    changes: dict[str, int],
    weights: dict[str, float],
    earlier_change: int,
    min_reference: int,
) -> tuple[int, int]:
    """Return the limit on one kind of tensor, and its largest accepted change."""
    ranking = [name for name in changes if name not in sealed.outlier_boxes] or list(changes)
    ranking.sort(key=lambda name: (changes[name], weights[name]))
    total_weight, median_weight = sum(weights.values()), median_low(weights[x] for x in ranking)

    def compute_weight_ratio(name: str) -> float:
        """A count advances with a box's samples, so the limit grows with the box's weight."""
        return min(max(1.0, weights[name] / median_weight), 2.0**32)

    max_change = MINORITY_CHANGE_FACTOR * max(1, median_high(changes[x] for x in ranking))
    accepted = [
        name for name in ranking if changes[name] <= max_change * compute_weight_ratio(name)
    ]
    limit = MAX_INTEGER_CHANGE
    if len(ranking) + (sealed.earlier_integer_changes is not None) >= MIN_COMPARED_BOX_COUNT:
        largest_box = ranking[-1] if len(accepted) == len(ranking) - 1 else accepted[-1]
        others = [name for name in accepted if name != largest_box]
        if len(ranking) < MIN_COMPARED_BOX_COUNT:
            min_reference = max(1, earlier_change)
        elif 2 * weights[largest_box] > total_weight:
            min_reference = 1  # The mean of a majority's change is not rounded away.
        factor = INTEGER_CHANGE_FACTOR * compute_weight_ratio(largest_box)
        limit = min(round(factor * max(changes[others[-1]], min_reference)), limit)
        accepted = [name for name in accepted if changes[name] <= limit]
    accepted_change = changes[accepted[-1]]
    max_mean = sum(weights[name] * change for name, change in changes.items()) / total_weight
    is_corrupt = len(accepted) < len(ranking) and max_mean > limit
    outlier_total = sum(weights[x] * changes[x] for x in changes if x in sealed.outlier_boxes)
    # A mean that needs clipping is no estimate, so it gets no margin over the accepted changes.
    if is_corrupt or outlier_total >= total_weight / 2:
        limit = accepted_change
    return limit, accepted_change

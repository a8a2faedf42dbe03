"""The limit on a minority's changes to integer tensors, which an update's norm does not cover."""

from collections import defaultdict
from statistics import median_high, median_low

from lomara.core.state import Round
from lomara.protocol.values import IntegerChanges, parse_lease_id

MAX_INTEGER_CHANGE = 2**32
INTEGER_CHANGE_FACTOR = 1000
# Several boxes do not corroborate each other beyond this multiple of the majority's changes.
MINORITY_CHANGE_FACTOR = 10**6
# Of two boxes that disagree, neither is an outlier. Earlier rounds count as a third.
MIN_COMPARED_BOX_COUNT = 3


def record_integer_changes(current: Round, box_name: str, changes: IntegerChanges) -> None:
    previous = current.integer_changes.get(box_name, changes)
    current.integer_changes[box_name] = IntegerChanges(
        max(previous.counter, changes.counter), max(previous.table, changes.table)
    )


def list_integer_jump_boxes(current: Round) -> set[str]:
    """Return the boxes whose change is far beyond those that earlier rounds accepted."""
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
    """Return the limits on the mean delta, if a box exceeds one of them."""
    # Updates that release 0.1.0 acknowledged have no record of their changes.
    if len(sealed.integer_changes) < max(1, len(sealed.boxes)):
        return None
    limits = _compare_changes(sealed)[0]
    changes = sealed.integer_changes.values()
    is_exceeded = any(x.counter > limits.counter or x.table > limits.table for x in changes)
    return limits if is_exceeded else None


def compute_accepted_changes(sealed: Round) -> IntegerChanges | None:
    """Return the largest changes that this round or an earlier one has accepted."""
    return _compare_changes(sealed)[1] if sealed.integer_changes else sealed.earlier_integer_changes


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
    table_limit, table = _compute_limit(sealed, tables, weights, earlier.table, 0)
    accepted = IntegerChanges(max(counter, earlier.counter), max(table, earlier.table))
    return IntegerChanges(counter_limit, table_limit), accepted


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

"""The limit on one box's changes to integer tensors, which an update's norm does not cover."""

from collections import defaultdict
from statistics import median_low

from lomara.core.state import Round
from lomara.protocol.values import IntegerChanges, parse_lease_id

INTEGER_CHANGE_FACTOR = 1000
# Of two boxes that disagree, neither is an outlier.
MIN_COMPARED_BOX_COUNT = 3


def record_integer_changes(current: Round, box_name: str, changes: IntegerChanges) -> None:
    previous = current.integer_changes.get(box_name, changes)
    current.integer_changes[box_name] = IntegerChanges(
        max(previous.counter, changes.counter), max(previous.table, changes.table)
    )


def compute_integer_limits(sealed: Round) -> IntegerChanges | None:
    """Return multiples of the second-largest changes, if a single box exceeds one of them."""
    changes = sealed.integer_changes
    # Updates that release 0.1.0 acknowledged have no record of their changes.
    if len(changes) < max(MIN_COMPARED_BOX_COUNT, len(sealed.boxes)):
        return None
    weights: defaultdict[str, float] = defaultdict(float)
    for entry in sealed.entries:
        weights[parse_lease_id(entry.lease)[0]] += entry.weight
    counters = {name: change.counter for name, change in changes.items()}
    tables = {name: change.table for name, change in changes.items()}
    # A box with fewer samples than a batch may advance no counter, whereas a table is constant.
    limits = IntegerChanges(
        _compute_limit(counters, weights, min_reference=1),
        _compute_limit(tables, weights, min_reference=0),
    )
    if max(counters.values()) > limits.counter or max(tables.values()) > limits.table:
        return limits
    return None


def _compute_limit(changes: dict[str, int], weights: dict[str, float], min_reference: int) -> int:
    """A count advances with a box's samples, so the limit grows with the box's weight."""
    largest_box, second_box, *_ = sorted(changes, key=changes.__getitem__, reverse=True)
    weight = weights[largest_box]
    if 2 * weight > sum(weights.values()):
        min_reference = 1  # The mean of a majority's change is not rounded away.
    weight_ratio = min(max(1.0, weight / median_low(weights.values())), 2.0**32)
    limit = INTEGER_CHANGE_FACTOR * weight_ratio * max(changes[second_box], min_reference)
    return min(round(limit), 2**32)

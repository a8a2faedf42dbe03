"""The default bounds that limit one box's influence on a model."""

import heapq
import math
import operator
from statistics import median_high

from lomara.core.state import Job, Round
from lomara.protocol.values import IntegerChanges

# Before the first version there are no updates to compare with, so these bounds are loose.
INITIAL_NORM_FACTOR = 100.0
INITIAL_MAX_SAMPLE_COUNT = 100_000
# Afterwards the bounds are multiples of the last round's medians.
MEDIAN_NORM_FACTOR = 20.0
MEDIAN_SAMPLE_COUNT_FACTOR = 50
MAX_DIVISOR = 1e15
# A counter advances with a box's sample count, and those of correct boxes differ widely.
INTEGER_CHANGE_FACTOR = 1000
# Of two boxes that disagree, neither is an outlier.
MIN_COMPARED_BOX_COUNT = 3


def get_initial_max_norm(model_norm: float, parameter_count: int) -> float:
    """The square root covers a model that is initialized to zero."""
    return INITIAL_NORM_FACTOR * max(model_norm, math.sqrt(parameter_count))


def _derive_bounds(job: Job, source: Round) -> tuple[float, int]:
    """Return max_update_norm and max_sample_count, from the spec or else from the round."""
    # The model's norm keeps the bound open when updates shrink near convergence.
    max_norm = max(MEDIAN_NORM_FACTOR * median_high(source.norms), job.model_norm)
    median_count = median_high([entry.sample_count for entry in source.entries])
    return (
        job.spec.max_update_norm or max_norm or job.max_update_norm,
        job.spec.max_sample_count or MEDIAN_SAMPLE_COUNT_FACTOR * median_count,
    )


def update_bounds(job: Job, published: Round) -> None:
    job.max_update_norm, job.max_sample_count = _derive_bounds(job, published)


def compute_divisor(job: Job, sealed: Round) -> float:
    """Return the divisor of the round's weighted sum.

    Updates on version 0 pass only the loose initial bounds, and cannot leave a sum afterwards. If
    one would move the model further than an update at the round's own bounds, the divisor grows
    from total_weight until it does not.
    """
    max_norm, max_weight = _derive_bounds(job, sealed)
    weights = [entry.weight for entry in sealed.entries]
    largest_term = max(map(operator.mul, weights, sealed.norms))
    bounded_total = sum(weight if weight < max_weight else max_weight for weight in weights)
    least_divisor = largest_term / max_norm * max(1.0, bounded_total / max_weight)
    return max(sealed.total_weight, min(least_divisor, MAX_DIVISOR))


def record_integer_changes(current: Round, box_name: str, changes: IntegerChanges) -> None:
    previous = current.integer_changes.get(box_name, changes)
    current.integer_changes[box_name] = IntegerChanges(
        max(previous.counter, changes.counter), max(previous.table, changes.table)
    )


def compute_integer_limits(sealed: Round) -> IntegerChanges | None:
    """Return multiples of the second-largest changes, if a single box exceeds one of them."""
    changes = sealed.integer_changes.values()
    # Updates that release 0.1.0 acknowledged have no record of their changes.
    if len(changes) < max(MIN_COMPARED_BOX_COUNT, len(sealed.boxes)):
        return None
    counters = heapq.nlargest(2, (change.counter for change in changes))
    tables = heapq.nlargest(2, (change.table for change in changes))
    limits = IntegerChanges(INTEGER_CHANGE_FACTOR * counters[1], INTEGER_CHANGE_FACTOR * tables[1])
    return limits if counters[0] > limits.counter or tables[0] > limits.table else None

"""When a merged job splits, and into which groups.

Affinity is near zero at initialization, peaks while the loss falls fastest and decays with
convergence, so the decision follows the loss. journal/split-decision.md has the measurements.
"""

from collections.abc import Sequence

import numpy as np

from lomara.core.state import RoundSummary
from lomara.grouping.partition import find_partition
from lomara.protocol.tensors import Array

# A pair of tasks gains from sharing a trunk if its normalized affinity is above this.
AFFINITY_THRESHOLD = 0.01
# Training has progressed far enough once the mean loss has fallen by this fraction.
SPLIT_PROGRESS = 0.15
# A smaller fall suffices if it has levelled off: the later half of the rounds added little to it.
MIN_PROGRESS = 0.02
MIN_PLATEAU_ROUND_COUNT = 20
MAX_PLATEAU_GAIN = 0.2
# The decision is overdue after this many rounds without MIN_PROGRESS, as when boxes report no
# loss, and after MAX_ROUND_COUNT in any case. The state keeps more summaries than that.
MAX_STALLED_ROUND_COUNT = 60
MAX_ROUND_COUNT = 150
MIN_ROUND_COUNT = 4
# The affinity estimate needs this many measurements or, in a small fleet, this many rounds.
MIN_MEASUREMENT_COUNT = 100
MIN_MEASURED_ROUND_COUNT = 8
# Small rounds are pooled until a loss estimate covers this many updates.
_LOSS_UPDATE_COUNT = 50


def decide_split(tasks: Sequence[str], summaries: Sequence[RoundSummary]) -> list[list[str]] | None:
    """Return the groups, or None to keep measuring. One group means that the job stays merged.

    `summaries` are those of the merged job's published rounds, oldest first.
    """
    window = _select_window(summaries)
    measured = [summary for summary in window if summary.affinity and summary.affinity_count]
    is_overdue = bool(window) and len(summaries) >= MAX_STALLED_ROUND_COUNT
    if not measured:
        # A trainer that measures nothing gives no reason to split.
        return [list(tasks)] if is_overdue else None
    counts = [summary.affinity_count for summary in measured]
    is_precise = sum(counts) >= MIN_MEASUREMENT_COUNT or len(counts) >= MIN_MEASURED_ROUND_COUNT
    if not is_precise and not is_overdue:
        return None
    groups = find_partition(_estimate_affinity(measured) - AFFINITY_THRESHOLD)
    return [[tasks[index] for index in group] for group in groups]


def explain_split(
    tasks: Sequence[str], summaries: Sequence[RoundSummary], groups: list[list[str]]
) -> str:
    """Give the measurements from which decide_split chose `groups`."""
    measured = [x for x in _select_window(summaries) if x.affinity and x.affinity_count]
    if not measured:
        return f"no box measured an affinity in {len(summaries)} rounds"
    affinity = _estimate_affinity(measured)
    labels = np.array([[task in group for group in groups].index(True) for task in tasks])
    is_together = labels[:, None] == labels
    pairs = {"within": is_together & ~np.eye(len(tasks), dtype=bool), "between": ~is_together}
    means = [f"{affinity[mask].mean():.3f} {name}" for name, mask in pairs.items() if mask.any()]
    return (
        f"the loss changed by {-_measure_progress(summaries):+.0%} in {len(summaries)} rounds, and "
        f"the mean normalized affinity was {' and '.join(means)} groups; tasks gain from a shared "
        f"trunk above {AFFINITY_THRESHOLD:g}"
    )


def _estimate_affinity(measured: Sequence[RoundSummary]) -> Array:
    matrices = np.array([summary.affinity for summary in measured])
    counts = [summary.affinity_count for summary in measured]
    return normalize_affinity(np.average(matrices, axis=0, weights=counts))


def normalize_affinity(affinity: Array) -> Array:
    """Symmetrize, and divide by the self-affinities, which puts any measure on a cosine's scale.

    A task whose self-affinity is not positive has affinity 0 with every other.
    """
    scales = np.sqrt(affinity.diagonal().clip(min=0))
    divisors = 2 * np.outer(scales, scales)
    normalized: Array = np.divide(
        affinity + affinity.T, divisors, out=np.zeros_like(divisors), where=divisors > 1e-30
    )
    return normalized.clip(-1, 1)


def _select_window(summaries: Sequence[RoundSummary]) -> Sequence[RoundSummary]:
    """Return the rounds whose affinity decides, or none if it is too early."""
    if len(summaries) < MIN_ROUND_COUNT:
        return []
    half = len(summaries) // 2
    progress = _measure_progress(summaries)
    if progress < MIN_PROGRESS:
        return summaries if len(summaries) >= MAX_STALLED_ROUND_COUNT else []
    if progress >= SPLIT_PROGRESS or len(summaries) >= MAX_ROUND_COUNT:
        return summaries[half:]
    has_plateaued = (
        len(summaries) >= MIN_PLATEAU_ROUND_COUNT
        and progress - _measure_progress(summaries[:half]) <= MAX_PLATEAU_GAIN * progress
    )
    return summaries if has_plateaued else []


def _measure_progress(summaries: Sequence[RoundSummary]) -> float:
    """Return the relative fall of the loss from the first rounds to the last: a mean over tasks."""
    falls = []
    for index in range(len(summaries[0].losses)):
        losses = [
            (loss, max(summary.affinity_count, 1))
            for summary in summaries
            if (loss := summary.losses[index]) is not None
        ]
        half = len(losses) // 2
        if half and (initial := _pool_losses(losses[:half])):
            falls.append((initial - _pool_losses(losses[half:][::-1])) / abs(initial))
    return sum(falls) / len(falls) if falls else 0.0


def _pool_losses(losses: Sequence[tuple[float, int]]) -> float:
    """Return the mean of the leading (loss, update count) pairs that cover _LOSS_UPDATE_COUNT."""
    total, total_count = 0.0, 0
    for loss, count in losses:
        total += loss * count
        total_count += count
        if total_count >= _LOSS_UPDATE_COUNT:
            break
    return total / total_count

"""Comparing versions across a change of the boxes or the settings of a min_sum_size mean.

Such means are not comparable, and their site evaluates no version twice. The
differences between consecutive versions are therefore added up, as in a chained index. A step
across a change counts as 0 in the low estimate. In the high one it counts if the mean became worse,
since the model may have diverged just then. If the boxes of an earlier best version return, that
version measures the step instead.
"""

import math

from lomara.core.evaluations.comparison import Results, compare_results, list_paired_names
from lomara.core.state import PoolChain, PoolReference, Ranking, Standing, Version

MAX_REFERENCE_COUNT = 4


def _compute_gap(results: Results, others: Results, ranking: Ranking) -> float | None:
    """Return how much worse the first mean is on the paired boxes, if there are any."""
    names = list_paired_names(results, others, ranking.metric)
    weight = math.fsum(min(results[name].weight, others[name].weight) for name in names)
    return compare_results(results, others, names, ranking).score / weight if weight else None


def _compute_mean(results: Results, metric: str) -> float:
    items = [result for result in results.values() if metric in result.scalars]
    weight = math.fsum(result.weight for result in items)
    return math.fsum(x.weight / weight * x.scalars[metric] for x in items) if weight else 0.0


def has_pool(version: Version) -> bool:
    return any(result.pool for result in version.results.values())


def extend_chain(standing: Standing, version: Version, best: Version) -> PoolChain:
    """Return the chain that ends with `version`."""
    ranking = standing.ranking
    results, number, metric = dict(version.results), version.number, ranking.metric
    if (gap := _compute_gap(results, best.results, ranking)) is not None:
        return PoolChain(results, gap, gap, 0.0, best.number)
    chain = standing.chain or PoolChain(best.results, 0.0, 0.0, 0.0, best.number)
    if (step := _compute_gap(results, chain.results, ranking)) is not None:
        low_gap = chain.low_gap + step
        minimum = min((chain.min_gap, chain.min_number), (low_gap, number))
        return PoolChain(results, low_gap, chain.high_gap + step, *minimum)
    for reference in reversed(standing.references):
        if (step := _compute_gap(results, reference.results, ranking)) is not None:
            gap = reference.gap + step
            return PoolChain(results, gap, gap, gap, number)
    step = ranking.sign * (_compute_mean(results, metric) - _compute_mean(chain.results, metric))
    high_gap = max(0.0, chain.high_gap) + max(0.0, step)
    return PoolChain(results, chain.low_gap, high_gap, chain.low_gap, number)


def rebase_references(
    standing: Standing, chain: PoolChain, best: Version
) -> tuple[PoolReference, ...]:
    """Return the references for when the chain's last version replaces `best`."""
    references = [
        PoolReference(item.results, item.gap - chain.low_gap)
        for item in (*standing.references, PoolReference(dict(best.results), 0.0))
        if not list_paired_names(item.results, chain.results, standing.ranking.metric)
    ]
    return tuple(references[-MAX_REFERENCE_COUNT:])


def has_lost(chain: PoolChain, number: int, plateau_count: int) -> bool:
    """Whether its last version is worse than the best one, or ends a plateau since the change."""
    return number > chain.min_number and (
        chain.low_gap >= 0 or number >= chain.min_number + plateau_count
    )

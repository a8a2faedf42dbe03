"""The comparison of two versions on the boxes or sites that have a result for both."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

from lomara.core.state import BoxResult, Ranking, Version
from lomara.core.updates.metrics import compute_means, has_scalar

Results = Mapping[str, BoxResult]

# Of a version's weight. Less than this, beyond the weight of its sites, is a rounding error.
_WEIGHT_TOLERANCE = 1e-9


class Difference(NamedTuple):
    """The first version's results minus the second's. The first is better if this is negative."""

    non_finite_count: int = 0
    score: float = 0.0


NO_DIFFERENCE = Difference()


def list_common_names(first: Results, second: Results, metric: str) -> list[str]:
    return [
        name
        for name, result in first.items()
        if name in second
        and has_scalar(result.scalars, metric)
        and has_scalar(second[name].scalars, metric)
    ]


def list_paired_names(first: Results, second: Results, metric: str) -> list[str]:
    """Return the common boxes with equal settings, and with the same boxes in their means."""
    common = list_common_names(first, second, metric)
    names = [name for name in common if first[name].revision == second[name].revision]
    while True:
        previous_count = len(names)
        for results in (first, second):
            divided_pools = {results[name].pool for name in results.keys() - names} - {""}
            names = [name for name in names if results[name].pool not in divided_pools]
        if len(names) == previous_count:
            return names


def compare_results(
    first: Results, second: Results, names: Collection[str], ranking: Ranking
) -> Difference:
    """Each of `names` has one weight for both versions: the lesser of its two."""
    metric, non_finite_count, terms = ranking.metric, 0, []
    for name in names:
        value, other = first[name].scalars.get(metric), second[name].scalars.get(metric)
        if value is None or other is None:
            non_finite_count += (value is None) - (other is None)
        else:
            terms.append(min(first[name].weight, second[name].weight) * (value - other))
    return Difference(non_finite_count, ranking.sign * math.fsum(terms))


def compare_means(first: Version, second: Version, ranking: Ranking) -> Difference:
    mean, other = ranking.get_mean(first), ranking.get_mean(second)
    score = ranking.sign * (mean.total / mean.weight - other.total / other.weight)
    return Difference(mean.non_finite_count - other.non_finite_count, score)


def _get_site_results(version: Version, metric: str) -> Results:
    """The boxes whose site permits no mean of its own form one more site, with an empty name."""
    results, mean = {}, version.metrics[metric]
    total, weight = mean.total, mean.weight
    for site, item in version.site_metrics.items():
        if metric in (values := compute_means(item.means)):
            results[site] = BoxResult(item.means[metric].weight, values)
            total -= item.means[metric].total
            weight -= item.means[metric].weight
    if results and weight > _WEIGHT_TOLERANCE * mean.weight:
        results[""] = BoxResult(weight, {metric: total / weight})
    return results


def compare_training(first: Version, second: Version, ranking: Ranking) -> Difference:
    """Training cannot be repeated, so versions without a common site are compared as they are."""
    difference = compare_means(first, second, ranking)
    results, others = (_get_site_results(version, ranking.metric) for version in (first, second))
    if sites := list_common_names(results, others, ranking.metric):
        return difference._replace(score=compare_results(results, others, sites, ranking).score)
    return difference

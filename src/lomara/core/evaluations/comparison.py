"""The comparison of two versions on the boxes or sites that have a result for both."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

from lomara.core.state import BoxResult, Ranking, Version
from lomara.core.updates.metrics import compute_means, has_scalar, is_non_finite

Results = Mapping[str, BoxResult]
ReportCounts = tuple[int, int]  # Of all reports, and of the non-finite ones.

# Of a version's weight. Less than this, beyond the weight of its sites, is a rounding error.
_WEIGHT_TOLERANCE = 1e-9
_MIN_Z_SCORE = 3.0


class Difference(NamedTuple):
    """The first version's results minus the second's. The first is better if this is negative."""

    non_finite_count: int = 0
    score: float = 0.0


NO_DIFFERENCE = Difference()


def is_empty_result(result: BoxResult) -> bool:
    """Whether the box has no rows. A result that format 3 stored has a negative revision."""
    return result.weight == 0 and result.revision >= 0


def has_only_means(version: Version) -> bool:
    return not any(result.scalars for result in version.results.values())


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


def compare_evaluations(first: Version, second: Version, ranking: Ranking) -> Difference:
    """Compare on the paired boxes, or else on the common ones, or else by the means.

    A site with min_sum_size evaluates no version twice, so some versions can never be paired.
    The score is then no evidence: see ranking.py.
    """
    results, others, metric = first.results, second.results, ranking.metric
    names = list_paired_names(results, others, metric) or list_common_names(results, others, metric)
    # A non-finite value can leave its mean too few boxes, so that none of them is paired.
    non_finite_count = sum(
        is_non_finite(result.scalars, metric) - is_non_finite(other.scalars, metric)
        for name, result in results.items()
        if (other := others.get(name))
        and (result.pool or other.pool)
        and all(x.pool or has_scalar(x.scalars, metric) for x in (result, other))
    )
    if not names:
        return compare_means(first, second, ranking)
    unpooled = [name for name in names if not (results[name].pool or others[name].pool)]
    non_finite_count += compare_results(results, others, unpooled, ranking).non_finite_count
    return Difference(non_finite_count, compare_results(results, others, names, ranking).score)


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


def _count_site_reports(version: Version, metric: str) -> dict[str, ReportCounts]:
    """Return each site's numbers of reports and of non-finite ones, as in _get_site_results."""
    counts = {
        site: (item.report_count, item.means[metric].non_finite_count)
        for site, item in version.site_metrics.items()
        if metric in item.means
    }
    report_count = version.update_count - sum(x.report_count for x in version.site_metrics.values())
    non_finite_count = version.metrics[metric].non_finite_count
    non_finite_count -= sum(count for _, count in counts.values())
    if report_count > 0:
        counts[""] = report_count, non_finite_count
    return counts


def _add_counts(counts: Collection[ReportCounts]) -> ReportCounts:
    return sum(item[0] for item in counts), sum(item[1] for item in counts)


def _compare_rates(strata: list[tuple[ReportCounts, ReportCounts]]) -> int:
    """Return the sign of the first round's excess of non-finite reports, or 0 if it may be chance.

    This is the Cochran-Mantel-Haenszel test.
    """
    excess, variance = 0.0, 0.0
    for (count, non_finite_count), (other_count, other_non_finite_count) in strata:
        if (total := count + other_count) > 1:
            rate = (non_finite_count + other_non_finite_count) / total
            excess += non_finite_count - rate * count
            variance += count * other_count * rate * (1 - rate) / (total - 1)
    if variance <= 0 or excess**2 < _MIN_Z_SCORE**2 * variance:
        return 0
    return 1 if excess > 0 else -1


def compare_site_training(first: Version, second: Version, ranking: Ranking) -> Difference:
    """Like compare_training, without the non-finite values of boxes that one round may lack."""
    difference = compare_training(first, second, ranking)
    counts, others = (_count_site_reports(version, ranking.metric) for version in (first, second))
    sites = sorted(counts.keys() & others.keys())
    boxes, other_boxes = (version.box_samples.get(ranking.metric) for version in (first, second))
    if boxes and other_boxes:
        paired_count = sum(other_boxes[x] - boxes[x] for x in boxes.keys() & other_boxes.keys())
        strata = [(counts[site], others[site]) for site in sites]
        strata = strata or [(_add_counts(counts.values()), _add_counts(others.values()))]
        return difference._replace(non_finite_count=paired_count or _compare_rates(strata))
    # A round has no sample if it preceded cluster version 5, or the choice of this metric.
    if not sites:
        return difference
    non_finite_count = 0
    for site in sites:
        added_count, excess_count = (x - y for x, y in zip(counts[site], others[site], strict=True))
        non_finite_count += max(0, excess_count - max(0, added_count))
        non_finite_count -= max(0, -excess_count - max(0, -added_count))
    return difference._replace(non_finite_count=non_finite_count)

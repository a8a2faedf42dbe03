"""An estimate of which version is better, for min_sum_size means of different boxes or settings.

No result can decide that, so the estimate deletes no model: see ranking.py. A mean is modelled as
the version's score plus an offset for each of its boxes and for its settings. When those change
between two consecutive versions, a Kalman filter with a diagonal covariance divides the change of
the mean between their offsets and the score. A box of three takes all of it, and a box of
300 nearly none. journal/pooled-best.md has the measurements behind the constants.
"""

import math
from collections.abc import Iterable

from lomara.core.state import PoolEstimate, PoolOffset, Ranking, Version

# Variances are in units of that of the change of the score from one version to the next.
_INITIAL_OFFSET = PoolOffset(0.0, 20.0**2)
_DRIFT_VARIANCE = 2.0**2  # Added at each update, since an offset changes as the model learns.
# If the changed offsets' variance is this many times the score's, the score counts as unchanged.
_MAX_VARIANCE_RATIO = 10.0
# The model may have diverged if the mean worsens by more than both these fractions: of the score's
# improvement so far, and of the mean. No offset takes any of that, or of its reversal.
_MAX_IMPROVEMENT_FRACTION = 0.5
_MAX_MEAN_FRACTION = 0.25
_MAX_RECOVERY_FACTOR = 1.1
_SETTINGS_PREFIX = "/"  # Of the keys that are not a box's name.


def has_pool(version: Version) -> bool:
    return any(result.pool for result in version.results.values())


def _summarize_results(version: Version, ranking: Ranking) -> tuple[float, dict[str, float]]:
    """Return the mean, negated if higher is better, and each offset's coefficient in it."""
    results = {x: y for x, y in version.results.items() if ranking.metric in y.scalars}
    if not (weight := math.fsum(result.weight for result in results.values())):
        mean = ranking.get_mean(version)  # Its results were deleted, so its boxes are unknown.
        return ranking.sign * mean.total / mean.weight, {_SETTINGS_PREFIX: 1.0}
    coefficients = {name: result.weight / weight for name, result in results.items()}
    total = math.fsum(coefficients[x] * y.scalars[ranking.metric] for x, y in results.items())
    for revision in sorted({result.revision for result in results.values()}):
        revision_weight = math.fsum(x.weight for x in results.values() if x.revision == revision)
        coefficients[f"{_SETTINGS_PREFIX}{revision}"] = revision_weight / weight
    return ranking.sign * total, coefficients


def _subtract_offsets(
    mean: float, coefficients: dict[str, float], offsets: dict[str, PoolOffset]
) -> float:
    terms = (value * offsets[key].value for key, value in coefficients.items() if key in offsets)
    return mean - sum(terms)


def compute_score(estimate: PoolEstimate, version: Version, ranking: Ranking) -> float:
    """Return the version's mean without its offsets. Lower is better."""
    return _subtract_offsets(*_summarize_results(version, ranking), estimate.offsets)


def update_estimate(
    previous: PoolEstimate | None, version: Version, ranking: Ranking
) -> PoolEstimate:
    """Add a ranked version. One that does not follow the previous version changes nothing."""
    if previous and version.number <= previous.number:
        return previous
    mean, coefficients = _summarize_results(version, ranking)
    if previous is None:
        return PoolEstimate(version.number, mean, coefficients, {})
    offsets, improvement, base = previous.offsets, previous.improvement, previous.base_improvement
    residual = _compute_step(previous, mean, coefficients, offsets)
    max_residual = max(
        _MAX_IMPROVEMENT_FRACTION * improvement, _MAX_MEAN_FRACTION * abs(previous.mean)
    )
    if residual > 0:  # New settings, such as a learning rate, can worsen the model itself.
        added_keys = coefficients.keys() - previous.coefficients.keys()
        has_new_settings = any(key.startswith(_SETTINGS_PREFIX) for key in added_keys)
        is_model_change = has_new_settings or residual > max_residual
    else:
        is_model_change = base is not None and (
            -residual <= _MAX_RECOVERY_FACTOR * (base - improvement)
        )
    if base is None and residual > max_residual:
        base = improvement
    changes = {x: y for x, y in coefficients.items() if x not in previous.coefficients}
    changes |= {x: -y for x, y in previous.coefficients.items() if x not in coefficients}
    if math.isfinite(residual) and not is_model_change:
        offsets = _update_offsets(previous, changes, residual, version.number)
    if math.isfinite(step := _compute_step(previous, mean, coefficients, offsets)):
        improvement -= step
    if base is not None and improvement >= base:
        base = None
    # The initial variance, since an offset that was learned from one step has absorbed that step.
    offset_variance = _INITIAL_OFFSET.variance * math.fsum(x * x for x in changes.values())
    is_plateau = step >= 0 and offset_variance <= version.number - previous.number
    return PoolEstimate(version.number, mean, coefficients, offsets, improvement, base, is_plateau)


def _compute_step(
    previous: PoolEstimate,
    mean: float,
    coefficients: dict[str, float],
    offsets: dict[str, PoolOffset],
) -> float:
    """Return how much worse the score is than that of the estimate's last version."""
    previous_score = _subtract_offsets(previous.mean, previous.coefficients, offsets)
    return _subtract_offsets(mean, coefficients, offsets) - previous_score


def _update_offsets(
    previous: PoolEstimate, changes: dict[str, float], residual: float, number: int
) -> dict[str, PoolOffset]:
    """Only the offsets that have entered or left the mean change."""
    priors = {key: previous.offsets.get(key, _INITIAL_OFFSET) for key in changes}
    total_variance = math.fsum(priors[x].variance * y * y for x, y in changes.items())
    if total_variance < _MAX_VARIANCE_RATIO * (number - previous.number):
        total_variance += number - previous.number
    else:  # The offsets take all of it, and the earlier version wins the tie despite rounding.
        residual -= 1e-9 * abs(residual)
    offsets = dict(previous.offsets)
    for key, prior in priors.items():
        gain = prior.variance * changes[key] / total_variance
        variance = prior.variance * (1 - gain * changes[key]) + _DRIFT_VARIANCE
        offsets[key] = PoolOffset(prior.value + gain * residual, variance)
    return offsets


def prune_offsets(estimate: PoolEstimate, versions: Iterable[Version]) -> None:
    """Keep the offsets of the estimate's last version and of `versions`."""
    keys = {_SETTINGS_PREFIX, *estimate.coefficients}
    for version in versions:
        revisions = {result.revision for result in version.results.values()}
        keys.update(version.results, (f"{_SETTINGS_PREFIX}{number}" for number in revisions))
    estimate.offsets = {key: item for key, item in estimate.offsets.items() if key in keys}

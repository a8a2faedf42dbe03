"""Statistics that pool exactly across boxes. docs/statistics.md is the guide.

A trainer's `evaluate` calls a `count_` or `sum_` function on its own samples, and returns the
array. The researcher calls the matching `compute_` function on the sum over boxes. Arguments may be
lists, NumPy arrays or PyTorch tensors.
"""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

__all__ = [
    "Auroc",
    "ClassMetrics",
    "Moments",
    "compute_auroc",
    "compute_class_metrics",
    "compute_moments",
    "compute_roc_curve",
    "count_categories",
    "count_confusion",
    "count_histogram",
    "count_scores",
    "sum_moments",
]

Floats = NDArray[np.float64]
Counts = NDArray[np.intp]


@dataclass(frozen=True)
class Moments:
    """Each field is a number, or has one item for each column."""

    count: Floats
    mean: Floats
    standard_deviation: Floats  # Of a sample, with count - 1 degrees of freedom.


@dataclass(frozen=True)
class ClassMetrics:
    """Each array has one item for each class, against all others. NaN: it is undefined."""

    accuracy: float
    sensitivity: Floats
    specificity: Floats
    precision: Floats
    f1: Floats


@dataclass(frozen=True)
class Auroc:
    value: float  # NaN without samples of both classes.
    binning_error: float  # The AUROC of the unbinned scores is within this of `value`.
    standard_error: float  # By the method of DeLong and others.
    negative_count: int
    positive_count: int


def convert_to_numpy(values: Any) -> NDArray[Any]:
    if hasattr(values, "detach"):  # A PyTorch tensor, on any device. NumPy has no bfloat16.
        values = values.detach().cpu()
        values = values.double() if values.is_floating_point() else values
    return np.asarray(values)


def _convert_to_floats(values: object) -> Floats:
    return convert_to_numpy(values).astype(np.float64)


def _convert_to_indexes(name: str, values: object, count: int) -> Counts:
    array = _convert_to_floats(values).reshape(-1)
    if not (is_valid := np.isin(array, np.arange(count))).all():
        raise ValueError(
            f"{name} has {array[~is_valid][0]}; expected integers from 0 to {count - 1}"
        )
    return array.astype(np.intp)


def _count_pairs(rows: Counts, columns: Counts, shape: tuple[int, int]) -> Counts:
    if len(rows) != len(columns):
        raise ValueError(
            f"got {len(rows)} labels and {len(columns)} predictions; expected one each"
        )
    return np.bincount(rows * shape[1] + columns, minlength=math.prod(shape)).reshape(shape)


def count_categories(values: object, category_count: int) -> Counts:
    """Return shape [category_count]. `values` are integers from 0."""
    indexes = _convert_to_indexes("values", values, category_count)
    return np.bincount(indexes, minlength=category_count)


def count_histogram(values: object, edges: object) -> Counts:
    """Return shape [len(edges) + 1], without the NaNs. A value on an edge is in the bin above it.

    The first bin has the values below edges[0], and the last has all from edges[-1] on.
    """
    array, limits = _convert_to_floats(values).reshape(-1), _convert_to_floats(edges)
    if limits.ndim != 1 or not (np.diff(limits) > 0).all():
        raise ValueError(f"edges={limits.tolist()}; expected a list of increasing numbers")
    indexes = np.searchsorted(limits, array[~np.isnan(array)], side="right")
    return np.bincount(indexes, minlength=len(limits) + 1)


def sum_moments(values: object) -> Floats:
    """Return shape [3], or [3, columns] for a table with a row for each sample, without NaNs."""
    array = _convert_to_floats(values)
    return np.array([(~np.isnan(array)).sum(0), np.nansum(array, 0), np.nansum(array**2, 0)])


def compute_moments(sums: object) -> Moments:
    array = _convert_to_floats(sums)
    if array.shape[:1] != (3,):
        raise ValueError(f"sums has shape {array.shape}; expected a result of sum_moments")
    count, total, squares = array
    with np.errstate(divide="ignore", invalid="ignore"):
        mean = total / count
        variance = np.where(count > 1, (squares - total * mean) / (count - 1), np.nan)
    return Moments(count, mean, np.sqrt(np.maximum(variance, 0)))


def count_confusion(labels: object, predictions: object, class_count: int) -> Counts:
    """Return shape [class_count, class_count], with a row for each true class."""
    rows = _convert_to_indexes("labels", labels, class_count)
    columns = _convert_to_indexes("predictions", predictions, class_count)
    return _count_pairs(rows, columns, (class_count, class_count))


def compute_class_metrics(confusion: object) -> ClassMetrics:
    matrix = _convert_to_floats(confusion)
    if matrix.ndim != 2 or matrix.shape[0] != matrix.shape[1]:
        raise ValueError(f"confusion has shape {matrix.shape}; expected a square matrix")
    correct, actual, predicted, total = (
        matrix.diagonal(),
        matrix.sum(1),
        matrix.sum(0),
        matrix.sum(),
    )
    with np.errstate(divide="ignore", invalid="ignore"):
        return ClassMetrics(
            accuracy=float(correct.sum() / total),
            sensitivity=correct / actual,
            specificity=(total - actual - predicted + correct) / (total - actual),
            precision=correct / predicted,
            f1=2 * correct / (actual + predicted),
        )


def count_scores(labels: object, probabilities: object, bin_count: int = 1000) -> Counts:
    """Return shape [2, bin_count]: the negatives' and the positives' counts in equal bins."""
    scores = _convert_to_floats(probabilities).reshape(-1)
    if not (is_valid := (scores >= 0) & (scores <= 1)).all():
        raise ValueError(
            f"probabilities has {scores[~is_valid][0]}; expected numbers from 0 to 1, so apply a "
            "sigmoid to logits"
        )
    bins = np.minimum((scores * bin_count).astype(np.intp), bin_count - 1)
    return _count_pairs(_convert_to_indexes("labels", labels, 2), bins, (2, bin_count))


def _split_classes(counts: object) -> tuple[Floats, Floats]:
    array = _convert_to_floats(counts)
    if array.ndim != 2 or len(array) != 2:
        raise ValueError(f"the array has shape {array.shape}; expected [2, bins] of count_scores")
    return array[0], array[1]


def compute_auroc(counts: object) -> Auroc:
    """A positive and a negative sample in one bin count as a tie."""
    negatives, positives = _split_classes(counts)
    negative_count, positive_count = negatives.sum(), positives.sum()
    with np.errstate(divide="ignore", invalid="ignore"):
        # For a sample in each bin: the fraction of the other class that it is ranked right against.
        lower_fractions = (negatives.cumsum() - negatives / 2) / negative_count
        higher_fractions = 1 - (positives.cumsum() - positives / 2) / positive_count
        value = positives @ lower_fractions / positive_count
        variance = sum(
            bins @ (fractions - value) ** 2 / (bins.sum() * (bins.sum() - 1))
            for bins, fractions in ((positives, lower_fractions), (negatives, higher_fractions))
        )
        binning_error = positives @ negatives / (2 * negative_count * positive_count)
    return Auroc(
        float(value),
        float(binning_error),
        math.sqrt(variance) if min(negative_count, positive_count) > 1 else math.nan,
        round(negative_count),
        round(positive_count),
    )


def compute_roc_curve(counts: object) -> tuple[Floats, Floats, Floats]:
    """Return the false and the true positive rate, and each one's threshold, from 1 down to 0."""
    negatives, positives = _split_classes(counts)
    with np.errstate(invalid="ignore"):
        rates = [np.append(0, bins[::-1].cumsum()) / bins.sum() for bins in (negatives, positives)]
    return rates[0], rates[1], np.linspace(1, 0, len(negatives) + 1)

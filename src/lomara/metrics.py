"""Statistics that pool exactly across boxes. docs/statistics.md is the guide.

A trainer's `evaluate` calls a `count_` or `sum_` function on its own samples, and returns the
array. The researcher calls the matching `compute_` function on the sum over boxes. Arguments may be
lists, NumPy arrays or PyTorch tensors.
"""

import math
import warnings
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import ml_dtypes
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

_TIME_KINDS = "mM"  # Of timedelta64 and datetime64.
_NARROW_DTYPES = (np.float16, np.float32)
# The relative error of a sum of squares, in units of eps, after it is added over 12,000 boxes.
_SUM_ERROR_ULPS = 64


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
    """A masked element becomes NaN, or NaT."""
    if hasattr(values, "detach"):  # A PyTorch tensor, on any device. NumPy lacks some dtypes.
        values = values.detach().cpu()
        if str(values.dtype).startswith(("torch.bfloat16", "torch.float8")):
            values = values.float()
    array = np.asarray(values)
    for row in _list_rows(values) if array.dtype.kind in _TIME_KINDS else ():
        if (times := np.atleast_1d(np.asarray(row))).dtype.kind in _TIME_KINDS:
            _check_time_range(times, array.dtype)
    if np.ma.is_masked(values) or (
        array.ndim > 1 and any(map(np.ma.is_masked, _list_rows(values)))
    ):
        missing = np.array("NaT", array.dtype) if array.dtype.kind in _TIME_KINDS else math.nan
        return np.where(np.ma.getmaskarray(np.ma.asarray(values)), missing, array)
    return array


def _list_rows(values: object) -> Sequence[object]:
    return values if isinstance(values, list | tuple) else ()


def _convert_to_floats(values: object) -> Floats:
    array = convert_to_numpy(values)
    if array.dtype == object:  # A None hides the other items' dtype.
        times = (x for x in array.flat if isinstance(x, np.datetime64 | np.timedelta64))
        array = np.asarray(next(times, array))
    if array.dtype.kind in _TIME_KINDS:
        raise ValueError(
            f"got dtype {array.dtype}; expected numbers, so subtract a fixed date if these are "
            "dates, and divide by a unit such as np.timedelta64(1, 'D')"
        )
    if array.dtype.kind == "c":
        raise ValueError(f"got dtype {array.dtype}; expected real numbers")
    return array.astype(np.float64)


def _convert_edges(edges: NDArray[Any]) -> Floats:
    """Both its exact value and its shortest decimal are on an edge of a narrow dtype."""
    exact = _convert_to_floats(edges)
    if edges.dtype not in _NARROW_DTYPES:
        return exact
    return np.minimum(exact, _convert_to_floats(edges.astype(str)))


def _convert_samples(values: object) -> NDArray[Any]:
    """Flatten them, and keep bfloat16, whose precision decides which are on an edge."""
    array = convert_to_numpy(values).reshape(-1)
    is_bfloat16 = str(getattr(values, "dtype", "")) == "torch.bfloat16"
    return array.astype(ml_dtypes.bfloat16) if is_bfloat16 else array


def _find_bins(values: NDArray[Any], edges: Floats) -> Counts:
    """A value of a narrow dtype is on the first edge that rounds to it, as float32's 0.7 on 0.7."""
    if values.dtype in (*_NARROW_DTYPES, ml_dtypes.bfloat16):
        with np.errstate(over="ignore"):
            rounded = edges.astype(values.dtype).astype(np.float64)
        is_lowered = (rounded < edges) & (rounded > np.append(-math.inf, edges[:-1]))
        edges = np.where(is_lowered, rounded, edges)
    return np.searchsorted(edges, _convert_to_floats(values), side="right")


def _check_time_range(times: NDArray[Any], dtype: np.dtype[Any]) -> None:
    """NumPy converts to the finest unit, and wraps around a time that is beyond its range."""
    if (is_lost := (times.astype(dtype).astype(times.dtype) != times) & ~np.isnat(times)).any():
        raise ValueError(
            f"{times[is_lost][0]} is beyond the range of {dtype}; convert values and edges "
            f"to a coarser unit, as with astype('{dtype.kind}8[s]')"
        )


def _find_time_bins(values: NDArray[Any], edges: NDArray[Any]) -> Counts:
    for times in (values, edges):
        _check_time_range(times, np.result_type(values, edges))
    return np.searchsorted(edges, values, side="right")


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
    array, limits = _convert_samples(values), convert_to_numpy(edges)
    has_times = array.dtype.kind in _TIME_KINDS
    if has_times and limits.dtype.kind != array.dtype.kind:
        raise ValueError(f"edges has dtype {limits.dtype}; expected times like {array.dtype}")
    limits = limits if has_times else _convert_edges(limits)
    if limits.ndim != 1 or not (limits[1:] > limits[:-1]).all():
        raise ValueError(f"edges={limits.tolist()}; expected a list of increasing numbers")
    if has_times:
        indexes = _find_time_bins(array[~np.isnat(array)], limits)
    else:
        indexes = _find_bins(array, limits)[~np.isnan(_convert_to_floats(array))]
    return np.bincount(indexes, minlength=len(limits) + 1)


def sum_moments(values: object) -> Floats:
    """Return shape [3], or [3, columns] for a table with a row for each sample, without NaNs."""
    # NumPy sums pairwise, with a far smaller error, only along the contiguous axis.
    array = np.ascontiguousarray(np.moveaxis(np.atleast_1d(_convert_to_floats(values)), 0, -1))
    return np.array([(~np.isnan(array)).sum(-1), np.nansum(array, -1), np.nansum(array**2, -1)])


def compute_moments(sums: object) -> Moments:
    """A deviation is NaN, with a warning, if the sums give it neither to 1% nor to 0.001."""
    array = _convert_to_floats(sums)
    if array.shape[:1] != (3,):
        raise ValueError(f"sums has shape {array.shape}; expected a result of sum_moments")
    count, total, squares = array
    with np.errstate(divide="ignore", invalid="ignore"):
        mean = total / count
        variance = np.where(count > 1, np.maximum(squares - total * mean, 0) / (count - 1), np.nan)
        # Sums of small integers are exact, and so is the variance if their mean is an integer.
        is_exact = (squares < 2**53) & (squares % 1 == 0) & (total % 1 == 0)
        ulp_count = np.where(is_exact, 2 * (mean % 1 != 0), _SUM_ERROR_ULPS)
        variance_error = ulp_count * np.finfo(np.float64).eps * squares / (count - 1)
        deviation = np.sqrt(variance)
        is_lost = np.sqrt(variance + variance_error) > np.maximum(
            1.01 * deviation, deviation + 1e-3
        )
    if is_lost.any():
        warnings.warn(
            "a standard deviation is NaN, because its values vary too little for their magnitude; "
            "subtract the same offset, such as a date, on every box before sum_moments",
            RuntimeWarning,
            stacklevel=2,
        )
    return Moments(count, mean, np.where(is_lost, np.nan, deviation)[()])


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
    array = _convert_samples(probabilities)
    scores = _convert_to_floats(array)
    if not (is_valid := (scores >= 0) & (scores <= 1)).all():
        raise ValueError(
            f"probabilities has {scores[~is_valid][0]}; expected numbers from 0 to 1, so apply a "
            "sigmoid to logits"
        )
    bins = _find_bins(array, np.arange(1, bin_count) / bin_count)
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

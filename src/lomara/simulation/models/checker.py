"""Recomputation of a published FedAvg version from its manifest, without the uploads.

The padding is recomputed in full from the lease IDs. The trained tensors are checked through
sketches: a few random projections of each delta, which aggregate exactly as the deltas do.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np

from lomara.protocol.tensors import Array, Buffer, view_tensors
from lomara.simulation.models.network import HEAD_TENSOR, TRUNK_TENSOR
from lomara.simulation.models.padding import (
    PADDING_TENSOR,
    PERIOD,
    compute_padding_tolerance,
    sum_padding_periods,
)

SKETCH_SIZE = 4
_COMPARISON_LENGTH = 32 * PERIOD


@cache
def _get_projection(size: int) -> Array:
    return np.random.default_rng(size).normal(0, size**-0.5, (SKETCH_SIZE, size))


def compute_sketch(trunk: Array, head: Array) -> Array:
    values = np.concatenate((trunk, head), axis=None, dtype=np.float64)
    sketch: Array = _get_projection(len(values)) @ values
    return sketch


def compute_model_sketch(model: Buffer) -> Array:
    """Return the sketch of one task's own model."""
    tensors = view_tensors(model)
    return compute_sketch(tensors[TRUNK_TENSOR], tensors[HEAD_TENSOR])


def check_padding(
    previous: Buffer,
    published: Buffer,
    leases: Sequence[str],
    weights: Sequence[float],
    total_weight: float,
) -> str | None:
    """Return how the published tensor types or padding differ from the recomputed ones, or None."""
    before, after = view_tensors(previous), view_tensors(published)
    if _describe_tensors(before) != _describe_tensors(after):
        return f"the tensors are {_describe_tensors(after)}; expected {_describe_tensors(before)}"
    if PADDING_TENSOR not in before:
        return None
    factors = np.divide(weights, total_weight)
    return _compare_padding(before[PADDING_TENSOR], after[PADDING_TENSOR], leases, factors)


def _describe_tensors(tensors: dict[str, Array]) -> dict[str, str]:
    return {name: f"{array.dtype}{list(array.shape)}" for name, array in tensors.items()}


def _compare_padding(
    before: Array, after: Array, leases: Sequence[str], factors: Array
) -> str | None:
    period = sum_padding_periods(zip(leases, factors, strict=True), len(before))
    tolerance = compute_padding_tolerance(before, factors)
    delta = np.resize(period, min(len(before), _COMPARISON_LENGTH))
    for start in range(0, len(before), _COMPARISON_LENGTH):
        actual = after[start : start + _COMPARISON_LENGTH]
        expected = before[start : start + _COMPARISON_LENGTH] + delta[: len(actual)]
        is_close = np.abs(actual - expected) <= tolerance
        if not is_close.all():
            index = int(is_close.argmin())
            return (
                f"{PADDING_TENSOR}[{start + index}] is {actual[index]:.7g}; "
                f"expected {expected[index]:.7g}"
            )
    return None

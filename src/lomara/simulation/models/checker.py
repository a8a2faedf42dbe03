"""Recomputation of a published FedAvg version from its manifest, without the uploads.

The padding is recomputed in full from the lease IDs. The trained tensors are checked through
sketches: a few random projections of each delta, which aggregate exactly as the deltas do.
"""

import math
from collections.abc import Sequence
from functools import cache

import numpy as np

from lomara.aggregation.residuals import MAX_PACKING_ERROR, MIN_PACKED_SIZE
from lomara.protocol.api import VersionRounding
from lomara.protocol.tensors import Array, Buffer, view_tensors
from lomara.simulation.models.encodings import UpdateEncoder
from lomara.simulation.models.network import HEAD_TENSOR, TRUNK_TENSOR
from lomara.simulation.models.padding import (
    PADDING_TENSOR,
    compute_padding_tolerance,
)

SKETCH_SIZE = 4
_MIN_BLOCK_LENGTH = 2**18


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


class PaddingChecker:
    """Checks one task's consecutive versions. It repeats the rounding of a `quantized` task."""

    def __init__(self, encoder: UpdateEncoder) -> None:
        self._encoder = encoder
        # The server's exact padding is that of its last unrounded version, plus a periodic change.
        self._origin: Array | None = None
        self._change: Array | float = 0.0
        self._tolerance = 0.0

    def check_version(
        self,
        previous: Buffer,
        published: Buffer,
        leases: Sequence[str],
        weights: Sequence[float],
        total_weight: float,
        rounding: VersionRounding | None = None,
    ) -> str | None:
        """Return how the tensor types or the padding differ from the recomputed ones, or None."""
        before, after = view_tensors(previous), view_tensors(published)
        if (types := _describe_tensors(after)) != (expected := _describe_tensors(before)):
            return f"the tensors are {types}; expected {expected}"
        if PADDING_TENSOR not in before:
            return None
        padding, factors = before[PADDING_TENSOR], np.divide(weights, total_weight)
        if self._origin is None:
            self._origin, self._change, self._tolerance = padding, 0.0, 0.0
        period = self._encoder.sum_periods(zip(leases, factors, strict=True))
        self._change = self._change + period
        self._tolerance += compute_padding_tolerance(padding, factors, self._encoder.amplitude)
        if rounding is not None and PADDING_TENSOR not in rounding.steps:
            rounding = None
        mismatch = self._compare_padding(self._origin, padding, after[PADDING_TENSOR], rounding)
        if rounding is None:
            self._origin = None
        elif padding.size >= MIN_PACKED_SIZE:  # The next version starts from the packed residual.
            max_residual = rounding.threshold * rounding.steps[PADDING_TENSOR]
            self._tolerance += MAX_PACKING_ERROR * max_residual
        return mismatch

    def _compare_padding(
        self, origin: Array, before: Array, after: Array, rounding: VersionRounding | None
    ) -> str | None:
        change = np.tile(self._change, math.ceil(_MIN_BLOCK_LENGTH / np.size(self._change)))
        for start in range(0, len(before), len(change)):
            indices = slice(start, start + len(change))
            actual = after[indices]
            expected = origin[indices] + change[: len(actual)]
            if rounding is not None:
                expected = self._round_values(expected, before[indices], actual, rounding)
            is_close = np.abs(actual - expected) <= self._tolerance
            if not is_close.all():
                index = int(is_close.argmin())
                return (
                    f"{PADDING_TENSOR}[{start + index}] is {actual[index]:.7g}; "
                    f"expected {expected[index]:.7g}"
                )
        return None

    def _round_values(
        self, exact: Array, before: Array, actual: Array, rounding: VersionRounding
    ) -> Array:
        """Within the tolerance of a threshold either level is right, so `actual` selects it."""
        step = rounding.steps[PADDING_TENSOR]
        if keyframe_step := rounding.keyframe_steps.get(PADDING_TENSOR):
            before = keyframe_step * np.rint(before / keyframe_step)

        def compute_levels(difference: Array) -> Array:
            magnitudes = np.floor(np.abs(difference) / step + 1 - rounding.threshold)
            levels: Array = np.copysign(magnitudes, difference)
            return levels

        difference, tolerance = exact - before, self._tolerance
        low, high = compute_levels(difference - tolerance), compute_levels(difference + tolerance)
        rounded: Array = before + step * np.rint((actual - before) / step).clip(low, high)
        return rounded


def _describe_tensors(tensors: dict[str, Array]) -> dict[str, str]:
    return {name: f"{array.dtype}{list(array.shape)}" for name, array in tensors.items()}

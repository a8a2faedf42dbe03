"""What a rounded tensor carries from round to round, and the rate that keeps it stable.

Boxes train the rounded model, so a round repeats some fraction of the residual as a change. A value
that waits for a level adds that up, and overshoots if it waits for too long. So a tensor whose
rounds repeat much of it needs more bits. journal/version-patches.md has the measurements.
"""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import Array, TensorEntry, TensorType
from lomara.protocol.tensors.dtypes import get_sum_dtype
from lomara.protocol.tensors.norms import BLOCK_SIZE

# Of a rounded tensor's name in the optimizer state: the first, or else the other three.
STATE_PREFIXES = ("residual/", "residual_codes/", "residual_scales/", "drift/")
_RESIDUAL_PREFIX, _CODES_PREFIX, _SCALES_PREFIX, _DRIFT_PREFIX = STATE_PREFIXES
# From this many values, a float32 residual is packed into 16 bits. Each code is a square root, so
# rows and columns of a small scale keep their residuals. See journal/publication.md.
MIN_PACKED_SIZE = 1 << 16
_MAX_CODE = 32767
# Of a packed value, relative to the largest of its block. It includes float32's own rounding.
MAX_PACKING_ERROR = 1.05 / _MAX_CODE
_MIN_SAMPLE_SIZE = 1 << 14
_DRIFT_DECAY = 0.95
# The rate is this factor times the square root of the repeated fraction, up to a limit.
_BITS_FACTOR = 3.0
_MAX_DAMPED_BITS = 1.8
# Beyond this fraction the training itself oscillates, as with momentum or near its stability limit.
_MAX_DAMPED_FRACTION = 1.2
_STALENESS_FACTOR = 0.25  # A delay lowers that limit.
_AMPLIFIED_BITS = 4.0


class RoundingState(NamedTuple):
    """Flat views of one tensor's part of the optimizer state. `indices` is one of its blocks."""

    residual: Array  # With `scales`, codes that stand for x * |x|, where x = code * scale.
    drift: Array  # A moving average of the rounds' changes, at the sample's indices.
    scales: Array | None = None  # One for each block.

    def read_block(self, indices: slice) -> Array:
        """The caller must not change the result."""
        if self.scales is None:
            return self.residual[indices]
        return _unpack_codes(self.residual[indices], self.scales[indices.start // BLOCK_SIZE])

    def read_sample(self) -> Array:
        indices = get_sample_indices(self.residual.size)
        if self.scales is None:
            return self.residual[indices]
        scales = self.scales[np.arange(indices.start, indices.stop, indices.step) // BLOCK_SIZE]
        return _unpack_codes(self.residual[indices], scales)

    def write_block(self, indices: slice, values: Array) -> None:
        """Overwrites `values`. Where the model has saturated, its infinite residual is dropped."""
        if not math.isfinite(largest := measure_largest_magnitude(values)):
            values[~np.isfinite(values)] = 0
            largest = measure_largest_magnitude(values)
        if self.scales is None:
            self.residual[indices] = values
            return
        self.scales[indices.start // BLOCK_SIZE] = root = math.sqrt(largest) / _MAX_CODE
        codes = np.sqrt(np.abs(values))
        codes *= 1 / root if root else 0.0
        self.residual[indices] = np.rint(copy_signs(codes, values), out=codes)


def _unpack_codes(codes: Array, scales: Array) -> Array:
    values: Array = codes.astype(np.float32)
    values *= scales
    values *= np.abs(values)
    return values


def measure_largest_magnitude(values: Array) -> float:
    """NaN propagates."""
    return float(np.maximum(values.max(), -values.min()))


def copy_signs(magnitudes: Array | np.floating[Any], values: Array) -> Array:
    """Like np.copysign for non-negative magnitudes of the same dtype, which has no SIMD loop."""
    dtype = np.dtype(f"u{values.itemsize}")
    bits = values.view(dtype) & dtype.type(1 << (8 * values.itemsize - 1))
    bits |= magnitudes.view(dtype)
    result: Array = bits.view(values.dtype)
    return result


def get_sample_indices(size: int) -> slice:
    stride = max(1, size // _MIN_SAMPLE_SIZE)
    while math.gcd(stride, size) > 1:  # Otherwise it would sample whole columns.
        stride -= 1
    return slice(0, size, stride)


def describe_state(name: str, entry: TensorEntry, may_pack: bool) -> dict[str, TensorType]:
    """Return the tensors that a rounded tensor adds to the optimizer state."""
    size, dtype = entry.element_count, get_sum_dtype(entry.dtype)
    sample_size = len(range(size)[get_sample_indices(size)])
    if not (may_pack and dtype == "F32" and size >= MIN_PACKED_SIZE):
        return {_RESIDUAL_PREFIX + name: TensorType(dtype, (size + sample_size,))}
    return {
        _CODES_PREFIX + name: TensorType("I16", (size,)),
        _SCALES_PREFIX + name: TensorType(dtype, (-(-size // BLOCK_SIZE),)),
        _DRIFT_PREFIX + name: TensorType(dtype, (sample_size,)),
    }


def view_rounding_state(
    stored: Mapping[str, Array], name: str, entry: TensorEntry
) -> RoundingState | None:
    """`stored` has the tensors of an optimizer state."""
    if (codes := stored.get(_CODES_PREFIX + name)) is not None:
        return RoundingState(codes, stored[_DRIFT_PREFIX + name], stored[_SCALES_PREFIX + name])
    if (values := stored.get(_RESIDUAL_PREFIX + name)) is not None:
        return RoundingState(values[: entry.element_count], values[entry.element_count :])
    return None


def measure_feedback(previous: RoundingState | None, state: RoundingState, sample: Array) -> float:
    """Write state.drift, and return the fraction of the previous residual that the round repeated.

    `sample` is that of the previous residual plus the round's change. A steady drift also makes the
    two alike, so the fraction is the slope of a regression that has the drift as a second variable.
    """
    change, fraction = sample.astype(np.float64), 0.0
    with np.errstate(all="ignore"):
        drift = (1 - _DRIFT_DECAY) * change
        if previous is not None:
            residual = previous.read_sample().astype(np.float64)
            earlier = previous.drift.astype(np.float64)
            change -= residual
            drift = _DRIFT_DECAY * earlier + (1 - _DRIFT_DECAY) * change
            residual -= earlier * np.nan_to_num((residual @ earlier) / (earlier @ earlier))
            # Less one standard error, so that the sample's noise takes no bits.
            error = np.sqrt((change @ change) * (residual @ residual) / change.size)
            fraction = float((change @ residual - error) / (residual @ residual))
        state.drift[:] = np.nan_to_num(drift, posinf=0, neginf=0)
    return fraction if fraction > 0 else 0.0  # It is NaN if the residual is zero.


def compute_stable_bits(fraction: float, optimizer: OptimizerSpec, mean_staleness: float) -> float:
    """Return the least bits for each value of a tensor with that result of measure_feedback."""
    # The steps of fedadam are bounded, so it amplifies nothing.
    max_fraction = _MAX_DAMPED_FRACTION / (1 + _STALENESS_FACTOR * mean_staleness)
    if fraction > max_fraction and optimizer.name != "fedadam":
        return _AMPLIFIED_BITS
    return min(_BITS_FACTOR * math.sqrt(fraction), _MAX_DAMPED_BITS)

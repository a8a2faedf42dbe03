"""What a rounded tensor carries from round to round, and the rate that keeps it stable.

Boxes train the rounded model, so a round repeats some fraction of the residual as a change. A value
that waits for a level adds that up, and overshoots if it waits for too long. So a tensor whose
rounds repeat much of it needs more bits. journal/version-patches.md has the measurements.
"""

import math
from typing import NamedTuple

import numpy as np

from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import Array, TensorEntry, TensorType
from lomara.protocol.tensors.dtypes import get_sum_dtype

RESIDUAL_PREFIX = "residual/"  # Of a rounded tensor's name in the optimizer state.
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
    """Two flat views, which are stored as one tensor."""

    residual: Array
    drift: Array  # A moving average of the rounds' changes, at the sample's indices.


def get_sample_indices(size: int) -> slice:
    stride = max(1, size // _MIN_SAMPLE_SIZE)
    while math.gcd(stride, size) > 1:  # Otherwise it would sample whole columns.
        stride -= 1
    return slice(0, size, stride)


def get_state_type(entry: TensorEntry) -> TensorType:
    size = entry.element_count
    sample_size = len(range(size)[get_sample_indices(size)])
    return TensorType(get_sum_dtype(entry.dtype), (size + sample_size,))


def view_rounding_state(stored: Array | None, entry: TensorEntry) -> RoundingState | None:
    if stored is None:
        return None
    return RoundingState(stored[: entry.element_count], stored[entry.element_count :])


def measure_feedback(previous: RoundingState | None, state: RoundingState) -> float:
    """Write state.drift, and return the fraction of the previous residual that the round repeated.

    state.residual has the previous residual plus the round's change. A steady drift also makes the
    two alike, so the fraction is the slope of a regression that has the drift as a second variable.
    """
    indices = get_sample_indices(state.residual.size)
    change, fraction = state.residual[indices].astype(np.float64), 0.0
    with np.errstate(all="ignore"):
        drift = (1 - _DRIFT_DECAY) * change
        if previous is not None:
            residual = previous.residual[indices].astype(np.float64)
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

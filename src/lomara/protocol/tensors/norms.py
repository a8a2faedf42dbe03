"""L2 norms, computed in blocks that stay in the CPU cache."""

import math

import numpy as np

from lomara.protocol.tensors.dtypes import Array

# Elements in a block. A block's operands fit the L3 cache. Smaller blocks take the GIL so often
# that threads slow each other down: see journal/aggregation-kernels.md.
BLOCK_SIZE = 1 << 18
# A constant element of this magnitude, as in an attention mask, says nothing about a step's size.
# The common fill value -1e4 is -9984 in bfloat16.
MIN_MASK_MAGNITUDE = 8192.0
# The same for an additive mask: a tensor of zeros and one negative value, such as Swin's -100.
MIN_ADDITIVE_MASK_MAGNITUDE = 16.0
# A positive value among this many first elements saves a scan of the tensor.
_MASK_PREFIX_SIZE = 64


def sum_block_squares(block: Array) -> float:
    """Return the sum of squares of a flat floating-point block. NaN and infinity propagate.

    The caller suppresses NumPy's overflow and invalid-value warnings.
    """
    if block.dtype != np.float64:
        block = block.astype(np.float32, copy=False)
        total = float(np.dot(block, block))
        if total != math.inf:
            return total
    # Unlike np.dot on float64, einsum starts no BLAS threads.
    return float(np.einsum("i,i", block, block, dtype=np.float64))


def choose_min_mask_magnitude(values: Array) -> float:
    """Return the magnitude from which the flat tensor's constant elements are a mask."""
    return MIN_ADDITIVE_MASK_MAGNITUDE if _is_additive_mask(values) else MIN_MASK_MAGNITUDE


def _is_additive_mask(values: Array) -> bool:
    if (values[:_MASK_PREFIX_SIZE] > 0).any():
        return False
    fill_value, fill_count = 0.0, 0
    for start in range(0, values.size, BLOCK_SIZE):
        block = values[start : start + BLOCK_SIZE]
        if (nonzero := block[block != 0]).size:
            fill_value, fill_count = fill_value or float(nonzero[0]), fill_count + nonzero.size
            if fill_value > -MIN_ADDITIVE_MASK_MAGNITUDE or (nonzero != fill_value).any():
                return False
    return 0 < fill_count < values.size


def sum_unmasked_squares(block: Array, previous: Array, min_mask_magnitude: float) -> float:
    """Like sum_block_squares, without the elements of a mask: large, and equal in `previous`."""
    return sum_block_squares(block[(block != previous) | (np.abs(block) < min_mask_magnitude)])


def sum_squares(values: Array) -> float:
    """Return the sum of squares of a flat floating-point array. NaN and infinity propagate."""
    with np.errstate(all="ignore"):
        return sum(
            sum_block_squares(values[start : start + BLOCK_SIZE])
            for start in range(0, values.size, BLOCK_SIZE)
        )

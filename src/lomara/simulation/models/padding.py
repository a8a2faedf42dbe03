"""The padding tensor that brings a tiny model's update to the size that a workload declares.

A lease's padding delta is one fixed non-zero pattern, repeated and rotated by a hash of the lease
ID. A box therefore sends views of one small buffer, and a checker recomputes a whole round from
the manifest. The period is prime, so a misplaced block changes the result.
"""

from collections.abc import Iterable
from functools import cache

import numpy as np
import xxhash

from lomara.protocol.tensors import DTYPES, Array

PADDING_TENSOR = "~padding"  # The name sorts last, so the trained tensors are a prefix of the file.
PERIOD = 8191
# The norm of 200 MB of padding is 0.12, and the same for every lease: less than a trained delta.
AMPLITUDE = 2.0**-15
LEVEL_SCALE = AMPLITUDE / 128  # Each value is a multiple of it that int8 and bfloat16 can hold.
_CHUNK_LENGTH = 32 * PERIOD  # About 1 MB, which stays in the CPU cache.
# Bounds on float32 rounding: of a stored value, and of a long sum relative to its terms' norm.
_VALUE_TOLERANCE = 4e-7
_SUM_TOLERANCE = 3e-5


@cache
def _get_repeated_pattern(dtype: str) -> Array:
    generator = np.random.default_rng(PERIOD)
    levels = generator.integers(1, 128, PERIOD) * generator.choice([-1, 1], PERIOD)
    pattern = levels if dtype == "I8" else levels * LEVEL_SCALE
    return np.resize(pattern.astype(DTYPES[dtype]), _CHUNK_LENGTH + PERIOD)


def _get_rotated_chunk(key: str, dtype: str = "F32") -> Array:
    offset = xxhash.xxh3_64_intdigest(key.encode()) % PERIOD
    return _get_repeated_pattern(dtype)[offset : offset + _CHUNK_LENGTH]


def create_initial_padding(length: int) -> Array:
    return np.resize(_get_rotated_chunk("initial"), length)


def get_padding_parts(lease_id: str, length: int, dtype: str = "F32") -> list[memoryview]:
    """Return views whose concatenation is the lease's padding delta of `length` values."""
    chunk = _get_rotated_chunk(lease_id, dtype)
    starts = range(0, length, _CHUNK_LENGTH)
    return [chunk[: length - start].view(np.uint8).data for start in starts]


def sum_padding_periods(weighted_leases: Iterable[tuple[str, float]], length: int) -> Array:
    """Return the first period of the weighted sum of the leases' padding deltas, in float64."""
    total = np.zeros(min(length, PERIOD))
    for lease_id, weight in weighted_leases:
        total += _get_rotated_chunk(lease_id)[: len(total)] * np.float64(weight)
    return total


def compute_padding_tolerance(before: Array, factors: Array, amplitude: float = AMPLITUDE) -> float:
    """Bound the rounding error of `before` plus padding deltas that are scaled by `factors`."""
    magnitude = np.abs(before[:PERIOD]).max() + amplitude
    return float(
        _VALUE_TOLERANCE * magnitude + _SUM_TOLERANCE * amplitude * np.linalg.norm(factors)
    )

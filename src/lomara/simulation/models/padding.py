"""The padding tensor that brings a tiny model's update to the size that a workload declares.

A lease's padding delta is one fixed non-zero pattern, repeated and rotated by a hash of the lease
ID. A box therefore sends views of one small buffer, and a checker recomputes a whole round from
the manifest. The period is prime, so a misplaced block changes the result.
"""

from collections.abc import Iterable

import numpy as np
import xxhash

from lomara.protocol.tensors import Array

PADDING_TENSOR = "~padding"  # The name sorts last, so the trained tensors are a prefix of the file.
PERIOD = 8191
# The norm of 200 MB of padding is 0.12, and the same for every lease: less than a trained delta.
AMPLITUDE = 2.0**-15
_CHUNK_LENGTH = 32 * PERIOD  # About 1 MB, which stays in the CPU cache.
# Bounds on float32 rounding: of a stored value, and of a long sum relative to its terms' norm.
_VALUE_TOLERANCE = 4e-7
_SUM_TOLERANCE = 3e-5


def _create_repeated_pattern() -> Array:
    generator = np.random.default_rng(PERIOD)
    pattern = generator.integers(1, 129, PERIOD) * generator.choice([-1, 1], PERIOD)
    return np.resize((pattern * (AMPLITUDE / 128)).astype(np.float32), _CHUNK_LENGTH + PERIOD)


_REPEATED_PATTERN = _create_repeated_pattern()


def _get_rotated_chunk(key: str) -> Array:
    offset = xxhash.xxh3_64_intdigest(key.encode()) % PERIOD
    return _REPEATED_PATTERN[offset : offset + _CHUNK_LENGTH]


def create_initial_padding(length: int) -> Array:
    return np.resize(_get_rotated_chunk("initial"), length)


def get_padding_parts(lease_id: str, length: int) -> list[memoryview]:
    """Return views whose concatenation is the lease's padding delta of `length` float32 values."""
    chunk = _get_rotated_chunk(lease_id)
    starts = range(0, length, _CHUNK_LENGTH)
    return [chunk[: length - start].view(np.uint8).data for start in starts]


def sum_padding_periods(weighted_leases: Iterable[tuple[str, float]], length: int) -> Array:
    """Return the first period of the weighted sum of the leases' padding deltas, in float64."""
    total = np.zeros(min(length, PERIOD))
    for lease_id, weight in weighted_leases:
        total += _get_rotated_chunk(lease_id)[: len(total)] * np.float64(weight)
    return total


def compute_padding_tolerance(before: Array, factors: Array) -> float:
    """Bound the rounding error of `before` plus padding deltas that are scaled by `factors`."""
    magnitude = np.abs(before[:PERIOD]).max() + AMPLITUDE
    return float(
        _VALUE_TOLERANCE * magnitude + _SUM_TOLERANCE * AMPLITUDE * np.linalg.norm(factors)
    )

"""Noise that hides the floating-point grid of an update's trained values.

If the members of an exact weighted sum are each a few spacings of a known grid, only one
combination gives the sum. The grid is that of the coarsest dtype that holds the values, which may
be narrower than the dtype that they are stored in. See journal/sum-confirmation.md.
"""

from collections import defaultdict
from collections.abc import Mapping
from functools import cache
from typing import Any, NamedTuple

import numpy as np

from lomara.protocol.tensors.digests import create_hasher
from lomara.protocol.tensors.dtypes import (
    DTYPE_NAMES,
    DTYPES,
    ITEM_SIZES,
    Array,
    get_component_dtype,
    get_sum_dtype,
    is_integer,
    is_narrow_float,
)
from lomara.protocol.tensors.layout import read_elements
from lomara.protocol.tensors.norms import BLOCK_SIZE

# From the coarsest grid to the finest.
_GRID_DTYPES = (
    "F8_E8M0",
    "F8_E5M2",
    "F8_E5M2FNUZ",
    "F8_E4M3",
    "F8_E4M3FNUZ",
    "BF16",
    "F16",
    "F32",
    "F64",
)
_SAMPLE_SIZE = 1024  # Of a tensor's changed values.
_MIN_HELD_FRACTION = 0.9  # Of a sample. A dtype holds at most half of the next finer grid.
# Exact constants, such as 0.5, fit every dtype. Values count as rounded to one only if the distinct
# ones that use its last bit have this many significant bits together.
_MIN_EVIDENCE_BITS = 32
# A delta that is larger than its result by more than this factor has rounded away the result's last
# bits, and with them the noise.
_MAX_CANCELLATION_FACTOR = 64


class Dither(NamedTuple):
    dtypes: dict[str, str]  # By tensor name. A tensor with exact values has no entry.
    seed: bytes  # Of the whole update, because a small tensor's values could be enumerated.

    def create_noise(self, name: str, trained: Array, delta: Array) -> Array:
        """Return uniform noise of one spacing for each changed value that is on the tensor's grid.

        Equal updates get equal noise, so the mean of repeated sums shows no more than one.
        """
        dtype, changes = self.dtypes[name], _view_components(delta)
        values = _view_components(trained.astype(delta.dtype, copy=False))
        hasher = create_hasher()
        hasher.update(self.seed + name.encode())
        hasher.update(changes.view(np.uint8).data)
        generator = np.random.default_rng(int(hasher.hexdigest(), 16))
        fractions = generator.random(values.size, np.float32)
        noise: Array = _compute_spacings(values, dtype) * (fractions - np.float32(0.5))
        noise[~(_is_held(values, dtype) & (changes != 0))] = 0
        return noise.view(delta.dtype).reshape(delta.shape)


def create_dither(base: Mapping[str, Array], trained: Mapping[str, Array]) -> Dither:
    """Find the grid of each tensor in `base`. A tensor's own narrow dtypes need no evidence."""
    samples = {name: _sample_values(x, trained[name], False) for name, x in sorted(base.items())}
    rounding_dtypes, dtypes, hasher = _find_rounding_dtypes(samples), {}, create_hasher()
    for name, values in samples.items():
        hasher.update(values.tobytes())
        own_dtypes = (DTYPE_NAMES[x[name].dtype.name] for x in (base, trained))
        candidates = set(filter(is_narrow_float, own_dtypes))
        if (values != np.rint(values)).any():  # Otherwise they may be counts.
            candidates |= rounding_dtypes
        if dtype := _find_coarsest_dtype(values, [x for x in _GRID_DTYPES if x in candidates]):
            dtypes[name] = dtype
    return Dither(dtypes, hasher.digest())


def find_undithered_dtype(
    base: Mapping[str, Array], deltas: Mapping[str, Array], *, may_be_dithered: bool = True
) -> str | None:
    """Return a dtype on whose grid a `native` update's deltas or trained values lie.

    The noise of float32 and float64 vanishes in base + delta, so those count only for an update
    that is known to lack it. They then also cover a mean or a multiple of narrower deltas.
    """
    samples = {name: _sample_values(x, deltas[name], True) for name, x in base.items()}
    dtypes = {DTYPE_NAMES[deltas[name].dtype.name] for name, x in samples.items() if x.size}
    dtypes = set(filter(is_narrow_float, dtypes))
    dtypes |= {
        x for x in _find_rounding_dtypes(samples) if is_narrow_float(x) or not may_be_dithered
    }
    return min(dtypes, key=_GRID_DTYPES.index, default=None)


def _sample_values(base: Array, tensor: Array, is_delta: bool) -> Array:
    """Return changed values of the first block that has any. Integer tensors have none.

    With is_delta, a value whose last bits are unknown is NaN, which is on no grid.
    """
    dtype = DTYPE_NAMES[base.dtype.name]
    work_dtype = DTYPES[get_sum_dtype(dtype)]
    for start in range(0, 0 if is_integer(dtype) else base.size, BLOCK_SIZE):
        with np.errstate(all="ignore"):
            initial, values = (
                _view_components(
                    read_elements(x, slice(start, start + BLOCK_SIZE)).astype(
                        work_dtype, copy=False
                    )
                )
                for x in (base, tensor)
            )
            if (indices := np.flatnonzero(values != (0 if is_delta else initial))).size:
                # An odd stride reaches every column of a tensor whose width is a power of 2.
                indices = indices[:: indices.size // _SAMPLE_SIZE | 1]
                sample: Array = values[indices] + (initial[indices] if is_delta else 0)
                if is_delta:
                    min_magnitudes = np.abs(values[indices]) / _MAX_CANCELLATION_FACTOR
                    sample[(sample != 0) & (np.abs(sample) < min_magnitudes)] = np.nan
                return sample
    return np.zeros(0, np.float32)


def _find_rounding_dtypes(samples: Mapping[str, Array]) -> set[str]:
    """Return the dtypes to which the samples, taken together, show that values were rounded."""
    evidence: defaultdict[str, set[float]] = defaultdict(set)
    for values in samples.values():
        if dtype := _find_coarsest_dtype(values, list(_GRID_DTYPES[1:])):
            with np.errstate(all="ignore"):
                uses_last_bit = values / _compute_spacings(values, dtype) % 2 == 1
            values = values[uses_last_bit & (values != np.rint(values))]
            evidence[dtype].update(np.unique(values)[:_MIN_EVIDENCE_BITS].tolist())
    return {
        dtype
        for dtype, values in evidence.items()
        if len(values) * (_get_limits(dtype).nmant + 1) >= _MIN_EVIDENCE_BITS
    }


def _find_coarsest_dtype(values: Array, dtypes: list[str]) -> str | None:
    """Zeros fit every dtype, so they count only if there is nothing else."""
    values = values[values != 0] if values.any() else values
    for dtype in dtypes:
        is_possible = values.size and ITEM_SIZES[dtype] <= values.itemsize
        if is_possible and _is_held(values, dtype).mean() >= _MIN_HELD_FRACTION:
            return dtype
    return None


def _is_held(values: Array, dtype: str) -> Array:
    with np.errstate(all="ignore"):
        rounded = values.astype(DTYPES[dtype], copy=False).astype(values.dtype, copy=False)
    is_held: Array = rounded == values
    return is_held


def _compute_spacings(values: Array, dtype: str) -> Array:
    limits, scalar_type = _get_limits(dtype), values.dtype.type
    magnitudes = np.maximum(np.abs(values), scalar_type(limits.smallest_normal))
    spacings: Array = np.ldexp(scalar_type(limits.eps) / 2, np.frexp(magnitudes)[1])
    return spacings


@cache
def _get_limits(dtype: str) -> Any:
    import ml_dtypes  # As in dtypes.py, only for a lease that needs it.

    return ml_dtypes.finfo(DTYPES[dtype])  # type: ignore[no-untyped-call]


def _view_components(values: Array) -> Array:
    """A complex element has two."""
    return values.ravel().view(get_component_dtype(DTYPE_NAMES[values.dtype.name]))

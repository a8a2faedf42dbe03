"""Bounding the L2 norm of an encoded update, for differential privacy."""

import math

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import Array, is_integer
from lomara.protocol.tensors.layout import Buffer, Layout, parse_layout, view_components
from lomara.protocol.tensors.norms import sum_squares
from lomara.protocol.tensors.updates import QUANTIZATION_GROUP_SIZE, SCALES_TENSOR, get_scale_ranges

# A worker checks the norm again, with other rounding errors.
_NORM_MARGIN = 1e-4


def clip_update(update: Buffer, model_layout: Layout, clip_norm: float) -> bool:
    """Scale a writable update in place to at most clip_norm, and zero its integer deltas.

    Return whether it was scaled.
    """
    entries = parse_layout(update).tensors
    is_quantized = SCALES_TENSOR in entries
    quantized = get_scale_ranges(model_layout) if is_quantized else {}
    scaled: list[Array] = []  # The update is linear in these.
    groups: list[Array] = []  # For each tensor, the sum of its squared levels for each scale.
    for name, entry in sorted(model_layout.tensors.items()):
        values = view_components(update, entries[name])
        if is_integer(entry.dtype):
            values[:] = 0
        elif name not in quantized:
            scaled.append(values)
        elif values.size:
            starts = np.arange(0, values.size, QUANTIZATION_GROUP_SIZE)
            groups.append(np.add.reduceat(values.astype(np.int32) ** 2, starts))
    level_norms = np.sqrt(np.concatenate(groups)) if groups else np.zeros(0)
    scales = view_components(update, entries[SCALES_TENSOR]) if is_quantized else np.zeros(0)

    max_norm, margin = clip_norm * (1 - _NORM_MARGIN), _NORM_MARGIN
    is_scaled = False
    while True:
        norm = math.sqrt(sum(map(sum_squares, [*scaled, scales * level_norms])))
        if not math.isfinite(norm):
            raise LomaraError("invalid", "the update has NaN or infinity")
        if norm <= max_norm:
            return is_scaled
        is_scaled = True
        factor = np.float64(max_norm / norm * (1 - margin))
        for values in (*scaled, scales):
            values[:] = values * factor
        margin = min(8 * margin, 1.0)  # Rounding to a narrow dtype may have undone the scaling.

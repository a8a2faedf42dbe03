"""Bounding the L2 norm of an encoded update, for differential privacy."""

import math
from collections.abc import Iterator

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import DTYPE_NAMES, Array, is_integer
from lomara.protocol.tensors.layout import Buffer, Layout, parse_layout, view_components
from lomara.protocol.tensors.norms import BLOCK_SIZE, sum_squares
from lomara.protocol.tensors.quantized import (
    CHUNK_HEADER,
    MAGIC,
    ROUNDED_HEADER,
    STREAM_HEADER,
    read_chunks,
)
from lomara.protocol.tensors.quantizer import encode_exact_chunk
from lomara.protocol.tensors.updates import (
    QUANTIZATION_GROUP_SIZE,
    SCALES_TENSOR,
    get_scale_ranges,
    list_quantized_tensors,
)

# A worker checks the norm again, with other rounding errors.
_NORM_MARGIN = 1e-4


def clip_update(update: Buffer, model_layout: Layout, clip_norm: float) -> bool:
    """Scale a writable update in place to at most clip_norm, and zero its integer deltas.

    Return whether it was scaled.
    """
    layout = parse_layout(update)
    entries, quantized = layout.tensors, list_quantized_tensors(model_layout, layout)
    is_quantized = SCALES_TENSOR in entries
    scaled: list[Array] = []  # The update is linear in these.
    groups: list[Array] = []  # For each tensor, the sum of its squared levels for each scale.
    for name, entry in sorted(model_layout.tensors.items()):
        values = view_components(update, entries[name])
        if is_integer(entry.dtype):
            values[:] = 0
        elif name not in quantized:
            scaled.append(values)
            if is_quantized:  # Any scales of an exact tensor are unused.
                groups.append(np.zeros(len(get_scale_ranges(model_layout).get(name, ()))))
        else:
            for block in _iterate_blocks(values):  # BLOCK_SIZE is a multiple of the group size.
                starts = np.arange(0, block.size, QUANTIZATION_GROUP_SIZE)
                groups.append(np.add.reduceat(block.astype(np.int32) ** 2, starts))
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
            for block in _iterate_blocks(values):
                block[:] = block * factor
        margin = min(8 * margin, 1.0)  # Rounding to a narrow dtype may have undone the scaling.


def iterate_clipped_parts(
    stream: Buffer, model_layout: Layout, clip_norm: float
) -> Iterator[bytes]:
    """Yield a `quantized` update that decodes to at most clip_norm, with zero integer deltas.

    It declares the norm that it decodes to, in place of the trainer's own number.
    """
    offsets, square_sum = [], 0.0
    for chunk in read_chunks(stream, model_layout):
        offsets.append(chunk.offset)
        square_sum += chunk.sum_squares()
    if not math.isfinite(norm := math.sqrt(square_sum)):
        raise LomaraError("invalid", "the update has NaN or infinity")
    max_norm = clip_norm * (1 - 2 * _NORM_MARGIN)
    factor = max_norm / norm if norm > max_norm else 1.0
    yield STREAM_HEADER.pack(MAGIC, factor * norm * (1 + _NORM_MARGIN))
    ends = [*offsets[1:], len(stream)]
    for chunk, end in zip(read_chunks(stream, model_layout), ends, strict=True):
        if chunk.exact is None:
            part = bytearray(stream[chunk.offset : end])
            scale = float(_scale_toward_zero(np.array(chunk.scale, np.float32), factor))
            ROUNDED_HEADER.pack_into(
                part, CHUNK_HEADER.size, chunk.stride, chunk.first_index, scale
            )
            yield bytes(part)
        elif chunk.segment.is_integer:
            yield encode_exact_chunk(np.zeros(chunk.length), "I8")
        else:
            values = _scale_toward_zero(chunk.exact, factor)
            yield encode_exact_chunk(values, DTYPE_NAMES[values.dtype.name])


def _iterate_blocks(values: Array) -> Iterator[Array]:
    return (values[start : start + BLOCK_SIZE] for start in range(0, values.size, BLOCK_SIZE))


def _scale_toward_zero(values: Array, factor: float) -> Array:
    """Rounding to the nearest subnormal number could raise a product beyond the margin."""
    products = values.astype(np.float64) * factor
    rounded = products.astype(values.dtype)
    return np.where(np.abs(rounded) > np.abs(products), np.nextafter(rounded, 0), rounded)

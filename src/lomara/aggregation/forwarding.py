"""The two compact forms of a gateway's sum of `quantized` updates. See journal/update-codec.md.

Forwarded updates lose nothing. A re-encoded sum is one stream, which shows no single update.
"""

import struct
from collections.abc import Collection, Sequence

import numpy as np

from lomara.aggregation.blocks import get_sum_layout
from lomara.protocol.tensors import Array, Buffer, Layout, compute_digest
from lomara.protocol.tensors.compression import create_stream_error
from lomara.protocol.tensors.layout import view_components
from lomara.protocol.tensors.levels import slice_stream
from lomara.protocol.tensors.quantizer import Quantizer, measure_quantized_size
from lomara.protocol.tensors.slice_scales import find_slice_scales
from lomara.protocol.tensors.updates import get_scale_ranges

# It is followed by each member's size and update, in the order of the members.
FORWARDED_MAGIC = b"LOMARAU1"
_SIZE = struct.Struct("<I")


def is_forwarded(data: Buffer) -> bool:
    return bytes(data[: len(FORWARDED_MAGIC)]) == FORWARDED_MAGIC


def get_forwarded_size(update_sizes: Sequence[int]) -> int:
    return len(FORWARDED_MAGIC) + sum(_SIZE.size + size for size in update_sizes)


def write_forwarded_update(output: memoryview, offset: int, update: Buffer) -> int:
    """Return the offset of the next update. That of the first is 0."""
    header = (b"" if offset else FORWARDED_MAGIC) + _SIZE.pack(len(update))
    start = offset + len(header)
    output[offset:start] = header
    output[start : start + len(update)] = update
    return start + len(update)


def split_forwarded_updates(data: Buffer, update_count: int) -> list[memoryview]:
    updates, offset = [], len(FORWARDED_MAGIC)
    for _ in range(update_count):
        (size,) = _SIZE.unpack(slice_stream(data, offset, _SIZE.size))
        updates.append(slice_stream(data, offset + _SIZE.size, size))
        offset += _SIZE.size + size
    if offset != len(data):
        raise create_stream_error(f"it has {len(data) - offset} bytes after its last update")
    return updates


def encode_sum(
    total: Buffer,
    model_layout: Layout,
    exact_names: set[str],
    bits_per_parameter: float,
    max_bytes: int,
    member_digests: Sequence[str],
    scaled_names: Collection[str] = (),
) -> bytes:
    """Round a dense sum. The stream exceeds max_bytes only if its exact tensors do.

    Equal members give equal noise, so the mean of repeated transfers shows no more than one.
    A gateway does not read the weights, so only the tensors in scaled_names can have small slices.
    """
    entries = get_sum_layout(model_layout).tensors

    def read_components(name: str, start: int, end: int) -> Array:
        return view_components(total, entries[name])[start:end]

    size = measure_quantized_size(model_layout, exact_names, is_sum=True)
    seed = int(compute_digest(" ".join(sorted(member_digests)).encode()), 16)
    slice_scales = {}
    for name in get_scale_ranges(model_layout).keys() & scaled_names:
        values = view_components(total, entries[name])
        if scales := find_slice_scales(entries[name].shape, values.__getitem__):
            slice_scales[name] = scales
    quantizer = Quantizer(
        model_layout, read_components, exact_names, is_sum=True, slice_scales=slice_scales
    )
    return quantizer.encode(
        bits_per_parameter, max(max_bytes, size.fixed_bytes), np.random.default_rng(seed)
    )

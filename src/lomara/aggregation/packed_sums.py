"""A stored sum that is its `quantized` updates and their factors. See journal/full-size.md.

Its reducer decodes the updates, so the cluster neither copies nor stores the larger dense sum.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from lomara.aggregation.blocks import get_sum_layout
from lomara.aggregation.quantized import WeightedStream
from lomara.protocol.tensors import Buffer, Layout, parse_layout
from lomara.protocol.tensors.layout import parse_header

# It is followed by a _Content in MessagePack.
PACKED_MAGIC = b"LOMARAW1"
# Below this dense size, decoding an update again costs more than the bytes that packing saves.
MIN_DENSE_BYTES = 10**6
# Of the dense size. It also bounds the decoding that one sum leaves to the job's single reducer.
MAX_PACKED_FRACTION = 0.5


class _Stream(msgspec.Struct, array_like=True):
    factor: float
    head_factors: dict[str, float]
    data: memoryview


class _Content(msgspec.Struct, array_like=True):
    model_header: bytes  # The streams' chunks follow its tensors.
    streams: list[_Stream]


class PackedSum(NamedTuple):
    model_layout: Layout
    streams: list[WeightedStream]


def is_packed(data: Buffer) -> bool:
    return bytes(data[: len(PACKED_MAGIC)]) == PACKED_MAGIC


def is_packing_cheaper(model_layout: Layout, stream_bytes: int) -> bool:
    dense_size = get_sum_layout(model_layout).size
    packed_size = len(model_layout.header) + stream_bytes
    return dense_size >= MIN_DENSE_BYTES and packed_size <= MAX_PACKED_FRACTION * dense_size


def pack_sum(model_layout: Layout, streams: Sequence[WeightedStream]) -> memoryview:
    """The streams must have passed their checks."""
    items = [_Stream(x.factor, dict(x.head_factors), memoryview(x.data)) for x in streams]
    output = bytearray(PACKED_MAGIC)
    msgspec.msgpack.Encoder().encode_into(_Content(model_layout.header, items), output, -1)
    return memoryview(output)


def unpack_sum(data: Buffer, scale: float = 1.0) -> PackedSum:
    """The streams are views of `data`, and their factors are multiplied by `scale`."""
    content = msgspec.msgpack.decode(memoryview(data)[len(PACKED_MAGIC) :], type=_Content)
    streams = [
        WeightedStream(
            item.data,
            scale * item.factor,
            {task: scale * factor for task, factor in item.head_factors.items()},
            check=None,
        )
        for item in content.streams
    ]
    return PackedSum(parse_header(content.model_header), streams)


def read_sum_layout(data: Buffer) -> Layout:
    """Return the layout of a dense sum with the tensors of a model, or of a sum of either form."""
    return get_sum_layout(unpack_sum(data).model_layout if is_packed(data) else parse_layout(data))

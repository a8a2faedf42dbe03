"""The stream format of a `quantized` update or sum, and its decoder. See docs/protocol.md.

A stream is a header and a sequence of chunks. The chunks cover the real components of the model's
tensors, in the order of the model's sum. Each is either exact or rounded.
"""

import math
import struct
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from lomara.protocol.tensors.compression import create_stream_error, decompress_frame
from lomara.protocol.tensors.dtypes import (
    DTYPES,
    ITEM_SIZES,
    MAX_WEIGHTED_SCALE,
    Array,
    get_component_dtype,
    get_sum_dtype,
    is_integer,
)
from lomara.protocol.tensors.layout import LAYOUT_CACHE_SIZE, Buffer, Layout
from lomara.protocol.tensors.levels import (
    CHUNK_SIZE,
    Levels,
    read_levels,
    skip_levels,
    slice_stream,
)
from lomara.protocol.tensors.naming import find_head_tasks
from lomara.protocol.tensors.norms import sum_block_squares
from lomara.protocol.tensors.slice_scales import MAX_EXPONENT

# No safetensors file starts with it, since its header would be too long.
MAGIC = b"LOMARAQ1"
STREAM_HEADER = struct.Struct("<8sd")  # MAGIC, and the norm before rounding.
CHUNK_HEADER = struct.Struct("<IB")  # The number of values, and the kind.
ROUNDED_KIND = 0
# The fields after CHUNK_HEADER: the stride, the index of the first sample, and the scale.
ROUNDED_HEADER = struct.Struct("<BBf")
# A rounded chunk with an EXACT_HEADER and one exponent for each level before its levels.
SCALED_KIND = 7
EXACT_KINDS = {"I8": 1, "I16": 2, "I32": 3, "I64": 4, "F32": 5, "F64": 6}
EXACT_HEADER = struct.Struct("<I")  # The size of the compressed frame that follows.
_EXACT_DTYPES = {kind: name for name, kind in EXACT_KINDS.items()}


class Segment(NamedTuple):
    """Consecutive tensors that one chunk may span."""

    names: tuple[str, ...]
    length: int  # In real components.
    sum_offset: int  # In bytes, from the first tensor of the model's sum.
    sum_dtype: np.dtype[Any]
    is_integer: bool
    task: str  # As in find_head_tasks. Empty for the trunk.


class Chunk(NamedTuple):
    segment: Segment
    start: int  # Within the segment.
    length: int
    offset: int  # Of its CHUNK_HEADER in the stream.
    exact: Array | None  # Its values, or else `scale * levels` at [first_index::stride].
    levels: Levels | None = None
    scale: float = 0.0
    first_index: int = 0
    stride: int = 1
    is_scaled: bool = False  # Its `levels` are already divided by 2 ** their exponents.

    @property
    def sum_offset(self) -> int:
        return self.segment.sum_offset + self.start * self.segment.sum_dtype.itemsize

    def multiply_scale(self, factor: float) -> float:
        return min(factor * self.scale, MAX_WEIGHTED_SCALE)

    def add_to(self, target: Array, factor: float) -> None:
        """Add factor * values to a flat array of `length` elements."""
        if self.levels is not None:
            self.levels.add_to(target[self.first_index :: self.stride], self.multiply_scale(factor))
        elif self.exact is not None:
            target += np.multiply(self.exact, factor, dtype=target.dtype)

    def sum_squares(self) -> float:
        """Integers count as 0. NaN and infinity propagate."""
        if self.levels is not None:
            return self.scale**2 * self.levels.sum_squares()
        if self.exact is None or self.segment.is_integer:
            return 0.0
        with np.errstate(all="ignore"):
            return sum_block_squares(self.exact)


def is_quantized(data: Buffer) -> bool:
    return bytes(data[: len(MAGIC)]) == MAGIC


def count_components(model_layout: Layout, name: str) -> int:
    entry = model_layout.tensors[name]
    return entry.element_count * (2 if entry.dtype == "C64" else 1)


@lru_cache(maxsize=LAYOUT_CACHE_SIZE)
def list_segments(model_layout: Layout) -> list[Segment]:
    """Consecutive tensors of one sum dtype share a segment, unless they are integers."""
    entries, head_tasks = model_layout.tensors, find_head_tasks(model_layout)
    sum_dtypes = {name: get_sum_dtype(entry.dtype) for name, entry in entries.items()}
    groups: list[list[str]] = []
    previous_key = None
    for name in sorted(entries, key=lambda name: (-ITEM_SIZES[sum_dtypes[name]], name)):
        if not entries[name].element_count:
            continue
        key = (sum_dtypes[name], head_tasks.get(name), is_integer(entries[name].dtype) and name)
        if key != previous_key:
            groups.append([])
        groups[-1].append(name)
        previous_key = key
    segments, offset = [], 0
    for names in groups:
        first = names[0]
        length = sum(count_components(model_layout, name) for name in names)
        dtype, task = get_component_dtype(sum_dtypes[first]), head_tasks.get(first, "")
        segments.append(
            Segment(tuple(names), length, offset, dtype, is_integer(entries[first].dtype), task)
        )
        offset += length * dtype.itemsize
    return segments


@lru_cache(maxsize=LAYOUT_CACHE_SIZE)
def _count_max_chunks(model_layout: Layout) -> int:
    names = model_layout.tensors
    return sum(-(-count_components(model_layout, name) // CHUNK_SIZE) for name in names)


def find_tensor_name(model_layout: Layout, chunk: Chunk, index: int = 0) -> str:
    """Return the tensor that has the chunk's value at `index`."""
    end = 0
    for name in chunk.segment.names:
        end += count_components(model_layout, name)
        if chunk.start + index < end:
            break
    return name


def list_special_tensors(stream: Buffer, model_layout: Layout) -> tuple[set[str], set[str]]:
    """Return the tensors that start in an exact chunk, and those that overlap a scaled one."""
    exact_names, scaled_names, starts = set[str](), set[str](), {}
    for segment in list_segments(model_layout):
        offset = segment.sum_offset
        for name in segment.names:
            starts[name] = offset
            offset += count_components(model_layout, name) * segment.sum_dtype.itemsize
    all_names, offsets = list(starts), list(starts.values())
    for chunk in read_chunks(stream, model_layout, decodes_levels=False):
        end = chunk.sum_offset + chunk.length * chunk.segment.sum_dtype.itemsize
        end_index = bisect_left(offsets, end)
        if chunk.exact is not None:
            exact_names.update(all_names[bisect_left(offsets, chunk.sum_offset) : end_index])
        elif chunk.is_scaled:
            scaled_names.update(all_names[bisect_right(offsets, chunk.sum_offset) - 1 : end_index])
    return exact_names, scaled_names


def read_declared_norm(stream: Buffer) -> float:
    magic, norm = STREAM_HEADER.unpack(slice_stream(stream, 0, STREAM_HEADER.size))
    if magic != MAGIC:
        raise create_stream_error(f"it does not start with {MAGIC.decode()}")
    if not 0 <= norm < math.inf:
        raise create_stream_error("its declared norm is negative or not finite")
    return float(norm)


def read_chunks(
    stream: Buffer,
    model_layout: Layout,
    max_exact_bytes: float = math.inf,
    *,
    decodes_levels: bool = True,
    scratch: Array | None = None,
) -> Iterator[Chunk]:
    """Decode one chunk at a time, in a few MB. Raises LomaraError at the first malformed one.

    The exact chunks together may expand to max_exact_bytes. Without decodes_levels, a rounded
    chunk has no values. With `scratch`, as in read_levels, each chunk may overwrite the last.
    """
    read_declared_norm(stream)
    offset, chunk_count, max_count = STREAM_HEADER.size, 0, _count_max_chunks(model_layout)
    exact_bytes = 0
    for segment in list_segments(model_layout):
        start = 0
        while start < segment.length:
            if (chunk_count := chunk_count + 1) > max_count:
                raise create_stream_error(f"it has over {max_count} chunks")
            chunk, offset = _read_chunk(stream, offset, segment, start, decodes_levels, scratch)
            exact_bytes += 0 if chunk.exact is None else chunk.exact.nbytes
            if exact_bytes > max_exact_bytes:
                raise create_stream_error(
                    f"its exact chunks expand to over {max_exact_bytes} bytes"
                )
            start += chunk.length
            yield chunk
    if offset != len(stream):
        raise create_stream_error(f"it has {len(stream) - offset} bytes after its last chunk")


def _read_chunk(
    stream: Buffer,
    offset: int,
    segment: Segment,
    start: int,
    decodes_levels: bool,
    scratch: Array | None,
) -> tuple[Chunk, int]:
    length, kind = CHUNK_HEADER.unpack(slice_stream(stream, offset, CHUNK_HEADER.size))
    max_length = min(CHUNK_SIZE, segment.length - start)
    if not 0 < length <= max_length:
        raise create_stream_error(f"a chunk has {length} values; expected 1 to {max_length}")
    end = offset + CHUNK_HEADER.size
    if kind in (ROUNDED_KIND, SCALED_KIND) and not segment.is_integer:
        stride, first, scale = ROUNDED_HEADER.unpack(slice_stream(stream, end, ROUNDED_HEADER.size))
        if first >= stride or not 0 <= scale < math.inf:
            raise create_stream_error("a chunk's stride, first index or scale is out of range")
        end, sample_count = end + ROUNDED_HEADER.size, len(range(first, length, stride))
        if is_scaled := kind == SCALED_KIND:
            exponents, end = _read_frame(stream, end, sample_count, "U8")
            if exponents.max() > MAX_EXPONENT:
                raise create_stream_error(f"a chunk has an exponent over {MAX_EXPONENT}")
        if decodes_levels:
            levels, end = read_levels(stream, end, sample_count, scratch)
            if is_scaled:
                levels.apply_exponents(exponents)
        else:
            levels, end = None, skip_levels(stream, end)
        chunk = Chunk(segment, start, length, offset, None, levels, scale, first, stride, is_scaled)
        return chunk, end
    name = _EXACT_DTYPES.get(kind)
    if name is None or not (segment.is_integer or DTYPES[name] == segment.sum_dtype):
        raise create_stream_error(f"a chunk has {kind=}, which its tensors do not allow")
    values, end = _read_frame(stream, end, length, name)
    return Chunk(segment, start, length, offset, values), end


def _read_frame(stream: Buffer, offset: int, length: int, dtype: str) -> tuple[Array, int]:
    """Return the `length` values after the EXACT_HEADER at `offset`, and the offset after them."""
    (body_size,) = EXACT_HEADER.unpack(slice_stream(stream, offset, EXACT_HEADER.size))
    end, size = offset + EXACT_HEADER.size, length * ITEM_SIZES[dtype]
    data = decompress_frame(slice_stream(stream, end, body_size), size)
    if len(data) != size:
        raise create_stream_error(f"a chunk has {len(data)} bytes; expected {size}")
    return np.frombuffer(data, DTYPES[dtype]), end + body_size

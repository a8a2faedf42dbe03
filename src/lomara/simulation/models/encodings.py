"""A simulated box's update in each encoding: its trained tensors, followed by its padding."""

import math
from collections.abc import Iterable, Mapping
from functools import cached_property, lru_cache
from typing import NamedTuple, Protocol

import numpy as np
import xxhash

from lomara.protocol.tasks import Encoding
from lomara.protocol.tensors import (
    Array,
    Buffer,
    Layout,
    TensorType,
    create_layout,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensor,
    view_tensors,
)
from lomara.protocol.tensors.levels import CHUNK_SIZE, encode_levels
from lomara.protocol.tensors.quantized import (
    CHUNK_HEADER,
    MAGIC,
    ROUNDED_HEADER,
    ROUNDED_KIND,
    STREAM_HEADER,
    Chunk,
    list_segments,
    read_chunks,
    read_declared_norm,
)
from lomara.protocol.tensors.quantizer import create_update_quantizer
from lomara.protocol.tensors.updates import SCALES_TENSOR, get_scale_ranges, get_update_layout
from lomara.simulation.models import padding
from lomara.simulation.models.padding import PADDING_TENSOR

# The encoded chunks from which every `quantized` padding is assembled. The number is prime.
VARIANT_COUNT = 13
# A variant may exceed its rate by this factor and these bytes, which stays within a ticket's cap.
_MAX_RATE_FACTOR = 1.06
_MAX_FRAMING_BYTES = STREAM_HEADER.size + 64


class EncodedDelta(NamedTuple):
    parts: list[memoryview]  # Their concatenation is the update.
    tensors: Mapping[str, Array]  # The trained tensors' deltas, as a server decodes them.


class UpdateEncoder(Protocol):
    """Encodes the updates of models with one length of padding."""

    @property
    def amplitude(self) -> float:
        """The largest magnitude in a padding delta."""

    def encode(
        self, layout: Layout, deltas: Mapping[str, Array], lease_id: str, max_bytes: float
    ) -> EncodedDelta:
        """`deltas` has every tensor of the model's `layout` but the padding."""

    def sum_periods(self, weighted_leases: Iterable[tuple[str, float]]) -> Array:
        """Return the first period of the weighted sum of the leases' padding deltas."""


def _create_zero_model(deltas: Mapping[str, Array]) -> memoryview:
    return serialize_tensors({name: np.zeros_like(delta) for name, delta in deltas.items()})


class FileEncoder:
    """For the encodings whose update is a safetensors file. Each holds the padding exactly."""

    amplitude = padding.AMPLITUDE

    def __init__(self, padding_length: int, encoding: Encoding) -> None:
        self._padding_length = padding_length
        self._encoding = encoding

    def encode(
        self, layout: Layout, deltas: Mapping[str, Array], lease_id: str, max_bytes: float
    ) -> EncodedDelta:
        update_layout = get_update_layout(layout, self._encoding)
        entries, parts = update_layout.tensors, []
        prefix_size = update_layout.size
        if self._padding_length:
            entry = entries[PADDING_TENSOR]
            prefix_size = entry.start
            parts = padding.get_padding_parts(lease_id, self._padding_length, entry.dtype)
        prefix = bytearray(update_layout.header.ljust(prefix_size))
        encoded, decoded = deltas, deltas
        if self._encoding != "native":
            update = encode_update(_create_zero_model(deltas), deltas, self._encoding)
            encoded = view_tensors(update.data)
            decoded = {x: y - update.residual[x].reshape(y.shape) for x, y in deltas.items()}
        for name in deltas:
            view_tensor(prefix, entries[name])[:] = encoded[name]
        if self._encoding == "int8":
            scales = view_tensor(prefix, entries[SCALES_TENSOR])
            start = get_scale_ranges(layout).get(PADDING_TENSOR, range(len(scales), 0)).start
            scales[:start], scales[start:] = encoded[SCALES_TENSOR], padding.LEVEL_SCALE
        return EncodedDelta([memoryview(prefix), *parts], decoded)

    def sum_periods(self, weighted_leases: Iterable[tuple[str, float]]) -> Array:
        return padding.sum_padding_periods(weighted_leases, self._padding_length)


class _Variant(NamedTuple):
    data: memoryview
    square_sum: float


def _create_variant(chunk: Chunk, length: int) -> _Variant:
    """Return the first `length` values of a rounded chunk as a chunk of their own."""
    assert chunk.levels is not None
    levels = chunk.levels.to_array()[: len(range(chunk.first_index, length, chunk.stride))]
    if not levels.size:  # A chunk has at least one sample.
        chunk, levels = chunk._replace(stride=1, first_index=0), np.zeros(length)
    header = CHUNK_HEADER.pack(length, ROUNDED_KIND)
    header += ROUNDED_HEADER.pack(chunk.stride, chunk.first_index, chunk.scale)
    square_sum = chunk.scale**2 * float(np.square(levels, dtype=np.float64).sum())
    return _Variant(memoryview(header + encode_levels(levels)), square_sum)


@lru_cache(maxsize=64)
def _round_normal_values(length: int, bits_per_parameter: float) -> list[Chunk]:
    """Normally distributed values are the slowest to decode."""
    generator = np.random.default_rng(length)
    chunks: list[Chunk] = []
    layout = create_layout({PADDING_TENSOR: TensorType("F32", (length,))})
    max_bytes = _MAX_FRAMING_BYTES + _MAX_RATE_FACTOR * length * bits_per_parameter / 8
    for _ in range(VARIANT_COUNT):
        values = generator.standard_normal(length, np.float32) * np.float32(padding.AMPLITUDE / 8)
        deltas = {PADDING_TENSOR: values}
        quantizer = create_update_quantizer(_create_zero_model(deltas), deltas)
        chunks += read_chunks(quantizer.encode(bits_per_parameter, max_bytes, generator), layout)
    return chunks


class StreamEncoder:
    """For `quantized`. A padding cycles through the variants, in an order that its lease selects.

    A checker must know that padding from the lease ID, so its rate ignores the box's sample count.
    """

    def __init__(self, padding_length: int, bits_per_parameter: float) -> None:
        self._padding_length = padding_length
        self._bits = bits_per_parameter
        self._chunk_count = math.ceil(padding_length / CHUNK_SIZE)
        self._chunks = []
        if padding_length:
            self._chunks = _round_normal_values(min(padding_length, CHUNK_SIZE), self._bits)
        last_length = (padding_length - 1) % CHUNK_SIZE + 1
        self._variants = [_create_variant(chunk, chunk.length) for chunk in self._chunks]
        self._last_variants = [_create_variant(chunk, last_length) for chunk in self._chunks]

    @cached_property
    def amplitude(self) -> float:
        return max(float(np.abs(self._decode_variants([1.0], [x])).max()) for x in self._chunks)

    def encode(
        self, layout: Layout, deltas: Mapping[str, Array], lease_id: str, max_bytes: float
    ) -> EncodedDelta:
        indexes = _select_variants(lease_id, self._chunk_count)
        variants = [self._variants[index] for index in indexes[:-1]]
        variants += [self._last_variants[index] for index in indexes[-1:]]
        model = _create_zero_model(deltas)
        stream = create_update_quantizer(model, deltas).encode(
            self._bits,
            max_bytes - sum(len(variant.data) for variant in variants),
            np.random.default_rng(xxhash.xxh3_64_intdigest(lease_id.encode())),
        )
        square_sum = read_declared_norm(stream) ** 2 + sum(x.square_sum for x in variants)
        prefix = STREAM_HEADER.pack(MAGIC, math.sqrt(square_sum)) + stream[STREAM_HEADER.size :]
        parts = [memoryview(prefix), *(variant.data for variant in variants)]
        return EncodedDelta(parts, _decode_stream(stream, parse_layout(model)))

    def sum_periods(self, weighted_leases: Iterable[tuple[str, float]]) -> Array:
        count = min(self._chunk_count, VARIANT_COUNT)
        weights = np.zeros((count, VARIANT_COUNT))
        for lease_id, weight in weighted_leases:
            weights[range(count), _select_variants(lease_id, count)] += weight
        total = np.concatenate([self._decode_variants(row, self._chunks) for row in weights])
        return total[: self._padding_length]

    def _decode_variants(self, factors: Iterable[float], chunks: Iterable[Chunk]) -> Array:
        total = np.zeros(self._chunks[0].length)
        for factor, chunk in zip(factors, chunks, strict=True):
            chunk.add_to(total, factor)
        return total


def _select_variants(lease_id: str, count: int) -> list[int]:
    quotient, offset = divmod(xxhash.xxh3_64_intdigest(lease_id.encode()), VARIANT_COUNT)
    stride = 1 + quotient % (VARIANT_COUNT - 1)
    return [(offset + index * stride) % VARIANT_COUNT for index in range(count)]


def _decode_stream(stream: Buffer, layout: Layout) -> dict[str, Array]:
    """Every tensor of `layout` is float32."""
    names = [name for segment in list_segments(layout) for name in segment.names]
    ends = np.cumsum([layout.tensors[name].element_count for name in names])
    values = np.zeros(ends[-1], np.float32)
    for chunk in read_chunks(stream, layout):
        start = chunk.sum_offset // values.itemsize
        chunk.add_to(values[start : start + chunk.length], 1.0)
    arrays = zip(names, np.split(values, ends[:-1]), strict=True)
    return {name: array.reshape(layout.tensors[name].shape) for name, array in arrays}


def create_encoder(
    padding_length: int, encoding: Encoding, bits_per_parameter: float | None
) -> UpdateEncoder:
    if encoding != "quantized":
        return FileEncoder(padding_length, encoding)
    assert bits_per_parameter is not None, "load_workload sets it"
    return StreamEncoder(padding_length, bits_per_parameter)

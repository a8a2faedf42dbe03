"""The encoder of `quantized` streams. It is unbiased, so it keeps no residual.

It reads its input twice, one chunk at a time: to measure each chunk, and to round it.
"""

import io
import math
from collections.abc import Callable, Container, Iterator, Mapping
from typing import BinaryIO, NamedTuple

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.quantization import compute_noise_factor
from lomara.protocol.tasks import QuantizedSize
from lomara.protocol.tensors.compression import compress_pattern, compress_sections
from lomara.protocol.tensors.dtypes import DTYPES, Array, get_delta_dtype, is_integer
from lomara.protocol.tensors.layout import Buffer, Layout, parse_layout, view_tensor
from lomara.protocol.tensors.levels import CHUNK_SIZE, LEVELS_HEADER, encode_levels
from lomara.protocol.tensors.norms import sum_block_squares
from lomara.protocol.tensors.quantized import (
    CHUNK_HEADER,
    EXACT_HEADER,
    EXACT_KINDS,
    MAGIC,
    ROUNDED_HEADER,
    ROUNDED_KIND,
    SCALED_KIND,
    STREAM_HEADER,
    Segment,
    count_components,
    list_segments,
)
from lomara.protocol.tensors.rate_allocation import (
    MAX_STRIDE,
    ChunkPlan,
    ChunkStatistics,
    RateAllocator,
    measure_chunk,
)
from lomara.protocol.tensors.slice_scales import SliceScales, compute_powers_of_two
from lomara.protocol.tensors.updates import check_trained_tensors, compute_delta, find_update_scales

# Consecutive tensors share a chunk while they have at most this many values together.
_MAX_SHARED_LENGTH = 2048
# A rounded chunk has one step, so it is split where its tensors' mean magnitudes differ by more
# than a ratio: the first of these whose headers fit max_bytes.
_MAGNITUDE_RATIOS = (2.0, 4.0, 16.0, 256.0, 65536.0)
# A chunk's headers, with those of a short compressed frame.
_CHUNK_OVERHEAD_BYTES = CHUNK_HEADER.size + ROUNDED_HEADER.size + LEVELS_HEADER.size + 5
# Every stream may use this many more bytes, so that a tiny model keeps its precision.
_MIN_LEVEL_BYTES = 256
# A stream whose rounded chunks miss their size by more than this factor is encoded again.
_SIZE_TOLERANCE = 1.125
_MAX_ATTEMPT_COUNT = 12
# Of the bytes that max_bytes leaves for the levels. Beyond it, the levels would be mostly noise.
_MAX_EXPONENT_FRACTION = 0.75
_MIN_SCALE = 2.0**-100  # Subnormal values, which no histogram counts, then round to 0.
_MAX_MAGNITUDE = 1e30  # Leaves room for a stride and a step in float32.

# Returns the flat real components [start:end] of a named tensor.
ComponentReader = Callable[[str, int, int], Array]


class _Part(NamedTuple):
    name: str
    start: int
    end: int


class _ChunkSource(NamedTuple):
    parts: list[_Part]
    exact_dtype: str | None  # A key of EXACT_KINDS. None: it is rounded.

    @property
    def length(self) -> int:
        return sum(part.end - part.start for part in self.parts)


def _choose_exact_dtype(
    model_layout: Layout, segment: Segment, name: str, statistic_names: Container[str], is_sum: bool
) -> str | None:
    if segment.is_integer and not is_sum:
        return get_delta_dtype(model_layout.tensors[name].dtype, "native")
    if segment.is_integer or name in statistic_names:
        return "F64" if segment.sum_dtype == np.float64 else "F32"
    return None


def _list_sources(
    model_layout: Layout, statistic_names: Container[str], is_sum: bool
) -> Iterator[_ChunkSource]:
    for segment in list_segments(model_layout):
        sources: list[_ChunkSource] = []
        last_length = 0
        for name in segment.names:
            dtype = _choose_exact_dtype(model_layout, segment, name, statistic_names, is_sum)
            length = count_components(model_layout, name)
            last_length += length
            if sources and sources[-1].exact_dtype == dtype and last_length <= _MAX_SHARED_LENGTH:
                sources[-1].parts.append(_Part(name, 0, length))
                continue
            last_length = length
            for start in range(0, length, CHUNK_SIZE):
                part = _Part(name, start, min(start + CHUNK_SIZE, length))
                sources.append(_ChunkSource([part], dtype))
        yield from sources


def _split_source(
    source: _ChunkSource, magnitudes: Mapping[_Part, float], max_ratio: float
) -> list[_ChunkSource]:
    """A part that `magnitudes` lacks, such as one of zeros, may share any chunk."""
    groups: list[list[_Part]] = [[]]
    low, high = math.inf, 0.0
    for part in source.parts:
        if magnitude := magnitudes.get(part):
            low, high = min(low, magnitude), max(high, magnitude)
            if high > max_ratio * low:
                groups.append([])
                low = high = magnitude
        groups[-1].append(part)
    return [_ChunkSource(parts, source.exact_dtype) for parts in groups]


def _measure_magnitudes(source: _ChunkSource, values: Array) -> dict[_Part, float]:
    """Return the mean magnitude of each part's nonzero values, or 0 if it has none."""
    starts = np.cumsum([0, *(part.end - part.start for part in source.parts[:-1])])
    sums = np.add.reduceat(np.abs(values), starts, dtype=np.float64)
    counts = np.add.reduceat(values != 0, starts, dtype=np.intp)
    return dict(zip(source.parts, (sums / counts.clip(1)).tolist(), strict=True))


def measure_quantized_size(
    model_layout: Layout, statistic_names: Container[str], *, is_sum: bool = False
) -> QuantizedSize:
    value_count, fixed_bytes = 0, STREAM_HEADER.size + _MIN_LEVEL_BYTES
    for source in _list_sources(model_layout, statistic_names, is_sum):
        if source.exact_dtype is None:
            fixed_bytes += len(source.parts) * _CHUNK_OVERHEAD_BYTES
            value_count += source.length
        else:
            size = source.length * DTYPES[source.exact_dtype].itemsize
            fixed_bytes += _CHUNK_OVERHEAD_BYTES
            fixed_bytes += size + size // 1024  # Incompressible data expands slightly.
    return QuantizedSize(value_count, fixed_bytes)


def encode_exact_chunk(values: Array, dtype: str) -> bytes:
    body = compress_sections([values.astype(DTYPES[dtype]).tobytes()])
    header = CHUNK_HEADER.pack(values.size, EXACT_KINDS[dtype]) + EXACT_HEADER.pack(len(body))
    return header + body


class RoundedChunk(NamedTuple):
    data: bytes
    square_sum: float  # Of what it decodes to.
    exponent_bytes: int  # A part of `data`.


def encode_rounded_chunk(
    values: Array,
    plan: ChunkPlan,
    generator: np.random.Generator,
    max_noise_factor: float | None = None,
    exponents: Array | None = None,
) -> RoundedChunk:
    """Round `values`, each with plan.step over 2 ** its exponent.

    A draw that has over max_noise_factor times the norm of `values` is scaled down to that.
    Only a plan that makes such a draw rare is unbiased.
    """
    scale = float(np.float32(max(plan.stride * plan.step, _MIN_SCALE)))
    first_index = int(generator.integers(plan.stride))
    samples, kind, frame = values[first_index :: plan.stride], ROUNDED_KIND, b""
    if exponents is not None and (exponents := exponents[first_index :: plan.stride]).any():
        kind, frame = SCALED_KIND, compress_pattern(exponents.tobytes())
        frame = EXACT_HEADER.pack(len(frame)) + frame
    samples = _apply_exponents(samples, exponents) / np.float32(scale / plan.stride)
    # Adding the random numbers before the floor would round small samples away.
    levels = np.trunc(samples)
    samples -= levels
    levels += np.copysign(generator.random(samples.size, np.float32) < np.abs(samples), samples)
    square_sum = sum_block_squares(_apply_exponents(levels, exponents, -1))
    if max_noise_factor is not None and square_sum:
        norm = float(np.linalg.norm(values.astype(np.float64)))  # float32 squares can underflow.
        scale = min(scale, max_noise_factor * norm / math.sqrt(square_sum))
    header = CHUNK_HEADER.pack(values.size, kind)
    header += ROUNDED_HEADER.pack(plan.stride, first_index, scale)
    return RoundedChunk(header + frame + encode_levels(levels), scale**2 * square_sum, len(frame))


def _apply_exponents(values: Array, exponents: Array | None, sign: int = 1) -> Array:
    return values if exponents is None else values * compute_powers_of_two(exponents, sign)


class Quantizer:
    """Encodes one update or sum. Raises LomaraError if a value is not finite."""

    def __init__(
        self,
        model_layout: Layout,
        read_components: ComponentReader,
        statistic_names: Container[str] = (),
        *,
        is_sum: bool = False,
        allows_strides: bool = True,
        slice_scales: Mapping[str, SliceScales] | None = None,
    ) -> None:
        self._layout, self._read_components = model_layout, read_components
        self._sources = list(_list_sources(model_layout, statistic_names, is_sum))
        self._is_sum, self._max_stride = is_sum, MAX_STRIDE if allows_strides else 1
        self._value_count = sum(x.length for x in self._sources if x.exact_dtype is None)
        self._measure_sources(slice_scales or {})

    def _measure_sources(self, slice_scales: Mapping[str, SliceScales]) -> None:
        self._slice_scales = slice_scales
        self._exact_chunks: dict[_Part, bytes] = {}  # By their first part.
        self._statistics: dict[_Part, ChunkStatistics] = {}  # Of the chunks with one part.
        self._magnitudes: dict[_Part, float] = {}  # Of the parts that may share a rounded chunk.
        self._square_sum = self._exact_square_sum = 0.0
        for source in self._sources:
            values = self._read_values(source)
            square_sum = self._sum_squares(source, values)
            self._square_sum += square_sum
            if source.exact_dtype is not None:
                self._exact_square_sum += square_sum
                self._exact_chunks[source.parts[0]] = encode_exact_chunk(values, source.exact_dtype)
            elif len(source.parts) == 1:
                self._statistics[source.parts[0]] = self._measure_source(source, values)
            else:
                values = _apply_exponents(values, self._compute_exponents(source))
                self._magnitudes |= _measure_magnitudes(source, values)

    def encode(
        self,
        bits_per_parameter: float,
        max_bytes: float = math.inf,
        generator: np.random.Generator | None = None,
    ) -> bytes:
        output = io.BytesIO()
        self.write_stream(output, bits_per_parameter, max_bytes, generator)
        return output.getvalue()

    def write_stream(
        self,
        output: BinaryIO,
        bits_per_parameter: float,
        max_bytes: float = math.inf,
        generator: np.random.Generator | None = None,
    ) -> None:
        """Fill `output` with a stream of about that rate. Raise LomaraError if none fits.

        Exponents, and the bound on a sum's norm, may exceed the rate. They give way to max_bytes.
        """
        arguments = output, bits_per_parameter, max_bytes, generator or np.random.default_rng()
        if self._write_within_limit(*arguments, has_norm_bound=self._is_sum):
            return
        self._measure_sources({})
        if not self._write_within_limit(*arguments, has_norm_bound=False):
            raise LomaraError("too_large", f"no quantized stream fits {max_bytes=}")

    def _write_within_limit(
        self,
        output: BinaryIO,
        bits_per_parameter: float,
        max_bytes: float,
        generator: np.random.Generator,
        *,
        has_norm_bound: bool,
    ) -> bool:
        """Return whether `output` has a stream of at most max_bytes."""
        target_bytes = self._value_count * bits_per_parameter / 8 + _MIN_LEVEL_BYTES
        sources = self._choose_sources(target_bytes, max_bytes)
        noise_factor = compute_noise_factor(bits_per_parameter)
        allocator = self._create_allocator(sources, noise_factor if has_norm_bound else None)
        overhead_bytes = self._measure_overhead(sources)
        max_level_bytes = min(_SIZE_TOLERANCE * target_bytes, max_bytes - overhead_bytes)
        target_bytes = min(target_bytes, max_level_bytes / math.sqrt(_SIZE_TOLERANCE))
        bit_count, max_exponent_bytes = 8 * target_bytes, _MAX_EXPONENT_FRACTION * max_level_bytes
        low_bit_count = low_bytes = 0.0  # Of an attempt that left too much of the target unused.
        damping = 1.0
        for attempt in range(_MAX_ATTEMPT_COUNT):
            plans = allocator.plan_chunks(bit_count)
            size, exponent_bytes = self._write_chunks(
                output, sources, plans, noise_factor, generator
            )
            # The exponents first take what max_bytes has left, and then bytes of the levels.
            extra_bytes = min(exponent_bytes, max(max_bytes - overhead_bytes - max_level_bytes, 0))
            level_bytes = max(size - overhead_bytes - extra_bytes, 1)
            # Clustered values take fewer bits than their histogram predicts.
            if attempt == 0 and _SIZE_TOLERANCE * level_bytes < target_bytes:
                low_bit_count, low_bytes = bit_count, level_bytes
                bit_count *= min(target_bytes / level_bytes, 2.0)
            elif level_bytes <= max_level_bytes:
                break
            elif has_norm_bound and plans == allocator.plan_chunks(bit_count / 2):
                break  # The bound allows no coarser plans.
            elif attempt > 1 and exponent_bytes - extra_bytes > max_exponent_bytes:
                return False
            else:
                fraction = damping * (target_bytes - low_bytes) / (level_bytes - low_bytes)
                bit_count = low_bit_count + fraction * (bit_count - low_bit_count)
                damping *= 0.9
        return size <= max_bytes

    def _choose_sources(self, target_bytes: float, max_bytes: float) -> list[_ChunkSource]:
        """The headers of further chunks take at most half of the levels' bytes."""
        min_level_bytes = min(target_bytes, max_bytes - self._measure_overhead(self._sources)) / 2
        for ratio in _MAGNITUDE_RATIOS:
            sources = [y for x in self._sources for y in _split_source(x, self._magnitudes, ratio)]
            if self._measure_overhead(sources) + min_level_bytes <= max_bytes:
                return sources
        return self._sources

    def _measure_overhead(self, sources: list[_ChunkSource]) -> int:
        """Return the size of a stream without its levels."""
        header_bytes = (len(sources) - len(self._exact_chunks)) * _CHUNK_OVERHEAD_BYTES
        return STREAM_HEADER.size + header_bytes + sum(map(len, self._exact_chunks.values()))

    def _create_allocator(
        self, sources: list[_ChunkSource], max_noise_factor: float | None
    ) -> RateAllocator:
        statistics = [
            self._statistics.get(x.parts[0]) or self._measure_source(x, self._read_values(x))
            for x in sources
            if x.exact_dtype is None
        ]
        return RateAllocator(statistics, self._max_stride, max_noise_factor)

    def _measure_source(self, source: _ChunkSource, values: Array) -> ChunkStatistics:
        exponents, factors = self._compute_exponents(source), None
        if exponents is not None and self._is_sum:
            factors = compute_powers_of_two(exponents, -1)
        row_length, importance = self._get_row_length(source), self._get_importance(source)
        return measure_chunk(_apply_exponents(values, exponents), row_length, importance, factors)

    def _compute_exponents(self, source: _ChunkSource) -> Array | None:
        if not any(part.name in self._slice_scales for part in source.parts):
            return None
        return np.concatenate(
            [
                self._slice_scales.get(name, SliceScales(())).expand_exponents(start, end)
                for name, start, end in source.parts
            ]
        )

    def _write_chunks(
        self,
        output: BinaryIO,
        sources: list[_ChunkSource],
        plans: list[ChunkPlan],
        noise_factor: float,
        generator: np.random.Generator,
    ) -> tuple[int, int]:
        """Replace the content of `output`. Return its size, and that of its exponents."""
        remaining_plans, square_sum, exponent_bytes = iter(plans), self._exact_square_sum, 0
        output.seek(STREAM_HEADER.size)
        # The members' norms bound a sum's trunk and each of its heads, whatever norm it declares.
        max_factor = noise_factor if self._is_sum else None
        for source in sources:
            if (chunk := self._exact_chunks.get(source.parts[0])) is None:
                values, plan = self._read_values(source), next(remaining_plans)
                exponents = self._compute_exponents(source)
                rounded = encode_rounded_chunk(values, plan, generator, max_factor, exponents)
                chunk = rounded.data
                square_sum += rounded.square_sum
                exponent_bytes += rounded.exponent_bytes
            output.write(chunk)
        size = output.truncate()
        # After an unlucky draw, a larger declared norm keeps the stream valid.
        norm = max(math.sqrt(self._square_sum), 1.001 * math.sqrt(square_sum) / noise_factor)
        output.seek(0)
        output.write(STREAM_HEADER.pack(MAGIC, norm))
        return size, exponent_bytes

    def _read_values(self, source: _ChunkSource) -> Array:
        with np.errstate(all="ignore"):
            arrays = [self._read_components(*part) for part in source.parts]
            values = arrays[0] if len(arrays) == 1 else np.concatenate(arrays)
            return values if source.exact_dtype else values.astype(np.float32, copy=False)

    def _sum_squares(self, source: _ChunkSource, values: Array) -> float:
        """Integers count as 0."""
        if is_integer(self._layout.tensors[source.parts[0].name].dtype):
            return 0.0
        with np.errstate(all="ignore"):
            if (square_sum := sum_block_squares(values)) < _MAX_MAGNITUDE**2:
                return square_sum
        ends = np.cumsum([part.end - part.start for part in source.parts])
        name = source.parts[np.searchsorted(ends, np.abs(values).argmax(), "right")].name
        raise LomaraError(
            "invalid", f"the delta of tensor {name!r} has NaN, infinity or a norm over 1e30"
        )

    def _get_importance(self, source: _ChunkSource) -> float:
        """Noise in a small tensor, such as a bias or an output layer, changes the loss most."""
        tensor_length = count_components(self._layout, source.parts[0].name)
        return 1 / math.sqrt(min(max(tensor_length, source.length), CHUNK_SIZE))

    def _get_row_length(self, source: _ChunkSource) -> int:
        entry = self._layout.tensors[source.parts[0].name]
        extents = [extent for extent in entry.shape if extent > 1]
        return (extents[-1] if len(extents) > 1 else 1) * (2 if entry.dtype == "C64" else 1)


def create_update_quantizer(
    model: Buffer,
    trained: Mapping[str, Array],
    statistic_names: Container[str] = (),
    *,
    allows_strides: bool = True,
    work_fraction: float = 1.0,
    has_slice_scales: bool = False,
) -> Quantizer:
    """Prepare to encode `trained` minus the safetensors file `model`, as encode_update does."""
    layout = parse_layout(model)
    check_trained_tensors(layout, trained)

    def read_delta(name: str, start: int, end: int) -> Array:
        entry = layout.tensors[name]
        width = 2 if entry.dtype == "C64" else 1
        elements = slice(start // width, end // width)
        base, divisor = view_tensor(model, entry), 1.0 if name in statistic_names else work_fraction
        delta = compute_delta(trained[name], base, entry.dtype, elements, divisor)
        return delta.view(np.float32) if width == 2 else delta

    scales = find_update_scales(model, trained, statistic_names) if has_slice_scales else {}
    return Quantizer(
        layout, read_delta, statistic_names, allows_strides=allows_strides, slice_scales=scales
    )

"""Checking and adding `quantized` streams, one chunk at a time."""

import heapq
import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from lomara.aggregation.blocks import get_sum_layout
from lomara.protocol.errors import LomaraError
from lomara.protocol.quantization import Quantization
from lomara.protocol.tensors import Buffer, Layout
from lomara.protocol.tensors.dtypes import MAX_INTEGER_DELTA
from lomara.protocol.tensors.quantized import (
    Chunk,
    find_tensor_name,
    read_chunks,
    read_declared_norm,
)

_GROUP_SIZE = 16  # Of the streams that are added together. Each has one decoded chunk in memory.

# A stream, its factor, and by task the factors that replace it in a head.
WeightedStream = tuple[Buffer, float, Mapping[str, float]]


def validate_stream(
    stream: Buffer, model_layout: Layout, quantization: Quantization, sample_count: int
) -> float:
    """Check an update, and return the norm that it declares. Raises LomaraError."""
    declared_norm, square_sum = read_declared_norm(stream), 0.0
    noise_factor = quantization.compute_noise_factor(sample_count)
    for chunk in read_chunks(stream, model_layout, quantization.max_bytes):
        square_sum += chunk.sum_squares()
        if chunk.segment.is_integer:
            _check_integer_chunk(chunk)
        elif not math.isfinite(square_sum):
            name = find_largest_tensor(stream, model_layout)
            raise LomaraError("invalid", f"tensor {name!r} of the update has NaN or infinity")
    if not math.sqrt(square_sum) <= noise_factor * declared_norm:
        raise LomaraError(
            "invalid",
            f"the update decodes to the norm {math.sqrt(square_sum):.6g}; its rate allows "
            f"{noise_factor:.3g} times the norm {declared_norm:.6g} that it declares",
        )
    return declared_norm


def _check_integer_chunk(chunk: Chunk) -> None:
    values, name = chunk.exact, chunk.segment.names[0]
    if values is None or values.dtype.kind != "i":
        raise LomaraError("invalid", f"the delta of integer tensor {name!r} is not an integer")
    if (magnitude := max(int(values.max()), -int(values.min()))) > MAX_INTEGER_DELTA:
        raise LomaraError(
            "invalid",
            f"the update changes integer tensor {name!r} by {magnitude}; "
            f"the limit is {MAX_INTEGER_DELTA}",
        )


def find_largest_tensor(stream: Buffer, model_layout: Layout) -> str:
    """Return the tensor with the largest value of the first chunk with the largest norm."""
    largest, max_square_sum = None, -1.0
    for chunk in read_chunks(stream, model_layout):
        if not (square_sum := chunk.sum_squares()) <= max_square_sum:
            largest, max_square_sum = chunk, square_sum
            if not math.isfinite(square_sum):
                break
    assert largest is not None
    with np.errstate(all="ignore"):
        largest.add_to(values := np.zeros(largest.length), 1.0)
    return find_tensor_name(model_layout, largest, int(np.abs(values).argmax()))


def add_streams(
    output: Buffer, model_layout: Layout, streams: Sequence[WeightedStream]
) -> Iterator[None]:
    """Add the streams to the sum in `output`, and yield after each chunk.

    They advance together, so each part of the sum passes through the CPU cache once for all.
    """
    start = len(get_sum_layout(model_layout).header)

    def list_chunks(stream: WeightedStream) -> Iterator[tuple[Chunk, float]]:
        data, factor, head_factors = stream
        for chunk in read_chunks(data, model_layout):
            yield chunk, head_factors.get(chunk.segment.task, factor)

    for index in range(0, len(streams), _GROUP_SIZE):
        group = map(list_chunks, streams[index : index + _GROUP_SIZE])
        for chunk, factor in heapq.merge(*group, key=lambda item: item[0].sum_offset):
            dtype, offset = chunk.segment.sum_dtype, start + chunk.sum_offset
            chunk.add_to(np.frombuffer(output, dtype, chunk.length, offset), factor)
            yield

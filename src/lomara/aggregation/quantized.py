"""Checking and adding `quantized` streams, one chunk at a time."""

import heapq
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from scipy.linalg.blas import saxpy

from lomara.aggregation.blocks import get_sum_layout
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import MAX_INTEGER_DELTA, check_integer_change
from lomara.protocol.quantization import Quantization
from lomara.protocol.tensors import Array, Buffer, Layout
from lomara.protocol.tensors.levels import CHUNK_SIZE
from lomara.protocol.tensors.quantized import (
    Chunk,
    find_tensor_name,
    read_chunks,
    read_declared_norm,
)

_GROUP_SIZE = 16  # Of the streams that are added together. Each has one decoded chunk in memory.


class StreamCheck(NamedTuple):
    """What decides whether a stream is a valid update."""

    lease: str
    quantization: Quantization
    sample_count: float
    max_integer_change: int = MAX_INTEGER_DELTA


class WeightedStream(NamedTuple):
    data: Buffer
    factor: float
    head_factors: Mapping[str, float]  # By task, in place of `factor` in its head.
    check: StreamCheck | None


class InvalidStreamsError(Exception):
    """These streams failed their checks, so the sum that they were added to is undefined."""

    def __init__(self, errors: dict[str, LomaraError]) -> None:
        super().__init__("; ".join(f"{lease}: {error.message}" for lease, error in errors.items()))
        self.errors = errors  # By StreamCheck.lease.


def read_checked_chunks(
    stream: Buffer,
    model_layout: Layout,
    quantization: Quantization,
    sample_count: float,
    max_integer_change: int = MAX_INTEGER_DELTA,
    scratch: Array | None = None,
) -> Iterator[Chunk]:
    """Yield each chunk of an update once it has passed every check. Raises LomaraError."""
    declared_norm, square_sum = read_declared_norm(stream), 0.0
    noise_factor = quantization.compute_noise_factor(sample_count)
    for chunk in read_chunks(stream, model_layout, quantization.max_bytes, scratch=scratch):
        square_sum += chunk.sum_squares()
        if chunk.segment.is_integer:
            _check_integer_chunk(chunk, max_integer_change)
        elif not math.isfinite(square_sum):
            name = _find_largest_value(chunk, model_layout)
            raise LomaraError("invalid", f"tensor {name!r} of the update has NaN or infinity")
        elif math.sqrt(square_sum) > noise_factor * declared_norm:
            raise LomaraError(
                "invalid",
                f"the update decodes to more than {noise_factor:.3g} times the norm "
                f"{declared_norm:.6g} that it declares, which is the limit at its rate",
            )
        yield chunk


def _check_integer_chunk(chunk: Chunk, limit: int) -> None:
    values, name = chunk.exact, chunk.segment.names[0]
    if values is None or values.dtype.kind != "i":
        raise LomaraError("invalid", f"the delta of integer tensor {name!r} is not an integer")
    check_integer_change(name, max(int(values.max()), -int(values.min())), limit)


def _find_largest_value(chunk: Chunk, model_layout: Layout) -> str:
    """Return the name of its tensor."""
    with np.errstate(all="ignore"):
        chunk.add_to(values := np.zeros(chunk.length), 1.0)
    return find_tensor_name(model_layout, chunk, int(np.abs(values).argmax()))


def find_largest_tensor(chunks: Iterable[Chunk], model_layout: Layout) -> str:
    """Return the tensor with the largest value of the chunk with the largest norm."""
    return _find_largest_value(max(chunks, key=Chunk.sum_squares), model_layout)


def check_streams(model_layout: Layout, streams: Iterable[WeightedStream]) -> None:
    """Check each stream without adding it. The first failure raises InvalidStreamsError."""
    scratch = np.empty(CHUNK_SIZE, np.float32)
    for stream in streams:
        assert stream.check is not None
        lease_id, quantization, sample_count, max_integer_change = stream.check
        try:
            for _ in read_checked_chunks(
                stream.data, model_layout, quantization, sample_count, max_integer_change, scratch
            ):
                pass
        except LomaraError as error:
            raise InvalidStreamsError({lease_id: error}) from None


def add_streams(
    output: Buffer, model_layout: Layout, streams: Sequence[WeightedStream]
) -> Iterator[None]:
    """Add the streams to the sum in `output`, and yield after each chunk.

    They advance together, so each part of the sum passes through the CPU cache once for all.
    Decoding costs more than adding, so a stream's check is a part of the same pass. Raises
    InvalidStreamsError at the end, with every stream that failed it.
    """
    start, errors = len(get_sum_layout(model_layout).header), dict[str, LomaraError]()
    scratch = np.empty(CHUNK_SIZE, np.float32)  # Shared, so that it stays in the CPU cache.

    def add_chunks(stream: WeightedStream) -> Iterator[int]:
        """Yield the offset in the sum after each chunk."""
        if (check := stream.check) is None:
            chunks = read_chunks(stream.data, model_layout, scratch=scratch)
        else:
            chunks = read_checked_chunks(
                stream.data,
                model_layout,
                check.quantization,
                check.sample_count,
                check.max_integer_change,
                scratch,
            )
        try:
            for chunk in chunks:
                offset = start + chunk.sum_offset
                total = np.frombuffer(output, chunk.segment.sum_dtype, chunk.length, offset)
                _add_chunk(total, chunk, stream.head_factors.get(chunk.segment.task, stream.factor))
                yield offset + total.nbytes
        except LomaraError as error:
            if check is None:
                raise
            errors[check.lease] = error

    for index in range(0, len(streams), _GROUP_SIZE):
        for _ in heapq.merge(*map(add_chunks, streams[index : index + _GROUP_SIZE])):
            yield
    if errors:
        raise InvalidStreamsError(errors)


def _add_chunk(total: Array, chunk: Chunk, factor: float) -> None:
    dense = None if chunk.levels is None else chunk.levels.dense
    # saxpy would update a copy of any other `total`, and it refuses an empty vector.
    if dense is not None and dense.size and total.dtype == np.float32 and total.flags.aligned:
        scale = chunk.multiply_scale(factor)
        saxpy(dense, total, dense.size, scale, 0, 1, chunk.first_index, chunk.stride)
    else:
        chunk.add_to(total, factor)

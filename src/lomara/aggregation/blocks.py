"""The division of an update or a sum into cache-sized blocks, and their decoding."""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from typing import Any, NamedTuple, TypeVar

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import Array, Buffer, Layout, TensorEntry, project_name
from lomara.protocol.tensors.dtypes import (
    DTYPES,
    MAX_WEIGHTED_SCALE,
    get_component_dtype,
    get_sum_dtype,
    is_integer,
)
from lomara.protocol.tensors.layout import LAYOUT_CACHE_SIZE, TensorType, create_layout
from lomara.protocol.tensors.naming import find_head_tasks
from lomara.protocol.tensors.norms import BLOCK_SIZE
from lomara.protocol.tensors.updates import (
    QUANTIZATION_GROUP_SIZE,
    SCALES_TENSOR,
    get_scale_ranges,
)

Item = TypeVar("Item")
Result = TypeVar("Result")

SUM_METADATA = {"format": "lomara-sum", "format_version": "1"}
# A thread is not worth starting for fewer blocks than this.
_MIN_BLOCKS_PER_THREAD = 4
_BFLOAT16 = DTYPES["BF16"]
_thread_state = threading.local()


class Block(NamedTuple):
    """Consecutive components of a source file and their position in a sum. Offsets are bytes."""

    source_offset: int
    source_dtype: np.dtype[Any]
    sum_offset: int
    sum_dtype: np.dtype[Any]
    length: int
    scale_offset: int | None  # Of the first scale, if the components are quantized.
    is_integer: bool  # Whether the model tensor is.
    task: str = ""  # As in find_head_tasks, if the plan separates the heads.

    @property
    def source_end(self) -> int:
        return self.source_offset + self.length * self.source_dtype.itemsize

    @property
    def sum_end(self) -> int:
        return self.sum_offset + self.length * self.sum_dtype.itemsize


@lru_cache(maxsize=LAYOUT_CACHE_SIZE)
def get_sum_layout(model_layout: Layout) -> Layout:
    """Return the layout of a weighted sum of the model's deltas."""
    types = {
        name: TensorType(get_sum_dtype(entry.dtype), entry.shape)
        for name, entry in model_layout.tensors.items()
    }
    return create_layout(types, SUM_METADATA)


def check_format_version(layout: Layout, expected: dict[str, str]) -> None:
    actual = {key: layout.metadata.get(key) for key in expected}
    if actual != expected:
        raise LomaraError("invalid", f"the stored file has format {actual}; expected {expected}")


@lru_cache(maxsize=LAYOUT_CACHE_SIZE)
def plan_blocks(
    model_layout: Layout,
    source_layout: Layout,
    members: tuple[Member, ...] = (),
    source_members: tuple[Member, ...] = (),
    separates_heads: bool = False,
) -> list[Block]:
    """Return blocks that cover the model's sum, in the order of the source, an update or a sum.

    Adjacent tensors share blocks, so many small tensors cost no more than one large tensor.
    """
    if source_layout.metadata:
        check_format_version(source_layout, SUM_METADATA)
    scales = source_layout.tensors.get(SCALES_TENSOR)
    if scales is not None and members != source_members:
        raise ValueError("a quantized update cannot be projected; accumulate it into a sum first")
    head_tasks = find_head_tasks(model_layout) if separates_heads else {}
    spans = []
    for name, target in get_sum_layout(model_layout).tensors.items():
        source_name = project_name(name, members, source_members)
        source = source_layout.tensors.get(source_name)
        if source is None or source.shape != target.shape:
            raise LomaraError(
                "invalid", f"the summand has no tensor {source_name!r} of shape {target.shape}"
            )
        scale_offset = None
        if scales is not None and source.dtype == "I8" and name in get_scale_ranges(model_layout):
            scale_offset = scales.start + 4 * get_scale_ranges(model_layout)[name].start
        span = _create_span(source, target, scale_offset, model_layout.tensors[name].dtype)
        spans.append(span._replace(task=head_tasks[name]) if name in head_tasks else span)
    spans.sort(key=lambda span: span.source_offset)
    return [block for span in _coalesce_spans(spans) for block in _split_span(span)]


def _create_span(
    source: TensorEntry, target: TensorEntry, scale_offset: int | None, model_dtype: str
) -> Block:
    sum_dtype = get_component_dtype(target.dtype)
    return Block(
        source_offset=source.start,
        source_dtype=get_component_dtype(source.dtype),
        sum_offset=target.start,
        sum_dtype=sum_dtype,
        length=(target.end - target.start) // sum_dtype.itemsize,
        scale_offset=scale_offset,
        is_integer=is_integer(model_dtype),
    )


def _coalesce_spans(spans: Sequence[Block]) -> list[Block]:
    coalesced: list[Block] = []
    for span in spans:
        if coalesced and _is_contiguous(coalesced[-1], span):
            coalesced[-1] = coalesced[-1]._replace(length=coalesced[-1].length + span.length)
        elif span.length:
            coalesced.append(span)
    return coalesced


def _is_contiguous(first: Block, second: Block) -> bool:
    return (
        first.source_end == second.source_offset
        and first.sum_end == second.sum_offset
        and first.source_dtype == second.source_dtype
        and first.sum_dtype == second.sum_dtype
        and first.is_integer == second.is_integer
        and first.task == second.task
        and first.scale_offset is None
        and second.scale_offset is None
    )


def _split_span(span: Block) -> Iterator[Block]:
    for start in range(0, span.length, BLOCK_SIZE):
        scale_offset = span.scale_offset
        if scale_offset is not None:
            scale_offset += 4 * (start // QUANTIZATION_GROUP_SIZE)
        yield span._replace(
            source_offset=span.source_offset + start * span.source_dtype.itemsize,
            sum_offset=span.sum_offset + start * span.sum_dtype.itemsize,
            length=min(BLOCK_SIZE, span.length - start),
            scale_offset=scale_offset,
        )


def decode_block(source: Buffer, block: Block, factor: float, scratch: Array) -> Array:
    """Return the block's values times factor: in scratch, or as a view of source if equal."""
    values = np.frombuffer(source, block.source_dtype, block.length, block.source_offset)
    if block.source_dtype == _BFLOAT16 and block.sum_dtype == np.float32:
        # A bfloat16 is the upper half of a float32. Shifting is three times faster than casting.
        bits = scratch.view(np.uint32)
        bits[:] = values.view(np.uint16)
        bits <<= 16
        values = scratch
    elif block.source_dtype != block.sum_dtype:
        scratch[:] = values
        values = scratch
    if block.scale_offset is not None:
        group_count = -(-block.length // QUANTIZATION_GROUP_SIZE)
        scales = np.frombuffer(source, "<f4", group_count, block.scale_offset)
        if factor > 1:  # Validation has the factor 1, and must see an infinite scale.
            scales = scales.clip(-MAX_WEIGHTED_SCALE / factor, MAX_WEIGHTED_SCALE / factor)
        factors = scales * factor
        last_start = (group_count - 1) * QUANTIZATION_GROUP_SIZE
        groups = scratch[:last_start].reshape(-1, QUANTIZATION_GROUP_SIZE)
        groups *= factors[:-1, None]
        scratch[last_start:] *= factors[-1]
    elif factor != 1.0:
        values = np.multiply(values, factor, out=scratch)
    return values


def get_scratch(block: Block) -> Array:
    """Return this thread's reusable memory, as an array for the block's decoded values."""
    if not hasattr(_thread_state, "scratch"):
        _thread_state.scratch = np.empty(BLOCK_SIZE, np.float64)
    return np.frombuffer(_thread_state.scratch, block.sum_dtype, block.length)


def map_ranges(
    function: Callable[[Sequence[Item]], Result], blocks: Sequence[Item], thread_count: int
) -> list[Result]:
    """Apply function to up to thread_count consecutive ranges of blocks, in parallel."""
    range_count = min(thread_count, len(blocks) // _MIN_BLOCKS_PER_THREAD)
    if range_count <= 1:
        return [function(blocks)]
    range_size = -(-len(blocks) // range_count)
    ranges = [blocks[start : start + range_size] for start in range(0, len(blocks), range_size)]
    with ThreadPoolExecutor(range_count) as executor:
        return list(executor.map(function, ranges))

"""Weighted sums of updates and of other sums."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np
from scipy.linalg.blas import saxpy

from lomara.aggregation.blocks import (
    Block,
    decode_block,
    get_scratch,
    get_sum_layout,
    map_ranges,
    plan_blocks,
)
from lomara.aggregation.packed_sums import is_packed, unpack_sum
from lomara.aggregation.quantized import StreamCheck, WeightedStream, add_streams
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import (
    Array,
    Buffer,
    Layout,
    compute_digest,
    create_hasher,
    parse_layout,
)
from lomara.protocol.tensors.layout import allocate_buffer, write_header
from lomara.protocol.tensors.quantized import is_quantized


class Term(NamedTuple):
    """A validated update or a sum, and its factor."""

    data: Buffer
    factor: float
    members: Sequence[Member] = ()  # Whose tensor names data uses. Empty: those of the output.
    head_factors: Mapping[str, float] | None = None  # By task, in place of `factor` in its head.
    check: StreamCheck | None = None  # For a `quantized` update whose chunks are not yet validated.

    def to_stream(self) -> WeightedStream:
        return WeightedStream(self.data, self.factor, self.head_factors or {}, self.check)


def accumulate_terms(
    output: Buffer,
    model_layout: Layout,
    terms: Sequence[Term],
    *,
    members: Sequence[Member] = (),
    add: bool = False,
    thread_count: int = 1,
) -> None:
    """Write the sum of the terms to output, or with `add`, add it to the sum already there.

    output has get_sum_layout(model_layout).size bytes and needs no initialization. `members`
    are those of the model, and matter only if a term has others. Terms are added in order, so
    the result is bit-identical for every thread_count and every division into calls. `quantized`
    updates are added next, in one thread, and must have the model's own tensor names. Packed sums
    are added last.
    """
    packed_terms = [term for term in terms if is_packed(term.data)]
    terms = [term for term in terms if not is_packed(term.data)]
    for blocks, group, is_added in _plan_passes(output, model_layout, terms, members, add):
        map_ranges(partial(_accumulate_blocks, output, group, is_added), blocks, thread_count)
    for _ in _add_quantized_terms(output, model_layout, terms):
        pass
    for term in packed_terms:
        _add_packed_sum(output, model_layout, term, members)


def _add_packed_sum(
    output: Buffer, model_layout: Layout, term: Term, members: Sequence[Member]
) -> None:
    layout, streams = unpack_sum(term.data, term.factor)
    has_same_members = tuple(term.members or members) == tuple(members)
    if has_same_members and get_sum_layout(layout).header == get_sum_layout(model_layout).header:
        for _ in add_streams(output, layout, streams):
            pass
        return
    # The sum precedes a merge or a split, and only a dense term can have other tensor names.
    dense = allocate_buffer(get_sum_layout(layout).size)
    accumulate_terms(dense, layout, [Term(x.data, x.factor, (), x.head_factors) for x in streams])
    dense_term = Term(dense, 1.0, term.members)
    accumulate_terms(output, model_layout, [dense_term], members=members, add=True)


def accumulate_terms_in_steps(
    output: Buffer, model_layout: Layout, terms: Sequence[Term], *, add: bool = False
) -> Iterator[Block | None]:
    """Like accumulate_terms, but yield after each block of each term: the block, unless quantized.

    A step can hold the GIL, and its fused multiply-add can differ from accumulate_terms by a
    rounding error.
    """
    if not add and all(is_quantized(term.data) for term in terms):
        yield from _clear_sum(output, model_layout)
        add = True
    for blocks, group, is_added in _plan_passes(output, model_layout, terms, (), add):
        yield from _generate_steps(output, group, is_added, blocks, _add_block_in_one_pass)
    yield from _add_quantized_terms(output, model_layout, terms)


def _clear_sum(output: Buffer, model_layout: Layout) -> Iterator[None]:
    for block in plan_blocks(model_layout, get_sum_layout(model_layout)):
        np.frombuffer(output, np.uint8)[block.sum_offset : block.sum_end] = 0
        yield


def _add_quantized_terms(
    output: Buffer, model_layout: Layout, terms: Sequence[Term]
) -> Iterator[None]:
    streams = [term.to_stream() for term in terms if is_quantized(term.data)]
    return add_streams(output, model_layout, streams)


def accumulate_checked_term(
    output: Buffer, model_layout: Layout, term: Term, expected_digest: str, *, add: bool
) -> Iterator[Block | None]:
    """Add one term in steps, and hash each block while it is in the CPU cache.

    Raises LomaraError if the term is damaged, which leaves output undefined.
    """
    hasher, hashed_size, data = create_hasher(), 0, memoryview(term.data)
    if is_quantized(data):  # Its damage must not pass for a fault of its sender.
        _check_term_digest(compute_digest(data), expected_digest)
    for block in accumulate_terms_in_steps(output, model_layout, [term], add=add):
        if block is not None:
            hasher.update(data[hashed_size : block.source_end])
            hashed_size = block.source_end
        yield block
    hasher.update(data[hashed_size:])
    _check_term_digest(hasher.hexdigest(), expected_digest)


def _check_term_digest(digest: str, expected_digest: str) -> None:
    if digest != expected_digest:
        raise LomaraError("corrupt", f"a term has digest {digest}, not {expected_digest}")


def _plan_passes(
    output: Buffer,
    model_layout: Layout,
    terms: Sequence[Term],
    members: Sequence[Member],
    add: bool,
) -> Iterator[tuple[list[Block], list[Term], bool]]:
    """Prepare the output. Yield (blocks, terms, add) for each run of dense terms of one layout."""
    terms = [term for term in terms if not is_quantized(term.data)]
    sum_layout = get_sum_layout(model_layout)
    write_header(output, sum_layout)
    has_head_factors = any(term.head_factors for term in terms)
    if not terms and not add:
        np.frombuffer(output, np.uint8)[len(sum_layout.header) :] = 0
    for (layout, source_members), group in groupby(
        terms, key=lambda term: (parse_layout(term.data), tuple(term.members or members))
    ):
        blocks = plan_blocks(model_layout, layout, tuple(members), source_members, has_head_factors)
        yield blocks, list(group), add
        add = True


def split_sum(sum_layout: Layout, max_range_count: int) -> list[tuple[int, int]]:
    """Return about equal (start, end) byte ranges of whole blocks, which cover a sum's tensors."""
    offsets = [block.sum_offset for block in plan_blocks(sum_layout, sum_layout)]
    step = max(1, -(-len(offsets) // max_range_count))
    return list(pairwise([*offsets[::step], sum_layout.size]))


def add_sum_ranges(
    output: memoryview, sum_layout: Layout, start: int, ranges: Sequence[Buffer]
) -> None:
    """Write the total of `ranges` to output. Each is one range of split_sum, from `start`."""
    blocks = [
        block._replace(source_offset=offset, sum_offset=offset)
        for block in plan_blocks(sum_layout, sum_layout)
        if 0 <= (offset := block.sum_offset - start) < len(output)
    ]
    _accumulate_blocks(output, [Term(data, 1.0) for data in ranges], False, blocks)


def _accumulate_blocks(
    output: Buffer, terms: Sequence[Term], add: bool, blocks: Sequence[Block]
) -> None:
    for _ in _generate_steps(output, terms, add, blocks, _add_block):
        pass


def _add_block(total: Array, term: Term, block: Block) -> None:
    total += decode_block(term.data, block, term.factor, get_scratch(block))


def _add_block_in_one_pass(total: Array, term: Term, block: Block) -> None:
    """Not for threads: SciPy's BLAS wrappers hold the GIL."""
    # saxpy would update a copy of an unaligned `total`.
    if block.source_dtype == block.sum_dtype == np.float32 and total.flags.aligned:
        values = np.frombuffer(term.data, np.float32, block.length, block.source_offset)
        saxpy(values, total, a=term.factor)
    else:
        _add_block(total, term, block)


def _generate_steps(
    output: Buffer,
    terms: Sequence[Term],
    add: bool,
    blocks: Sequence[Block],
    add_block: Callable[[Array, Term, Block], None],
) -> Iterator[Block]:
    # Terms are the inner loop, so each output block is written to memory once for all of them.
    for block in blocks:
        total = np.frombuffer(output, block.sum_dtype, block.length, block.sum_offset)
        for index, term in enumerate(terms):
            if term.head_factors and block.task in term.head_factors:
                term = Term(term.data, term.head_factors[block.task])
            if add or index:
                add_block(total, term, block)
            elif (values := decode_block(term.data, block, term.factor, total)) is not total:
                total[:] = values
            yield block

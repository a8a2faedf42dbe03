"""Keeping a gateway's sum of `quantized` updates no larger than those updates together."""

from collections.abc import Sequence

from lomara.aggregation import get_sum_layout
from lomara.aggregation.forwarding import encode_sum, get_forwarded_size, write_forwarded_update
from lomara.aggregator.context import IngestContext
from lomara.aggregator.sums import SpooledUpdate, detect_damaged_file
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest
from lomara.protocol.tensors.quantized import list_special_tensors


def is_forwarding_smaller(members: Sequence[SpooledUpdate]) -> bool:
    size = get_forwarded_size([member.slot.size for member in members])
    return size < get_sum_layout(members[0].layout).size


async def _load_update(context: IngestContext, member: SpooledUpdate) -> memoryview:
    with detect_damaged_file(member):
        data = await member.slot.load_data()
        if member.slot.is_file:
            digest = await context.compute_threads.run(compute_digest, data)
            if digest != member.digest:
                raise LomaraError("corrupt", f"the file has {digest=}; expected {member.digest}")
        return data


async def forward_updates(context: IngestContext, members: Sequence[SpooledUpdate]) -> memoryview:
    output = context.buffers.allocate(get_forwarded_size([member.slot.size for member in members]))
    offset = 0
    for member in members:
        offset = write_forwarded_update(output, offset, await _load_update(context, member))
    return output


async def round_sum(
    context: IngestContext,
    members: Sequence[SpooledUpdate],
    total: memoryview,
    bits_per_parameter: float,
) -> memoryview:
    """A ticket names no statistics, so a tensor stays exact, or scaled, if any member's is."""
    layout, exact_names, scaled_names = members[0].layout, set[str](), set[str]()
    for member in members:
        data = await _load_update(context, member)
        exact, scaled = await context.compute_threads.run(list_special_tensors, data, layout)
        exact_names |= exact
        scaled_names |= scaled
    max_bytes = sum(member.slot.size for member in members)
    digests = [member.digest for member in members]
    stream = await context.compute_threads.run(
        encode_sum, total, layout, exact_names, bits_per_parameter, max_bytes, digests, scaled_names
    )
    return min(memoryview(stream), total, key=len)

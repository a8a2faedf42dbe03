"""Hiding the rounding grids of a min_sum_size sum's members. See journal/sum-confirmation.md.

A float32 sum of two 8-bit values has enough precision to show both. Uniform noise of one rounding
step on a member removes its grid, and adds as much error as its encoding did.
"""

import math

import numpy as np

from lomara.aggregation.blocks import Block, decode_block, get_scratch, plan_blocks
from lomara.protocol.link import Update
from lomara.protocol.tensors import Array, Buffer, Layout, parse_layout
from lomara.protocol.tensors.dtypes import DTYPES
from lomara.protocol.tensors.updates import INT8_LIMIT, QUANTIZATION_GROUP_SIZE

_BFLOAT16_PRECISION = 8  # Bits.


def add_dither(
    total: Buffer, model_layout: Layout, data: Buffer, update: Update, digest: str
) -> None:
    """Replace one member of the dense sum `total` with its dithered values.

    No block's norm grows, so every bound on the member still holds, a private task's too. The
    member's digest, which stays in the site, is the seed: a repeated sum has the same noise.
    """
    generator = np.random.default_rng(int(digest, 16))
    for block in plan_blocks(model_layout, parse_layout(data), separates_heads=True):
        if block.scale_offset is None and block.source_dtype != DTYPES["BF16"]:
            continue
        values = decode_block(data, block, 1.0, get_scratch(block)).astype(np.float64)
        noise = generator.random(block.length, np.float32) - np.float32(0.5)
        dithered = values + noise * _compute_steps(data, block, values)
        if (squares := float(dithered @ dithered)) > (max_squares := float(values @ values)):
            dithered *= math.sqrt(max_squares / squares)
        target = np.frombuffer(total, block.sum_dtype, block.length, block.sum_offset)
        target += update.get_member_weight(block.task) * (dithered - values)


def _compute_steps(data: Buffer, block: Block, values: Array) -> Array:
    """Return each value's rounding step. It is 0 for a zero, and for an int8 group's largest."""
    if block.scale_offset is None:
        exponents = np.frexp(values)[1] - _BFLOAT16_PRECISION
        return np.where(values == 0, 0.0, np.ldexp(1.0, exponents))
    group_count = -(-block.length // QUANTIZATION_GROUP_SIZE)
    scales = np.frombuffer(data, np.float32, group_count, block.scale_offset)
    levels = np.frombuffer(data, np.int8, block.length, block.source_offset)
    steps = np.repeat(scales, QUANTIZATION_GROUP_SIZE)[: block.length]
    return np.where((levels == 0) | (np.abs(levels) == INT8_LIMIT), 0.0, steps)

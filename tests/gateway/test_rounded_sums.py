"""Whether a min_sum_size sum of two updates with few bits a value shows each of them."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import ml_dtypes
import numpy as np
import pytest
from support.gateway_updates import create_update

from lomara.aggregator.commit import Batch
from lomara.aggregator.sums import SpooledUpdate
from lomara.gateway.policy import GatewayPolicy
from lomara.gateway.sums import GatewaySumWriter
from lomara.protocol.tensors import (
    compute_digest,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)

SIZE = 1024
WEIGHTS = (1009, 1013)
MODEL = serialize_tensors({"weight": np.zeros(SIZE, np.float32), "count": np.array(0)})


def create_bodies(encoding):
    bodies = []
    for seed in range(2):
        delta = 0.01 * np.random.default_rng(seed).standard_normal(SIZE, np.float32)
        bodies.append(encode_update(MODEL, {"weight": delta, "count": np.array(3)}, encoding).data)
    return bodies


async def compute_sum(bodies, encoding, min_sum_size, model=MODEL):
    context = mock.Mock(policy=GatewayPolicy(min_sum_size=min_sum_size), get_memory_share=round)
    context.buffers.allocate = lambda size: memoryview(bytearray(size))
    context.compute_threads.run = asyncio.to_thread
    updates = [create_update(f"box{weight}:1", 1.0, weight) for weight in WEIGHTS]
    with contextlib.closing(GatewaySumWriter(context, None, None)) as writer:
        for update, body in zip(updates, bodies, strict=True):
            ticket = SimpleNamespace(tasks=("task",), encoding=encoding, quantization=None)
            slot = mock.AsyncMock(is_file=False, map_data=mock.Mock(return_value=body))
            slot.load_data.return_value = body
            layout, digest = parse_layout(model), compute_digest(body)
            writer._members[update.lease] = SpooledUpdate(ticket, layout, slot, digest, None)
        tensors = view_tensors(await writer._compute_sum(Batch("key", updates)))
    assert tensors["count"] == 3 * sum(WEIGHTS)
    return tensors["weight"].astype(np.float64)


def list_grid_values(body):
    """Return the values that the update could have, and those that it has."""
    tensors = view_tensors(body)
    if "__scales__" in tensors:
        scale = float(tensors["__scales__"][0])
        return scale * np.arange(-127, 128), scale * tensors["weight"].astype(np.float64)
    grid = np.arange(0x3A00, 0x3D40, dtype=np.uint16).view(ml_dtypes.bfloat16).astype(np.float64)
    return np.concatenate([-grid[::-1], [0], grid]), tensors["weight"].astype(np.float64)


def measure_recovered_fraction(total, bodies):
    """Guess each value of the first update as the one that leaves the second on its own grid."""
    (first_grid, expected), (second_grid, _) = map(list_grid_values, bodies)
    remainders = (total[:, None] - WEIGHTS[0] * first_grid) / WEIGHTS[1]
    indexes = np.searchsorted(second_grid, remainders).clip(1, len(second_grid) - 1)
    errors = np.minimum(*(abs(remainders - second_grid[indexes - x]) for x in (0, 1)))
    return np.mean(first_grid[errors.argmin(axis=1)] == expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.14")
@pytest.mark.parametrize("encoding", ["int8", "bfloat16"])
async def test_sum_does_not_show_its_members(encoding):
    bodies = create_bodies(encoding)

    assert measure_recovered_fraction(await compute_sum(bodies, encoding, 2), bodies) < 0.03


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.14")
async def test_sum_does_not_show_the_members_of_a_16_bit_model():
    """Its trained values differ from the base by a few steps, whatever the encoding is."""
    model = serialize_tensors({"weight": np.ones(SIZE, ml_dtypes.bfloat16), "count": np.array(0)})
    step_counts = np.random.default_rng(0).integers(0, 20, (2, SIZE))
    trained = [(1 + counts / 128).astype(ml_dtypes.bfloat16) for counts in step_counts]
    bodies = [encode_update(model, {"weight": x, "count": np.array(3)}).data for x in trained]

    total = await compute_sum(bodies, "native", 2, model)

    remainders = (128 * total[:, None] - WEIGHTS[0] * np.arange(20)) % WEIGHTS[1]
    assert np.mean(remainders.argmin(axis=1) == step_counts[0]) < 0.2

"""Whether a min_sum_size sum of two updates with few bits a value shows each of them."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace
from support.evaluations import Site
from support.gateway_updates import create_update

from lomara.aggregation import validate_update
from lomara.aggregator.commit import Batch
from lomara.aggregator.sums import SpooledUpdate, SumWriter
from lomara.aggregator.tickets import create_ticket
from lomara.core.leases.lifecycle import find_lease
from lomara.gateway.policy import GatewayPolicy
from lomara.gateway.sums import GatewaySumWriter
from lomara.leadership.gateways import create_round_deadlines
from lomara.leadership.grants import GrantWriter
from lomara.protocol.errors import LomaraError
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


def create_order(encoding, min_sum_size, cluster_version):
    site = Site(min_sum_size, "a")
    site.state.cluster_version = cluster_version
    site.submit(encoding=encoding)
    lease = find_lease(site.state, site.grant("a"))
    ((_, order),) = GrantWriter(site.state).create_orders([lease])
    return site.state, order


def grant_lease(encoding, min_sum_size, cluster_version=5):
    """Return the state, and the ticket of a lease at the site."""
    state, order = create_order(encoding, min_sum_size, cluster_version)
    return state, create_ticket(order.terms, order.leases[0], "site")


@pytest.mark.parametrize("encoding", ["int8", "bfloat16"])
async def test_sum_does_not_show_its_members(encoding):
    """The guesses have each update's grid in the task's encoding, which suffices for its sum."""
    rounded, leased_encoding = create_bodies(encoding), grant_lease(encoding, 2)[1].encoding
    assert measure_recovered_fraction(await compute_sum(rounded, encoding, 2), rounded) > 0.5

    total = await compute_sum(create_bodies(leased_encoding), leased_encoding, 2)

    assert measure_recovered_fraction(total, rounded) < 0.03


@pytest.mark.parametrize(
    ("min_sum_size", "cluster_version", "expected_encoding"),
    [(1, 5, "int8"), (2, 5, "native"), (7, 5, "native"), (8, 5, "int8"), (2, 4, "int8")],
)
def test_gateway_accepts_only_an_encoding_that_its_site_is_leased(
    min_sum_size, cluster_version, expected_encoding
):
    state, ticket = grant_lease("int8", min_sum_size, cluster_version)
    context = mock.Mock(policy=GatewayPolicy(min_sum_size=min_sum_size), get_memory_share=round)
    refusal = pytest.raises(LomaraError, match="too few bits")

    assert ticket.encoding == expected_encoding
    with contextlib.closing(GatewaySumWriter(context, None, None)) as writer:
        writer._gateway_rule.deadlines = create_round_deadlines(
            state, state.jobs.values()
        ).deadlines
        writer.check_ticket(ticket)
        with refusal if expected_encoding == "native" else contextlib.nullcontext():
            writer.check_ticket(replace(ticket, encoding="int8"))


@pytest.mark.parametrize(
    ("min_sum_size", "cluster_version", "expected"),
    [(1, 5, False), (2, 5, True), (7, 5, True), (8, 5, False), (2, 4, False)],
)
def test_native_lease_of_a_small_sum_is_dithered(min_sum_size, cluster_version, expected):
    assert create_order("native", min_sum_size, cluster_version)[1].terms.is_dithered is expected


def test_lease_is_dithered_for_its_own_gateway_if_another_has_a_large_min_sum_size():
    site = Site(2, "a")
    site.start_gateway("other", 8)
    site.submit(encoding="int8")

    assert find_lease(site.state, site.grant("a")).is_native_forced


@pytest.mark.parametrize(
    ("granted_sum_size", "dtype", "is_dithered", "expected_error"),
    [
        (2, ml_dtypes.bfloat16, True, None),
        (2, ml_dtypes.bfloat16, False, "rounded to BF16 without dither.*upgrade"),
        (2, np.float32, False, None),
        (1, ml_dtypes.bfloat16, False, "rounded to BF16 without dither.*predates"),
        (1, np.float32, False, "rounded to F32 without dither.*predates"),
    ],
)
async def test_gateway_checks_the_dither_of_an_update(
    granted_sum_size, dtype, is_dithered, expected_error
):
    state, ticket = grant_lease("native", granted_sum_size)
    trained = np.random.default_rng(0).normal(size=SIZE).astype(dtype)
    body = encode_update(MODEL, {"weight": trained, "count": np.array(3)}, is_dithered=is_dithered)
    context = mock.Mock(policy=GatewayPolicy(min_sum_size=2), get_memory_share=round)
    context.compute_threads.run = asyncio.to_thread
    context.memory_cache.get.return_value = MODEL
    context.link.get_cluster_time.return_value = state.time
    slot, held = mock.AsyncMock(), mock.Mock()
    slot.load_data.return_value = body.data
    with (
        contextlib.closing(GatewaySumWriter(context, held, None)) as writer,
        mock.patch.object(SumWriter, "commit_update") as commit_update,
        pytest.raises(LomaraError, match=expected_error)
        if expected_error
        else contextlib.nullcontext(),
    ):
        writer.set_deadlines(create_round_deadlines(state, state.jobs.values()))
        update = create_update(ticket.lease, 1.0, 1)
        await writer.commit_update(ticket, parse_layout(MODEL), slot, "", update)

    assert commit_update.called == (expected_error is None)
    held.delete_update.assert_called_once_with(ticket.lease)


def encode_step_counts(dtype, step_counts, is_dithered):
    """Return a model of ones, and the updates that add those numbers of its spacing."""
    model = serialize_tensors({"weight": np.ones(SIZE, dtype), "count": np.array(0)})
    spacing = 1 if dtype == np.int32 else float(ml_dtypes.finfo(dtype).eps)
    trained = [
        {"weight": (1 + spacing * x).astype(dtype), "count": np.array(3)} for x in step_counts
    ]
    bodies = [encode_update(model, x, is_dithered=is_dithered).data for x in trained]
    for body in bodies:
        validate_update(body, parse_layout(model), "native")
    return model, bodies, spacing


@pytest.mark.parametrize(
    "dtype",
    [
        ml_dtypes.bfloat16,
        np.float16,
        pytest.param(
            np.int32, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.14")
        ),
    ],
)
async def test_sum_does_not_show_the_members_of_a_model_with_few_steps(dtype):
    """Its trained values differ from the base by a few steps, whatever the encoding is."""
    step_counts, fractions = np.random.default_rng(0).integers(0, 20, (2, SIZE)), {}
    for is_dithered in (False, True):
        model, bodies, spacing = encode_step_counts(dtype, step_counts, is_dithered)

        total = await compute_sum(bodies, "native", 2, model)

        remainders = (total[:, None] / spacing - WEIGHTS[0] * np.arange(20)) % WEIGHTS[1]
        fractions[is_dithered] = np.mean(remainders.argmin(axis=1) == step_counts[0])
    assert fractions[False] == 1
    assert fractions[True] < 0.2


@pytest.mark.parametrize("dtype", [ml_dtypes.bfloat16, np.float16, ml_dtypes.float8_e4m3fn])
def test_dither_is_unbiased_repeatable_and_within_the_rounding_of_its_dtype(dtype):
    step_counts = np.arange(SIZE) % 4

    _, bodies, spacing = encode_step_counts(dtype, [step_counts] * 2, is_dithered=True)

    errors = view_tensors(bodies[0])["weight"] / spacing - step_counts
    assert bodies[0] == bodies[1]
    assert 0.45 < np.abs(errors).max() <= 0.5
    assert abs(errors.mean()) < 0.03
    assert not errors[step_counts == 0].any()


def test_dither_keeps_values_that_were_trained_in_float32():
    model = serialize_tensors({"half": np.ones(9, np.float16), "single": np.ones(9, np.float32)})
    trained = {"half": np.full(9, 1 + 2**-15, np.float32), "single": np.full(9, 2, np.float32)}

    deltas = view_tensors(encode_update(model, trained, is_dithered=True).data)

    assert {name: set(x.tolist()) for name, x in deltas.items()} == {
        "half": {2**-15},
        "single": {1},
    }

"""Residuals in 16 bits, which halve the bytes of a rounded version's optimizer state."""

import ml_dtypes
import numpy as np
import pytest

from lomara.aggregation import aggregate_round, get_sum_layout
from lomara.aggregation.residuals import MAX_PACKING_ERROR, MIN_PACKED_SIZE, view_rounding_state
from lomara.protocol.patches import ROUNDING_THRESHOLD
from lomara.protocol.tasks import Member, OptimizerSpec
from lomara.protocol.tensors import parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.layout import allocate_file
from lomara.protocol.tensors.norms import BLOCK_SIZE
from lomara.protocol.tensors.patches import iterate_patched_parts

SHAPE = (600, 500)  # Two blocks.


def aggregate(model, deltas, state=None, *, patch_bits=0.5, packs_residuals=True, **options):
    total = allocate_file(get_sum_layout(parse_layout(model)))
    for name, tensor in view_tensors(total).items():
        tensor[...] = deltas.get(name, 0)
    options |= {"patch_bits": patch_bits, "packs_residuals": packs_residuals}
    result = aggregate_round(model, total, 1.0, optimizer_state=state, **options)
    if result.rounding:
        parts = iterate_patched_parts(model, parse_layout(model), [result.rounding.patch])
        assert b"".join(parts) == bytes(result.model)
    return result


def read_residual(result, name):
    entry = parse_layout(result.model).tensors[name]
    state = view_rounding_state(view_tensors(result.optimizer_state), name, entry)
    blocks = [slice(x, x + BLOCK_SIZE) for x in range(0, entry.element_count, BLOCK_SIZE)]
    return np.concatenate([state.read_block(indices) for indices in blocks])


@pytest.mark.parametrize("dtype", [np.float32, np.float16, ml_dtypes.bfloat16])
def test_packing_halves_the_state_and_keeps_the_residual_within_its_bound(dtype):
    generator = np.random.default_rng(1)
    model = serialize_tensors({"weight": generator.standard_normal(SHAPE).astype(dtype)})
    deltas = {"weight": generator.normal(0, 0.01, SHAPE)}

    packed, exact = (aggregate(model, deltas, packs_residuals=x) for x in (True, False))

    assert packed.model == exact.model
    assert len(packed.optimizer_state) < 0.53 * len(exact.optimizer_state)
    expected = read_residual(exact, "weight")
    error = np.abs(read_residual(packed, "weight") - expected).max()
    assert 0 < error <= MAX_PACKING_ERROR * np.abs(expected).max()


def test_small_and_float64_residuals_stay_exact():
    shapes = {"small": (MIN_PACKED_SIZE - 1, np.float32), "double": (SHAPE, np.float64)}
    model = serialize_tensors({name: np.zeros(*item) for name, item in shapes.items()})
    generator = np.random.default_rng(2)
    deltas = {name: generator.normal(0, 1, shape) for name, (shape, _) in shapes.items()}

    packed, exact = (aggregate(model, deltas, packs_residuals=x) for x in (True, False))

    np.testing.assert_equal(*(view_tensors(x.optimizer_state) for x in (packed, exact)))


@pytest.mark.parametrize("exact_round_count", [0, 3], ids=["packed", "upgraded"])
def test_last_version_has_every_change_also_in_rows_and_columns_of_a_small_scale(exact_round_count):
    generator, scales = np.random.default_rng(3), np.ones(SHAPE)
    scales[0], scales[1:, 0] = 1e-6, 1e-4
    model, state = serialize_tensors({"weight": np.zeros(SHAPE, np.float32)}), None
    expected, max_error = np.zeros(SHAPE), 0.0
    for index in range(20):
        deltas = {"weight": (generator.standard_normal(SHAPE) * scales).astype(np.float32)}
        result = aggregate(model, deltas, state, packs_residuals=index >= exact_round_count)
        model, state, expected = result.model, result.optimizer_state, expected + deltas["weight"]
        max_error += MAX_PACKING_ERROR * ROUNDING_THRESHOLD * result.rounding.steps["weight"]

    last = aggregate(model, {}, state, patch_bits=None, packs_residuals=False)

    errors = view_tensors(last.model)["weight"] - expected
    assert np.abs(errors).max() < max_error
    for indices, max_ratio in ((np.s_[0], 0.05), (np.s_[1:, 0], 0.005), (np.s_[1:, 1:], 1e-4)):
        assert np.linalg.norm(errors[indices]) < max_ratio * np.linalg.norm(expected[indices])


def test_packed_residual_survives_a_split_and_a_change_of_the_optimizer():
    members = [Member(name, ("head",)) for name in "ab"]
    merged = serialize_tensors({x: np.zeros(SHAPE, np.float32) for x in ("trunk", "a/head")})
    change = np.random.default_rng(4).standard_normal(SHAPE)
    result = aggregate(merged, {"trunk": change, "a/head": -change}, members=members)
    tensors = view_tensors(result.model)

    last = aggregate(
        serialize_tensors({"trunk": tensors["trunk"], "head": tensors["a/head"]}),
        {},
        result.optimizer_state,
        patch_bits=None,
        optimizer=OptimizerSpec("fedavgm"),
        members=members[:1],
        optimizer_members=members,
    )

    np.testing.assert_allclose(view_tensors(last.model)["trunk"], change, atol=1e-3)
    np.testing.assert_allclose(view_tensors(last.model)["head"], -change, atol=1e-3)


@pytest.mark.parametrize("delta", [0, 1e-44, 1e30])
def test_extreme_changes_leave_a_finite_model_and_residual(delta):
    model, state = serialize_tensors({"weight": np.full(SHAPE, -3e38, np.float32)}), None
    optimizer = OptimizerSpec(learning_rate=1e15 if delta > 1 else 1.0)
    for sign in (1, -1, 1):
        result = aggregate(model, {"weight": sign * delta}, state, optimizer=optimizer)
        model, state = result.model, result.optimizer_state

        assert np.isfinite(view_tensors(model)["weight"]).all()
        assert np.isfinite(read_residual(result, "weight")).all()

"""The keyframe of a model, and the first round's patch, which applies to it."""

import ml_dtypes
import numpy as np
import pytest

from lomara.aggregation import aggregate_round, get_sum_layout
from lomara.protocol.tensors import allocate_buffer, parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.keyframes import create_keyframe, iterate_chain_parts
from lomara.protocol.tensors.layout import allocate_file

SIZE = 20_000
STATISTICS = ["norm.running_mean"]


def create_model(generator):
    return serialize_tensors(
        {
            "large": generator.standard_normal((600, 500), np.float32),
            "double": generator.normal(0, 1e-60, SIZE),
            "half": generator.normal(0, 1e-4, SIZE).astype(np.float16),
            "brain": generator.standard_normal(SIZE).astype(ml_dtypes.bfloat16),
            "pruned": np.float32(generator.standard_normal(SIZE) * (generator.random(SIZE) < 0.1)),
            "unchanged": generator.standard_normal(SIZE, np.float32),
            "zeros": np.full(SIZE, -0.0, np.float32),
            "indices": np.arange(SIZE, dtype=np.float32),
            "mask": np.float32([0.5, -np.finfo(np.float32).max] * SIZE),
            "outlier": np.float32([1e9, *generator.standard_normal(SIZE)]),
            "subnormal": np.full(SIZE, 1e-44, np.float32),
            "bias": generator.standard_normal(50, np.float32),
            "empty": np.zeros(0, np.float32),
            "complex": np.ones(3, np.complex64),
            "norm.running_mean": generator.standard_normal(SIZE, np.float32),
            "count": np.array(7),
        }
    )


def aggregate(model, deltas, patch_bits, *, has_keyframe):
    total = allocate_file(get_sum_layout(parse_layout(model)))
    for name, tensor in view_tensors(total).items():
        tensor[...] = deltas.get(name, 0)
    return aggregate_round(model, total, 1.0, patch_bits=patch_bits, has_keyframe=has_keyframe)


def test_keyframe_rounds_only_large_tensors_of_ordinary_values():
    model = create_model(np.random.default_rng(0))
    keyframe, _ = create_keyframe(model, STATISTICS, allocate_buffer)
    exact, rounded = view_tensors(model), view_tensors(keyframe)
    changed_names = {name for name in exact if not np.array_equal(exact[name], rounded[name])}
    assert changed_names == {"large", "double", "half", "brain", "pruned", "unchanged"}
    for name in changed_names:
        values = exact[name].astype(float)
        median = np.median(np.abs(values[values != 0]))
        assert np.abs(rounded[name].astype(float) - values).max() < median / 28, name
    assert not rounded["pruned"][exact["pruned"] == 0].any()


@pytest.mark.parametrize("deviation", [0.02, 0.03, 1.0, 300.0])
def test_keyframe_has_about_seven_bits_a_parameter(deviation):
    weights = np.float32(np.random.default_rng(1).normal(0, deviation, 300_000))
    _, patch = create_keyframe(serialize_tensors({"weight": weights}), (), allocate_buffer)
    assert 6.5 < 8 * len(patch) / weights.size < 7.8


@pytest.mark.parametrize("change", [1e-6, 1e-3, 1.0])
@pytest.mark.parametrize("patch_bits", [0.25, 1.7])
def test_first_patch_leads_from_the_keyframe_to_an_equally_accurate_version(change, patch_bits):
    generator = np.random.default_rng(2)
    model = create_model(generator)
    tensors = view_tensors(model)
    deltas = {
        name: generator.normal(0, change * tensors[name].astype(float).std(), tensors[name].shape)
        for name in ("large", "double", "half", "brain", "pruned", "bias", "norm.running_mean")
    }
    keyframe, keyframe_patch = create_keyframe(model, STATISTICS, allocate_buffer)
    result = aggregate(model, deltas, patch_bits, has_keyframe=True)
    patch = result.rounding.patch
    assert b"".join(iterate_chain_parts(keyframe, [patch])) == result.model
    assert b"".join(iterate_chain_parts(None, [keyframe_patch, patch])) == result.model

    published, exact = view_tensors(result.model), tensors["large"] + deltas["large"]
    assert published["unchanged"].tobytes() == tensors["unchanged"].tobytes()
    step = result.rounding.steps["large"]
    assert np.abs(published["large"] - exact).max() <= 0.75 * step + 1e-6
    plain_step = aggregate(model, deltas, patch_bits, has_keyframe=False).rounding.steps["large"]
    keyframe_step = result.rounding.keyframe_steps["large"]
    assert step <= max(1.01 * plain_step, keyframe_step / 16_000)
    residual = view_tensors(result.optimizer_state)["residual/large"][: exact.size]
    np.testing.assert_allclose(published["large"] + residual.reshape(exact.shape), exact, atol=2e-6)
    for name, trained in view_tensors(keyframe).items():
        base = tensors[name]
        if step := result.rounding.keyframe_steps.get(name):
            base = (step * np.rint(base.astype(float) / step)).astype(base.dtype)
        np.testing.assert_array_equal(base, trained, name)

"""Lossy encodings keep the signal of values whose scale is small beside that of others."""

import numpy as np
import pytest
from support.quantized import decode_stream

from lomara.aggregation import aggregate_round, get_sum_layout
from lomara.aggregation.forwarding import encode_sum
from lomara.aggregation.sum_validation import decode_sum
from lomara.protocol.limits import UpdateLimits
from lomara.protocol.link import MemberWeight, Update
from lomara.protocol.quantization import compute_noise_factor, create_quantization
from lomara.protocol.tensors import (
    allocate_buffer,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.keyframes import create_keyframe
from lomara.protocol.tensors.layout import allocate_file
from lomara.protocol.tensors.quantizer import create_update_quantizer, measure_quantized_size

# The biases and the gain are small enough to share a chunk.
SHAPES = {
    "a.weight": (200, 301),
    "b.bias": (400,),
    "b.gain": (400,),
    "c.bias": (400,),
    "c.weight": (301, 200),
}
SCALES = {"a.weight": 1e-3, "b.bias": 1e-4, "b.gain": 50.0, "c.bias": 1.0, "c.weight": 1e3}
UNIT_SCALES = dict.fromkeys(SHAPES, 1.0)


def create_tensors(scales, seed=0):
    generator = np.random.default_rng(seed)
    return {x: scales[x] * generator.standard_normal(SHAPES[x], np.float32) for x in SHAPES}


def create_zeros(tensors):
    return {name: np.zeros_like(values) for name, values in tensors.items()}


def create_sum(layout, deltas):
    total = allocate_file(get_sum_layout(layout))
    for name, tensor in view_tensors(total).items():
        tensor[...] = deltas[name]
    return total


def compute_errors(actual, expected):
    return {x: np.linalg.norm(actual[x] - y) / np.linalg.norm(y) for x, y in expected.items()}


def encode_delta(deltas, bits):
    model = serialize_tensors(create_zeros(deltas))
    size = measure_quantized_size(parse_layout(model), ())
    max_bytes = create_quantization(size, bits).max_bytes
    stream = create_update_quantizer(model, deltas).encode(
        bits, max_bytes, np.random.default_rng(1)
    )
    assert len(stream) <= max_bytes
    return stream


def encode_dense_sum(deltas, bits, seed=0):
    layout = parse_layout(serialize_tensors(deltas))
    return encode_sum(create_sum(layout, deltas), layout, set(), bits, 10**9, [str(seed)])


@pytest.mark.parametrize("bits", [0.25, 2, 4])
@pytest.mark.parametrize("encode", [encode_delta, encode_dense_sum])
def test_relative_error_of_a_tensor_is_independent_of_the_scales(encode, bits):
    def measure_errors(scales):
        deltas = create_tensors(scales)
        return compute_errors(decode_stream(encode(deltas, bits), deltas), deltas)

    errors, unit_errors = measure_errors(SCALES), measure_errors(UNIT_SCALES)
    for name, error in errors.items():
        assert error < 1.4 * unit_errors[name], name


@pytest.mark.parametrize("bits", [0.03, 0.25, 4])
def test_many_tiny_tensors_of_different_scales_fit_the_cap(bits):
    generator = np.random.default_rng(2)
    deltas = {
        f"{index:03}": np.float32(generator.normal(0, 10.0 ** generator.integers(-6, 3), 4))
        for index in range(600)
    }

    assert decode_stream(encode_delta(deltas, bits), deltas).keys() == deltas.keys()


@pytest.mark.parametrize("bits", [0.1, 0.5, 4])
@pytest.mark.parametrize("head_size", [1, 20, 30_000])
@pytest.mark.parametrize("head_weight", [1, 10**6])
def test_encoded_sum_passes_the_bound_of_a_head_at_its_norm_limit(head_weight, head_size, bits):
    weights = {"trunk": 10**6, "first/head": head_weight, "second/head": 10**6}
    generator = np.random.default_rng(3)
    # The update changes almost only one head, and has the largest norm that its limit allows.
    deltas = {name: generator.normal(0, 1e-4, 30_000) for name in weights}
    deltas["first/head"] = generator.standard_normal(head_size)
    norm = float(np.linalg.norm(np.concatenate(list(deltas.values()))))
    weighted = {name: np.float32(weights[name] * values) for name, values in deltas.items()}
    layout, limits = parse_layout(serialize_tensors(weighted)), UpdateLimits(max_update_norm=norm)
    update = Update("box:1", 10**6, 10**6, norm, {})
    update.members = {"first": MemberWeight(head_weight, head_weight)}

    for seed in range(20):
        stream = encode_sum(create_sum(layout, weighted), layout, set(), bits, 10**9, [str(seed)])
        total = allocate_file(get_sum_layout(layout))
        decode_sum(total, stream, layout, [update], compute_noise_factor(bits), [limits])


@pytest.mark.parametrize("has_keyframe", [False, True])
def test_relative_error_of_a_patch_is_independent_of_the_scales(has_keyframe):
    def measure_errors(scales):
        tensors = create_tensors(scales, seed=4)
        model = serialize_tensors(tensors)
        deltas = {name: 0.01 * values for name, values in create_tensors(scales).items()}
        total = create_sum(parse_layout(model), deltas)
        result = aggregate_round(model, total, 1.0, patch_bits=1.0, has_keyframe=has_keyframe)
        changes = {x: y - tensors[x] for x, y in view_tensors(result.model).items()}
        return compute_errors(changes, deltas)

    assert measure_errors(SCALES) == pytest.approx(measure_errors(UNIT_SCALES), rel=0.2, abs=1e-4)


def round_to_keyframe(values):
    keyframe, _ = create_keyframe(serialize_tensors({"x": values}), (), allocate_buffer)
    return view_tensors(keyframe)["x"]


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("deviation", [0.3, 1.5])
def test_keyframe_keeps_every_value_of_a_tensor_with_one_sign(sign, deviation):
    values = np.float32(sign * np.random.default_rng(5).lognormal(0, deviation, 20_000))
    values[7], values[8] = 0, sign * 0.01

    np.testing.assert_allclose(round_to_keyframe(values), values, rtol=1 / 32)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("axis", range(2))
def test_keyframe_keeps_a_vector_with_one_sign_in_a_stack_of_vectors(axis, sign):
    generator = np.random.default_rng(8)
    means, deviations = generator.standard_normal(20_000), generator.lognormal(0, 1, 20_000)
    values = np.float32(sign * np.stack([means, deviations], axis))

    actual, expected = (x.take(1, axis) for x in (round_to_keyframe(values), values))

    np.testing.assert_allclose(actual, expected, rtol=1 / 32)


@pytest.mark.parametrize("scale", [1e-2, 1e-5])
@pytest.mark.parametrize("axis", range(3))
def test_keyframe_keeps_a_slice_of_a_small_scale(axis, scale):
    values = np.random.default_rng(6).standard_normal((40, 30, 9), np.float32)
    values.swapaxes(0, axis)[3] *= scale

    actual, expected = (x.take(3, axis) for x in (round_to_keyframe(values), values))

    assert np.linalg.norm(actual - expected) < 0.1 * np.linalg.norm(expected)


@pytest.mark.parametrize(
    "arrange",
    [
        np.concatenate,
        lambda parts: np.stack(parts, axis=1).ravel(),
        lambda parts: np.hstack([part.reshape(-1, 20) for part in parts]),
        lambda parts: np.hstack([part.reshape(-1, 500) for part in parts]),
        lambda parts: np.vstack([part.reshape(-1, 500) for part in parts]),
        lambda parts: np.concatenate([parts[0], parts[1][:40], parts[0]]),
    ],
    ids=["concatenated", "interleaved", "narrow_rows", "wide_rows", "row_blocks", "few"],
)
@pytest.mark.parametrize("sign", [1, -1])
def test_keyframe_keeps_deviations_that_share_a_tensor_with_means(sign, arrange):
    generator = np.random.default_rng(8)
    means, deviations = generator.standard_normal(20_000), generator.lognormal(0, 1.5, 20_000)
    deviations[100::50] = 0  # Constant features.
    values = np.float32(sign * arrange([means, deviations]))
    is_deviation = arrange([np.zeros(20_000, bool), np.ones(20_000, bool)])

    actual = round_to_keyframe(values)

    np.testing.assert_allclose(actual[is_deviation], values[is_deviation], rtol=1 / 32)


def test_keyframe_rounds_a_matrix_in_which_a_few_filters_have_one_sign():
    values = np.random.default_rng(8).standard_normal((256, 16, 3, 3), np.float32)
    values[::32] = np.abs(values[::32])

    _, patch = create_keyframe(serialize_tensors({"x": values}), (), allocate_buffer)

    assert len(patch) < values.size


@pytest.mark.parametrize("mean", [0.5, 2.0])
def test_keyframe_rounds_a_vector_in_which_one_sign_is_rare(mean):
    values = np.float32(np.random.default_rng(8).normal(mean, 1, 300_000))

    assert not np.array_equal(round_to_keyframe(values), values)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.43: it has no run of one sign")
def test_keyframe_keeps_a_single_deviation_among_weights():
    values = np.random.default_rng(8).standard_normal(20_000, np.float32)
    values[77] = 1e-4

    assert round_to_keyframe(values)[77]


def create_tiny_tensors(pair_count):
    generator = np.random.default_rng(9)
    return {
        f"{index:03}.{kind}": generator.standard_normal(size, np.float32)
        for index in range(pair_count)
        for kind, size in (("bias", 4), ("weight", 3072))
    }


@pytest.mark.slow
def test_coarse_sum_keeps_the_mean_of_tiny_tensors():
    deltas = create_tiny_tensors(100)
    draws = [decode_stream(encode_dense_sum(deltas, 0.06, seed), deltas) for seed in range(64)]

    biases = {name: values for name, values in deltas.items() if name.endswith("bias")}
    products = [sum(draw[name] @ values for name, values in biases.items()) for draw in draws]
    assert np.mean(products) > 0.95 * sum(values @ values for values in biases.values())


@pytest.mark.parametrize("bits", [0.01, 0.06, 0.25])
def test_coarse_sum_rarely_draws_a_chunk_at_its_norm_bound(bits):
    deltas = create_tiny_tensors(200)

    draw = decode_stream(encode_dense_sum(deltas, bits), deltas)

    ratios = np.array([np.linalg.norm(draw[x]) / np.linalg.norm(y) for x, y in deltas.items()])
    assert np.count_nonzero(ratios > 0.9999 * compute_noise_factor(bits)) <= 2

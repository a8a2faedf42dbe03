"""Updates, sums and patches keep the signal of a tensor's small rows, columns and channels."""

import numpy as np
import pytest
from support.quantized import decode_stream

from lomara.aggregation import (
    Term,
    accumulate_terms,
    aggregate_round,
    get_sum_layout,
    validate_update,
)
from lomara.aggregation.forwarding import encode_sum
from lomara.aggregation.validation import validate_quantized_update
from lomara.protocol.errors import LomaraError
from lomara.protocol.quantization import compute_noise_factor, create_quantization
from lomara.protocol.tensors import (
    allocate_buffer,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.clipping import clip_update, iterate_clipped_parts
from lomara.protocol.tensors.compression import compress_pattern
from lomara.protocol.tensors.keyframes import create_keyframe, iterate_chain_parts
from lomara.protocol.tensors.layout import allocate_file
from lomara.protocol.tensors.levels import encode_levels
from lomara.protocol.tensors.quantized import (
    CHUNK_HEADER,
    EXACT_HEADER,
    MAGIC,
    ROUNDED_HEADER,
    SCALED_KIND,
    STREAM_HEADER,
    list_special_tensors,
    read_chunks,
)
from lomara.protocol.tensors.quantizer import create_update_quantizer, measure_quantized_size
from lomara.protocol.tensors.slice_scales import find_slice_scales

# The shape, and the slices that are rescaled, one after the other.
CASES = {
    "columns": ((512, 32), [np.s_[:, ::2]]),
    "rows": ((300, 1001), [np.s_[::3]]),
    "all_but_one_column": ((1024, 33), [np.s_[:, 1:]]),
    "rows_and_columns": ((200, 150), [np.s_[::2], np.s_[:, 50:]]),
    "input_channels": ((64, 40, 3, 3), [np.s_[:, ::4]]),
    "middle_axis": ((3, 3, 40, 64), [np.s_[:, :, 7:20]]),
    "short_vector": ((8000,), [np.s_[::2]]),
    "flattened_layers": ((300_000,), [np.s_[102_400:]]),
}


def create_case(name, factor=1e-3):
    """Return the weights, their change, and the factor of each value."""
    shape, selections = CASES[name]
    generator, factors = np.random.default_rng(7), np.ones(shape, np.float32)
    for selection in selections:
        factors[selection] *= factor
    weights, delta = generator.standard_normal((2, *shape), np.float32) * factors
    return weights, 0.1 * delta, factors


def create_sum(model, delta):
    total = allocate_file(get_sum_layout(parse_layout(model)))
    view_tensors(total)["x"][...] = delta
    return total


def decode_update(model, update):
    accumulate_terms(total := create_sum(model, 0), parse_layout(model), [Term(update, 1.0)])
    return view_tensors(total)["x"]


def encode_quantized(model, trained, bits, has_slice_scales=True):
    layout = parse_layout(model)
    quantization = create_quantization(measure_quantized_size(layout, ()), bits)
    quantizer = create_update_quantizer(model, trained, has_slice_scales=has_slice_scales)
    stream = quantizer.encode(bits, quantization.max_bytes, np.random.default_rng(1))
    assert len(stream) <= quantization.max_bytes
    validate_quantized_update(stream, layout, quantization, 1)
    return stream


def round_update(weights, delta, bits):
    model = serialize_tensors({"x": weights})
    stream = encode_quantized(model, {"x": weights + delta}, bits)
    decoded = decode_update(model, stream)
    np.testing.assert_allclose(decoded, decode_stream(stream, {"x": weights})["x"], rtol=1e-6)
    return decoded


def round_sum(weights, delta, bits):
    model = serialize_tensors({"x": weights})
    layout, member = parse_layout(model), encode_quantized(model, {"x": weights + delta}, 4)
    exact_names, scaled_names = list_special_tensors(member, layout)
    total = create_sum(model, delta)
    stream = encode_sum(total, layout, exact_names, bits, 10**9, ["a"], scaled_names)
    decoded = decode_update(model, stream)
    assert np.linalg.norm(decoded) < 0.9999 * compute_noise_factor(bits) * np.linalg.norm(delta)
    return decoded


def round_version(weights, delta, bits, has_keyframe=False):
    model = serialize_tensors({"x": weights})
    total = create_sum(model, delta)
    result = aggregate_round(model, total, 1.0, patch_bits=bits, has_keyframe=has_keyframe)
    base = create_keyframe(model, (), allocate_buffer)[0] if has_keyframe else model
    assert b"".join(iterate_chain_parts(base, [result.rounding.patch])) == bytes(result.model)
    change = view_tensors(result.model)["x"] - weights
    assert np.abs(change - delta).max() < 0.7501 * result.rounding.steps.get("x", 0) + 1e-6
    return change


def round_first_version(weights, delta, bits):
    return round_version(weights, delta, bits, has_keyframe=True)


def measure_largest_error(actual, expected, factors):
    """Return the largest relative error of the values of any one factor."""
    masks = (factors == factor for factor in np.unique(factors))
    return max(np.linalg.norm((actual - expected)[x]) / np.linalg.norm(expected[x]) for x in masks)


@pytest.mark.parametrize("bits", [0.5, 4])
@pytest.mark.parametrize("round_delta", [round_update, round_sum, round_version])
@pytest.mark.parametrize("case", CASES)
def test_relative_error_of_a_slice_is_independent_of_the_scales(case, round_delta, bits):
    weights, delta, factors = create_case(case)

    error = measure_largest_error(round_delta(weights, delta, bits), delta, factors)

    weights, delta, _ = create_case(case, 1.0)
    unit_error = measure_largest_error(round_delta(weights, delta, bits), delta, factors)
    # A vector has an exponent for each value, and those take bits from the levels.
    assert error < (4 if case == "short_vector" else 2.2) * unit_error


@pytest.mark.parametrize("factor", [1e-2, 1e-5, 1e-9])
@pytest.mark.parametrize("round_delta", [round_update, round_version, round_first_version])
def test_columns_keep_their_signal_at_any_ratio(round_delta, factor):
    weights, delta, factors = create_case("columns", factor)

    assert measure_largest_error(round_delta(weights, delta, 2), delta, factors) < 0.7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.24: levels have 16 bits")
def test_patch_of_a_large_tensor_keeps_rows_that_are_a_million_times_smaller():
    weights, delta, factors = create_case("rows", 1e-6)

    assert measure_largest_error(round_version(weights, delta, 2), delta, factors) < 0.7


@pytest.mark.parametrize("encoding", ["int8", "quantized"])
def test_update_keeps_a_column_of_a_small_scale(encoding):
    delta = np.random.default_rng(7).standard_normal((512, 32), np.float32)
    delta[:, ::2] *= 1e-3
    model = serialize_tensors({"x": np.zeros_like(delta)})
    if encoding == "int8":
        update = encode_update(model, {"x": delta}, encoding, has_slice_scales=True).data
        validate_update(update, parse_layout(model), encoding)
    else:
        update = encode_quantized(model, {"x": delta}, 4)

    errors = decode_update(model, update) - delta

    assert np.linalg.norm(errors[:, ::2]) < 0.5 * np.linalg.norm(delta[:, ::2])


@pytest.mark.parametrize("shape", [(2048, 512), (64, 64, 3, 3), (5000, 3), (300_000,)])
def test_rarely_active_units_keep_the_encodings_of_earlier_releases(shape):
    generator = np.random.default_rng(3)
    weights, delta = generator.standard_normal((2, *shape), np.float32)
    delta[::2] *= 1e-3
    model, trained = serialize_tensors({"x": weights}), {"x": weights + delta}

    assert encode_quantized(model, trained, 1) == encode_quantized(model, trained, 1, False)
    updates = [encode_update(model, trained, "int8", has_slice_scales=x) for x in (True, False)]
    assert updates[0].data == updates[1].data


def create_sparse_case(shape, has_weights):
    """Return weights that were trained from 0 and their change. Row counts follow Zipf's law."""
    generator = np.random.default_rng(5)
    rates = (shape[0] / np.arange(1, shape[0] + 1)).reshape(-1, *[1] * (len(shape) - 1))
    weights, delta = (
        np.float32(generator.poisson(count * rates) * generator.standard_normal(shape))
        for count in (10 * has_weights, 1)
    )
    return weights, delta


@pytest.mark.parametrize("has_weights", [False, True])
@pytest.mark.parametrize("shape", [(8000, 16), (20_000,)])
def test_rare_features_keep_the_encodings_of_earlier_releases(shape, has_weights):
    """16.48. Their small weights and changes do not show a scale."""
    weights, delta = create_sparse_case(shape, has_weights)
    model, trained = serialize_tensors({"x": weights}), {"x": weights + delta}

    assert encode_quantized(model, trained, 1) == encode_quantized(model, trained, 1, False)
    updates = [encode_update(model, trained, "int8", has_slice_scales=x) for x in (True, False)]
    assert updates[0].data == updates[1].data


@pytest.mark.parametrize("shape", [(8000, 16), (20_000,)])
def test_patch_of_rare_features_keeps_its_rate_although_they_have_residuals(shape):
    weights, delta = create_sparse_case(shape, has_weights=True)
    model, state = serialize_tensors({"x": weights}), None

    for change in (weights, delta):
        total = create_sum(model, change)
        result = aggregate_round(model, total, 1.0, optimizer_state=state, patch_bits=1.0)
        model, state = result.model, result.optimizer_state

    assert 8 * len(result.rounding.patch) < 1.15 * weights.size


def test_int8_needs_no_bfloat16_for_consecutive_small_values():
    weights, delta, factors = create_case("flattened_layers")
    model = serialize_tensors({"x": weights})

    update = encode_update(model, {"x": weights + delta}, "int8", has_slice_scales=True).data

    assert len(update) < 1.01 * weights.size
    assert measure_largest_error(decode_update(model, update), delta, factors) < 0.02


@pytest.mark.parametrize(
    "inactive_count",
    [
        255,
        pytest.param(
            256, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.24")
        ),
    ],
)
@pytest.mark.parametrize("round_delta", [round_update, round_version])
def test_small_columns_keep_their_signal_among_inactive_ones(round_delta, inactive_count):
    padding = (0, 0), (0, inactive_count)
    weights, delta, factors = (np.pad(x, padding) for x in create_case("columns"))

    errors = round_delta(weights, delta, 0.5) - delta

    is_small = (factors > 0) & (factors < 1)
    assert np.linalg.norm(errors[is_small]) < 0.7 * np.linalg.norm(delta[is_small])


def test_patch_skips_slices_that_only_weight_decay_changes():
    weights, delta, factors = create_case("columns", 1e-7)
    delta[factors < 1] *= 1e-3

    assert not round_version(weights, delta, 2)[factors < 1].any()


def test_search_reads_a_small_part_of_an_ordinary_matrix():
    weights, read_counts = np.random.default_rng(4).standard_normal((2048, 1024), np.float32), []
    weights[0] = 0  # An embedding's padding.

    def read_values(indices):
        read_counts.append(indices.size)
        return weights.take(indices)

    assert find_slice_scales(weights.shape, read_values, read_values) is None
    assert sum(read_counts) < weights.size / 16


def test_exponents_of_columns_take_the_bytes_of_about_one_row():
    row = np.random.default_rng(0).integers(9, 11, 1024, np.uint8) * np.uint8([1, 0] * 512)

    assert len(compress_pattern(np.tile(row, 256).tobytes())) < row.size


def test_update_without_permission_has_no_scaled_chunk():
    weights, delta, _ = create_case("columns")
    model = serialize_tensors({"x": weights})

    stream = encode_quantized(model, {"x": weights + delta}, 4, has_slice_scales=False)

    assert list_special_tensors(stream, parse_layout(model)) == (set(), set())


@pytest.mark.parametrize("bits", [0.03, 0.25, 4])
def test_many_tiny_tensors_with_small_slices_fit_the_cap(bits):
    generator = np.random.default_rng(2)
    weights = {f"{x:03}": np.float32(10 ** generator.uniform(-9, 0, 12)) for x in range(200)}

    encode_quantized(serialize_tensors(weights), {x: 2 * y for x, y in weights.items()}, bits)


@pytest.mark.parametrize("encoding", ["int8", "quantized"])
def test_clipping_scales_small_slices_like_the_others(encoding):
    weights, delta, _ = create_case("columns")
    model, trained = serialize_tensors({"x": weights}), {"x": weights + delta}
    if encoding == "int8":
        update = encode_update(model, trained, encoding, has_slice_scales=True).data
        decoded = decode_update(model, update)
        clip_update(update, parse_layout(model), 1.0)
    else:
        decoded = decode_update(model, stream := encode_quantized(model, trained, 4))
        update = b"".join(iterate_clipped_parts(stream, parse_layout(model), 1.0))

    clipped = decode_update(model, update)

    assert np.linalg.norm(clipped) <= 1
    np.testing.assert_allclose(clipped, decoded / np.linalg.norm(decoded), rtol=0.02)


@pytest.mark.parametrize(
    ("exponents", "message"),
    [([0, 0, 49], "exponent over 48"), ([0, 1], "has 2 bytes"), ([0] * 4, "expands")],
)
def test_scaled_chunk_with_invalid_exponents_is_rejected(exponents, message):
    layout = parse_layout(serialize_tensors({"x": np.zeros(3, np.float32)}))
    frame = compress_pattern(bytes(exponents))
    stream = STREAM_HEADER.pack(MAGIC, 1.0) + CHUNK_HEADER.pack(3, SCALED_KIND)
    stream += ROUNDED_HEADER.pack(1, 0, 1.0) + EXACT_HEADER.pack(len(frame)) + frame

    with pytest.raises(LomaraError, match=message):
        list(read_chunks(stream + encode_levels(np.ones(3)), layout))

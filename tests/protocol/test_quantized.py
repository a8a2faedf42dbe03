"""The codec of `quantized` updates: lossless levels, unbiased rounding, sizes, malformed input."""

import contextlib
import math
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import ml_dtypes
import numpy as np
import pytest
import zstandard
from support.quantized import decode_stream

from lomara.protocol.errors import LomaraError
from lomara.protocol.quantization import (
    choose_default_rate,
    compute_noise_factor,
    count_effective_updates,
    create_quantization,
)
from lomara.protocol.tensors import parse_layout, serialize_tensors
from lomara.protocol.tensors.levels import (
    CHUNK_SIZE,
    LEVELS_HEADER,
    MAX_LEVEL,
    encode_levels,
    read_levels,
)
from lomara.protocol.tensors.quantized import (
    CHUNK_HEADER,
    EXACT_HEADER,
    MAGIC,
    ROUNDED_HEADER,
    STREAM_HEADER,
    read_chunks,
    read_declared_norm,
)
from lomara.protocol.tensors.quantizer import create_update_quantizer, measure_quantized_size

DISTRIBUTIONS = {
    "normal": lambda generator, size: generator.standard_normal(size),
    "even": lambda generator, size: generator.choice([-1.0, 1.0], size),
    "constant": lambda _, size: np.full(size, 0.3),
    "heavy_tailed": lambda generator, size: generator.standard_t(1.5, size),
    "clustered": lambda generator, size: generator.standard_normal(size) * (np.arange(size) < 9000),
    "one_outlier": lambda generator, size: np.append(generator.standard_normal(size - 1), 1e7),
    "tiny": lambda generator, size: generator.standard_normal(size) * 1e-15,
    "huge": lambda generator, size: generator.standard_normal(size) * 1e20,
}
MIXED_MODEL = {
    "bias": np.zeros(7, np.float64),
    "complex": np.zeros((3, 4), np.complex64),
    "count": np.array(5),
    "empty": np.zeros((0, 3), np.float32),
    "half": np.ones((20, 30), np.float16),
    "brain": np.ones(3000, ml_dtypes.bfloat16),
    "mask": np.zeros(9, bool),
    "norm.running_var": np.ones(16, np.float32),
    "norm.weight": np.ones(16, np.float32),
    "weight": np.zeros((50, 100), np.float32),
}


def create_quantizer(delta, **options):
    model = serialize_tensors({"weight": np.zeros(delta.shape, np.float32)})
    return create_update_quantizer(model, {"weight": delta}, **options), parse_layout(model)


def decode_flat(stream, layout):
    chunks = list(read_chunks(stream, layout))
    arrays = [np.zeros(chunk.length) for chunk in chunks]
    for chunk, array in zip(chunks, arrays, strict=True):
        chunk.add_to(array, 1.0)
    return np.concatenate(arrays)


def train_mixed_model(generator):
    trained = {
        name: (tensor + generator.standard_normal(tensor.shape)).astype(tensor.dtype)
        for name, tensor in MIXED_MODEL.items()
    }
    trained["weight"] = np.asfortranarray(trained["weight"])
    return trained | {"count": np.array(2**32), "complex": trained["complex"] * np.complex64(1j)}


def encode_mixed_model(trained, bits, generator):
    quantizer = create_update_quantizer(
        serialize_tensors(MIXED_MODEL), trained, {"norm.running_var"}
    )
    return quantizer.encode(bits, generator=generator)


@pytest.mark.parametrize("size", [0, 1, 7, 5000, CHUNK_SIZE])
@pytest.mark.parametrize("deviation", [0, 0.13, 0.2, 0.4, 0.8, 2, 30, 500, 50_000])
def test_levels_are_lossless_and_near_their_entropy(size, deviation):
    levels = np.rint(np.random.default_rng(size).normal(0, deviation, size))
    levels = levels.clip(-MAX_LEVEL, MAX_LEVEL)

    data = encode_levels(levels)
    decoded, end = read_levels(b"ab" + data + b"cd", 2, size)

    np.testing.assert_array_equal(decoded.to_array(), levels)
    assert end == 2 + len(data)
    if size == CHUNK_SIZE and deviation < 1000:
        counts = np.unique(levels, return_counts=True)[1]
        assert len(data) <= 100 + 1.25 * -(counts * np.log2(counts / size)).sum() / 8


@pytest.mark.parametrize("level", [1, -2, 2, -8, 8, -128, 128, -MAX_LEVEL])
@pytest.mark.parametrize("size", [3, 999, CHUNK_SIZE])
def test_constant_levels_stay_within_the_expansion_limit(size, level):
    decoded, _ = read_levels(encode_levels(np.full(size, level)), 0, size)

    np.testing.assert_array_equal(decoded.to_array(), np.full(size, level))


@pytest.mark.parametrize("magnitude", [1, 7, 15, 63, 127])
@pytest.mark.parametrize("rare_levels", [[-2, 2], [-8, 8, -128, 127], [-128, 128, -MAX_LEVEL]])
def test_rare_large_levels_follow_the_documented_format(magnitude, rare_levels):
    levels = np.random.default_rng(0).integers(-magnitude, magnitude + 1, 1001)
    levels[-len(rare_levels) :] = rare_levels
    data = encode_levels(levels)
    chunk = CHUNK_HEADER.pack(levels.size, 0) + ROUNDED_HEADER.pack(1, 0, 1.0) + data

    deltas = decode_stream(STREAM_HEADER.pack(MAGIC, 1.0) + chunk, {"x": levels.astype("f4")})

    np.testing.assert_array_equal(deltas["x"], levels)
    np.testing.assert_array_equal(read_levels(data, 0, levels.size)[0].to_array(), levels)


def test_threads_encode_and_decode_at_the_same_time():
    def count_errors(seed):
        levels = np.random.default_rng(seed).integers(-3, 4, CHUNK_SIZE)
        results = (read_levels(encode_levels(levels), 0, CHUNK_SIZE)[0] for _ in range(20))
        return sum(np.count_nonzero(result.to_array() != levels) for result in results)

    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(count_errors, range(4))) == [0] * 4


@pytest.mark.parametrize("level", [MAX_LEVEL + 1, math.nan])
def test_level_out_of_range_is_refused(level):
    with pytest.raises(ValueError, match="within 32767"):
        encode_levels(np.array([level]))


@pytest.mark.parametrize("bits", [0.1, 2])
@pytest.mark.parametrize("name", ["normal", "even", "heavy_tailed"])
def test_rounding_is_unbiased(name, bits):
    generator, repetition_count = np.random.default_rng(0), 100
    delta = DISTRIBUTIONS[name](generator, 20_000).astype(np.float32)
    quantizer, layout = create_quantizer(delta)

    streams = [quantizer.encode(bits, generator=generator) for _ in range(repetition_count)]
    errors = np.array([decode_flat(stream, layout) - delta for stream in streams])

    # The mean of independent errors has 1 / repetition_count of their variance, and no direction.
    assert np.mean(errors.mean(axis=0) ** 2) < 3 * np.mean(errors**2) / repetition_count
    assert abs(errors.mean(axis=0) @ delta) < 0.02 * (delta @ delta)


@pytest.mark.parametrize("bits", [0.03, 0.25, 1, 4, 16])
@pytest.mark.parametrize("name", DISTRIBUTIONS)
def test_stream_fits_its_cap_and_its_noise_factor(name, bits):
    generator = np.random.default_rng(1)
    delta = DISTRIBUTIONS[name](generator, 300_000).astype(np.float32).reshape(-1, 100)
    quantizer, layout = create_quantizer(delta)
    quantization = create_quantization(measure_quantized_size(layout, ()), bits)

    stream = quantizer.encode(bits, quantization.max_bytes, generator)

    decoded, norm = decode_flat(stream, layout), np.linalg.norm(delta.astype(float))
    assert len(stream) <= quantization.max_bytes
    assert read_declared_norm(stream) == pytest.approx(norm, rel=1e-4)
    assert np.linalg.norm(decoded) <= compute_noise_factor(bits) * norm
    assert not decoded[delta.ravel() == 0].any()
    if name == "normal" and bits < 16:
        assert len(stream) == pytest.approx(quantization.expected_bytes, rel=0.125)


@pytest.mark.parametrize("seed", range(5))
def test_delta_of_a_few_rows_uses_its_rate(seed):
    generator = np.random.default_rng(seed)
    delta = generator.standard_normal((8000, 128), np.float32)
    delta[generator.random(len(delta)) > 0.05] = 0

    stream = create_quantizer(delta)[0].encode(0.25, generator=generator)

    assert 8 * len(stream) / delta.size == pytest.approx(0.25, rel=0.14)


@pytest.mark.parametrize("bits", [0.25, 1, 3, 6, 16])
def test_documented_format_decodes_every_dtype(bits):
    generator = np.random.default_rng(2)
    trained = train_mixed_model(generator)

    stream = encode_mixed_model(trained, bits, generator)

    deltas = decode_stream(stream, MIXED_MODEL)

    flat = np.concatenate([deltas[name].reshape(-1).view(float) for name in deltas])
    decoded = decode_flat(stream, parse_layout(serialize_tensors(MIXED_MODEL)))
    np.testing.assert_allclose(decoded, flat, rtol=1e-6)
    for name, tensor in MIXED_MODEL.items():
        expected = trained[name].astype(deltas[name].dtype) - tensor.astype(deltas[name].dtype)
        if name in ("count", "mask", "norm.running_var"):
            np.testing.assert_allclose(deltas[name], expected, rtol=0, atol=1e-7)
        elif bits == 16:
            np.testing.assert_allclose(deltas[name], expected, rtol=0, atol=4e-3)


def test_small_tensor_is_rounded_more_finely_than_a_large_one():
    generator = np.random.default_rng(5)
    delta = {"large": generator.standard_normal(200_000), "small": generator.standard_normal(3000)}
    model = {name: np.zeros(values.size, np.float32) for name, values in delta.items()}

    stream = create_update_quantizer(serialize_tensors(model), delta).encode(0.25)

    errors = {x: np.var(values - delta[x]) for x, values in decode_stream(stream, model).items()}
    assert errors["small"] < errors["large"] / 2.5


def test_subnormal_delta_fits_the_least_rate():
    quantizer, layout = create_quantizer(np.full(9000, 1e-39, np.float32))
    max_bytes = create_quantization(measure_quantized_size(layout, ()), 0.01).max_bytes

    assert len(quantizer.encode(0.01, max_bytes, np.random.default_rng(0))) <= max_bytes


def test_unchanged_model_takes_only_headers():
    quantizer, layout = create_quantizer(np.zeros(3 * CHUNK_SIZE, np.float32))

    stream = quantizer.encode(1.0)

    assert len(stream) < 100
    assert not decode_flat(stream, layout).any()


def test_stride_samples_every_column():
    delta = np.random.default_rng(3).choice([-1.0, 1.0], (500, 120)).astype(np.float32)
    quantizer, layout = create_quantizer(delta)

    decoded = decode_flat(quantizer.encode(0.25), layout).reshape(delta.shape)

    assert np.count_nonzero(decoded) < delta.size / 3
    assert decoded.any(axis=0).all()


@pytest.mark.parametrize("value", [math.nan, math.inf, 1e38])
def test_unusable_delta_names_its_tensor(value):
    trained = MIXED_MODEL | {"norm.weight": np.full(16, value, np.float32)}

    with pytest.raises(LomaraError, match=r"'norm\.weight' has NaN, infinity"):
        create_update_quantizer(serialize_tensors(MIXED_MODEL), trained)


@pytest.mark.parametrize("bits", [0.25, 2, 12])
def test_damaged_stream_is_rejected_or_decodes_within_the_model(bits):
    generator = np.random.default_rng(4)
    stream = encode_mixed_model(train_mixed_model(generator), bits, generator)
    layout = parse_layout(serialize_tensors(MIXED_MODEL))
    offsets = [chunk.offset for chunk in read_chunks(stream, layout)]
    size = decode_flat(stream, layout).size

    for end in generator.integers(len(stream), size=100):
        with pytest.raises(LomaraError, match="malformed"):
            decode_flat(stream[:end], layout)
    with pytest.raises(LomaraError, match="after its last chunk"):
        decode_flat(stream + b"\0", layout)
    for index in range(1500):
        damaged = bytearray(stream)
        position = generator.choice(offsets) + generator.integers(30 if index % 2 else 3000)
        damaged[position % len(stream)] = generator.choice([0, 255, generator.integers(256)])
        with contextlib.suppress(LomaraError), np.errstate(all="ignore"):
            assert decode_flat(damaged, layout).size == size


def compress_frame(data, **options):
    return zstandard.ZstdCompressor(**options).compress(data)[4:]


def create_understated_frame():
    """Return a frame of 50 MiB that declares the size of one chunk."""
    frame = compress_frame(bytes(50 << 20))
    assert frame[2:6] == (50 << 20).to_bytes(4, "little")
    return frame[:2] + (4 * CHUNK_SIZE).to_bytes(4, "little") + frame[6:]


def create_rounded_chunk(length, body=b"", code_count=0, digit_bits=0):
    header = CHUNK_HEADER.pack(length, 0) + ROUNDED_HEADER.pack(1, 0, 1.0)
    return header + LEVELS_HEADER.pack(digit_bits, 1, code_count, len(body)) + body


def create_exact_chunk(body):
    return CHUNK_HEADER.pack(CHUNK_SIZE, 5) + EXACT_HEADER.pack(len(body)) + body


@pytest.mark.parametrize(
    ("create_chunks", "message"),
    [
        (lambda: create_exact_chunk(compress_frame(bytes(50 << 20))), "expands"),
        (lambda: create_rounded_chunk(CHUNK_SIZE, compress_frame(bytes(9999)), 9999), "exp"),
        (lambda: create_rounded_chunk(CHUNK_SIZE, b"\x03\0", 2**32 - 1), "out of range"),
        (lambda: create_rounded_chunk(10, compress_frame(b"\xff"), 1), "has index"),
        (lambda: create_exact_chunk(create_understated_frame()), "wrong size"),
        (lambda: create_exact_chunk(create_understated_frame()[:-1]), "wrong size"),
        (lambda: create_exact_chunk(compress_frame(bytes(9), write_content_size=False)), "lacks"),
        (lambda: create_rounded_chunk(10, compress_frame(b"") + b"x"), "is empty"),
        (lambda: create_rounded_chunk(10, compress_frame(b"\0") + b"x", 1), "wrong size"),
        (lambda: create_rounded_chunk(10, compress_frame(b"\0") * 2, 1), "wrong size"),
        (lambda: create_rounded_chunk(2, compress_frame(b"\x88\x09"), 0, 4), "exactly 2 extra"),
        (lambda: create_rounded_chunk(2, compress_frame(b"\x11\0"), 1, 4), "out of range"),
        (lambda: create_rounded_chunk(1) * CHUNK_SIZE, "over 1 chunks"),
        (lambda: create_rounded_chunk(CHUNK_SIZE + 1), "expected 1 to"),
    ],
)
def test_over_expanding_stream_is_rejected_in_bounded_memory(create_chunks, message):
    layout = parse_layout(serialize_tensors({"weight": np.zeros(CHUNK_SIZE, np.float32)}))
    stream = STREAM_HEADER.pack(MAGIC, 1.0) + create_chunks()

    tracemalloc.start()
    try:
        with pytest.raises(LomaraError, match=message):
            list(read_chunks(stream, layout))
        assert tracemalloc.get_traced_memory()[1] < 4 << 20
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(
    ("update_count", "expected_rate"), [(1, 4), (8, 2), (12, 1), (47, 0.5), (48, 0.25), (999, 0.25)]
)
def test_default_rate_follows_the_round_size(update_count, expected_rate):
    assert choose_default_rate(count_effective_updates([7.0] * update_count)) == expected_rate


def test_round_with_a_dominant_update_counts_as_small():
    assert count_effective_updates([1e6] + [1.0] * 99) == pytest.approx(8, rel=0.01)


@pytest.mark.parametrize("length", [1, 3, 10])
def test_tensor_of_a_few_values_gets_the_precision_of_a_high_rate(length):
    generator = np.random.default_rng(length)
    model = {"bias": np.zeros(length, np.float32), "weight": np.zeros(20_000, np.float32)}
    for _ in range(10):
        trained = {name: generator.standard_normal(x.size, np.float32) for name, x in model.items()}
        quantizer = create_update_quantizer(serialize_tensors(model), trained)

        delta = decode_stream(quantizer.encode(16, generator=generator), model)["bias"]

        assert np.abs(delta - trained["bias"]).max() < 2**-12 * np.abs(trained["bias"]).max()

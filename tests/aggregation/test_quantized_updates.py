"""Validating, adding, clipping and forwarding `quantized` updates."""

import math

import numpy as np
import pytest
from support.quantized import decode_stream

from lomara.aggregation import (
    Term,
    accumulate_checked_term,
    accumulate_terms,
    get_sum_layout,
)
from lomara.aggregation.forwarding import (
    encode_sum,
    get_forwarded_size,
    split_forwarded_updates,
    write_forwarded_update,
)
from lomara.aggregation.quantized import InvalidStreamsError, StreamCheck
from lomara.aggregation.sum_validation import decode_sum
from lomara.aggregation.validation import NormLimitError, validate_quantized_update
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import Update
from lomara.protocol.quantization import create_quantization
from lomara.protocol.tensors import compute_digest, parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.clipping import iterate_clipped_parts
from lomara.protocol.tensors.compression import compress_sections
from lomara.protocol.tensors.levels import CHUNK_SIZE, LEVELS_HEADER
from lomara.protocol.tensors.quantized import (
    CHUNK_HEADER,
    MAGIC,
    ROUNDED_HEADER,
    STREAM_HEADER,
    list_special_tensors,
)
from lomara.protocol.tensors.quantizer import (
    create_update_quantizer,
    encode_exact_chunk,
    encode_rounded_chunk,
    measure_quantized_size,
)
from lomara.protocol.tensors.rate_allocation import ChunkPlan

TENSORS = {
    "count": np.zeros(2, np.int64),
    "first/head": np.zeros(30, np.float32),
    "norm.running_mean": np.zeros(8, np.float32),
    "second/head": np.zeros(30, np.float32),
    "weight": np.zeros((100, 200), np.float32),
    "wide": np.zeros(5),
}
MODEL = serialize_tensors(TENSORS)
LAYOUT = parse_layout(MODEL)
STATISTICS = {"norm.running_mean"}
SIZE = measure_quantized_size(LAYOUT, STATISTICS)
QUANTIZATION = create_quantization(SIZE, 0.25)


def create_stream(seed, scale=1.0, **tensors):
    generator = np.random.default_rng(seed)
    trained = {name: scale * generator.standard_normal(x.shape) for name, x in TENSORS.items()}
    trained |= {"count": np.array([seed, 3])} | tensors
    return create_update_quantizer(MODEL, trained, STATISTICS).encode(0.25, generator=generator)


def add_terms(terms):
    total = bytearray(b"\xff" * get_sum_layout(LAYOUT).size)
    accumulate_terms(total, LAYOUT, terms)
    return total


def compute_decoded_norm(stream):
    deltas = decode_stream(stream, TENSORS)
    return math.hypot(*(np.linalg.norm(x) for name, x in deltas.items() if name != "count"))


def test_sum_has_each_update_and_head_with_its_own_factor():
    streams = [create_stream(seed) for seed in range(20)]
    terms = [Term(x, index + 1, (), {"first": index % 2}) for index, x in enumerate(streams)]

    total = view_tensors(add_terms(terms))

    deltas = [decode_stream(stream, TENSORS) for stream in streams]
    for name, actual in total.items():
        factors = np.arange(20) % 2 if name == "first/head" else np.arange(20) + 1
        expected = np.tensordot(factors, [delta[name] for delta in deltas], 1)
        np.testing.assert_allclose(actual, expected, rtol=1e-5, atol=1e-3)


@pytest.mark.parametrize("offset", [0, 1])
def test_streams_with_different_chunks_are_added_to_memory_of_any_alignment(offset):
    tensors = {"a": np.zeros(3000, np.float32), "b": np.zeros(3000, np.float32)}
    layout, generator = parse_layout(serialize_tensors(tensors)), np.random.default_rng(0)
    streams = []
    for lengths, stride in [((3000, 3000), 1), ((5000, 1000), 3), ((5999, 1), 255)]:
        values = [generator.standard_normal(length, np.float32) for length in lengths]
        chunks = [encode_rounded_chunk(x, ChunkPlan(stride, 0.5), generator)[0] for x in values]
        streams.append(STREAM_HEADER.pack(MAGIC, 1.0) + b"".join(chunks))
    # The last chunk has packed digits, but no sample.
    last_chunk = CHUNK_HEADER.pack(1, 0) + ROUNDED_HEADER.pack(9, 5, 1.0)
    last_chunk += LEVELS_HEADER.pack(4, 1, 0, 0)
    streams.append(STREAM_HEADER.pack(MAGIC, 1.0) + chunks[0] + last_chunk)
    total = memoryview(bytearray(get_sum_layout(layout).size + offset))[offset:]

    accumulate_terms(total, layout, [Term(stream, 0.3) for stream in streams])

    for name, actual in view_tensors(total).items():
        expected = 0.3 * sum(decode_stream(stream, tensors)[name] for stream in streams)
        np.testing.assert_allclose(actual, expected, atol=1e-4)


@pytest.mark.parametrize("offset", [0, 1])
@pytest.mark.parametrize(
    ("digit_bits", "symbols"), [(2, bytes(100)), (0, bytes([240]))], ids=["packed", "skip"]
)
def test_zero_levels_with_a_huge_scale_add_nothing(digit_bits, symbols, offset):
    """Their norm is 0, but the product of their scale and the update's weight overflows."""
    layout = parse_layout(serialize_tensors({"a": np.zeros(400, np.float32)}))
    body = compress_sections([symbols], min_size=len(symbols))
    stream = STREAM_HEADER.pack(MAGIC, 1.0) + CHUNK_HEADER.pack(400, 0)
    stream += ROUNDED_HEADER.pack(1, 0, 3e38)
    stream += LEVELS_HEADER.pack(digit_bits, 1, 0 if digit_bits else 1, len(body)) + body
    term = Term(stream, 100.0, check=StreamCheck("a:1", QUANTIZATION, 100))
    total = memoryview(bytearray(get_sum_layout(layout).size + offset))[offset:]

    accumulate_terms(total, layout, [term])

    assert not view_tensors(total)["a"].any()


def test_one_pass_reports_every_invalid_stream():
    streams = {
        "a:1": create_stream(0)[:-1],
        "b:1": create_stream(1),
        "c:1": create_stream(2) + b"0",
    }
    terms = [Term(x, 1.0, check=StreamCheck(name, QUANTIZATION, 1)) for name, x in streams.items()]

    with pytest.raises(InvalidStreamsError) as failure:
        add_terms(terms)

    assert failure.value.errors.keys() == {"a:1", "c:1"}


def test_damaged_file_is_no_fault_of_its_box():
    stream, total = create_stream(0), bytearray(get_sum_layout(LAYOUT).size)
    term = Term(stream[:-1], 1.0, check=StreamCheck("a:1", QUANTIZATION, 1))

    with pytest.raises(LomaraError, match="has digest"):
        list(accumulate_checked_term(total, LAYOUT, term, compute_digest(stream), add=False))


def test_limit_applies_to_the_norm_before_rounding():
    stream = create_stream(0)
    norm = validate_quantized_update(stream, LAYOUT, QUANTIZATION, 1, max_norm=145).norm

    assert norm == pytest.approx(20_073**0.5, rel=0.02)
    assert compute_decoded_norm(stream) > 2 * norm
    with pytest.raises(NormLimitError, match="largest tensor is 'weight'"):
        validate_quantized_update(stream, LAYOUT, QUANTIZATION, 1, max_norm=135)


def test_integer_delta_is_bounded():
    stream = create_stream(0, count=np.array([0, -(2**32) - 1]))

    with pytest.raises(LomaraError, match="integer tensor 'count' by 4294967297"):
        validate_quantized_update(stream, LAYOUT, QUANTIZATION, 1)


@pytest.mark.parametrize(
    ("values", "message"),
    [(np.full(4, np.nan), "'weight' of the update has NaN"), (np.zeros(CHUNK_SIZE), "expand to")],
)
def test_exact_chunk_is_checked(values, message):
    layout = parse_layout(serialize_tensors({"weight": np.zeros(values.size, np.float32)}))
    stream = STREAM_HEADER.pack(MAGIC, 1.0) + encode_exact_chunk(values, "F32")

    with pytest.raises(LomaraError, match=message):
        validate_quantized_update(stream, layout, QUANTIZATION, 1)


@pytest.mark.parametrize("clip_norm", [1e-42, 1e-3, 200.0, 1e6])
@pytest.mark.parametrize("scale", [0.0, 1.0, 1e15])
def test_clipped_update_decodes_within_clip_norm(scale, clip_norm):
    stream, private = create_stream(1, scale), create_quantization(SIZE, 0.25, is_clipped=True)

    clipped = b"".join(iterate_clipped_parts(stream, LAYOUT, clip_norm))

    expected_norm = min(compute_decoded_norm(stream), clip_norm)
    assert compute_decoded_norm(clipped) <= clip_norm
    assert compute_decoded_norm(clipped) == pytest.approx(expected_norm, rel=1e-3, abs=1e-42)
    assert not decode_stream(clipped, TENSORS)["count"].any()
    validate_quantized_update(clipped, LAYOUT, private, 1, max_norm=clip_norm)


def test_private_update_has_no_allowance_for_noise():
    private = create_quantization(SIZE, 0.25, is_clipped=True)

    with pytest.raises(LomaraError, match="more than 1 times the norm"):
        validate_quantized_update(create_stream(0), LAYOUT, private, 1, max_norm=200)


def test_forwarded_updates_are_unchanged():
    streams, offset = [create_stream(seed) for seed in range(3)], 0
    data = memoryview(bytearray(get_forwarded_size(list(map(len, streams)))))
    for stream in streams:
        offset = write_forwarded_update(data, offset, stream)

    assert split_forwarded_updates(data, 3) == streams
    for wrong_count in (2, 4):
        with pytest.raises(LomaraError, match="malformed"):
            split_forwarded_updates(data, wrong_count)


def test_rounded_sum_repeats_its_noise_and_is_bounded_by_its_members():
    streams = [create_stream(seed) for seed in range(3)]
    total, exact_names = add_terms([Term(x, 1.0) for x in streams]), {"count", *STATISTICS}
    assert list_special_tensors(streams[0], LAYOUT) == (exact_names, set())

    rounded = encode_sum(total, LAYOUT, exact_names, 8.0, 3000, ["a", "b"])

    assert len(rounded) <= 3000
    assert rounded == encode_sum(total, LAYOUT, exact_names, 8.0, 3000, ["b", "a"])
    updates, decoded = [Update("a:1", 1, 1.0, 3 * 142.0, {})], bytearray(len(total))
    decode_sum(decoded, rounded, LAYOUT, updates, 4.4)
    for name in exact_names:
        np.testing.assert_array_equal(view_tensors(decoded)[name], view_tensors(total)[name])
    with pytest.raises(LomaraError, match=r"norm .* exceeds"):
        decode_sum(decoded, rounded, LAYOUT, updates, 1.0)

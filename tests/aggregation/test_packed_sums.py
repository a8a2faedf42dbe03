"""A packed sum adds what the dense sum of its updates adds."""

import numpy as np
import pytest
from support.quantized import decode_stream

from lomara.aggregation import Term, accumulate_terms, get_sum_layout
from lomara.aggregation.packed_sums import is_packing_cheaper, pack_sum, read_sum_layout
from lomara.aggregation.quantized import (
    InvalidStreamsError,
    StreamCheck,
    WeightedStream,
    check_streams,
)
from lomara.protocol.quantization import create_quantization
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.quantizer import create_update_quantizer, measure_quantized_size

MEMBERS = (Member("first", ("head",)), Member("second", ("head",)))
# The model's tensors are in another order than those of its sum, which has no float16.
TENSORS = {
    "a": np.zeros(700, np.float16),
    "count": np.zeros(2, np.int64),
    "first/head": np.zeros(30, np.float32),
    "second/head": np.zeros(30, np.float32),
    "weight": np.zeros((100, 200), np.float32),
}
MODEL = serialize_tensors(TENSORS)
LAYOUT = parse_layout(MODEL)


def create_stream(seed):
    generator = np.random.default_rng(seed)
    trained = {name: generator.standard_normal(x.shape) for name, x in TENSORS.items()}
    trained["count"] = np.array([seed, 3])
    return create_update_quantizer(MODEL, trained).encode(1.0, generator=generator)


def create_packed_sum(seeds):
    """Return the sum, and its expected tensors."""
    streams = [WeightedStream(create_stream(x), x + 1.0, {"first": x % 2.0}, None) for x in seeds]
    expected = dict.fromkeys(TENSORS, 0.0)
    for stream in streams:
        for name, delta in decode_stream(stream.data, TENSORS).items():
            factor = stream.head_factors["first"] if name == "first/head" else stream.factor
            expected[name] += factor * delta
    return pack_sum(LAYOUT, streams), expected


def add_terms(layout, terms, members):
    total = bytearray(b"\xff" * layout.size)
    accumulate_terms(total, layout, terms, members=members)
    return total


def test_packed_and_dense_sums_add_up_with_their_scales():
    first, first_tensors = create_packed_sum(range(3))
    second, second_tensors = create_packed_sum(range(3, 23))
    layout = read_sum_layout(first)
    dense = add_terms(layout, [Term(first, 1.0, MEMBERS)], MEMBERS)

    total = add_terms(layout, [Term(second, 0.5, MEMBERS), Term(dense, 3.0, MEMBERS)], MEMBERS)

    assert layout.header == get_sum_layout(LAYOUT).header == read_sum_layout(dense).header
    for name, actual in view_tensors(total).items():
        expected = 3 * first_tensors[name] + 0.5 * second_tensors[name]
        np.testing.assert_allclose(actual, expected, rtol=1e-5, atol=1e-3)


def test_packed_sum_from_before_a_split_gives_a_member_its_own_head():
    packed, tensors = create_packed_sum(range(4))
    own_tensors = {name: x for name, x in TENSORS.items() if "/" not in name}
    layout = get_sum_layout(
        parse_layout(serialize_tensors(own_tensors | {"head": TENSORS["first/head"]}))
    )

    total = add_terms(layout, [Term(packed, 0.5, MEMBERS)], MEMBERS[:1])

    for name, actual in view_tensors(total).items():
        expected = 0.5 * tensors["first/head" if name == "head" else name]
        np.testing.assert_allclose(actual, expected, rtol=1e-5, atol=1e-3)


def test_check_names_the_lease_of_an_invalid_stream():
    quantization = create_quantization(measure_quantized_size(LAYOUT, set()), 1.0)
    bodies = {"a:1": create_stream(0), "b:1": create_stream(1)[:-1]}
    streams = [
        WeightedStream(body, 1.0, {}, StreamCheck(lease_id, quantization, 1))
        for lease_id, body in bodies.items()
    ]

    check_streams(LAYOUT, streams[:1])
    with pytest.raises(InvalidStreamsError) as failure:
        check_streams(LAYOUT, streams)

    assert failure.value.errors.keys() == {"b:1"}


def test_only_a_large_model_with_few_update_bytes_is_packed():
    large_layout = parse_layout(serialize_tensors({"weight": np.zeros(10**6, np.float32)}))

    assert is_packing_cheaper(large_layout, 10**6)
    assert not is_packing_cheaper(large_layout, 3 * 10**6)
    assert not is_packing_cheaper(LAYOUT, 100)

"""Encoding on the box, and validation and accumulation on the aggregator."""

import itertools
from contextlib import nullcontext

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from lomara.aggregation import (
    Term,
    UpdateScanner,
    accumulate_checked_term,
    accumulate_terms,
    accumulate_terms_in_steps,
    get_sum_layout,
    validate_update,
)
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import (
    compute_digest,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.norms import BLOCK_SIZE

ENCODINGS = ["native", "bfloat16", "int8"]
ZEROS = {"bias": np.zeros(3, "f4"), "weight": np.zeros((2, 3), "f4"), "count": np.array(0)}
MODEL = serialize_tensors(ZEROS)
LAYOUT = parse_layout(MODEL)


def create_random_tensors(seed, length):
    generator = np.random.default_rng(seed)
    shapes = {"a": (7, 3), "large": (length,), "empty": (0, 2), "scalar": (), "z": (1025,)}
    return {name: generator.standard_normal(shape, np.float32) for name, shape in shapes.items()}


def compute_sum(layout, terms, **options):
    output = bytearray(b"\xff" * get_sum_layout(layout).size)
    accumulate_terms(output, layout, terms, **options)
    return output


@pytest.mark.parametrize(
    ("encoding", "tolerance"), [("native", 1e-5), ("bfloat16", 0.1), ("int8", 0.15)]
)
def test_sum_and_norm_match_numpy_across_block_boundaries(encoding, tolerance):
    base, *trained = (create_random_tensors(seed, 2 * BLOCK_SIZE + 77) for seed in range(4))
    model = serialize_tensors(base)
    layout = parse_layout(model)
    updates = [encode_update(model, tensors, encoding).data for tensors in trained]
    weights = [1.0, 2.5, 0.5]

    total = view_tensors(compute_sum(layout, list(map(Term, updates, weights))))
    validated = validate_update(updates[0], layout, encoding)

    for name, tensor in base.items():
        expected = sum(w * (t[name] - tensor) for w, t in zip(weights, trained, strict=True))
        np.testing.assert_allclose(total[name], expected, atol=tolerance, rtol=0)
    delta = np.concatenate([trained[0][name] - base[name] for name in base], axis=None)
    assert validated.norm == pytest.approx(np.linalg.norm(delta), rel=1e-3)
    assert validated.digest == compute_digest(updates[0])


def test_sum_is_identical_for_any_thread_count_and_batching():
    base, *trained = (create_random_tensors(seed, 9 * BLOCK_SIZE) for seed in range(4))
    model = serialize_tensors(base)
    layout = parse_layout(model)
    terms = [Term(encode_update(model, tensors).data, 0.3) for tensors in trained]

    incremental = compute_sum(layout, terms[:1])
    accumulate_terms(incremental, layout, terms[1:], add=True)

    assert compute_sum(layout, terms) == compute_sum(layout, terms, thread_count=3) == incremental


def test_sums_and_updates_of_another_writer_can_be_added():
    ones = {name: np.ones_like(tensor) for name, tensor in ZEROS.items()}
    text = (
        b'{"weight": {"dtype": "F32", "shape": [2, 3], "data_offsets": [0, 24]}, '
        b'"count": {"dtype": "I64", "shape": [], "data_offsets": [24, 32]}, '
        b'"bias": {"dtype": "F32", "shape": [3], "data_offsets": [32, 44]}}'
    )
    data = b"".join(ones[name].tobytes() for name in ("weight", "count", "bias"))
    unaligned = len(text).to_bytes(8, "little") + text + data
    partial_sum = compute_sum(LAYOUT, [Term(safetensors.numpy.save(ones), 4)])

    total = compute_sum(LAYOUT, [Term(partial_sum, 0.5), Term(unaligned, 3)])

    assert validate_update(unaligned, LAYOUT, "native") == (compute_digest(unaligned), 3.0)
    assert all((tensor == 5).all() for tensor in view_tensors(total).values())


def test_sum_of_no_terms_is_zero():
    assert not any(tensor.any() for tensor in view_tensors(compute_sum(LAYOUT, [])).values())


def test_sum_of_a_later_format_version_is_refused():
    later = compute_sum(LAYOUT, []).replace(b'"format_version":"1"', b'"format_version":"2"')
    with pytest.raises(LomaraError, match="format"):
        compute_sum(LAYOUT, [Term(later, 1)])


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("encoding", ENCODINGS)
def test_non_finite_update_is_refused_naming_the_tensor(encoding, value):
    update = encode_update(MODEL, ZEROS, encoding).data
    view_tensors(update)["__scales__" if encoding == "int8" else "weight"][1] = value

    with pytest.raises(LomaraError, match="'weight' of the update has NaN or infinity"):
        validate_update(update, LAYOUT, encoding)
    with pytest.raises(LomaraError, match="'bias' has NaN or infinity"):
        encode_update(MODEL, {**ZEROS, "bias": np.full(3, value, "f4")}, encoding)


@pytest.mark.parametrize(("value", "max_norm"), [(1.0, 1.5), (3e38, float("inf"))])
def test_update_above_the_norm_bound_is_refused(value, max_norm):
    update = serialize_tensors({**ZEROS, "bias": np.full(3, value, "f4")})
    with pytest.raises(LomaraError, match=r"exceeds max_update_norm.*'bias'"):
        validate_update(update, LAYOUT, "native", max_norm=max_norm)


def test_integer_counter_does_not_count_toward_the_norm():
    update = encode_update(MODEL, {**ZEROS, "count": np.array(10**9)}).data
    assert validate_update(update, LAYOUT, "native", max_norm=1).norm == 0


@pytest.mark.parametrize(
    ("tensors", "metadata", "expected"),
    [
        ({"bias": ZEROS["bias"], "count": ZEROS["count"]}, None, "lacks tensor 'weight'"),
        ({**ZEROS, "secret": np.zeros(1)}, None, "1 undeclared tensors"),
        (ZEROS, {"note": "secret"}, "has metadata"),
        (ZEROS, {"note": "secret" * 100}, "not a safetensors file"),
        ({**ZEROS, "weight": np.zeros((3, 2), "f4")}, None, r"'weight'.*shape \(3, 2\)"),
        ({**ZEROS, "bias": np.zeros(3, "i4")}, None, "'bias' of the update is I32"),
    ],
)
def test_update_with_another_layout_is_refused_without_echoing_it(tensors, metadata, expected):
    with pytest.raises(LomaraError, match=expected) as caught:
        validate_update(serialize_tensors(tensors, metadata), LAYOUT, "native")
    assert "secret" not in caught.value.message


@pytest.mark.parametrize(
    ("trained", "expected"),
    [
        ({**ZEROS, "samples": np.zeros(1)}, "no tensor 'samples'"),
        ({"bias": ZEROS["bias"]}, "lacks tensor 'count', 'weight'"),
        ({**ZEROS, "bias": np.zeros(1, "f4")}, r"'bias' has shape \(1,\)"),
        ({**ZEROS, "count": np.array(1.5)}, "'count' has dtype F64"),
        ({**ZEROS, "bias": np.array(["a", "b", "c"])}, "'bias' has unsupported dtype"),
    ],
)
def test_box_refuses_tensors_that_differ_from_the_model(trained, expected):
    with pytest.raises(LomaraError, match=expected):
        encode_update(MODEL, trained)


@pytest.mark.slow
@settings(max_examples=300, deadline=None, derandomize=True, database=None)
@given(st.sampled_from(ENCODINGS), st.integers(0, 10**6), st.binary(max_size=4))
def test_mutated_update_is_corrupt_and_never_makes_a_sum_infinite(encoding, position, replacement):
    trained = {name: np.ones_like(tensor) for name, tensor in ZEROS.items()}
    original = bytes(encode_update(MODEL, trained, encoding).data)
    start = position % len(original)
    update = original[:start] + replacement + original[start + 4 :]

    if update != original:
        with pytest.raises(LomaraError) as caught:
            validate_update(update, LAYOUT, encoding, expected_digest=compute_digest(original))
        assert caught.value.code == "corrupt"
    try:
        validate_update(update, LAYOUT, encoding)
    except LomaraError:
        return
    total = view_tensors(compute_sum(LAYOUT, [Term(update, 1e15)]))
    assert all(np.isfinite(tensor).all() for tensor in total.values())


@pytest.mark.parametrize("encoding", ["bfloat16", "int8"])
def test_error_feedback_keeps_the_total_error_to_that_of_one_update(encoding):
    delta = np.array([1.0, 1e-3, 0.3333], np.float32)
    residual, terms = None, []
    for _ in range(500):
        update, residual = encode_update(MODEL, {**ZEROS, "bias": delta}, encoding, residual)
        terms.append(Term(update, 1))

    total = view_tensors(compute_sum(LAYOUT, terms))["bias"]

    np.testing.assert_allclose(total, 500 * delta, atol=1 / 127)


@pytest.mark.parametrize("delta", [2**32 + 1, -(2**32) - 1, -(2**63)])
def test_integer_delta_is_bounded(delta):
    largest = encode_update(MODEL, {**ZEROS, "count": np.array(2**32)}, "native").data
    assert validate_update(largest, LAYOUT, "native", max_norm=1).norm == 0

    update = encode_update(MODEL, {**ZEROS, "count": np.array(delta)}, "native").data
    with pytest.raises(LomaraError, match=f"integer tensor 'count' by {abs(delta)}"):
        validate_update(update, LAYOUT, "native")


@pytest.mark.parametrize("dtype", ["i2", "i4", "u8"])
@pytest.mark.parametrize(("change", "is_accepted"), [(1000, True), (1001, False)])
def test_integer_delta_is_bounded_by_its_ticket(dtype, change, is_accepted):
    model = serialize_tensors({"table": np.zeros(3, dtype)})
    layout, update = (
        parse_layout(model),
        encode_update(model, {"table": np.full(3, change, dtype)}).data,
    )
    scanner = UpdateScanner(layout, "native")
    scanner.consume(memoryview(update))

    norm = scanner.compute_accepted_norm(compute_digest(update), 1.0, 1000)

    assert (norm is not None) == is_accepted
    with nullcontext() if is_accepted else pytest.raises(LomaraError, match="raise max_norm_ratio"):
        validate_update(update, layout, "native", max_integer_change=1000)


MIXED = {
    "double": np.ones(3, "f8"),
    "counts": np.ones(2, "i8"),
    "complex": np.ones(1, "c8"),
    "single": np.ones(5, "f4"),
    "half": np.ones(3, "f2"),
    "flags": np.ones(1, "u1"),
}
MIXED_MODEL = serialize_tensors({name: np.zeros_like(tensor) for name, tensor in MIXED.items()})


def scan_update(update, layout, encoding, part_sizes, *, digest=None, max_norm=1e15):
    scanner, remaining = UpdateScanner(layout, encoding), memoryview(update)
    for size in itertools.cycle(part_sizes):
        scanner.consume(remaining[:size])
        if not (remaining := remaining[size:]):
            return scanner.compute_accepted_norm(digest or compute_digest(update), max_norm)


@pytest.mark.slow
@settings(max_examples=1000, deadline=None, derandomize=True, database=None)
@given(
    st.sampled_from(ENCODINGS),
    st.integers(1, 90) | st.integers(1, 500),
    st.binary(max_size=4) | st.sampled_from([b"\xff" * 4, b"\x7f" * 4, b"\0\0\x80\x7f"]),
    st.lists(st.integers(1, 40), min_size=1),
)
def test_scanner_accepts_only_what_validation_accepts(encoding, distance, replacement, part_sizes):
    layout, update = parse_layout(MIXED_MODEL), encode_update(MIXED_MODEL, MIXED, encoding).data
    start = max(0, len(update) - distance)
    mutated = bytes(update[:start]) + replacement + bytes(update[start + len(replacement) :])

    norm = scan_update(mutated, layout, encoding, part_sizes, max_norm=100)

    try:
        expected_norm = validate_update(mutated, layout, encoding, max_norm=100).norm
    except LomaraError:
        assert norm is None
        return
    if encoding != "int8" and start >= len(parse_layout(update).header):
        assert norm is not None
    assert norm is None or norm == pytest.approx(expected_norm, rel=1e-6)


def test_scanner_covers_every_block_and_checks_the_digest_and_the_size():
    base, trained = (create_random_tensors(seed, 2 * BLOCK_SIZE + 77) for seed in range(2))
    model = serialize_tensors(base)
    layout, update = parse_layout(model), encode_update(model, trained).data
    part_sizes = [70_001, 1_500_003]

    norm = scan_update(update, layout, "native", part_sizes)

    assert norm == pytest.approx(validate_update(update, layout, "native").norm, rel=1e-5)
    assert scan_update(update, layout, "native", part_sizes, digest="0" * 32) is None
    assert scan_update(update[:-4], layout, "native", part_sizes) is None
    assert scan_update(bytes(update) + bytes(8), layout, "native", part_sizes) is None


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("output_offset", [0, 1], ids=["aligned", "unaligned"])
def test_sum_in_steps_matches_the_sum_in_one_call(encoding, output_offset):
    base, *trained = (create_random_tensors(seed, BLOCK_SIZE + 77) for seed in range(4))
    model = serialize_tensors(base)
    layout = parse_layout(model)
    updates = [bytes(encode_update(model, tensors, encoding).data) for tensors in trained]
    terms = list(map(Term, updates, [0.3, 2.7, 1.0]))
    output = memoryview(bytearray(output_offset + get_sum_layout(layout).size))[output_offset:]

    list(accumulate_terms_in_steps(output, layout, terms))

    actual = view_tensors(bytes(output))
    for name, expected in view_tensors(compute_sum(layout, terms)).items():
        np.testing.assert_allclose(actual[name], expected, rtol=0, atol=4e-6)


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_checked_term_is_refused_after_damage_to_any_byte(encoding):
    layout, update = parse_layout(MIXED_MODEL), encode_update(MIXED_MODEL, MIXED, encoding).data
    total = bytearray(get_sum_layout(layout).size)

    def accumulate_data(data):
        term = Term(data, 2)
        list(accumulate_checked_term(total, layout, term, compute_digest(update), add=False))

    accumulate_data(update)
    assert total == compute_sum(layout, [Term(update, 2)])
    for index in range(len(update)):
        damaged = bytearray(update)
        damaged[index] ^= 1
        with pytest.raises(LomaraError), np.errstate(all="ignore"):
            accumulate_data(damaged)


@pytest.mark.parametrize("scale", [3e38, -3e38])
@pytest.mark.parametrize("weight", [100.0, 1e15])
def test_zeros_with_a_huge_scale_add_nothing(scale, weight):
    """Their norm is 0, but the product of `scale` and `weight` overflows."""
    tensors = view_tensors(encode_update(MODEL, ZEROS, "int8").data)
    update = serialize_tensors(tensors | {"__scales__": np.full(2, scale, np.float32)})
    assert validate_update(update, LAYOUT, "int8").norm == 0

    total = view_tensors(compute_sum(LAYOUT, [Term(update, weight)] * 2))

    assert not any(values.any() for values in total.values())

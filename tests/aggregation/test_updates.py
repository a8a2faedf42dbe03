"""Encoding on the box, and validation and accumulation on the aggregator."""

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from lomara.aggregation import Term, accumulate_terms, get_sum_layout, validate_update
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

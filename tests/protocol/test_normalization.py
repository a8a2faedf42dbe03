"""A model whose tensors have no telling names declares its normalization statistics."""

import json

import numpy as np
import pytest

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import OptimizerSpec, TaskSpec
from lomara.protocol.tensors import describe_model, serialize_tensors

KERNEL, COUNTER = np.ones((4, 4), np.float32), np.array(0)
ZEROS, ONES = np.zeros(4, np.float32), np.ones(4, np.float32)
SIGNED, POSITIVE = np.float32([-1, 2, 0.5, 1]), np.float32([0.1, 0, 3, 2])


def describe_arrays(arrays, **keys):
    model = serialize_tensors({str(index): array for index, array in enumerate(arrays)})
    names = dict.fromkeys(("name", "tenant", "dataset", "trainer"), "a")
    spec = TaskSpec(**names, train_seconds=1, round_seconds=10, min_updates=1, **keys)
    info = describe_model(model, spec)
    return info.mean_tensors, info.variance_tensors


@pytest.mark.parametrize(
    ("arrays", "candidates"),
    [
        pytest.param([KERNEL, ZEROS, ONES, ZEROS, ZEROS, ONES, COUNTER], [2, 5], id="pytorch"),
        pytest.param([KERNEL, ONES, ZEROS, ZEROS, ONES], [4], id="keras_or_three_other_layers"),
        pytest.param([KERNEL, *[POSITIVE, SIGNED, SIGNED, POSITIVE] * 2], [4, 5, 8], id="trained"),
        pytest.param([KERNEL, ZEROS, ONES, KERNEL], [2], id="without_scale"),
        pytest.param([KERNEL, ZEROS, ONES, ZEROS, KERNEL], [2], id="layer_norm_or_statistics"),
        pytest.param([KERNEL, POSITIVE, POSITIVE], [2], id="after_relu"),
    ],
)
def test_positional_model_is_refused_until_its_variances_are_declared(arrays, candidates):
    names = [str(index) for index in candidates]
    with pytest.raises(LomaraError, match="missing key `variance_tensors`") as refusal:
        describe_arrays(arrays)

    assert f"tensors {json.dumps(names)} may be" in str(refusal.value)
    assert describe_arrays(arrays, variance_tensors=()) == ((), ())
    mean, variance = str(candidates[-1] - 1), names[-1]
    assert describe_arrays(arrays, variance_tensors=(variance,)) == ((mean,), (variance,))
    assert describe_arrays(arrays, max_staleness=0) == ((), ())


@pytest.mark.parametrize(
    "arrays",
    [
        pytest.param([KERNEL, POSITIVE, KERNEL, ONES], id="positive_biases"),
        pytest.param([KERNEL, KERNEL, SIGNED, SIGNED], id="lstm"),
        pytest.param([KERNEL, ZEROS, ZEROS], id="zero_biases"),
        pytest.param([KERNEL, ONES, ZEROS], id="layer_norm_after_a_matrix"),
        pytest.param([SIGNED, np.ones(3, np.float32)], id="other_size"),
    ],
)
def test_model_without_a_candidate_needs_no_declaration(arrays):
    assert describe_arrays(arrays) == ((), ())


def test_refusal_suggests_the_vectors_before_counters():
    with pytest.raises(LomaraError, match=r'PyTorch.*variance_tensors = \["4", "10"\]$'):
        describe_arrays([ZEROS, ONES, ZEROS, ZEROS, ONES, COUNTER] * 2)


def test_listed_tensor_is_a_variance_if_it_starts_at_one_or_follows_a_mean():
    arrays = [POSITIVE, POSITIVE, KERNEL, ONES]
    optimizer = OptimizerSpec(buffer_tensors=("0", "1", "3"))

    assert describe_arrays(arrays, optimizer=optimizer) == ((), ("1", "3"))
    assert describe_arrays(arrays, optimizer=optimizer, variance_tensors=()) == ((), ())


def test_listing_one_layer_does_not_declare_another():
    optimizer = OptimizerSpec(buffer_tensors=("0", "1"))
    with pytest.raises(LomaraError, match=r'tensors \["1", "4"\] may be'):
        describe_arrays([ZEROS, ONES, KERNEL, ZEROS, ONES], optimizer=optimizer)


@pytest.mark.parametrize(
    ("pattern", "message"), [("0", "cannot be a variance"), ("2", "matches no tensor")]
)
def test_declared_variance_is_checked(pattern, message):
    with pytest.raises(LomaraError, match=message):
        describe_arrays([SIGNED, POSITIVE], variance_tensors=(pattern,))


def test_declared_variance_is_checked_in_a_merge_family():
    keys = {"merge_family": "family", "head_tensors": ("0",)}
    with pytest.raises(LomaraError, match="variance_tensors pattern '2' matches no tensor"):
        describe_arrays([SIGNED, POSITIVE], variance_tensors=("2",), **keys)


def test_member_is_warned_of_a_buffer_pattern_that_matches_none_of_its_tensors():
    model = serialize_tensors({"head": SIGNED, "trunk": KERNEL})
    keys = dict.fromkeys(("name", "tenant", "dataset", "trainer", "merge_family"), "a")
    keys |= {"head_tensors": ("head",), "optimizer": OptimizerSpec(buffer_tensors=("he*", "typo"))}
    spec = TaskSpec(train_seconds=1, round_seconds=10, min_updates=1, **keys)

    (warning,) = describe_model(model, spec).warnings

    assert "pattern 'typo' matches no tensor" in warning

"""Normalization statistics are found in models whose tensors have no telling names."""

import numpy as np
import pytest

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import OptimizerSpec, TaskSpec
from lomara.protocol.tensors import describe_model, serialize_tensors
from lomara.protocol.tensors.normalization import find_unnamed_statistics

KERNEL, COUNTER = np.ones((4, 4), np.float32), np.array(0)
ZEROS, ONES = np.zeros(4, np.float32), np.ones(4, np.float32)
SIGNED, POSITIVE = np.float32([-1, 2, 0.5, 1]), np.float32([0.1, 0, 3, 2])


@pytest.mark.parametrize(
    ("arrays", "expected_variances"),
    [
        ([KERNEL, ZEROS, ONES, ZEROS, ZEROS, ONES, COUNTER, KERNEL], [5]),
        ([ONES, ZEROS, ZEROS, ONES, COUNTER] * 3, [3, 8, 13]),
        ([KERNEL, ZEROS, ONES, COUNTER, ZEROS, ONES, COUNTER], [2, 5]),
        ([POSITIVE, POSITIVE, POSITIVE, POSITIVE, np.array([900])], [3]),
        ([ONES, ZEROS, ZEROS, ONES, np.float32(0)[...]], [3]),
        ([KERNEL, ZEROS, ONES, ZEROS, ZEROS, ONES, KERNEL], [5]),
        ([KERNEL, *[POSITIVE, SIGNED, SIGNED, POSITIVE] * 2], [4, 8]),
        ([KERNEL, SIGNED, ONES, ZEROS, ONES, ZEROS, KERNEL], []),
        ([KERNEL, ONES, ONES, ONES, ONES], []),
        ([KERNEL, SIGNED, KERNEL, SIGNED], []),
        ([KERNEL, POSITIVE, SIGNED, SIGNED, POSITIVE, POSITIVE, KERNEL], [4]),
        ([KERNEL, ONES, ZEROS, ZEROS, ONES, ZEROS, KERNEL], [4]),
        ([KERNEL, ONES, ZEROS, POSITIVE, KERNEL], []),
        ([KERNEL, SIGNED, SIGNED, ONES, KERNEL], []),
        ([KERNEL, ONES, ZEROS, ONES / 4, KERNEL], []),
        ([KERNEL, SIGNED, POSITIVE, np.array(900)] * 2, [2, 6]),
    ],
    ids=[
        "pytorch",
        "pytorch_repeated",
        "pytorch_without_scale",
        "pytorch_pretrained",
        "float_counter",
        "keras",
        "keras_pretrained_repeated",
        "layer_norms",
        "rms_norms",
        "dense",
        "prelu_after_statistics",
        "keras_prelu",
        "trained_prelu_after_new_group_norm",
        "scale_after_lstm",
        "prelu_after_group_norm",
        "pytorch_pretrained_without_scale",
    ],
)
def test_positional_statistics_are_found(arrays, expected_variances):
    model = serialize_tensors({str(index): array for index, array in enumerate(arrays)})

    assert find_unnamed_statistics(model, ()) == (
        tuple(str(index - 1) for index in expected_variances),
        tuple(map(str, expected_variances)),
    )


def test_listed_tensor_is_a_variance_if_it_starts_at_one_or_follows_a_mean():
    model = serialize_tensors({"0": POSITIVE, "1": POSITIVE, "2": KERNEL, "3": ONES})

    assert find_unnamed_statistics(model, ("0", "1", "3")) == ((), ("1", "3"))


def describe_arrays(arrays, **keys):
    model = serialize_tensors({str(index): array for index, array in enumerate(arrays)})
    names = dict.fromkeys(("name", "tenant", "dataset", "trainer"), "a")
    spec = TaskSpec(**names, train_seconds=1, round_seconds=10, min_updates=1, **keys)
    info = describe_model(model, spec)
    return info.mean_tensors, info.variance_tensors


@pytest.mark.parametrize(
    ("arrays", "index"),
    [
        pytest.param([KERNEL, ZEROS, ONES, KERNEL], 2, id="only_statistics"),
        pytest.param([KERNEL, POSITIVE, POSITIVE], 2, id="only_statistics_after_relu"),
        pytest.param([KERNEL, ONES, ZEROS, ONES, KERNEL], 3, id="rms_norm_after_layer_norm"),
        pytest.param([KERNEL, POSITIVE, SIGNED, POSITIVE], 3, id="prelu_after_group_norm"),
        pytest.param([KERNEL, SIGNED, SIGNED, POSITIVE], 3, id="trained_scale_after_lstm"),
        pytest.param([KERNEL, SIGNED, POSITIVE, np.array(7)], 2, id="step_count_after_rms_norm"),
    ],
)
def test_ambiguous_model_is_refused_until_its_variances_are_declared(arrays, index):
    with pytest.raises(LomaraError, match=rf'tensors \["{index}"\].*variance_tensors = \[\]'):
        describe_arrays(arrays)

    assert describe_arrays(arrays, variance_tensors=()) == ((), ())
    variances = (str(index),)
    assert describe_arrays(arrays, variance_tensors=variances) == ((str(index - 1),), variances)


def test_refusal_suggests_a_value_that_keeps_the_certain_variances():
    with pytest.raises(LomaraError, match=r'tensors \["7"\].*variance_tensors = \["3"\]'):
        describe_arrays([ONES, ZEROS, ZEROS, ONES, COUNTER, ONES, ZEROS, ONES])


def test_variance_is_not_taken_for_the_scale_of_the_next_batch_norm():
    with pytest.raises(LomaraError, match=r'tensors \["6"\].*variance_tensors = \["3"\]'):
        describe_arrays([ONES, ZEROS, ZEROS, ONES, ZEROS, ZEROS, ONES])


def test_integer_that_differs_from_every_layers_counter_settles_nothing():
    with pytest.raises(LomaraError, match=r'tensors \["7"\]'):
        describe_arrays([ONES, ZEROS, ZEROS, ONES, COUNTER, KERNEL, SIGNED, POSITIVE, np.array(7)])


def test_buffer_tensors_also_settle_an_ambiguous_model():
    model = serialize_tensors({"0": KERNEL, "1": ZEROS, "2": ONES})

    assert find_unnamed_statistics(model, ("1", "2")) == ((), ("2",))
    assert find_unnamed_statistics(model, ("1", "2"), ()) == ((), ())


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


@pytest.mark.xfail(strict=True, reason="a new Keras BatchNorm has exactly the same tensors")
def test_layer_norm_zero_vector_and_rms_norm_have_no_statistics():
    assert describe_arrays([KERNEL, ONES, ZEROS, ZEROS, ONES]) == ((), ())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K6: like a bias and a LayerNorm")
def test_statistics_without_scale_are_found_before_a_prelu():
    assert describe_arrays([KERNEL, ZEROS, ONES, ZEROS, KERNEL]) == (("1",), ("2",))

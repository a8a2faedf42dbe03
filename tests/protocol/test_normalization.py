"""Normalization statistics are found in models whose tensors have no telling names."""

import numpy as np
import pytest

from lomara.protocol.tensors import serialize_tensors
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
        ([KERNEL, ONES, ZEROS, ONES / 4, KERNEL], []),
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
        "prelu_after_group_norm",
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

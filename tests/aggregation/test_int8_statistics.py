"""An `int8` update sends its normalization statistics exactly."""

import numpy as np
import pytest

from lomara.aggregation import (
    Term,
    accumulate_terms,
    get_max_update_size,
    get_sum_layout,
    validate_update,
)
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import (
    allocate_buffer,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.clipping import clip_update

STATISTICS = {"b.running_var", "d.running_mean"}
DELTAS = {
    "a.weight": np.linspace(-1, 1, 3000, dtype=np.float32),
    "b.running_var": np.float32([4900, -0.9936, 1e-4]),
    "c.weight": np.linspace(-300, 300, 1500, dtype=np.float32),
    "d.running_mean": np.geomspace(1e-6, 100, 2000),
    "e.weight": np.float16([0.5, -0.25]),
}
MODEL = serialize_tensors({name: np.zeros_like(delta) for name, delta in DELTAS.items()})
LAYOUT = parse_layout(MODEL)


def encode_deltas(has_exact_statistics=True):
    return encode_update(
        MODEL, DELTAS, "int8", None, STATISTICS, has_exact_statistics=has_exact_statistics
    ).data


def add_updates(*updates):
    total = allocate_buffer(get_sum_layout(LAYOUT).size)
    accumulate_terms(total, LAYOUT, [Term(update, 1.0) for update in updates])
    return view_tensors(total)


def compute_norm(tensors):
    return np.linalg.norm(np.concatenate(list(tensors.values()), dtype=float))


def test_statistics_are_exact_and_the_other_tensors_are_quantized_as_before():
    update, earlier_update = encode_deltas(), encode_deltas(has_exact_statistics=False)

    decoded, earlier = add_updates(update), add_updates(earlier_update)

    for name, delta in DELTAS.items():
        np.testing.assert_array_equal(decoded[name], delta if name in STATISTICS else earlier[name])
    assert len(update) <= get_max_update_size(LAYOUT, "int8")
    assert validate_update(update, LAYOUT, "int8").norm == pytest.approx(compute_norm(decoded))


def test_update_of_an_earlier_agent_shares_a_sum_with_exact_statistics():
    updates = [encode_deltas(), encode_deltas(has_exact_statistics=False)]
    validate_update(updates[1], LAYOUT, "int8")

    for name, actual in add_updates(*updates).items():
        expected = sum(add_updates(update)[name] for update in updates)
        np.testing.assert_allclose(actual, expected, rtol=1e-6)


def test_clipping_counts_and_scales_exact_statistics():
    update = encode_deltas()

    assert clip_update(update, LAYOUT, 2.0)

    assert 1.99 < compute_norm(add_updates(update)) <= 2.0


@pytest.mark.parametrize(
    ("statistic", "message"),
    [(np.float32([1, np.nan, 1]), "NaN or infinity"), (np.float64([1, 1, 1]), "expected I8")],
)
def test_invalid_exact_statistic_is_rejected_by_name(statistic, message):
    update = serialize_tensors(view_tensors(encode_deltas()) | {"b.running_var": statistic})

    with pytest.raises(LomaraError, match=rf"'b\.running_var'.*{message}"):
        validate_update(update, LAYOUT, "int8")

"""Statistics are the weighted mean of the boxes' values, whatever their base versions."""

from collections import Counter

import numpy as np
import pytest

from lomara.aggregation import compose_model, extract_member
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member, OptimizerSpec
from lomara.protocol.tensors import DTYPES, encode_update, serialize_tensors, view_tensors
from lomara.testing.stale_rounds import StaleRounds

OPTIMIZER_NAMES = ("fedavg", "fedavgm", "fedadam")


def create_rounds(tensors, **options):
    return StaleRounds(serialize_tensors(tensors), **options)


@pytest.mark.parametrize("name", ["bn.running_mean", "bn/moving_variance:0", "codebook"])
def test_statistic_is_the_discounted_mean_of_values_while_the_optimizer_changes(name):
    generator = np.random.default_rng(0)
    rounds = create_rounds({name: np.ones((2, 3), np.float32)}, max_staleness=3)
    for version in range(9):
        optimizer = OptimizerSpec(OPTIMIZER_NAMES[version % 3], 0.3, buffer_tensors=("code*",))
        values, counts = generator.uniform(0, 9, (4, 2, 3)), generator.integers(1, 99, 4)
        lags = generator.integers(0, min(version, 3) + 1, 4)
        updates = zip(({name: x} for x in values), counts.tolist(), lags.tolist(), strict=True)

        published = rounds.publish(list(updates), optimizer=optimizer)

        expected = np.average(values, axis=0, weights=counts / np.sqrt(1 + lags))
        np.testing.assert_allclose(published[name], expected, rtol=1e-5)


@pytest.mark.parametrize("dtype", ["F8_E4M3", "F16", "BF16", "F32", "F64", "C64"])
@pytest.mark.parametrize("shape", [(), (0,), (2, 3)])
def test_stale_statistic_of_every_dtype_and_shape_has_the_boxes_value(dtype, shape):
    def fill(value):
        return {"running_mean": np.full(shape, value).astype(DTYPES[dtype])}

    rounds = create_rounds(fill(1))
    rounds.publish([(fill(8), 1, 0)])

    actual = rounds.publish([(fill(2), 3, 1), (fill(2), 5, 0)])["running_mean"]

    assert (actual.dtype, actual.shape) == (DTYPES[dtype], shape)
    np.testing.assert_allclose(actual.astype(np.complex64), 2, rtol=1e-6)


def test_constant_buffer_stays_exact_across_bases():
    tensors = {"running_mean": np.float32([0.1, 3e38, -1e-30])}
    rounds = create_rounds(tensors)
    for version in range(3):
        published = rounds.publish([(tensors, 7 + lag, lag) for lag in range(version + 1)])

    assert published["running_mean"].tobytes() == tensors["running_mean"].tobytes()


def test_noise_is_divided_by_the_discounted_weight_and_then_variances_are_clamped():
    def fill(value):
        return {name: np.float32([value, value]) for name in ("running_mean", "running_var")}

    rounds = create_rounds(fill(1), max_staleness=3)
    for _ in range(3):
        rounds.publish([(fill(5), 1, 0)])

    published = rounds.publish([(fill(2), 1, 3)], add_noise=lambda x: x + np.float32([1, -4]))

    assert published["running_mean"].tolist() == [4, -6]
    assert published["running_var"].tolist() == [4, 0]


def test_rounding_does_not_make_an_undeclared_variance_negative():
    base = np.random.default_rng(0).uniform(0.1, 9, 1000).astype(np.float32)
    updates = [({"0": np.zeros(1000), "1": -base}, count, 0) for count in (7, 11, 13, 29)]
    signs = Counter()
    for is_unknown in (False, True):
        rounds = create_rounds({"0": base, "1": base})
        published = rounds.publish(updates, has_unknown_variances=is_unknown)
        signs[is_unknown] = np.count_nonzero(published["0"] < 0)
        np.testing.assert_allclose(published["1"], -base, rtol=1e-5)

    assert signs[False] > 0 and signs[True] == 0


def test_state_has_only_the_statistics_of_the_kept_versions():
    weight = {"weight": np.zeros(1000, np.float32)}
    tensors = weight | {"running_mean": np.zeros(4, np.float32)}
    plain, fresh = create_rounds(weight), create_rounds(tensors, max_staleness=0)
    stale = create_rounds(tensors)
    for _ in range(5):
        plain.publish([(weight, 1, 0)])
        fresh.publish([(tensors, 1, 0)])
        stale.publish([(tensors, 1, 0)])

    assert plain.state is None and fresh.state is None
    assert [tensor.shape for tensor in view_tensors(stale.state).values()] == [(2, 4)]


def test_missing_base_is_an_error():
    tensors = {"running_mean": np.zeros(1)}
    rounds = create_rounds(tensors, max_staleness=0)
    rounds.publish([(tensors, 1, 0)])

    with pytest.raises(LomaraError, match="lacks statistic 'running_mean' of version 0"):
        rounds.publish([(tensors, 1, 1)])


def test_split_member_reads_its_bases_from_the_merged_state():
    members = [Member(task, ("head.*",)) for task in "ab"]
    models = [
        serialize_tensors({"running_mean": np.full(1, 1.0), "head.running_mean": np.full(1, value)})
        for value in (2.0, 3.0)
    ]
    rounds = StaleRounds(compose_model(models, members))
    trained = {name: np.full(1, 50.0) for name in view_tensors(rounds.models[0])}
    rounds.publish([(trained, 1, 0)], members=members)
    rounds.models = [extract_member(model, members[1], members) for model in rounds.models]

    trained = {"running_mean": np.full(1, 7.0), "head.running_mean": np.full(1, 9.0)}
    published = rounds.publish([(trained, 1, 1)], members=members[1:])

    for name, expected in trained.items():
        np.testing.assert_allclose(published[name], expected)


@pytest.mark.parametrize("encoding", ["bfloat16", "int8"])
def test_statistic_takes_no_rounding_error_from_an_earlier_update(encoding):
    def encode(base, value, residual):
        model = serialize_tensors(dict.fromkeys(("weight", "running_var"), np.float32(base)))
        trained = dict.fromkeys(("weight", "running_var"), np.float32(value))
        return encode_update(model, trained, encoding, residual, {"running_var"})

    first = encode([1, 1], [1000.7, 0.01], None)
    stored = {"running_var": first.residual["weight"]}  # An earlier release kept it.
    second = encode([1000.7, 0.01], [1000.7, 0.01], stored)

    assert first.residual.keys() == {"weight"} and first.residual["weight"].any()
    assert not view_tensors(second.data)["running_var"].astype(np.float32).any()

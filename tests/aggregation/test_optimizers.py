"""Server optimizers, dtype rules, and merged jobs."""

import numpy as np
import pytest

from lomara.aggregation import (
    Term,
    accumulate_terms,
    aggregate_round,
    compose_model,
    extract_member,
    get_sum_layout,
)
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member, OptimizerSpec
from lomara.protocol.tensors import (
    DTYPES,
    allocate_buffer,
    compute_model_norm,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.norms import BLOCK_SIZE

OPTIMIZERS = [OptimizerSpec(name) for name in ("fedavg", "fedavgm", "fedadam")]
MEMBERS = [Member(task, ("head*",)) for task in "abc"]


def compute_sum(model, terms, members=()):
    layout = parse_layout(model)
    total = allocate_buffer(get_sum_layout(layout).size)
    accumulate_terms(total, layout, terms, members=members)
    return total


def run_round(model, trained, weights=(1,), optimizer=OPTIMIZERS[0], state=None, **options):
    """`base` is the version that the boxes trained from."""
    base = options.pop("base", model)
    terms = [Term(encode_update(base, t).data, w) for t, w in zip(trained, weights, strict=True)]
    return aggregate_round(
        model, compute_sum(model, terms), sum(weights), optimizer, state, **options
    )


def get_values(model):
    return {name: tensor.tolist() for name, tensor in view_tensors(model).items()}


def test_fedavg_is_the_weighted_mean_of_the_trained_models():
    base, *trained = np.random.default_rng(0).standard_normal((4, 8 * BLOCK_SIZE + 5), np.float32)
    model = serialize_tensors({"w": base}, {"format": "pt"})

    result = run_round(model, [{"w": w} for w in trained], (10, 30, 5), thread_count=2)

    expected = np.average(trained, axis=0, weights=(10, 30, 5))
    np.testing.assert_allclose(view_tensors(result.model)["w"], expected, atol=2e-6)
    assert result.model_norm == pytest.approx(np.linalg.norm(expected))
    assert parse_layout(result.model).metadata == {"format": "pt"}
    assert result.optimizer_state is None


@pytest.mark.parametrize("name", ["fedavgm", "fedadam"])
def test_stateful_optimizer_follows_its_recurrence_through_stored_state(name):
    optimizer = OptimizerSpec(name, learning_rate=0.5)
    model, state = serialize_tensors({"w": np.zeros(6, np.float32)}), None
    expected = momentum = second_moment = np.zeros(6)
    for delta in np.random.default_rng(0).standard_normal((4, 6)):
        trained = {"w": view_tensors(model)["w"] + delta}
        model, _, state, *_ = run_round(model, [trained], (7,), optimizer, state and bytes(state))
        if name == "fedavgm":
            momentum = 0.9 * momentum + delta
            expected = expected + 0.5 * momentum
        else:
            momentum = 0.9 * momentum + 0.1 * delta
            second_moment = 0.99 * second_moment + 0.01 * delta**2
            expected = expected + 0.5 * momentum / (np.sqrt(second_moment) + 1e-3)
        np.testing.assert_allclose(view_tensors(model)["w"], expected, atol=1e-5)


def test_optimizer_state_of_a_later_format_version_is_refused():
    trained = [{"w": np.ones(1)}]
    model, _, state, *_ = run_round(serialize_tensors(trained[0]), trained, (1,), OPTIMIZERS[1])
    later = bytes(state).replace(b'"format_version":"1"', b'"format_version":"3"')
    with pytest.raises(LomaraError, match="format"):
        run_round(model, trained, (1,), OPTIMIZERS[1], later)


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("shape", [(), (0,), (2, 3)])
def test_every_dtype_is_preserved_and_follows_a_unanimous_update(dtype, shape):
    base, trained = (np.full(shape, value).astype(DTYPES[dtype]) for value in (4, 2))
    if dtype == "BOOL":
        trained = np.zeros(shape, np.bool_)
    elif dtype == "C64":
        trained = np.full(shape, 2 - 1j, np.complex64)

    result = run_round(serialize_tensors({"x": base}), [{"x": trained}] * 2, (3, 1))

    actual = view_tensors(result.model)["x"]
    assert (actual.dtype, actual.shape, actual.tobytes()) == (base.dtype, shape, trained.tobytes())


@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda optimizer: optimizer.name)
def test_integers_take_the_rounded_mean_delta_under_every_optimizer(optimizer):
    large = 2**62 + 1  # Not a float64.
    model = serialize_tensors({"count": np.array([large, 0, 0]), "mask": np.array([True, False])})
    trained = [
        {"count": np.array([large + 10, 2, -1]), "mask": np.array([False, False])},
        {"count": np.array([large + 21, 0, -3]), "mask": np.array([True, True])},
    ]

    result = run_round(model, trained, (3, 1), optimizer)

    assert get_values(result.model) == {"count": [large + 13, 2, -2], "mask": [False, False]}


@pytest.mark.parametrize("dtype", ["i1", "u1", "i4", "i8", "u8"])
def test_stale_integer_delta_saturates(dtype):
    low, high = np.iinfo(dtype).min, np.iinfo(dtype).max
    base = serialize_tensors({"x": np.array([low + 9, high - 9], dtype)})
    latest = serialize_tensors({"x": np.array([low + 1, high - 1], dtype)})

    result = run_round(latest, [{"x": np.array([low, high], dtype)}], base=base)

    assert get_values(result.model) == {"x": [low, high]}


@pytest.mark.parametrize("dtype", ["F8_E4M3", "F8_E5M2", "F16", "BF16", "F32"])
@pytest.mark.parametrize(
    "optimizer",
    [
        OptimizerSpec("fedavgm", learning_rate=1e15),
        OptimizerSpec("fedadam", learning_rate=1e15, second_moment_decay=0, epsilon=1e-300),
    ],
    ids=["fedavgm", "fedadam"],
)
def test_extreme_optimizer_settings_publish_only_finite_values(dtype, optimizer):
    model, state = serialize_tensors({"x": np.zeros(3, DTYPES[dtype])}), None
    for step in (100.0, 0.0):
        total = compute_sum(model, [])
        view_tensors(total)["x"][:] = [step, -step, 0]
        model, norm, state, *_ = aggregate_round(model, total, 1, optimizer, state)
        values = view_tensors(model)["x"].astype(np.float64)
        assert np.isfinite([*values, norm]).all()
        assert np.sign(values).tolist() == [1, -1, 0]


@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda optimizer: optimizer.name)
@pytest.mark.parametrize("name", ["bn.running_var", "bn.running_mean", "bn/moving_variance"])
def test_normalization_statistics_take_no_momentum(optimizer, name):
    model, state = serialize_tensors({name: np.ones(1, np.float32)}), None
    for _ in range(3):
        model, _, state, *_ = run_round(model, [{name: np.array([0.125])}], (1,), optimizer, state)
        assert get_values(model) == {name: [0.125]}


def test_declared_buffer_takes_the_plain_mean_delta():
    optimizer = OptimizerSpec("fedavgm", learning_rate=0.5, buffer_tensors=("code*",))
    model = serialize_tensors({"codebook": np.zeros(1), "weight": np.zeros(1)})

    result = run_round(model, [{"codebook": np.ones(1), "weight": np.ones(1)}], (1,), optimizer)

    assert get_values(result.model) == {"codebook": [1], "weight": [0.5]}


def test_zero_total_weight_is_never_divided_by():
    model = serialize_tensors({"w": np.ones(1)})
    with pytest.raises(ValueError, match="total_weight=0"):
        aggregate_round(model, compute_sum(model, []), 0)


def create_member_models():
    return [
        serialize_tensors(
            {"a/trunk": np.full(2, index, "f4"), "head": np.full(index + 1, 10 * index, "f4")},
            {"format": "pt", "author": member.task},
        )
        for index, member in enumerate(MEMBERS)
    ]


def test_merged_model_has_the_first_trunk_every_head_and_only_common_metadata():
    merged = compose_model(create_member_models(), MEMBERS)
    extracted = extract_member(merged, MEMBERS[1], MEMBERS)

    assert view_tensors(merged).keys() == {"a/trunk", "a/head", "b/head", "c/head"}
    assert get_values(extracted) == {"a/trunk": [0, 0], "head": [10, 10]}
    assert parse_layout(extracted).metadata == {"format": "pt"}


@pytest.mark.parametrize("group", [MEMBERS[1:2], MEMBERS[1:], MEMBERS[::-2]], ids=len)
@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda optimizer: optimizer.name)
def test_split_group_continues_from_the_merged_sums_and_optimizer_state(group, optimizer):
    merged = compose_model(create_member_models(), MEMBERS)
    generator = np.random.default_rng(0)
    trained = {name: generator.random(t.shape) for name, t in view_tensors(merged).items()}
    total = compute_sum(merged, [Term(encode_update(merged, trained).data, 2)])
    merged, _, state, *_ = aggregate_round(merged, total, 2, optimizer, members=MEMBERS)
    unsplit = aggregate_round(merged, total, 2, optimizer, state, members=MEMBERS).model
    model = compose_model([extract_member(merged, member, MEMBERS) for member in group], group)

    projected = compute_sum(model, [Term(total, 1, MEMBERS)], group)
    result = aggregate_round(
        model, projected, 2, optimizer, state, members=group, optimizer_members=MEMBERS
    )

    for member in group:
        expected = extract_member(unsplit, member, MEMBERS)
        assert extract_member(result.model, member, group) == expected


@pytest.mark.parametrize(
    ("dtype", "value"), [("F32", -1e9), ("BF16", -1e4), ("F16", -65504), ("F32", 3e38)]
)
def test_model_norm_omits_a_constant_mask(dtype, value):
    mask = np.triu(np.full((4, 4), value, np.float32), 1).astype(DTYPES[dtype])
    model = serialize_tensors({"mask": mask, "weight": np.float32([3]), "frozen": np.float32([4])})
    trained = {"mask": mask, "weight": np.float32([3e5]), "frozen": np.float32([4])}

    assert compute_model_norm(model) == 5
    assert run_round(model, [trained]).model_norm == pytest.approx(3e5)


@pytest.mark.parametrize(
    ("dtype", "value", "size"),
    [("F32", -1000, 4), ("BF16", -100, 600), ("F16", -16, 4), ("F64", -100, 4)],
)
def test_model_norm_omits_a_constant_mask_of_smaller_values(dtype, value, size):
    mask = np.triu(np.full((size, size), value, np.float32), 1).astype(DTYPES[dtype])
    model = serialize_tensors({"mask": mask, "weight": np.float32([3])})

    assert compute_model_norm(model) == 3
    assert run_round(model, [{"mask": mask, "weight": np.float32([4])}]).model_norm == 4


@pytest.mark.parametrize(
    "values", [[], [0, -1], [0, 100], [-100, -100], [0, -100, -99], [0] * 300_000 + [-100, -1]]
)
def test_model_norm_includes_a_frozen_tensor_that_resembles_a_mask(values):
    model = serialize_tensors(tensors := {"frozen": np.float32(values), "weight": np.float32([1])})
    expected_norm = pytest.approx(np.linalg.norm([*values, 1]))

    assert compute_model_norm(model) == expected_norm
    assert run_round(model, [tensors]).model_norm == expected_norm


def test_vector_is_an_additive_mask_only_after_a_round_leaves_it_unchanged():
    model = serialize_tensors(tensors := {"bias": np.float32([0, -20]), "weight": np.float32([15])})

    assert compute_model_norm(model) == 25
    assert run_round(model, [tensors]).model_norm == 15


def test_model_norm_includes_a_constant_table_like_a_frozen_trunk():
    positions = np.arange(1000, dtype=np.float32)
    model = serialize_tensors({"positions": positions, "weight": np.float32([3])})

    result = run_round(model, [{"positions": positions, "weight": np.float32([4])}])

    assert result.model_norm == pytest.approx(np.linalg.norm([*positions, 4]))

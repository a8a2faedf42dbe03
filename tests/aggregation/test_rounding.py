"""Rounded versions, their patches and the server's residual."""

import ml_dtypes
import numpy as np
import pytest

from lomara.aggregation import aggregate_round, get_sum_layout
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member, OptimizerSpec
from lomara.protocol.tensors import parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.layout import allocate_file
from lomara.protocol.tensors.patches import iterate_patched_parts

SIZE = 20_000


def aggregate(model, deltas, state=None, patch_bits=1.0, optimizer=None, **options):
    total = allocate_file(get_sum_layout(parse_layout(model)))
    for name, tensor in view_tensors(total).items():
        tensor[...] = deltas.get(name, 0)
    optimizer = optimizer or OptimizerSpec()
    return aggregate_round(model, total, 1.0, optimizer, state, patch_bits=patch_bits, **options)


def apply_patches(model, patches):
    return b"".join(iterate_patched_parts(model, parse_layout(model), patches))


def create_model(generator):
    return serialize_tensors(
        {
            "large": generator.standard_normal((600, 500), np.float32),  # Two chunks.
            "double": generator.standard_normal(SIZE),
            "half": generator.standard_normal(SIZE).astype(np.float16),
            "brain": generator.standard_normal(SIZE).astype(ml_dtypes.bfloat16),
            "constant": np.full(SIZE, -0.0, np.float32),
            "bias": np.zeros(50, np.float32),
            "empty": np.zeros(0, np.float32),
            "complex": np.ones(3, np.complex64),
            "norm.running_mean": np.zeros(5000, np.float32),
            "count": np.array(7),
        }
    )


def draw_deltas(generator, model):
    tensors = view_tensors(model)
    deltas = {name: generator.normal(0, 0.01, x.shape) for name, x in tensors.items()}
    return deltas | {"count": 2, "constant": 0}


@pytest.mark.parametrize("seed", range(3))
def test_every_chain_of_patches_gives_the_published_bytes(seed):
    generator = np.random.default_rng(seed)
    models, patches, state = [create_model(generator)], [], None
    for _ in range(4):
        result = aggregate(models[-1], draw_deltas(generator, models[0]), state, thread_count=2)
        models.append(result.model)
        patches.append(result.rounding.patch)
        state = result.optimizer_state

    for start in range(4):
        assert apply_patches(models[start], patches[start:]) == bytes(models[-1])


def test_final_version_is_exact_and_statistics_always_are():
    generator = np.random.default_rng(0)
    model, state = create_model(generator), None
    expected = {name: x.astype(np.complex128) for name, x in view_tensors(model).items()}
    for patch_bits in (0.25, 0.5, 1.7, 0.25, 0.25, None):
        deltas = draw_deltas(generator, model)
        result = aggregate(model, deltas, state, patch_bits)
        model, state = result.model, result.optimizer_state
        expected = {name: values + deltas[name] for name, values in expected.items()}
        steps = result.rounding.steps if patch_bits else {}

        assert steps.keys() == ({"large", "double", "half", "brain"} if patch_bits else set())
        for name, tensor in view_tensors(model).items():
            # A 16-bit value of up to 8 also has half of its dtype's spacing as an error.
            tolerance = 0.75 * steps.get(name, 0) + {"half": 4e-3, "brain": 4e-2}.get(name, 1e-6)
            assert np.abs(tensor.astype(np.complex128) - expected[name]).max(initial=0) < tolerance
    assert state is None


@pytest.mark.parametrize("bits", [0.25, 0.6, 1.7])
@pytest.mark.parametrize("distribution", ["normal", "laplace", "uniform"])
def test_patch_has_about_its_size(bits, distribution):
    generator, size = np.random.default_rng(1), 500_000
    model, state, sizes = serialize_tensors({"weight": np.zeros(size, np.float32)}), None, []
    for _ in range(4):
        delta = getattr(generator, distribution)(size=size)
        result = aggregate(model, {"weight": delta - delta.mean()}, state, bits)
        model, state = result.model, result.optimizer_state
        sizes.append(8 * len(result.rounding.patch) / size)

    assert 0.8 * bits < np.mean(sizes) < 1.12 * bits


@pytest.mark.parametrize("scale", [1e-12, 1.0, 1e12])
def test_tensor_follows_a_constant_drift_at_any_scale(scale):
    """Beside a tensor of ordinary changes, and though all of its own have one magnitude."""
    generator = np.random.default_rng(2)
    model = serialize_tensors({name: np.zeros(SIZE, np.float32) for name in ("drift", "noise")})
    drift, state = scale * generator.choice([-1, 1], SIZE), None
    for _ in range(20):
        deltas = {"drift": drift, "noise": generator.standard_normal(SIZE)}
        result = aggregate(model, deltas, state, 0.25)
        model, state = result.model, result.optimizer_state

    np.testing.assert_allclose(view_tensors(model)["drift"], 20 * drift, rtol=0.1)


def train_toward_optimum(fraction, staleness, optimizer=None):
    """Return the last error and the largest patch's part of the model, at a planned 0.25 bit.

    Each round moves `fraction` of the way from its base to a noisy optimum.
    """
    generator, state, max_size = np.random.default_rng(7), None, 0
    optimum = generator.standard_normal(SIZE)
    models = [serialize_tensors({"weight": np.zeros(SIZE, np.float32)})] * (1 + staleness)
    for _ in range(160):
        base = view_tensors(models[-1 - staleness])["weight"]
        delta = fraction * (generator.normal(optimum, 0.05) - base) / np.sqrt(1 + staleness)
        result = aggregate(
            models[-1], {"weight": delta}, state, 0.25, optimizer, mean_staleness=staleness
        )
        models.append(result.model)
        state, max_size = result.optimizer_state, max(max_size, len(result.rounding.patch))
    return np.std(view_tensors(models[-1])["weight"] - optimum), max_size / len(models[0])


@pytest.mark.parametrize("staleness", [0, 1, 2])
@pytest.mark.parametrize("fraction", [0.1, 0.3, 1.0])
def test_rounding_does_not_make_training_diverge(fraction, staleness):
    error, patch_fraction = train_toward_optimum(fraction, staleness)

    # Exact versions end 0.12 away in the last case, which is near FedAvg's own limit.
    is_near_limit = (fraction, staleness) == (1.0, 2)
    assert error < (0.5 if is_near_limit else 0.1)
    assert patch_fraction < (1 / 7 if is_near_limit else 1 / 16)


@pytest.mark.parametrize("fraction", [0.1, 1.0])
def test_momentum_does_not_amplify_the_rounding(fraction):
    error, _ = train_toward_optimum(fraction, 0, OptimizerSpec("fedavgm"))

    assert error < 0.3  # Exact versions end up to 0.13 away.


def test_steady_drift_takes_no_more_bits():
    generator, state, sizes = np.random.default_rng(8), None, []
    drift = generator.standard_normal(10 * SIZE)
    model = serialize_tensors({"weight": np.zeros(drift.size, np.float32)})
    for _ in range(20):
        result = aggregate(model, {"weight": generator.normal(drift, 0.3)}, state, 0.5)
        model, state = result.model, result.optimizer_state
        sizes.append(8 * len(result.rounding.patch) / drift.size)

    assert np.mean(sizes) < 0.6


def test_many_small_tensors_are_rounded_beyond_an_allowance():
    generator = np.random.default_rng(3)
    model = serialize_tensors({f"lora.{x}": np.zeros((4, 768), np.float32) for x in range(100)})

    result = aggregate(model, draw_deltas(generator, model), patch_bits=1.7)

    assert len(result.rounding.steps) == 99
    assert len(result.rounding.patch) < len(model) / 16


def test_small_model_is_not_rounded():
    result = aggregate(serialize_tensors({"weight": np.zeros(1000, np.float32)}), {"weight": 0.3})

    assert (result.rounding, result.optimizer_state) == (None, None)


def test_vector_that_may_be_a_variance_stays_exact():
    tensors = {"0": np.ones(SIZE, np.float32), "1": np.ones((2, SIZE), np.float32)}
    model = serialize_tensors(tensors)
    deltas = draw_deltas(np.random.default_rng(4), model)

    assert aggregate(model, deltas, has_unknown_variances=True).rounding.steps.keys() == {"1"}


def test_saturated_model_and_its_residual_stay_finite():
    model, state = serialize_tensors({"weight": np.full(SIZE, -3e38, np.float32)}), None
    optimizer = OptimizerSpec(learning_rate=1e15)
    for sign in (1, -1, 1):
        result = aggregate(model, {"weight": sign * 1e30}, state, optimizer=optimizer)

        assert apply_patches(model, [result.rounding.patch]) == bytes(result.model)
        model, state = result.model, result.optimizer_state
        assert np.isfinite(view_tensors(model)["weight"]).all()
        assert np.isfinite(view_tensors(state)["residual/weight"]).all()


def test_residual_survives_a_split_and_a_change_of_the_optimizer():
    generator = np.random.default_rng(5)
    members = [Member(name, ("head",)) for name in "ab"]
    names = ("trunk", "a/head", "b/head")
    deltas = {name: generator.standard_normal(SIZE) for name in names}
    model = serialize_tensors({name: np.zeros(SIZE, np.float32) for name in names})
    merged = aggregate(model, deltas, members=members)
    tensors = view_tensors(merged.model)
    own_model = serialize_tensors({"trunk": tensors["trunk"], "head": tensors["b/head"]})

    final = aggregate(
        own_model,
        {},
        merged.optimizer_state,
        None,
        OptimizerSpec("fedavgm"),
        members=members[1:],
        optimizer_members=members,
    )

    assert np.abs(tensors["b/head"] - deltas["b/head"]).max() > 0.1
    np.testing.assert_allclose(view_tensors(final.model)["head"], deltas["b/head"], atol=1e-6)
    np.testing.assert_allclose(view_tensors(final.model)["trunk"], deltas["trunk"], atol=1e-6)


def test_damaged_patch_raises_or_gives_a_model_of_the_same_size():
    generator = np.random.default_rng(6)
    model = serialize_tensors({"weight": np.zeros(SIZE, np.float32), "count": np.array(1)})
    patch = aggregate(model, draw_deltas(generator, model)).rounding.patch
    for _ in range(300):
        damaged = bytearray(patch)
        damaged[generator.integers(generator.choice([40, len(patch)]))] = generator.integers(256)
        try:
            assert len(apply_patches(model, [damaged])) == len(model)
        except LomaraError as error:
            assert error.code in ("corrupt", "invalid")
    with pytest.raises(LomaraError):
        apply_patches(model, [patch[:-1]])

"""Every tensor rule and optimizer at a constant staleness, against the documented limits."""

import math

import numpy as np
import pytest

from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import serialize_tensors
from lomara.testing.stale_rounds import StaleRounds

# By staleness: the limit on learning_rate times the fraction of the error that a lease removes.
GAIN_LIMITS = {
    "fedavg": (2.0, 1.41, 1.07, 0.89, 0.78, 0.70, 0.64, 0.59, 0.55, 0.52, 0.50),
    "fedavgm": (3.8, 0.141, 0.089, 0.070, 0.059, 0.053, 0.048, 0.045, 0.042, 0.040, 0.038),
}
STATISTICS = {"running_mean": 3.0, "running_var": 0.25, "codebook": -2.0}

pytestmark = pytest.mark.parametrize("staleness", range(11))


def run_rounds(tensors, train, optimizer, staleness, round_count):
    """Return each tensor's values, by version from 1. The first rounds all start from version 0."""
    rounds, versions = StaleRounds(serialize_tensors(tensors), staleness), []
    for version in range(round_count):
        lag = min(version, staleness)
        versions.append(
            rounds.publish([(train(rounds.get_base(lag)), 7, lag)], optimizer=optimizer)
        )
    return {name: np.array([tensors[name] for tensors in versions]) for name in tensors}


def measure_errors(optimizer, gain, staleness, round_count):
    """Each lease removes the fraction `gain` of an error that starts at 1."""

    def train(base):
        return {"weight": (1 - gain) * base["weight"]}

    weights = run_rounds({"weight": np.ones(())}, train, optimizer, staleness, round_count)
    return np.abs(weights["weight"])


@pytest.mark.parametrize("optimizer_name", ["fedavg", "fedavgm", "fedadam"])
def test_untrained_tensors_follow_the_boxes_under_every_optimizer(optimizer_name, staleness):
    def train(base):
        values = {name: np.array(value, np.float32) for name, value in STATISTICS.items()}
        return values | {"counter": np.array(base["counter"] + 100), "flag": np.array(True)}

    tensors = {name: np.ones((), np.float32) for name in STATISTICS}
    tensors |= {"counter": np.array(0), "flag": np.array(False)}
    optimizer = OptimizerSpec(optimizer_name, buffer_tensors=("codebook",))

    published = run_rounds(tensors, train, optimizer, staleness, 25)

    for name, expected in STATISTICS.items():
        np.testing.assert_allclose(published[name], expected, rtol=1e-6)
    assert set(np.diff(published["counter"][staleness:])) == {round(100 / math.sqrt(1 + staleness))}
    assert published["flag"].all()


@pytest.mark.parametrize("optimizer_name", GAIN_LIMITS)
def test_trained_tensor_converges_below_the_limit_and_diverges_above_it(optimizer_name, staleness):
    def measure_growth(factor):
        gain = factor * GAIN_LIMITS[optimizer_name][staleness]
        errors = measure_errors(OptimizerSpec(optimizer_name, 1.0), gain, staleness, 200)
        return errors[-50:].max() / errors[50:100].max()

    assert measure_growth(0.9) < 1 < measure_growth(1.1)


@pytest.mark.parametrize("stale_fraction", [1.0, 0.5], ids=["constant", "between_fresh_rounds"])
def test_default_fedavgm_converges_if_each_lease_reaches_the_optimum(stale_fraction, staleness):
    generator, errors = np.random.default_rng(0), []
    rounds = StaleRounds(serialize_tensors({"weight": np.ones(())}), staleness)
    for version in range(300):
        lag = min(version, staleness) if generator.random() < stale_fraction else 0
        update = ({"weight": np.zeros(())}, 7, lag)
        errors.append(abs(rounds.publish([update], optimizer=OptimizerSpec("fedavgm"))["weight"]))

    assert max(errors[-30:]) < 0.05


def test_default_fedadam_stays_within_a_few_steps_of_the_optimum(staleness):
    errors = measure_errors(OptimizerSpec("fedadam"), 1.0, staleness, 500)

    assert errors.max() <= 1 and errors[-100:].max() < 0.02

"""Test accuracy of the digits example's CNN with BatchNorm, if every update has one staleness.

It uses the production encoding and aggregation, without a cluster.
Run: python benchmarks/stale_batchnorm.py
"""

import argparse
import itertools
import runpy
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch

from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import serialize_tensors
from lomara.testing.stale_rounds import StaleRounds
from lomara.trainer import Model

VERSION_COUNT = 60
SCORED_VERSION_COUNT = 20
CONFIG = {"learning_rate": 0.05, "epoch_count": 2}
EXAMPLE_PATH = Path(__file__).parents[1] / "examples/pytorch_digits/trainer.py"

digits = SimpleNamespace(**runpy.run_path(str(EXAMPLE_PATH)))


def convert_state(state: dict[str, torch.Tensor]) -> dict[str, np.ndarray]:
    return {name: tensor.numpy().copy() for name, tensor in state.items()}


def measure_accuracy(optimizer: OptimizerSpec, staleness: int, seed: int) -> float:
    """Return the mean over the last SCORED_VERSION_COUNT versions."""
    torch.manual_seed(seed)
    trainer, accuracies = digits.DigitsTrainer(), []
    rounds = StaleRounds(serialize_tensors(convert_state(trainer.network.state_dict())), staleness)
    for version in range(VERSION_COUNT):
        lag, updates = min(version, staleness), []
        for partition in range(digits.TEST_PARTITION):
            context = SimpleNamespace(config=CONFIG, data_options={"partition-id": partition})
            result = trainer.train(Model(rounds.get_base(lag)), context)
            updates.append((convert_state(result.model), result.sample_count, lag))
        published = Model(rounds.publish(updates, optimizer=optimizer))
        trainer.network.load_state_dict(published.to_state_dict())
        test_data = digits.load_partition(digits.TEST_PARTITION)
        accuracies.append(digits.measure_quality(trainer.network, *test_data)["accuracy"])
    return float(np.mean(accuracies[-SCORED_VERSION_COUNT:]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--staleness", type=int, nargs="+", default=[0, 2, 5, 10])
    parser.add_argument("--optimizers", nargs="+", default=["fedavg", "fedavgm", "fedadam"])
    parser.add_argument("--seed-count", type=int, default=3)
    arguments = parser.parse_args()
    for name, staleness in itertools.product(arguments.optimizers, arguments.staleness):
        seeds = range(arguments.seed_count)
        accuracies = [measure_accuracy(OptimizerSpec(name), staleness, seed) for seed in seeds]
        print(name, f"{staleness=}:", *(f"{value:.3f}" for value in accuracies), flush=True)


if __name__ == "__main__":
    main()

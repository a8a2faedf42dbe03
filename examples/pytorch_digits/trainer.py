"""A CNN with BatchNorm on scikit-learn's digits, split unevenly over three boxes."""

import numpy as np
import torch
from sklearn.datasets import load_digits
from torch import nn

from lomara.trainer import EvaluationResult, Model, TaskContext, TrainResult

TEST_PARTITION = 3
BATCH_SIZE = 32


def create_network() -> nn.Module:
    return nn.Sequential(
        nn.Conv2d(1, 16, 3, padding=1),
        nn.BatchNorm2d(16),
        nn.ReLU(),
        nn.MaxPool2d(2),
        nn.Flatten(),
        nn.Linear(16 * 4 * 4, 10),
    )


def load_partition(partition: int) -> tuple[torch.Tensor, torch.Tensor]:
    """Box 0 has about half of the samples, and each digit is most common on one of the boxes."""
    digits = load_digits()
    generator = np.random.default_rng(0)
    owners = generator.choice(4, len(digits.target), p=[0.55, 0.2, 0.05, 0.2])
    is_moved = (owners != TEST_PARTITION) & (generator.random(len(owners)) < 0.4)
    mask = np.where(is_moved, digits.target % 3, owners) == partition
    images = torch.tensor(digits.images[mask, None] / 16, dtype=torch.float32)
    return images, torch.tensor(digits.target[mask])


@torch.no_grad()
def measure_quality(network: nn.Module, images: torch.Tensor, labels: torch.Tensor) -> dict:
    logits = network.eval()(images)
    return {
        "loss": nn.functional.cross_entropy(logits, labels),
        "accuracy": (logits.argmax(1) == labels).float().mean(),
    }


class DigitsTrainer:
    """The agent creates one instance in each trainer process and reuses it between leases."""

    def __init__(self) -> None:
        self.network = create_network()

    def train(self, model: Model, context: TaskContext) -> TrainResult:
        self.network.load_state_dict(model.to_state_dict())
        images, labels = load_partition(context.data_options["partition-id"])
        sample_count = len(labels) * 4 // 5  # The rest is held out.
        images, labels = images[:sample_count], labels[:sample_count]
        optimizer = torch.optim.SGD(self.network.parameters(), context.config["learning_rate"])
        self.network.train()
        for _ in range(context.config["epoch_count"]):
            for batch in torch.randperm(sample_count).split(BATCH_SIZE):
                optimizer.zero_grad()
                nn.functional.cross_entropy(self.network(images[batch]), labels[batch]).backward()
                optimizer.step()
        scalars = measure_quality(self.network, images, labels)
        return TrainResult(self.network.state_dict(), sample_count, scalars)

    def evaluate(self, model: Model, context: TaskContext) -> EvaluationResult:
        self.network.load_state_dict(model.to_state_dict())
        images, labels = load_partition(context.data_options["partition-id"])
        start = len(labels) * 4 // 5
        scalars = measure_quality(self.network, images[start:], labels[start:])
        return EvaluationResult(len(labels) - start, scalars)

"""The network of every family: one tanh layer as the trunk, and a linear head for each task."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np

from lomara.grouping.affinity import measure_cosine_affinity, measure_lookahead_affinity
from lomara.protocol.tensors import Array
from lomara.simulation.models.data import OUTPUT_SIZE, Batch
from lomara.simulation.models.families import ModelFamily

AffinityMeasure = Literal["cosine", "lookahead"]

TRUNK_TENSOR = "trunk.weight"
HEAD_TENSOR = "head.weight"
HIDDEN_SIZE = 8
STEP_COUNT = 5
BATCH_SIZE = 16


class Quality(NamedTuple):
    loss: float
    metric: Literal["accuracy", "r2"]
    score: float  # The value of `metric`. Higher is better, and 1 is perfect.


def initialize_trunk(generator: np.random.Generator, family: ModelFamily) -> Array:
    deviation = 0.5 / family.input_size**0.5
    return generator.normal(0, deviation, (family.input_size, HIDDEN_SIZE)).astype(np.float32)


def initialize_head(generator: np.random.Generator) -> Array:
    return generator.normal(0, 0.1, (HIDDEN_SIZE, OUTPUT_SIZE)).astype(np.float32)


@dataclass
class Network:
    """The training loss is the sum over tasks of cross-entropy or half the squared error."""

    family: ModelFamily
    trunk: Array  # (input, hidden)
    heads: Array  # (hidden, task * output)

    @classmethod
    def from_heads(cls, family: ModelFamily, trunk: Array, heads: Sequence[Array]) -> "Network":
        """Copy the arrays into a new network."""
        return cls(family, trunk.copy(), np.hstack(heads))

    def get_heads(self) -> list[Array]:
        starts = range(0, self.heads.shape[1], OUTPUT_SIZE)
        return [self.heads[:, start : start + OUTPUT_SIZE] for start in starts]

    def train(
        self,
        data: Batch,
        generator: np.random.Generator,
        learning_rate: float,
        step_count: int = STEP_COUNT,
    ) -> None:
        """Take SGD steps in place, on batches drawn with replacement."""
        step_size = learning_rate / BATCH_SIZE
        for indices in generator.integers(len(data.inputs), size=(step_count, BATCH_SIZE)):
            inputs, targets = data.select_samples(indices)
            hidden, predictions = self._predict(inputs, self.trunk)
            errors = (predictions - targets).reshape(BATCH_SIZE, -1) * step_size
            self.trunk -= inputs.T @ ((errors @ self.heads.T) * (1 - hidden * hidden))
            self.heads -= hidden.T @ errors

    def evaluate(self, data: Batch) -> list[Quality]:
        """Return the quality of each task. R2 is relative to the targets' known mean of zero."""
        predictions = self._predict(data.inputs, self.trunk)[1]
        losses = self._compute_losses(predictions, data.targets)
        if self.family.is_regression:
            scores = 1 - losses / self._compute_losses(np.zeros_like(predictions), data.targets)
        else:
            scores = (predictions.argmax(axis=2) == data.targets.argmax(axis=2)).mean(axis=0)
        return [
            Quality(loss, "r2" if self.family.is_regression else "accuracy", score)
            for loss, score in zip(losses.tolist(), scores.tolist(), strict=True)
        ]

    def measure_affinity(self, data: Batch, measure: AffinityMeasure) -> list[list[float]]:
        gradients = [[gradient] for gradient in self.compute_trunk_gradients(data)]
        if measure == "cosine":
            return measure_cosine_affinity(gradients)

        def compute_losses(trunk: Sequence[Array]) -> Array:
            return self._compute_losses(self._predict(data.inputs, trunk[0])[1], data.targets)

        return measure_lookahead_affinity(
            [self.trunk], gradients, compute_losses, self.family.learning_rate
        )

    def compute_trunk_gradients(self, data: Batch) -> Array:
        """Return the gradient of each task's loss, as (task, input, hidden)."""
        hidden, predictions = self._predict(data.inputs, self.trunk)
        errors = (predictions - data.targets).transpose(1, 0, 2) / len(data.inputs)
        heads = self.heads.T.reshape(len(errors), OUTPUT_SIZE, -1)
        gradients: Array = data.inputs.T @ ((errors @ heads) * (1 - hidden * hidden))
        return gradients

    def _predict(self, inputs: Array, trunk: Array) -> tuple[Array, Array]:
        """Return the hidden activations, and the class probabilities or the forecasts."""
        hidden = np.tanh(inputs @ trunk)
        outputs = (hidden @ self.heads).reshape(len(inputs), -1, OUTPUT_SIZE)
        if not self.family.is_regression:
            outputs = np.exp(outputs - outputs.max(axis=2, keepdims=True))
            outputs /= outputs.sum(axis=2, keepdims=True)
        return hidden, outputs

    def _compute_losses(self, predictions: Array, targets: Array) -> Array:
        if self.family.is_regression:
            sample_losses = 0.5 * np.square(predictions - targets).sum(axis=2)
        else:
            sample_losses = -np.log(np.maximum((predictions * targets).sum(axis=2), 1e-30))
        losses: Array = sample_losses.mean(axis=0)
        return losses

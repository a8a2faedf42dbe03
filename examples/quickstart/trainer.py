"""Logistic regression in NumPy. A site installs this file, and its policy names it."""

import numpy as np

from lomara.trainer import EvaluationResult, Model, TaskContext, TrainResult

FEATURE_COUNT = 8


def load_samples(partition: int, split: int) -> tuple[np.ndarray, np.ndarray]:
    """Generate a box's samples. A real trainer reads context.data_path instead."""
    generator = np.random.default_rng([partition, split])
    inputs = generator.normal(0.3 * partition, 1, (100 * (partition + 1), FEATURE_COUNT))
    return inputs, inputs @ np.linspace(-1, 1, FEATURE_COUNT) > 0.5


def predict(model: Model, inputs: np.ndarray) -> np.ndarray:
    return 1 / (1 + np.exp(-(inputs @ model["weight"] + model["bias"])))


def train(model: Model, context: TaskContext) -> TrainResult:
    inputs, labels = load_samples(context.data_options["partition-id"], split=0)
    for _ in context.iterate_steps(20):
        errors = predict(model, inputs) - labels
        model["weight"] -= context.config["learning_rate"] * inputs.T @ errors / len(labels)
        model["bias"] -= context.config["learning_rate"] * errors.mean()
    loss = -np.log(1 - np.abs(predict(model, inputs) - labels)).mean()
    return TrainResult(model, len(labels), {"loss": loss})


def evaluate(model: Model, context: TaskContext) -> EvaluationResult:
    inputs, labels = load_samples(context.data_options["partition-id"], split=1)
    accuracy = np.mean((predict(model, inputs) > 0.5) == labels)
    return EvaluationResult(len(labels), {"accuracy": accuracy})

"""Four forecasts from the same vital signs, which share a trunk and have a head each."""

import numpy as np

from lomara.grouping.affinity import measure_cosine_affinity
from lomara.trainer import MergedResult, Model, TaskContext, TrainResult

FEATURE_COUNT = 12
HIDDEN_SIZE = 1
LEARNING_RATE = 0.02
# The inputs that each task depends on: two related pairs, which the cluster has to discover.
TASK_FEATURES = {
    "sepsis": slice(0, 5),
    "shock": slice(1, 6),
    "stay-length": slice(6, 11),
    "readmission": slice(7, 12),
}


def load_samples(task: str, partition: int) -> tuple[np.ndarray, np.ndarray]:
    inputs = np.random.default_rng(partition).normal(size=(300, FEATURE_COUNT))
    return inputs, inputs[:, TASK_FEATURES[task]].sum(axis=1) / 5**0.5


def compute_gradients(model: Model, context: TaskContext) -> tuple[float, np.ndarray, np.ndarray]:
    """Return the loss, and its gradients with respect to the trunk and the head."""
    inputs, targets = load_samples(context.task, context.data_options["partition-id"])
    hidden = inputs @ model["trunk"]
    errors = hidden @ model["head"] - targets
    trunk_gradient = np.outer(inputs.T @ errors, model["head"]) / len(errors)
    return np.mean(errors**2), trunk_gradient, hidden.T @ errors / len(errors)


def train_merged(models: dict[str, Model], contexts: dict[str, TaskContext]) -> MergedResult:
    """The models share their trunk array, so a step in place on one moves the trunk of all."""
    gradients = [[compute_gradients(models[task], contexts[task])[1]] for task in models]
    scalars = {}
    for _ in range(3):
        for task, model in models.items():
            loss, trunk_gradient, head_gradient = compute_gradients(model, contexts[task])
            model["trunk"] -= LEARNING_RATE * trunk_gradient
            model["head"] -= LEARNING_RATE * head_gradient
            scalars[task] = {"loss": loss}
    return MergedResult(models, 300, scalars, measure_cosine_affinity(gradients))


def train(model: Model, context: TaskContext) -> TrainResult:
    """Called for a task that a split has left on its own."""
    result = train_merged({context.task: model}, {context.task: context})
    return TrainResult(model, result.sample_count, result.scalars[context.task])

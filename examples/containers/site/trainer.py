"""A placeholder for the site's own trainer: it adds 1 to every tensor."""

from lomara.trainer import Model, TaskContext, TrainResult


def train(model: Model, context: TaskContext) -> TrainResult:
    return TrainResult({name: tensor + 1 for name, tensor in model.items()}, sample_count=1)

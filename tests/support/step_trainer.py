"""A trainer whose step and sample count the task's config sets for each box."""

import time

import numpy as np

from lomara.trainer import EvaluationResult, Model, TaskContext, TrainResult


def train(model: Model, context: TaskContext) -> TrainResult:
    box, config = context.data_options["box"], context.config
    time.sleep(config.get("sleep_seconds", 0))
    step = np.multiply(config.get(f"{box}_step", 1.0), np.prod(config.get("factors", 1.0)))
    if context.base_version >= config.get("jump_version", 0):
        step *= config.get(f"{box}_jump", config.get("jump", 1.0))
    trained = {name: (tensor + step).astype(tensor.dtype) for name, tensor in model.items()}
    return TrainResult(trained, config.get(f"{box}_count", 10), {"loss": 0.25})


def evaluate(model: Model, context: TaskContext) -> EvaluationResult:
    distance = abs(model["weight"].mean() - context.config.get("optimum", 0.0))
    return EvaluationResult(4, {"loss": distance})

"""Trains `adapter` and `head.*` toward the frozen `base.weight`. `mode` selects a variant."""

import numpy as np

from lomara.trainer import EvaluationResult, Model, TaskContext, TrainResult


def train(model: Model, context: TaskContext) -> TrainResult:
    mode, trained = context.config.get("mode"), dict(model.items())
    for name in model:
        if not name.startswith("base."):
            trained[name] = model[name] + model["base.weight"][-1]
    if mode in ("in_place", "in_place_and_omit"):
        model["base.weight"][0] += 1
    if mode == "replace":
        trained["base.weight"] = model["base.weight"] * 1.001
    if mode == "convert":
        trained["base.weight"] = model["base.weight"].astype(np.float16)
    if mode in ("omit", "in_place_and_omit"):
        del trained["base.weight"]
    return TrainResult(trained, 10, {"loss": 0.25})


def evaluate(model: Model, context: TaskContext) -> EvaluationResult:
    return EvaluationResult(4, {"loss": model["base.weight"][-1] + model["adapter"][0]})

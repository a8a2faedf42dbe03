"""Each lease adds the box's own step to `head`, and moves `weight` by the `head` that it got."""

from lomara.trainer import EvaluationResult, TrainResult


def train(model, context):
    model["weight"] += model["head"].mean()
    model["head"] += context.config.get("step", context.data_options["step"])
    return TrainResult(model, 10)


def evaluate(model, context):
    return EvaluationResult(10, {"loss": model["head"].mean()})

"""Resolution of a policy's `entry` to a trainer's functions."""

import inspect
import pkgutil
import sys
from collections.abc import Callable
from dataclasses import dataclass

from lomara.trainer import EvaluationResult, MergedResult, Model, TaskContext, TrainResult


@dataclass(frozen=True)
class Trainer:
    train: Callable[[Model, TaskContext], TrainResult]
    evaluate: Callable[[Model, TaskContext], EvaluationResult | None] | None = None
    train_merged: Callable[[dict[str, Model], dict[str, TaskContext]], MergedResult] | None = None


def load_trainer(entry: str) -> Trainer:
    """Import `module` or `module:name`. A class is instantiated without arguments."""
    target = pkgutil.resolve_name(entry)
    if inspect.isclass(target):
        target = target()
    if "flwr" in sys.modules:
        from lomara.agent.training.flower import adapt_flower_client

        target = adapt_flower_client(target)
    train = getattr(target, "train", target)
    if not callable(train):
        raise TypeError(
            f"{entry} is a {type(target).__name__} without `train`; expected a function, a class "
            "or module with `train`, or a Flower NumPyClient or ClientApp"
        )
    return Trainer(train, getattr(target, "evaluate", None), getattr(target, "train_merged", None))

"""Resolution of a policy's `entry` to a trainer's functions."""

import inspect
import os
import pkgutil
import sys
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from lomara.trainer import EvaluationResult, MergedResult, Model, TaskContext, TrainResult

_PROCESS_ID = os.getpid()


@dataclass(frozen=True)
class Trainer:
    train: Callable[[Model, TaskContext], TrainResult]
    evaluate: Callable[[Model, TaskContext], EvaluationResult | None] | None = None
    train_merged: Callable[[dict[str, Model], dict[str, TaskContext]], MergedResult] | None = None


def is_forked_child() -> bool:
    """Return whether the trainer forked this process, which then must not answer the agent."""
    return os.getpid() != _PROCESS_ID


def _guard_function(function: Callable[..., Any]) -> Callable[..., Any]:
    """A forked child that returns from `function` exits, and so writes no update."""

    def call_function(*arguments: Any) -> Any:
        process_id = os.getpid()
        result = function(*arguments)
        if os.getpid() != process_id:
            sys.exit()
        return result

    return call_function


def _refuse_training(model: Model, context: TaskContext) -> TrainResult:
    raise NotImplementedError("the trainer has only `evaluate`; its tasks need max_versions = 0")


def load_trainer(entry: str) -> Trainer:
    """Import `module` or `module:name`. A class is instantiated without arguments."""
    target = _guard_function(pkgutil.resolve_name)(entry)
    if inspect.isclass(target):
        target = _guard_function(target)()
    if "flwr" in sys.modules:
        from lomara.agent.training.flower import adapt_flower_client

        target = adapt_flower_client(target)
    train = getattr(target, "train", target)
    if not callable(train) and hasattr(target, "evaluate"):
        train = _refuse_training
    if not callable(train):
        raise TypeError(
            f"{entry} is a {type(target).__name__} without `train`; expected a function, a class "
            "or module with `train`, or a Flower NumPyClient or ClientApp"
        )
    optional = (getattr(target, name, None) for name in ("evaluate", "train_merged"))
    evaluate, train_merged = (None if x is None else _guard_function(x) for x in optional)
    return Trainer(_guard_function(train), evaluate, train_merged)

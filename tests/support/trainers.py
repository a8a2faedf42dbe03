"""Trainers that the tests install on real agents. `config["mode"]` selects a misbehaviour."""

import os
import subprocess
import sys
import time

import numpy as np

from lomara.trainer import EvaluationResult, Model, TaskContext, TrainResult


def train(model: Model, context: TaskContext) -> TrainResult:
    """Add the box's `step` to every floating-point tensor, and 1 to every other."""
    mode = context.config.get("mode")
    samples = context.data_path.read_text() if context.data_path else ""
    print(f"training on {samples}")
    (context.state_directory / "pid").write_text(str(os.getpid()))
    step = context.data_options.get("step", 1.0) * context.config.get("factor", 1)
    for name, tensor in model.items():
        model[name] = tensor + np.asarray(1 if tensor.dtype.kind == "i" else step, tensor.dtype)
    if mode == "raise":
        raise ValueError(f"cannot parse {samples}")
    if mode == "exit":
        sys.exit(samples)
    if mode == "crash":
        os._exit(1)
    if mode == "extra_tensor":
        model[samples] = np.frombuffer(samples.encode(), np.uint8)
    if mode == "nan":
        model["weight"][0] = np.nan
    if mode == "uneven":
        model["weight"][1:] -= 0.997 * step
    if mode == "statistics":
        model["norm.running_var"] += 1000
        model["moments"] += 1000
    if mode == "hang":
        child = subprocess.Popen([sys.executable, "-c", "import time; time.sleep(600)"])
        (context.state_directory / "child").write_text(str(child.pid))
        time.sleep(600)
    sample_count = context.data_options.get("sample_count", 10)
    return TrainResult(model, sample_count, {"loss": 0.25, "accuracy": 0.5, samples: 1.0})


def evaluate(model: Model, context: TaskContext) -> EvaluationResult:
    return EvaluationResult(4, {"loss": model["weight"].mean()})

"""A trainer that records its leases in its state directory, and waits while it is blocked."""

import time
from pathlib import Path

import numpy as np

from lomara.trainer import Model, TaskContext, TrainResult

VERSIONS_FILE_NAME = "base_versions.txt"
# Beside the dataset. While it exists, a lease from that base version onward does not finish.
BLOCK_FILE_NAME = "blocked_version.txt"


def train(model: Model, context: TaskContext) -> TrainResult:
    """Add the box's `step` times the task's `factor`, and far less to all but the first element."""
    with (context.state_directory / VERSIONS_FILE_NAME).open("a") as file:
        print(context.base_version, file=file)
    while context.base_version >= _read_blocked_version(context.data_path):
        time.sleep(0.05)
    step = context.data_options.get("step", 1.0) * context.config.get("factor", 1)
    for name, tensor in model.items():
        delta = np.full_like(tensor, 0.003 * step)
        delta[0] = step
        model[name] = tensor + delta
    return TrainResult(model, 10, {"loss": 0.25})


def _read_blocked_version(data_path: Path) -> float:
    try:
        return float(data_path.with_name(BLOCK_FILE_NAME).read_text())
    except FileNotFoundError:
        return float("inf")

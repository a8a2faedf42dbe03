"""Adds seeded noise to each tensor but `frozen`, once the test has allowed its base version."""

import time
import zlib
from pathlib import Path

import numpy as np

from lomara.trainer import Model, TaskContext, TrainResult


def create_delta(box: str, base_version: int, name: str, size: int) -> np.ndarray:
    generator = np.random.default_rng(zlib.crc32(f"{box}/{base_version}/{name}".encode()))
    return generator.standard_normal(size, np.float32)


def train(model: Model, context: TaskContext) -> TrainResult:
    box, version = context.data_options["box"], context.base_version
    while not Path(context.data_options["marker_directory"], str(version)).exists():
        time.sleep(0.01)
    for name in model.keys() - {"frozen"}:
        model[name] += create_delta(box, version, name, model[name].size)
    return TrainResult(model, 10)

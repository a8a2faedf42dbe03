"""Adds seeded noise to each tensor, which is 1,000 times smaller in every second column."""

import zlib

import numpy as np

from lomara.trainer import Model, TaskContext, TrainResult

SHAPE = (512, 32)
COLUMN_SCALES = np.float32([1e-3, 1] * (SHAPE[1] // 2))


def create_scaled_delta(box: str, base_version: int) -> np.ndarray:
    generator = np.random.default_rng(zlib.crc32(f"{box}/{base_version}".encode()))
    return COLUMN_SCALES * generator.standard_normal(SHAPE, np.float32)


def train(model: Model, context: TaskContext) -> TrainResult:
    delta = create_scaled_delta(context.data_options["box"], context.base_version)
    return TrainResult({x: (model[x] + delta).astype(model[x].dtype) for x in model}, 10)

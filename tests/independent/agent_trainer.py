"""The trainer of the real agents, and the whole of their bundle. Each box changes one tensor."""

import zlib

import numpy as np

from lomara.trainer import EvaluationResult, TrainResult

ELEMENT_COUNT = 30_000
SAMPLE_COUNT = 50


def create_delta(box):
    """It is the same in every lease, so rounding errors add up unless they are fed back."""
    generator = np.random.default_rng(zlib.crc32(box.encode()))
    return generator.uniform(-1, 1, ELEMENT_COUNT).astype(np.float32)


def compute_loss(model):
    return sum(float(np.abs(model[name]).mean(dtype=np.float64)) for name in model)


def train(model, context):
    box = context.data_options["box"]
    model[box] += create_delta(box)
    return TrainResult(model, SAMPLE_COUNT)


def evaluate(model, context):
    return EvaluationResult(SAMPLE_COUNT, {"loss": compute_loss(model)})

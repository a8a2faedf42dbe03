"""Trainers that fail on request, and their installation on a site."""

import textwrap
from pathlib import Path

import numpy as np
import pytest
from support.policies import write_policy

from lomara.protocol.tensors import serialize_tensors

TRAINER = """
import os, sys, time
from pathlib import Path
from lomara.trainer import EvaluationResult, TrainResult
STEP = 1
def train(model, context):
    return TrainResult({"weight": model["weight"] + STEP}, 1)
"""


@pytest.fixture(autouse=True)
def set_model(worker):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(2, np.float32)}))


def install_trainer(directory: Path, source: str = "", **keys: object) -> Path:
    (directory / "code").mkdir(exist_ok=True)
    (directory / "code/main.py").write_text(TRAINER + textwrap.dedent(source))
    trainers = {"trainer": {"entry": "main", "directory": "code"}}
    return write_policy(directory, **{"trainers": trainers, **keys})

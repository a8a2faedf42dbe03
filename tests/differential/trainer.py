"""Runs the workload on a real agent, at the pace that the test sets."""

import json
import time
from fractions import Fraction
from pathlib import Path

import numpy as np

from differential.workload import (
    compute_arrays,
    compute_scalars,
    get_sample_count,
    get_work_fraction,
    train_tensor,
)
from lomara.trainer import EvaluationResult, Model, TaskContext, TrainResult


def get_marker_path(directory: Path, task: str, site: str, version: int) -> Path:
    """The test creates this file when the site may finish its training on the version."""
    return directory / f"{task}-{site}-{version}"


def find_last_start(directory: Path, box: str) -> int:
    """Return the latest version that the box has begun to train, or -1."""
    return max((int(path.suffix[1:]) for path in directory.glob(f"{box}.*")), default=-1)


def _log_local_tensor(model: Model, context: TaskContext, trained: np.ndarray) -> None:
    path = Path(context.data_options["marker_directory"], f"local-{context.data_options['box']}")
    with path.open("a") as file:
        file.write(json.dumps([context.task, model["personal"].tolist(), trained.tolist()]) + "\n")


def train(model: Model, context: TaskContext) -> TrainResult:
    box, version = context.data_options["box"], context.base_version
    site = box.partition("-")[0]
    directory = Path(context.data_options["marker_directory"])
    (directory / f"{box}.{version}").touch()
    (directory / f"devices.{len(context.devices)}").touch()
    while not get_marker_path(directory, context.task, site, version).exists():
        time.sleep(0.01)
    key = (context.config["seed"], context.task, box)
    trained = {name: train_tensor(*key, version, name, base) for name, base in model.items()}
    trained |= {name: model[name] for name in context.config["frozen_names"]}
    if context.config["has_local_tensors"]:
        _log_local_tensor(model, context, trained["personal"])
    scalars = compute_scalars(*key, "train", model)
    count = Fraction(get_sample_count(*key))
    return TrainResult(trained, count, scalars, get_work_fraction(*key, version))


def evaluate(model: Model, context: TaskContext) -> EvaluationResult:
    key = (context.config["seed"], context.task, context.data_options["box"], "held-out")
    arrays = compute_arrays(*key[:-1], model)
    return EvaluationResult(Fraction(get_sample_count(*key)), compute_scalars(*key, model), arrays)

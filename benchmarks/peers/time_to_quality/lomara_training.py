"""The trainer of Lomara's boxes."""

import os

from learning import train_arrays

from lomara.trainer import Model, TaskContext, TrainResult


def train(model: Model, context: TaskContext) -> TrainResult:
    options = context.data_options
    os.environ["PEER_DATA_DIRECTORY"] = str(context.data_path)
    arguments = (options["seed"], options["box_index"], options["box_count"])
    return TrainResult(*train_arrays(model, *arguments, context.base_version))

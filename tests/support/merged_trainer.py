"""A trainer whose results differ for every box and task."""

import numpy as np

from lomara.trainer import EvaluationResult, TrainResult

# By the config's `role`, then by the dataset's option `index`.
SAMPLE_COUNTS = {
    "common": (1000, 300, 50),
    "rare": (90, 10, 400),
    "partial": (7, 0, 21),
    "capped": (20, 600, 400),
}
DELTAS = {
    "common": (1.0, 2.0, -1.5),
    "rare": (1.5, -2.0, 0.5),
    "partial": (-1.0, np.nan, 2.0),
    "capped": (0.5, 3.0, 1.0),
}
COUNTER_DELTAS = (40, 900, 5)


def get_result(context):
    role, index = context.config["role"], context.data_options["index"]
    value = DELTAS[role][index]
    return SAMPLE_COUNTS[role][index], {"loss": value, "prevalence": 2 * value}


def train(model, context):
    sample_count, scalars = get_result(context)
    for name, tensor in model.items():
        is_counter = name.endswith("count")
        tensor += COUNTER_DELTAS[context.data_options["index"]] if is_counter else scalars["loss"]
    return TrainResult(model, sample_count, scalars)


def evaluate(model, context):
    return EvaluationResult(*get_result(context))

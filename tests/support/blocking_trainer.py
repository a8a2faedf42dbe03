"""A trainer whose calls wait for as long as a file beside its dataset says so."""

import json
import time

from lomara.trainer import EvaluationResult, TrainResult

# Maps "TASK/train" or "TASK/evaluate" to the first base version on which that call waits.
BLOCK_FILE_NAME = "blocked_versions.json"
STATISTICS = {"norm.running_mean": 3.0, "norm.running_var": 0.25}
SAMPLE_COUNT = 10


def get_step(box_step, config, base_version):
    """The box with step 3 multiplies it by the task's `factor` on version 1."""
    return box_step * (config.get("factor", 1) if (box_step, base_version) == (3, 1) else 1)


def train(model, context):
    _wait_while_blocked(context, "train")
    step = get_step(context.data_options["step"], context.config, context.base_version)
    for name, tensor in model.items():
        if name in STATISTICS:
            tensor[...] = STATISTICS[name]
        else:
            tensor += 1 if name.endswith("num_batches_tracked") else step
    return TrainResult(model, SAMPLE_COUNT, {"loss": 0.25})


def evaluate(model, context):
    _wait_while_blocked(context, "evaluate")
    loss = context.data_options["step"] / (1 + context.base_version)
    return EvaluationResult(SAMPLE_COUNT, {"loss": loss})


def _wait_while_blocked(context, call_name):
    path, key = context.data_path.with_name(BLOCK_FILE_NAME), f"{context.task}/{call_name}"
    while context.base_version >= json.loads(path.read_bytes()).get(key, float("inf")):
        time.sleep(0.1)

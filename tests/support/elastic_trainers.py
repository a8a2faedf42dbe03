"""Trainers whose usual work is 20 steps, each of which adds 1 to every tensor."""

import logging
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor

from lomara.trainer import MergedResult, Model, TaskContext, TrainResult

USUAL_STEP_COUNT = 20
GATE_STEP = 4  # With `gate` in the config, that step waits for the file `open`.


def add_steps(model: Model, step_count: int) -> TrainResult:
    return TrainResult({name: tensor + step_count for name, tensor in model.items()}, 10)


def iterate(model: Model, context: TaskContext) -> TrainResult:
    step_count = 0
    for step in context.iterate_steps(context.config.get("usual_count", USUAL_STEP_COUNT)):
        if step == context.config.get("break_step"):
            break
        if step == GATE_STEP and context.config.get("gate"):
            (context.state_directory / "waiting").touch()
            while not (context.state_directory / "open").exists():
                time.sleep(0.01)
        time.sleep(context.config.get("step_seconds", 0))
        step_count += 1
    return add_steps(model, step_count)


def read_fraction(model: Model, context: TaskContext) -> TrainResult:
    return add_steps(model, round(USUAL_STEP_COUNT * context.work_fraction))


def round_to_epochs(model: Model, context: TaskContext) -> TrainResult:
    return add_steps(model, USUAL_STEP_COUNT * max(1, round(context.work_fraction)))


def ignore_fraction(model: Model, context: TaskContext) -> TrainResult:
    logging.getLogger(__name__).warning("training with %s", context)
    return add_steps(model, USUAL_STEP_COUNT)


def report_fraction(model: Model, context: TaskContext) -> TrainResult:
    result = add_steps(model, context.config["step_count"])
    result.work_fraction = context.config["step_count"] / USUAL_STEP_COUNT
    return result


def train_in_subprocess(model: Model, context: TaskContext) -> TrainResult:
    """Call the function that the config names, as torch.multiprocessing.spawn does."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        return executor.submit(globals()[context.config["function"]], dict(model), context).result()


class Merged:
    def train(self, model: Model, context: TaskContext) -> TrainResult:
        return iterate(model, context)

    def train_merged(
        self, models: dict[str, Model], contexts: dict[str, TaskContext]
    ) -> MergedResult:
        step_count = len(list(next(iter(contexts.values())).iterate_steps(USUAL_STEP_COUNT)))
        return MergedResult({x: add_steps(models[x], step_count).model for x in models}, 10)

"""Runs an unedited NVFlare Client API script. Requires the extra `lomara[nvflare]`.

Each call runs the script in a new interpreter, as NVFlare does with `launch_once=False`.
"""

import os
import pickle
import shlex
import subprocess
import sys
from pathlib import Path
from typing import Literal

from lomara.agent.work import WorkError
from lomara.nvflare.script_process import (
    EVALUATION_TASK,
    TRAIN_TASK,
    ScriptFailure,
    ScriptRequest,
    ScriptResult,
    write_message,
)
from lomara.runtime.files import create_memory_file
from lomara.trainer import EvaluationResult, Model, TaskContext, TrainResult

__all__ = ["ScriptRunner"]


class ScriptRunner:
    """A trainer. `script_args` may have the fields of TaskContext: "--lr {config[rate]}"."""

    def __init__(
        self, script: str, script_args: str = "", framework: Literal["pytorch", "numpy"] = "pytorch"
    ) -> None:
        if framework not in ("pytorch", "numpy"):
            raise ValueError(f"framework={framework!r}; expected 'pytorch' or 'numpy'")
        self._script = Path(script).resolve(strict=True)
        self._arguments = shlex.split(script_args)
        self._framework = framework

    def train(self, model: Model, context: TaskContext) -> TrainResult:
        result = self._run_script(TRAIN_TASK, model, context)
        if not (trained := result.params):
            raise ValueError(f"{self._script.name} sent an FLModel without params for training")
        if result.is_difference:
            # An omitted local tensor stays omitted, so that the box reports its lost training.
            shared = {name: model[name] for name in model if name not in model.unshared_names}
            trained = shared | {name: model[name] + delta for name, delta in trained.items()}
        # NVFlare takes the metrics beside params as an evaluation of the received model.
        scalars = result.scalars or {}
        return TrainResult(trained, result.sample_count, scalars, has_base_scalars=True)

    def evaluate(self, model: Model, context: TaskContext) -> EvaluationResult | None:
        result = self._run_script(EVALUATION_TASK, model, context)
        if result.scalars is None:
            return None
        return EvaluationResult(result.sample_count, result.scalars)

    def _format_arguments(self, context: TaskContext) -> list[str]:
        """Each is formatted separately, so a task's config cannot add an argument."""
        names = ("task", "config", "dataset", "data_path", "data_options", "state_directory")
        fields = {name: getattr(context, name) for name in names}
        try:
            return [argument.format_map(fields) for argument in self._arguments]
        except KeyError as error:
            error.add_note(f"script_args {self._arguments} names a key that this lease lacks")
            raise

    def _run_script(self, task_name: str, model: Model, context: TaskContext) -> ScriptResult:
        request = ScriptRequest(
            argv=[str(self._script), *self._format_arguments(context)],
            module_paths=[str(self._script.parent), *map(os.path.abspath, sys.path)],
            working_directory=os.path.abspath(context.state_directory),
            framework=self._framework,
            task_name=task_name,
            job_id=context.task,
            site_name=str(context.data_options.get("site_name", "site-1")),
            current_round=context.base_version,
            total_rounds=context.config.get("num_rounds"),
            model=model,
        )
        with open(create_memory_file("nvflare-exchange"), "w+b") as file:
            write_message(file, request)
            command = [sys.executable, "-P", "-u", "-m", "lomara.nvflare", str(file.fileno())]
            exit_status = subprocess.run(command, pass_fds=[file.fileno()]).returncode
            file.seek(0)
            try:
                reply = pickle.load(file)
            except (EOFError, pickle.UnpicklingError):  # The process wrote no complete reply.
                reply = None
        if isinstance(reply, ScriptResult):
            return reply
        if not isinstance(reply, ScriptFailure):
            if exit_status == 0:
                raise RuntimeError(
                    f"{self._script.name} ended without send() for task {task_name!r}"
                )
            reply = ScriptFailure("trainer_exited", f"its process exited with status {exit_status}")
        error = WorkError(reply.error_type)
        error.add_note(f"{self._script.name} failed: {reply.message}")
        raise error

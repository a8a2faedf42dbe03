"""Runs an unedited NVFlare Client API script. Requires the extra `lomara[nvflare]`.

Each lease runs the script from its start, as NVFlare does with `launch_once=False`.
"""

import contextlib
import copy
import os
import runpy
import shlex
import sys
from collections.abc import Iterator
from numbers import Real
from pathlib import Path
from typing import Any, Literal

import numpy as np
from nvflare.apis.fl_constant import FLMetaKey
from nvflare.client import FLModel, ParamsType
from nvflare.client import api as client_api
from nvflare.client.api_spec import CLIENT_API_KEY
from nvflare.client.config import ConfigKey
from nvflare.client.in_process.api import InProcessClientAPI
from nvflare.fuel.data_event.data_bus import DataBus

from lomara.trainer import EvaluationResult, Model, TaskContext, TrainResult

__all__ = ["ScriptRunner"]

_TRAIN_TASK, _EVALUATION_TASK = "train", "validate"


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
        result = self._run_script(_TRAIN_TASK, model, context)
        if not result.params:
            raise ValueError(f"{self._script.name} sent an FLModel without params for training")
        trained = result.params
        if result.params_type == ParamsType.DIFF:
            base = self._copy_params(model)
            trained = {**base, **{name: base[name] + delta for name, delta in trained.items()}}
        return TrainResult(trained, *_read_metrics(result))

    def evaluate(self, model: Model, context: TaskContext) -> EvaluationResult | None:
        result = self._run_script(_EVALUATION_TASK, model, context)
        return EvaluationResult(*_read_metrics(result)) if result.metrics else None

    def _copy_params(self, model: Model) -> Any:
        """A DIFF needs the base, which the script could otherwise change in place."""
        if self._framework == "pytorch":
            return model.to_state_dict()
        params = copy.copy(model)
        params.update({name: np.array(model[name]) for name in model})
        return params

    def _format_arguments(self, context: TaskContext) -> list[str]:
        """Each is formatted separately, so a task's config cannot add an argument."""
        names = ("task", "config", "dataset", "data_path", "data_options", "state_directory")
        fields = {name: getattr(context, name) for name in names}
        try:
            return [argument.format_map(fields) for argument in self._arguments]
        except KeyError as error:
            error.add_note(f"script_args {self._arguments} names a key that this lease lacks")
            raise

    def _run_script(self, task_name: str, model: Model, context: TaskContext) -> FLModel:
        exchange = {
            ConfigKey.EXCHANGE_FORMAT: self._framework,
            ConfigKey.TRAIN_TASK_NAME: _TRAIN_TASK,
            ConfigKey.EVAL_TASK_NAME: _EVALUATION_TASK,
            ConfigKey.SUBMIT_MODEL_TASK_NAME: "submit_model",
        }
        metadata = {
            FLMetaKey.JOB_ID: context.task,
            FLMetaKey.SITE_NAME: str(context.data_options.get("site_name", "site-1")),
            ConfigKey.TASK_NAME: task_name,
            ConfigKey.TASK_EXCHANGE: exchange,
        }
        received = FLModel(
            params=self._copy_params(model),
            current_round=context.base_version,
            total_rounds=context.config.get("num_rounds"),
        )
        api = _LeaseClientAPI(metadata, received)
        DataBus().put_data(CLIENT_API_KEY, api)
        client_api.context_dict.clear()  # Otherwise init() keeps the previous lease's API.
        process_id = os.getpid()
        try:
            with _enter_script(self._script, self._format_arguments(context), context):
                runpy.run_path(str(self._script), run_name="__main__")
        except _LeaseEnded:
            pass
        except SystemExit as error:
            if error.code or os.getpid() != process_id:
                raise
        finally:
            api.close()
            DataBus().put_data(CLIENT_API_KEY, None)
            client_api.context_dict.clear()
        if api.result is None:
            raise RuntimeError(f"{self._script.name} ended without send() for task {task_name!r}")
        return api.result


class _LeaseEnded(BaseException):
    """Ends a script that calls receive() again without checking is_running()."""


class _LeaseClientAPI(InProcessClientAPI):  # type: ignore[misc]
    def __init__(self, metadata: dict[str, Any], received: FLModel) -> None:
        super().__init__(metadata)
        self._received = received
        self.result: FLModel | None = None

    def is_running(self) -> bool:
        return self.result is None

    def receive(self, timeout: float | None = None) -> FLModel:
        if self.result is not None:
            raise _LeaseEnded
        return self._received

    def send(self, model: FLModel, clear_cache: bool = True) -> None:
        # The script can go on to change its tensors, which may also be on a GPU.
        self.result = copy.copy(model)
        self.result.params = {name: _copy_tensor(x) for name, x in (model.params or {}).items()}

    def shutdown(self) -> None:
        pass


@contextlib.contextmanager
def _enter_script(script: Path, arguments: list[str], context: TaskContext) -> Iterator[None]:
    """The working directory is the task's own, like a job's workspace."""
    previous = sys.argv, sys.path
    sys.argv = [str(script), *arguments]
    sys.path = [str(script.parent), *map(os.path.abspath, sys.path)]
    try:
        with contextlib.chdir(context.state_directory):
            yield
    finally:
        sys.argv, sys.path = previous


def _copy_tensor(tensor: Any) -> Any:
    return tensor.detach().to("cpu", copy=True) if hasattr(tensor, "detach") else np.array(tensor)


def _read_metrics(result: FLModel) -> tuple[int, dict[str, float]]:
    """Return the weight that NVFlare's FedAvg gives the result, and its numeric metrics."""
    metrics = {name: np.asarray(_copy_tensor(x)) for name, x in (result.metrics or {}).items()}
    scalars = {
        x: y.item() for x, y in metrics.items() if y.size == 1 and isinstance(y.item(), Real)
    }
    return round((result.meta or {}).get(FLMetaKey.NUM_STEPS_CURRENT_ROUND, 1)), scalars

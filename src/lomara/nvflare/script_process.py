"""The process that runs an NVFlare script once. Its reply replaces the request in a memory file."""

import contextlib
import copy
import json
import math
import os
import pickle
import runpy
import signal
import sys
import traceback
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from fractions import Fraction
from numbers import Real
from pathlib import Path
from typing import IO, Any

import numpy as np
from nvflare.apis.fl_constant import FLMetaKey
from nvflare.app_common.utils.fl_model_utils import FLModelUtils
from nvflare.client import FLModel, ParamsType
from nvflare.client.api_spec import CLIENT_API_KEY
from nvflare.client.config import ConfigKey
from nvflare.client.in_process.api import InProcessClientAPI
from nvflare.fuel.data_event.data_bus import DataBus

from lomara.agent.training.execution import get_error_type
from lomara.agent.training.naming import watch_optimizers
from lomara.agent.training.sources import limit_bytecode_caching
from lomara.agent.work import WorkError
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import Array
from lomara.protocol.tensors.arrays import convert_tensors
from lomara.runtime.children import exit_with_parent
from lomara.trainer import Model, Tensors

TRAIN_TASK, EVALUATION_TASK = "train", "validate"
# For the threads and the exit handlers that a script leaves, such as a writer of checkpoints.
_EXIT_TIMEOUT_SECONDS = 10
_REQUEST_VARIABLE = "LOMARA_NVFLARE_REQUEST"


@dataclass(frozen=True, kw_only=True)
class ScriptRequest:
    argv: list[str]
    module_paths: list[str]
    working_directory: str  # The task's own, like a job's workspace.
    framework: str
    task_name: str
    job_id: str
    site_name: str
    current_round: int
    total_rounds: object
    model: Model


@dataclass(frozen=True)
class ScriptResult:
    params: dict[str, Array]
    is_difference: bool
    sample_count: int | Fraction
    scalars: dict[str, float] | None  # None: the FLModel has no metrics.


@dataclass(frozen=True)
class ScriptFailure:
    error_type: str
    message: str


def write_message(file: IO[bytes], message: ScriptRequest | ScriptResult | ScriptFailure) -> None:
    file.seek(0)
    file.truncate()
    pickle.dump(message, file, pickle.HIGHEST_PROTOCOL)
    file.flush()


def serve_request(descriptor: int) -> None:
    os.set_inheritable(descriptor, False)
    limit_bytecode_caching()
    process_id = os.getpid()
    with open(descriptor, "r+b", closefd=False) as file, contextlib.ExitStack() as checks:
        file.seek(0)
        request: ScriptRequest = pickle.load(file)
        file.truncate(0)
        api = _LeaseClientAPI(request, file, checks)
        DataBus().put_data(CLIENT_API_KEY, api)
        offer_replicas(request)
        sys.argv, sys.path = request.argv, request.module_paths
        try:
            os.chdir(request.working_directory)
            runpy.run_path(request.argv[0], run_name="__main__")
        except _LeaseEnded:
            pass
        except BaseException as error:
            if os.getpid() != process_id:  # A child that the script has forked.
                raise
            if not isinstance(error, SystemExit) or error.code:
                traceback.print_exception(error)
                message = "".join(traceback.format_exception_only(error)).strip()
                if api.is_running():  # Otherwise its result stands, and the log has the error.
                    write_message(file, ScriptFailure(get_error_type(error), message))
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(_EXIT_TIMEOUT_SECONDS)


def offer_replicas(request: ScriptRequest) -> None:
    """Give a Client API to each replica: a process that runs the script again, for another device.

    Lightning starts those as `python SCRIPT`, so only sitecustomize runs before them.
    """
    paths = (str(Path(__file__).with_name("startup")), os.environ.get("PYTHONPATH"))
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    os.environ["LOMARA_NVFLARE_SCRIPT"] = request.argv[0]
    os.environ["LOMARA_NVFLARE_PATH"] = os.pathsep.join(request.module_paths)
    os.environ[_REQUEST_VARIABLE] = json.dumps(vars(request) | {"model": None})


def install_replica_api() -> None:
    exit_with_parent(os.getppid())  # It would wait for the first process in a collective.
    limit_bytecode_caching()
    request = ScriptRequest(**json.loads(os.environ[_REQUEST_VARIABLE]))
    DataBus().put_data(CLIENT_API_KEY, _ReplicaClientAPI(request))


class _LeaseEnded(BaseException):
    """Ends a script that calls receive() again without checking is_running()."""


class _SingleTaskClientAPI(InProcessClientAPI):  # type: ignore[misc]
    def __init__(self, request: ScriptRequest) -> None:
        self._identity = {FLMetaKey.JOB_ID: request.job_id, FLMetaKey.SITE_NAME: request.site_name}
        exchange = {
            ConfigKey.EXCHANGE_FORMAT: request.framework,
            ConfigKey.TRAIN_TASK_NAME: TRAIN_TASK,
            ConfigKey.EVAL_TASK_NAME: EVALUATION_TASK,
            ConfigKey.SUBMIT_MODEL_TASK_NAME: "submit_model",
            ConfigKey.LAUNCH_ONCE: False,
        }
        task = {ConfigKey.TASK_NAME: request.task_name, ConfigKey.TASK_EXCHANGE: exchange}
        super().__init__(self._identity | task)
        self._request = request
        self._has_sent = False

    def is_running(self) -> bool:
        return not self._has_sent

    def shutdown(self) -> None:
        pass

    def _create_model(self, params: Any) -> FLModel:
        return FLModel(
            params=params,
            current_round=self._request.current_round,
            total_rounds=self._request.total_rounds,
            meta=dict(self._identity),
        )


class _ReplicaClientAPI(_SingleTaskClientAPI):
    """As in NVFlare, a rank above 0 gets its params from rank 0, and sends nothing."""

    def receive(self, timeout: float | None = None) -> FLModel:
        if self._has_sent:
            sys.exit()
        return self._create_model(None)

    def send(self, model: FLModel, clear_cache: bool = True) -> None:
        self._has_sent = True

    def clear(self) -> None:
        """Lightning's callback calls this on every rank, once rank 0 has sent."""
        self._has_sent = True


class _LeaseClientAPI(_SingleTaskClientAPI):
    def __init__(
        self, request: ScriptRequest, reply_file: IO[bytes], checks: contextlib.ExitStack
    ) -> None:
        super().__init__(request)
        self._reply_file, self._checks = reply_file, checks
        self._received: FLModel | None = None
        self._check_params: Callable[[Tensors], None] = lambda params: None

    def receive(self, timeout: float | None = None) -> FLModel:
        if self._has_sent:
            raise _LeaseEnded
        if self._received is None:
            self._received = self._create_model(self._copy_params())
            self._check_params = self._checks.enter_context(watch_optimizers(self._request.model))
            if "torch" in sys.modules:
                from lomara.protocol.tensors.state_dict_loads import check_state_dict_loads

                self._checks.enter_context(check_state_dict_loads([self._request.model]))
        return self._received

    def send(self, model: FLModel, clear_cache: bool = True) -> None:
        # As NVFlare's server receives it, which also finds metrics in `meta`.
        sent = FLModelUtils.from_shareable(FLModelUtils.to_shareable(_omit_unnamed_metric(model)))
        result = ScriptResult(
            _convert_params(sent.params or {}) if self._request.task_name == TRAIN_TASK else {},
            sent.params_type == ParamsType.DIFF,
            _convert_step_count(sent.meta.get(FLMetaKey.NUM_STEPS_CURRENT_ROUND)),
            _select_scalars(sent.metrics),
        )
        self._check_params(result.params)
        write_message(self._reply_file, result)
        self._has_sent = True

    def _copy_params(self) -> Any:
        """Only now is PyTorch imported, because a script may first set its environment."""
        model = self._request.model
        if self._request.framework == "pytorch":
            return model.to_state_dict()
        params = copy.copy(model)
        params.update({name: np.array(model[name]) for name in model})
        return params


def _omit_unnamed_metric(model: FLModel) -> FLModel:
    """Return a copy. A script may send a plain number, which from_shareable would refuse."""
    model = copy.copy(model)
    model.meta = dict(model.meta or {})
    if not isinstance(model.metrics, dict):
        model.metrics = None
    if not isinstance(model.meta.get(FLMetaKey.INITIAL_METRICS), dict):
        model.meta.pop(FLMetaKey.INITIAL_METRICS, None)
    return model


def _convert_params(params: Mapping[str, Any]) -> dict[str, Array]:
    tensors = {x: y if hasattr(y, "detach") else np.asarray(y) for x, y in params.items()}
    try:
        return convert_tensors(tensors)
    except LomaraError as error:
        raise WorkError("invalid_tensors") from error


def _convert_step_count(value: Any) -> int | Fraction:
    """Return the weight that NVFlare's FedAvg gives a result."""
    try:
        weight = float(value)
    except (TypeError, ValueError, OverflowError):
        return 1
    if not (math.isfinite(weight) and weight > 0):
        return 1
    return int(weight) if weight.is_integer() else Fraction(weight)


def _select_scalars(metrics: object) -> dict[str, float] | None:
    """Return the numbers and the one-element tensors. NVFlare's FedAvg also skips any list."""
    if not (isinstance(metrics, Mapping) and metrics):
        return None
    scalars = {}
    for name, value in metrics.items():
        if hasattr(value, "shape") and math.prod(value.shape) == 1:
            value = (value if hasattr(value, "detach") else np.asarray(value)).item()
        if isinstance(value, Real):
            scalars[str(name)] = float(value)
    return scalars

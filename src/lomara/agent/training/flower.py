"""Runs an unedited Flower NumPyClient, Client or ClientApp. Requires the extra `lomara[flower]`.

It sends the messages of Flower's FedAvg strategy. Arrays are in the order of the submitted model.
"""

import hashlib
import secrets
import time
import tomllib
import uuid
from collections.abc import Callable, Mapping
from fractions import Fraction
from pathlib import Path
from typing import Any, Self, cast

import msgspec
import numpy as np
from flwr.app import (
    DEFAULT_TTL,
    Array,
    ArrayRecord,
    ConfigRecord,
    Context,
    Error,
    Message,
    MessageType,
    Metadata,
    RecordDict,
    UserConfig,
)
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp
from flwr.common import (
    Code,
    Config,
    EvaluateIns,
    FitIns,
    NDArray,
    NDArrays,
    ndarrays_to_parameters,
    parameters_to_ndarrays,
)
from flwr.common.config import flatten_dict
from flwr.common.constant import SUPERLINK_NODE_ID, ErrorCode
from flwr.common.serde import recorddict_from_proto, recorddict_to_proto
from flwr.compat.common import recorddict_compat
from flwr.proto.recorddict_pb2 import RecordDict as RecordDictProto

from lomara.agent.training.flower_mods import intercept_replies
from lomara.protocol.tensors.naming import is_positional
from lomara.protocol.tensors.positions import UnorderedTensors, create_order_error
from lomara.runtime.files import write_file_atomically
from lomara.trainer import EvaluationResult, Model, TaskContext, Tensors, TrainResult

_STATE_FILE_NAME = "flower-state.v1.pb"
_NODE_ID_FILE_NAME = "flower-node-id.v1.txt"
_SAMPLE_COUNT_KEY = "num-examples"
_MAX_NODE_ID = 2**32 - 1  # The largest seed of numpy.random.seed.
_USER_DEFINED_DTYPE = 2  # As numpy.dtype.isbuiltin.


def adapt_flower_client(target: object) -> object:
    """Return a trainer for a Flower client or app, and any other target as it is."""
    if isinstance(target, NumPyClient | Client):
        client = target.to_client()
        return _PositionalTrainer(ClientApp(client_fn=lambda context: client))
    if isinstance(target, ClientApp):
        # ClientApp has no public attribute that tells which of its two message formats it reads.
        if target._call is None:
            return _RecordTrainer(target)
        return _PositionalTrainer(target)
    return target


class _App:
    def __init__(self, app: ClientApp, has_group_id: bool) -> None:
        self.function = app
        self.has_group_id = has_group_id  # Only the strategies of flwr.server set it.
        self._project_path = Path("pyproject.toml").absolute()

    def read_default_config(self) -> UserConfig:
        """The site may replace the file between leases, which does not restart the process."""
        path = self._project_path
        tools = tomllib.loads(path.read_text()).get("tool", {}) if path.exists() else {}
        return flatten_dict(tools.get("flwr", {}).get("app", {}).get("config"))


class _PositionalTrainer:
    """For an app made from `client_fn`."""

    def __init__(self, app: ClientApp) -> None:
        self._app = _App(app, has_group_id=True)

    def train(self, model: Model, context: TaskContext) -> TrainResult:
        config = _get_config(MessageType.TRAIN, context)
        instruction = FitIns(ndarrays_to_parameters(_list_arrays(model)), config)
        content = recorddict_compat.fitins_to_recorddict(instruction, keep_input=False)
        reply, state = _call_app(self._app, MessageType.TRAIN, model, content, context)
        _save_state(state, context)
        result = recorddict_compat.recorddict_to_fitres(reply, keep_input=False)
        if result.status.code != Code.OK:
            raise RuntimeError(result.status.message)
        trained = _name_arrays(parameters_to_ndarrays(result.parameters), model)
        return TrainResult(trained, result.num_examples, _select_numbers(result.metrics))

    def evaluate(self, model: Model, context: TaskContext) -> EvaluationResult | None:
        config = _get_config(MessageType.EVALUATE, context)
        instruction = EvaluateIns(ndarrays_to_parameters(_list_arrays(model)), config)
        content = recorddict_compat.evaluateins_to_recorddict(instruction, keep_input=False)
        reply, state = _call_app(self._app, MessageType.EVALUATE, model, content, context)
        _save_state(state, context)
        result = recorddict_compat.recorddict_to_evaluateres(reply)
        if result.status.code != Code.OK:
            return None
        scalars = {**_select_numbers(result.metrics), "loss": result.loss}
        return EvaluationResult(result.num_examples, scalars)


class _RecordTrainer:
    """For an app with `@app.train()` and, optionally, `@app.evaluate()`."""

    def __init__(self, app: ClientApp) -> None:
        self._app = _App(app, has_group_id=False)

    def train(self, model: Model, context: TaskContext) -> TrainResult:
        reply, state = self._send_model(MessageType.TRAIN, model, context)
        (arrays,) = reply.array_records.values()
        if (keys := _list_positional_keys(arrays, model)) is not None:
            trained = _name_arrays([arrays[key].numpy() for key in keys], model)
        else:
            trained = _convert_reply({name: x.numpy() for name, x in arrays.items()}, model)
        _save_state(state, context)
        return TrainResult(trained, *self._read_metrics(reply))

    def evaluate(self, model: Model, context: TaskContext) -> EvaluationResult | None:
        if f"{MessageType.EVALUATE}.default" not in self._app.function._registered_funcs:
            return None
        reply, state = self._send_model(MessageType.EVALUATE, model, context)
        _save_state(state, context)
        return EvaluationResult(*self._read_metrics(reply))

    def _send_model(
        self, message_type: str, model: Model, context: TaskContext
    ) -> tuple[RecordDict, bytes]:
        config = _create_config_record(message_type, context)
        record_type = _ModelRecord if model.is_ordered else _UnorderedRecord
        content = RecordDict({"arrays": record_type(model), "config": config})
        try:
            return _call_app(self._app, message_type, model, content, context)
        except _ReplyError as error:
            # Flower's clipping and noise mods refuse a reply whose order is not the message's.
            if error.code == ErrorCode.MOD_FAILED_PRECONDITION and not model.is_ordered:
                raise create_order_error("a mod of the app compares arrays by position") from error
            raise

    def _read_metrics(self, reply: RecordDict) -> tuple[int | Fraction, dict[str, float]]:
        (metrics,) = reply.metric_records.values()
        numbers = _select_numbers(metrics)
        count = numbers.pop(_SAMPLE_COUNT_KEY)  # Flower's FedAvg also weights by a fraction.
        return int(count) if count == int(count) else Fraction(count), numbers


class _ModelRecord(ArrayRecord):
    """An ArrayRecord that gives its arrays by position only if their order was declared."""

    def __init__(self, model: Model) -> None:
        super().__init__({name: Array(_widen_array(array)) for name, array in model.items()})
        self._model = model

    def to_numpy_ndarrays(self, *, keep_input: bool = True) -> NDArrays:
        _require_order(self._model, "the app or one of its mods calls to_numpy_ndarrays")
        return super().to_numpy_ndarrays(keep_input=keep_input)

    def to_torch_state_dict(self, *, keep_input: bool = True) -> Any:
        return self._model.create_state_dict(super().to_torch_state_dict(keep_input=keep_input))

    def copy(self) -> Self:
        record = super().copy()
        record._model = self._model
        return record


class _UnorderedRecord(UnorderedTensors, _ModelRecord):
    pass


class _ReplyError(RuntimeError):
    """The app answered with an error message."""

    def __init__(self, error: Error) -> None:
        super().__init__(error.reason)
        self.code = error.code


def _load_node_id(context: TaskContext) -> int:
    """Apps seed their noise with the ID, so it differs among boxes and no server knows it."""
    path = context.state_directory / _NODE_ID_FILE_NAME
    if not path.exists():
        # Flower reserves 0 and 1 for its server.
        write_file_atomically(path, b"%d" % (2 + secrets.randbelow(_MAX_NODE_ID - 1)), mode=0o600)
    return int(path.read_bytes())


def _load_state(context: TaskContext) -> bytes:
    path = context.state_directory / _STATE_FILE_NAME
    return path.read_bytes() if path.exists() else b""


def _save_state(state: bytes, context: TaskContext) -> None:
    if state != _load_state(context):
        write_file_atomically(context.state_directory / _STATE_FILE_NAME, state, mode=0o600)


def _call_app(
    app: _App, message_type: str, model: Model, content: RecordDict, context: TaskContext
) -> tuple[RecordDict, bytes]:
    """Return the reply's content, and the app's next state for _save_state."""
    node_id = _load_node_id(context)
    data_path = {} if context.data_path is None else {"data-path": str(context.data_path)}
    run_id = int.from_bytes(hashlib.sha256(context.task.encode()).digest()[:8])
    flower_context = Context(
        run_id=run_id,
        node_id=node_id,
        node_config=cast(UserConfig, data_path | context.data_options),
        state=recorddict_from_proto(RecordDictProto.FromString(_load_state(context))),
        run_config=cast(UserConfig, {**app.read_default_config(), **context.config}),
    )
    metadata = Metadata(
        run_id=run_id,
        message_id=uuid.uuid4().hex,
        src_node_id=SUPERLINK_NODE_ID,
        dst_node_id=node_id,
        reply_to_message_id="",
        group_id=str(_get_round(message_type, context)) if app.has_group_id else "",
        created_at=time.time(),
        ttl=DEFAULT_TTL,
        message_type=message_type,
    )
    # The public constructor works only inside a ServerApp.
    message = Message(content=content, metadata=metadata)  # type: ignore[call-overload]
    if message_type == MessageType.TRAIN and model.unshared_names:
        reply = _train_with_unshared_tensors(app.function, model, message, flower_context)
    else:
        reply = app.function(message, flower_context)
    if reply.has_error():
        raise _ReplyError(reply.error)
    return reply.content, recorddict_to_proto(flower_context.state).SerializeToString()


def _train_with_unshared_tensors(
    app: ClientApp, model: Model, message: Message, context: Context
) -> Message:
    """The mods see the frozen and local tensors unchanged, and their changes to them are undone."""
    app_arrays: dict[str, Array] = {}  # By name.

    def reset_array(name: str, array: Array) -> Array:
        app_arrays[name] = array
        return Array(_widen_array(model[name]))

    app = intercept_replies(app, lambda reply: _replace_unshared_arrays(reply, model, reset_array))
    if not (reply := app(message, context)).has_error():
        _replace_unshared_arrays(reply, model, app_arrays.get)
    return reply


def _replace_unshared_arrays(
    reply: Message, model: Model, get_replacement: Callable[[str, Array], Array]
) -> None:
    """Replace the reply's record too, since the app may keep the same one in its state."""
    for record_key, record in list(reply.content.array_records.items()):
        reply.content[record_key] = replaced = record.copy()
        keys = _list_positional_keys(record, model)
        for key, name in zip(keys or record, record if keys is None else model, strict=False):
            if name in model.unshared_names:
                replaced[key] = get_replacement(name, record[key])


def _get_round(message_type: str, context: TaskContext) -> int:
    """Flower's round N trains version N - 1, and then evaluates version N."""
    return context.base_version + (message_type == MessageType.TRAIN)


def _get_config(message_type: str, context: TaskContext) -> Config:
    """A NumPyClient's config has only scalars, so an array arrives as JSON."""
    config: Config = {"server-round": _get_round(message_type, context)}
    for key, value in context.config.items():
        config[key] = msgspec.json.encode(value).decode() if isinstance(value, list) else value
    return config


def _create_config_record(message_type: str, context: TaskContext) -> ConfigRecord:
    """A record's array is flat and has one type. Any other stays JSON."""
    record = ConfigRecord({**_get_config(message_type, context)})
    for key, value in context.config.items():
        if isinstance(value, list):
            types, items = set(map(type, value)), cast(list[float], value)
            if types == {int, float}:
                record[key] = list(map(float, items))
            elif len(types) <= 1 and list not in types:
                record[key] = items
    return record


def _require_order(model: Model, cause: str) -> None:
    if not model.is_ordered:
        raise create_order_error(cause)


def _list_arrays(model: Model) -> NDArrays:
    _require_order(model, "a Flower client from client_fn reads its arrays by position")
    return list(map(_widen_array, model.values()))


def _widen_array(array: NDArray) -> NDArray:
    """Flower's .npy format loses a dtype such as bfloat16, whose values float32 holds exactly."""
    return array.astype(np.float32) if array.dtype.isbuiltin == _USER_DEFINED_DTYPE else array


def _list_positional_keys(reply: ArrayRecord, model: Model) -> list[str] | None:
    """Return the reply's keys in the model's order, or None if they are the tensors' names."""
    if is_positional(reply):
        return list(map(str, range(len(reply))))
    return list(reply) if is_positional(model) and model.keys().isdisjoint(reply) else None


def _name_arrays(arrays: NDArrays, model: Model) -> Tensors:
    _require_order(model, "the app's reply has indices as keys")
    if len(arrays) != len(model):
        raise ValueError(f"the client returned {len(arrays)} arrays; expected {len(model)}")
    return _convert_reply(dict(zip(model, arrays, strict=True)), model)


def _convert_reply(trained: dict[str, NDArray], model: Model) -> Tensors:
    """An array that the app has cast back to the model's bfloat16 arrives as raw bytes."""
    for name, array in trained.items():
        if name in model and array.dtype == np.dtype((np.void, model[name].itemsize)):
            trained[name] = array.view(model[name].dtype)
    return _average_ties(trained, model)


def _average_ties(trained: dict[str, NDArray], model: Model) -> Tensors:
    """A mod adds its own noise to each name of a tied tensor."""
    for target in set(model.ties.values()):
        names = [name for name in trained if model.ties.get(name, name) == target]
        if any(not np.array_equal(trained[name], trained[names[0]]) for name in names):
            mean = np.mean([trained[name] for name in names], axis=0)
            trained |= dict.fromkeys(names, mean.astype(trained[names[0]].dtype))
    return trained


def _select_numbers(metrics: Mapping[str, object]) -> dict[str, float]:
    return {name: value for name, value in metrics.items() if isinstance(value, int | float)}

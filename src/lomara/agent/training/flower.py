"""Runs an unedited Flower NumPyClient, Client or ClientApp. Requires the extra `lomara[flower]`.

It sends the messages of Flower's FedAvg strategy. Arrays are in the order of the submitted model.
"""

import contextlib
import inspect
import json
import math
import os
import re
import secrets
import sys
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import cast

import msgspec
import numpy as np
from flwr.app import (
    DEFAULT_TTL,
    Array,
    ArrayRecord,
    ConfigRecord,
    Context,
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
from flwr.common.serde import recorddict_from_proto, recorddict_to_proto
from flwr.compat.common import recorddict_compat
from flwr.proto.recorddict_pb2 import RecordDict as RecordDictProto

from lomara.agent.training.sources import list_module_paths, read_signature
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest
from lomara.protocol.tensors.naming import is_positional
from lomara.runtime.files import write_file_atomically
from lomara.trainer import EvaluationResult, Model, TaskContext, Tensors, TrainResult

_STATE_FILE_NAME = "flower-state.v1.pb"
_NODE_ID_FILE_NAME = "flower-node-id.v1.txt"
_ORDER_FILE_NAME = "flower-tensor-order.v2.{code_digest}.json"
_PROBE_FILE_NAME = "flower-evaluation-probes.v1.{code_digest}.json"
_METRIC_TOLERANCE = 1e-6  # Relative. A shuffled loader changes the rounding of a sum.
_SAMPLE_COUNT_KEY = "num-examples"
_MAX_NODE_ID = 2**32 - 1  # The largest seed of numpy.random.seed.
# The order of a layer's tensors in a PyTorch state_dict.
_LAYER_ORDER = ("weight", "bias", "running_mean", "running_var", "num_batches_tracked")
_SIZE_MISMATCH = re.compile(r"size mismatch for (.+?): copying a param")  # An error of PyTorch.
_UNKNOWN_ORDER_MESSAGE = (
    "the model does not record the order of its tensors, because it was read from a file or "
    "has sorted names; pass the network's state_dict to Client.submit_task, or submit "
    "{str(index): array for index, array in enumerate(parameters)}"
)

_Handler = Callable[[Message, Context], Message]


def adapt_flower_client(target: object, entry: str) -> object:
    """Return a trainer for a Flower client or app, and any other target as it is."""
    if isinstance(target, NumPyClient | Client):
        client = target.to_client()
        return _PositionalTrainer(ClientApp(client_fn=lambda context: client))
    if isinstance(target, ClientApp):
        # ClientApp has no public attribute that tells which of its two message formats it reads.
        if target._call is None:
            return _RecordTrainer(target, _compute_code_digest(entry))
        return _PositionalTrainer(target)
    return target


class _PositionalTrainer:
    """For an app made from `client_fn`."""

    def __init__(self, app: ClientApp) -> None:
        self._app = app

    def train(self, model: Model, context: TaskContext) -> TrainResult:
        instruction = FitIns(ndarrays_to_parameters(_list_arrays(model)), _get_config(context))
        content = recorddict_compat.fitins_to_recorddict(instruction, keep_input=False)
        reply, state = _call_app(self._app, MessageType.TRAIN, content, context)
        _save_state(state, context)
        result = recorddict_compat.recorddict_to_fitres(reply, keep_input=False)
        if result.status.code != Code.OK:
            raise RuntimeError(result.status.message)
        trained = _name_arrays(parameters_to_ndarrays(result.parameters), model)
        return TrainResult(trained, result.num_examples, _select_numbers(result.metrics))

    def evaluate(self, model: Model, context: TaskContext) -> EvaluationResult | None:
        instruction = EvaluateIns(ndarrays_to_parameters(_list_arrays(model)), _get_config(context))
        content = recorddict_compat.evaluateins_to_recorddict(instruction, keep_input=False)
        reply, state = _call_app(self._app, MessageType.EVALUATE, content, context)
        _save_state(state, context)
        result = recorddict_compat.recorddict_to_evaluateres(reply)
        if result.status.code != Code.OK:
            return None
        scalars = {**_select_numbers(result.metrics), "loss": result.loss}
        return EvaluationResult(result.num_examples, scalars)


class _RecordTrainer:
    """For an app with `@app.train()` and, optionally, `@app.evaluate()`."""

    def __init__(self, app: ClientApp, code_digest: str) -> None:
        self._app = app
        self._order_file_name = _ORDER_FILE_NAME.format(code_digest=code_digest)
        self._probe_file_name = _PROBE_FILE_NAME.format(code_digest=code_digest)

    def train(self, model: Model, context: TaskContext) -> TrainResult:
        try:
            return self._train_in_order(model, context, is_order_new=False)
        except Exception:
            # The cause may be an order that has changed with the config or a late import.
            (context.state_directory / self._order_file_name).unlink(missing_ok=True)
            raise

    def _train_in_order(
        self, model: Model, context: TaskContext, *, is_order_new: bool
    ) -> TrainResult:
        if (names := self._load_order(model, context)) == []:
            names = self._discover_order(model, context)
        try:
            reply, state = _send_model(self._app, MessageType.TRAIN, model, names, context)
        except Exception as error:
            if names is not None:
                raise
            # A mod refuses a reply whose order differs from the message's. The app itself raises
            # if it reads by position and a shape differs.
            if is_refused := isinstance(error, _ReplyError):
                self._write_order([], context)  # The lease may end before a second training does.
            self._discover_order(model, context, None if is_refused else error)
            return self._train_in_order(model, context, is_order_new=True)
        (arrays,) = reply.array_records.values()
        if not (model.is_ordered or is_order_new):
            sent_names, names = names or list(model), self._save_order(list(arrays), model, context)
            # An app that reads by position may have swapped values without an error.
            if names != sent_names:
                return self._train_in_order(model, context, is_order_new=True)
        _save_state(state, context)
        if is_positional(list(arrays)):
            ordered = [arrays[str(index)].numpy() for index in range(len(arrays))]
            trained = _name_arrays(ordered, model, names)
        elif is_positional(list(model)) and model.keys().isdisjoint(arrays):
            trained = _name_arrays([array.numpy() for array in arrays.values()], model)
        else:
            trained = _average_ties({name: array.numpy() for name, array in arrays.items()}, model)
        return TrainResult(trained, *self._read_metrics(reply))

    def evaluate(self, model: Model, context: TaskContext) -> EvaluationResult | None:
        if f"{MessageType.EVALUATE}.default" not in self._app._registered_funcs:
            return None
        names = self._load_order(model, context) or None
        can_train = f"{MessageType.TRAIN}.default" in self._app._registered_funcs
        if names is None and len(model) > 1 and can_train:
            probes = _EvaluationProbes(context.state_directory / self._probe_file_name, context)
            try:
                if not (result := self._evaluate_by_key(model, context, probes)):
                    names = self._discover_order(model, context)
            except Exception:
                probes.delete_file()
                raise
            probes.delete_file()
            if result:
                return result
        reply, state = _send_model(self._app, MessageType.EVALUATE, model, names, context)
        _save_state(state, context)
        return EvaluationResult(*self._read_metrics(reply))

    def _evaluate_by_key(
        self, model: Model, context: TaskContext, probes: "_EvaluationProbes"
    ) -> EvaluationResult | None:
        """Return None unless the metrics depend on the arrays' keys, and not on their order."""

        def run_probe(label: str, arrays: Mapping[str, NDArray]) -> dict[str, float] | None:
            if label not in probes.metrics:
                scalars = None
                with contextlib.suppress(Exception):
                    reply, _ = _send_model(self._app, MessageType.EVALUATE, arrays, None, context)
                    _, scalars = self._read_metrics(reply)
                probes.save_metrics(label, scalars)
            return probes.metrics[label]

        if probes.is_outdated or "guessed" in probes.metrics:
            return None
        names = _guess_order(model)
        # An app may skip some keys, and only a reversal changes the order of every subset.
        reverse = {name: model[name] for name in reversed(names)}
        if (expected := run_probe("reversed", reverse)) is None:
            return None
        # Two wrong orders can have equal metrics, such as the accuracy of a constant prediction.
        # An app that reads by position may check the keys, so they stay the model's. With two
        # tensors, one of the orders is correct, and indices end the probe sooner for other apps.
        renamed = dict(zip(names if len(names) > 2 else ["0", "1"], reverse.values(), strict=True))
        if _are_metrics_equal(expected, run_probe("renamed", renamed)):
            return None
        try:
            reply, state = _send_model(self._app, MessageType.EVALUATE, model, names, context)
        except Exception:
            probes.save_metrics("guessed", None)
            return None
        count, scalars = self._read_metrics(reply)
        if not _are_metrics_equal(scalars, expected):
            probes.save_metrics("guessed", scalars)
            return None
        _save_state(state, context)
        return EvaluationResult(count, scalars)

    def _discover_order(
        self, model: Model, context: TaskContext, first_error: Exception | None = None
    ) -> list[str]:
        """Train without the app's mods, and keep only the order of the reply.

        first_error is what the app has already raised for the stored order.
        """
        function = self._app._registered_funcs[f"{MessageType.TRAIN}.default"]
        # Each mod wraps the function in a closure, and the app keeps no other reference to it.
        while inner := inspect.getclosurevars(function).nonlocals.get("_ffn"):
            function = inner

        def train_without_mods(message: Message, flower_context: Context) -> Message:
            with self._app._lifespan(flower_context):
                return function(message, flower_context)

        def list_reply_names(sent: Mapping[str, NDArray], names: list[str] | None) -> list[str]:
            reply, _ = _send_model(train_without_mods, MessageType.TRAIN, sent, names, context)
            (arrays,) = reply.array_records.values()
            return list(arrays)

        if first_error is None:
            try:
                reply_names = list_reply_names(model, None)
            except Exception as error:
                first_error = error
            else:
                return self._save_order(reply_names, model, context)
        guess, reply_names = _guess_order(model), []
        if _SIZE_MISMATCH.search(str(first_error)):
            # If no array fits, load_state_dict names every tensor, in the network's order.
            empty = {name: np.empty((0, 0), model[name].dtype) for name in model}
            try:
                list_reply_names(empty, list(empty))
            except Exception as error:
                if sorted(names := _SIZE_MISMATCH.findall(str(error))) == sorted(model):
                    guess = names
        if guess != list(model):
            # The keys are indices, so that an app that only repeats them confirms nothing.
            unnamed = {str(index): model[name] for index, name in enumerate(guess)}
            with contextlib.suppress(Exception):
                reply_names = list_reply_names(unnamed, list(unnamed))
        if model.keys().isdisjoint(reply_names) or is_positional(reply_names):
            raise first_error
        return self._save_order(reply_names, model, context)

    def _load_order(self, model: Model, context: TaskContext) -> list[str] | None:
        """Return the names in the order that the app expects, or None if it is unknown.

        The list is empty if it is unknown, and a mod has refused the model's own order.
        """
        if model.is_ordered:
            return list(model)
        path = context.state_directory / self._order_file_name
        return msgspec.json.decode(path.read_bytes(), type=list[str]) if path.exists() else None

    def _save_order(self, reply_names: list[str], model: Model, context: TaskContext) -> list[str]:
        if is_positional(reply_names) and len(model) > 1:
            raise LomaraError("invalid", _UNKNOWN_ORDER_MESSAGE)
        names = list(dict.fromkeys([*(name for name in reply_names if name in model), *model]))
        if names != self._load_order(model, context):
            self._write_order(names, context)
        return names

    def _write_order(self, names: list[str], context: TaskContext) -> None:
        path = context.state_directory / self._order_file_name
        write_file_atomically(path, msgspec.json.encode(names))

    def _read_metrics(self, reply: RecordDict) -> tuple[int, dict[str, float]]:
        (metrics,) = reply.metric_records.values()
        numbers = _select_numbers(metrics)
        return int(numbers.pop(_SAMPLE_COUNT_KEY)), numbers


class _ReplyError(RuntimeError):
    """The app answered with an error message."""


class _EvaluationProbes:
    """The metrics of trial evaluations, saved because a lease may expire before the last one."""

    def __init__(self, path: Path, context: TaskContext) -> None:
        self._path, self._version = path, context.base_version
        self.metrics: dict[str, dict[str, float] | None] = {}  # None if the app raised.
        if path.exists():
            self._version, self.metrics = json.loads(path.read_bytes())
        self.is_outdated = self._version != context.base_version

    def save_metrics(self, label: str, scalars: dict[str, float] | None) -> None:
        self.metrics[label] = scalars
        write_file_atomically(self._path, json.dumps([self._version, self.metrics]).encode())

    def delete_file(self) -> None:
        self._path.unlink(missing_ok=True)


def _are_metrics_equal(first: Mapping[str, float], second: Mapping[str, float] | None) -> bool:
    return second is not None and all(
        math.isclose(value, second.get(name, math.nan), rel_tol=_METRIC_TOLERANCE)
        for name, value in first.items()
    )


def _compute_code_digest(entry: str) -> str:
    """Identify the imported files in the entry's package, or in the directory of its module."""
    module = sys.modules[re.split("[.:]", entry)[0]]
    directories = getattr(module, "__path__", None) or [os.path.dirname(module.__file__ or "")]
    prefixes = tuple(directory + os.sep for directory in directories)
    paths = sorted(path for path in list_module_paths() if path.startswith(prefixes))
    # Device and inode numbers can differ between two mounts of the same files.
    files = [(path, (read_signature(path) or ())[2:]) for path in paths]
    return compute_digest(msgspec.json.encode(files))


def _guess_order(model: Model) -> list[str]:
    """Sort by layer, with numbers by value. Only the app's reply confirms an order."""

    def get_sort_key(name: str) -> tuple[list[tuple[str, int]], int]:
        layer, _, leaf = name.rpartition(".")
        parts = [(text, int(digits or -1)) for text, digits in re.findall(r"(\D*)(\d*)", layer)]
        return parts, _LAYER_ORDER.index(leaf) if leaf in _LAYER_ORDER else len(_LAYER_ORDER)

    return sorted(model, key=get_sort_key)


def _send_model(
    handler: _Handler,
    message_type: str,
    model: Mapping[str, NDArray],
    names: list[str] | None,
    context: TaskContext,
) -> tuple[RecordDict, bytes]:
    arrays = ArrayRecord({name: Array(model[name]) for name in names or model})
    content = RecordDict({"arrays": arrays, "config": _create_config_record(context)})
    try:
        return _call_app(handler, message_type, content, context)
    except Exception as error:
        if names is None:
            error.add_note(f"If the app reads its arrays by position: {_UNKNOWN_ORDER_MESSAGE}")
        raise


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
    handler: _Handler, message_type: str, content: RecordDict, context: TaskContext
) -> tuple[RecordDict, bytes]:
    """Return the reply's content, and the app's next state for _save_state."""
    node_id = _load_node_id(context)
    data_path = {} if context.data_path is None else {"data-path": str(context.data_path)}
    flower_context = Context(
        run_id=1,
        node_id=node_id,
        node_config=cast(UserConfig, data_path | context.data_options),
        state=recorddict_from_proto(RecordDictProto.FromString(_load_state(context))),
        run_config=cast(UserConfig, dict(context.config)),
    )
    metadata = Metadata(
        run_id=1,
        message_id="",
        src_node_id=0,
        dst_node_id=node_id,
        reply_to_message_id="",
        group_id=str(context.base_version + 1),
        created_at=time.time(),
        ttl=DEFAULT_TTL,
        message_type=message_type,
    )
    # The public constructor works only inside a ServerApp.
    message = Message(content=content, metadata=metadata)  # type: ignore[call-overload]
    reply = handler(message, flower_context)
    if reply.has_error():
        raise _ReplyError(reply.error.reason)
    return reply.content, recorddict_to_proto(flower_context.state).SerializeToString()


def _get_config(context: TaskContext) -> Config:
    """A NumPyClient's config has only scalars, so an array arrives as JSON."""
    config: Config = {"server-round": context.base_version + 1}
    for key, value in context.config.items():
        config[key] = msgspec.json.encode(value).decode() if isinstance(value, list) else value
    return config


def _create_config_record(context: TaskContext) -> ConfigRecord:
    """A record's array is flat and has one type. Any other stays JSON."""
    record = ConfigRecord({**_get_config(context)})
    for key, value in context.config.items():
        if isinstance(value, list):
            types, items = set(map(type, value)), cast(list[float], value)
            if types == {int, float}:
                record[key] = list(map(float, items))
            elif len(types) <= 1 and list not in types:
                record[key] = items
    return record


def _list_arrays(model: Model) -> NDArrays:
    if not model.is_ordered and len(model) > 1:
        raise LomaraError("invalid", _UNKNOWN_ORDER_MESSAGE)
    return list(model.values())


def _name_arrays(arrays: NDArrays, model: Model, names: list[str] | None = None) -> Tensors:
    if len(arrays) != len(model):
        raise ValueError(f"the client returned {len(arrays)} arrays; expected {len(model)}")
    return _average_ties(dict(zip(names or model, arrays, strict=True)), model)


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

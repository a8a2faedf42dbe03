"""Runs an unedited Flower NumPyClient, Client or ClientApp. Requires the extra `lomara[flower]`.

It sends the messages of Flower's FedAvg strategy. A client with positional parameters needs a
model whose tensors are named "0", "1" and so on.
"""

import time
from collections.abc import Mapping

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
)
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp
from flwr.common import (
    Code,
    Config,
    EvaluateIns,
    FitIns,
    NDArrays,
    ndarrays_to_parameters,
    parameters_to_ndarrays,
)
from flwr.common.serde import recorddict_from_proto, recorddict_to_proto
from flwr.compat.common import recorddict_compat
from flwr.proto.recorddict_pb2 import RecordDict as RecordDictProto

from lomara.protocol.errors import LomaraError
from lomara.runtime.files import write_file_atomically
from lomara.trainer import EvaluationResult, Model, TaskContext, TrainResult

_STATE_FILE_NAME = "flower-state.v1.pb"
_SAMPLE_COUNT_KEY = "num-examples"
_NODE_ID = 1


def adapt_flower_client(target: object) -> object:
    """Return a trainer for a Flower client or app, and any other target as it is."""
    if isinstance(target, NumPyClient | Client):
        client = target.to_client()
        return _PositionalTrainer(ClientApp(client_fn=lambda context: client))
    if isinstance(target, ClientApp):
        # ClientApp has no public attribute that tells which of its two message formats it reads.
        return _RecordTrainer(target) if target._call is None else _PositionalTrainer(target)
    return target


class _PositionalTrainer:
    """For an app made from `client_fn`."""

    def __init__(self, app: ClientApp) -> None:
        self._app = app

    def train(self, model: Model, context: TaskContext) -> TrainResult:
        instruction = FitIns(ndarrays_to_parameters(_list_arrays(model)), _get_config(context))
        content = recorddict_compat.fitins_to_recorddict(instruction, keep_input=False)
        reply = _call_app(self._app, MessageType.TRAIN, content, context)
        result = recorddict_compat.recorddict_to_fitres(reply, keep_input=False)
        if result.status.code != Code.OK:
            raise RuntimeError(result.status.message)
        arrays = parameters_to_ndarrays(result.parameters)
        trained = {str(index): array for index, array in enumerate(arrays)}
        return TrainResult(trained, result.num_examples, _select_numbers(result.metrics))

    def evaluate(self, model: Model, context: TaskContext) -> EvaluationResult | None:
        instruction = EvaluateIns(ndarrays_to_parameters(_list_arrays(model)), _get_config(context))
        content = recorddict_compat.evaluateins_to_recorddict(instruction, keep_input=False)
        reply = _call_app(self._app, MessageType.EVALUATE, content, context)
        result = recorddict_compat.recorddict_to_evaluateres(reply)
        if result.status.code != Code.OK:
            return None
        scalars = {**_select_numbers(result.metrics), "loss": result.loss}
        return EvaluationResult(result.num_examples, scalars)


class _RecordTrainer:
    """For an app with `@app.train()` and, optionally, `@app.evaluate()`."""

    def __init__(self, app: ClientApp) -> None:
        self._app = app

    def train(self, model: Model, context: TaskContext) -> TrainResult:
        reply = self._send_model(MessageType.TRAIN, model, context)
        (arrays,) = reply.array_records.values()
        trained = {name: array.numpy() for name, array in arrays.items()}
        return TrainResult(trained, *self._read_metrics(reply))

    def evaluate(self, model: Model, context: TaskContext) -> EvaluationResult | None:
        if f"{MessageType.EVALUATE}.default" not in self._app._registered_funcs:
            return None
        reply = self._send_model(MessageType.EVALUATE, model, context)
        return EvaluationResult(*self._read_metrics(reply))

    def _send_model(self, message_type: str, model: Model, context: TaskContext) -> RecordDict:
        # Sorting by length first puts "2" before "10", for apps that call to_numpy_ndarrays.
        names = sorted(model, key=lambda name: (len(name), name))
        arrays = ArrayRecord({name: Array(model[name]) for name in names})
        content = RecordDict({"arrays": arrays, "config": ConfigRecord({**_get_config(context)})})
        return _call_app(self._app, message_type, content, context)

    def _read_metrics(self, reply: RecordDict) -> tuple[int, dict[str, float]]:
        (metrics,) = reply.metric_records.values()
        numbers = _select_numbers(metrics)
        return int(numbers.pop(_SAMPLE_COUNT_KEY)), numbers


def _call_app(
    app: ClientApp, message_type: str, content: RecordDict, context: TaskContext
) -> RecordDict:
    state_path = context.state_directory / _STATE_FILE_NAME
    saved_state = state_path.read_bytes() if state_path.exists() else b""
    data_path = {} if context.data_path is None else {"data-path": str(context.data_path)}
    flower_context = Context(
        run_id=1,
        node_id=_NODE_ID,
        node_config={**data_path, **context.data_options},
        state=recorddict_from_proto(RecordDictProto.FromString(saved_state)),
        run_config=dict(context.config),
    )
    metadata = Metadata(
        run_id=1,
        message_id="",
        src_node_id=0,
        dst_node_id=_NODE_ID,
        reply_to_message_id="",
        group_id=str(context.base_version + 1),
        created_at=time.time(),
        ttl=DEFAULT_TTL,
        message_type=message_type,
    )
    # The public constructor works only inside a ServerApp.
    message = Message(content=content, metadata=metadata)  # type: ignore[call-overload]
    reply = app(message, flower_context)
    if reply.has_error():
        raise RuntimeError(reply.error.reason)
    if (state := recorddict_to_proto(flower_context.state).SerializeToString()) != saved_state:
        write_file_atomically(state_path, state, mode=0o600)
    return reply.content


def _get_config(context: TaskContext) -> Config:
    return {"server-round": context.base_version + 1, **context.config}


def _list_arrays(model: Model) -> NDArrays:
    names = [str(index) for index in range(len(model))]
    if set(names) != model.keys():
        raise LomaraError(
            "invalid",
            "a Flower client with positional parameters needs tensors named '0', '1' and so on; "
            "submit {str(index): array for index, array in enumerate(parameters)}",
        )
    return [model[name] for name in names]


def _select_numbers(metrics: Mapping[str, object]) -> dict[str, float]:
    return {name: value for name, value in metrics.items() if isinstance(value, int | float)}

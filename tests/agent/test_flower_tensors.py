"""A Flower app and its mods, with frozen, local and bfloat16 tensors."""

import importlib.util
import runpy
import sys

import ml_dtypes
import numpy as np
import pytest
from support.direct_leases import run_training

from lomara.agent.work import WorkError

pytest.importorskip("flwr")
from flwr.app import Array, ArrayRecord, Message, MetricRecord, RecordDict
from flwr.client import NumPyClient
from flwr.client import mod as positional_mods
from flwr.clientapp import ClientApp
from flwr.clientapp import mod as record_mods
from flwr.common.serde import recorddict_from_proto
from flwr.proto.recorddict_pb2 import RecordDict as RecordDictProto

from lomara.agent.training.flower import adapt_flower_client

pytestmark = pytest.mark.slow
each_form = pytest.mark.parametrize("form", ["names", "indices", "client_fn"])
# Flower's mods refuse a reply whose keys are not the message's.
each_form_with_mods = pytest.mark.parametrize("form", ["names", "client_fn"])

MODEL = {name: np.zeros(4, np.float32) for name in ("personal", "shared", "base")}
UNSHARED = {"frozen": ["base"], "local": ["personal"]}


def create_train(form, train_arrays, create_mod=None):
    """train_arrays maps a list of arrays to a list. create_mod gets Flower's module of mods."""
    mods = (
        [create_mod(positional_mods if form == "client_fn" else record_mods)] if create_mod else []
    )

    class Client(NumPyClient):
        def fit(self, parameters, config):
            return train_arrays(parameters), 1, {}

    def train_record(message, context):
        received = message.content["arrays"]
        trained = train_arrays(received.to_numpy_ndarrays())
        if form == "names":
            trained = dict(zip(received, map(Array, trained), strict=True))
        context.state["trained"] = record = ArrayRecord(trained)
        content = {"arrays": record, "metrics": MetricRecord({"num-examples": 1})}
        return Message(RecordDict(content), reply_to=message)

    if form == "client_fn":
        app = ClientApp(lambda context: Client().to_client(), mods=mods)
    else:
        app = ClientApp()
        app.train(mods=mods)(train_record)
    return adapt_flower_client(app).train


def add_steps(*steps):
    return lambda arrays: [array + step for array, step in zip(arrays, steps, strict=True)]


def create_noise_mod(mods):
    return mods.LocalDpMod(clipping_norm=1, sensitivity=1, epsilon=1, delta=1e-5)


@each_form_with_mods
def test_noise_reaches_only_the_shared_tensors(tmp_path, form):
    train = create_train(form, add_steps(7, 0, 0), create_noise_mod)

    deltas, local = run_training(tmp_path, train, MODEL, **UNSHARED)

    assert deltas["shared"].all()
    assert local["personal"].tolist() == [7] * 4


@each_form_with_mods
def test_clipping_norm_covers_only_the_shared_tensors(tmp_path, form):
    train = create_train(form, add_steps(100, 3, 0), lambda mods: mods.fixedclipping_mod)

    deltas, local = run_training(tmp_path, train, MODEL, **UNSHARED, clipping_norm=2.0)

    assert deltas["shared"] == pytest.approx([1] * 4)
    assert local["personal"].tolist() == [100] * 4


def test_record_in_the_apps_state_keeps_its_local_tensors(tmp_path):
    run_training(
        tmp_path, create_train("names", add_steps(7, 0, 0), create_noise_mod), MODEL, **UNSHARED
    )

    state = RecordDictProto.FromString((tmp_path / "flower-state.v1.pb").read_bytes())
    assert recorddict_from_proto(state)["trained"]["personal"].numpy().tolist() == [7] * 4


def test_mod_does_not_hide_the_apps_change_of_a_frozen_tensor(tmp_path):
    train = create_train("names", add_steps(1, 1, 1), create_noise_mod)

    with pytest.raises(WorkError, match="frozen_tensor_changed"):
        run_training(tmp_path, train, MODEL, **UNSHARED)


@each_form
@pytest.mark.parametrize("reply_dtype", [np.float32, ml_dtypes.bfloat16])
def test_app_gets_the_values_of_bfloat16_tensors(tmp_path, form, reply_dtype):
    model = {name: np.full(2, 1.5, ml_dtypes.bfloat16) for name in ("adapter", "base")}
    train = create_train(form, lambda x: [y.astype(reply_dtype) for y in (x[0] + x[1], x[1])])

    deltas, _ = run_training(tmp_path, train, model, frozen=["base"])

    assert deltas["adapter"].tolist() == [1.5, 1.5]


def test_connector_needs_no_module_that_flower_1_42_lacks(monkeypatch):
    monkeypatch.setitem(sys.modules, "flwr.clientapp.mod.utils", None)

    assert "intercept_replies" in runpy.run_path(
        importlib.util.find_spec("lomara.agent.training.flower_mods").origin
    )

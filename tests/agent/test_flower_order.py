"""How a box learns a ClientApp's tensor order when the model records none."""

import sys

import numpy as np
import pytest

pytest.importorskip("flwr")

from lomara.agent.training.loading import load_trainer
from lomara.trainer import Model, TaskContext

# The app subtracts 1 from `a` and adds 1 to `b`. Its loss is `a`.
APP = """
from flwr.app import Array, ArrayRecord, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.clientapp.mod import fixedclipping_mod

app = ClientApp()
NAMES = {names}
max_training_count = 100
max_evaluation_count = 100

def load_network(message):
    record, names = message.content["arrays"], message.content["config"].get("names", NAMES)
    if message.content["config"].get("checks_keys") and set(record) != set(names):
        raise KeyError(list(record))
    if {reads_by_key}:
        return {{name: record[name].numpy() for name in names}}
    return dict(zip(names, record.to_numpy_ndarrays()))

@app.train(mods=[fixedclipping_mod] if {has_mod} else [])
def train(message, context):
    global max_training_count
    max_training_count -= 1
    if max_training_count < 0:
        raise SystemExit  # Like the lease's expiry, this runs no handler of an Exception.
    network, steps = load_network(message), {{"a": -1, "b": 1, "c": 0}}
    arrays = ArrayRecord({{name: Array(x + steps[name]) for name, x in network.items()}})
    content = {{"arrays": arrays, "metrics": MetricRecord({{"num-examples": 5}})}}
    return Message(RecordDict(content), reply_to=message)

@app.evaluate()
def evaluate(message, context):
    global max_evaluation_count
    network = load_network(message)
    max_evaluation_count -= 1
    if max_evaluation_count < 0:
        raise SystemExit
    metrics = MetricRecord({{"num-examples": 5, "loss": float(network["a"][0])}})
    return Message(RecordDict({{"metrics": metrics}}), reply_to=message)
"""
MODULE_NAME = "ordered_flower_app"
EXPECTED_VALUES = {"a": 9.0, "b": 21.0}


@pytest.fixture
def install_app(tmp_path, monkeypatch):
    """Return a function that replaces the app's file, and loads it as a new process would."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def install_app(names=None, reads_by_key=False, has_mod=False):
        if names is not None:
            source = APP.format(names=list(names), reads_by_key=reads_by_key, has_mod=has_mod)
            (tmp_path / "staged").write_text(source)
            (tmp_path / "staged").replace(tmp_path / f"{MODULE_NAME}.py")
        sys.modules.pop(MODULE_NAME, None)
        return load_trainer(f"{MODULE_NAME}:app")

    yield install_app
    sys.modules.pop(MODULE_NAME, None)


def call_trainer(function, directory, max_training_count=100, model=None, **config):
    sys.modules[MODULE_NAME].max_training_count = max_training_count
    model = Model(model or {"a": np.full(2, 10.0), "b": np.full(2, 20.0)})
    model.is_ordered = "0" in model
    context = TaskContext(
        task="task",
        base_version=0,
        config={"clipping_norm": 100.0, **config},
        dataset="data",
        data_path=None,
        data_options={},
        state_directory=directory,
        work_fraction=1.0,
        trunk_names=(),
        measure_affinity=False,
    )
    return function(model, context)


def train_model(trainer, directory, **arguments):
    result = call_trainer(trainer.train, directory, **arguments)
    return {name: float(array[0]) for name, array in result.model.items()}


@pytest.mark.parametrize(("before", "after"), [("ab", "ba"), ("ba", "ab")])
def test_changed_code_gets_its_own_order(tmp_path, install_app, before, after):
    assert train_model(install_app(before), tmp_path) == EXPECTED_VALUES
    trainer = install_app(after)

    assert call_trainer(trainer.evaluate, tmp_path).scalars == {"loss": 10.0}
    assert train_model(trainer, tmp_path) == EXPECTED_VALUES


def test_order_that_changes_with_the_config_is_learned_again(tmp_path, install_app):
    trainer = install_app("ba")
    train_model(trainer, tmp_path)

    assert train_model(trainer, tmp_path, names=["a", "b"]) == EXPECTED_VALUES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.255: only training checks it")
def test_order_that_changes_with_the_config_applies_to_the_next_evaluation(tmp_path, install_app):
    trainer = install_app("ba")
    train_model(trainer, tmp_path)

    assert call_trainer(trainer.evaluate, tmp_path, names=["a", "b"]).scalars == {"loss": 10.0}


def test_order_that_a_mod_starts_to_refuse_costs_one_lease(tmp_path, install_app):
    trainer = install_app("ba", has_mod=True)
    train_model(trainer, tmp_path)
    with pytest.raises(RuntimeError, match="fixedclipping_mod"):
        train_model(trainer, tmp_path, names=["a", "b"])

    assert train_model(trainer, tmp_path, names=["a", "b"]) == EXPECTED_VALUES


def test_next_process_of_the_same_code_trains_once(tmp_path, install_app):
    train_model(install_app("ba"), tmp_path)

    assert train_model(install_app(), tmp_path, max_training_count=1) == EXPECTED_VALUES


def test_app_that_reads_by_key_is_evaluated_without_training(tmp_path, install_app):
    trainer = install_app("ba", reads_by_key=True)

    assert call_trainer(trainer.evaluate, tmp_path, max_training_count=0).scalars == {"loss": 10.0}


@pytest.mark.xfail(strict=True, raises=SystemExit, reason="7.254: the two results differ")
def test_app_that_reports_a_duration_is_evaluated_without_training(tmp_path, install_app):
    trainer, durations = install_app("ba", reads_by_key=True), iter(range(10))
    module = sys.modules[MODULE_NAME]
    record_type = module.MetricRecord
    module.MetricRecord = lambda metrics: record_type(metrics | {"seconds": next(durations)})

    assert call_trainer(trainer.evaluate, tmp_path, max_training_count=0).scalars["loss"] == 10.0


def test_order_is_learned_behind_a_mod_with_one_training_in_each_lease(tmp_path, install_app):
    install_app("ba", has_mod=True)
    for _ in range(2):
        with pytest.raises(SystemExit):
            train_model(install_app(), tmp_path, max_training_count=1)

    assert train_model(install_app(), tmp_path, max_training_count=1) == EXPECTED_VALUES


def test_equal_metrics_in_two_wrong_orders_are_not_reported(tmp_path, install_app):
    model = {"a": np.full(2, 10.0), "b": np.full(2, 20.0), "c": np.full(2, 20.0)}

    assert call_trainer(install_app("bac").evaluate, tmp_path, model=model).scalars == {"loss": 10}


def test_app_that_checks_keys_and_reads_by_position_gets_its_own_order(tmp_path, install_app):
    model = {"a": np.full(2, 10.0), "b": np.full(2, 20.0), "c": np.full(2, 20.0)}
    result = call_trainer(install_app("bac").evaluate, tmp_path, model=model, checks_keys=True)

    assert result.scalars == {"loss": 10}


def test_app_that_skips_a_key_and_reads_by_position_gets_its_own_order(tmp_path, install_app):
    model = {"a": np.full(2, 10.0), "b": np.full(2, 20.0), "c": np.full(2, 30.0)}
    trainer = install_app("acb")

    def load_network(message):
        """Like FedBN, skip the local tensor `a`. The loss is `c`."""
        c, b = (x.numpy() for name, x in message.content["arrays"].items() if name != "a")
        return {"a": c, "c": c, "b": b}

    sys.modules[MODULE_NAME].load_network = load_network

    assert call_trainer(trainer.evaluate, tmp_path, model=model).scalars == {"loss": 30}


def test_app_that_reads_three_tensors_by_key_is_evaluated_without_training(tmp_path, install_app):
    model = {"a": np.full(2, 10.0), "b": np.full(2, 20.0), "c": np.full(2, 20.0)}
    trainer = install_app("bac", reads_by_key=True)
    result = call_trainer(trainer.evaluate, tmp_path, max_training_count=0, model=model)

    assert result.scalars == {"loss": 10}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.283: it looks like reading by key")
def test_app_that_reads_by_key_and_by_position_gets_its_own_order(tmp_path, install_app):
    model = {"a": np.full(2, 10.0), "b": np.full(2, 20.0), "c": np.full(2, 20.0)}
    trainer = install_app("bac")
    sys.modules[MODULE_NAME].load_network = lambda message: {
        "b": (record := message.content["arrays"])["b"].numpy(),
        "a": record.to_numpy_ndarrays()[1] + record["a"].numpy() - 10,
        "c": record["c"].numpy(),
    }

    assert call_trainer(trainer.evaluate, tmp_path, model=model).scalars == {"loss": 10}


@pytest.mark.parametrize(("reads_by_key", "expired_lease_count"), [(True, 1), (False, 2)])
def test_evaluation_completes_with_one_call_in_each_lease(
    tmp_path, install_app, reads_by_key, expired_lease_count
):
    install_app("ba", reads_by_key=reads_by_key)

    def run_lease(max_training_count):
        trainer = install_app()
        sys.modules[MODULE_NAME].max_evaluation_count = 1
        return call_trainer(trainer.evaluate, tmp_path, max_training_count=max_training_count)

    for _ in range(expired_lease_count):
        with pytest.raises(SystemExit):
            run_lease(max_training_count=0)

    assert run_lease(max_training_count=0 if reads_by_key else 1).scalars == {"loss": 10.0}


def test_completed_evaluation_does_not_affect_the_next(tmp_path, install_app):
    trainer = install_app("ba", reads_by_key=True)
    for loss in (1.0, 2.0):
        model = {"a": np.full(2, loss), "b": np.zeros(2)}
        result = call_trainer(trainer.evaluate, tmp_path, max_training_count=0, model=model)

        assert result.scalars == {"loss": loss}


def test_model_with_one_tensor_is_evaluated_without_training(tmp_path, install_app):
    trainer, model = install_app("a"), {"a": np.full(2, 10.0)}
    result = call_trainer(trainer.evaluate, tmp_path, max_training_count=0, model=model)

    assert result.scalars == {"loss": 10.0}


def test_named_reply_to_a_positional_model_is_matched_by_position(tmp_path, install_app):
    model = {"0": np.full(2, 20.0), "1": np.full(2, 10.0)}

    assert train_model(install_app("ba"), tmp_path, model=model) == {"0": 21.0, "1": 9.0}

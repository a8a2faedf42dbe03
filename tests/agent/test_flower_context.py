"""A Flower app gets the configuration and identifiers of Flower's own server."""

import dataclasses

import numpy as np
import pytest

from lomara.trainer import Model, TaskContext

pytestmark = pytest.mark.slow


@pytest.fixture
def context(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    fields = {"dataset": "data", "data_path": None, "data_options": {}, "work_fraction": 1.0}
    fields |= {"trunk_names": (), "measure_affinity": False, "state_directory": tmp_path}
    return TaskContext(task="first", base_version=4, config={"adam.rate": 0.5}, **fields)


def create_trainer(calls, has_records, sample_count=1):
    from flwr.app import Message, MetricRecord, RecordDict
    from flwr.clientapp import ClientApp
    from support.flower_apps import PositionalClient

    from lomara.agent.training.flower import adapt_flower_client

    def record_call(message, context, call_next):
        (config,) = message.content.config_records.values()
        calls.append((config["server-round"], message.metadata, context))
        return call_next(message, context)

    def create_reply(message, context):
        content = {
            "arrays": message.content["arrays"],
            "metrics": MetricRecord({"num-examples": sample_count}),
        }
        return Message(RecordDict(content), reply_to=message)

    if not has_records:
        app = ClientApp(lambda context: PositionalClient().to_client(), mods=[record_call])
    else:
        app = ClientApp(mods=[record_call])
        app.train()(create_reply)
        app.evaluate()(create_reply)
    return adapt_flower_client(app)


@pytest.mark.parametrize(("has_records", "group_ids"), [(True, ["", ""]), (False, ["5", "4"])])
def test_rounds_and_identifiers(context, has_records, group_ids):
    trainer, model = create_trainer(calls := [], has_records), Model(weight=np.zeros(2))

    trainer.train(model, context)
    trainer.evaluate(model, context)
    trainer.train(model, dataclasses.replace(context, task="second"))

    rounds, metadata, contexts = zip(*calls, strict=True)
    assert rounds == (5, 4, 5)
    assert [x.group_id for x in metadata[:2]] == group_ids
    assert {x.src_node_id for x in metadata} == {1}
    assert len({x.message_id for x in metadata}) == 3
    assert [x.run_id for x in metadata] == [x.run_id for x in contexts]
    assert contexts[0].run_id == contexts[1].run_id != contexts[2].run_id


def test_run_config_equals_flowers_fusion_with_the_apps_defaults(context, tmp_path):
    from flwr.common.config import flatten_dict, fuse_dicts

    text = "[tool.flwr.app.config]\nepochs = 2\nadam = {rate = 0.1, decay = 0.9}"
    (tmp_path / "pyproject.toml").write_text(text)

    create_trainer(calls := [], True).train(Model(weight=np.zeros(2)), context)

    defaults = flatten_dict({"epochs": 2, "adam": {"rate": 0.1, "decay": 0.9}})
    assert calls[0][2].run_config == fuse_dicts(defaults, dict(context.config))


def test_replaced_defaults_apply_to_the_next_lease(context, tmp_path):
    (tmp_path / "pyproject.toml").write_text("[tool.flwr.app.config]\nepochs = 1")
    trainer = create_trainer(calls := [], True)
    trainer.train(Model(weight=np.zeros(2)), context)

    (tmp_path / "pyproject.toml").write_text("[tool.flwr.app.config]\nepochs = 2")
    trainer.train(Model(weight=np.zeros(2)), context)

    assert [call[2].run_config["epochs"] for call in calls] == [1, 2]


@pytest.mark.parametrize("sample_count", [3, 3.0, 1.9, 0.25])
def test_weight_is_the_exact_number_of_examples(context, sample_count):
    trainer, model = create_trainer([], True, sample_count), Model(weight=np.zeros(2))

    counts = [run(model, context).sample_count for run in (trainer.train, trainer.evaluate)]

    assert counts == [sample_count] * 2
    assert not any(isinstance(count, float) for count in counts)

"""The agent's execution of a merged lease gives each member the results that it would get alone."""

import numpy as np
import pytest

from lomara.agent.training.execution import Execution
from lomara.agent.training.loading import Trainer
from lomara.agent.training.messages import MODEL_FILE_NAME, UPDATE_FILE_NAME, WorkRequest
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors, view_tensors
from lomara.trainer import EvaluationResult, MergedResult, TrainResult

LOSSES = {"a": 1.0, "b": 2.0, "c": 3.0}


def run_execution(directory, trainer, *, train, trunk=(0.0,)):
    heads = {f"{task}/head": np.zeros(1, np.float32) for task in LOSSES}
    model = serialize_tensors({"trunk": np.asarray(trunk, np.float32), **heads})
    (directory / MODEL_FILE_NAME).write_bytes(model)
    request = WorkRequest(
        lease_directory=str(directory),
        residual_path=str(directory / "previous-residual"),
        state_directories=[str(directory)] * 3,
        members=[Member(task, ("head",)) for task in LOSSES],
        base_versions=[0] * 3,
        configs=[{}] * 3,
        dataset="data",
        data_path=None,
        data_options={},
        scalar_names={task: ["loss"] for task in LOSSES},
        encoding="native",
        work_fraction=1.0,
        train=train,
        measure_affinity=True,
        buffer_tensors=(),
    )
    return Execution(trainer, request).run()


def return_model(model, context):
    return TrainResult(model, 1)


@pytest.mark.parametrize(
    "trunk", [np.random.default_rng(0).normal(size=100), [np.finfo(np.float32).min]]
)
def test_constant_trunk_has_no_delta(tmp_path, trunk):
    run_execution(tmp_path, Trainer(return_model), train=True, trunk=trunk)

    assert not view_tensors((tmp_path / UPDATE_FILE_NAME).read_bytes())["trunk"].any()


@pytest.mark.parametrize("train", [True, False])
def test_trainer_may_reuse_its_scalars(tmp_path, train):
    scalars = {"loss": np.zeros(()), "undeclared": "text"}

    def compute_result(model, context):
        scalars["loss"][...] = LOSSES[context.task]
        return TrainResult(model, 1, scalars) if train else EvaluationResult(1, scalars)

    reply = run_execution(tmp_path, Trainer(compute_result, compute_result), train=train)

    expected = {task: {"loss": loss} for task, loss in LOSSES.items()}
    assert (reply.update or reply.evaluation).scalars == expected


def test_failed_evaluation_of_one_member_keeps_the_others(tmp_path):
    losses = {"b": 2.0}

    def evaluate_model(model, context):
        return EvaluationResult(1, {"loss": losses[context.task]})

    trainer = Trainer(return_model, evaluate_model)
    summary = run_execution(tmp_path, trainer, train=False).evaluation
    assert summary.scalars == {"a": {}, "b": {"loss": 2.0}, "c": {}}
    assert summary.member_sample_counts == {"a": 0, "b": 1, "c": 0}

    losses.clear()
    with pytest.raises(KeyError):
        run_execution(tmp_path, trainer, train=False)


@pytest.mark.parametrize(
    "invalid_result",
    [
        {"loss": 1.0},
        EvaluationResult(1, {"loss": None}),
        EvaluationResult(1, None),
        EvaluationResult(-1, {}),
        EvaluationResult(1.5, {}),
        EvaluationResult(10**16, {}),
    ],
)
def test_invalid_evaluation_of_one_member_keeps_the_others(tmp_path, invalid_result):
    def evaluate_model(model, context):
        return EvaluationResult(1, {"loss": 2.0}) if context.task == "b" else invalid_result

    summary = run_execution(tmp_path, Trainer(return_model, evaluate_model), train=False).evaluation
    assert summary.scalars == {"a": {}, "b": {"loss": 2.0}, "c": {}}
    assert summary.member_sample_counts == {"a": 0, "b": 1, "c": 0}


@pytest.mark.parametrize(
    ("compute_result", "expected_type"),
    [
        (lambda model: 1 / 0, "ZeroDivisionError"),
        (lambda model: model, "TypeError"),
        (lambda model: TrainResult(model, -1), "invalid_result"),
        (lambda model: TrainResult(model, 1, {"loss": None}), "TypeError"),
        (lambda model: TrainResult({}, 1), "invalid_tensors"),
        (
            lambda model: TrainResult({**model, "head": model["head"] * np.nan}, 1),
            "invalid_tensors",
        ),
    ],
)
def test_failed_training_of_one_member_keeps_the_others(tmp_path, compute_result, expected_type):
    def train_model(model, context):
        model["trunk"] += 1 if context.task != "a" else 100
        return compute_result(model) if context.task == "a" else TrainResult(model, 2)

    reply = run_execution(tmp_path, Trainer(train_model), train=True)

    assert reply.update.member_sample_counts == {"a": 0, "b": 2, "c": 2}
    assert reply.member_error_type == expected_type
    assert view_tensors((tmp_path / UPDATE_FILE_NAME).read_bytes())["trunk"] == 1


def test_lease_fails_if_no_other_member_has_samples(tmp_path):
    def train_model(model, context):
        return TrainResult(model, {"b": 0}[context.task])

    with pytest.raises(KeyError):
        run_execution(tmp_path, Trainer(train_model), train=True)


@pytest.mark.parametrize("empty_task", "ab")
def test_train_merged_may_return_any_head_for_a_member_without_samples(tmp_path, empty_task):
    def train_models(models, contexts):
        for task, model in models.items():
            model["head"] += np.nan if task == empty_task else 2
        models["a"]["trunk"] = np.ones(1, np.float32)
        return MergedResult(models, 5, member_sample_counts={empty_task: 0})

    run_execution(tmp_path, Trainer(return_model, train_merged=train_models), train=True)

    expected = {"trunk": 1, "a/head": 2, "b/head": 2, "c/head": 2, f"{empty_task}/head": 0}
    assert view_tensors((tmp_path / UPDATE_FILE_NAME).read_bytes()) == expected

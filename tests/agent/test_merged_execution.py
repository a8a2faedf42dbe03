"""The agent's execution of a merged lease gives each member the results that it would get alone."""

import numpy as np
import pytest

from lomara.agent.training.execution import Execution
from lomara.agent.training.loading import Trainer
from lomara.agent.training.messages import MODEL_FILE_NAME, UPDATE_FILE_NAME, WorkRequest
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors, view_tensors
from lomara.trainer import EvaluationResult, TrainResult

LOSSES = {"a": 1.0, "b": 2.0, "c": 3.0}


def run_execution(directory, trainer, *, train, trunk=(0.0,)):
    model = serialize_tensors({"trunk": np.asarray(trunk, np.float32)})
    (directory / MODEL_FILE_NAME).write_bytes(model)
    request = WorkRequest(
        lease_directory=str(directory),
        residual_path=str(directory / "previous-residual"),
        state_directories=[str(directory)] * 3,
        members=list(map(Member, LOSSES)),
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


@pytest.mark.xfail(strict=True, raises=TypeError, reason="7.143")
def test_invalid_evaluation_of_one_member_keeps_the_others(tmp_path):
    def evaluate_model(model, context):
        return EvaluationResult(1, {"loss": 2.0 if context.task == "b" else None})

    summary = run_execution(tmp_path, Trainer(return_model, evaluate_model), train=False).evaluation
    assert summary.scalars["b"] == {"loss": 2.0}

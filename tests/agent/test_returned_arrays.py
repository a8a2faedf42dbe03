"""A trainer that returns the arrays that it received, under each other's names."""

import numpy as np
import pytest

from lomara.agent.training.execution import Execution
from lomara.agent.training.loading import Trainer
from lomara.agent.training.messages import MODEL_FILE_NAME, UPDATE_FILE_NAME, WorkRequest
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors, view_tensors
from lomara.protocol.tensors.positions import TensorOrderError
from lomara.trainer import TrainResult


def compute_deltas(directory, train, tensor_orders=None):
    model = {"encoder": np.full(2, 10.0), "decoder": np.full(2, 20.0)}
    (directory / MODEL_FILE_NAME).write_bytes(serialize_tensors(model))
    request = WorkRequest(
        lease_directory=str(directory),
        residual_path=str(directory / "none"),
        state_directories=[str(directory)],
        members=[Member("task")],
        base_versions=[0],
        configs=[{}],
        dataset="data",
        data_path=None,
        data_options={},
        scalar_names={"task": []},
        encoding="native",
        work_fraction=1.0,
        train=True,
        measure_affinity=False,
        buffer_tensors=(),
        tensor_orders=tensor_orders or {},
    )
    Execution(Trainer(lambda model, _: TrainResult(train(model), 1), None, None), request).run()
    deltas = view_tensors((directory / UPDATE_FILE_NAME).read_bytes())
    return {name: delta[0] for name, delta in deltas.items()}


def train_by_position(model):
    encoder, decoder = (model[name] for name in model)
    encoder += 1
    decoder += 2
    return {"encoder": encoder, "decoder": decoder}


def test_exchanged_arrays_need_a_declared_order(tmp_path):
    with pytest.raises(TensorOrderError, match="returns tensor 'decoder' as 'encoder'"):
        compute_deltas(tmp_path, train_by_position)

    deltas = compute_deltas(tmp_path, train_by_position, {"task": ("encoder", "decoder")})

    assert deltas == {"encoder": 1, "decoder": 2}


@pytest.mark.xfail(strict=True, reason="a trainer that reads by name makes the same calls")
def test_exchanged_copies_need_a_declared_order(tmp_path):
    def train_copies(model):
        encoder, decoder = (model[name] for name in model)
        return {"encoder": encoder + 1, "decoder": decoder + 2}

    with pytest.raises(TensorOrderError):
        compute_deltas(tmp_path, train_copies)


@pytest.mark.parametrize(
    ("train", "expected"),
    [
        # A target network takes the previous value of another tensor.
        (lambda x: {"encoder": x["encoder"] + 1, "decoder": x["encoder"]}, (1, -10)),
        (lambda x: {"encoder": x["encoder"], "decoder": x["encoder"]}, (0, -10)),
        (lambda x: {"encoder": x["encoder"], "decoder": x["decoder"]}, (0, 0)),
    ],
)
def test_trainer_that_reads_by_name_can_return_received_arrays(tmp_path, train, expected):
    deltas = compute_deltas(tmp_path, train)

    assert (deltas["encoder"], deltas["decoder"]) == expected

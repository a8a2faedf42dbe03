"""Runs one lease of a trainer from torch_apps in the test's own process."""

from pathlib import Path

import numpy as np
from safetensors.torch import save_file, save_model

from lomara.agent.training.execution import Execution
from lomara.agent.training.loading import load_trainer
from lomara.agent.training.messages import WorkRequest
from lomara.client.models import encode_model
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import view_tensors


def run_lease(
    directory: Path, entry, model, members=None, evaluate=False, tensor_order=None, **config
):
    """Return the reply and the deltas. `directory` stands for one box."""
    members = members or [Member("task")]
    for member in members:
        (directory / member.task).mkdir(parents=True, exist_ok=True)
    (directory / "model.safetensors").write_bytes(model)
    request = WorkRequest(
        lease_directory=str(directory),
        residual_path=str(directory / "none"),
        state_directories=[str(directory / member.task) for member in members],
        members=members,
        base_versions=[0] * len(members),
        configs=[config] * len(members),
        dataset="data",
        data_path=None,
        data_options={},
        scalar_names={member.task: ["loss"] for member in members},
        encoding="native",
        work_fraction=1.0,
        train=not evaluate,
        measure_affinity=False,
        buffer_tensors=(),
        tensor_orders={member.task: tensor_order for member in members} if tensor_order else {},
    )
    reply = Execution(load_trainer(f"support.torch_apps:{entry}"), request).run()
    return reply, reply.update and view_tensors((directory / "update.safetensors").read_bytes())


def encode_network(network, source, directory):
    path = directory / "initial.safetensors"
    if source == "state_dict":
        return encode_model(network.state_dict())
    if source == "dictionary":
        return encode_model(dict(network.state_dict()))
    if source == "sorted":
        return encode_model(dict(sorted(network.state_dict().items())))
    if source == "save_file":
        save_file(network.state_dict(), path)
    else:
        save_model(network, path)
    return encode_model(path)


def assert_doubled(model, deltas):
    assert deltas.keys() == view_tensors(model).keys()
    for name, tensor in view_tensors(model).items():
        np.testing.assert_allclose(deltas[name], tensor, atol=1e-3)

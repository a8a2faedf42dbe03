"""Runs one training lease of a trainer object in the test's own process."""

from lomara.agent.training.execution import Execution
from lomara.agent.training.loading import Trainer
from lomara.agent.training.messages import (
    LOCAL_OUTPUT_FILE_NAME,
    MODEL_FILE_NAME,
    UPDATE_FILE_NAME,
    WorkRequest,
)
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors, view_tensors
from lomara.protocol.tensors.frozen import PLACEHOLDER_SHAPE


def run_training(directory, train, model, *, frozen=(), local=(), is_ordered=True, **config):
    """Return the deltas, and the values of the local tensors. An undeclared order is by name."""
    unshared = {name: model[name] for name in (*frozen, *local)}
    placeholders = {x: y.ravel()[:0].reshape(PLACEHOLDER_SHAPE) for x, y in unshared.items()}
    (directory / MODEL_FILE_NAME).write_bytes(serialize_tensors(model | placeholders))
    (directory / "frozen").write_bytes(serialize_tensors(unshared))
    request = WorkRequest(
        lease_directory=str(directory),
        residual_path=str(directory / "none"),
        state_directories=[str(directory)],
        members=[Member("task")],
        base_versions=[0],
        configs=[config],
        dataset="data",
        data_path=None,
        data_options={},
        scalar_names={"task": []},
        encoding="native",
        work_fraction=1.0,
        train=True,
        measure_affinity=False,
        buffer_tensors=(),
        tensor_orders={"task": tuple(model)} if is_ordered else {},
        frozen_path=str(directory / "frozen") if unshared else None,
        local_tensors=tuple(local),
    )
    Execution(Trainer(train), request).run()
    names = [UPDATE_FILE_NAME, *([LOCAL_OUTPUT_FILE_NAME] if local else [])]
    deltas, *others = (view_tensors((directory / name).read_bytes()) for name in names)
    return deltas, others[0] if others else {}

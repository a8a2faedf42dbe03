"""Trainers that log their progress in the state directory, so that a test can suspend them."""

import os
import subprocess
import sys
import time

from lomara.trainer import Model, TaskContext, TrainResult

STEP_COUNT = 150
_HELPER_CODE = "import time; time.sleep(600)"


def train_network(model: Model, context: TaskContext) -> TrainResult:
    """Seeded SGD with momentum, dropout, BatchNorm and a DataLoader worker."""
    import torch

    torch.manual_seed(0)
    network = create_network()
    network.load_state_dict({name: torch.tensor(array) for name, array in model.items()})
    dataset = torch.utils.data.TensorDataset(torch.randn(STEP_COUNT * 8, 4))
    loader = torch.utils.data.DataLoader(dataset, 8, shuffle=True, num_workers=1)
    optimizer = torch.optim.SGD(network.parameters(), 0.01, momentum=0.9)
    (context.state_directory / "pid").write_text(str(os.getpid()))
    with (context.state_directory / "steps").open("wb", buffering=0) as steps:
        for (inputs,) in loader:
            optimizer.zero_grad()
            (network(inputs) - inputs).square().mean().backward()
            optimizer.step()
            steps.write(b".")
            time.sleep(0.01)
    return TrainResult(network.state_dict(), len(dataset))


def create_network():
    from torch import nn

    return nn.Sequential(nn.Linear(4, 16), nn.BatchNorm1d(16), nn.Dropout(0.2), nn.Linear(16, 4))


def train(model: Model, context: TaskContext) -> TrainResult:
    """Run with one child in the process group and one outside it, until it is killed."""
    helpers = [
        subprocess.Popen([sys.executable, "-c", _HELPER_CODE], start_new_session=is_detached)
        for is_detached in (False, True)
    ]
    process_ids = [os.getpid(), *(helper.pid for helper in helpers)]
    (context.state_directory / "pids").write_text(" ".join(map(str, process_ids)) + "\n")
    time.sleep(600)
    return TrainResult({name: array + 1 for name, array in model.items()}, 1)

"""The network, the local training and the scoring that every system shares."""

import os
import time
from functools import cache
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

Arrays = dict[str, np.ndarray]

CLASS_COUNT = 10
STEP_COUNT = 15
BATCH_SIZE = 32
LEARNING_RATE = 0.05
MOMENTUM = 0.9
# Of the Dirichlet distribution of each class over the boxes. Lower is less uniform.
CONCENTRATION = 0.5
TEST_IMAGE_COUNT = 2000


class ResidualBlock(nn.Module):
    def __init__(self, input_width: int, width: int) -> None:
        super().__init__()
        stride = width // input_width
        self.conv1 = nn.Conv2d(input_width, width, 3, stride, padding=1, bias=False)
        self.bn1 = nn.BatchNorm2d(width)
        self.conv2 = nn.Conv2d(width, width, 3, padding=1, bias=False)
        self.bn2 = nn.BatchNorm2d(width)
        self.downsample = nn.Sequential()
        if stride > 1:
            self.downsample.append(nn.Conv2d(input_width, width, 1, stride, bias=False))
            self.downsample.append(nn.BatchNorm2d(width))

    def forward(self, inputs: Tensor) -> Tensor:
        hidden = self.bn1(self.conv1(inputs)).relu()
        return (self.bn2(self.conv2(hidden)) + self.downsample(inputs)).relu()


class ResNet18(nn.Module):
    """With the tensor names of `timm`. It has 11.2 million parameters, or 44.8 MB."""

    def __init__(self) -> None:
        super().__init__()
        self.conv1 = nn.Conv2d(3, 64, 7, stride=2, padding=3, bias=False)
        self.bn1 = nn.BatchNorm2d(64)
        self.layer1, self.layer2, self.layer3, self.layer4 = (
            nn.Sequential(ResidualBlock(input_width, width), ResidualBlock(width, width))
            for input_width, width in ((64, 64), (64, 128), (128, 256), (256, 512))
        )
        self.fc = nn.Linear(512, CLASS_COUNT)

    def forward(self, images: Tensor) -> Tensor:
        hidden = self.bn1(self.conv1(images.expand(-1, 3, -1, -1) / 64 - 1)).relu()
        hidden = functional.max_pool2d(hidden, 3, stride=2, padding=1)
        hidden = self.layer4(self.layer3(self.layer2(self.layer1(hidden))))
        return self.fc(hidden.mean((2, 3)))


def export_arrays(network: nn.Module) -> Arrays:
    """Omit the batch counters, which NVFlare's quantizer refuses and no layer reads."""
    tensors = network.state_dict().items()
    return {name: tensor.numpy().copy() for name, tensor in tensors if tensor.is_floating_point()}


@cache
def get_network() -> ResNet18:
    return ResNet18()


def load_network(arrays: Arrays) -> ResNet18:
    network = get_network()
    tensors = network.state_dict()
    for name, array in arrays.items():
        tensors[name].numpy()[...] = array
    return network


def load_samples(prefix: str, indices: np.ndarray | slice) -> tuple[Tensor, Tensor]:
    directory = Path(os.environ["PEER_DATA_DIRECTORY"])
    inputs, targets = (
        torch.tensor(np.load(directory / f"{prefix}{name}.npy", mmap_mode="r")[indices])
        for name in ("inputs", "targets")
    )
    return inputs, targets


@cache
def select_box_samples(seed: int, box_index: int, box_count: int) -> np.ndarray:
    targets = np.load(Path(os.environ["PEER_DATA_DIRECTORY"], "targets.npy"))
    generator = np.random.default_rng(seed)
    fractions = generator.dirichlet(np.full(box_count, CONCENTRATION), CLASS_COUNT)
    owners = (fractions.cumsum(1)[targets] < generator.random((len(targets), 1))).sum(1)
    return np.flatnonzero(owners == box_index)


def train_arrays(
    arrays: Arrays, seed: int, box_index: int, box_count: int, base_version: int
) -> tuple[Arrays, int]:
    """Return the trained arrays and the box's sample count. The arguments decide the batches."""
    indices = select_box_samples(seed, box_index, box_count)
    generator = np.random.default_rng([seed, box_index, base_version])
    network = load_network(arrays).train()
    parameters = list(network.parameters())
    velocities = [torch.zeros_like(parameter) for parameter in parameters]
    for _ in range(STEP_COUNT):
        inputs, targets = load_samples("", generator.choice(indices, BATCH_SIZE))
        loss = functional.cross_entropy(network(inputs), targets)
        gradients = torch.autograd.grad(loss, parameters)
        for parameter, gradient, velocity in zip(parameters, gradients, velocities, strict=True):
            torch.add(gradient, velocity, alpha=MOMENTUM, out=velocity)
            parameter.data.sub_(velocity, alpha=LEARNING_RATE)
    return export_arrays(network), len(indices)


def train_peer_arrays(arrays: Arrays, base_version: int) -> tuple[Arrays, int]:
    seed, box_index, box_count = (
        int(os.environ[f"PEER_{name}"]) for name in ("SEED", "CLIENT_INDEX", "CLIENT_COUNT")
    )
    return train_arrays(arrays, seed, box_index, box_count, base_version)


def load_initial_arrays() -> Arrays:
    """Return the pretrained network, with a head of zeros."""
    return dict(np.load(Path(os.environ["PEER_DATA_DIRECTORY"], "initial.npz")))


def save_peer_version(number: int, arrays: Arrays) -> None:
    """Hand a version to the scoring process. Version 0 marks the start of the first round."""
    directory = Path(os.environ["PEER_VERSION_LOG"]).parent
    partial_path = directory / "partial.npz"
    np.savez(partial_path, time=time.time(), **arrays)
    partial_path.rename(directory / f"version-{number}.npz")


def measure_accuracy(arrays: Arrays) -> float:
    """Return the percentage of the test images that are classified correctly."""
    inputs, targets = load_samples("test_", slice(TEST_IMAGE_COUNT))
    network = load_network(arrays).eval()
    with torch.no_grad():
        predictions = torch.cat([network(batch).argmax(1) for batch in inputs.split(100)])
    return 100 * (predictions == targets).float().mean().item()

"""Compares limits on an update's norm on real training. journal/update-limits.md has the results.

Run: python experiments/update_limits/compare.py
"""

import copy
import math
from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import torch
from sklearn.datasets import load_digits
from torch import nn

from lomara.core.updates.limits import INITIAL_CHANGE_PER_PARAMETER, MODEL_NORM_FRACTION
from lomara.protocol.limits import DEFAULT_MAX_NORM_RATIO, MAX_SAMPLE_ALLOWANCE

BOX_COUNT = 12
ROUND_COUNT = 40
SEED_COUNT = 3
FAULT_FACTOR = 1e4


class Setting(NamedTuple):
    network: str
    learning_rate: float
    optimizer: type = torch.optim.SGD
    input_scale: float = 1.0
    count_sigma: float = 1.0  # Of the logarithm of the boxes' sizes.
    has_late_box: bool = False  # Box 0 has all nines, and joins for the last 5 rounds.


class RoundTrace(NamedTuple):
    norms: np.ndarray
    sample_counts: np.ndarray
    model_norm: float  # Of the base version.
    parameter_count: int


SETTINGS = {
    "linear, zero model": Setting("linear", 0.5),
    "MLP, SGD": Setting("mlp", 0.1),
    "MLP, Adam": Setting("mlp", 3e-3, torch.optim.Adam),
    "MLP, unequal boxes": Setting("mlp", 0.1, count_sigma=3.0),
    "CNN, BatchNorm": Setting("cnn", 0.05),
    "CNN, 12-bit inputs": Setting("cnn", 0.05, input_scale=4095.0),
    "CNN, late box": Setting("cnn", 0.2, has_late_box=True),
}


def create_network(kind: str) -> nn.Module:
    if kind == "cnn":
        layers = [nn.Conv2d(1, 16, 3, padding=1), nn.BatchNorm2d(16), nn.ReLU(), nn.MaxPool2d(2)]
        return nn.Sequential(*layers, nn.Flatten(), nn.Linear(256, 10))
    if kind == "mlp":
        return nn.Sequential(nn.Flatten(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 10))
    network = nn.Sequential(nn.Flatten(), nn.Linear(64, 10))
    for parameter in network.parameters():
        nn.init.zeros_(parameter)
    return network


def compute_norm(tensors: dict[str, torch.Tensor]) -> float:
    return math.hypot(*(x.norm().item() for x in tensors.values() if x.is_floating_point()))


def assign_samples(setting: Setting, labels: np.ndarray, seed: int) -> list[np.ndarray]:
    """Return each box's sample indexes, with skewed sizes and labels."""
    generator = np.random.default_rng(seed)
    sizes = generator.lognormal(0, setting.count_sigma, BOX_COUNT)
    shares = generator.dirichlet([0.3] * BOX_COUNT, 10) * sizes
    owners = np.array([generator.choice(BOX_COUNT, p=shares[x] / shares[x].sum()) for x in labels])
    if setting.has_late_box:
        owners[labels == 9] = 0
    return [np.flatnonzero(owners == box) for box in np.unique(owners)]


def record_trace(setting: Setting, seed: int) -> Iterator[RoundTrace]:
    """Run FedAvg with one local epoch, and without any limit."""
    torch.manual_seed(seed)
    digits, network = load_digits(), create_network(setting.network)
    images = torch.tensor(digits.images[:, None] / 16 * setting.input_scale, dtype=torch.float32)
    labels, boxes = torch.tensor(digits.target), assign_samples(setting, digits.target, seed)
    model = copy.deepcopy(network.state_dict())
    for number in range(ROUND_COUNT):
        active_boxes = boxes[1:] if setting.has_late_box and number < ROUND_COUNT - 5 else boxes
        deltas = []
        for indexes in active_boxes:
            network.load_state_dict(model)
            optimizer = setting.optimizer(network.parameters(), setting.learning_rate)
            for batch in torch.tensor(indexes)[torch.randperm(len(indexes))].split(16):
                optimizer.zero_grad()
                nn.functional.cross_entropy(network(images[batch]), labels[batch]).backward()
                optimizer.step()
            deltas.append({name: x - model[name] for name, x in network.state_dict().items()})
        counts = np.array([len(indexes) for indexes in active_boxes])
        parameter_count = sum(tensor.numel() for tensor in model.values())
        norms = np.array([compute_norm(delta) for delta in deltas])
        yield RoundTrace(norms, counts, compute_norm(model), parameter_count)
        for name, tensor in model.items():
            total = sum(int(count) * x[name] for count, x in zip(counts, deltas, strict=True))
            tensor += (total / counts.sum()).to(tensor.dtype)


def create_median_rule(
    ratio: float, max_allowance: float = 1.0, model_fraction: float = 0.0
) -> Callable[[RoundTrace, RoundTrace], np.ndarray]:
    def compute_limits(previous: RoundTrace, current: RoundTrace) -> np.ndarray:
        allowances = current.sample_counts / np.median(previous.sample_counts)
        limits = ratio * np.median(previous.norms) * allowances.clip(1, max_allowance)
        return np.maximum(limits, model_fraction * current.model_norm)

    return compute_limits


RULES = {
    "2 x 98th percentile + 1": lambda previous, _: 2 * np.quantile(previous.norms, 0.98) + 1,
    "half of the model's norm": lambda _, current: 0.5 * current.model_norm,
    "10 x median": create_median_rule(10),
    "30 x median": create_median_rule(30),
    "30 x median, allowance": create_median_rule(30, MAX_SAMPLE_ALLOWANCE),
    "30 x median, floor": create_median_rule(30, model_fraction=MODEL_NORM_FRACTION),
    "400 x median": create_median_rule(400),
    "default": create_median_rule(
        DEFAULT_MAX_NORM_RATIO, MAX_SAMPLE_ALLOWANCE, MODEL_NORM_FRACTION
    ),
}


def main() -> None:
    pairs = []
    print("| Training | Largest norm / previous median | First norm / first limit |")
    for name, setting in SETTINGS.items():
        traces = [list(record_trace(setting, seed)) for seed in range(SEED_COUNT)]
        own_pairs = [pair for trace in traces for pair in pairwise(trace)]
        ratio = max(new.norms.max() / np.median(old.norms) for old, new in own_pairs)
        first_limit = INITIAL_CHANGE_PER_PARAMETER * math.sqrt(traces[0][0].parameter_count)
        first_norm = max(trace[0].norms.max() for trace in traces)
        print(f"| {name} | {ratio:.3g} | {first_norm / first_limit:.2g} |")
        pairs += own_pairs
    update_count = sum(len(current.norms) for _, current in pairs)
    print(f"\n| Limit | Correct updates rejected, of {update_count} | Faulty ones accepted |")
    for name, rule in RULES.items():
        rejected_count = sum((new.norms > rule(old, new)).sum() for old, new in pairs)
        missed_count = sum((FAULT_FACTOR * new.norms <= rule(old, new)).sum() for old, new in pairs)
        print(f"| {name} | {rejected_count} | {missed_count} |")


if __name__ == "__main__":
    main()

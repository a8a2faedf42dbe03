"""The boxes' trainer. In each round, a box trains another client's part of the data.

The clients and their batches follow from the seed, the version and the box's index, so two tasks
that differ only in their encoding train on the same samples.
"""

from functools import cache
from pathlib import Path

import numpy as np
import torch
from models import WORKLOADS, Classifier, Forecaster

from lomara.trainer import Model, TaskContext, TrainResult

# The learning rate falls linearly over this last fraction of the rounds.
DECAY_FRACTION = 0.4
MIN_CLIENT_SAMPLE_COUNT = 4


@cache
def load_array(data_directory: Path, model_name: str, name: str) -> np.ndarray:
    return np.load(data_directory / model_name / f"{name}.npy", mmap_mode="r")


@cache
def partition_samples(data_directory: Path, model_name: str, seed: int) -> list[np.ndarray]:
    """Return the sample indices of each client that has enough of them."""
    workload, generator = WORKLOADS[model_name], np.random.default_rng(seed)
    groups = load_array(data_directory, model_name, "groups")
    group_sizes = np.bincount(groups)
    concentrations = np.full(workload.client_count, workload.concentration)
    counts = generator.multinomial(
        group_sizes, generator.dirichlet(concentrations, len(group_sizes))
    )
    owners = np.repeat(np.tile(np.arange(workload.client_count), len(counts)), counts.ravel())
    by_group = np.argsort(groups, kind="stable")
    clients = np.split(by_group[np.argsort(owners, kind="stable")], counts.sum(0).cumsum()[:-1])
    return [indices for indices in clients if len(indices) >= MIN_CLIENT_SAMPLE_COUNT]


@cache
def get_network(model_name: str) -> Classifier | Forecaster:
    return WORKLOADS[model_name].network_type()


def train(model: Model, context: TaskContext) -> TrainResult:
    model_name, seed = context.config["model"], context.config["seed"]
    workload, box_index = WORKLOADS[model_name], context.data_options["box_index"]
    clients = partition_samples(context.data_path, model_name, seed)
    cohort = np.random.default_rng([seed, context.base_version]).permutation(len(clients))
    indices = clients[cohort[box_index % len(cohort)]]
    generator = np.random.default_rng([seed, context.base_version, box_index + 1])
    remaining_fraction = 1 - context.base_version / context.config["round_count"]
    learning_rate = workload.learning_rate * min(1, remaining_fraction / DECAY_FRACTION)

    network = get_network(model_name)
    network.load_state_dict({name: torch.from_numpy(array) for name, array in model.items()})
    parameters = [parameter for parameter in network.parameters() if parameter.requires_grad]
    # torch.optim would double the import time of every box's trainer.
    moments = [(torch.zeros_like(tensor), torch.zeros_like(tensor)) for tensor in parameters]
    for step in range(1, workload.step_count + 1):
        batch = generator.choice(indices, workload.batch_size)
        inputs, targets = (
            torch.from_numpy(load_array(context.data_path, model_name, name)[batch])
            for name in ("inputs", "targets")
        )
        loss = network.compute_loss(inputs, targets)
        gradients = torch.autograd.grad(loss, parameters)
        for parameter, direction, moment in zip(parameters, gradients, moments, strict=True):
            if workload.client_optimizer == "adam":
                direction = compute_adam_direction(direction, *moment, step)
            parameter.data.sub_(direction, alpha=learning_rate)
    return TrainResult(network.state_dict(), len(indices), {"loss": loss.item()})


def compute_adam_direction(
    gradient: torch.Tensor, mean: torch.Tensor, mean_square: torch.Tensor, step: int
) -> torch.Tensor:
    """Update both moments in place."""
    mean.lerp_(gradient, 0.1)
    mean_square.lerp_(gradient.square(), 0.001)
    return mean / (1 - 0.9**step) / ((mean_square / (1 - 0.999**step)).sqrt() + 1e-8)

"""What rounded versions cost in accuracy, and what their patches weigh, by planned rate.

A network of 100,000 parameters learns scikit-learn's digits from 100 non-IID boxes, through the
production aggregation. The updates are exact, and each has a staleness of 0 to 2.

Run: OPENBLAS_NUM_THREADS=1 OMP_NUM_THREADS=1 python benchmarks/version_patches.py
"""

from concurrent.futures import ProcessPoolExecutor
from itertools import product

import numpy as np
import torch
from sklearn.datasets import load_digits
from torch.nn.functional import cross_entropy

from lomara.aggregation import aggregate_round, get_sum_layout
from lomara.cli.output import print_table
from lomara.protocol.tensors import Buffer, parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.layout import allocate_file

BOX_COUNT = 100
TRAIN_SIZE = 1300
ROUND_COUNT = 100
STEP_COUNT = 5
SEEDS = range(3)
PATCH_BITS = (None, 1.7, 0.57, 0.25)
UPDATE_COUNTS = (8, 50)
WORKER_COUNT = 3


def load_network(network: torch.nn.Module, model: Buffer) -> None:
    network.load_state_dict({name: torch.tensor(x) for name, x in view_tensors(model).items()})


def train_task(update_count: int, patch_bits: float | None, seed: int) -> list[float]:
    """Return the held-out loss at a third of the rounds, the last accuracy, and the mean rate."""
    torch.manual_seed(seed)
    generator, digits = np.random.default_rng(seed), load_digits()
    order = generator.permutation(len(digits.target))
    inputs = torch.tensor(digits.data[order] / 16, dtype=torch.float32)
    labels = torch.tensor(digits.target[order])
    skewed = np.argsort(labels[:TRAIN_SIZE].numpy() + generator.normal(0, 1, TRAIN_SIZE))
    boxes = np.array_split(skewed, BOX_COUNT)
    layers = [torch.nn.Linear(*sizes) for sizes in ((64, 512), (512, 128), (128, 10))]
    network = torch.nn.Sequential(layers[0], torch.nn.ReLU(), layers[1], torch.nn.ReLU(), layers[2])
    optimizer = torch.optim.SGD(network.parameters(), lr=0.1)
    models = [serialize_tensors({name: x.numpy() for name, x in network.state_dict().items()})]
    state, patch_bytes = None, 0
    for _ in range(ROUND_COUNT):
        total = allocate_file(get_sum_layout(parse_layout(models[0])))
        for tensor in (totals := view_tensors(total)).values():
            tensor[...] = 0
        for index in generator.choice(BOX_COUNT, update_count, replace=False):
            staleness = min(generator.integers(3), len(models) - 1)
            load_network(network, base := models[-1 - staleness])
            for _ in range(STEP_COUNT):
                optimizer.zero_grad()
                cross_entropy(network(inputs[boxes[index]]), labels[boxes[index]]).backward()
                optimizer.step()
            for name, values in view_tensors(base).items():
                delta = network.state_dict()[name].numpy() - values
                totals[name] += delta / np.sqrt(1 + staleness)
        result = aggregate_round(
            models[-1], total, update_count, optimizer_state=state, patch_bits=patch_bits
        )
        models.append(result.model)
        state = result.optimizer_state
        patch_bytes += len(result.rounding.patch if result.rounding else result.model)
    with torch.no_grad():
        load_network(network, models[ROUND_COUNT // 3])
        loss = cross_entropy(network(inputs[TRAIN_SIZE:]), labels[TRAIN_SIZE:]).item()
        load_network(network, models[-1])
        is_correct = network(inputs[TRAIN_SIZE:]).argmax(1) == labels[TRAIN_SIZE:]
    bits = 32 * patch_bytes / ROUND_COUNT / len(models[0])
    return [loss, 100 * is_correct.float().mean().item(), bits]


def main() -> None:
    rows = []
    with ProcessPoolExecutor(WORKER_COUNT) as executor:
        for update_count, bits in product(UPDATE_COUNTS, PATCH_BITS):
            runs = [executor.submit(train_task, update_count, bits, seed) for seed in SEEDS]
            means = np.mean([run.result() for run in runs], axis=0)
            rows.append([str(update_count), str(bits or "exact"), *(f"{x:.3g}" for x in means)])
    print_table(["Updates", "Planned bits", "Early loss", "Accuracy, %", "Bits"], rows)


if __name__ == "__main__":
    main()

"""Train a CNN with BatchNorm on scikit-learn's digits, along simulated schedules.

python benchmarks/elastic_convergence.py --seeds 100-102

Each seed simulates the `all-synchronous` consortium twice, with nominal and with elastic leases.
Every version then averages exactly the boxes, and the local work, that its schedule gave it,
through the production encoder and aggregation. Both runs cover the same 30 minutes.
"""

import argparse
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
sys.path.append(str(Path(__file__).parents[1] / "examples/pytorch_digits"))

import numpy as np
import torch
from consortium_variants import create_variant
from sklearn.datasets import load_digits
from trainer import create_network, measure_quality

from lomara.aggregation import Term, accumulate_terms, aggregate_round, get_sum_layout
from lomara.core.rounds.normalization import compute_work_scale
from lomara.core.state import ManifestEntry
from lomara.protocol.tensors import (
    Buffer,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.layout import allocate_buffer
from lomara.protocol.tensors.normalization import list_statistic_names
from lomara.simulation.population import Population
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Workload, set_work_fractions
from lomara.trainer import count_steps
from lomara.verification.history import LeaseEnd, VersionPublished

TASK_NAMES = ("pneumonia", "admission", "staffing")  # Long, medium and short leases.
BOX_SAMPLE_COUNT, BATCH_SIZE, LEARNING_RATE = 24, 8, 0.02
LABEL_SKEW_ALPHA = 0.3
TRAINING_SAMPLE_COUNT = 1400  # The rest of the 1,797 digits is held out.

Schedule = list[list[tuple[str, float]]]  # For each version, its boxes and their work fractions.


class Digits(NamedTuple):
    images: torch.Tensor
    labels: torch.Tensor
    box_indexes: dict[str, np.ndarray]
    held_out_indexes: np.ndarray


def divide_digits(workload: Workload) -> Digits:
    """Each site has its own distribution of labels, from which its boxes draw their samples."""
    digits, generator = load_digits(), np.random.default_rng(workload.seed)
    training, held_out = np.split(
        generator.permutation(len(digits.target)), [TRAINING_SAMPLE_COUNT]
    )
    population, box_indexes = Population(workload), {}
    priors = {site: generator.dirichlet([LABEL_SKEW_ALPHA] * 10) for site in population.sites}
    for box in population.create_boxes():
        weights = priors[box.site][digits.target[training]]
        box_indexes[box.name] = generator.choice(
            training, BOX_SAMPLE_COUNT, p=weights / weights.sum()
        )
    images = torch.tensor(digits.images[:, None] / 16, dtype=torch.float32)
    return Digits(images, torch.tensor(digits.target), box_indexes, held_out)


def simulate_schedules(workload: Workload) -> dict[str, Schedule]:
    events = Simulator(workload).run()
    fractions = {x.lease: x.work_fraction or 1.0 for x in events if isinstance(x, LeaseEnd)}
    schedules: dict[str, Schedule] = {name: [] for name in TASK_NAMES}
    end_time = workload.duration_seconds + 30  # A version that is due at the end counts.
    for event in events:
        if (
            isinstance(event, VersionPublished)
            and event.task in schedules
            and event.time < end_time
        ):
            updates = [(lease.partition(":")[0], fractions[lease]) for lease in event.leases]
            schedules[event.task].append(updates)
    return schedules


def load_model(network: torch.nn.Module, model: Buffer) -> None:
    network.load_state_dict({name: torch.tensor(x) for name, x in view_tensors(model).items()})


def get_tensors(network: torch.nn.Module) -> dict[str, np.ndarray]:
    return {name: tensor.numpy() for name, tensor in network.state_dict().items()}


def train_box(network: torch.nn.Module, digits: Digits, box: str, step_count: int) -> None:
    optimizer = torch.optim.SGD(network.train().parameters(), LEARNING_RATE)
    for _ in range(step_count):
        batch = digits.box_indexes[box][torch.randperm(BOX_SAMPLE_COUNT)[:BATCH_SIZE]]
        optimizer.zero_grad()
        logits = network(digits.images[batch])
        torch.nn.functional.cross_entropy(logits, digits.labels[batch]).backward()
        optimizer.step()


def replay_schedule(
    schedule: Schedule, digits: Digits, nominal_count: int, is_normalized: bool
) -> tuple[float, float]:
    """Return the last version's held-out loss and accuracy."""
    torch.manual_seed(0)
    network = create_network()
    model = serialize_tensors(get_tensors(network))
    layout = parse_layout(model)
    statistic_names = list_statistic_names(layout.tensors, (), ())
    for updates in schedule:
        terms, entries = [], []
        for box, work_fraction in updates:
            step_count = count_steps(nominal_count, work_fraction)
            load_model(network, model)
            train_box(network, digits, box, step_count)
            divisor = step_count / nominal_count if is_normalized else 1.0
            update = encode_update(
                model, get_tensors(network), statistic_names=statistic_names, work_fraction=divisor
            )
            terms.append(Term(update.data, 1.0))
            entries.append(ManifestEntry(box, 1, 0, 1.0, work_fraction=divisor))
        total = allocate_buffer(get_sum_layout(layout).size)
        accumulate_terms(total, layout, terms)
        work_scale = compute_work_scale(entries)
        model = aggregate_round(model, total, len(terms), work_scale=work_scale).model
    load_model(network, model)
    indexes = digits.held_out_indexes
    quality = measure_quality(network, digits.images[indexes], digits.labels[indexes])
    return float(quality["loss"]), float(quality["accuracy"])


def compare_schedules(arguments: argparse.Namespace, seed: int) -> list[str]:
    torch.set_num_threads(1)
    workload = create_variant("all-synchronous", seed)
    digits, rows = divide_digits(workload), []
    nominal = simulate_schedules(workload)
    elastic = simulate_schedules(set_work_fractions(workload, arguments.work_fractions))
    for step_count in arguments.steps:
        for name in TASK_NAMES:
            runs = ((nominal[name], False), (elastic[name], False), (elastic[name], True))
            results = (replay_schedule(x, digits, step_count, flag) for x, flag in runs)
            cells = "".join(f"{loss:>13.3f} {accuracy:.3f}" for loss, accuracy in results)
            rows.append(f"{seed:<6}{name:<11}{step_count:>5}{cells}")
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="100-102", help="An inclusive range A-B.")
    parser.add_argument("--work-fractions", metavar="MIN-MAX", default="0.5-3")
    parser.add_argument("--steps", type=int, nargs="+", default=[6, 40], help="Of a nominal lease.")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    first, last = map(int, arguments.seeds.split("-"))
    print("Held-out loss and accuracy")
    print(f"seed  task       steps{'nominal':>19}{'elastic, plain':>19}{'elastic, FedNova':>19}")
    with ProcessPoolExecutor(arguments.processes) as executor:
        for rows in executor.map(partial(compare_schedules, arguments), range(first, last + 1)):
            print(*rows, sep="\n", flush=True)


if __name__ == "__main__":
    main()

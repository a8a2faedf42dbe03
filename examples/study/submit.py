"""A whole study: describe the cohort, sweep LoRA tasks, and test the best at a held-out site."""

import time
import tomllib
from pathlib import Path

import numpy as np
import torch
from prepare_site import BOX_COUNT, load_cohort
from sklearn.metrics import roc_auc_score
from trainer import MEASUREMENT_COUNT, WIDTH, Network

from lomara import metrics
from lomara.client import Client, TaskSpec

DIRECTORY = Path(__file__).parent
LEARNING_RATES = (0.02, 0.05, 0.2)


def pretrain_network(rows: np.ndarray) -> Network:
    """Teach the encoder to remove noise from public measurements, without their outcomes."""
    torch.manual_seed(0)
    inputs = torch.tensor(rows[:, :-1], dtype=torch.float32)
    network, decoder = Network(), torch.nn.Linear(WIDTH, MEASUREMENT_COUNT)
    network.center, network.scale = inputs.mean(0), inputs.std(0)
    layers = torch.nn.ModuleList([network.embedding, network.hidden, decoder])
    optimizer = torch.optim.Adam(layers.parameters())
    for _ in range(30):
        optimizer.zero_grad()
        noisy = inputs + 0.3 * network.scale * torch.randn_like(inputs)
        errors = decoder(network.encode_inputs(noisy)) - (inputs - network.center) / network.scale
        errors.square().mean().backward()
        optimizer.step()
    return network


def describe_cohort(client: Client) -> None:
    client.submit_task(DIRECTORY / "cohort.toml")
    client.wait_for_task("study-cohort")
    arrays = client.get_arrays("study-cohort")
    for site, sums in {**arrays.sites, "all": arrays}.items():
        moments = metrics.compute_moments(sums["measurements"])
        (age, bmi), (age_deviation, bmi_deviation) = moments.mean, moments.standard_deviation
        print(
            f"{site}: {sums.sample_counts['outcomes']} patients, {sums['outcomes'][1]:.0f} "
            f"progressed, age {age:.1f} (SD {age_deviation:.1f}), "
            f"BMI {bmi:.1f} (SD {bmi_deviation:.1f})"
        )


def run_sweep(client: Client, network: Network) -> str:
    """Return the task with the least validation loss."""
    keys, names = tomllib.loads((DIRECTORY / "task.toml").read_text()), []
    for rate in LEARNING_RATES:
        names.append(f"study-lora-{rate}")
        changes = {"name": names[-1], "config": keys["config"] | {"learning_rate": rate}}
        client.submit_task(TaskSpec(**keys | changes), network.state_dict())
    for task in map(client.wait_for_task, names):
        print(
            f"{task.name} stopped at version {task.latest.number}, with updates of "
            f"{task.info.update_bytes / 1e3:.0f} kB for a model of {task.latest.size / 1e3:.0f} kB"
        )
    ranking = client.compare_tasks(names).tasks
    for row in ranking:
        print(f"{row.task}: validation loss {row.value:.4f} at version {row.version}")
    return ranking[0].task


def evaluate_held_out_site(client: Client, task: str) -> metrics.Auroc:
    changes = {
        "max_versions": 0,
        "evaluation_sites": ["mercy"],
        "evaluation_box_count": 2,
        "config": {"purpose": "test"},
    }
    client.fork_task(task, "study-mercy", changes, version="best")
    client.wait_for_task("study-mercy")
    return metrics.compute_auroc(client.get_arrays("study-mercy")["scores"])


public_rows, box_rows = load_cohort()
network = pretrain_network(public_rows)
with Client() as client:
    while (
        sum(x.available_count for x in client.list_datasets() if x.dataset == "diabetes")
        < BOX_COUNT
    ):
        time.sleep(0.2)
    describe_cohort(client)
    auroc = evaluate_held_out_site(client, run_sweep(client, network))
    network.load_state_dict(client.pull_model("study-mercy").to_state_dict())
print(f"pooled at mercy, test AUROC: {auroc.value:.5f} (standard error {auroc.standard_error:.3f})")

# Only because this cohort is public can the example repeat the calculation on the patients.
rows = torch.tensor(np.concatenate(box_rows[-2:]), dtype=torch.float32)
expected = roc_auc_score(rows[:, -1], network(rows[:, :-1]).sigmoid().detach())
print(f"by scikit-learn, test AUROC: {expected:.5f} (binning error {auroc.binning_error:.5f})")
assert abs(auroc.value - expected) <= auroc.binning_error + 1e-9

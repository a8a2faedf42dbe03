"""Submit four tasks as one merge family, and show how the cluster groups them."""

import numpy as np
from trainer import FEATURE_COUNT, HIDDEN_SIZE, TASK_FEATURES, load_samples

from lomara.client import Client, TaskSpec

initial_model = {
    "trunk": np.random.default_rng(0).normal(0, 0.1, (FEATURE_COUNT, HIDDEN_SIZE)),
    "head": np.full(HIDDEN_SIZE, 0.3),
}
specs = [
    TaskSpec(
        name=task,
        tenant="examples",
        dataset="vitals",
        trainer="two-layer",
        train_seconds=2,
        round_seconds=60,
        min_updates=3,
        target_updates=3,
        max_versions=40,
        merge_family="outcomes",
        head_tensors=("head",),
    )
    for task in TASK_FEATURES
]

with Client() as client:
    client.submit_tasks([(spec, initial_model) for spec in specs])
    for task in TASK_FEATURES:
        *_, last_version = client.watch_task(task)
        model = client.pull_model(task).to_numpy()
        inputs, targets = load_samples(task, partition=3)
        errors = inputs @ model["trunk"] @ model["head"] - targets
        score = 1 - np.mean(errors**2) / targets.var()
        print(f"{task} version {last_version.number}, test R2: {score:.3f}")
    for family in client.list_families():
        print(f"family {family.name}: groups {family.groups}")

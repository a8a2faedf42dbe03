"""Submit the task, watch it train, and pull the result."""

from pathlib import Path

import numpy as np
from trainer import FEATURE_COUNT, load_samples, predict

from lomara.client import Client

initial_model = {"weight": np.zeros(FEATURE_COUNT, np.float32), "bias": np.zeros(1, np.float32)}

with Client() as client:
    client.submit_task(Path(__file__).with_name("task.toml"), initial_model)
    for version in client.watch_task("quickstart"):
        print(f"version {version.number}: {version.metrics}")
    model = client.pull_model("quickstart").to_numpy()

inputs, labels = load_samples(partition=1, split=2)
print(f"test accuracy: {np.mean((predict(model, inputs) > 0.5) == labels):.3f}")

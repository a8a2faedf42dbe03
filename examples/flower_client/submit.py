"""Submit a Flower client's parameters, which are named by their positions."""

from pathlib import Path

import numpy as np
from client_app import FEATURE_COUNT, load_samples

from lomara.client import Client

parameters = [np.zeros(FEATURE_COUNT), np.zeros(1)]

with Client() as client:
    client.submit_task(Path(__file__).with_name("task.toml"), parameters)
    for version in client.watch_task("flower-linear"):
        print(f"version {version.number}: {version.metrics}")
    model = client.pull_model("flower-linear").to_numpy()

inputs, targets = load_samples(partition=3)
errors = inputs @ model["0"] + model["1"] - targets
print(f"test R2: {1 - np.mean(errors**2) / targets.var():.3f}")

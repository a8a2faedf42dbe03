"""Submit a state_dict, watch it train, and load the result into the network."""

from pathlib import Path

import torch
from trainer import TEST_PARTITION, create_network, load_partition, measure_quality

from lomara.client import Client

torch.manual_seed(0)
network = create_network()

with Client() as client:
    client.submit_task(Path(__file__).with_name("task.toml"), network.state_dict())
    for version in client.watch_task("digits"):
        print(f"version {version.number}: {version.metrics}")
    network.load_state_dict(client.pull_model("digits").to_state_dict())

quality = measure_quality(network, *load_partition(TEST_PARTITION))
print(f"test accuracy: {quality['accuracy']:.3f}")

"""One quick task and a small simulated fleet, to give a cluster real state."""

import contextlib
import subprocess
import sys
from collections.abc import Iterator

from lomara.deployment.local import LocalCluster
from lomara.runtime.children import start_child
from lomara.security.identity import FLEET
from lomara.simulation.models import ModelCatalog
from lomara.simulation.workload import create_task_spec, load_workload

TASK_NAME = "forecast"
_WORKLOAD = """
name = "training"
seed = 1
duration_seconds = 3600
datasets = [{ name = "vitals", site_fraction = 1.0, box_fraction = 1.0 }]
tenants = [{ name = "research", weight = 1 }]

[fleet]
site_count = 1
site_size_skew = 0
dropout_probability = 0
offline_seconds = [1, 1]
label_skew_alpha = 1
sample_count_sigma = 0
speed_sigma = 0

[[fleet.classes]]
name = "standard"
box_count = 8
slot_count = 1
compute_units = 1
uplink_mbps = [100, 100]
downlink_mbps = [100, 100]

[[tasks]]
name = "forecast"
tenant = "research"
weight = 1
dataset = "vitals"
model = "sensor"
update_mb = 0.1
compute_units = 1
train_seconds = 0.1
round_seconds = 1
min_updates = 2
"""


@contextlib.contextmanager
def run_training(cluster: LocalCluster) -> Iterator[None]:
    """Submit the task unless it exists, and run the fleet."""
    path = cluster.directory.path / "training.toml"
    path.write_text(_WORKLOAD)
    workload = load_workload(path)
    with cluster.create_client() as client:
        if not client.list_tasks():
            model = ModelCatalog(workload).create_initial_model(TASK_NAME)
            client.submit_task(create_task_spec(workload, workload.tasks[0]), bytes(model))
    profile = str(cluster.directory.fleet_directory)
    cluster.directory.create_profile(cluster.directory.fleet_directory, FLEET)
    command = [sys.executable, "-m", "lomara", "fleet", str(path), "--profile", profile]
    with start_child(command, stdout=subprocess.DEVNULL) as fleet:
        try:
            yield
        finally:
            fleet.kill()


def wait_for_new_version(cluster: LocalCluster) -> dict[int, str]:
    """Wait for one more version, and return every version's digest by number."""
    with cluster.create_client(retry_seconds=60) as client:
        latest = client.get_version(TASK_NAME).number
        next(client.watch_task(TASK_NAME, since=latest, timeout_seconds=90))
        return {version.number: version.digest for version in client.list_versions(TASK_NAME)}

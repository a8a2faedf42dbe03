"""Real nodes of several cells, with real agents at one site in each cell."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
from support.agents import run_agent
from support.policies import write_policy
from support.waiting import wait_until

from lomara.client import Client, TaskSpec
from lomara.deployment.local import LocalCluster

# The sites join in this order, so `north` is in cell 1 and `south` in the last or the root.
BOX_SITES = {"a": "north", "b": "north", "c": "south"}
BOX_STEPS = {"a": 1.0, "b": 2.0, "c": 6.0}
MEAN_STEP = 3.0


@contextlib.contextmanager
def run_agents(client: Client, directory: Path) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for box, site in BOX_SITES.items():
            path = write_policy(directory / box, "step_trainer", {"box": box})
            stack.enter_context(run_agent(path, client.admin.create_site_token(site).token))
        wait_until(lambda: client.get_status().online_box_count == len(BOX_SITES))
        yield


def submit_task(client: Client, name: str, **keys) -> list[str]:
    """Every round needs every box. Return the warnings."""
    count, config = len(BOX_SITES), {f"{box}_step": step for box, step in BOX_STEPS.items()}
    defaults = {"min_updates": count, "target_updates": count, "max_staleness": 0}
    defaults |= {"train_seconds": 1, "round_seconds": 60, "retain_versions": 1000, "config": config}
    spec = TaskSpec(
        name=name, tenant="tenant", dataset="data", trainer="trainer", **defaults | keys
    )
    model = {name: np.zeros(1000, np.float32) for name in ("weight", *spec.head_tensors)}
    return client.submit_task(spec, model).warnings


def wait_for_versions(client: Client, task: str, count: int) -> None:
    """Wait for `count` more than now."""
    number = client.get_version(task).number + count
    wait_until(lambda: client.get_version(task).number >= number)


def assert_versions_are_exact(client: Client, task: str) -> list[str]:
    """Each version must add the mean of one update of every box. Return their leases."""
    leases = []
    for number in range(1, client.get_version(task).number + 1):
        updates = client.get_manifest(task, number).updates
        assert sorted(update.lease.partition(":")[0] for update in updates) == sorted(BOX_SITES)
        weight = client.pull_model(task, number).to_numpy()["weight"]
        np.testing.assert_allclose(weight, number * MEAN_STEP, rtol=1e-5)
        leases += [update.lease for update in updates]
    assert len(leases) == len(set(leases))
    return leases


def find_coordinator(cluster: LocalCluster, node: str, cell: int) -> psutil.Process:
    for process in cluster.list_processes(node):
        command = process.cmdline()
        process_cell = int(command[-1]) if "--cell" in command else 0
        if "lomara.coordinator.server" in command and process_cell == cell:
            return process
    raise LookupError(f"{node} runs no coordinator of cell {cell}")

"""Three real agents, each of its own site, that the tasks of a test module share."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from support.agents import run_agent
from support.policies import write_policy
from support.waiting import wait_until

from lomara.client import Client, TaskSpec
from lomara.deployment.local import LocalCluster

BOX_NAMES = ("a", "b", "c")
ZERO_MODEL = {"weight": np.zeros(100, np.float32)}


@contextlib.contextmanager
def run_three_sites(
    cluster: LocalCluster, directory: Path, entry: str = "step_trainer", **policy_keys: Any
) -> Iterator[Client]:
    with cluster.create_client(retry_seconds=60) as client, contextlib.ExitStack() as stack:
        for name in BOX_NAMES:
            path = write_policy(directory / name, entry, {"box": name}, **policy_keys)
            stack.enter_context(run_agent(path, client.admin.create_site_token(name).token))
        wait_until(lambda: client.get_status().online_box_count == len(BOX_NAMES))
        yield client


def create_spec(name: str, **fields: Any) -> TaskSpec:
    """By default, each of two versions has one update of every box."""
    defaults = {
        "tenant": "tenant",
        "dataset": "data",
        "trainer": "trainer",
        "train_seconds": 0.1,
        "round_seconds": 60,
        "min_updates": 3,
        "target_updates": 3,
        "max_staleness": 0,
        "max_versions": 2,
    }
    return TaskSpec(name=name, **defaults | fields)


def wait_for_steps(client: Client, task: str) -> list[float]:
    """Wait until the task ends, and return the mean change of `weight` in each version."""
    numbers = [0, *(version.number for version in client.watch_task(task, timeout_seconds=45))]
    means = [client.pull_model(task, number).to_numpy()["weight"].mean() for number in numbers]
    return np.diff(means).tolist()

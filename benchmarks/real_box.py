"""A local cluster with one real agent, for the benchmarks of the agent."""

import contextlib
import os
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import psutil
import tomli_w

from lomara.client import Client
from lomara.deployment.local import LocalCluster

SITE = "site"


class RealBox(NamedTuple):
    client: Client
    agent: psutil.Process
    log_path: Path  # The agent's JSON lines.


@contextlib.contextmanager
def run_box(slot_count: int = 1, node_count: int = 1, **policy_keys: object) -> Iterator[RealBox]:
    """The box has the dataset `data`. policy_keys adds its trainers or bundles."""
    capacity = {"slot_count": slot_count, "compute_units": slot_count}
    policy = {
        "tenants": "all",
        "capacity": capacity | {"uplink_mbps": 9000, "downlink_mbps": 9000},
        "datasets": {"data": {"path": "data"}},
        **policy_keys,
    }
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(LocalCluster.create(directory / "cluster", node_count))
        client = stack.enter_context(cluster.create_client(retry_seconds=60))
        (directory / "data").mkdir()
        (policy_path := directory / "policy.toml").write_text(tomli_w.dumps(policy))
        log_path = directory / "agent.log"
        agent = psutil.Popen(
            [sys.executable, "-m", "lomara", "agent", str(policy_path), "--name", "box"],
            env=os.environ | {"LOMARA_TOKEN": client.admin.create_site_token(SITE).token},
            stderr=stack.enter_context(log_path.open("wb")),
        )
        stack.enter_context(agent)
        stack.callback(agent.terminate)
        yield RealBox(client, agent, log_path)

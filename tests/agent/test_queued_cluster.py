"""A real agent with one slot runs the short leases of several tasks back to back."""

import numpy as np
import pytest
from support.agent_cluster import TIMEOUT_SECONDS, client, create_token
from support.agents import run_agent
from support.policies import write_policy

from lomara.client import TaskSpec

__all__ = ["client"]

pytestmark = pytest.mark.slow

CAPACITY = {"slot_count": 1, "compute_units": 1, "uplink_mbps": 900, "downlink_mbps": 900}
VERSION_COUNT = 5


def test_every_version_of_back_to_back_leases_is_exact(client, tmp_path):
    names = [f"queued-{index}" for index in range(4)]
    for index, name in enumerate(names):
        keys = {"train_seconds": 0.5, "round_seconds": 1, "min_updates": 1, "max_staleness": 20}
        config = {"only_step": float(index + 1)}
        spec = TaskSpec(
            name=name,
            tenant="tenant",
            dataset="data",
            trainer="trainer",
            config=config,
            max_versions=VERSION_COUNT,
            **keys,
        )
        client.submit_task(spec, {"weight": np.zeros(1000, np.float32)})
    policy = write_policy(tmp_path, "step_trainer", {"box": "only"}, capacity=CAPACITY)

    with run_agent(policy, create_token(client)):
        for name in names:
            list(client.watch_task(name, timeout_seconds=TIMEOUT_SECONDS))

    for index, name in enumerate(names):
        manifests = [client.get_manifest(name, number + 1) for number in range(VERSION_COUNT)]
        expected = (index + 1) * sum(
            sum(update.weight for update in x.updates) / x.total_weight for x in manifests
        )
        assert client.pull_model(name).to_numpy()["weight"] == pytest.approx(expected)
        assert set(client.get_task(name).error_counts) <= {"revoked"}

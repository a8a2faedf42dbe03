"""Real agents with default settings, a large model and a wrong clock."""

import numpy as np
import pytest
from independent.faults import enable_host_faults
from support.agents import run_agent
from support.policies import write_policy

from lomara.client import TaskSpec

pytestmark = pytest.mark.slow


def create_spec(name, max_versions):
    keys = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "min_updates": 1}
    seconds = {"train_seconds": 10, "round_seconds": 100}
    return TaskSpec(name=name, target_updates=1, max_versions=max_versions, **keys, **seconds)


def test_200_mb_update_transfers_with_default_settings(cluster, tmp_path):
    weight = np.ones(50_000_000, np.float32)
    with cluster.create_client() as client:
        client.submit_task(create_spec("large", 1), {"weight": weight})
        policy_path = write_policy(tmp_path / "large", options={"step": 0.5})
        with run_agent(policy_path, client.admin.create_site_token("hospital").token):
            assert len(list(client.watch_task("large", timeout_seconds=200))) == 1
        assert (client.pull_model("large").to_numpy()["weight"] == 1.5).all()


def test_device_clock_jumps_affect_no_lease(cluster, tmp_path):
    policy_path = write_policy(tmp_path / "skewed")
    marker = policy_path.with_name("clock_forward")
    marker.touch()
    with cluster.create_client() as client, enable_host_faults():
        client.submit_task(create_spec("skewed", 6), {"weight": np.ones(10, np.float32)})
        with run_agent(policy_path, client.admin.create_site_token("hospital").token):
            for version in client.watch_task("skewed", timeout_seconds=120):
                name = "clock_backward" if version.number % 2 else "clock_forward"
                marker = marker.rename(policy_path.with_name(name))
        detail = client.get_task("skewed")
    assert (detail.acknowledged_count, detail.error_counts) == (6, {})

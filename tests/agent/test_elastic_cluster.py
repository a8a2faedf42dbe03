"""A real scheduler extends the leases of real trainers, and each version has their work."""

import numpy as np
import pytest
from support.agent_cluster import TIMEOUT_SECONDS, client, create_token
from support.agents import run_agent
from support.elastic_trainers import USUAL_STEP_COUNT
from support.policies import write_policy

from lomara.client import TaskSpec

__all__ = ["client"]

pytestmark = pytest.mark.slow

VERSION_COUNT = 3


def test_lease_at_max_leases_trains_until_its_round_ends(client, tmp_path):
    spec = TaskSpec(
        name="elastic",
        tenant="tenant",
        dataset="data",
        trainer="trainer",
        train_seconds=3,
        round_seconds=5,
        min_updates=1,
        max_staleness=0,
        max_leases=1,
        max_versions=VERSION_COUNT,
        max_work_fraction=3,
        config={"step_seconds": 3 / USUAL_STEP_COUNT},
    )
    model = {"weight": np.zeros(4, np.float32), "running_mean": np.zeros(4, np.float32)}
    policies = [write_policy(tmp_path / box, "elastic_trainers:iterate") for box in "ab"]
    token = create_token(client)

    with run_agent(policies[0], token), run_agent(policies[1], token):
        client.submit_task(spec, model)
        list(client.watch_task(spec.name, timeout_seconds=TIMEOUT_SECONDS))

    scales = [client.get_manifest(spec.name, x + 1).work_scale for x in range(VERSION_COUNT)]
    assert max(scales) > 1.1
    # The statistic has the steps that the trainers really took.
    for tensor in client.pull_model(spec.name).to_numpy().values():
        assert tensor == pytest.approx(USUAL_STEP_COUNT * sum(scales))

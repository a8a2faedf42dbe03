"""Small columns keep their signal through real agents, a pooling gateway and a node."""

import contextlib

import numpy as np
import pytest
from support.agents import run_agent
from support.gateways import Gateway
from support.policies import write_policy
from support.scaled_trainer import COLUMN_SCALES, SHAPE, create_scaled_delta
from support.waiting import wait_until

from lomara.client import TaskSpec
from lomara.deployment.local import LocalCluster

pytestmark = pytest.mark.slow

SITES = {"first": "pooled", "second": "pooled", "third": "direct"}  # By box.
WEIGHTS = COLUMN_SCALES * np.random.default_rng(0).standard_normal(SHAPE, np.float32)
# By encoding. The pooled site dithers the updates of the 16-bit model.
MODELS = {"quantized": WEIGHTS, "int8": WEIGHTS, "native": WEIGHTS.astype(np.float16)}
# Of the rounded version 1 and the exact version 2, relative to their change.
MAX_ERRORS = {"quantized": (0.95, 0.3), "int8": (0.01, 0.01), "native": (0.01, 0.01)}


def create_spec(encoding):
    keys = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "train_seconds": 1}
    keys |= {"round_seconds": 100, "min_updates": 3, "target_updates": 3, "max_staleness": 0}
    return TaskSpec(name=encoding, encoding=encoding, max_versions=2, **keys)


def test_every_encoding_keeps_small_columns(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            LocalCluster.create(tmp_path / "cluster", coordinator_count=1)
        )
        client = stack.enter_context(cluster.create_client(retry_seconds=60))
        gateway = Gateway(cluster, client, tmp_path / "gateway", "pooled", min_sum_size=2)
        stack.callback(gateway.kill)
        gateway.start()
        for box, site in SITES.items():
            path = write_policy(tmp_path / box, "scaled_trainer", {"box": box})
            stack.enter_context(run_agent(path, client.admin.create_site_token(site).token))

        for encoding, weights in MODELS.items():
            client.submit_tasks([(create_spec(encoding), {"weight": weights})])
            wait_until(lambda name=encoding: client.get_version(name).number == 2, timeout=120)

            expected = weights.astype(np.float32)
            for number, max_error in enumerate(MAX_ERRORS[encoding], 1):
                updates = client.get_manifest(encoding, number).updates
                boxes = [update.lease.partition(":")[0] for update in updates]
                expected += np.mean([create_scaled_delta(x, number - 1) for x in boxes], axis=0)
                errors = client.pull_model(encoding, number).to_numpy()["weight"] - expected
                for columns in np.s_[:, ::2], np.s_[:, 1::2]:
                    change = np.linalg.norm((expected - weights)[columns])
                    assert np.linalg.norm(errors[columns]) < max_error * change, (encoding, number)

"""A stale update's base survives a backup and a restore, although its version is deleted."""

import json

import numpy as np
import pytest
from support.agents import run_agent
from support.blocking_trainer import BLOCK_FILE_NAME, STATISTICS
from support.gateways import submit_task
from support.policies import write_policy
from support.waiting import wait_until

from lomara.deployment.backup import create_backup, restore_backup
from lomara.deployment.local import LocalCluster


def block_training(directory, first_version):
    (path := directory / "next.json").write_text(json.dumps({"data/train": first_version}))
    path.replace(directory / BLOCK_FILE_NAME)


def run_box(client, directory, first_blocked_version):
    policy_path = write_policy(directory, "blocking_trainer", {"step": 1})
    block_training(directory, first_blocked_version)
    return run_agent(policy_path, client.admin.create_site_token("site").token)


@pytest.mark.slow
def test_restored_stale_update_is_averaged_from_its_own_base(tmp_path):
    model = {name: np.ones(4, np.float32) for name in STATISTICS}
    with (
        LocalCluster.create(tmp_path / "original", 1) as cluster,
        cluster.create_client() as client,
        run_box(client, tmp_path / "early", 0),
        run_box(client, tmp_path / "late", 0),
    ):
        submit_task(client, "data", model, max_versions=2, retain_versions=1, target_updates=1)
        client.update_task("data", {"min_updates": 2, "target_updates": 2}, from_version=2)
        wait_until(lambda: client.get_task("data").running_count == 2)
        block_training(tmp_path / "early", 1)
        wait_until(lambda: client.get_version("data").number == 1)
        block_training(tmp_path / "late", 1)
        wait_until(lambda: client.get_task("data").pending_count == 1)
        assert not client.get_version("data", 0).retained
        create_backup(client, tmp_path / "backup")

    cluster = LocalCluster.create(tmp_path / "restored", 1)
    restore_backup(tmp_path / "backup", cluster.directory)
    with cluster, cluster.create_client() as client, run_box(client, tmp_path / "new", 2):
        wait_until(lambda: client.get_version("data").number == 2)
        manifest, published = client.get_manifest("data"), client.pull_model("data").to_numpy()

    assert [update.base_version for update in manifest.updates] == [0, 1]
    assert not manifest.has_lost_base
    for name, expected in STATISTICS.items():
        np.testing.assert_allclose(published[name], expected, rtol=1e-6)

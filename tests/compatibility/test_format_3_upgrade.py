"""Today's programs continue from the files of commit 9d0441e.

release-9d0441e/record_cluster.py describes the archive, which must never be regenerated.
"""

import contextlib
import json
import tarfile

import pytest
from support.stored_clusters import install_node_data
from support.stored_state import FORMAT_3_ARCHIVE_PATH
from support.upgrades import (
    assert_each_box_counts_once,
    assert_state_is_whole,
    assert_versions_follow_manifests,
    start_sites,
)
from support.waiting import wait_until

from lomara.deployment.backup import restore_backup
from lomara.deployment.local import LocalCluster


@pytest.mark.slow
@pytest.mark.parametrize("source", ["node_directory", "backup"])
def test_every_task_finishes_with_the_right_models_and_metrics(tmp_path, source):
    release_directory = tmp_path / "release"
    with tarfile.open(FORMAT_3_ARCHIVE_PATH) as archive:
        archive.extractall(release_directory, filter="data")
    expected = json.loads((release_directory / "expected.json").read_bytes())
    cluster = LocalCluster.create(tmp_path / "cluster", coordinator_count=1)
    if source == "backup":
        restore_backup(release_directory / "backup", cluster.directory)
    else:
        install_node_data(release_directory, cluster)

    with cluster, cluster.create_client() as client, contextlib.ExitStack() as stack:
        assert_state_is_whole(client, expected)
        start_sites(stack, cluster, client, release_directory)
        wait_until(lambda: all(task.status == "finished" for task in client.list_tasks()))

        for task, leases in expected["pending"].items():
            assert_versions_follow_manifests(client, task, leases)
        for task in ("evaluated", "final", "left", "right", "pooled"):
            assert_each_box_counts_once(client, task)
        # The held step of 3 million has not entered with its full weight.
        assert client.pull_model("outlier").to_numpy()["trunk"].max() < 100

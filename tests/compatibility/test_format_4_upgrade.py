"""Today's programs continue from the files of commit e8f5b8d, and replace it node by node.

release-e8f5b8d/record_cluster.py describes the archive, which must never be regenerated.
"""

import contextlib
import json
import tarfile
from pathlib import Path

import numpy as np
import pytest
from support import cell_clusters
from support.gateways import Gateway
from support.releases import extract_release
from support.stored_clusters import install_node_data
from support.upgrades import (
    assert_each_box_counts_once,
    assert_state_is_whole,
    assert_versions_follow_manifests,
    start_sites,
)
from support.waiting import wait_until

from lomara.deployment.backup import restore_backup
from lomara.deployment.local import LocalCluster
from lomara.deployment.maintenance import wait_until_safe
from lomara.protocol.versions import MAX_CLUSTER_VERSION

pytestmark = pytest.mark.slow

ARCHIVE_PATH = Path(__file__).with_name("release-e8f5b8d") / "cluster.tar.xz"


@pytest.mark.parametrize("source", ["node_directory", "backup"])
def test_every_task_finishes_with_the_right_models_and_metrics(tmp_path, source):
    release_directory = tmp_path / "release"
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(release_directory, filter="data")
    expected = json.loads((release_directory / "expected.json").read_bytes())
    cluster = LocalCluster.create(tmp_path / "cluster", coordinator_count=1, cell_count=2)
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
            assert_each_box_counts_once(client, task)
            wait_until(lambda task=task: not client.get_task(task).undecided_versions)
            assert client.get_version(task, "best").number == client.get_version(task).number
        # The fork has continued its parent's momentum.
        models = (client.pull_model(x, 1 + (x == "evaluated")) for x in ("fork", "evaluated"))
        np.testing.assert_array_equal(*(model.to_numpy()["trunk"] for model in models))
        wait_until(lambda: client.get_status().cluster_version == MAX_CLUSTER_VERSION)


@pytest.mark.timeout(600)  # It restarts a node eight times.
def test_upgrade_from_the_release_rolls_under_load_and_can_return(tmp_path, monkeypatch):
    release_path = str(extract_release(tmp_path / "release"))

    def restart_node(name, is_upgraded):
        wait_until_safe(client, timeout=60)
        cluster.stop_nodes([name])
        monkeypatch.setenv("PYTHONPATH", "" if is_upgraded else release_path)
        cluster.start_node(name)
        wait_for_progress()

    def wait_for_progress():
        for task in tasks:
            cell_clusters.wait_for_versions(client, task, 2)

    def assert_is_evaluated(task):
        numbers = range(client.get_version(task).number + 1)
        wait_until(lambda: all(client.get_version(task, x).evaluation_count == 3 for x in numbers))
        assert client.get_version(task, "best").number == 2

    monkeypatch.setenv("PYTHONPATH", release_path)
    with (
        LocalCluster.create(tmp_path / "cluster", cell_count=2) as cluster,
        cluster.create_client() as client,
        contextlib.ExitStack() as stack,
    ):
        gateway = Gateway(cluster, client, tmp_path / "gateway", "north", min_sum_size=2)
        gateway.start()
        stack.callback(gateway.kill)
        stack.enter_context(cell_clusters.run_agents(client, tmp_path))
        family = {"merge_family": "family", "merge_size": 2, "head_tensors": ("head",)}
        config = {f"{box}_step": step for box, step in cell_clusters.BOX_STEPS.items()}
        evaluated = {"evaluation_box_count": 3, "best_metric": "loss"}
        # A lost evaluation waits 2 s for its retry, and a backlog of over 10 versions is thinned.
        config |= {"optimum": 6.0, "sleep_seconds": 1}
        tasks = {"evaluated": {"config": config, **evaluated}, "plain": {}}
        tasks |= {"left": family, "right": family}
        for name, keys in tasks.items():
            cell_clusters.submit_task(client, name, **keys)
        wait_for_progress()

        for name in cluster.node_names:
            restart_node(name, is_upgraded=True)
        # The earlier release must read what this one has logged and saved as the leader.
        for name in cluster.node_names[:2]:
            restart_node(name, is_upgraded=False)
        restart_node(cluster.node_names[2], is_upgraded=True)
        for name in cluster.node_names[:2]:
            restart_node(name, is_upgraded=True)
        assert client.get_status().cluster_version == 4
        gateway.kill()
        gateway.start()
        wait_until(lambda: client.get_status().cluster_version == MAX_CLUSTER_VERSION)
        wait_for_progress()

        for task in tasks:
            number = client.get_version(task).number
            client.pause_task(task)
            assert len(cell_clusters.assert_versions_are_exact(client, task)) >= 3 * number
        client.resume_task("evaluated")
        assert_is_evaluated("evaluated")

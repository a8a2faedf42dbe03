"""Today's programs continue from the files of commit d384105, as that release itself did.

release_scenario.py wrote the archive with that release, so it must never be regenerated. It has a
killed node's directory (a snapshot and later log entries, live leases, open rounds, optimizer state
and a merged job), a backup of the same state, and the state directories of two killed agents.
"""

import json
import tarfile
from pathlib import Path

import msgspec
import numpy as np
import pytest
from compatibility.release_scenario import (
    BOX_STEPS,
    LAST_VERSION,
    SITE,
    STOP_VERSION,
    TASKS,
    finish_training,
)
from support.stateful_trainer import VERSIONS_FILE_NAME
from support.stored_clusters import install_node_data, issue_credentials

from lomara.deployment.backup import restore_backup
from lomara.deployment.local import LocalCluster
from lomara.protocol import routes
from lomara.protocol.tensors import compute_digest
from lomara.security.identity import Identity

ARCHIVE_PATH = Path(__file__).with_name("release-d384105.tar.xz")
# These follow the clock, or whether the boxes are online.
VOLATILE_TASK_KEYS = {"cluster_time", "share", "running_count"}


@pytest.fixture
def release_directory(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path / "release", filter="data")
    return tmp_path / "release"


def assert_contains(actual, expected):
    """A response may have gained fields."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_contains(actual[key], value)
    elif isinstance(expected, list):
        for item, expected_item in zip(actual, expected, strict=True):
            assert_contains(item, expected_item)
    else:
        assert actual == expected


def assert_state_is_whole(client, expected):
    for detail in expected["tasks"].values():
        for key in VOLATILE_TASK_KEYS:
            del detail[key]
    actual = {
        "tasks": {task.name: client.get_task(task.name) for task in client.list_tasks()},
        "versions": {task: client.list_versions(task) for task in TASKS},
        "manifests": {task: client.get_manifest(task) for task in TASKS},
        "pending": {task: client.list_pending_leases(task).leases for task in TASKS},
        "audit": client.admin.get_audit_log()[: len(expected["audit"])],
    }
    assert_contains(msgspec.to_builtins(actual), {key: expected[key] for key in actual})
    for task, detail in expected["tasks"].items():  # The release's client refuses other keys.
        path = routes.GET_TASK.format_path(task=task)
        assert client.session.send("GET", path, lambda x: x.json())["spec"] == detail["spec"]
    assert client.admin.list_revocations()["user"] == ["leaver"]
    for task, versions in expected["versions"].items():
        for version in versions:
            content = client.pull_model(task, version["number"]).content
            assert compute_digest(content) == version["digest"]


def continue_training(cluster, release_directory, residual_tolerance):
    expected = json.loads((release_directory / "expected.json").read_bytes())
    for box in BOX_STEPS:
        issue_credentials(
            release_directory, cluster, f"{box}/lomara-agent", Identity("box", box, SITE)
        )
    with cluster, cluster.create_client() as client:
        assert_state_is_whole(client, expected)
        models = finish_training(client, release_directory)
        for task, leases in expected["pending"].items():
            manifest = client.get_manifest(task, STOP_VERSION + 1)
            assert set(leases) < {update.lease for update in manifest.updates}
    for task, tensors in expected["models"].items():
        tolerance = residual_tolerance if task == "quantized" else 0
        for name, values in tensors.items():
            np.testing.assert_allclose(models[task][name], values, rtol=1e-6, atol=tolerance)
        for box in BOX_STEPS:
            path = release_directory / box / "lomara-agent/tasks" / task / VERSIONS_FILE_NAME
            assert set(map(int, path.read_text().split())) == set(range(LAST_VERSION))


def test_node_directory_and_agent_state_continue(release_directory, tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", coordinator_count=1)
    install_node_data(release_directory, cluster)

    continue_training(cluster, release_directory, residual_tolerance=0)


def test_backup_and_agent_state_continue(release_directory, tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", coordinator_count=1)
    restore_backup(release_directory / "backup", cluster.directory)

    # A restore discards the residuals, each of which is under one step of the int8 scale.
    continue_training(cluster, release_directory, residual_tolerance=max(BOX_STEPS.values()) / 127)

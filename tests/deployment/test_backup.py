"""A backup of a training cluster, restored into a different cluster."""

import contextlib
import shutil
from pathlib import Path

import pytest
from support.training import TASK_NAME, run_training, wait_for_new_version

from lomara.deployment.backup import create_backup, restore_backup
from lomara.deployment.local import LocalCluster
from lomara.protocol.errors import LomaraError


@pytest.fixture(scope="module")
def backup(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, dict[int, str], set[str]]:
    """A backup, and the digests and the unpublished updates in it."""
    path = tmp_path_factory.mktemp("backup")
    with (
        LocalCluster.create(tmp_path_factory.mktemp("original")) as cluster,
        cluster.create_client() as client,
        run_training(cluster),
    ):
        wait_for_new_version(cluster)
        for attempt_index in range(200):
            state = create_backup(client, path / str(attempt_index))
            if entries := state.jobs[TASK_NAME].open_round.entries:
                digests = {item.number: item.digest for item in state.tasks[TASK_NAME].versions}
                return path / str(attempt_index), digests, {entry.lease for entry in entries}
    raise AssertionError("no backup held an unpublished update")


def test_restored_cluster_keeps_versions_and_publishes_waiting_updates_once(
    backup: tuple[Path, dict[int, str], set[str]], tmp_path: Path
) -> None:
    path, digests, waiting_leases = backup
    cluster = LocalCluster.create(tmp_path, aggregator_count=4)
    restore_backup(path, cluster.directory)
    with pytest.raises(LomaraError, match="holds data"):
        restore_backup(path, cluster.directory)

    with cluster, cluster.create_client() as client:
        for number in sorted(digests)[-2:]:
            assert client.pull_model(TASK_NAME, number).digest == digests[number]
        with run_training(cluster):
            wait_for_new_version(cluster)
            restored_digests = wait_for_new_version(cluster)
        assert digests.items() <= restored_digests.items()
        leases = [
            entry.lease
            for number in restored_digests.keys() - {0}
            for entry in client.get_manifest(TASK_NAME, number).updates
        ]
        assert len(leases) == len(set(leases))
        assert waiting_leases <= set(leases)


def test_restore_refuses_an_incomplete_or_corrupt_backup(
    backup: tuple[Path, dict[int, str], set[str]], tmp_path: Path
) -> None:
    damaged_path = shutil.copytree(backup[0], tmp_path / "damaged")
    blob_path = next((damaged_path / "blobs").iterdir())
    blob_path.write_bytes(b"\xff" + blob_path.read_bytes()[1:])
    cluster = LocalCluster.create(tmp_path / "cluster")
    with contextlib.closing(cluster):
        with pytest.raises(LomaraError, match="not a complete backup"):
            restore_backup(damaged_path / "blobs", cluster.directory)
        with pytest.raises(LomaraError, match=blob_path.name):
            restore_backup(damaged_path, cluster.directory)
    assert not list(tmp_path.glob("cluster/nodes/*/data/bootstrap"))

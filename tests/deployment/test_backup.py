"""A backup of a training cluster, restored into a different cluster."""

import contextlib
import shutil
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from support.training import TASK_NAME, run_training, wait_for_new_version
from support.waiting import wait_until

from lomara.core.state import ClusterState
from lomara.deployment.backup import create_backup, restore_backup
from lomara.deployment.local import LocalCluster
from lomara.leadership.formats import encode_snapshot
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec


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


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
def test_backup_saves_the_other_tasks_and_names_the_one_with_a_lost_blob(tmp_path: Path) -> None:
    keys = {"dataset": "data", "trainer": "trainer", "train_seconds": 1, "round_seconds": 60}
    backup_directory = tmp_path / "backup"
    with (
        LocalCluster.create(tmp_path / "original", 1) as cluster,
        cluster.create_client(retry_seconds=120) as client,
    ):
        for name in ("damaged", "intact"):
            spec = TaskSpec(name=name, tenant=f"{name}-tenant", min_updates=1, **keys)
            client.submit_task(spec, {"weights": np.ones(len(name), np.float32)})
        digest = client.pull_model("intact").digest
        state = create_backup(client, tmp_path / "complete")
        lost_id = state.tasks["damaged"].versions[0].model_id
        cluster.kill_nodes(["node0"])
        (cluster.get_node_directory("node0") / "data/blobs" / lost_id).unlink()
        cluster.start_node("node0")
        client.pull_model("intact")
        wait_until(lambda: client.get_status().unavailable_blob_count == 1)

        def send_request(method, path, read, *arguments, send=client.session.send, **options):
            """Only the lost blob fails without the client's timeout."""
            return send(
                method, path, read, *arguments, **options | {"should_retry": lost_id not in path}
            )

        with (
            mock.patch.object(client.session, "send", send_request),
            pytest.raises(LomaraError, match="incomplete") as error,
        ):
            create_backup(client, backup_directory)
    assert "task 'damaged' of tenant 'damaged-tenant' (version 0" in error.value.message
    assert "intact" not in error.value.message

    cluster = LocalCluster.create(tmp_path / "restored", 1)
    with pytest.raises(LomaraError, match=r"task 'damaged'.*--accept-missing-blobs"):
        restore_backup(backup_directory, cluster.directory)
    restore_backup(backup_directory, cluster.directory, accept_missing_blobs=True)
    with cluster, cluster.create_client(retry_seconds=120) as client:
        assert client.pull_model("intact").digest == digest
        wait_until(lambda: client.get_status().unavailable_blob_count == 1)
        client.cancel_task("damaged")
        client.delete_task("damaged")
        assert list(create_backup(client, tmp_path / "later").tasks) == ["intact"]


@pytest.mark.slow
def test_corrupt_blob_can_be_accepted_as_missing(
    backup: tuple[Path, dict[int, str], set[str]], tmp_path: Path
) -> None:
    """The refused restore also leaves no data that would block the second one (7.319)."""
    damaged_path = shutil.copytree(backup[0], tmp_path / "damaged")
    blob_path = next((damaged_path / "blobs").iterdir())
    content = blob_path.read_bytes()
    blob_path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    with contextlib.closing(LocalCluster.create(tmp_path / "cluster")) as cluster:
        with pytest.raises(LomaraError, match="--accept-missing-blobs"):
            restore_backup(damaged_path, cluster.directory)
        state = restore_backup(damaged_path, cluster.directory, accept_missing_blobs=True)
    assert [blob.id for blob in state.blobs.values() if not blob.copies] == [blob_path.name]


def test_backup_that_got_no_snapshot_can_be_repeated_in_its_directory(tmp_path: Path) -> None:
    client = mock.Mock()
    client.session.send.side_effect = LomaraError("no_quorum", "no leader answers")
    for _ in range(2):
        with pytest.raises(LomaraError, match="no leader answers"):
            create_backup(client, tmp_path / "monday")


@pytest.mark.slow
def test_delayed_backup_keeps_another_that_has_filled_its_directory(backup, tmp_path: Path) -> None:
    def read_files(directory: Path) -> dict[str, bytes]:
        return {path.name: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    def send_after_other_backup(*_, **__) -> bytes:
        shutil.copytree(backup[0], tmp_path / "monday", dirs_exist_ok=True)
        return encode_snapshot(ClusterState(copy_count=1), b"")

    client = mock.Mock()
    client.session.send.side_effect = send_after_other_backup
    with pytest.raises(LomaraError, match="another backup"):
        create_backup(client, tmp_path / "monday")

    assert read_files(tmp_path / "monday") == read_files(backup[0])


@pytest.mark.slow
def test_archived_version_records_outlast_a_backup_and_a_restore(tmp_path: Path) -> None:
    with LocalCluster.create(tmp_path / "original") as cluster, cluster.create_client() as client:
        with run_training(cluster):
            client.update_task(TASK_NAME, {"target_updates": 2, "max_versions": 90})
            published = list(client.watch_task(TASK_NAME, timeout_seconds=200))
        paths = (tmp_path / f"backup-{index}" for index in range(100))
        backups = ((path, create_backup(client, path)) for path in paths)
        path, state = next(item for item in backups if item[1].tasks[TASK_NAME].archives)
        expected = client.list_versions(TASK_NAME)
    assert len(state.tasks[TASK_NAME].versions) < 50
    assert [(x.number, x.digest, x.metrics) for x in expected[1:]] == [
        (x.number, x.digest, x.metrics) for x in published
    ]
    cluster = LocalCluster.create(tmp_path / "restored")
    restore_backup(path, cluster.directory)

    with cluster, cluster.create_client() as client:
        assert client.list_versions(TASK_NAME) == expected
        assert client.get_version(TASK_NAME, 1) == expected[1]

"""Backups in a real S3 server, their pruning, and a restore from there."""

import json
import threading
from datetime import datetime, timedelta
from unittest import mock

import pytest
from support import cell_clusters
from support.commands import run_lomara
from support.s3 import BUCKET, run_s3_server
from support.waiting import wait_until

from lomara.client import Client
from lomara.core.cells.state import Peer
from lomara.core.state import ClusterState, StoredBlob
from lomara.deployment.backup import create_backup
from lomara.deployment.local import LocalCluster
from lomara.deployment.s3 import repository as repository_module
from lomara.leadership.formats import encode_snapshot
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest

pytest.importorskip("boto3")

from lomara.deployment.s3 import locks
from lomara.deployment.s3.repository import BackupReader, Repository

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as running:
        yield running


@pytest.fixture
def repository(server, tmp_path):
    return Repository(f"s3://{BUCKET}/{tmp_path.name}", server.endpoint_url)


def write_blobs(writer, *contents, unreadable=()):
    """Back up a state with one blob for each of `contents`. Return the state."""
    state = ClusterState(copy_count=2)
    by_id = {f"1-{compute_digest(content)[:8]}": content for content in (*contents, *unreadable)}
    for blob_id, content in by_id.items():
        state.blobs[blob_id] = StoredBlob(blob_id, compute_digest(content), len(content), {}, 1)
    for blob in writer.select_missing_blobs(list(state.blobs.values())):
        if by_id[blob.id] not in unreadable:
            writer.write_blob(blob, by_id[blob.id])
    writer.finish([encode_snapshot(state, b"")], state)
    return state


def save_backup(repository, *contents, **options):
    with repository.start_backup() as writer:
        write_blobs(writer, *contents, **options)
    return writer.name


def run_successfully(*arguments):
    result = run_lomara(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_cluster_of_two_cells_continues_from_an_incremental_pruned_backup(server, tmp_path):
    url, profile = f"s3://{BUCKET}/whole/cluster", tmp_path / "nightly"
    with (
        LocalCluster.create(tmp_path / "original", cell_count=2) as cluster,
        cluster.create_client() as client,
        cell_clusters.run_agents(client, tmp_path),
    ):
        client.admin.create_user("nightly", "backup", profile)
        cell_clusters.submit_task(client, "kept", max_versions=2)
        cell_clusters.submit_task(client, "deleted", max_versions=1)
        wait_until(lambda: all(task.status == "finished" for task in client.list_tasks()))
        run_successfully("backup", url, "--profile", profile)
        first_keys = server.list_keys("whole/cluster/blobs/")
        client.delete_task("deleted")
        with Client(profile) as backup_client:
            with Repository(url, server.endpoint_url).start_backup() as writer:
                create_backup(backup_client, writer)
            with pytest.raises(LomaraError, match="has the role 'backup'"):
                backup_client.list_tasks()
    assert len(writer.uploaded_sizes) == 2  # Only the cells' snapshots.

    assert "Deleted 1 backups" in run_successfully("backups", "prune", url, "--keep", 1)
    assert len(first_keys - server.list_keys("whole/cluster/blobs/")) > 2
    (listed,) = json.loads(run_successfully("backups", "list", url, "--json"))
    assert (listed["name"], listed["task_count"]) == (writer.name, 1)
    assert "is intact" in run_successfully("backups", "verify", url)
    restored = LocalCluster.create(tmp_path / "restored", cell_count=2)
    run_successfully("restore", url, "--directory", restored.directory.path)

    (tmp_path / "boxes").mkdir()
    with (
        restored,
        restored.create_client() as client,
        cell_clusters.run_agents(client, tmp_path / "boxes"),
    ):
        client.update_task("kept", {"max_versions": 3})
        wait_until(lambda: client.get_version("kept").number == 3)
        cell_clusters.assert_versions_are_exact(client, "kept")


def test_prune_keeps_shared_blobs_complete_backups_and_foreign_objects(repository):
    oldest = save_backup(repository, b"shared", b"old")
    complete = save_backup(repository, b"shared", b"new")
    incomplete = save_backup(repository, b"shared", unreadable=[b"lost"])
    repository.bucket.write_object("blobs/notes.txt", b"someone else's")

    assert repository.prune(1, is_dry_run=True).backup_names == [oldest]
    assert len(repository.list_names()) == 3
    assert repository.prune(1).blob_count == 2  # One blob and one snapshot.

    assert repository.list_names() == [complete, incomplete]
    assert not any(map(repository.find_damaged_keys, repository.list_manifests()))
    assert repository.bucket.read_object("blobs/notes.txt") == b"someone else's"


@pytest.mark.parametrize("damage", ["deleted", "corrupt", "cell"])
def test_backup_that_cannot_be_restored_displaces_no_other(repository, damage):
    oldest, intact = save_backup(repository, b"oldest"), save_backup(repository, b"old")
    with repository.start_backup() as writer:
        state = write_blobs(writer, b"new")
        if damage == "cell":
            state.peers, state.active_cells = {1: Peer()}, (1,)
            writer.finish([encode_snapshot(state, b"")], state)
    (blob,) = state.blobs.values()
    if damage == "deleted":
        repository.bucket.delete_object(f"blobs/{blob.id}.{blob.digest}")
        assert repository.count_missing_blobs(repository.list_manifests()) == [0, 0, 1]
    elif damage == "corrupt":
        repository.bucket.write_object(f"blobs/{blob.id}.{blob.digest}", b"wen")

    assert repository.prune(1).backup_names == [oldest]
    assert repository.find_damaged_keys(repository.load_manifest(intact)) == []
    assert run_lomara("backups", "verify", repository.bucket.url).returncode == 1


def test_damaged_manifest_affects_only_its_backup_and_a_prune_that_would_keep_it(repository):
    names = [save_backup(repository, content) for content in (b"0", b"1", b"2")]
    repository.bucket.write_object(f"backups/{names[1]}.json", b'{"format_vers')

    result = run_lomara("backups", "list", repository.bucket.url, "--json")
    assert [row["name"] for row in json.loads(result.stdout)] == [names[0], names[2]]
    assert f"{names[1]}.json is damaged" in result.stderr
    assert repository.select_manifest(None).name == names[2]
    with pytest.raises(LomaraError, match="nothing was pruned"):
        repository.prune(2)
    assert repository.prune(1).backup_names == names[:2]

    latest = save_backup(repository, b"3")
    repository.bucket.write_object(f"backups/{latest}.json", b"")
    with pytest.raises(LomaraError, match="That is the latest backup"):
        repository.select_manifest(None)


def test_backup_of_a_later_release_is_never_pruned(repository):
    names = [save_backup(repository, content) for content in (b"0", b"1")]
    repository.bucket.write_object(f"backups/{names[0]}.json", b'{"format_version": 2}')
    with pytest.raises(LomaraError, match="of a later release"):
        repository.prune(1)


def test_prune_is_refused_during_a_backup_until_its_lock_expires(repository, monkeypatch):
    save_backup(repository, b"old")
    save_backup(repository, b"new")
    with repository.start_backup() as writer:
        with pytest.raises(LomaraError, match=f"{writer.name} is running"):
            repository.prune(1)
        with monkeypatch.context() as patch:
            patch.setattr(locks.Lock, "list_other_locks", lambda _: {writer.name: False})
            repository.prune(1)
        with pytest.raises(LomaraError, match="1 blobs disappeared"):
            write_blobs(writer, b"old")
    assert writer.name not in repository.list_names()


def test_backup_waits_for_a_prune(repository):
    with locks.hold_lock(repository.bucket, "prune-1") as lock:
        thread = threading.Thread(target=save_backup, args=(repository, b"model"))
        thread.start()
        wait_until(lock.list_other_locks)
        thread.join(0.5)
        assert repository.bucket.list_objects("blobs/") == {}
    thread.join(30)
    assert len(repository.list_names()) == 1


def test_backup_that_may_not_delete_does_not_block_a_prune(repository):
    refusal = LomaraError("forbidden", "access denied")
    with mock.patch.object(repository.bucket, "delete_object", side_effect=refusal):
        names = [save_backup(repository, content) for content in (b"old", b"new")]

    assert repository.prune(1).backup_names == names[:1]
    assert repository.bucket.list_objects("locks/") == {}


def test_blob_of_several_parts_is_checked_when_it_is_read(repository):
    content = bytes(range(256)) * (260 * 1024)
    with repository.start_backup() as writer:
        (blob,) = write_blobs(writer, content).blobs.values()
    manifest = repository.select_manifest(None)
    assert BackupReader(repository.bucket, manifest).read_blob(blob) == content

    key = f"blobs/{blob.id}.{blob.digest}"
    repository.bucket.write_object(key, b"damaged")
    assert repository.find_damaged_keys(manifest) == [key]
    with pytest.raises(LomaraError, match="does not match its digest"):
        BackupReader(repository.bucket, manifest).read_blob(blob)
    save_backup(repository, content)
    assert repository.find_damaged_keys(manifest) == []


@pytest.mark.parametrize(
    ("url", "variables", "message"),
    [
        ("s3://absent/x", {}, "NoSuchBucket"),
        ("s3://backups/x", {"AWS_SECRET_ACCESS_KEY": "wrong"}, "SignatureDoesNotMatch"),
        ("s3://backups/x", {}, "has no backup; nothing was pruned"),
        ("s3://backups//x", {}, "expected s3://BUCKET"),
    ],
)
def test_wrong_location_or_credentials_are_named(server, monkeypatch, url, variables, message):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    with pytest.raises(LomaraError, match=message):
        Repository(url, server.endpoint_url).prune(1)


def test_backup_follows_one_whose_clock_was_ahead(repository):
    class LaterDatetime(datetime):
        @classmethod
        def now(cls, tz=None):
            return datetime.now(tz) + timedelta(minutes=10)

    with mock.patch.object(repository_module, "datetime", LaterDatetime):
        save_backup(repository, b"earlier")

    name = save_backup(repository, b"later")

    assert repository.select_manifest(None).name == name

"""Real nodes lose every copy of a task's blobs, and a researcher continues the task."""

import contextlib

import numpy as np
import pytest
from support.commands import run_lomara
from support.three_sites import ZERO_MODEL, create_spec, run_three_sites
from support.waiting import wait_until

from lomara.client import Client, LomaraError
from lomara.deployment.local import LocalCluster
from lomara.protocol.tasks import OptimizerSpec

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster.create(tmp_path_factory.mktemp("cluster")) as local:
        yield local


@pytest.fixture(scope="module")
def client(cluster, tmp_path_factory):
    with run_three_sites(cluster, tmp_path_factory.mktemp("sites")) as operator:
        yield operator


def list_blob_paths(cluster):
    return set(cluster.directory.path.glob("nodes/*/data/blobs/[0-9]*"))


def request_inventories(client):
    for is_draining in (True, False):
        client.admin.drain_node("node0", draining=is_draining)


@contextlib.contextmanager
def hide_new_blobs(cluster, client, earlier_paths, task):
    """Remove every copy of the blobs since earlier_paths, until the block ends."""
    earlier_ids = {path.name for path in earlier_paths}
    paths = [path for path in list_blob_paths(cluster) if path.name not in earlier_ids]
    contents = {path: path.read_bytes() for path in paths}
    cluster.kill_nodes(cluster.node_names)  # The workers' memory has copies too.
    for path in paths:
        path.unlink()
    cluster.start()
    wait_until(lambda: f"lomara task recover {task} " in client.get_task(task).stall, 90)
    cluster.wait_until_ready()
    yield
    for path, content in contents.items():
        path.write_bytes(content)
    request_inventories(client)


def wait_for_final_mean(client, task):
    list(client.watch_task(task, timeout_seconds=60))
    return float(client.pull_model(task).to_numpy()["weight"].mean())


def test_backup_is_complete_once_a_recovery_discards_a_lost_pinned_version(
    cluster, client, tmp_path
):
    client.submit_task(create_spec("history", max_versions=1), ZERO_MODEL)
    wait_for_final_mean(client, "history")
    client.pin_version("history", 1)
    lost_ids = {path.name for path in list_blob_paths(cluster)}
    client.update_task("history", {"max_versions": 2})
    expected_mean = wait_for_final_mean(client, "history")
    profile = ("--profile", cluster.directory.operator_directory)
    cluster.kill_nodes(cluster.node_names)  # A repair could copy a blob from a worker's memory.
    for path in list_blob_paths(cluster):
        if path.name in lost_ids:
            path.unlink()
    cluster.start()
    wait_until(lambda: "unreadable blobs: history." in run_lomara("status", *profile).stderr, 90)
    cluster.wait_until_ready()
    wait_until(lambda: client.preview_recovery("history").losses[0].lost_earlier_versions == [0, 1])

    preview = run_lomara("task", "recover", "history", *profile)
    assert (preview.returncode, "version 1 of history is pinned" in preview.stderr) == (1, True)
    client.recover_task("history", accept_data_loss=True)

    assert run_lomara("backup", tmp_path / "backup", *profile).returncode == 0
    assert client.pull_model("history").to_numpy()["weight"].mean() == expected_mean
    wait_until(lambda: "recover" not in run_lomara("status", *profile).stderr)
    client.delete_task("history")


def test_task_resumes_when_its_sums_return_and_trains_again_once_they_are_lost(cluster, client):
    client.submit_task(create_spec("sums", min_updates=4, target_updates=4), ZERO_MODEL)
    model_paths = {x for x in list_blob_paths(cluster) if bytes(400) in x.read_bytes()}
    wait_until(lambda: client.get_task("sums").pending_count == 3)
    leases = client.list_pending_leases("sums").leases
    command = ("task", "recover", "sums", "--profile", cluster.directory.operator_directory)

    with hide_new_blobs(cluster, client, model_paths, "sums"):
        wait_until(lambda: client.preview_recovery("sums").losses[0].lost_leases == leases)
        preview = run_lomara(*command)
        assert (preview.returncode, " ".join(leases) in preview.stdout) == (1, True)
        with pytest.raises(LomaraError, match="accept_data_loss"):
            client.recover_task("sums")
    wait_until(lambda: not client.preview_recovery("sums").losses, 90)
    assert client.list_pending_leases("sums").leases == leases

    with hide_new_blobs(cluster, client, model_paths, "sums"):
        wait_until(lambda: client.preview_recovery("sums").losses[0].lost_leases == leases)
        assert " ".join(leases) in run_lomara(*command, "--accept-data-loss").stdout
        assert "lost_update_count=3" in run_lomara("audit", *command[3:]).stdout
        assert client.recover_task("sums", accept_data_loss=True).losses == []
    client.update_task("sums", {"min_updates": 3, "target_updates": 3})

    assert wait_for_final_mean(client, "sums") == 2
    assert {update.lease for update in client.get_manifest("sums", 1).updates}.isdisjoint(leases)


def test_task_continues_from_an_earlier_model_with_a_new_optimizer_state(cluster, client):
    optimizer = OptimizerSpec(name="fedavgm")
    client.submit_task(create_spec("model", max_versions=1, optimizer=optimizer), ZERO_MODEL)
    first_step, earlier_paths = wait_for_final_mean(client, "model"), list_blob_paths(cluster)
    client.update_task("model", {"max_versions": 9})
    client.update_task("model", {"min_updates": 4, "target_updates": 4}, from_version=7)
    wait_until(lambda: client.get_task("model").acknowledged_count == 21)

    with hide_new_blobs(cluster, client, earlier_paths, "model"):
        wait_until(lambda: client.preview_recovery("model").losses[0].model_version == 1)
        [loss] = client.recover_task("model", accept_data_loss=True).losses
    client.update_task("model", {"min_updates": 3, "target_updates": 3, "max_versions": 8})

    assert (loss.lost_versions, loss.restored_version) == ([2, 3, 4, 5, 6], 7)
    assert (len(loss.lost_leases), loss.is_optimizer_state_lost) == (3, True)
    assert wait_for_final_mean(client, "model") == 2 * first_step
    assert client.get_version("model", 7).restored_from == 1
    assert client.get_manifest("model", 7).updates == []
    assert client.pull_model("model", 7).to_numpy()["weight"].mean() == first_step


def test_merged_job_of_two_tenants_needs_an_operator(cluster, client, tmp_path):
    tenants = ("north", "south")
    keys = {"merge_family": "family", "merge_size": 2, "merge_tenants": tenants}
    keys |= {"head_tensors": ("head",), "min_updates": 4, "target_updates": 4}
    model = {"head": np.zeros(100, np.float32), **ZERO_MODEL}
    client.submit_tasks([(create_spec(name, tenant=name, **keys), model) for name in tenants])
    client.admin.create_user("researcher", "member", tmp_path / "profile", "north")
    wait_until(lambda: any(b"south" in path.read_bytes() for path in list_blob_paths(cluster)))
    wait_until(lambda: "composed" not in client.get_task("north").share.reason)
    other_paths = {x for x in list_blob_paths(cluster) if b"south" not in x.read_bytes()}

    with hide_new_blobs(cluster, client, other_paths, "north"):
        with Client(tmp_path / "profile") as researcher:
            for name, message in (("north", "another tenant"), ("south", "only tasks of")):
                with pytest.raises(LomaraError, match=message):
                    researcher.recover_task(name, accept_data_loss=True)
        losses = client.recover_task("north", accept_data_loss=True).losses

    assert [(loss.task, loss.lost_versions) for loss in losses] == [("north", []), ("south", [])]
    assert client.get_task("south").group == list(tenants)
    for name in tenants:
        client.cancel_task(name)

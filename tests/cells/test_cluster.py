"""A real cluster of two cells, as its users see it."""

import contextlib
import json
import re
import shutil

import pytest
from support.cell_clusters import (
    BOX_SITES,
    assert_versions_are_exact,
    find_coordinator,
    run_agents,
    submit_task,
    wait_for_versions,
)
from support.waiting import wait_until

from lomara.client import Client
from lomara.deployment.backup import create_backup, restore_backup
from lomara.deployment.local import LocalCluster
from lomara.protocol import routes
from lomara.protocol.errors import LomaraError

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cells")
    with (
        LocalCluster.create(directory / "cluster", cell_count=2) as cluster,
        cluster.create_client() as client,
        run_agents(client, directory),
    ):
        yield cluster


@pytest.fixture
def client(cluster):
    cluster.wait_until_ready()
    with cluster.create_client() as client:
        wait_until(lambda: client.get_status().online_box_count == len(BOX_SITES))
        yield client
        for task in client.list_tasks():
            if task.status == "running":
                client.cancel_task(task.name)


def read_metric(client, name):
    text = client.session.send("GET", routes.GET_METRICS.path, lambda reply: reply.read()).decode()
    return float(re.search(rf"^{re.escape(name)} (.*)$", text, re.MULTILINE)[1])


def test_leaders_and_sites_are_spread(client):
    wait_until(lambda: len({cell.leader for cell in client.get_status().cells} - {None}) == 2)
    wait_until(lambda: client.get_status().advice == [])  # A new leader must link to the root.

    status = client.get_status()
    assert [(x.site_count, x.online_box_count) for x in status.cells] == [(1, 1), (1, 2)]
    assert [node.worker_count for node in status.nodes] == [2, 2, 2]
    assert len({worker.name for worker in status.workers}) == 6
    assert status.advice == []


def test_submission_is_judged_by_the_boxes_of_every_cell(client):
    assert submit_task(client, "feasible") == []
    (warning,) = submit_task(client, "infeasible", min_updates=4, target_updates=4)

    assert "needs min_updates=4 boxes, but only 3 can run the task" in warning
    assert client.update_task("infeasible", {"min_updates": 3}).warnings == []


def test_counts_of_a_task_cover_every_cell(client):
    submit_task(client, "counted", max_versions=3)
    wait_until(lambda: client.get_task("counted").status == "finished")
    wait_until(lambda: client.get_task("counted").running_count == 0)

    assert len(assert_versions_are_exact(client, "counted")) == 9
    detail, expected_counts = client.get_task("counted"), {"north": 6, "south": 3}
    assert (detail.acknowledged_count, detail.pending_count) == (9, 0)
    assert detail.site_update_counts == expected_counts
    assert {x.site: x.update_count for x in client.list_site_metrics("counted")} == expected_counts
    sites = {x.name: (x.cell, x.update_counts["counted"]) for x in client.list_sites()}
    assert sites == {"north": (1, 6), "south": (0, 3)}
    rows = {row.site: row for row in client.get_usage().rows if row.task == "counted"}
    assert rows["north"].upload_bytes == 2 * rows["south"].upload_bytes > 0
    north = client.get_site("north")
    assert [(box.name, box.is_online) for box in north.list_boxes()] == [("a", True), ("b", True)]
    assert [x.update_count for x in north.list_tasks() if x.spec.name == "counted"] == [6]
    assert read_metric(client, 'lomara_task_updates_total{task="counted",tenant="tenant"}') == 9
    assert read_metric(client, "lomara_online_boxes") == 3


def test_site_of_another_cell_lists_no_key_that_an_earlier_sdk_refuses(client):
    def get_spec(site):
        path = f"/v1/sites/{site}/tasks"
        rows = json.loads(client.session.send("GET", path, lambda reply: reply.read()))["tasks"]
        return next(row["spec"] for row in rows if row["spec"]["name"] == "listed")

    submit_task(client, "listed")
    wait_for_versions(client, "listed", 1)

    assert "frozen_tensors" not in get_spec("north")
    assert get_spec("north") == get_spec("south")


def test_pending_list_has_the_updates_of_every_cell(client):
    client.get_site("south").pause()  # Before the submission, so that its box gets no lease.
    submit_task(client, "thin", min_updates=4, target_updates=4, max_staleness=1, train_seconds=60)
    client.update_task("thin", {"min_updates": 3, "target_updates": 3})
    wait_until(lambda: len(client.list_pending_leases("thin").leases) == 2)

    leases = client.list_pending_leases("thin").leases
    assert client.get_task("thin").open_round.update_count == 2
    client.get_site("south").resume()
    wait_until(lambda: client.get_version("thin").number >= 1)
    assert set(leases) < {update.lease for update in client.get_manifest("thin", 1).updates}


def test_revocation_is_in_force_in_the_boxs_cell(client):
    client.admin.set_revocation("box", "a")
    try:
        wait_until(lambda: not client.get_site("north").list_boxes()[0].is_online, timeout=10)
    finally:
        client.admin.set_revocation("box", "a", revoked=False)


def test_changes_are_pending_and_models_readable_while_a_cell_is_down(cluster, client, tmp_path):
    submit_task(client, "pending", best_metric="loss", evaluation_box_count=0)
    wait_for_versions(client, "pending", 2)
    node, profile = cluster.node_names[-1], cluster.directory.operator_directory
    addresses = client.profile.coordinators[:1]
    with contextlib.ExitStack() as stack:
        single_attempt = stack.enter_context(
            Client(profile, coordinators=addresses, retry_seconds=0)
        )
        for name in cluster.node_names:
            process = find_coordinator(cluster, name, 1)
            process.suspend()
            stack.callback(process.resume)

        with pytest.raises(LomaraError, match=r"pending.* the cells \[1\]"):
            single_attempt.cancel_task("pending")
        with pytest.raises(LomaraError, match=r"pending.* the cells \[1\]"):
            single_attempt.admin.drain_node(node)
        assert client.pull_model("pending", "best").version >= 1
        assert client.export_tensorboard("pending", tmp_path).exists()
    try:
        assert client.get_task("pending").status == "cancelled"
        assert [x.name for x in client.get_status().nodes if x.draining] == [node]
    finally:
        client.admin.drain_node(node, draining=False)


def test_port_of_another_cell_serves_no_user(cluster):
    address = cluster.config.nodes[0].get_public_address(0, cell=1)
    profile = cluster.directory.operator_directory
    with (
        Client(profile, coordinators=[address], retry_seconds=0) as client,
        pytest.raises(LomaraError, match="no route"),
    ):
        client.list_tasks()


@pytest.mark.parametrize("cell", [0, 1])
def test_training_continues_through_a_killed_leader(cluster, client, cell):
    task = f"failover{cell}"
    submit_task(client, task)
    wait_for_versions(client, task, 2)
    before = client.get_status().cells[cell]

    find_coordinator(cluster, before.leader, cell).kill()
    wait_until(lambda: client.get_status().cells[cell].epoch > before.epoch)
    wait_for_versions(client, task, 3)

    client.cancel_task(task)
    assert_versions_are_exact(client, task)


def test_restored_backup_continues_with_its_pending_updates(cluster, client, tmp_path):
    submit_task(client, "saved")
    wait_for_versions(client, "saved", 2)
    client.get_site("south").pause()
    wait_until(lambda: len(client.list_pending_leases("saved").leases) == 2)
    pending = client.list_pending_leases("saved").leases
    create_backup(client, tmp_path / "backup")
    client.admin.set_revocation("box", "a")

    cluster.stop_nodes(cluster.node_names)
    for name in cluster.node_names:
        shutil.rmtree(cluster.get_node_directory(name) / "data")
    restore_backup(tmp_path / "backup", cluster.directory)
    cluster.start()
    cluster.wait_until_ready()

    assert client.list_pending_leases("saved").leases == pending
    assert [box.is_revoked for box in client.get_site("north").list_boxes()] == [True, False]
    client.admin.set_revocation("box", "a", revoked=False)
    client.get_site("south").resume()
    wait_for_versions(client, "saved", 3)
    client.cancel_task("saved")
    assert set(pending) < set(assert_versions_are_exact(client, "saved"))

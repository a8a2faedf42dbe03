"""What an operator does to a running cluster with cells."""

import contextlib
import json
import shutil
import subprocess
import sys

import msgspec
import pytest
from msgspec.structs import replace
from support.cell_clusters import (
    assert_versions_are_exact,
    run_agents,
    submit_task,
    wait_for_versions,
)
from support.gateways import Gateway
from support.waiting import wait_until

from lomara.config import NODE_FILE_NAME, NodeSettings, NodeSpec
from lomara.consensus.log import RECOVERY_EPOCH_INCREMENT
from lomara.consensus.snapshots import Seed
from lomara.core.cluster.access_record import ACCESS_RECORD_FILE_NAME
from lomara.deployment.backup import create_backup, restore_backup
from lomara.deployment.backup_snapshots import read_snapshots
from lomara.deployment.initialize import create_cluster
from lomara.deployment.local import LocalCluster
from lomara.deployment.ports import PortAllocator
from lomara.leadership.formats import decode_snapshot
from lomara.protocol.errors import LomaraError
from lomara.runtime.toml import load_toml, save_toml

pytestmark = pytest.mark.slow


def run_command(*arguments):
    command = [sys.executable, "-m", "lomara", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def create_single_node_cluster(path):
    """Its node has free ports for a second cell, and a shared port."""
    ports, node = PortAllocator(), NodeSpec(name="node0")
    node = replace(node, base_port=ports.allocate_range(2 * node.port_count))
    cluster = LocalCluster(create_cluster(path, [node]), ports)
    settings_path = cluster.get_node_directory("node0") / NODE_FILE_NAME
    settings = load_toml(settings_path, NodeSettings)
    save_toml(settings_path, replace(settings, shared_port=ports.allocate_range(1)))
    return cluster


def test_site_with_a_gateway_moves_to_an_added_cell(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(create_single_node_cluster(tmp_path / "cluster"))
        client = stack.enter_context(cluster.create_client())
        gateway = Gateway(cluster, client, tmp_path / "gateway", "north", min_sum_size=2)
        gateway.start()
        stack.callback(gateway.kill)
        stack.enter_context(run_agents(client, tmp_path))
        submit_task(client, "earlier")
        wait_for_versions(client, "earlier", 2)
        profile = ("--profile", cluster.directory.operator_directory)

        result = run_command("cell", "add", "--total", 2, "--directory", cluster.directory.path)
        assert result.returncode == 0, result.stderr
        wait_until(lambda: [cell.is_linked for cell in client.get_status().cells] == [True, True])
        assert "has no boxes" in run_command("cell", "move", "nort", 1, *profile).stderr
        assert run_command("cell", "move", "north", 1, *profile).stdout == "north is in cell 1.\n"
        assert client.admin.get_site_cell("north").cell == 1
        client.admin.set_task_weight("earlier", 2)
        wait_for_versions(client, "earlier", 3)

        client.cancel_task("earlier")
        assert_versions_are_exact(client, "earlier")
        (record,) = client.get_site("north").list_tasks()  # Both cells have leased the spec.
        assert record.update_count == client.get_task("earlier").site_update_counts["north"]
        assert {site.name: site.cell for site in client.list_sites()} == {"north": 1, "south": 0}
        assert gateway.get_status().box_count == 2
        assert {"a", "b"} in gateway.list_sent_sums()
        assert "add_cells" in [entry.action for entry in client.admin.get_audit_log()]
        status = run_command("status", *profile)
        assert "cell leader epoch sites" in " ".join(status.stdout.lower().split())


def test_restore_keeps_a_later_min_sum_size_of_another_cells_site(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", coordinator_count=1, cell_count=2)
    node_directory = cluster.get_node_directory("node0")
    with cluster, cluster.create_client() as client:
        gateway = Gateway(cluster, client, tmp_path / "gateway", "north", min_sum_size=2)
        create_backup(client, tmp_path / "backup")
        gateway.start()
        gateway.kill()
        record_path = node_directory / ACCESS_RECORD_FILE_NAME
        wait_until(lambda: json.loads(record_path.read_text())["rules"]["gateway_sites"], 10)
    shutil.rmtree(node_directory / "data")

    restore_backup(tmp_path / "backup", cluster.directory)

    seed = msgspec.msgpack.decode((node_directory / "data/seed").read_bytes(), type=Seed)
    states = [decode_snapshot(x)[0] for x in (seed.snapshot, *seed.cell_snapshots)]
    assert [state.gateway_sites for state in states] == [{}, {"north": 2}]
    smaller = LocalCluster.create(tmp_path / "smaller", coordinator_count=1)
    with contextlib.closing(smaller), pytest.raises(LomaraError, match="the backup has 2 cells"):
        restore_backup(tmp_path / "backup", smaller.directory)


def test_node_is_added_and_another_removed_in_every_cell(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", 1, aggregator_count=2, cell_count=2)
    directory = ("--directory", cluster.directory.path)
    with cluster, cluster.create_client() as client, run_agents(client, tmp_path):
        submit_task(client, "task")
        wait_for_versions(client, "task", 2)
        client.get_site("south").pause()
        wait_until(lambda: len(client.list_pending_leases("task").leases) == 2)
        pending_leases = client.list_pending_leases("task").leases

        assert run_command("cluster", "add", "node2", *directory).returncode == 0
        cluster.start_node("node2")
        cluster.wait_until_ready()
        assert (
            run_command(
                "cluster", "drain", "node0", "--profile", client.profile.credentials.directory
            ).returncode
            == 0
        )
        assert run_command("cluster", "remove", "node1", *directory).returncode == 0
        for name in ("node0", "node1"):
            for path in cluster.get_node_directory(name).glob("data/**/blobs/*"):
                path.unlink(missing_ok=True)
        client.get_site("south").resume()
        wait_for_versions(client, "task", 2)

        client.cancel_task("task")
        assert set(pending_leases) < set(assert_versions_are_exact(client, "task"))


def test_forced_recovery_continues_every_cell(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", cell_count=2)
    with cluster, cluster.create_client(60) as client, run_agents(client, tmp_path):
        submit_task(client, "task")
        wait_for_versions(client, "task", 2)
        client.pause_task("task")
        wait_until(lambda: client.get_task("task").running_count == 0)
        cluster.kill_nodes(["node1", "node2"])

        recovery = (
            "cluster",
            "recover",
            "--accept-data-loss",
            "--directory",
            cluster.directory.path,
        )
        wait_until(lambda: run_command(*recovery).returncode == 0)
        cluster.start()
        status = cluster.wait_until_ready()
        client.resume_task("task")
        wait_for_versions(client, "task", 3)

        assert min(cell.epoch for cell in status.cells) > RECOVERY_EPOCH_INCREMENT
        create_backup(client, tmp_path / "backup")
        (root, _), (other, _) = read_snapshots(tmp_path / "backup")
        assert root.history_id == other.history_id != 0
        client.cancel_task("task")
        assert_versions_are_exact(client, "task")

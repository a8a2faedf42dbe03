"""An operator adds a cell to a running cluster, and moves a site that has only the shared port."""

import contextlib
import subprocess
import sys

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
from lomara.deployment.initialize import create_cluster
from lomara.deployment.local import LocalCluster
from lomara.deployment.ports import PortAllocator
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
        wait_for_versions(client, "earlier", 3)

        client.cancel_task("earlier")
        assert_versions_are_exact(client, "earlier")
        assert {site.name: site.cell for site in client.list_sites()} == {"north": 1, "south": 0}
        assert gateway.get_status().box_count == 2
        assert {"a", "b"} in gateway.list_sent_sums()
        assert "add_cells" in [entry.action for entry in client.admin.get_audit_log()]
        status = run_command("status", *profile)
        assert "cell leader epoch sites" in " ".join(status.stdout.lower().split())

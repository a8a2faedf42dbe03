"""A rolling restart with `lomara cluster drain` and `wait`, on two cells with a gateway."""

import contextlib

import pytest
from support import cell_clusters
from support.commands import run_lomara
from support.gateways import Gateway

from lomara.deployment.local import LocalCluster


@pytest.mark.slow
def test_two_cells_and_a_gateway_train_through_drains_and_restarts(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster.create(tmp_path / "cluster", cell_count=2))
        client = stack.enter_context(cluster.create_client())
        gateway = Gateway(cluster, client, tmp_path / "relay", "north")
        gateway.start()
        stack.callback(gateway.kill)
        stack.enter_context(cell_clusters.run_agents(client, tmp_path))
        cell_clusters.submit_task(client, "task", round_seconds=20)
        profile = ("--profile", cluster.directory.operator_directory)

        def run_successfully(*arguments):
            result = run_lomara("cluster", *arguments, *profile)
            assert (result.returncode, result.stderr) == (0, "")

        for name in cluster.node_names:
            run_successfully("wait", "--timeout", "100")
            run_successfully("drain", name)
            status = client.get_status()
            assert name not in {status.leader, *(cell.leader for cell in status.cells)}
            cluster.stop_nodes([name])
            cell_clusters.wait_for_versions(client, "task", 1)
            assert run_lomara("cluster", "wait", "--timeout", "0", *profile).returncode == 1
            cluster.start_node(name)
            run_successfully("drain", name, "--undo")
        run_successfully("wait", "--timeout", "100")

        cell_clusters.wait_for_versions(client, "task", 1)
        client.pause_task("task")
        cell_clusters.assert_versions_are_exact(client, "task")
        assert gateway.get_status().box_count == 2

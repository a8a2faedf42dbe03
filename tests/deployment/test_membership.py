"""The operator's commands on a cluster that is training."""

import json
import resource
import shutil
from collections.abc import Callable

import pytest
from support.training import run_training, wait_for_new_version
from support.waiting import wait_until
from typer.testing import CliRunner, Result

from lomara.cli.main import app
from lomara.config import get_port_count
from lomara.deployment.local import LocalCluster
from lomara.protocol.errors import LomaraError
from lomara.simulation.faults.injector import FaultInjector

pytestmark = pytest.mark.slow

StartCluster = Callable[..., FaultInjector]


def run_command(cluster: LocalCluster, *arguments: str) -> Result:
    options = ["--directory", str(cluster.directory.path)]
    if arguments[0] == "add":  # Another test could take the default ports before the node starts.
        options += ["--base-port", str(cluster.ports.allocate_range(get_port_count(1)))]
    return CliRunner().invoke(app, ["cluster", *arguments, *options], catch_exceptions=False)


def wait_for_voters(cluster: LocalCluster) -> list[str]:
    wait_until(lambda: run_command(cluster, "members").exit_code == 0)
    cluster.wait_until_ready()
    return list(json.loads(run_command(cluster, "members", "--json").stdout))


def test_cluster_grows_to_five_coordinators_and_shrinks_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster().cluster
    with run_training(cluster):
        digests = wait_for_new_version(cluster)
        run_command(cluster, "add", "node3", "--coordinator")
        with pytest.raises(LomaraError, match="one at a time"):
            run_command(cluster, "add", "node4", "--coordinator")
        cluster.start_node("node3")
        wait_for_voters(cluster)
        with pytest.raises(LomaraError, match="5 coordinators need 5 aggregator nodes"):
            run_command(cluster, "add", "node4", "--coordinator", "--no-aggregator")
        run_command(cluster, "add", "node4", "--coordinator")
        cluster.start_node("node4")
        assert len(wait_for_voters(cluster)) == 5
        wait_until(lambda: cluster.get_status().copy_count == 3)
        wait_until(lambda: cluster.get_status().under_replicated_blob_count == 0)

        cluster.kill_nodes(["node0", "node1"])
        wait_for_new_version(cluster)
        cluster.start_node("node1")
        run_command(cluster, "remove", "node0")  # A lost node.
        wait_for_voters(cluster)
        run_command(cluster, "remove", "node1")  # A running node.
        wait_until(lambda: cluster.get_node_pid("node1") is None)

        assert wait_for_voters(cluster) == ["node2", "node3", "node4"]
        wait_until(lambda: cluster.get_status().copy_count == 2)
        with pytest.raises(LomaraError, match="at least 3"):
            run_command(cluster, "remove", "node2")
        assert digests.items() <= wait_for_new_version(cluster).items()
    # A coordinator that was added later must replay the log from the same initial state.
    for name in cluster.node_names:
        assert "the process failed" not in cluster.get_log_path(name).read_text()


def test_destroyed_node_is_replaced_and_an_aggregator_comes_and_goes(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster().cluster
    with run_training(cluster):
        digests = wait_for_new_version(cluster)
        cluster.kill_nodes(["node1"])
        shutil.rmtree(cluster.directory.get_node_directory("node1"))
        base_port = cluster.ports.allocate_range(get_port_count(worker_count=2))
        with pytest.raises(LomaraError, match=r"node2 is running.*replace node1"):
            run_command(cluster, "replace", "node2", "--host", "127.0.0.2")
        run_command(cluster, "replace", "node1", "--base-port", str(base_port), "--workers", "2")
        run_command(cluster, "add", "storage")
        cluster.start()
        wait_for_voters(cluster)
        wait_for_new_version(cluster)

        run_command(cluster, "remove", "storage")
        wait_until(lambda: cluster.get_node_pid("storage") is None)
        with cluster.create_client() as client:

            def list_changes() -> list[str]:
                entries = client.admin.get_audit_log()
                return [f"{x.action} {x.target}" for x in entries if "cluster-directory" in x.actor]

            expected = ["replace_node node1", "add_node storage", "remove_node storage"]
            wait_until(lambda: list(dict.fromkeys(list_changes())) == expected)
        cluster.kill_nodes(["node0"])  # The replacement must now vote and store.
        assert digests.items() <= wait_for_new_version(cluster).items()


def test_forced_recovery_resumes_from_one_survivor(start_cluster: StartCluster) -> None:
    cluster = start_cluster().cluster
    with run_training(cluster):
        digests = wait_for_new_version(cluster)
        with pytest.raises(LomaraError, match="needs no recovery"):
            run_command(cluster, "recover", "--accept-data-loss")
        wait_for_new_version(cluster)
        cluster.kill_nodes(cluster.node_names)
        cluster.start_node("node0")
        wait_until(lambda: "lomara cluster recover" in run_command(cluster, "members").stdout)
        with cluster.create_client() as client:
            assert "lomara cluster recover" in " ".join(client.get_status().advice)
        with pytest.raises(LomaraError, match="--accept-data-loss"):
            run_command(cluster, "recover")

        assert "replace node2" in run_command(cluster, "recover", "--accept-data-loss").stdout
        cluster.start()  # The lost nodes return with disks from before the recovery.
        wait_for_voters(cluster)
        assert digests.items() <= wait_for_new_version(cluster).items()


def test_copy_count_rises_although_the_leader_cannot_write_its_node_list(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster().cluster
    run_command(cluster, "add", "node3", "--coordinator")
    cluster.start_node("node3")
    wait_for_voters(cluster)
    wait_until(lambda: len(cluster.get_status().nodes) == 4)
    # The node's servers already run, so they do not inherit the limit.
    leader_pid = cluster.get_node_pid(cluster.get_status().leader)
    resource.prlimit(leader_pid, resource.RLIMIT_FSIZE, (0, 0))

    run_command(cluster, "add", "node4", "--coordinator")

    wait_until(lambda: cluster.get_status().copy_count == 3)

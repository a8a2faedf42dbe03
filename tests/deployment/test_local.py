"""Node processes: restarts, exclusive directories and ports, and no process left behind."""

import contextlib
import os
import socket
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
from support.commands import run_lomara
from support.waiting import wait_until

from lomara.deployment import ports as port_allocation
from lomara.deployment.initialize import ClusterDirectory
from lomara.deployment.local import LocalCluster
from lomara.deployment.ports import PortAllocator
from lomara.protocol.errors import LomaraError
from lomara.runtime.children import start_child

OWNER_SCRIPT = """
import pathlib, sys, time
from lomara.deployment.local import LocalCluster
with LocalCluster.create(pathlib.Path(sys.argv[1]), 1) as cluster:
    cluster.pause_node("node0")
    print("ready", flush=True)
    time.sleep(600)
"""


def has_exited(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.slow
def test_paused_node_dies_with_the_process_that_started_it(tmp_path: Path) -> None:
    with start_child(
        [sys.executable, "-c", OWNER_SCRIPT, str(tmp_path)], stdout=subprocess.PIPE
    ) as owner:
        assert owner.stdout.readline() == b"ready\n"
        processes = psutil.Process(owner.pid).children(recursive=True)
        owner.kill()
    assert len(processes) == 5  # The parent, supervisor, etcd, coordinator and worker.
    wait_until(lambda: all(map(has_exited, processes)))


@pytest.mark.slow
def test_up_restarts_crashed_servers_and_down_leaves_nothing(tmp_path: Path) -> None:
    cluster = LocalCluster(ClusterDirectory(tmp_path))
    try:
        assert run_lomara("up", "--directory", tmp_path, "--coordinators", 1).returncode == 0
        second_node = run_lomara("node", cluster.directory.get_node_directory("node0"))
        assert second_node.returncode == 1
        assert "already runs" in second_node.stderr

        epoch = cluster.get_status().epoch
        for process in reversed(cluster.list_processes()[1:]):
            process.kill()
        assert cluster.wait_until_ready().epoch > epoch
        processes = cluster.list_processes()
    finally:
        assert run_lomara("down", "--directory", tmp_path).returncode == 0
    assert all(map(has_exited, processes))


def test_node_names_a_port_that_is_in_use(tmp_path: Path) -> None:
    cluster = LocalCluster.create(tmp_path, 1)
    port = cluster.config.nodes[0].base_port + 2
    with (
        socket.create_server(("127.0.0.1", port)),
        pytest.raises(LomaraError, match=f"port {port}"),
        cluster,
    ):
        pass


def test_allocators_never_share_a_port() -> None:
    with (
        contextlib.closing(PortAllocator()) as first,
        contextlib.closing(PortAllocator()) as second,
    ):
        base_ports = [allocator.allocate_range(40) for allocator in (first, second) * 40]
    ports = [port for base_port in base_ports for port in range(base_port, base_port + 40)]
    assert len(set(ports)) == len(ports)


@pytest.mark.parametrize(
    ("ephemeral_range", "expected_end_port"), [("16384\t32767\n", 16_384), ("1024 65535", 32_768)]
)
def test_allocator_avoids_the_ephemeral_ports_if_others_exist(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ephemeral_range: str, expected_end_port: int
) -> None:
    (tmp_path / "range").write_text(ephemeral_range)
    monkeypatch.setattr(port_allocation, "_EPHEMERAL_RANGE_PATH", tmp_path / "range")
    with contextlib.closing(PortAllocator()) as allocator:
        base_ports = [allocator.allocate_range(40) for _ in range(20)]
    assert max(base_ports) + 40 <= expected_end_port


def test_separate_aggregators_run_on_their_cores_and_have_no_peer_ports(tmp_path: Path) -> None:
    cores = os.sched_getaffinity(0)
    options = {"separate_aggregators": True, "separate_peer_ports": True}
    cluster = LocalCluster.create(tmp_path, 1, 1, aggregator_cores=[max(cores)], **options)
    with contextlib.closing(cluster):
        cluster.start()

        coordinator, aggregator = cluster.config.nodes
        assert (coordinator.roles, aggregator.roles) == (("coordinator",), ("aggregator",))
        assert coordinator.peer_base_port and not aggregator.peer_base_port
        assert os.sched_getaffinity(cluster.get_node_pid(coordinator.name)) == cores
        assert os.sched_getaffinity(cluster.get_node_pid(aggregator.name)) == {max(cores)}


@pytest.mark.parametrize(
    ("options", "expected_roles"),
    [
        ({"separate_aggregators": True}, [("coordinator",), ("aggregator",)]),
        ({"aggregator_cores": [0]}, [("coordinator", "aggregator")]),
    ],
)
def test_only_separate_aggregators_divides_the_roles(tmp_path: Path, options, expected_roles):
    with contextlib.closing(LocalCluster.create(tmp_path, 1, 1, **options)) as cluster:
        assert [node.roles for node in cluster.config.nodes] == expected_roles


@pytest.mark.slow
def test_cluster_is_ready_although_its_operator_is_revoked(tmp_path: Path) -> None:
    """`lomara up` kills the nodes unless they become ready (7.323)."""
    with LocalCluster.create(tmp_path / "cluster", 1) as cluster, cluster.create_client() as client:
        client.admin.create_user("olga", "operator", tmp_path / "olga")
        arguments = ("revocation", "add", "user", "operator", "--profile", tmp_path / "olga")
        assert run_lomara(*arguments).returncode == 0

        assert cluster.wait_until_ready(timeout=20).leader == "node0"

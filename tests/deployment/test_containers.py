"""Programs that can write only to their state directories, as in a container."""

import contextlib
import select
import shutil
import socket
import socketserver
import sys
import threading
from pathlib import Path

import pytest
import urllib3
from support import cell_clusters
from support.commands import run_lomara
from support.policies import write_policy
from support.waiting import wait_until

from lomara.client import Client
from lomara.config import load_cluster_config, load_node_config
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.local import LocalCluster
from lomara.deployment.state_directory import prepare_state_directory
from lomara.protocol.errors import LomaraError
from lomara.runtime.children import start_child
from lomara.security.certificates import list_certificate_hosts, load_certificate

needs_bubblewrap = pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")


class Container:
    """`lomara ARGUMENTS` on a read-only root file system, with one writable volume."""

    def __init__(self, cluster: LocalCluster, volume: Path, *arguments: object) -> None:
        volume.mkdir(parents=True, exist_ok=True)
        self._address = f"127.0.0.1:{cluster.ports.allocate_range(1)}"
        mounts = [
            "--ro-bind",
            "/",
            "/",
            "--dev",
            "/dev",
            "--proc",
            "/proc",
            "--bind",
            volume,
            volume,
        ]
        command = [
            "bwrap",
            "--die-with-parent",
            "--unshare-pid",
            *mounts,
            sys.executable,
            "-m",
            "lomara",
        ]
        self._command = [*map(str, [*command, *arguments]), "--probe-address", self._address]
        self.log_path = volume.with_suffix(".log")
        self.start()

    def start(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = start_child(self._command, stderr=log)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        wait_until(lambda: self.get_status("/healthz") is None)

    def get_status(self, path: str) -> int | None:
        with contextlib.suppress(urllib3.exceptions.HTTPError):
            return urllib3.request("GET", f"http://{self._address}{path}", retries=False).status
        return None

    def wait_for_readiness(self, expected_status: int = 200) -> None:
        def has_expected_status() -> bool:
            assert self.process.poll() is None, self.log_path.read_text()
            return self.get_status("/readyz") == expected_status

        wait_until(has_expected_status)


@pytest.mark.slow
@needs_bubblewrap
def test_nodes_gateway_and_agents_run_with_read_only_configuration(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster")
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.close)

        def start_container(name, *arguments):
            container = Container(cluster, tmp_path / "volumes" / name, *arguments)
            stack.callback(container.kill)
            return container

        nodes = [
            start_container(
                name,
                "node",
                cluster.get_node_directory(name),
                "--state-directory",
                tmp_path / "volumes" / name,
            )
            for name in cluster.node_names
        ]
        for node in nodes:
            node.wait_for_readiness()
        client = stack.enter_context(cluster.create_client())
        token_path, policy_path = tmp_path / "token", tmp_path / "gateway.toml"
        token_path.write_text(f"\ufeff{client.admin.create_site_token('north').token}\r\n")
        port = cluster.ports.allocate_range(2)
        policy_path.write_text(f'state_directory = "volumes/gateway"\nbase_port = {port}')
        site = [start_container("gateway", "gateway", policy_path, "--token-file", token_path)]
        for box in cell_clusters.BOX_SITES:
            keys = {"state_directory": f"../volumes/{box}", "require_gateway": True}
            path = write_policy(tmp_path / box, "step_trainer", {"box": box}, **keys)
            site.append(
                start_container(box, "agent", path, "--token-file", token_path, "--name", box)
            )
        for container in site:
            container.wait_for_readiness()
        cell_clusters.submit_task(client, "task", max_versions=1)
        wait_until(lambda: client.get_task("task").status == "finished")

        nodes[0].kill()
        nodes[1].kill()
        for container in (nodes[2], *site):
            container.wait_for_readiness(503)
            assert container.get_status("/healthz") == 200
        nodes[0].start()
        nodes[1].start()
        for container in (*nodes, *site):
            container.wait_for_readiness()
        client.update_task("task", {"max_versions": 2})
        wait_until(lambda: client.get_version("task").number == 2)
        cell_clusters.assert_versions_are_exact(client, "task")


@pytest.mark.slow
@needs_bubblewrap
def test_read_only_node_directory_without_a_state_directory_names_the_option(tmp_path):
    with contextlib.closing(LocalCluster.create(tmp_path / "cluster")) as cluster:
        node = Container(cluster, tmp_path / "volume", "node", cluster.get_node_directory("node0"))
        assert node.process.wait(60) == 1
    log = node.log_path.read_text()
    assert "must be writable" in log and "--state-directory" in log and "Traceback" not in log


def test_state_directory_takes_initial_data_once_and_each_new_node_list(tmp_path):
    cluster, state = create_cluster(tmp_path / "cluster", plan_nodes()), tmp_path / "state"
    directory = cluster.get_node_directory("node0")
    state.mkdir()
    prepare_state_directory(directory, state)
    assert load_node_config(state).data_directory == state / "data"
    (state / "data/bootstrap").unlink()
    path = state / "cluster.toml"
    path.write_text(path.read_text().replace("worker_count = 1", "worker_count = 2"))

    prepare_state_directory(directory, state)
    assert not (state / "data/bootstrap").exists()
    assert load_cluster_config(state).nodes[0].worker_count == 2
    (directory / "cluster.toml").write_text(
        path.read_text().replace("count = 2\nhost", "count = 3\nhost")
    )
    prepare_state_directory(directory, state)
    assert load_cluster_config(state).nodes[0].worker_count == 3

    with pytest.raises(LomaraError, match="has the state of node0"):
        prepare_state_directory(cluster.get_node_directory("node1"), state)
    with pytest.raises(LomaraError, match="is a node directory"):
        prepare_state_directory(directory, directory)


@pytest.mark.slow
def test_further_certificate_names_are_accepted_after_a_reissue(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster")
    directory = ("--directory", cluster.directory.path)
    refusal = run_lomara("certificate", "reissue", "--certificate-name", "https://x:1", *directory)
    assert refusal.returncode == 1 and "without a scheme" in refusal.stderr
    for name in ("127.0.0.9", "lomara.example.org"):
        assert (
            run_lomara("certificate", "reissue", "--certificate-name", name, *directory).returncode
            == 0
        )
    for name in cluster.node_names:
        path = cluster.get_node_directory(name) / "identity.crt"
        assert "lomara.example.org" in list_certificate_hosts(load_certificate(path))
    port = cluster.config.nodes[0].base_port
    with cluster, forward_connections("127.0.0.9", port), forward_connections("127.0.0.8", port):
        profile = cluster.directory.operator_directory
        with Client(profile, coordinators=[f"127.0.0.9:{port}"]) as client:
            assert client.get_status().leader
        with (
            Client(profile, coordinators=[f"127.0.0.8:{port}"], retry_seconds=0) as client,
            pytest.raises(LomaraError, match="mismatch"),
        ):
            client.get_status()


@contextlib.contextmanager
def forward_connections(host: str, port: int):
    """Pass each connection to host:port on to 127.0.0.1:port, as a TCP load balancer does."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with (
                socket.create_connection(("127.0.0.1", port)) as upstream,
                contextlib.suppress(OSError),
            ):
                peers = {self.request: upstream, upstream: self.request}
                while data := (source := select.select(list(peers), [], [])[0][0]).recv(65536):
                    peers[source].sendall(data)

    with socketserver.ThreadingTCPServer((host, port), Handler) as server:
        server.daemon_threads, server.block_on_close = True, False
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield
        server.shutdown()

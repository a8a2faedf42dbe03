"""A cluster that cannot start names the cause, and advises no forced recovery."""

import contextlib
import socket
from pathlib import Path

import pytest
from support.etcd import EtcdCluster, write_etcd_wrapper

from lomara.config import COORDINATOR_PORT, ETCD_CLIENT_PORT, NodeSettings
from lomara.deployment.local import LocalCluster
from lomara.protocol.errors import LomaraError


def get_start_error(cluster: LocalCluster) -> str:
    with pytest.raises(LomaraError) as caught, cluster:
        pass
    assert "not ready after" not in caught.value.message
    assert "recover" not in caught.value.message
    return caught.value.message


@pytest.mark.slow
@pytest.mark.parametrize(
    ("coordinator_count", "option", "expected_cause"),
    [
        (3, "--no-such-flag", "flag provided but not defined: -no-such-flag"),
        (1, "--listen-peer-urls=https://127.0.0.1:{port}", "address already in use"),
    ],
)
def test_etcd_that_exits_at_once_is_named(
    tmp_path: Path, coordinator_count: int, option: str, expected_cause: str
) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        script = f'exec "$etcd" "$@" {option.format(port=listener.getsockname()[1])}'
        settings = NodeSettings(etcd_binary=str(write_etcd_wrapper(tmp_path / "etcd", script)))
        cluster = LocalCluster.create(tmp_path / "cluster", coordinator_count, settings=settings)
        assert expected_cause in get_start_error(cluster)


@pytest.mark.parametrize("offset", [COORDINATOR_PORT, ETCD_CLIENT_PORT])
def test_port_in_use_is_named(tmp_path: Path, offset: int) -> None:
    cluster = LocalCluster.create(tmp_path)
    port = cluster.config.nodes[0].base_port + offset
    with socket.create_server(("127.0.0.1", port)):
        assert f"port {port}: Address already in use" in get_start_error(cluster)


@pytest.mark.slow
async def test_new_cluster_that_lacks_a_node_is_not_advised_to_recover(tmp_path: Path) -> None:
    with contextlib.closing(LocalCluster.create(tmp_path)) as local:
        etcd = EtcdCluster(local)
        etcd.start("node0", "node1")
        await etcd.wait_for_advice("node0", "waiting for node2")
        assert "recover" not in (await etcd.get_statuses())["node0"].advice

"""Health checks, the fleet credential, mistyped names and expiry warnings, on a real node."""

import socket
import time
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path

import aiohttp
import msgspec
import pytest
from support.certificates import set_lifetime
from support.commands import run_lomara

from lomara.client import Client
from lomara.config import COORDINATOR_PORT, get_control_offset
from lomara.deployment.local import LocalCluster
from lomara.protocol import box, routes
from lomara.protocol.errors import LomaraError
from lomara.security.credentials import Credentials, create_anonymous_context
from lomara.security.identity import Identity

SOON = timedelta(days=10)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """A coordinator and an aggregator, whose certificates expire soon."""
    cluster = LocalCluster.create(tmp_path_factory.mktemp("cluster"), 1, separate_aggregators=True)
    for name in cluster.node_names:
        set_lifetime(cluster.directory, cluster.directory.get_node_directory(name), SOON)
    with cluster:
        yield cluster


@pytest.mark.parametrize("method", ["HEAD", "OPTIONS"])
@pytest.mark.parametrize("path", ["/readyz", "/healthz"])
def test_health_check_of_a_load_balancer_succeeds(
    cluster: LocalCluster, method: str, path: str
) -> None:
    node = cluster.config.nodes[0]
    authority_path = Credentials(cluster.directory.operator_directory).authority_path
    with create_anonymous_context(authority_path).wrap_socket(
        socket.create_connection((node.host, node.base_port + COORDINATOR_PORT), timeout=30),
        server_hostname=node.host,
    ) as connection:
        connection.sendall(f"{method} {path} HTTP/1.0\r\n\r\n".encode())  # As HAProxy does.
        assert connection.makefile("rb").readline().split()[1] == b"200"


@pytest.mark.slow
def test_fleet_profile_exists_only_on_request(tmp_path: Path) -> None:
    run_lomara("init", "--directory", tmp_path / "default").check_returncode()
    assert not (tmp_path / "default/fleet").exists()
    run_lomara("init", "--directory", tmp_path / "requested", "--fleet").check_returncode()
    assert Credentials(tmp_path / "requested/fleet").load_identity().role == "fleet"


async def test_revoking_the_fleet_user_disconnects_its_boxes(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    """The upgrade step for a cluster of 0.1.0, which needs neither the profile nor its serial."""
    released = cluster.directory.create_profile(tmp_path / "old", Identity("fleet", "fleet"))
    url = f"https://{cluster.config.nodes[1].get_public_address(get_control_offset(0))}/v1/control"
    capacity = box.Capacity(1, 1.0, 10.0, 10.0, ("scans",), ("cnn",))

    async def join(credentials: Credentials) -> tuple[aiohttp.ClientWebSocketResponse, str]:
        connection = await session.ws_connect(url, ssl=credentials.create_client_context())
        await connection.send_bytes(
            msgspec.json.encode(box.Hello(1, "sim-1", "north", capacity, [], []))
        )
        message = await connection.receive(timeout=30)
        return connection, f"{message.data} {message.extra}"

    async with aiohttp.ClientSession() as session:
        connection, answer = await join(released.credentials)
        assert "welcome" in answer
        with cluster.create_client() as client:
            client.admin.set_revocation("user", "fleet")
            while (message := await connection.receive(30)).type != aiohttp.WSMsgType.CLOSE:
                pass
            assert "revoked" in message.extra
            with pytest.raises(aiohttp.WSServerHandshakeError):
                await join(released.credentials)
            client.admin.create_user("simulator", "fleet", tmp_path / "new")
        assert "welcome" in (await join(Credentials(tmp_path / "new")))[1]


@pytest.mark.slow
def test_mistyped_tenant_and_user_are_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    profile = ("--profile", cluster.directory.operator_directory)
    with cluster.create_client() as client:
        client.admin.create_user("maya", "member", tmp_path / "maya", "radiology")
        result = run_lomara("weight", "tenant", "radiolgy", 3, *profile)
        assert result.returncode == 1 and "radiology" in result.stderr
        assert client.admin.list_weights()["tenant"] == {}
        run_lomara("weight", "tenant", "radiology", 3, *profile).check_returncode()
        run_lomara("weight", "tenant", "future", 2, "--force", *profile).check_returncode()
        assert client.admin.list_weights()["tenant"] == {"radiology": 3, "future": 2}

        with pytest.raises(LomaraError, match="nothing was revoked"):
            client.admin.set_revocation("user", "mya")
        client.admin.set_revocation("user", "maya")


def test_every_certificate_is_reported_before_it_expires(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    directory = cluster.directory
    directory.create_profile(tmp_path, Identity("monitor", "prometheus"))
    set_lifetime(directory, tmp_path, SOON)

    warnings = run_lomara("status", "--profile", tmp_path).stderr
    for subject in (tmp_path / "identity.crt", "of node node0", "of node node1"):
        assert f"The certificate {subject} expires at" in warnings
    assert "identity.crt expires at" in cluster.get_log_path("node1").read_text()

    with Client(tmp_path) as client:
        content = client.session.send("GET", routes.GET_METRICS.path, lambda reply: reply.read())
    lines = content.decode().splitlines()
    expiry_times = [float(line.split()[-1]) for line in lines if is_expiry_sample(line)]
    soon_times = [value for value in expiry_times if value < time.time() + SOON.total_seconds()]
    assert len(soon_times) == 3  # This coordinator's, the aggregator's and the monitor's.


def is_expiry_sample(line: str) -> bool:
    return line.startswith("lomara_") and "certificate_expiry_timestamp_seconds" in line

"""The control port's guards in docs/protocol.md, with aiohttp as the client."""

import asyncio
import json
import ssl
import time
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import pytest
from cryptography import x509

from independent.scenario import CAPACITY
from lomara.config import get_control_offset
from lomara.deployment.local import LocalCluster
from lomara.security.identity import Identity

MAX_MESSAGE_BYTES = 256 * 1024
HEARTBEAT = '{"type":"heartbeat"}'


def create_context(trusted_profile: Path, presented_profile: Path | None) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=trusted_profile / "ca.crt")
    if presented_profile is not None:
        context.load_cert_chain(
            presented_profile / "identity.crt", presented_profile / "identity.key"
        )
    return context


class ControlClient:
    def __init__(self, cluster: LocalCluster, session: aiohttp.ClientSession) -> None:
        self.session = session
        self.fleet = cluster.directory.fleet_directory
        self.operator = cluster.directory.operator_directory
        self.url = f"https://{cluster.config.nodes[0].get_public_address(get_control_offset(0))}"

    async def open_socket(self, profile: Path | None) -> aiohttp.ClientWebSocketResponse:
        """Offers compression, as browsers and most libraries do."""
        context = create_context(self.fleet, profile)
        return await self.session.ws_connect(
            f"{self.url}/v1/control", ssl=context, compress=15, autoping=False
        )

    async def join(self, profile: Path, box: str) -> aiohttp.ClientWebSocketResponse:
        socket = await self.open_socket(profile)
        hello = {"type": "hello", "protocol_version": 1, "box": box, "site": "north"}
        await socket.send_json(hello | {"capacity": CAPACITY, "running": [], "uploaded": []})
        return socket

    async def get_status_code(self, path: str, profile: Path) -> int:
        context = create_context(self.fleet, profile)
        async with self.session.get(self.url + path, ssl=context) as response:
            await response.read()
            return response.status


@pytest.fixture
async def client(cluster: LocalCluster) -> AsyncIterator[ControlClient]:
    async with aiohttp.ClientSession() as session:
        yield ControlClient(cluster, session)


async def receive_close(socket: aiohttp.ClientWebSocketResponse) -> aiohttp.WSMessage:
    while (message := await socket.receive()).type == aiohttp.WSMsgType.TEXT:
        pass
    return message


async def test_each_path_admits_only_its_roles(client: ControlClient) -> None:
    with pytest.raises(aiohttp.WSServerHandshakeError, match="403"):
        await client.open_socket(client.operator)
    assert await client.get_status_code("/v1/statistics", client.operator) == 200
    assert await client.get_status_code("/v1/statistics", client.fleet) == 403
    assert await client.get_status_code("/v1/control", client.fleet) == 400
    assert await client.get_status_code("/v1/other", client.operator) == 404


async def test_missing_or_foreign_certificate_fails_the_handshake(
    client: ControlClient, tmp_path: Path
) -> None:
    foreign_cluster = LocalCluster.create(tmp_path, with_fleet=True)
    foreign_cluster.close()
    for profile in (None, foreign_cluster.directory.fleet_directory):
        with pytest.raises(aiohttp.ClientConnectionError):
            await client.open_socket(profile)


async def test_certificate_speaks_only_for_its_box_and_until_its_revocation(
    cluster: LocalCluster, client: ControlClient, tmp_path: Path
) -> None:
    cluster.directory.create_profile(tmp_path, Identity("box", "own", "north"))
    for profile, box in ((tmp_path, "other"), (client.fleet, "own")):
        assert (await receive_close(await client.join(profile, box))).data == 1008
    socket = await client.join(tmp_path, "own")
    assert (await socket.receive_json())["type"] == "welcome"
    certificate = x509.load_pem_x509_certificate((tmp_path / "identity.crt").read_bytes())

    with cluster.create_client() as operator:
        await asyncio.to_thread(
            operator.admin.set_revocation, "serial", f"{certificate.serial_number:x}"
        )

    assert (await receive_close(socket)).data == 1008
    with pytest.raises(aiohttp.WSServerHandshakeError, match="403"):
        await client.open_socket(tmp_path)


async def test_ping_is_answered_and_message_size_is_limited(client: ControlClient) -> None:
    socket = await client.join(client.fleet, "sim-size")
    await socket.receive_json()
    await socket.ping(b"probe")
    pong = await socket.receive()
    assert (pong.type, pong.data) == (aiohttp.WSMsgType.PONG, b"probe")
    await socket.send_str(HEARTBEAT.ljust(MAX_MESSAGE_BYTES - 1))
    assert await socket.receive_json() == json.loads(HEARTBEAT)

    await socket.send_str(HEARTBEAT.ljust(MAX_MESSAGE_BYTES + 1))

    assert (await receive_close(socket)).data == 1009


async def test_message_rate_is_limited(client: ControlClient) -> None:
    socket = await client.join(client.fleet, "sim-rate")
    await socket.receive_json()

    for _ in range(10_000):
        await socket.send_str(HEARTBEAT)

    message = await receive_close(socket)
    assert (message.data, message.extra.partition(":")[0]) == (1013, "overloaded")


@pytest.mark.slow
async def test_missing_hello_and_missing_heartbeats_end_the_connection(
    client: ControlClient,
) -> None:
    start_time = time.monotonic()

    async def measure_seconds(socket: aiohttp.ClientWebSocketResponse) -> float:
        await receive_close(socket)
        return time.monotonic() - start_time

    sockets = [await client.open_socket(client.fleet), await client.join(client.fleet, "sim-mute")]
    hello_seconds, silence_seconds = await asyncio.gather(*map(measure_seconds, sockets))

    assert 10 <= hello_seconds < 20
    assert 12.5 <= silence_seconds < 22.5

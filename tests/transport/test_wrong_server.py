"""Another program answers at a worker's bulk address, as after a change of ports or hosts."""

import asyncio
import struct

import pytest
from support.bulk_service import CONTENT, UPLOAD, Service, credentials, service

from lomara.config import load_node_config
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.protocol.box import Receipt
from lomara.protocol.errors import LomaraError
from lomara.transport.messages import Query
from lomara.transport.pool import ConnectionPool

__all__ = ["credentials", "service"]

HTTP_REPLY = b"HTTP/1.1 400 Bad Request\r\n\r\n"
REPLIES = {"http": HTTP_REPLY, "framed": struct.pack("!I", 5) + b"hello"}


@pytest.fixture(scope="module")
def other_credentials(tmp_path_factory):
    directory = create_cluster(tmp_path_factory.mktemp("other"), plan_nodes(1))
    return load_node_config(directory.get_node_directory("node0")).credentials


@pytest.fixture
async def start_server():
    servers = []

    async def start(reply, server_credentials=None):
        async def send_reply(reader, writer):
            writer.write(reply)
            try:
                await reader.read()
            except OSError:
                pass
            finally:
                writer.transport.abort()

        context = server_credentials and server_credentials.create_server_context()
        servers.append(await asyncio.start_server(send_reply, "127.0.0.1", 0, ssl=context))
        return f"127.0.0.1:{servers[-1].sockets[0].getsockname()[1]}"

    yield start
    for server in servers:
        server.close()


async def check_transfers(service: Service, wrong_address: str) -> None:
    client, content = service.create_client(), bytearray()
    addresses = [wrong_address, service.address]

    await client.download(lambda: addresses, "ticket", content.extend)
    upload = await client.upload(lambda: addresses, UPLOAD, [CONTENT])

    assert await upload.wait_for_answer() == Receipt("box:1")
    assert content == service.received == CONTENT


@pytest.mark.parametrize("service", ["plain"], indirect=True)
@pytest.mark.parametrize("protocol", REPLIES)
async def test_transfer_leaves_a_server_of_another_protocol(service, start_server, protocol):
    await check_transfers(service, await start_server(REPLIES[protocol]))


@pytest.mark.parametrize("service", ["tls"], indirect=True)
@pytest.mark.parametrize("issuer", ["none", "own", "other"])
async def test_tls_transfer_leaves_a_web_server(
    service, start_server, credentials, other_credentials, issuer
):
    server_credentials = {"own": credentials, "other": other_credentials}.get(issuer)

    await check_transfers(service, await start_server(HTTP_REPLY, server_credentials))


@pytest.mark.parametrize("service", ["tls"], indirect=True)
@pytest.mark.parametrize(
    ("issuer", "code", "cause"),
    [("own", "invalid", "not a reply of the bulk protocol"), ("other", "unauthenticated", "cert")],
)
async def test_transfer_without_another_address_names_the_cause(
    service, start_server, credentials, other_credentials, issuer, code, cause
):
    address = await start_server(HTTP_REPLY, credentials if issuer == "own" else other_credentials)

    with pytest.raises(LomaraError, match=f"{address}: .*{cause}") as raised:
        await service.create_client().download(lambda: [address, address], "ticket", len)

    assert raised.value.code == code


async def test_reply_of_another_protocol_is_not_the_refusal_of_a_worker(start_server):
    """A gateway rejects the updates of a sum that a worker refuses."""
    pool = ConnectionPool(None, timeout_seconds=60, max_idle_count=0)

    with pytest.raises(ConnectionError):
        await pool.send_request(await start_server(HTTP_REPLY), Query("ticket"))

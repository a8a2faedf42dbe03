"""A transfer leaves a coordinator that has stopped, and no other."""

import asyncio
import contextlib
import threading
import time
from collections.abc import Iterator

import msgspec
import pytest
from support.mock_coordinators import (
    MODEL,
    MODEL_HEADERS,
    Coordinators,
    Handler,
    coordinators,  # noqa: F401
    create_reply,
)

from lomara.client import session
from lomara.protocol import api, routes
from lomara.security.credentials import Credentials
from lomara.transport.proxies import parse_proxy

SEND_MODEL = create_reply(200, MODEL, MODEL_HEADERS)
STALL_SECONDS = 3.0


@pytest.fixture
def servers(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Coordinators:
    monkeypatch.setattr(session, "READ_TIMEOUT_SECONDS", 1.0)
    return request.getfixturevalue("coordinators")


@pytest.fixture
def resumed() -> Iterator[threading.Event]:
    yield (event := threading.Event())
    event.set()


@pytest.mark.slow
@pytest.mark.parametrize("has_sent_header", [False, True])
def test_download_leaves_a_paused_coordinator(servers, resumed, has_sent_header) -> None:
    def pause_coordinator(handler: Handler) -> None:
        if has_sent_header and handler.path != routes.GET_HEALTH.path:
            create_reply(200, b"", MODEL_HEADERS | {"Content-Length": str(len(MODEL))})(handler)
        resumed.wait(30)
        resumed.set()

    assert servers.start(pause_coordinator, SEND_MODEL).pull_model("triage").version == 7
    assert not resumed.is_set()


@pytest.mark.slow
@pytest.mark.parametrize("is_network_stalled", [False, True])
def test_download_stays_with_a_slow_coordinator(servers, is_network_stalled) -> None:
    model_requests = []

    def send_late(handler: Handler) -> None:
        if handler.path != routes.GET_HEALTH.path:
            model_requests.append(handler.path)
            time.sleep(STALL_SECONDS)
        elif is_network_stalled:
            handler.rfile.read()
            return
        SEND_MODEL(handler)

    assert servers.start(send_late, send_late).pull_model("triage").version == 7
    assert len(model_requests) == 1


@pytest.mark.slow
def test_upload_continues_after_a_stall(servers, monkeypatch) -> None:
    handle_request, body = Handler.do_POST, bytes(range(256)) * 100_000

    def read_late(handler: Handler) -> None:
        time.sleep(session.CONNECT_TIMEOUT_SECONDS + 1)
        handle_request(handler)

    monkeypatch.setattr(Handler, "do_POST", read_late)
    client = servers.start(create_reply(200, b"{}"))

    client.session.send("POST", "/", lambda reply: reply.read(), [body], is_transfer=True)

    assert [content == body for _, content in servers.requests] == [True]


@pytest.mark.slow
async def test_transfer_through_an_https_proxy_outlasts_the_read_timeout(servers, monkeypatch):
    async def copy_bytes(reader, writer) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65_536):
                writer.write(data)

    async def open_tunnel(reader, writer) -> None:
        port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rpartition(b":")[2])
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        tunnels.append(
            asyncio.gather(copy_bytes(reader, server_writer), copy_bytes(server_reader, writer))
        )

    def send_late(handler: Handler) -> None:
        time.sleep(STALL_SECONDS)
        SEND_MODEL(handler)

    tunnels, credentials = [], Credentials(servers.cluster.get_node_directory("node0"))
    context = credentials.create_server_context(require_certificate=False)
    monkeypatch.setenv("SSL_CERT_FILE", str(credentials.authority_path))
    server = await asyncio.start_server(open_tunnel, "127.0.0.1", 0, ssl=context)
    proxy = parse_proxy(f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}", "", ("https",))
    monkeypatch.setattr(session, "find_environment_proxy", lambda address: proxy)

    with contextlib.closing(server), servers.start(send_late) as client:
        assert (await asyncio.to_thread(client.pull_model, "triage")).version == 7
    await asyncio.gather(*tunnels)


@pytest.mark.parametrize(("has_upload", "expected_reply"), [(False, b"second"), (True, b"first")])
def test_upload_waits_while_its_coordinator_stores_it(
    servers, monkeypatch, resumed, has_upload, expected_reply
) -> None:
    keys = []

    def reply_late(handler: Handler) -> None:
        body = b"first"
        if handler.command == "POST":
            keys.append(handler.headers[api.IDEMPOTENCY_HEADER])
            resumed.wait(30)
        elif keys and handler.path == f"{routes.GET_HEALTH.path}?upload={keys[0]}":
            body = msgspec.json.encode(api.Health("node0", None, has_upload=has_upload))
            if has_upload:  # The client is past its timeout.
                resumed.set()
        with contextlib.suppress(OSError):
            create_reply(200, body)(handler)

    monkeypatch.setattr(session, "TRANSFER_TIMEOUT_SECONDS", 0.0)
    client = servers.start(reply_late, create_reply(200, b"second"))

    reply = client.session.send("POST", "/", lambda reply: reply.read(), [b"1"], is_transfer=True)

    assert reply == expected_reply

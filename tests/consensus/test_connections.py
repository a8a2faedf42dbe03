"""The number of connections that a client's retries cost a member that is slow to answer."""

import asyncio
import ssl

import pytest
from aiohttp import web

from lomara.consensus import connections
from lomara.consensus.client import EtcdClient
from lomara.protocol.errors import LomaraError
from lomara.runtime.http import serve_application


@pytest.fixture(autouse=True)
def keep_abandoned_requests(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(connections, "ABANDONED_REQUEST_SECONDS", 600)


async def test_retries_share_one_pending_handshake() -> None:
    """A starting etcd listens long before it answers a handshake."""
    writers = []
    server = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1")
    endpoints = [f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"]
    async with server, EtcdClient(endpoints.copy, ssl.create_default_context()) as client:
        for _ in range(4):
            with pytest.raises(LomaraError, match="no quorum"):
                await client.get(b"key", timeout=0.3)
        for writer in writers:
            writer.close()
    assert len(writers) == 1


async def test_request_that_times_out_keeps_its_connection() -> None:
    transports, may_answer = asyncio.Queue(), asyncio.Event()

    async def answer_late(request: web.Request) -> web.Response:
        transports.put_nowait(request.transport)
        await may_answer.wait()
        return web.json_response({})

    app = web.Application()
    app.router.add_post("/v3/kv/txn", answer_late)
    async with (
        serve_application(app, "127.0.0.1", 0, shutdown_seconds=0.1) as port,
        EtcdClient(list, ssl.create_default_context()) as client,
    ):
        endpoint = f"http://127.0.0.1:{port}"
        while transports.qsize() < connections.MAX_REQUESTS_PER_SERVER:
            assert not await client.check_quorum(endpoint, timeout=0.02)
        assert not await client.check_quorum(endpoint, timeout=0.2)
        may_answer.set()
        assert await client.check_quorum(endpoint, timeout=60)
    used_transports = {transports.get_nowait() for _ in range(transports.qsize())}
    assert len(used_transports) == connections.MAX_REQUESTS_PER_SERVER

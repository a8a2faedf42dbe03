import asyncio
import contextlib
import ssl
import time

import pytest
from aiohttp import test_utils, web
from support.scripted_worker import wait_until

from lomara.agent import connector
from lomara.agent.connector import Connector, HandshakeLimiter
from lomara.agent.pacing import Link
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.errors import LomaraError


@contextlib.asynccontextmanager
async def start_stalled_attempts(count: int):
    """Yield the list of the attempts that have been given a permit. None of them ends."""
    limiter, admitted = HandshakeLimiter(), []

    async def attempt_connection(index: int) -> None:
        async with limiter.hold_permit():
            admitted.append(index)
            await asyncio.Future()

    tasks = [asyncio.create_task(attempt_connection(index)) for index in range(count)]
    yield admitted
    for task in tasks:
        task.cancel()


async def test_concurrent_handshakes_are_bounded(monkeypatch):
    monkeypatch.setattr(connector, "_MAX_PERMIT_SECONDS", 3600)
    async with start_stalled_attempts(100) as admitted:
        await asyncio.sleep(0.05)

        assert admitted == list(range(connector._HANDSHAKE_PERMIT_COUNT))


async def test_stalled_handshakes_do_not_block_later_ones(monkeypatch):
    monkeypatch.setattr(connector, "_MAX_PERMIT_SECONDS", 0.001)
    async with start_stalled_attempts(100) as admitted:
        await wait_until(lambda: len(admitted) == 100)

        assert admitted == list(range(100))


async def test_proxy_refusal_omits_the_password():
    async def refuse_tunnel(reader, writer) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    async with await asyncio.start_server(refuse_tunnel, "127.0.0.1") as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        proxy = f"http://user:hunter2@{address}"
        async with Connector([address], ssl.create_default_context(), proxy=proxy) as proxied:
            with pytest.raises(LomaraError, match="the proxy answered 407") as raised:
                await proxied.refresh_control_addresses()

    assert "hunter2" not in str(raised.value)


async def test_download_stays_within_the_downlink(monkeypatch):
    content = bytes(range(250)) * 2000

    async def send_content(request):
        return web.Response(body=content)

    async with (
        test_utils.RawTestServer(send_content) as server,
        Connector([f"127.0.0.1:{server.port}"], ssl.create_default_context()) as client,
    ):
        request = client._session._request
        monkeypatch.setattr(  # The server has no TLS.
            type(client._session),
            "_request",
            lambda _, method, url, **options: request(method, server.make_url("/"), **options),
        )
        start_time = time.monotonic()
        assert await client.download("/", Link(8.0), REAL_TIME_CLOCK) == content

        assert time.monotonic() - start_time > 0.4  # 4 megabits take 0.5 s at 8 Mbps.

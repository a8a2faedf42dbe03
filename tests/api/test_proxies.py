"""The CLI's SDK, the dashboard and the agent send one CONNECT request for one proxy setting."""

import asyncio
import base64
import dataclasses
import ssl

import aiohttp
import pytest

from lomara.agent.connector import Connector
from lomara.client.session import Session
from lomara.coordinator.dashboard.proxy import serve_dashboard
from lomara.protocol import routes
from lomara.protocol.errors import LomaraError
from lomara.testing.api_cluster import OPERATOR

# Only the test's proxy receives this name, and it connects to nothing.
COORDINATOR = "coordinator.invalid:7400"
SETTINGS = [
    ("http://user:p%40ss%3Aword@{}", "user:p@ss:word"),
    ("http://jürgen:päss€@{}", "jürgen:päss€"),
    ("http://user:p%C3%A4ss@{}/", "user:päss"),
    (" HTTP://DOMAIN\\user:a/b#c?d@e@{}\n", "DOMAIN\\user:a/b#c?d@e"),
    ("user:secret@{}", "user:secret"),
    ("{}", None),
]


@pytest.fixture
async def proxy(monkeypatch):
    """Yield the address of a proxy that refuses every tunnel, and the heads that it receives."""
    heads = []

    async def refuse_tunnel(reader, writer) -> None:
        heads.append((await reader.readuntil(b"\r\n\r\n")).decode())
        writer.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    for name in ("no_proxy", "NO_PROXY", "https_proxy"):
        monkeypatch.delenv(name, raising=False)
    async with await asyncio.start_server(refuse_tunnel, "127.0.0.1") as server:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}", heads


def check_head(head: str, credentials: str | None) -> None:
    assert head.startswith(f"CONNECT {COORDINATOR} ")
    if credentials is None:
        assert "Proxy-Authorization" not in head
    else:
        encoded = base64.b64encode(credentials.encode()).decode()
        assert f"Proxy-Authorization: Basic {encoded}\r\n" in head


async def test_sdk_sends_the_credentials(api_cluster, proxy, monkeypatch):
    address, heads = proxy
    for setting, credentials in SETTINGS:
        monkeypatch.setenv("HTTPS_PROXY", setting.format(address))
        session = Session(api_cluster.create_profile(OPERATOR).credentials, [COORDINATOR], 0.0)
        with pytest.raises(LomaraError, match="403"):
            await asyncio.to_thread(session.call, routes.GET_ENDPOINTS)

        check_head(heads.pop(), credentials)


async def test_dashboard_uses_the_proxy(api_cluster, proxy, monkeypatch):
    address, heads = proxy
    profile = dataclasses.replace(api_cluster.create_profile(OPERATOR), coordinators=(COORDINATOR,))
    for setting, credentials in SETTINGS:
        monkeypatch.setenv("HTTPS_PROXY", setting.format(address))
        async with (
            serve_dashboard(profile) as login_url,
            aiohttp.ClientSession(cookie_jar=aiohttp.CookieJar(unsafe=True)) as browser,
            browser.get(login_url) as page,
        ):
            assert "403" in await page.text()

        check_head(heads.pop(), credentials)


@pytest.mark.parametrize(("setting", "credentials"), SETTINGS)
async def test_agent_sends_the_credentials(proxy, setting, credentials):
    address, heads = proxy
    context = ssl.create_default_context()
    async with Connector([COORDINATOR], context, proxy=setting.format(address)) as connector:
        with pytest.raises(LomaraError, match="403"):
            await connector.refresh_control_addresses()
        with pytest.raises(ConnectionRefusedError, match="403"):
            await connector.open_control_connection(COORDINATOR, 5.0)

    assert len(heads) == 2
    for head in heads:
        check_head(head, credentials)


async def test_malformed_setting_is_named_without_its_password(api_cluster, proxy, monkeypatch):
    credentials = api_cluster.create_profile(OPERATOR).credentials
    for setting in ("socks5://a:hunter2@{}", "http://a:hunter2", "a:hunter2@", "{}/proxy.pac"):
        monkeypatch.setenv("HTTPS_PROXY", setting.format(proxy[0]))
        with pytest.raises(LomaraError, match="HTTPS_PROXY: expected") as raised:
            Session(credentials, [COORDINATOR], 0.0)

        assert "hunter2" not in str(raised.value)

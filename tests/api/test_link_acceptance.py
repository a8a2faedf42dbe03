"""A paused leader reads upgrade requests whose peers have since disconnected."""

from unittest import mock

from aiohttp import test_utils

from lomara.coordinator.links.acceptance import accept_link
from lomara.protocol import link
from lomara.security.identity import Identity

UPGRADE_HEADERS = {
    "Upgrade": "websocket",
    "Connection": "upgrade",
    "Sec-WebSocket-Key": "dGhlIHNhbXBsZSBub25jZQ==",
    "Sec-WebSocket-Version": "13",
}


async def test_upgrade_of_a_closed_connection_raises_no_error():
    writer = mock.Mock(write_headers=mock.AsyncMock(side_effect=ConnectionResetError))
    request = test_utils.make_mocked_request("GET", link.LINK_PATH, UPGRADE_HEADERS, writer=writer)
    serve_link = mock.AsyncMock()

    await accept_link(mock.Mock(), request, Identity("node", "a"), 100, link.LinkHello, serve_link)

    writer.write_headers.assert_awaited_once()
    serve_link.assert_not_called()

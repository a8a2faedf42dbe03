"""The leader's side of a link's opening, for workers, gateways and other cells' leaders alike."""

import contextlib
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec
from aiohttp import WSMsgType, web

from lomara.coordinator.replication.driver import Driver
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import FAILOVER_HEADER, NO_LEADER_HEADER
from lomara.protocol.link_version import (
    LINK_VERSION,
    LINK_VERSION_HEADER,
    LinkVersionError,
    decode_hello,
)
from lomara.security.identity import Identity

HELLO_TIMEOUT_SECONDS = 5.0

Hello = TypeVar("Hello")
logger = logging.getLogger(__name__)


class LinkRefusedError(LomaraError):
    """The peer is told its message."""


def create_follower_response(driver: Driver) -> web.Response:
    headers = {FAILOVER_HEADER: "1"} if driver.is_failover_in_progress else {}
    if not driver.has_confirmed_leader:  # Workers keep their boxes while etcd is slow too.
        headers[NO_LEADER_HEADER] = "1"
    # Peers probe many times a second, and a raised response would be a reference cycle.
    return web.Response(status=503, text="this coordinator does not lead", headers=headers)


async def accept_link(
    driver: Driver,
    request: web.Request,
    identity: Identity,
    max_frame_bytes: int,
    hello_type: type[Hello],
    serve_link: Callable[[web.WebSocketResponse, Hello], Awaitable[None]],
) -> web.StreamResponse:
    """Answer a probe, or else upgrade the request and serve the link. The driver must lead."""
    term = driver.get_term()
    socket = web.WebSocketResponse(max_msg_size=max_frame_bytes, compress=False, timeout=0.1)
    if not socket.can_prepare(request):
        headers = {"Upgrade": "websocket", LINK_VERSION_HEADER: str(LINK_VERSION)}
        return web.Response(status=426, text="this coordinator leads", headers=headers)
    peer, leader = f"{identity.role} {identity.name}", f"node {driver.leader}"
    try:
        await socket.prepare(request)
    except ConnectionError:  # The peer timed out first, for example during a pause of this process.
        return web.Response(status=503)
    try:
        message = await socket.receive(HELLO_TIMEOUT_SECONDS)
        if message.type == WSMsgType.BINARY:
            hello = decode_hello(message.data, hello_type, peer, leader)
            driver.upgrade.record_accepted_link(peer)
            await serve_link(socket, hello)
    except (LinkRefusedError, LinkVersionError) as error:
        if isinstance(error, LinkVersionError) and error.is_peer_outdated:
            driver.upgrade.record_refused_link(peer)
        with contextlib.suppress(ConnectionError, TimeoutError):
            await socket.send_str(error.message)
            await socket.receive(HELLO_TIMEOUT_SECONDS)  # A reset could discard the message.
    except (LomaraError, TimeoutError, msgspec.DecodeError) as error:
        if term.is_active:
            logger.warning("ended the link of %s: %r", peer, error)
    if request.transport:
        request.transport.abort()
    return socket

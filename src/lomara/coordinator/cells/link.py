"""The link between a cell's leader, which dials, and the root's. Their frames are opaque here."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from functools import partial

import aiohttp
import msgspec
from aiohttp import web

from lomara.aggregator.clock import ResponsiveClock
from lomara.aggregator.discovery import (
    MAX_FRAME_BYTES,
    LinkDialer,
    create_link_settings,
    receive_frame,
)
from lomara.config import NodeConfig
from lomara.coordinator.api.access import check_coordinator
from lomara.coordinator.links.acceptance import (
    LinkRefusedError,
    accept_link,
    create_follower_response,
)
from lomara.coordinator.links.sender import FrameSender, FrameSocket
from lomara.coordinator.replication.admission import Flow, Priority
from lomara.coordinator.replication.driver import Driver
from lomara.coordinator.replication.term import Term
from lomara.leadership.controller import Controller
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.protocol.link_version import encode_hello
from lomara.security.identity import get_peer_identity

CELL_LINK_PATH = "/v1/internal/cell-link"
_LEADERSHIP_POLL_SECONDS = 0.02

logger = logging.getLogger(__name__)


class CellHello(msgspec.Struct):
    cell: int
    epoch: int  # Of the cell's log.


async def serve_cell_link(
    term: Term, peer: int, socket: FrameSocket, receive: Callable[[], Awaitable[bytes]]
) -> None:
    """Exchange frames with cell `peer` until either end fails, or a later link replaces this."""
    term.submit(lambda controller: controller.cells.connect(peer))
    if replaced := term.cell_links.get(peer):
        replaced.close()
    link = term.cell_links[peer] = FrameSender(socket)

    def receive_frame(controller: Controller, frame: bytes) -> None:
        if term.cell_links.get(peer) is link and controller.cells.receive(peer, frame):
            term.request_plan()

    async def receive_frames() -> None:
        flow = Flow(Priority.REPORTS, f"cell {peer}")
        while True:
            frame = await receive()
            await term.wait_for_capacity(flow, len(frame))
            term.submit(partial(receive_frame, frame=frame), wake=False)

    receiver = asyncio.create_task(receive_frames())
    try:
        await asyncio.wait([receiver, link.sender], return_when=asyncio.FIRST_COMPLETED)
        if receiver.done():
            receiver.result()
    finally:
        receiver.cancel()
        link.close()
        if term.cell_links.get(peer) is link:
            del term.cell_links[peer]
            if term.is_active:
                term.submit(lambda controller: controller.cells.disconnect(peer))


async def handle_cell_link(
    driver: Driver, config: NodeConfig, request: web.Request
) -> web.StreamResponse:
    """The root's end."""
    try:
        identity = get_peer_identity(request)
        if identity.role != "node":
            raise LomaraError("forbidden", "only a coordinator may link a cell")
        check_coordinator(config.cluster, identity)
    except LomaraError as error:
        raise web.HTTPForbidden(text=error.message) from error
    if not driver.is_leader:
        return create_follower_response(driver)
    term = driver.get_term()

    if len(driver.controller.state.peers) < config.cluster.cell_count - 1:
        return create_follower_response(driver)  # It is about to add the cells.

    async def serve_cell(socket: web.WebSocketResponse, hello: CellHello) -> None:
        async def receive() -> bytes:
            message = await socket.receive(config.timing.link_timeout_seconds)
            if message.type != aiohttp.WSMsgType.BINARY:
                raise ConnectionResetError(f"cell {hello.cell} closed its link")
            check_coordinator(config.cluster, identity)
            return bytes(message.data)

        if hello.cell not in driver.controller.state.peers:
            raise LinkRefusedError("unavailable", f"the root has not added cell {hello.cell} yet")
        if hello.epoch < term.cell_epochs.get(hello.cell, 0):
            raise LinkRefusedError("stale", f"cell {hello.cell} has a later leader")
        term.cell_epochs[hello.cell] = hello.epoch
        with contextlib.suppress(ConnectionError):
            await serve_cell_link(term, hello.cell, socket, receive)

    return await accept_link(driver, request, identity, MAX_FRAME_BYTES, CellHello, serve_cell)


class _RootDialer(LinkDialer):
    def __init__(
        self, config: NodeConfig, clock: ResponsiveClock, term: Term, hello: CellHello
    ) -> None:
        settings = create_link_settings(config.select_cell(ROOT_CELL))
        super().__init__(settings, clock, CELL_LINK_PATH)
        self._term = term
        self._hello = hello

    def _encode_hello(self) -> bytes:
        return encode_hello(self._hello)

    async def _serve_link(self, socket: aiohttp.ClientWebSocketResponse, frame: bytes) -> None:
        first_frames = [frame]

        async def receive() -> bytes:
            if not first_frames:
                async with asyncio.timeout(self._timing.link_timeout_seconds):
                    first_frames.append(await receive_frame(socket))
            self._record_frame()
            return first_frames.pop()

        logger.info("linked to the root", extra={"leader": self._leader_address})
        try:
            await serve_cell_link(self._term, ROOT_CELL, socket, receive)
        except LomaraError as error:
            if self._term.is_active:
                logger.warning("ended the link to the root: %r", error)


async def link_to_root(driver: Driver, config: NodeConfig) -> None:
    """Keep a link to the root's leader in each of this cell coordinator's terms."""
    clock = ResponsiveClock()
    async with asyncio.TaskGroup() as group:
        group.create_task(clock.run())
        while True:
            await asyncio.sleep(_LEADERSHIP_POLL_SECONDS)
            if driver.is_leader:
                term = driver.get_term()
                hello = CellHello(config.cell, driver.controller.state.epoch)
                dialing = group.create_task(_RootDialer(config, clock, term, hello).run())
                await term.ended.wait()
                dialing.cancel()

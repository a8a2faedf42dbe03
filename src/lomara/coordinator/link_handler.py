"""The HTTP handler that accepts a worker's link and feeds its frames to the leader."""

import asyncio
import contextlib
from functools import partial

import msgspec
from aiohttp import WSMsgType, web

from lomara.coordinator.driver import Driver
from lomara.coordinator.links import WorkerLink
from lomara.coordinator.term import Term
from lomara.leadership.controller import Controller
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import FAILOVER_HEADER, LinkHello, ReportFrame
from lomara.security.identity import get_peer_identity

MAX_FRAME_BYTES = 64 * 2**20
HELLO_TIMEOUT_SECONDS = 5.0

_frame_decoder = msgspec.msgpack.Decoder(ReportFrame)


async def handle_link(driver: Driver, request: web.Request) -> web.StreamResponse:
    try:
        if get_peer_identity(request).role != "node":
            raise web.HTTPForbidden(text="only a node may open a link")
    except LomaraError as error:
        raise web.HTTPUnauthorized(text=error.message) from error
    if not driver.is_leader:
        headers = {FAILOVER_HEADER: "1"} if driver.is_failover_in_progress else None
        raise web.HTTPServiceUnavailable(text="this coordinator does not lead", headers=headers)
    term = driver.get_term()
    socket = web.WebSocketResponse(max_msg_size=MAX_FRAME_BYTES, compress=False, timeout=0.1)
    await socket.prepare(request)
    # LomaraError: the term ended.
    with contextlib.suppress(LomaraError, TimeoutError):
        message = await socket.receive(HELLO_TIMEOUT_SECONDS)
        if message.type == WSMsgType.BINARY:
            await serve_link(term, socket, msgspec.msgpack.decode(message.data, type=LinkHello))
    if request.transport:
        request.transport.abort()
    return socket


async def serve_link(term: Term, socket: web.WebSocketResponse, hello: LinkHello) -> None:
    name = hello.info.name
    link = WorkerLink(socket, term.submit(partial(Controller.connect, hello=hello)))
    if replaced := term.links.get(name):
        replaced.close()
    term.links[name] = link
    receiver = asyncio.create_task(_receive_frames(term, socket, name, link.session))
    try:
        await asyncio.wait([receiver, link.sender], return_when=asyncio.FIRST_COMPLETED)
        if receiver.done():
            receiver.result()
    finally:
        receiver.cancel()
        link.close()
        if term.links.get(name) is link:
            del term.links[name]


async def _receive_frames(
    term: Term, socket: web.WebSocketResponse, name: str, session: str
) -> None:
    async for message in socket:
        if message.type != WSMsgType.BINARY:
            return
        await term.wait_for_worker_capacity(name)
        frame = _frame_decoder.decode(message.data)
        receive = partial(Controller.receive, worker_name=name, session=session, frame=frame)
        term.submit(receive, wake=bool(frame.reports))

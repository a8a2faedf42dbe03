"""The HTTP handler that accepts a worker's link and feeds its frames to the leader."""

import asyncio
from collections.abc import Callable
from functools import partial

import msgspec
from aiohttp import WSMsgType, web

from lomara.aggregator.tickets import TicketSigner
from lomara.config import NodeConfig
from lomara.coordinator.links.acceptance import (
    LinkRefusedError,
    accept_link,
    create_follower_response,
)
from lomara.coordinator.links.gateways import GatewayLink, GatewayRights
from lomara.coordinator.links.workers import WorkerLink
from lomara.coordinator.replication.driver import Driver
from lomara.coordinator.replication.term import Term
from lomara.leadership.controller import Controller
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import LinkHello, ReportFrame, WorkerInfo
from lomara.protocol.link_version import LinkVersionError
from lomara.security.identity import get_peer_expiry_time, get_peer_identity

MAX_FRAME_BYTES = 64 * 2**20
MAX_GATEWAY_FRAME_BYTES = 16 * 2**20

_frame_decoder = msgspec.msgpack.Decoder(ReportFrame)


class DuplicateWorkerError(LinkRefusedError):
    def __init__(self, worker: WorkerInfo) -> None:
        super().__init__(
            "conflict",
            f"another process is linked as {worker.name}, at {worker.control_address}, so this "
            "one waits until it leaves; to run both, give each its own name and identity",
        )


async def handle_link(
    driver: Driver, config: NodeConfig, request: web.Request
) -> web.StreamResponse:
    try:
        identity = get_peer_identity(request)
        if identity.role not in ("node", "gateway"):
            raise web.HTTPForbidden(text="only a node or a gateway may open a link")
        config.cluster.check_certificate(identity)
    except LomaraError as error:
        raise web.HTTPUnauthorized(text=error.message) from error
    if identity.role == "gateway" and not driver.is_leader:
        if driver.has_confirmed_leader and not driver.is_failover_in_progress:
            driver.standby.record_gateway_request(identity.scope, asyncio.get_running_loop().time())
        if driver.is_passive:
            return create_follower_response(driver)
    state = driver.controller.state
    if identity.role == "gateway" and not identity.is_revoked(state.revoked):
        if (cell := state.get_site_cell(identity.scope)) != config.cell:
            # The gateway asks for its cell's addresses while it has no link.
            response = web.Response(status=503, text=f"site {identity.scope} is in cell {cell}")
            response.force_close()  # On a shared port, the connection stays with this cell.
            return response
        driver.record_gateway_request(identity.scope)
    if identity.role == "node":
        driver.record_link_request(identity.name)
    if not driver.is_leader:
        return create_follower_response(driver)
    term = driver.get_term()
    rights = None
    if identity.role == "gateway":
        signer = TicketSigner(config.ticket_secret, config.alternate_ticket_secret)
        expiry_time = get_peer_expiry_time(request)
        rights = GatewayRights(driver.controller.state, identity, expiry_time, signer)
        try:
            rights.check_certificate()
        except LomaraError as error:
            raise web.HTTPForbidden(text=error.message) from error
    max_bytes = MAX_GATEWAY_FRAME_BYTES if rights else MAX_FRAME_BYTES

    async def serve_worker(socket: web.WebSocketResponse, hello: LinkHello) -> None:
        if hello.info.max_cluster_version < driver.controller.state.cluster_version:
            peer = f"{identity.role} {identity.name}"
            raise LinkVersionError(peer, "the cluster", is_peer_outdated=True)
        await serve_link(
            term, socket, hello, rights, lambda: config.cluster.check_certificate(identity)
        )

    return await accept_link(driver, request, identity, max_bytes, LinkHello, serve_worker)


async def serve_link(
    term: Term,
    socket: web.WebSocketResponse,
    hello: LinkHello,
    rights: GatewayRights | None = None,
    check_peer: Callable[[], None] = lambda: None,
) -> None:
    """check_peer runs for each frame, and ends the link by raising LomaraError."""
    if rights:
        hello = rights.filter_hello(hello)
    if (current := term.links.get(hello.info.name)) and current.session != hello.session:
        term.submit(partial(_refuse_duplicate, worker_name=hello.info.name), wake=False)
    name, session = hello.info.name, term.submit(partial(Controller.connect, hello=hello))
    arguments = socket, session, term.timing
    link = GatewayLink(*arguments, rights) if rights else WorkerLink(*arguments)
    if replaced := term.links.get(name):
        replaced.close()
    term.links[name] = link
    receiver = asyncio.create_task(_receive_frames(term, socket, name, session, rights, check_peer))
    try:
        await asyncio.wait([receiver, link.sender], return_when=asyncio.FIRST_COMPLETED)
        if receiver.done():
            receiver.result()
    finally:
        receiver.cancel()
        link.close()
        if term.links.get(name) is link:
            del term.links[name]
            if term.is_active:
                term.submit(partial(Controller.disconnect, info=hello.info))


def _refuse_duplicate(controller: Controller, worker_name: str) -> None:
    """The link of a process that has ended is closed or silent, so a restart is not refused."""
    if worker := controller.sessions.get_responsive_workers().get(worker_name):
        raise DuplicateWorkerError(worker.info)


async def _receive_frames(
    term: Term,
    socket: web.WebSocketResponse,
    name: str,
    session: str,
    rights: GatewayRights | None,
    check_peer: Callable[[], None],
) -> None:
    get_time = asyncio.get_running_loop().time
    async for message in socket:
        if message.type != WSMsgType.BINARY:
            return
        arrival_time = get_time()
        await term.wait_for_worker_capacity(name, len(message.data))
        check_peer()
        wait_seconds, size = get_time() - arrival_time, len(message.data)
        start_time = term.get_step_time()
        frame = _frame_decoder.decode(message.data)
        term.join_window.record_frame(frame, wait_seconds)
        deferred_bytes = min(max(0, frame.deferred_bytes), size)
        term.deferred_bytes += deferred_bytes
        if rights:
            frame = rights.filter_frame(frame)
        receive = partial(Controller.receive, worker_name=name, session=session, frame=frame)
        term.submit(receive, wake=bool(frame.reports))
        work_seconds = term.get_step_time() - start_time
        term.deferral_window.record_frame(size, deferred_bytes, wait_seconds, work_seconds)

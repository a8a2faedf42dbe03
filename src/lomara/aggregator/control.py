"""The control WebSockets of boxes: admission, heartbeats, and relaying to and from the leader."""

import asyncio
import contextlib
import math
import random
from collections import deque
from dataclasses import dataclass
from itertools import count

import msgspec
from aiohttp import WSCloseCode, WSMsgType, web

from lomara.aggregator.access import Peer
from lomara.aggregator.context import WorkerContext
from lomara.aggregator.tickets import create_ticket
from lomara.protocol.api import HTTP_STATUS_BY_CODE, ErrorResponse
from lomara.protocol.box import (
    PROTOCOL_VERSION,
    BoxMessage,
    Grant,
    Heartbeat,
    Hello,
    Resolve,
    Revoke,
    Welcome,
    WorkerMessage,
)
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.link import BoxJoined, BoxLeft, BoxSent, GrantLeases, WelcomeBox
from lomara.protocol.values import parse_lease_id
from lomara.runtime.http import create_json_response

MAX_MESSAGE_BYTES = 256 * 1024
# Boxes that are connected but not yet welcomed.
MAX_JOINING_COUNT = 2000
MAX_OUTPUT_BYTES = 1024 * 1024
# A token bucket per connection, in real time. The burst covers a Resolve for each uploaded lease.
MESSAGE_BURST_COUNT = 2048
MESSAGES_PER_SECOND = 1000

HEARTBEAT_CLUSTER_SECONDS = 4.0
MISSED_HEARTBEAT_COUNT = 3
# Real seconds. In an accelerated cluster, heartbeats are limited in rate instead.
MIN_HEARTBEAT_SECONDS = 0.5
MAX_HEARTBEATS_PER_SECOND = 2000
SILENCE_MARGIN_SECONDS = 0.5
# When this many boxes of an accelerated cluster are silent together, the likely cause is a busy
# simulator, which their reconnection would make busier. They get the timeout of real time.
MASS_SILENCE_COUNT = 8
MASS_SILENCE_FRACTION = 0.02
HELLO_TIMEOUT_SECONDS = 10.0
_CLOSE_TIMEOUT_SECONDS = 1.0
_MAX_CLOSE_REASON_BYTES = 123
# The outbox and each connection yield to the event loop after this many messages.
_MESSAGES_PER_TURN = 64

_encode = msgspec.json.Encoder().encode
_decoder: msgspec.json.Decoder[BoxMessage] = msgspec.json.Decoder(BoxMessage)
_HEARTBEAT = _encode(Heartbeat())


@dataclass(eq=False, slots=True)
class _Connection:
    id: int
    socket: web.WebSocketResponse[bool]
    transport: asyncio.Transport
    peer: Peer
    last_message_time: float  # On the responsive clock.
    timeout_seconds: float = HELLO_TIMEOUT_SECONDS
    token_count: float = MESSAGE_BURST_COUNT
    box: str = ""  # Empty until the Hello.
    site: str = ""


def _get_timeout_seconds(heartbeat_seconds: float) -> float:
    return MISSED_HEARTBEAT_COUNT * heartbeat_seconds + SILENCE_MARGIN_SECONDS


def create_error_response(error: LomaraError) -> web.Response:
    status = 503 if error.code in RETRYABLE_CODES else HTTP_STATUS_BY_CODE[error.code]
    return create_json_response(ErrorResponse(error.code, error.message), status)


class ControlService:
    def __init__(self, context: WorkerContext, bulk_address: str, max_box_count: int) -> None:
        self._context = context
        self._bulk_address = bulk_address
        self._max_box_count = max_box_count
        self._connection_ids = count(1)
        self._connections: dict[int, _Connection] = {}
        self._joining: set[_Connection] = set()
        self._by_box: dict[str, _Connection] = {}  # The last that the leader welcomed.
        self._outbox: deque[tuple[_Connection, bytes, WSMsgType]] = deque()
        self._has_output = asyncio.Event()

    @property
    def box_count(self) -> int:
        return len(self._by_box)

    async def handle_request(self, request: web.Request) -> web.StreamResponse:
        context = self._context
        try:
            peer = context.access.identify_peer(request)
            context.access.check_role(peer, "box", "fleet")
            self._check_admission()
        except LomaraError as error:
            return create_error_response(error)
        # With this writer_limit a send never waits; `run_outbox` bounds the buffer instead.
        socket: web.WebSocketResponse[bool] = web.WebSocketResponse(
            timeout=_CLOSE_TIMEOUT_SECONDS,
            autoping=False,
            compress=False,
            max_msg_size=MAX_MESSAGE_BYTES,
            writer_limit=2**62,
            decode_text=False,
        )
        with contextlib.suppress(ConnectionError):
            await socket.prepare(request)
        if request.transport is None or not socket.prepared:
            return web.Response(status=400)
        now = context.clock.get_time()
        connection = _Connection(next(self._connection_ids), socket, request.transport, peer, now)
        self._connections[connection.id] = connection
        self._joining.add(connection)
        try:
            await self._receive_messages(connection)
        except LomaraError as error:
            await self._close(connection, error)
        finally:
            self._remove(connection)
        return socket

    async def run_outbox(self) -> None:
        """One task sends for all connections, in order."""
        for sent_count in count(1):
            while not self._outbox:
                self._has_output.clear()
                await self._has_output.wait()
            connection, payload, message_type = self._outbox.popleft()
            if connection.id not in self._connections:
                continue
            try:
                if connection.transport.get_write_buffer_size() > MAX_OUTPUT_BYTES:
                    raise ConnectionError("the box does not read its messages")
                await connection.socket.send_frame(payload, message_type)
            except (ConnectionError, RuntimeError):  # RuntimeError: uvloop closed the transport.
                self._abort(connection)
            if sent_count % _MESSAGES_PER_TURN == 0:
                await asyncio.sleep(0)

    # Orders.

    def welcome_box(self, order: WelcomeBox) -> None:
        connection = self._connections.get(order.connection)
        if connection is None or connection not in self._joining:
            return
        context = self._context
        self._joining.remove(connection)
        self._by_box[connection.box] = connection
        heartbeat_seconds = self._get_heartbeat_seconds()
        connection.timeout_seconds = _get_timeout_seconds(heartbeat_seconds)
        connection.last_message_time = context.clock.get_time()
        directory = context.directory
        addresses = [
            worker.control_address
            for worker in directory.workers
            if worker.node not in directory.draining_nodes
        ]
        heartbeat_seconds *= context.time_scale
        self._send(
            connection,
            Welcome(
                order.revoked, context.time_scale, heartbeat_seconds, self._bulk_address, addresses
            ),
        )

    def grant_leases(self, order: GrantLeases) -> None:
        context, terms = self._context, order.terms
        addresses = {worker.name: worker.bulk_address for worker in context.directory.workers}
        cluster_time = context.link.get_cluster_time()
        for lease in order.leases:
            connection = self._connections.get(lease.connection)
            if connection is None or connection.box != parse_lease_id(lease.lease)[0]:
                continue
            ticket = create_ticket(terms, lease, connection.site)
            grant = Grant(
                lease=lease.lease,
                node=order.node,
                members=terms.members,
                base_versions=terms.base_versions,
                tenants=terms.tenants,
                dataset=terms.dataset,
                trainer=terms.trainer,
                configs=terms.configs,
                scalars=ticket.scalars,
                encoding=terms.encoding,
                slot_count=lease.slot_count,
                compute_units=lease.compute_units,
                uplink_mbps=lease.uplink_mbps,
                timeout_seconds=max(0.0, lease.deadline - cluster_time),
                train_seconds=ticket.train_seconds,
                work_fraction=lease.work_fraction,
                train=lease.train,
                evaluate=lease.evaluate,
                measure_affinity=lease.measure_affinity,
                model_digest=terms.model.digest,
                model_size=terms.model.size,
                bulk_address=addresses.get(lease.upload_worker, self._bulk_address),
                ticket=context.tickets.encode_ticket(ticket),
                buffer_tensors=terms.buffer_tensors,
            )
            self._send(connection, grant)

    def revoke_lease(self, lease_id: str) -> None:
        if connection := self._by_box.get(parse_lease_id(lease_id)[0]):
            self._send(connection, Revoke(lease_id))

    def disconnect_box(self, connection_id: int) -> None:
        if connection := self._connections.get(connection_id):
            self._start_close(connection, LomaraError("unavailable", "the leader asks to rejoin"))

    def reset_connections(self, is_new_session: bool) -> None:
        """Make the boxes rejoin whose Welcome may be lost, or all if the leader forgot them."""
        error = LomaraError("unavailable", "the worker's link to the leader was reset")
        for connection in list(self._connections.values() if is_new_session else self._joining):
            if connection.box:
                self._start_close(connection, error)

    def close_revoked_connections(self) -> None:
        for connection in list(self._connections.values()):
            try:
                if connection.box:
                    self._context.access.check_box(connection.peer, connection.box, connection.site)
            except LomaraError as error:
                self._start_close(connection, error)

    def check_connections(self, drain_fraction: float) -> None:
        """Drop silent boxes, and shed the others while this worker should have none."""
        for connection in self._find_silent_connections():
            self._abort(connection)
        try:
            self._check_serving()
        except LomaraError as error:
            connections = list(self._connections.values())
            if error.code != "no_quorum":  # Leaving gradually spares the other workers a burst.
                connections = random.sample(
                    connections, math.ceil(len(connections) * drain_fraction)
                )
            for connection in connections:
                self._start_close(connection, error)

    def abort_connections(self) -> None:
        for connection in list(self._connections.values()):
            self._abort(connection)

    def _find_silent_connections(self) -> list[_Connection]:
        now = self._context.clock.get_time()
        connections = self._connections.values()
        silent = [
            item for item in connections if now - item.last_message_time > item.timeout_seconds
        ]
        if len(silent) < max(MASS_SILENCE_COUNT, MASS_SILENCE_FRACTION * len(connections)):
            return silent
        timeout_seconds = _get_timeout_seconds(HEARTBEAT_CLUSTER_SECONDS)
        return [item for item in silent if now - item.last_message_time > timeout_seconds]

    def _check_serving(self) -> None:
        context = self._context
        context.link.check_quorum()
        if context.config.name in context.directory.draining_nodes:
            raise LomaraError("unavailable", f"node {context.config.name} is draining")

    def _check_admission(self) -> None:
        self._check_serving()
        if len(self._connections) >= self._max_box_count:
            raise LomaraError("overloaded", f"the worker has {self._max_box_count} boxes")
        if len(self._joining) >= MAX_JOINING_COUNT or self._context.link.is_congested:
            raise LomaraError("overloaded", "too many boxes are joining")

    def _get_heartbeat_seconds(self) -> float:
        """Return the interval in real seconds."""
        affordable_seconds = len(self._connections) / MAX_HEARTBEATS_PER_SECOND
        return max(
            HEARTBEAT_CLUSTER_SECONDS / self._context.time_scale,
            min(max(MIN_HEARTBEAT_SECONDS, affordable_seconds), HEARTBEAT_CLUSTER_SECONDS),
        )

    async def _receive_messages(self, connection: _Connection) -> None:
        for received_count in count(1):
            frame = await connection.socket.receive()
            if connection.id not in self._connections:
                return
            if frame.type in (WSMsgType.TEXT, WSMsgType.BINARY):
                self._record_message(connection)
                self._handle_message(connection, frame.data)
            elif frame.type in (WSMsgType.PING, WSMsgType.PONG):
                self._record_message(connection)
                if frame.type == WSMsgType.PING:
                    self._enqueue(connection, bytes(frame.data), WSMsgType.PONG)
            else:
                return
            if received_count % _MESSAGES_PER_TURN == 0:
                await asyncio.sleep(0)

    def _record_message(self, connection: _Connection) -> None:
        now = self._context.clock.get_time()
        refill = (now - connection.last_message_time) * MESSAGES_PER_SECOND
        connection.token_count = min(MESSAGE_BURST_COUNT, connection.token_count + refill) - 1
        if connection.token_count < 0:
            raise LomaraError("overloaded", f"more than {MESSAGES_PER_SECOND} messages a second")
        if connection.box:  # Nothing but a Hello postpones HELLO_TIMEOUT_SECONDS.
            connection.last_message_time = now

    def _handle_message(self, connection: _Connection, payload: bytes) -> None:
        try:
            message = _decoder.decode(payload)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise LomaraError("invalid", f"malformed message: {error}") from None
        if isinstance(message, Hello) == bool(connection.box):
            raise LomaraError("invalid", "expected a hello as the first message, and only then")
        if isinstance(message, Heartbeat):
            self._enqueue(connection, _HEARTBEAT, WSMsgType.TEXT)
        elif isinstance(message, Hello):
            self._join(connection, message)
        elif parse_lease_id(message.lease)[0] != connection.box:
            raise LomaraError("forbidden", f"lease {message.lease} belongs to another box")
        elif isinstance(message, Resolve):
            answer = self._context.resolver.resolve_lease(message.lease)
            answer.add_done_callback(lambda _: self._send(connection, answer.result()))
        else:
            self._context.link.send_report(BoxSent(message))

    def _join(self, connection: _Connection, hello: Hello) -> None:
        if hello.protocol_version != PROTOCOL_VERSION:
            raise LomaraError(
                "invalid",
                f"protocol_version={hello.protocol_version} is unsupported; "
                f"expected {PROTOCOL_VERSION}",
            )
        self._context.access.check_box(connection.peer, hello.box, hello.site)
        connection.box, connection.site = hello.box, hello.site
        self._context.link.send_report(BoxJoined(connection.id, hello))

    def _send(self, connection: _Connection, message: WorkerMessage) -> None:
        self._enqueue(connection, _encode(message), WSMsgType.TEXT)

    def _enqueue(self, connection: _Connection, payload: bytes, message_type: WSMsgType) -> None:
        self._outbox.append((connection, payload, message_type))
        self._has_output.set()

    def _remove(self, connection: _Connection) -> None:
        if self._connections.pop(connection.id, None) is None:
            return
        self._joining.discard(connection)
        if self._by_box.get(connection.box) is connection:
            del self._by_box[connection.box]
        if connection.box:
            context = self._context
            silent_seconds = context.clock.get_time() - connection.last_message_time
            report = BoxLeft(connection.box, connection.id, silent_seconds * context.time_scale)
            context.link.send_report(report)

    def _abort(self, connection: _Connection) -> None:
        self._remove(connection)
        connection.transport.abort()

    def _start_close(self, connection: _Connection, error: LomaraError) -> None:
        self._remove(connection)
        self._context.tasks.start(self._close(connection, error))

    async def _close(self, connection: _Connection, error: LomaraError) -> None:
        self._remove(connection)
        is_retryable = error.code in RETRYABLE_CODES
        code = WSCloseCode.TRY_AGAIN_LATER if is_retryable else WSCloseCode.POLICY_VIOLATION
        reason = f"{error.code}: {error.message}".encode("ascii", "replace")
        try:
            async with asyncio.timeout(_CLOSE_TIMEOUT_SECONDS):
                await connection.socket.close(code=code, message=reason[:_MAX_CLOSE_REASON_BYTES])
        except TimeoutError:
            connection.transport.abort()

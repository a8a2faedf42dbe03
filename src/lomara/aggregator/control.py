"""The control WebSockets of boxes: admission, heartbeats, and relaying to and from the leader."""

import math
import random
from itertools import count

import msgspec

from lomara.aggregator.access import Peer
from lomara.aggregator.context import IngestContext
from lomara.aggregator.grants import create_grant
from lomara.aggregator.heartbeats import (
    HEARTBEAT_CLUSTER_SECONDS,
    SCAN_INTERVAL_SECONDS,
    get_heartbeat_seconds,
    get_probe_seconds,
    get_timeout_seconds,
)
from lomara.aggregator.inline_downloads import InlineRecipient, InlineSender
from lomara.aggregator.input_interval import InputInterval
from lomara.aggregator.recent_answers import convert_to_control_message
from lomara.aggregator.sums import SumWriter
from lomara.aggregator.tickets import create_ticket
from lomara.aggregator.transfers import TransferService
from lomara.protocol.box import (
    INLINE_FEATURE,
    PROTOCOL_VERSION,
    BoxMessage,
    Evaluation,
    Heartbeat,
    Hello,
    NoAnswer,
    Receipt,
    Rejection,
    Release,
    Resolve,
    Revoke,
    SetSlices,
    SetWork,
    SiteGateways,
    Welcome,
    WorkerMessage,
)
from lomara.protocol.duplicates import DUPLICATE_NAME_MESSAGE, STANDBY_HEADER
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.gateways import group_gateways, split_gateway_address
from lomara.protocol.link import (
    BoxJoined,
    BoxLeft,
    BoxSent,
    Directory,
    DisconnectBox,
    GrantLeases,
    SendSlices,
    WelcomeBox,
)
from lomara.protocol.reconnection import FALLBACK_LIMIT_MESSAGE, LINK_RESET_MESSAGE
from lomara.protocol.values import FRACTIONAL_COUNT_MESSAGE, parse_lease_id
from lomara.protocol.versions import VERSION_HEADER, filter_version
from lomara.transport.channels import Channel, Multiplexer, is_channel_message
from lomara.transport.inline import (
    MAX_MESSAGE_BYTES,
    InlineUpload,
    decode_inline_message,
    is_inline_message,
)
from lomara.transport.polling import get_batch_poller
from lomara.transport.stream import SocketStream
from lomara.transport.upgrade import Request, accept_upgrade
from lomara.transport.websocket import POLICY_VIOLATION, TRY_AGAIN_LATER, WebSocket

# Boxes that are connected but not yet welcomed.
MAX_JOINING_COUNT = 2000
# A token bucket per connection, in real time. The burst covers a Resolve for each uploaded lease.
MESSAGE_BURST_COUNT = 2048
MESSAGES_PER_SECOND = 1000
# A node's worker admits the boxes of sites with a gateway at this rate, in cluster time. The burst
# covers one site's failure, and the rate keeps a failure of all gateways from overloading it.
FALLBACK_BURST_COUNT = 100
FALLBACKS_PER_SECOND = 10

HELLO_TIMEOUT_SECONDS = 10.0

_encode = msgspec.json.Encoder().encode
_decoder: msgspec.json.Decoder[BoxMessage] = msgspec.json.Decoder(BoxMessage)
_inline_decoder = msgspec.json.Decoder(InlineUpload)
_HEARTBEAT = _encode(Heartbeat())


class _Connection:
    """The listener of one box's WebSocket."""

    __slots__ = (
        "_service",
        "box",
        "id",
        "inline_recipient",
        "is_standby",
        "last_message_time",
        "multiplexer",
        "peer",
        "site",
        "socket",
        "timeout_seconds",
        "token_count",
        "version",
    )

    def __init__(
        self,
        service: "ControlService",
        connection_id: int,
        stream: SocketStream,
        request: Request,
        peer: Peer,
        now: float,
    ) -> None:
        self._service = service
        self.id = connection_id
        self.peer = peer
        self.is_standby = STANDBY_HEADER in request.headers
        self.version = filter_version(request.headers.get(VERSION_HEADER, ""))
        self.last_message_time = now  # On the responsive clock.
        self.timeout_seconds = HELLO_TIMEOUT_SECONDS
        self.token_count: float = MESSAGE_BURST_COUNT
        self.box = self.site = ""  # Empty until the Hello.
        self.socket = WebSocket(
            stream,
            request.following_bytes,
            self,
            is_client=False,
            max_message_bytes=MAX_MESSAGE_BYTES,
        )
        self.multiplexer = Multiplexer(self.socket)
        self.inline_recipient: InlineRecipient | None = None  # If the Hello has INLINE_FEATURE.

    def send(self, message: WorkerMessage) -> None:
        self.socket.send_text(_encode(message))

    def close(self, error: LomaraError) -> None:
        code = TRY_AGAIN_LATER if error.code in RETRYABLE_CODES else POLICY_VIOLATION
        self.socket.close(code, f"{error.code}: {error.message}")

    def on_message(self, payload: bytes) -> None:
        self._service.receive_message(self, payload)

    def accept_channel(self, channel: Channel) -> None:
        self._service.transfers.accept_channel(channel, self.peer)

    def on_ping(self) -> None:
        self._service.receive_message(self, None)

    def on_close(self, reason: str) -> None:
        self.multiplexer.close()
        self._service.remove_connection(self)


class ControlService:
    def __init__(
        self,
        context: IngestContext,
        bulk_address: str,
        max_box_count: int,
        transfers: TransferService,
        sums: SumWriter,
    ) -> None:
        self.transfers = transfers
        self._sums = sums
        self._inline_sender = InlineSender(context, sums)
        self._input_interval = InputInterval(context.cluster_clock)
        self._context = context
        self._bulk_address = bulk_address
        self._max_box_count = max_box_count
        self._connection_ids = count(1)
        self._connections: dict[int, _Connection] = {}
        self._joining: set[_Connection] = set()
        self._by_box: dict[str, _Connection] = {}  # The last that the leader welcomed.
        self._expiring: list[_Connection] = []  # Those that can time out before the next scan.
        self._next_scan_time = 0.0
        self._bulk_addresses: dict[str, str] = {}  # By worker name.
        self._control_addresses: list[str] = []
        self._gateways: dict[str, SiteGateways] = {}  # By site.
        self._fallback_refill_time = -math.inf  # When the whole burst is available again.

    @property
    def box_count(self) -> int:
        return len(self._by_box)

    def accept_box(self, stream: SocketStream, request: Request, peer: Peer) -> None:
        """Take over `stream`, or raise LomaraError."""
        context = self._context
        context.access.check_role(peer, "box", "fleet")
        self._check_admission()
        accept_upgrade(stream, request)
        now = context.clock.get_time()
        connection = _Connection(self, next(self._connection_ids), stream, request, peer, now)
        self._connections[connection.id] = connection
        self._joining.add(connection)

    # Orders.

    def update_addresses(self, directory: Directory) -> None:
        self._bulk_addresses = {
            worker.name: worker.bulk_address for worker in (*directory.workers, *directory.gateways)
        }
        self._control_addresses = [
            worker.control_address
            for worker in directory.workers
            if worker.node not in directory.draining_nodes
        ]
        addresses = (worker.control_address for worker in directory.gateways)
        previous, self._gateways = (
            self._gateways,
            group_gateways(addresses, directory.gateway_sites),
        )
        changed = {
            site: item for site, item in self._gateways.items() if item != previous.get(site)
        }
        if changed:
            for connection in list(self._by_box.values()):
                if connection.site in changed:
                    connection.send(Heartbeat(changed[connection.site]))

    def welcome_box(self, order: WelcomeBox) -> None:
        connection = self._connections.get(order.connection)
        if connection is None or connection not in self._joining:
            return
        context = self._context
        self._joining.remove(connection)
        self._by_box[connection.box] = connection
        heartbeat_seconds = get_heartbeat_seconds(len(self._connections), context.cluster_clock)
        connection.timeout_seconds = get_timeout_seconds(heartbeat_seconds)
        probe_seconds = get_probe_seconds(len(self._connections), heartbeat_seconds)
        connection.last_message_time = context.clock.get_time()
        addresses, cluster_time = self._control_addresses, context.link.get_cluster_time()
        connection.send(
            Welcome(
                order.revoked,
                context.cluster_clock.time_scale,
                context.cluster_clock.to_cluster_seconds(heartbeat_seconds),
                self._bulk_address,
                addresses,
                self._gateways.get(connection.site),
                is_multiplexed=True,
                accepts_member_sample_counts=True,
                accepts_releases=True,
                accepts_inline_uploads=True,
                timeouts={key: time - cluster_time for key, time in order.deadlines.items()},
                probe_seconds=context.cluster_clock.to_cluster_seconds(probe_seconds),
            )
        )

    def grant_leases(self, order: GrantLeases) -> None:
        context, addresses, sender = self._context, self._bulk_addresses, self._inline_sender
        cluster_time = context.link.get_cluster_time()
        get_batch_poller("control").max_interval_seconds = self._input_interval.record_grant(
            order.terms.train_seconds, cluster_time
        )
        for lease in order.leases:
            connection = self._connections.get(lease.connection)
            if connection is None or connection.box != parse_lease_id(lease.lease)[0]:
                continue
            if not lease.train:
                context.link.record_evaluation_grant(lease.lease, order.terms.tenants[0])
            address = addresses.get(lease.upload_worker, self._bulk_address)
            ticket = create_ticket(order.terms, lease, connection.site)
            grant = create_grant(context, order, lease, ticket, address, cluster_time)
            socket, blobs = connection.socket, None
            if connection.inline_recipient is not None:
                is_local = address == self._bulk_address
                blobs = sender.plan_download(connection.inline_recipient, ticket, is_local)
            if blobs is None:
                connection.send(grant)
                continue
            ticket.text, grant.inline_blobs = grant.ticket, tuple([x.digest for x in blobs])
            socket.buffer_text(_encode(grant))
            sender.send_download(socket, ticket, blobs)
            socket.flush()

    def send_slices(self, order: SendSlices) -> None:
        for connection_id, slices in order.slices.items():
            if connection := self._connections.get(connection_id):
                connection.send(SetSlices(slices))

    def send_work(self, message: SetWork) -> None:
        if connection := self._by_box.get(parse_lease_id(message.lease)[0]):
            connection.send(message)

    def send_answer(self, answer: Receipt | Rejection | NoAnswer) -> None:
        if connection := self._by_box.get(parse_lease_id(answer.lease)[0]):
            connection.send(convert_to_control_message(answer))

    def revoke_lease(self, lease_id: str) -> None:
        if connection := self._by_box.get(parse_lease_id(lease_id)[0]):
            connection.send(Revoke(lease_id))

    def disconnect_box(self, order: DisconnectBox) -> None:
        if connection := self._connections.get(order.connection):
            message = DUPLICATE_NAME_MESSAGE if order.is_duplicate else "the leader asks to rejoin"
            connection.close(LomaraError("unavailable", message))

    def reset_connections(self, is_new_session: bool) -> None:
        """Make the boxes rejoin whose Welcome may be lost, or all if the leader forgot them."""
        error = LomaraError("unavailable", LINK_RESET_MESSAGE)
        for connection in list(self._connections.values() if is_new_session else self._joining):
            if connection.box:
                connection.close(error)

    def close_revoked_connections(self) -> None:
        for connection in list(self._connections.values()):
            try:
                if connection.box:
                    self._context.access.check_box(connection.peer, connection.box, connection.site)
            except LomaraError as error:
                connection.close(error)

    def check_connections(self, drain_fraction: float) -> None:
        """Drop silent boxes, and shed the others while this worker should have none."""
        for connection in self._find_silent_connections():
            connection.socket.abort()
        try:
            self.check_serving()
        except LomaraError as error:
            connections = list(self._connections.values())
            if error.code != "no_quorum":  # Leaving gradually spares the other workers a burst.
                connections = random.sample(
                    connections, math.ceil(len(connections) * drain_fraction)
                )
            for connection in connections:
                connection.close(error)

    def abort_connections(self) -> None:
        for connection in list(self._connections.values()):
            connection.socket.abort()

    def _find_silent_connections(self) -> list[_Connection]:
        now = self._context.clock.get_time()
        connections = self._connections
        if now >= self._next_scan_time:
            self._next_scan_time = end_time = now + SCAN_INTERVAL_SECONDS
            self._expiring = [
                item
                for item in connections.values()
                if item.last_message_time + item.timeout_seconds < end_time
            ]
        silent = [
            item
            for item in self._expiring
            if now - item.last_message_time > item.timeout_seconds and item.id in connections
        ]
        if not self._context.cluster_clock.needs_real_timeout(len(silent), len(connections)):
            return silent
        timeout_seconds = get_timeout_seconds(HEARTBEAT_CLUSTER_SECONDS)
        return [item for item in silent if now - item.last_message_time > timeout_seconds]

    def check_serving(self) -> None:
        context = self._context
        context.link.check_quorum()
        if context.node in context.directory.draining_nodes:
            raise LomaraError("unavailable", f"node {context.node} is draining")
        context.check_running()

    def _check_admission(self) -> None:
        self.check_serving()
        if len(self._connections) >= self._max_box_count:
            raise LomaraError("overloaded", f"the worker has {self._max_box_count} boxes")
        if len(self._joining) >= MAX_JOINING_COUNT or self._context.link.is_congested:
            raise LomaraError(
                "overloaded", f"{len(self._joining)} boxes are waiting for the leader to admit them"
            )

    def receive_message(self, connection: _Connection, payload: bytes | None) -> None:
        """`payload` is None for a ping, which only counts as a sign of life."""
        try:
            self._record_message(connection)
            if payload == _HEARTBEAT and connection.box:
                connection.socket.buffer_text(_HEARTBEAT)  # The read ends with a flush.
            elif payload and connection.box and is_channel_message(payload):
                connection.multiplexer.receive_message(payload, connection.accept_channel)
            elif payload and connection.box and is_inline_message(payload):
                self._receive_inline_upload(connection, payload)
            elif payload is not None:
                self._handle_message(connection, payload)
        except LomaraError as error:
            connection.close(error)

    def _receive_inline_upload(self, connection: _Connection, payload: bytes) -> None:
        """After a refusal the box sends an `upload` request, whose reply names the cause."""
        request, body = decode_inline_message(payload, _inline_decoder)
        if request.size != len(body):
            message = f"an inline upload declares size={request.size}, and has {len(body)} bytes"
            raise LomaraError("invalid", message)
        if parse_lease_id(request.lease)[0] != connection.box:
            raise LomaraError("forbidden", f"lease {request.lease} belongs to another box")
        try:
            self.transfers.accept_inline_upload(connection.peer, request, body)
        except LomaraError:
            connection.send(NoAnswer(request.lease, is_discarded=True))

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
            connection.send(Heartbeat())
        elif isinstance(message, Hello):
            self._join(connection, message)
        elif parse_lease_id(message.lease)[0] != connection.box:
            raise LomaraError("forbidden", f"lease {message.lease} belongs to another box")
        elif isinstance(message, Resolve):
            answer = self._context.resolver.resolve_lease(message.lease)
            answer.add_done_callback(
                lambda _: connection.send(convert_to_control_message(answer.result()))
            )
        else:
            if isinstance(message, Release) and message.outcome != "uploaded":
                self._sums.cancel_expected_update(message.lease)
            elif isinstance(message, Evaluation):
                directory = self._context.directory
                if message.has_fractional_count and not directory.accepts_fractional_counts:
                    raise LomaraError("invalid", FRACTIONAL_COUNT_MESSAGE)
                self._context.link.check_queue_space(connection.box)
            self._context.send_report(BoxSent(message))

    def _join(self, connection: _Connection, hello: Hello) -> None:
        if hello.protocol_version != PROTOCOL_VERSION:
            raise LomaraError(
                "invalid",
                f"protocol_version={hello.protocol_version} is unsupported; "
                f"expected {PROTOCOL_VERSION}",
            )
        self._context.access.check_box(connection.peer, hello.box, hello.site)
        self._context.link.check_queue_space(hello.box)
        if hello.site in self._gateways and not split_gateway_address(self._bulk_address)[0]:
            self._admit_fallback()
        connection.box, connection.site = hello.box, hello.site
        if INLINE_FEATURE in hello.capacity.features:
            connection.inline_recipient = InlineRecipient(connection.socket, hello.capacity)
        identity = connection.peer.identity
        serial = identity.serial if identity and identity.role == "box" else ""
        self._context.link.send_report(
            BoxJoined(connection.id, hello, serial, connection.is_standby, connection.version)
        )

    def _admit_fallback(self) -> None:
        now = self._context.clock.get_time()
        interval = self._context.cluster_clock.to_real_seconds(1 / FALLBACKS_PER_SECOND)
        refill_time = max(now, self._fallback_refill_time)
        if refill_time - now >= FALLBACK_BURST_COUNT * interval:
            raise LomaraError("overloaded", FALLBACK_LIMIT_MESSAGE)
        self._fallback_refill_time = refill_time + interval

    def remove_connection(self, connection: _Connection) -> None:
        del self._connections[connection.id]
        self._joining.discard(connection)
        if self._by_box.get(connection.box) is connection:
            del self._by_box[connection.box]
        if connection.box:
            context = self._context
            silent_seconds = context.clock.get_time() - connection.last_message_time
            cluster_seconds = context.cluster_clock.to_cluster_seconds(silent_seconds)
            report = BoxLeft(connection.box, connection.id, cluster_seconds)
            context.link.send_report(report)

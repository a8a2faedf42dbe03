"""The requests of the bulk port: authorization, downloads and blob transfers between nodes."""

import time
from contextlib import AsyncExitStack
from functools import partial

from lomara.aggregator.access import Peer
from lomara.aggregator.context import SUM_MEMORY_SHARE, WorkerContext
from lomara.aggregator.forecast import ArrivalForecast
from lomara.aggregator.tickets import Ticket
from lomara.aggregator.uploads import UploadReceiver, is_ticket_expired
from lomara.protocol.errors import LomaraError
from lomara.protocol.values import Blob, parse_lease_id
from lomara.storage.buffers import ByteLimiter
from lomara.storage.peers import receive_blob
from lomara.transport.connection import Connection
from lomara.transport.messages import (
    AnyRequest,
    Body,
    Continue,
    Download,
    GetBlob,
    PutBlob,
    Stored,
    Upload,
)
from lomara.transport.node_client import PEER_TIMEOUT_SECONDS
from lomara.transport.server import RequestHandler, send_pending_frames

# The optimizer state of the largest model with the narrowest dtype is under this.
MAX_BLOB_BYTES = 32 * 2**30
# A lease may start this many transfers a second on one worker.
MAX_REQUESTS_PER_SECOND = 50


class TransferService:
    def __init__(
        self, context: WorkerContext, uploads: UploadReceiver, forecast: ArrivalForecast
    ) -> None:
        self._context = context
        self._uploads = uploads
        self._forecast = forecast
        self._copy_limiter = ByteLimiter(context.get_memory_share(SUM_MEMORY_SHARE))
        self._box_requests: dict[Connection, tuple[Peer, Ticket]] = {}
        self._request_counts: dict[str, int] = {}  # By lease ID, in request_second.
        self._request_second = 0

    def create_handler(self, connection: Connection) -> RequestHandler:
        peer = self._context.access.identify_peer(connection.transport)
        return partial(self._handle_request, connection, peer)

    def abort_revoked_transfers(self) -> None:
        for connection, (peer, ticket) in list(self._box_requests.items()):
            try:
                self._check_access(peer, ticket)
            except LomaraError:
                connection.abort()

    async def _handle_request(
        self, connection: Connection, peer: Peer, request: AnyRequest
    ) -> None:
        context = self._context
        if isinstance(request, PutBlob | GetBlob):
            context.access.check_role(peer, "node")
            if request.size > MAX_BLOB_BYTES:
                raise LomaraError("too_large", f"{request.size=} exceeds {MAX_BLOB_BYTES}")
            if isinstance(request, PutBlob):
                await self._receive_copy(connection, request)
            else:
                await self._send_blob(connection, request)
            return
        ticket = context.tickets.decode_ticket(request.ticket)
        self._check_access(peer, ticket)
        self._check_request_rate(ticket)
        context.link.check_quorum()
        self._box_requests[connection] = (peer, ticket)
        try:
            if isinstance(request, Download):
                await self._send_model(connection, ticket, request.offset)
            elif isinstance(request, Upload):
                await self._uploads.handle_upload(connection, ticket, request)
            else:
                await self._uploads.handle_query(connection, ticket)
        finally:
            del self._box_requests[connection]

    def _check_access(self, peer: Peer, ticket: Ticket) -> None:
        self._context.access.check_box(peer, parse_lease_id(ticket.lease)[0], ticket.site)

    def _check_request_rate(self, ticket: Ticket) -> None:
        second = int(time.monotonic())
        if second != self._request_second:
            self._request_second, self._request_counts = second, {}
        count = self._request_counts[ticket.lease] = self._request_counts.get(ticket.lease, 0) + 1
        if count > MAX_REQUESTS_PER_SECOND:
            raise LomaraError(
                "overloaded", f"lease {ticket.lease} exceeds {MAX_REQUESTS_PER_SECOND} requests/s"
            )

    async def _send_model(self, connection: Connection, ticket: Ticket, offset: int) -> None:
        if is_ticket_expired(self._context, ticket):
            raise LomaraError("lease_ended", f"lease {ticket.lease} is past its deadline")
        if offset > ticket.model.size:
            raise LomaraError("invalid", f"{offset=} exceeds the model's {ticket.model.size} bytes")
        self._forecast.record_download(ticket, time.monotonic(), is_finished=False)
        try:
            with send_pending_frames(connection):
                model = await self._context.blobs.load(ticket.model, ticket.job, is_shared=True)
            connection.send_header(Body(len(model) - offset))
            await connection.send_body(model[offset:])
        finally:
            self._forecast.record_download(ticket, time.monotonic(), is_finished=True)

    async def _send_blob(self, connection: Connection, request: GetBlob) -> None:
        blobs = self._context.blobs
        blob = Blob(request.id, request.digest, request.size, request.fetch_nodes)
        with send_pending_frames(connection):
            if request.fetch_nodes:
                data = await blobs.load(blob, blob.id, is_shared=True)
            else:
                data = await blobs.load_local(blob)
        connection.send_header(Body(len(data)))
        await connection.send_body(data)

    async def _receive_copy(self, connection: Connection, request: PutBlob) -> None:
        blob = Blob(request.id, request.digest, request.size, [])
        async with AsyncExitStack() as stack:
            with send_pending_frames(connection):
                await stack.enter_async_context(self._copy_limiter.reserve(blob.size))
            data = self._context.buffers.allocate(blob.size)
            connection.send_header(Continue(0))
            # A paused sender must not hold the memory that other copies wait for.
            with connection.override_timeout(PEER_TIMEOUT_SECONDS):
                await receive_blob(connection, blob, data)
            with send_pending_frames(connection):
                await self._context.blobs.write_copy(blob, data)
        connection.send_header(Stored())

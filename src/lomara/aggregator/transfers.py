"""The requests of the bulk port: authorization, rate limits and downloads."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import pairwise

from lomara.aggregator.access import Peer
from lomara.aggregator.context import IngestContext
from lomara.aggregator.sums import SumWriter
from lomara.aggregator.tickets import Ticket
from lomara.aggregator.uploads import UploadReceiver, is_ticket_expired
from lomara.protocol.errors import LomaraError
from lomara.protocol.values import Blob, parse_lease_id
from lomara.transport.channels import Channel
from lomara.transport.connection import Connection
from lomara.transport.inline import InlineUpload
from lomara.transport.messages import (
    MAX_SUM_HEADER_BYTES,
    AnyRequest,
    Body,
    Download,
    GetOffset,
    LeaseRequest,
    Offset,
    PollSum,
    Query,
    ServerRequest,
    Upload,
)
from lomara.transport.quantum import MAX_QUANTUM_BYTES
from lomara.transport.server import RequestHandler, send_pending_frames, serve_channel

# A lease may start this many transfers a second on one worker.
MAX_REQUESTS_PER_SECOND = 50
# Real seconds between the Pending frames of a queued transfer. Frequent ones would add to the load.
_QUEUE_PENDING_SECONDS = 3.0
# A download counts toward the load in parts of this size.
_DOWNLOAD_PART_BYTES = MAX_QUANTUM_BYTES


class TransferService:
    def __init__(
        self,
        context: IngestContext,
        uploads: UploadReceiver,
        sums: SumWriter,
        handle_server_request: Callable[[Connection, Peer, ServerRequest], Awaitable[None]],
    ) -> None:
        self._context = context
        self._uploads = uploads
        self._sums = sums
        self._handle_server_request = handle_server_request
        self._box_requests: dict[Connection, tuple[Peer, Ticket, LeaseRequest]] = {}
        self._request_counts: dict[str, int] = {}  # By lease ID, in request_second.
        self._request_second = 0
        self.is_closed = False  # No upload may resume, since the last checkpoint is being saved.

    def create_handler(self, connection: Connection) -> RequestHandler:
        peer = self._context.access.identify_peer(connection.stream)
        if peer.is_gateway:
            connection.max_header_bytes = MAX_SUM_HEADER_BYTES
        return partial(self._handle_request, connection, peer)

    def accept_channel(self, channel: Channel, peer: Peer) -> None:
        self._context.tasks.start(
            serve_channel(channel, lambda item: partial(self._handle_request, item, peer))
        )

    def accept_inline_upload(self, peer: Peer, request: InlineUpload, body: memoryview) -> None:
        """Raise LomaraError if the update is not taken."""
        ticket = self._authorize_request(peer, request)
        if ticket.lease != request.lease:
            raise LomaraError("invalid", f"the ticket is not that of lease {request.lease}")
        self._check_serving(ticket, request)
        self._uploads.accept_inline_upload(ticket, request, body)

    def abort_revoked_transfers(self) -> None:
        for connection, (peer, ticket, request) in list(self._box_requests.items()):
            try:
                self._check_access(peer, ticket, request)
            except LomaraError:
                connection.abort()

    async def _handle_request(
        self, connection: Connection, peer: Peer, request: AnyRequest
    ) -> None:
        context = self._context
        if not isinstance(request, LeaseRequest):
            await self._handle_server_request(connection, peer, request)
            return
        connection.stream.batch_input()
        connection.wait_for_quantum = context.load.wait_for_quantum
        ticket = self._authorize_request(peer, request)
        if isinstance(request, Download) and not peer.is_gateway:
            self._sums.expect_update(ticket)  # Also while the download waits for admission.
        if context.load.is_congested and isinstance(request, Download | Upload):
            with send_pending_frames(connection, _QUEUE_PENDING_SECONDS):
                await context.load.wait_for_admission(
                    "upload" if isinstance(request, Upload) else "download"
                )
            self._check_access(peer, ticket, request)  # abort_revoked_transfers did not see it.
        self._check_serving(ticket, request)
        self._box_requests[connection] = (peer, ticket, request)
        try:
            if isinstance(request, Download):
                await self._send_download(connection, ticket, request)
            elif isinstance(request, Upload):
                await self._uploads.handle_upload(connection, ticket, request)
            elif isinstance(request, GetOffset):
                self._send_offset(connection, ticket)
            elif isinstance(request, PollSum):
                with send_pending_frames(connection, _QUEUE_PENDING_SECONDS):
                    proposal = await self._sums.poll_sum(ticket, request.sums)
                connection.send_header(proposal)
            else:
                await self._uploads.handle_query(connection, ticket)
        finally:
            del self._box_requests[connection]

    def _authorize_request(self, peer: Peer, request: LeaseRequest) -> Ticket:
        ticket = self._context.decode_ticket(request.ticket)
        self._check_access(peer, ticket, request)
        self._check_request_rate(ticket)
        return ticket

    def _check_serving(self, ticket: Ticket, request: LeaseRequest) -> None:
        context = self._context
        if isinstance(request, PollSum):
            return  # It needs no leader, and a refusal would make its box count as absent.
        # Only this worker can resume an upload, and it may have a leader again before the deadline.
        if not (isinstance(request, Upload) and self._uploads.is_incomplete(ticket.lease)):
            context.link.check_quorum()
        if context.is_stopping and not self._is_served_while_stopping(ticket, request):
            context.check_running()

    def _is_served_while_stopping(self, ticket: Ticket, request: LeaseRequest) -> bool:
        if isinstance(request, Upload):
            return not self.is_closed and self._uploads.get_offset(ticket.lease) is not None
        return isinstance(request, Query)

    def _send_offset(self, connection: Connection, ticket: Ticket) -> None:
        """A box must not return to a worker from which the leader moves leases away."""
        context = self._context
        if context.node in context.directory.excluded_nodes or not self._uploads.is_spool_healthy:
            raise LomaraError("unavailable", f"node {context.node} is slow or failing")
        connection.send_header(Offset(self._uploads.get_offset(ticket.lease) or 0))

    def _check_access(self, peer: Peer, ticket: Ticket, request: LeaseRequest) -> None:
        if peer.is_gateway and isinstance(request, Download):
            self._context.access.check_gateway(peer, ticket.site)
        else:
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

    async def _send_download(
        self, connection: Connection, ticket: Ticket, request: Download
    ) -> None:
        context, offset = self._context, request.offset
        if is_ticket_expired(context, ticket):
            raise LomaraError("lease_ended", f"lease {ticket.lease} is past its deadline")
        blobs = [ticket.get_blob(digest) for digest in request.blobs] or [ticket.model]
        if offset > (size := sum(blob.size for blob in blobs)):
            raise LomaraError("invalid", f"{offset=} exceeds the download's {size} bytes")
        if len(blobs) == 1 and (content := context.memory_cache.get(blobs[0].id)) is not None:
            contents = [content]
        else:
            with send_pending_frames(connection):
                contents = await asyncio.gather(*(self._load_blob(ticket, x) for x in blobs))
        context.load.record_transfer(is_upload=False)
        pace = self._count_download_part
        await connection.send_header_and_body(Body(size - offset), contents[0][offset:], pace)
        for previous, content in pairwise(contents):
            offset = max(0, offset - len(previous))
            await connection.send_body(content[offset:], pace)

    async def _load_blob(self, ticket: Ticket, blob: Blob) -> memoryview:
        try:
            if (content := self._context.memory_cache.get(blob.id)) is not None:
                return content
            return await self._context.load_blob(ticket, blob)
        except LomaraError as error:
            if any(patch.blob.id == blob.id for patch in ticket.patches or ()):
                # The client can download the whole model, so it must not retry.
                raise LomaraError("not_found", f"cannot read a patch: {error.message}") from error
            raise

    async def _count_download_part(self, remaining_bytes: int) -> int:
        size = min(remaining_bytes, _DOWNLOAD_PART_BYTES)
        self._context.load.record_bytes(size, is_upload=False)
        return size

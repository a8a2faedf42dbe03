"""Sending a small base model, or its patches, with the grant. See journal/inline-leases.md."""

import asyncio
import contextlib
from functools import partial
from typing import NamedTuple

from lomara.aggregator.context import IngestContext
from lomara.aggregator.sums import SumWriter
from lomara.aggregator.tickets import Ticket
from lomara.protocol.box import Capacity
from lomara.protocol.errors import LomaraError
from lomara.protocol.values import BYTES_PER_MEGABIT, Blob
from lomara.transport.inline import MAX_MESSAGE_BYTES, InlineDownload, encode_inline_header
from lomara.transport.websocket import WebSocket

# Real seconds for which boxes wait for blobs that are not in memory. They then request them.
LOAD_TIMEOUT_SECONDS = 2.0
# A box notices that its worker is alive only at the end of a message. A slow downlink therefore
# gets no more than it carries in these cluster seconds, or than a message of a channel.
_MAX_TRANSFER_SECONDS = 1.0
_MIN_BODY_LIMIT_BYTES = MAX_MESSAGE_BYTES // 2
_MAX_BODY_BYTES = MAX_MESSAGE_BYTES - 1024  # The rest is for the header.
_MAX_HELD_VERSION_COUNT = 32  # For each connection.

_BlobIds = tuple[str, ...]


class _HeldVersion(NamedTuple):
    number: int
    digest: str


class InlineRecipient:
    """A connection that takes inline downloads, and the versions that its box should have cached.

    A wrong assumption only wastes bytes: the box then requests what it needs.
    """

    __slots__ = ("_held_versions", "_max_body_bytes", "socket")

    def __init__(self, socket: WebSocket, capacity: Capacity) -> None:
        self.socket = socket
        size = capacity.downlink_mbps * BYTES_PER_MEGABIT * _MAX_TRANSFER_SECONDS
        self._max_body_bytes = min(max(size, _MIN_BODY_LIMIT_BYTES), _MAX_BODY_BYTES)
        self._held_versions: dict[str, _HeldVersion] = {}  # By job, least recently granted first.

    def select_blobs(self, ticket: Ticket) -> list[Blob] | None:
        """Return what the box needs for its base model, or None if that is unknown or too large."""
        blobs = [ticket.model] if ticket.patches is None else self._select_patches(ticket)
        if blobs is None or sum([blob.size for blob in blobs]) > self._max_body_bytes:
            return None
        return blobs

    def _select_patches(self, ticket: Ticket) -> list[Blob] | None:
        chain, held = ticket.patches or (), self._held_versions.pop(ticket.job, None)
        self._record_version(ticket, held)
        if held is None:  # An earlier connection may have brought a version of the chain.
            return None if chain else [ticket.model]
        digests = [*(patch.base_digest for patch in chain), ticket.model.digest]
        # A round can leave the model unchanged, so a digest can occur twice.
        indexes = [index for index, digest in enumerate(digests) if digest == held.digest]
        return [patch.blob for patch in chain[indexes[-1] :]] if indexes else [ticket.model]

    def _record_version(self, ticket: Ticket, held: _HeldVersion | None) -> None:
        """An evaluation of an earlier version keeps the later one, as in the agent's cache."""
        if held is None or ticket.train or held.number <= ticket.base_version:
            held = _HeldVersion(ticket.base_version, ticket.model.digest)
        self._held_versions[ticket.job] = held
        if len(self._held_versions) > _MAX_HELD_VERSION_COUNT:
            del self._held_versions[next(iter(self._held_versions))]


class InlineSender:
    """It sends nothing that would have to queue: the box's request then waits for admission."""

    def __init__(self, context: IngestContext, sums: SumWriter) -> None:
        self._context = context
        self._sums = sums
        # The sockets and tickets that wait for each list of blobs to be loaded.
        self._waiters: dict[_BlobIds, list[tuple[WebSocket, Ticket]]] = {}

    def plan_download(
        self, recipient: InlineRecipient, ticket: Ticket, is_local: bool
    ) -> list[Blob] | None:
        """Return the blobs for send_download, or None if the box must request them.

        Call it for every grant. is_local says that this worker serves the lease's transfers.
        """
        blobs = recipient.select_blobs(ticket)
        return blobs if is_local and self._can_send(recipient.socket) else None

    def send_download(self, socket: WebSocket, ticket: Ticket, blobs: list[Blob]) -> None:
        """Call after buffering the grant in `socket`, so that one write can have both."""
        context = self._context
        context.retain_blobs(ticket)
        self._sums.expect_update(ticket)
        if not blobs:
            context.load.record_transfer(is_upload=False)
            return
        cached = [context.memory_cache.get(blob.id) for blob in blobs]
        contents = [content for content in cached if content is not None]
        if len(contents) == len(blobs):
            self._send_body(socket, ticket, contents)
            return
        key = tuple(blob.id for blob in blobs)
        if key not in self._waiters:
            self._waiters[key] = []
            context.tasks.start(self._serve_waiters(key, ticket, blobs))
        self._waiters[key].append((socket, ticket))

    def _can_send(self, socket: WebSocket) -> bool:
        """Output that the kernel has not taken is in this process's memory."""
        context = self._context
        return not (context.is_stopping or context.load.is_congested or socket.is_output_queued)

    async def _serve_waiters(self, key: _BlobIds, ticket: Ticket, blobs: list[Blob]) -> None:
        contents: list[memoryview] = []
        try:
            # The request of each box then gets the error, if that persists.
            with contextlib.suppress(LomaraError, OSError):
                async with asyncio.timeout(LOAD_TIMEOUT_SECONDS):
                    contents = await asyncio.gather(*map(partial(self._load_blob, ticket), blobs))
        finally:
            for socket, waiting_ticket in self._waiters.pop(key):
                self._send_body(socket, waiting_ticket, contents if self._can_send(socket) else [])

    async def _load_blob(self, ticket: Ticket, blob: Blob) -> memoryview:
        content = self._context.memory_cache.get(blob.id)
        return await self._context.load_blob(ticket, blob) if content is None else content

    def _send_body(self, socket: WebSocket, ticket: Ticket, contents: list[memoryview]) -> None:
        if contents:
            context = self._context
            context.statistics.inline_download_count += 1
            context.load.record_transfer(is_upload=False)
            context.load.record_bytes(sum(map(len, contents)), is_upload=False)
        header = encode_inline_header(InlineDownload(ticket.lease))
        socket.send_binary([b"".join((header, *contents))])

"""Sending a small base model, or its patches, with the grant. See journal/inline-leases.md."""

import asyncio
from collections import deque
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
_ADMISSION_BATCH_SIZE = 64  # Downloads of the same blobs that are admitted together.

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
    def __init__(self, context: IngestContext, sums: SumWriter) -> None:
        self._context = context
        self._sums = sums
        # The downloads that wait for their blobs or for admission, in order of arrival.
        self._queues: dict[_BlobIds, deque[tuple[WebSocket, Ticket]]] = {}

    def plan_download(
        self, recipient: InlineRecipient, ticket: Ticket, is_local: bool
    ) -> list[Blob] | None:
        """Return the blobs for send_download, or None if the box must request them.

        Call it for every grant. is_local says that this worker serves the lease's transfers.
        """
        blobs = recipient.select_blobs(ticket)
        return blobs if is_local and not self._context.is_stopping else None

    def send_download(self, socket: WebSocket, ticket: Ticket, blobs: list[Blob]) -> None:
        """Call after buffering the grant in `socket`, so that one write can have both."""
        context = self._context
        context.retain_blobs(ticket)
        self._sums.expect_update(ticket)
        if not blobs:
            context.load.record_transfer(is_upload=False)
            return
        contents = self._find_contents(blobs)
        if contents and not context.load.is_congested:
            self._send_body(socket, ticket, contents)
            return
        key = tuple(blob.id for blob in blobs)
        if key not in self._queues:
            self._queues[key] = deque()
            context.tasks.start(self._serve_queue(key, ticket, blobs))
        self._queues[key].append((socket, ticket))

    def _find_contents(self, blobs: list[Blob]) -> list[memoryview]:
        """Return an empty list unless all are in memory."""
        cached = [self._context.memory_cache.get(blob.id) for blob in blobs]
        contents = [content for content in cached if content is not None]
        return contents if len(contents) == len(blobs) else []

    async def _load_contents(self, ticket: Ticket, blobs: list[Blob]) -> list[memoryview]:
        """Return an empty list after a failure. Each box's request then gets the error."""
        try:
            async with asyncio.timeout(LOAD_TIMEOUT_SECONDS):
                return await asyncio.gather(*(self._context.load_blob(ticket, x) for x in blobs))
        except (LomaraError, OSError):
            return []

    async def _serve_queue(self, key: _BlobIds, ticket: Ticket, blobs: list[Blob]) -> None:
        load, queue = self._context.load, self._queues[key]
        try:
            contents = self._find_contents(blobs) or await self._load_contents(ticket, blobs)
            while queue and contents:
                if load.is_congested:
                    await load.wait_for_admission("download")
                for _ in range(min(len(queue), _ADMISSION_BATCH_SIZE)):
                    self._send_body(*queue.popleft(), contents)
        finally:
            for socket, waiting_ticket in self._queues.pop(key):
                self._send_body(socket, waiting_ticket, [])

    def _send_body(self, socket: WebSocket, ticket: Ticket, contents: list[memoryview]) -> None:
        if socket.is_output_queued:  # The body would wait in this process's memory.
            contents = []
        if contents:
            context = self._context
            context.statistics.inline_download_count += 1
            context.load.record_transfer(is_upload=False)
            context.load.record_bytes(sum(map(len, contents)), is_upload=False)
        header = encode_inline_header(InlineDownload(ticket.lease))
        socket.send_binary([b"".join((header, *contents))])

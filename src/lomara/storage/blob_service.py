"""Serving other nodes' requests to store and to read blobs."""

import asyncio
from contextlib import AsyncExitStack

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest, create_hasher
from lomara.protocol.tensors.keyframes import write_chain_result
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import ByteLimiter
from lomara.storage.buffers import BufferPool
from lomara.storage.copy_limiter import CopyLimiter
from lomara.storage.incoming_copy import IncomingCopy
from lomara.storage.node_blobs import NodeBlobs
from lomara.storage.peers import check_digest, receive_blob
from lomara.transport.connection import Connection
from lomara.transport.messages import (
    MAX_SMALL_BLOB_BYTES,
    BlobRequest,
    Body,
    Continue,
    PutBlob,
    PutPatchedBlob,
    PutStripe,
    PutStripedBlob,
    Received,
    Stored,
)
from lomara.transport.pool import expect_reply, receive_reply
from lomara.transport.server import send_pending_frames

# The optimizer state of the largest model with the narrowest dtype is under this.
MAX_BLOB_BYTES = 32 * 2**30


class BlobService:
    """receive_bytes bounds the plain copies being received, the striped and the patched ones."""

    def __init__(self, blobs: NodeBlobs, buffers: BufferPool, receive_bytes: int) -> None:
        self._blobs = blobs
        self._buffers = buffers
        self._limiter = CopyLimiter(receive_bytes)
        # A version waits for a striped copy, so that does not wait for the copies of sums.
        self._striped_limiter = CopyLimiter(receive_bytes)
        self._patch_limiter = ByteLimiter(receive_bytes)
        self._striped_copies: dict[str, tuple[IncomingCopy, int]] = {}  # With sizes, by blob ID.

    async def handle_request(
        self, connection: Connection, request: BlobRequest, sender: str = ""
    ) -> None:
        """`sender` is the name of the requesting node, which is unknown without TLS."""
        if isinstance(request, PutStripe):
            await self._receive_stripe(connection, request)
            return
        if request.size > MAX_BLOB_BYTES:
            raise LomaraError("too_large", f"{request.size=} exceeds {MAX_BLOB_BYTES}")
        is_body_sent = request.size <= MAX_SMALL_BLOB_BYTES and connection.has_buffered_input
        if type(request) is PutBlob and is_body_sent:
            await self._receive_small_copy(connection, request)
            return
        if isinstance(request, PutBlob):
            await self._receive_copy(connection, request, sender)
            return
        blob = Blob(request.id, request.digest, request.size, request.fetch_nodes)
        with send_pending_frames(connection):
            if request.fetch_nodes:
                data = await self._blobs.load(blob, blob.id, is_shared=True, is_for_peer=True)
            else:
                data = await self._blobs.load_local(blob)
        data = data[request.offset :]
        connection.send_header(Body(len(data)))
        await connection.send_body(data)

    async def _receive_copy(self, connection: Connection, request: PutBlob, sender: str) -> None:
        blob = Blob(request.id, request.digest, request.size, [])
        limiter = self._limiter if type(request) is PutBlob else self._striped_limiter
        size = request.patch_size if isinstance(request, PutPatchedBlob) else blob.size
        if size > blob.size:
            raise LomaraError("invalid", f"a patch of {size} bytes exceeds {blob.size=}")
        copy, hasher = self._blobs.create_incoming_copy(), create_hasher()
        async with AsyncExitStack() as stack:
            with send_pending_frames(connection):
                await limiter.reserve(stack, sender, size, copy.spill)
            copy.data = self._buffers.allocate(size)
            connection.send_header(Continue(0))
            # A paused sender must not hold the memory that other copies wait for.
            with connection.stream.override_timeout(self._blobs.peers.client.timeout_seconds):
                if isinstance(request, PutStripedBlob):
                    await self._wait_for_stripes(connection, blob, copy)
                else:
                    await copy.receive_range(connection, 0, size, hasher.update)
            copy.is_complete = True
            with send_pending_frames(connection):
                if (data := copy.data) is None:
                    await limiter.reserve_for_loading(stack, size)
                    data = self._buffers.allocate(size)
                    await copy.load(data)
                if isinstance(request, PutPatchedBlob):
                    await stack.enter_async_context(self._patch_limiter.reserve(2 * blob.size))
                    data = await self._apply_patch(blob, request.base, data)
                elif isinstance(request, PutStripedBlob) or copy.was_interrupted:
                    check_digest(blob, await asyncio.to_thread(compute_digest, data))
                else:
                    check_digest(blob, hasher.hexdigest())
                await self._blobs.write_copy(blob, data)
        connection.send_header(Stored())

    async def _apply_patch(self, blob: Blob, base: Blob, patch: memoryview) -> memoryview:
        """Return the checked bytes of `blob`."""
        model = await self._blobs.load_local(base)
        if len(model) != blob.size:
            raise LomaraError("corrupt", f"blob {base.id} has {len(model)} bytes, not {blob.size}")
        data = self._buffers.allocate(blob.size)
        check_digest(blob, await asyncio.to_thread(write_chain_result, model, [patch], data))
        return data

    async def _wait_for_stripes(
        self, connection: Connection, blob: Blob, copy: IncomingCopy
    ) -> None:
        self._striped_copies[blob.id] = copy, blob.size
        try:
            expect_reply(await receive_reply(connection), Received)
        finally:
            self._striped_copies.pop(blob.id, None)

    async def _receive_small_copy(self, connection: Connection, request: PutBlob) -> None:
        """It needs no reservation, since a connection of a spilled copy holds as much memory."""
        blob = Blob(request.id, request.digest, request.size, [])
        data = self._buffers.allocate(blob.size)
        await receive_blob(connection, blob, data)
        with send_pending_frames(connection):
            await self._blobs.write_copy(blob, data)
        connection.send_header(Stored())

    async def _receive_stripe(self, connection: Connection, request: PutStripe) -> None:
        copy, size = self._striped_copies.get(request.id, (None, 0))
        if copy is None or not request.start <= request.end <= size:
            raise LomaraError("not_found", f"no copy in progress has the range of {request}")
        connection.send_header(Continue(0))
        with connection.stream.override_timeout(self._blobs.peers.client.timeout_seconds):
            await copy.receive_range(connection, request.start, request.end)
        connection.send_header(Stored())

"""Blob transfers from one node to a worker of another."""

import asyncio
import ssl
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from itertools import pairwise

from lomara.protocol.errors import LomaraError
from lomara.protocol.link import MIN_PEER_TIMEOUT_SECONDS
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import run_together
from lomara.transport.connection import Connection, Pacer
from lomara.transport.link_budget import LINK_BUDGET, TransferPriority, get_priority
from lomara.transport.messages import (
    MAX_SMALL_BLOB_BYTES,
    AddSums,
    Body,
    Continue,
    GetBlob,
    GetRange,
    PrefetchModel,
    PutBlob,
    PutPatchedBlob,
    PutStripe,
    PutStripedBlob,
    Received,
    SourceFailed,
    Stored,
)
from lomara.transport.pool import ConnectionPool, expect_reply, receive_reply
from lomara.transport.server import send_pending_frames
from lomara.transport.stream import NODE_STREAM_WEIGHT

MAX_ATTEMPT_COUNT = 8  # Of concurrent handshakes with one worker.


class NodeTransferClient:
    """Each call is one attempt, which raises OSError or LomaraError. storage.peers retries."""

    def __init__(self, ssl_context: ssl.SSLContext | None) -> None:
        self.pace_body: Pacer | None = None  # Of the blobs that it sends.
        self._pool = ConnectionPool(
            ssl_context,
            timeout_seconds=MIN_PEER_TIMEOUT_SECONDS,
            max_idle_count=256,
            stream_weight=NODE_STREAM_WEIGHT,
            max_attempt_count=MAX_ATTEMPT_COUNT,
        )

    @property
    def timeout_seconds(self) -> float:
        """Real seconds without progress. A working server sends Pending several times in them."""
        return self._pool.timeout_seconds

    def set_timeout(self, timeout_seconds: float) -> None:
        self._pool.timeout_seconds = timeout_seconds

    def close(self) -> None:
        self._pool.close()

    async def put_blob(
        self, address: str, blob: Blob, data: memoryview, stripe_count: int = 1
    ) -> None:
        """Return once the worker's node has checked the digest and fsynced its copy."""
        # The receiver gives stripes the priority of a publication, which is worth a round trip.
        is_contended = LINK_BUDGET.is_limited and get_priority() is TransferPriority.PUBLICATION
        if stripe_count > 1 or (is_contended and blob.size > MAX_SMALL_BLOB_BYTES):
            await self._put_stripes(address, blob, data, max(1, stripe_count))
        elif blob.size <= MAX_SMALL_BLOB_BYTES and self.pace_body is None:
            await self._put_small_blob(address, blob, data)
        else:
            await self._put_bytes(address, PutBlob(blob.id, blob.digest, blob.size), data)

    async def _put_small_blob(self, address: str, blob: Blob, data: memoryview) -> None:
        request = PutBlob(blob.id, blob.digest, blob.size)
        connection, reply = await self._pool.send_request(address, request, body=data)
        with self._pool.use(connection):
            if isinstance(reply, Continue):  # The worker did not see that the body had begun.
                reply = await receive_reply(connection)
            expect_reply(reply, Stored)

    async def put_patch(self, address: str, blob: Blob, base: Blob, patch: memoryview) -> None:
        """Like put_blob. Raises "not_found" if the node lacks `base`."""
        request = PutPatchedBlob(blob.id, blob.digest, blob.size, base, len(patch))
        await self._put_bytes(address, request, patch)

    async def _put_stripes(
        self, address: str, blob: Blob, data: memoryview, stripe_count: int
    ) -> None:
        request = PutStripedBlob(blob.id, blob.digest, blob.size)
        offsets = [blob.size * index // stripe_count for index in range(stripe_count + 1)]
        connection, reply = await self._pool.send_request(address, request)
        with self._pool.use(connection):
            expect_reply(reply, Continue)
            with send_pending_frames(connection):
                await run_together(
                    self._put_bytes(address, PutStripe(blob.id, start, end), data[start:end])
                    for start, end in pairwise(offsets)
                )
            connection.send_header(Received())
            expect_reply(await receive_reply(connection), Stored)

    async def _put_bytes(
        self, address: str, request: PutBlob | PutStripe, data: memoryview
    ) -> None:
        connection, reply = await self._pool.send_request(address, request)
        with self._pool.use(connection):
            if isinstance(reply, Continue):
                await connection.send_body(data, self.pace_body)
                reply = await receive_reply(connection)
            expect_reply(reply, Stored)

    async def send_request(self, address: str, request: AddSums | PrefetchModel) -> None:
        connection, reply = await self._pool.send_request(address, request)
        with self._pool.use(connection):
            expect_reply(reply, Stored)

    async def get_range(
        self, address: str, request: GetRange, destination: memoryview
    ) -> SourceFailed | None:
        connection, reply = await self._pool.send_request(address, request)
        with self._pool.use(connection):
            if isinstance(reply, SourceFailed):
                return reply
            size = expect_reply(reply, Body).size
            if size != len(destination):
                raise LomaraError("corrupt", f"a range has {size} bytes, not {len(destination)}")
            await connection.receive_into(destination)
        return None

    @asynccontextmanager
    async def open_blob(
        self,
        address: str,
        blob: Blob,
        fetch_nodes: Sequence[str] = (),
        response_seconds: float | None = None,
        offset: int = 0,
        is_awaited: bool = False,
    ) -> AsyncIterator[Connection]:
        """Yield a connection from which the block reads the blob's bytes from `offset` to the end.

        response_seconds bounds the wait for the first of them.
        """
        request = GetBlob(blob.id, blob.digest, blob.size, list(fetch_nodes), offset, is_awaited)
        async with asyncio.timeout(response_seconds):
            connection, reply = await self._pool.send_request(address, request)
        with self._pool.use(connection):
            size = offset + expect_reply(reply, Body).size
            if size != blob.size:
                raise LomaraError("corrupt", f"blob {blob.id} has {size} bytes, not {blob.size}")
            yield connection

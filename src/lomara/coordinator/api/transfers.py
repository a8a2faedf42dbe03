"""Streams models between a client and the aggregators, on the coordinator that it contacted.

The event loop may also run the leader, so it handles one chunk in an iteration, and threads do the
disk writes and the passes over a whole model.
"""

import asyncio
import hashlib
import logging
import mmap
import re
import tempfile
from collections import Counter
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable, Iterator
from contextlib import aclosing, asynccontextmanager, contextmanager, suppress
from http import HTTPStatus
from pathlib import Path
from typing import IO, Any

import msgspec
from aiohttp import hdrs, web
from aiohttp.http_exceptions import LineTooLong

from lomara.config import NodeConfig
from lomara.coordinator.api.accountant import plan_budget
from lomara.coordinator.api.arrivals import ARRIVAL_TIME_KEY
from lomara.coordinator.api.calls import Envelope
from lomara.coordinator.api.forwarding import FORWARDING_PATH, LeaderForwarder
from lomara.coordinator.api.inspection import run_inspection
from lomara.coordinator.api.operations import blobs as blob_operations
from lomara.coordinator.api.operations.blobs import BlobLocation, StorageTargets
from lomara.coordinator.api.pacing import create_flow
from lomara.coordinator.api.requests import (
    CLIENT_TIMEOUT_SECONDS,
    compute_request_id,
    create_envelope,
    decode_json,
    get_body_size,
    parse_start_time,
)
from lomara.coordinator.api.whole_models import join_model_parts
from lomara.coordinator.replication.admission import Flow, Priority
from lomara.coordinator.responses import create_error_response
from lomara.core.commands import AddBundle, SubmitTask
from lomara.protocol import api, bundles
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import WorkerInfo
from lomara.protocol.routes import DOWNLOAD_BLOB, PULL_BUNDLE, PUSH_BUNDLE, Route
from lomara.protocol.spec_encoding import convert_to_table
from lomara.protocol.tasks import FrozenInfo, TaskSpec
from lomara.protocol.tensors import (
    MAX_MODEL_BYTES,
    Layout,
    compute_digest,
    create_hasher,
    describe_model,
)
from lomara.protocol.tensors.declaration import create_initial_metadata
from lomara.protocol.tensors.frozen import create_whole_layout, iterate_file_parts, plan_model_parts
from lomara.protocol.tensors.layout import parse_layout, replace_metadata
from lomara.protocol.values import Blob, FileInfo, get_blob_creation_time
from lomara.security.identity import Identity
from lomara.storage.disk_threads import DiskThreads
from lomara.storage.peers import BlobPeers, ResponseTimeouts, create_blob
from lomara.transport.link_budget import LINK_BUDGET

CHUNK_BYTES = 1 << 20
# Real seconds for one chunk, after which a download tries a holder that it has not yet tried.
SLOW_CHUNK_SECONDS = 5.0
# Real seconds between the calls that hold the blob horizon for a store in progress.
HOLD_INTERVAL_SECONDS = 15.0
# Concurrent transfers of one tenant, or of all operators, on one coordinator.
MAX_SUBMISSION_COUNT = 16
MAX_DOWNLOAD_COUNT = 64
MAX_UNSENT_ANSWER_BYTES = 256 * 2**20  # Likewise, of the answers that exceed CHUNK_BYTES.
_DISK_THREAD_COUNT = 4
_MAX_UNPACED_BYTES = 64 * 1024  # Of a copy. It costs less than the request that stores it.

logger = logging.getLogger(__name__)


class _ConcurrencyLimit:
    def __init__(self, subject: str, limit: int) -> None:
        self._subject = subject
        self._limit = limit
        self._scopes: list[str] = []  # One item for each transfer.

    @contextmanager
    def admit_transfer(self, identity: Identity | None) -> Iterator[None]:
        assert identity is not None
        if self._scopes.count(identity.scope) >= self._limit:
            raise LomaraError("overloaded", f"{self._limit} {self._subject} are in progress")
        self._scopes.append(identity.scope)
        try:
            yield
        finally:
            self._scopes.remove(identity.scope)


class BlobTransfers:
    def __init__(
        self,
        forwarder: LeaderForwarder,
        node: NodeConfig,
        check_download: Callable[[Identity | None, bool], Awaitable[None]],
    ) -> None:
        self._check_download = check_download
        self._forwarder = forwarder
        self._node = node
        self._peers = BlobPeers(node)
        self._peers.client.pace_body = self._pace_copy
        self._threads = DiskThreads("spool", _DISK_THREAD_COUNT)
        self._submissions = _ConcurrencyLimit("submissions", MAX_SUBMISSION_COUNT)
        self._unsent_bytes: Counter[Flow] = Counter()
        self._downloads = _ConcurrencyLimit("downloads", MAX_DOWNLOAD_COUNT)

    def close(self) -> None:
        self._peers.close()
        self._threads.close()

    async def _wait_for_step(self, identity: Identity | None) -> None:
        await self._forwarder.pacer.wait_for_step(create_flow(Priority.TRANSFERS, identity))

    async def _pace_copy(self, remaining_bytes: int) -> int:
        if remaining_bytes > _MAX_UNPACED_BYTES:
            await self._wait_for_step(None)
        return min(remaining_bytes, CHUNK_BYTES)

    async def _read_chunks(
        self, request: web.Request, identity: Identity | None
    ) -> AsyncIterator[bytes]:
        while True:
            async with asyncio.timeout(CLIENT_TIMEOUT_SECONDS):
                with LINK_BUDGET.track_transfer(
                    request.transport, request.content_length or CHUNK_BYTES, is_outgoing=False
                ):
                    chunk = await request.content.read(CHUNK_BYTES)
            if not chunk:
                return
            yield chunk
            if not request.content.at_eof():
                await self._wait_for_step(identity)

    async def send_body(
        self, request: web.Request, identity: Identity | None, body: bytes, content_type: str
    ) -> web.StreamResponse:
        """Return the response with `body`. A large one has been sent, like a download."""
        headers = {hdrs.CONTENT_TYPE: content_type}
        if len(body) <= CHUNK_BYTES:
            return web.Response(body=body, headers=headers)
        flow = create_flow(Priority.TRANSFERS, identity)
        if (size := self._unsent_bytes[flow]) > MAX_UNSENT_ANSWER_BYTES:
            message = f"{flow.name} has yet to receive {size} bytes of earlier answers"
            return create_error_response("overloaded", message)
        self._unsent_bytes += Counter({flow: len(body)})
        response = web.StreamResponse(headers=headers)
        response.content_length = len(body)
        try:
            for offset in range(0, len(body), CHUNK_BYTES):
                chunk = body[offset : offset + CHUNK_BYTES]
                await self._send_chunk(request, identity, response, chunk)
        except OSError:
            if request.transport:
                request.transport.abort()
        finally:
            self._unsent_bytes -= Counter({flow: len(body)})
        return response

    async def _send_chunk(
        self,
        request: web.Request,
        identity: Identity | None,
        response: web.StreamResponse,
        chunk: bytes | bytearray,
    ) -> None:
        await self._wait_for_step(identity)
        async with asyncio.timeout(CLIENT_TIMEOUT_SECONDS):
            await response.prepare(request)
            with LINK_BUDGET.track_transfer(request.transport, len(chunk), is_outgoing=True):
                await response.write(chunk)

    async def submit_task(self, request: web.Request, identity: Identity | None) -> bytes:
        get_body_size(request, api.MAX_JSON_BYTES + MAX_MODEL_BYTES)
        with self._submissions.admit_transfer(identity):
            spec = await _read_spec(request)
            # This first call refuses a forbidden submission before its model is read.
            await self._list_targets(identity, convert_to_table(spec))
            async with self._spool_model(self._read_chunks(request, identity)) as model:
                command = await self._store_initial_version(identity, spec, model)
        operation = blob_operations.submit_task.__name__
        body = msgspec.json.encode(msgspec.structs.replace(command, spec=convert_to_table(spec)))
        # Each attempt stores the model under another blob ID, so the body does not identify it.
        digest = (command.whole_model or command.model).digest
        request_id = compute_request_id(request, identity, operation, spec, digest)
        start_time = parse_start_time(request)
        envelope = Envelope(operation, identity, {"task": spec.name}, body, request_id, start_time)
        return await self._forwarder.call_leader(envelope, request[ARRIVAL_TIME_KEY])

    async def _store_initial_version(
        self, identity: Identity | None, spec: TaskSpec, model: mmap.mmap
    ) -> SubmitTask:
        """Store the submitted bytes, unless the metadata must record an order or the ties."""
        layout = await run_inspection(model, parse_layout, model)
        metadata = await run_inspection(model, create_initial_metadata, layout, spec.tensor_order)
        if spec.frozen_tensors or spec.local_tensors:
            command = await self._store_model_parts(identity, spec, model, metadata.entries)
        elif metadata.entries == layout.metadata:
            command = await self._store_model(identity, spec, model)
        else:
            async with self._spool_model(_read_with_metadata(model, metadata.entries)) as changed:
                command = await self._store_model(identity, spec, changed)
        command.info.warnings += tuple(metadata.warnings)
        return command

    async def _store_model_parts(
        self, identity: Identity | None, spec: TaskSpec, model: mmap.mmap, metadata: dict[str, str]
    ) -> SubmitTask:
        """Store the frozen tensors and the rest as two blobs."""
        layout = parse_layout(model)
        parts = await run_inspection(
            model, plan_model_parts, layout, metadata, spec.frozen_tensors, spec.local_tensors
        )
        whole_layout = await run_inspection(model, create_whole_layout, parts)
        async with (
            self._spool_model(_read_file(whole_layout, model)) as whole,
            self._spool_model(_read_file(parts.stored, model)) as stored,
            self._spool_model(_read_file(parts.frozen, model)) as frozen,
        ):
            command = await self._store_model(identity, spec, stored, whole)
            sha256 = (await asyncio.to_thread(hashlib.sha256, frozen)).hexdigest()
            command.info.frozen = FrozenInfo(sha256, len(frozen), len(stored))
            digest = await asyncio.to_thread(compute_digest, whole)
            command.whole_model = FileInfo(digest, len(whole))
            # The first blob must stay referenceable while the second is stored.
            blob_time = get_blob_creation_time(command.model.id)
            holder = asyncio.create_task(self._hold_horizon(identity, spec.tenant, blob_time))
            try:
                with memoryview(frozen) as view:
                    owner = {"tenant": spec.tenant}
                    command.frozen = await self._store_blob(identity, owner, view, sha256)
            finally:
                holder.cancel()
        return command

    async def _store_model(
        self,
        identity: Identity | None,
        spec: TaskSpec,
        model: mmap.mmap,
        whole_model: mmap.mmap | None = None,
    ) -> SubmitTask:
        info = await run_inspection(model, describe_model, model, spec, whole_model)
        if spec.privacy is not None:
            info.privacy = await asyncio.to_thread(plan_budget, spec.privacy, spec.max_versions)
        with memoryview(model) as view:
            blob = await self._store_blob(identity, convert_to_table(spec), view, spec.name)
        return SubmitTask(spec, info, blob)

    async def push_bundle(self, request: web.Request, identity: Identity | None) -> bytes:
        get_body_size(request, bundles.MAX_ARCHIVE_BYTES)
        tenant = (await create_envelope(request, PUSH_BUNDLE, identity)).parameters["tenant"]
        with self._submissions.admit_transfer(identity):
            await self._list_targets(identity, {"tenant": tenant})
            content = bytearray()
            async for chunk in self._read_chunks(request, identity):
                content += chunk
            files = await asyncio.to_thread(bundles.unpack_pushed_bundle, bytes(content))
            archive = await asyncio.to_thread(bundles.pack_bundle, files)
            digest = await asyncio.to_thread(bundles.compute_bundle_digest, archive)
            blob = await self._store_blob(identity, {"tenant": tenant}, memoryview(archive), digest)
        settings = bundles.read_settings(files)
        command = AddBundle(tenant, digest, blob, len(files), settings.entry, settings.arrays)
        body, start_time = msgspec.json.encode(command), parse_start_time(request)
        request_id = compute_request_id(request, identity, PUSH_BUNDLE.name, tenant, digest)
        envelope = Envelope(PUSH_BUNDLE.name, identity, {}, body, request_id, start_time)
        return await self._forwarder.call_leader(envelope, request[ARRIVAL_TIME_KEY])

    async def _store_blob(
        self,
        identity: Identity | None,
        owner: dict[str, Any],
        content: memoryview,
        placement_key: str,
    ) -> Blob:
        """A model's `owner` is its whole spec, which a leader of the first release requires."""
        tenant = owner["tenant"]
        digest = await asyncio.to_thread(compute_digest, content)
        # A blob's ID must be recent, so the time is read again after the upload.
        targets = await self._list_targets(identity, owner)
        blob = create_blob(targets.cluster_time, digest, len(content))

        async def list_workers() -> list[WorkerInfo]:
            with suppress(LomaraError):  # The copies continue during a failover.
                targets.workers = (await self._list_targets(identity, owner)).workers
            return targets.workers

        holder = asyncio.create_task(self._hold_horizon(identity, tenant, targets.cluster_time))
        try:
            return await self._peers.store(
                blob,
                content,
                targets.workers,
                targets.copy_count,
                placement_key,
                fallback_workers=targets.fallback_workers,
                zones=targets.zones,
                excluded_nodes=targets.excluded_nodes,
                list_workers=list_workers,
            )
        finally:
            holder.cancel()

    async def _hold_horizon(self, identity: Identity | None, tenant: str, blob_time: float) -> None:
        while True:
            await asyncio.sleep(HOLD_INTERVAL_SECONDS)
            with suppress(LomaraError):
                await self._list_targets(identity, {"tenant": tenant, "held_blob_time": blob_time})

    async def _list_targets(self, identity: Identity | None, owner: object) -> StorageTargets:
        """`owner` is a table with the key `tenant`, to which the caller must have access."""
        operation = blob_operations.list_storage_targets.__name__
        envelope = Envelope(operation, identity, body=msgspec.json.encode(owner))
        return msgspec.json.decode(await self._forwarder.call_leader(envelope), type=StorageTargets)

    @asynccontextmanager
    async def _spool_model(self, chunks: AsyncIterator[bytes]) -> AsyncIterator[mmap.mmap]:
        model = await self._write_model(chunks)
        try:
            yield model
        finally:
            # Freeing the file can wait for the disk. If a view remains, its release does that.
            with suppress(BufferError, TimeoutError):
                await self._threads.run(model.close)

    async def _write_model(self, chunks: AsyncIterator[bytes]) -> mmap.mmap:
        """Write the chunks to an unnamed file, which lasts as long as the mapping."""
        with _report_disk_errors():
            file = await self._threads.run(_create_spool_file, self._node.spool_directory)
        try:
            async for chunk in chunks:
                with _report_disk_errors():
                    await self._threads.run(_write_chunk, file, chunk)
            if file.tell() == 0:
                raise LomaraError("invalid", "the body has no model after the spec's line")
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        finally:
            if not self._threads.is_stalled:  # Otherwise the blocked write's thread frees it.
                with _report_disk_errors():
                    await self._threads.run(file.close)

    async def send_blob(
        self, route: Route[object], request: web.Request, identity: Identity | None
    ) -> web.StreamResponse:
        """Send the blob that the route's operation locates. A failure truncates the response."""
        envelope = await create_envelope(request, route, identity)
        with self._downloads.admit_transfer(identity):
            location = msgspec.json.decode(await self._locate_blob(envelope), type=BlobLocation)
            file = location.whole_model or location.blob
            response = web.StreamResponse(headers={api.DIGEST_HEADER: file.digest})
            if location.version is not None:
                response.headers[api.VERSION_HEADER] = str(location.version)
            offset = _parse_start_offset(request, file.size) if route is PULL_BUNDLE else 0
            if offset:
                response.set_status(HTTPStatus.PARTIAL_CONTENT)
                response.headers[hdrs.CONTENT_RANGE] = f"bytes {offset}-{file.size - 1}/{file.size}"
            remaining_bytes, body_size = file.size, file.size - offset
            response.content_length = body_size
            if route.response is not bytes:
                response.content_type = "application/json"
            chunks = self._read_blob(location)
            if location.frozen is not None:
                chunks = join_model_parts(chunks, self._read_blob(location.frozen))
            try:
                async with aclosing(chunks):
                    async for chunk in chunks:
                        # The bytes before `offset` are read too, for the check of the digest.
                        skipped_bytes = max(remaining_bytes - body_size, 0)
                        remaining_bytes -= len(chunk)
                        if skipped_bytes >= len(chunk):
                            await self._wait_for_step(identity)
                            continue
                        # The leader has just admitted the first chunk, and also admits the last.
                        needs_leader = (response.prepared or offset > 0) and not remaining_bytes
                        await self._check_download(identity, needs_leader)
                        part = chunk[skipped_bytes:] if skipped_bytes else chunk
                        await self._send_chunk(request, identity, response, part)
            except (LomaraError, OSError) as error:
                if not response.prepared:
                    raise
                logger.warning("download of blob %s failed: %r", location.blob.id, error)
                if request.transport:
                    request.transport.abort()
            return response

    async def _locate_blob(self, envelope: Envelope) -> bytes:
        """A backup's blob is located by its own cell, which thereby postpones its deletions."""
        if envelope.operation == DOWNLOAD_BLOB.name:
            cell = msgspec.json.decode(envelope.body, type=api.BlobQuery).cell
            if cell in self._forwarder.cells.list_cells():
                body = msgspec.msgpack.encode(envelope)
                return await self._forwarder.cells.post_to_cell(cell, FORWARDING_PATH, body)
        return await self._forwarder.call_leader(envelope)

    async def _read_blob(self, location: BlobLocation) -> AsyncGenerator[bytearray, None]:
        """Yield the blob from any of its copies, the last chunk only if the digest matches."""
        if location.content:
            yield bytearray(location.content)
            return
        blob, hasher, offset, errors = location.blob, create_hasher(), 0, []
        workers = self._peers.order_workers(blob.id, location.workers)
        timeouts = ResponseTimeouts(blob, self._peers.client.timeout_seconds)
        untried_nodes = {worker.node for worker in workers}
        while workers:
            worker, start_offset, source = workers.pop(0), offset, None
            seconds = timeouts.start_attempt(worker, any(x.node != worker.node for x in workers))
            untried_nodes.discard(worker.node)
            chunk_timeout = None
            try:
                address = self._peers.get_address(worker)
                open_blob = self._peers.client.open_blob
                async with open_blob(address, blob, (), seconds, offset) as source:
                    while True:
                        chunk = bytearray(min(CHUNK_BYTES, blob.size - offset))
                        max_seconds = SLOW_CHUNK_SECONDS if untried_nodes else None
                        async with asyncio.timeout(max_seconds) as chunk_timeout:
                            await source.receive_into(memoryview(chunk))
                        hasher.update(chunk)
                        offset += len(chunk)
                        if offset == blob.size:
                            break
                        yield chunk
            except (OSError, LomaraError) as error:
                errors.append(f"{worker.name}: {error!r}")
                if isinstance(error, OSError):
                    self._peers.record_failure(worker)
                if offset > start_offset:
                    workers.append(worker)  # It may only have timed out on a slow client.
                elif chunk_timeout and chunk_timeout.expired():
                    workers.append(worker)  # The other holders may fail.
                elif source is None and timeouts.should_retry:
                    workers.append(worker)
                continue
            if hasher.hexdigest() != blob.digest:
                raise LomaraError("corrupt", f"blob {blob.id} does not match its digest")
            yield chunk
            return
        reason = "; ".join(errors) or f"none of its nodes {blob.nodes} is live"
        raise LomaraError("unavailable", f"cannot fetch blob {blob.id}: {reason}")


def _parse_start_offset(request: web.Request, size: int) -> int:
    """Only `Range: bytes=N-` is supported. HTTP lets a server answer any other with the whole."""
    match = re.fullmatch(r"bytes=([0-9]{1,18})-", request.headers.get(hdrs.RANGE, ""))
    return int(match[1]) if match and int(match[1]) < size else 0


@contextmanager
def _report_disk_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise LomaraError("unavailable", f"cannot spool the model: {error.strerror}") from error


def _create_spool_file(directory: Path) -> IO[bytes]:
    directory.mkdir(parents=True, exist_ok=True)
    return tempfile.TemporaryFile(dir=directory)


def _write_chunk(file: IO[bytes], chunk: bytes) -> None:
    file.write(chunk)
    file.flush()


async def _read_with_metadata(model: mmap.mmap, metadata: dict[str, str]) -> AsyncIterator[bytes]:
    async for chunk in _read_parts(await run_inspection(model, replace_metadata, model, metadata)):
        yield chunk


async def _read_file(layout: Layout, model: mmap.mmap) -> AsyncIterator[bytes]:
    """Yield a file of `layout` with the tensors of `model`."""
    async for chunk in _read_parts(
        await run_inspection(model, list, iterate_file_parts(layout, model))
    ):
        yield chunk


async def _read_parts(parts: Iterable[bytes | memoryview]) -> AsyncIterator[bytes]:
    for part in parts:
        for offset in range(0, len(part), CHUNK_BYTES):
            yield await asyncio.to_thread(bytes, part[offset : offset + CHUNK_BYTES])


async def _read_spec(request: web.Request) -> TaskSpec:
    try:
        async with asyncio.timeout(CLIENT_TIMEOUT_SECONDS):
            line = await request.content.readline(max_line_length=api.MAX_JSON_BYTES)
    except LineTooLong:
        raise LomaraError(
            "too_large", f"the body's first line, the spec, exceeds {api.MAX_JSON_BYTES} bytes"
        ) from None
    return decode_json(line, TaskSpec, "task spec")

"""A worker without TLS whose every control message the test sends, for testing boxes."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator
from functools import partial
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from lomara.agent.box import Box
from lomara.agent.connector import Connector
from lomara.protocol.box import (
    CONTROL_PATH,
    BoxMessage,
    Grant,
    Heartbeat,
    Hello,
    Receipt,
    Welcome,
    WorkerMessage,
)
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import compute_digest
from lomara.testing.waiting import wait_until_async
from lomara.transport.connection import Connection
from lomara.transport.messages import AnyRequest, Body, Continue, Download, Received, Upload
from lomara.transport.server import BulkServer, send_pending_frames

TIMEOUT_SECONDS = 60
MessageT = TypeVar("MessageT")


wait_until = partial(wait_until_async, timeout=TIMEOUT_SECONDS)


class ScriptedWorker:
    def __init__(self) -> None:
        self.model = bytes(range(256)) * 40
        self.blobs: dict[str, bytes] = {}  # By digest.
        self.sent_byte_count = 0
        self.time_scale = 1.0
        self.heartbeat_seconds = 5.0
        self.probe_seconds: float | None = None
        self.heartbeat_count = 0
        self.echoes_heartbeats = True
        self.accepts_member_sample_counts = False
        self.upload_reply: str = "receipt"  # Or "disconnect" or "pending", after the body.
        self.uploads: dict[str, tuple[Upload, bytes]] = {}  # By lease.
        self.received_bytes = bytearray()  # Every control message, upload header and body.
        self.control_address = self.bulk_address = ""
        self.open_connection_count = 0
        self._messages: asyncio.Queue[BoxMessage] = asyncio.Queue()
        self._socket: web.WebSocketResponse
        self._request: web.Request

    @contextlib.asynccontextmanager
    async def serve(self) -> AsyncIterator["ScriptedWorker"]:
        app = web.Application()
        app.router.add_get(CONTROL_PATH, self._serve_control)
        runner = web.AppRunner(app, shutdown_timeout=0.01)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        self.control_address = f"127.0.0.1:{runner.addresses[0][1]}"
        bulk_server = BulkServer(lambda c: lambda request: self._serve_bulk(c, request), 100)
        self.bulk_address = f"127.0.0.1:{await bulk_server.listen('127.0.0.1', 0, None)}"
        try:
            yield self
        finally:
            await bulk_server.close()
            await runner.cleanup()

    def create_connector(self, **options: Any) -> Connector:
        connector = Connector([], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), insecure=True, **options)
        connector.control_addresses = [self.control_address]
        return connector

    @contextlib.asynccontextmanager
    async def run_box(self, box: Box) -> AsyncIterator[Hello]:
        task = asyncio.create_task(box.run())
        try:
            yield await self.welcome_box()
        finally:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def receive_message(self, expected_type: type[MessageT]) -> MessageT:
        message = await asyncio.wait_for(self._messages.get(), TIMEOUT_SECONDS)
        assert isinstance(message, expected_type), message
        return message

    async def send_message(self, message: WorkerMessage) -> None:
        await self._socket.send_bytes(msgspec.json.encode(message))

    async def send_welcome(self, revoked: tuple[str, ...] = ()) -> None:
        addresses = [self.control_address]
        welcome = Welcome(
            [*revoked], self.time_scale, self.heartbeat_seconds, self.bulk_address, addresses
        )
        welcome.accepts_member_sample_counts = self.accepts_member_sample_counts
        welcome.probe_seconds = self.probe_seconds
        await self.send_message(welcome)

    async def welcome_box(self, revoked: tuple[str, ...] = ()) -> Hello:
        hello = await self.receive_message(Hello)
        await self.send_welcome(revoked)
        return hello

    async def send_grant(self, lease: str, **fields: Any) -> None:
        defaults = {
            "node": "node-0",
            "members": [Member("task")],
            "base_versions": [0],
            "tenants": ["tenant"],
            "dataset": "data",
            "trainer": "trainer",
            "configs": [{}],
            "scalars": ("loss", "accuracy"),
            "encoding": "native",
            "slot_count": 1,
            "compute_units": 1.0,
            "uplink_mbps": 400.0,
            "timeout_seconds": 600.0,
            "train_seconds": 0.0,
            "work_fraction": 1.0,
            "train": not fields.get("evaluate"),
            "evaluate": False,
            "measure_affinity": False,
            "model_digest": compute_digest(self.model),
            "model_size": len(self.model),
            "bulk_address": self.bulk_address,
            "ticket": lease,
        }
        await self.send_message(Grant(lease=lease, **{**defaults, **fields}))

    def drop_control_connection(self) -> None:
        assert self._request.transport is not None
        self._request.transport.abort()

    async def _serve_control(self, request: web.Request) -> web.WebSocketResponse:
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        self._socket, self._request = socket, request
        self.open_connection_count += 1
        try:
            async for frame in socket:
                if isinstance(frame.data, bytes):
                    self._receive_binary(frame.data)
                    continue
                self.received_bytes += frame.data.encode()
                message = msgspec.json.decode(frame.data, type=BoxMessage)
                if not isinstance(message, Heartbeat):
                    self._messages.put_nowait(message)
                    continue
                self.heartbeat_count += 1
                if self.echoes_heartbeats:
                    await socket.send_str(frame.data)
        finally:
            self.open_connection_count -= 1
        return socket

    def _receive_binary(self, payload: bytes) -> None:
        raise AssertionError("this worker accepts neither channels nor inline uploads")

    async def _serve_bulk(self, connection: Connection, request: AnyRequest) -> None:
        self.received_bytes += msgspec.json.encode(request)
        if isinstance(request, Download):
            if not self.blobs.keys() >= set(request.blobs):
                raise LomaraError("not_found", "this worker does not have the blob")
            content = b"".join(map(self.blobs.get, request.blobs)) or self.model
            self.sent_byte_count += len(content) - request.offset
            connection.send_header(Body(len(content) - request.offset))
            await connection.send_body(memoryview(content)[request.offset :])
            return
        if not isinstance(request, Upload):
            raise LomaraError("not_found", "this worker does not have the update")
        connection.send_header(Continue(0))
        body = bytearray(request.size)
        await connection.receive_into(memoryview(body))
        assert compute_digest(body) == request.digest
        self.received_bytes += body
        self.uploads[request.ticket] = (request, bytes(body))
        connection.send_header(Received())
        if self.upload_reply == "receipt":
            connection.send_header(Receipt(request.ticket))
        elif self.upload_reply == "disconnect":
            connection.abort()
        else:
            with send_pending_frames(connection):
                await asyncio.Future()

"""The listening side of the bulk protocol: connection limits, request loop and error replies."""

import asyncio
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from functools import partial

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.protocol.link import MIN_PEER_TIMEOUT_SECONDS
from lomara.transport.channels import Channel
from lomara.transport.connection import Connection
from lomara.transport.listener import Listener
from lomara.transport.messages import (
    IDLE_TIMEOUT_SECONDS,
    PENDING_INTERVAL_SECONDS,
    SERVER_TIMEOUT_SECONDS,
    AnyRequest,
    Failure,
    Pending,
)
from lomara.transport.tls import accept_stream

logger = logging.getLogger(__name__)

_request_decoder: msgspec.json.Decoder[AnyRequest] = msgspec.json.Decoder(AnyRequest)
# Serves one request. It may raise LomaraError only while no body is partly transferred.
RequestHandler = Callable[[AnyRequest], Awaitable[None]]


class _PendingSender:
    """A closure that schedules itself would keep its connection until a garbage collection."""

    def __init__(self, connection: Connection, interval_seconds: float) -> None:
        self._connection = connection
        self._interval_seconds = interval_seconds
        self._schedule_frame()

    def _schedule_frame(self) -> None:
        loop = asyncio.get_running_loop()
        self.timer = loop.call_later(self._interval_seconds, self._send_frame)

    def _send_frame(self) -> None:
        self._connection.send_header(Pending())
        self._schedule_frame()


@contextmanager
def send_pending_frames(
    connection: Connection, interval_seconds: float = PENDING_INTERVAL_SECONDS
) -> Iterator[None]:
    """Show the client that the server is alive while the block waits. The block sends nothing."""
    sender = _PendingSender(connection, interval_seconds)
    try:
        yield
    finally:
        sender.timer.cancel()


async def serve_channel(
    channel: Channel, create_handler: Callable[[Connection], RequestHandler]
) -> None:
    """Serve the channel's only request."""
    connection = Connection(channel)
    try:
        with _answer_failure(connection):
            await create_handler(connection)(await connection.receive_header(_request_decoder))
        channel.finish()
    finally:
        channel.abort()


@contextmanager
def _answer_failure(connection: Connection) -> Iterator[None]:
    try:
        yield
    except LomaraError as error:
        connection.send_header(Failure(error.code, error.message))
    except OSError as error:
        logger.debug("bulk connection ended: %r", error)
        connection.abort()
    except Exception:
        logger.exception("bulk request failed")
        connection.abort()


class BulkServer:
    """create_handler authenticates a new connection, or raises LomaraError."""

    def __init__(
        self, create_handler: Callable[[Connection], RequestHandler], max_connection_count: int
    ) -> None:
        self._create_handler = create_handler
        self._max_connection_count = max_connection_count
        self._tasks: dict[Connection, asyncio.Task[None]] = {}
        self._listeners: list[Listener] = []

    async def listen(self, host: str, port: int, ssl_context: ssl.SSLContext | None) -> int:
        """Start accepting connections, and return the bound port."""
        open_connection = partial(self._open_connection, ssl_context)
        # Other workers wait in the same backlog as the boxes.
        self._listeners.append(Listener(host, port, open_connection, MIN_PEER_TIMEOUT_SECONDS))
        return self._listeners[-1].port

    def get_queue_seconds(self) -> float:
        return max((listener.get_queue_seconds() for listener in self._listeners), default=0.0)

    async def close(self) -> None:
        for listener in self._listeners:
            await listener.close()
        tasks = list(self._tasks.values())
        for connection, task in self._tasks.items():
            connection.abort()
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _open_connection(
        self, ssl_context: ssl.SSLContext | None, accepted: socket.socket
    ) -> None:
        stream = await accept_stream(accepted, SERVER_TIMEOUT_SECONDS, ssl_context)
        connection = Connection(stream)
        self._tasks[connection] = asyncio.create_task(self._serve(connection))

    async def _serve(self, connection: Connection) -> None:
        try:
            with _answer_failure(connection):
                await self._serve_requests(connection)
        finally:
            connection.abort()
            del self._tasks[connection]

    async def _serve_requests(self, connection: Connection) -> None:
        try:
            handle_request = self._create_handler(connection)
        finally:  # Reading the request first lets the client receive a refusal instead of a reset.
            request = await connection.receive_header(_request_decoder)
        if len(self._tasks) > self._max_connection_count:
            raise LomaraError(
                "overloaded", f"the worker has {self._max_connection_count} bulk connections"
            )
        while True:
            with _answer_failure(connection):
                await handle_request(request)
            await connection.drain()
            connection.stream.timeout_seconds = IDLE_TIMEOUT_SECONDS
            request = await connection.receive_header(_request_decoder)
            connection.stream.timeout_seconds = SERVER_TIMEOUT_SECONDS

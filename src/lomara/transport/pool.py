"""Outgoing bulk connections, kept alive between requests."""

import asyncio
import math
import ssl
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import AbstractAsyncContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.transport.channels import Channel
from lomara.transport.connection import Connection
from lomara.transport.dialer import open_stream
from lomara.transport.messages import AnyReply, Failure, Pending, Request
from lomara.transport.proxies import parse_proxy

_reply_decoder: msgspec.json.Decoder[AnyReply] = msgspec.json.Decoder(AnyReply)
_Expected = TypeVar("_Expected")
# A connection that was used within these real seconds is kept beyond max_idle_count. A box with
# short leases would otherwise pay a handshake whenever it alternates between workers.
_RECENT_USE_SECONDS = 5.0
_FIRST_PART_BYTES = 32 * 1024  # Of a body, in its request's write.
_NO_BODY = memoryview(b"")
ConnectLimiter = Callable[[], AbstractAsyncContextManager[object]]


class MalformedReplyError(ConnectionError):
    """The server at the address may be another program, so another worker can still answer."""


async def receive_reply(connection: Connection) -> AnyReply:
    """Return the next reply other than Pending, or raise the Failure as a LomaraError."""
    try:
        while isinstance(reply := await connection.receive_header(_reply_decoder), Pending):
            pass
    except LomaraError as error:
        message = f"the server's answer is not a reply of the bulk protocol: {error.message}"
        raise MalformedReplyError(message) from None
    if isinstance(reply, Failure):
        raise LomaraError(reply.code, reply.message)
    return reply


def expect_reply(reply: AnyReply, expected_type: type[_Expected]) -> _Expected:
    if not isinstance(reply, expected_type):
        raise ConnectionError(f"expected {expected_type.__name__}, received {type(reply).__name__}")
    return reply


def _wake_first_waiter(waiters: deque[asyncio.Future[None]]) -> bool:
    while waiters:
        if not (waiter := waiters.popleft()).done():
            waiter.set_result(None)
            return True
    return False


@dataclass
class _ConnectQueue:
    """The connection attempts to one address, and the requests that wait behind them."""

    attempt_count: int = 0
    waiters: deque[asyncio.Future[None]] = field(default_factory=deque)
    # The requests that have an attempt of their own, and so are older than `waiters`.
    connecting_waiters: deque[asyncio.Future[None]] = field(default_factory=deque)
    progress_time: float = -math.inf  # When the last handshake or request there was complete.


class ConnectionPool:
    """Keeps up to max_idle_count finished connections for later requests, and all recent ones.

    `proxy` is the http:// URL of a CONNECT proxy, optionally with a user and a password.
    `local_host` is the source address of its connections. Each connection attempt runs inside
    `connect_limiter()`, and its timeout starts there.

    While an address has max_attempt_count attempts, a request waits for one to end, or for an idle
    connection. A burst would otherwise queue so many handshakes at a busy server that all time out.
    With such a limit, a request also takes a connection that is released during its own attempt,
    because a busy server answers its established connections first.
    """

    def __init__(
        self,
        ssl_context: ssl.SSLContext | None,
        *,
        timeout_seconds: float,
        max_idle_count: int,
        proxy: str | None = None,
        local_host: str | None = None,
        connect_limiter: ConnectLimiter = nullcontext,
        stream_weight: int = 1,
        max_attempt_count: float = math.inf,
    ) -> None:
        self.ssl_context = ssl_context
        self.timeout_seconds = timeout_seconds
        self._max_idle_count = max_idle_count
        self._proxy = parse_proxy(proxy, "proxy") if proxy else None
        self._local_host = local_host
        self._connect_limiter = connect_limiter
        self._stream_weight = stream_weight
        self._max_attempt_count = max_attempt_count
        self._queues: dict[str, _ConnectQueue] = {}  # By address, while it has attempts or waiters.
        # The address and the time of the last use, least recently used first.
        self._idle: dict[Connection, tuple[str, float]] = {}
        self._active: dict[Connection, str] = {}
        self._spare_attempts: set[asyncio.Task[Connection]] = set()  # No request awaits them.

    async def send_request(
        self,
        address: str,
        request: Request,
        channel: Channel | None = None,
        body: memoryview = _NO_BODY,
    ) -> tuple[Connection, AnyReply]:
        """Return the first reply and its connection, which the caller passes to `use`.

        A `channel` to the worker of `address` replaces a connection of the pool. `body` follows
        the request without a reply in between.
        """
        if channel is not None:
            connection = Connection(channel)
            return connection, await self._exchange(connection, address, request, body)
        if idle := self._take_idle_connection(address):
            with suppress(ConnectionError):  # The server closed it while it was idle.
                return idle, await self._exchange(idle, address, request, body)
        connection = await self._acquire_connection(address)
        return connection, await self._exchange(connection, address, request, body)

    def _take_idle_connection(self, address: str, min_time: float = -math.inf) -> Connection | None:
        """Return the last one that was released, unless that was before min_time."""
        for connection in reversed(self._idle):
            idle_address, use_time = self._idle[connection]
            if idle_address == address and use_time >= min_time:
                del self._idle[connection]
                return connection
        return None

    async def _acquire_connection(self, address: str) -> Connection:
        """Return a new or a just released connection. Time out if no request there progresses."""
        if self._max_attempt_count == math.inf:
            return await self._connect(address, self.timeout_seconds)
        queue = self._queues.setdefault(address, _ConnectQueue())
        start_time, timeout_seconds = time.monotonic(), self.timeout_seconds
        try:
            while queue.attempt_count >= self._max_attempt_count:
                queue.waiters.append(waiter := asyncio.get_running_loop().create_future())
                await waiter  # Each attempt has a timeout, and wakes a waiter.
                queue = self._queues.setdefault(address, queue)
                if connection := self._take_idle_connection(address, start_time):
                    return connection
                silent_seconds = time.monotonic() - max(start_time, queue.progress_time)
                if (timeout_seconds := self.timeout_seconds - silent_seconds) <= 0:
                    raise TimeoutError(f"no connection to {address} in {self.timeout_seconds:g} s")
            queue.attempt_count += 1
        finally:
            self._advance_queue(address, queue)
        attempt = asyncio.create_task(self._connect(address, timeout_seconds))
        attempt.add_done_callback(partial(self._finish_attempt, address, queue))
        try:
            while not attempt.done():
                queue.connecting_waiters.append(waiter := attempt.get_loop().create_future())
                try:
                    await asyncio.wait([attempt, waiter], return_when=asyncio.FIRST_COMPLETED)
                finally:
                    with suppress(ValueError):  # A release has removed it.
                        queue.connecting_waiters.remove(waiter)
                if not attempt.done() and (idle := self._take_idle_connection(address, start_time)):
                    self._keep_attempt(address, attempt)
                    return idle
        except asyncio.CancelledError:
            attempt.cancel()
            self._keep_attempt(address, attempt)  # It may have just succeeded.
            raise
        return attempt.result()

    def _finish_attempt(
        self, address: str, queue: _ConnectQueue, attempt: asyncio.Task[Connection]
    ) -> None:
        queue.attempt_count -= 1
        if not attempt.cancelled() and attempt.exception() is None:
            queue.progress_time = time.monotonic()
        self._advance_queue(address, queue)

    def _advance_queue(self, address: str, queue: _ConnectQueue) -> None:
        if queue.attempt_count < self._max_attempt_count:
            _wake_first_waiter(queue.waiters)
        if not (queue.attempt_count or queue.waiters) and self._queues.get(address) is queue:
            del self._queues[address]

    def _keep_attempt(self, address: str, attempt: asyncio.Task[Connection]) -> None:
        """Its connection becomes idle, unless the pool is closed before."""

        def store_connection(attempt: asyncio.Task[Connection]) -> None:
            is_needed = attempt in self._spare_attempts
            self._spare_attempts.discard(attempt)
            if attempt.cancelled() or attempt.exception():
                return
            if is_needed:
                self._add_idle_connection(address, attempt.result())
            else:
                attempt.result().abort()

        self._spare_attempts.add(attempt)
        attempt.add_done_callback(store_connection)

    @contextmanager
    def use(self, connection: Connection) -> Iterator[None]:
        """Keep the connection for reuse if the block completes the request, else abort it."""
        with self.abort_on_error(connection):
            yield
        self.release(connection)

    @contextmanager
    def abort_on_error(self, connection: Connection) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self._active.pop(connection, None)
            connection.abort()
            raise

    def list_transports(self) -> list[asyncio.Transport]:
        streams = (item.stream for item in (*self._idle, *self._active) if item.is_open)
        return [stream for stream in streams if not isinstance(stream, Channel)]

    def close(self) -> None:
        """Abort every connection, idle or in use. The pool remains usable."""
        for connection in (*self._idle, *self._active):
            connection.abort()
        while self._spare_attempts:
            self._spare_attempts.pop().cancel()
        self._idle.clear()
        self._active.clear()

    def release(self, connection: Connection) -> None:
        """Keep the connection, whose request is complete, for reuse."""
        address = self._active.pop(connection, None)
        if isinstance(connection.stream, Channel):
            connection.stream.finish()
        if address is not None and connection.is_open:
            self._add_idle_connection(address, connection)

    def _add_idle_connection(self, address: str, connection: Connection) -> None:
        self._idle[connection] = (address, now := time.monotonic())
        if queue := self._queues.get(address):
            queue.progress_time = now
            if not _wake_first_waiter(queue.connecting_waiters):
                _wake_first_waiter(queue.waiters)
        while len(self._idle) > self._max_idle_count:
            oldest, (_, use_time) = next(iter(self._idle.items()))
            if now < use_time + _RECENT_USE_SECONDS:
                break
            del self._idle[oldest]
            oldest.abort()

    async def _exchange(
        self, connection: Connection, address: str, request: Request, body: memoryview
    ) -> AnyReply:
        self._active[connection] = address
        connection.stream.timeout_seconds = self.timeout_seconds
        with self.abort_on_error(connection):
            connection.send_header(request, body[:_FIRST_PART_BYTES])
            if len(body) > _FIRST_PART_BYTES:
                await connection.send_body(body[_FIRST_PART_BYTES:])
            return await receive_reply(connection)

    async def _connect(self, address: str, timeout_seconds: float) -> Connection:
        async with self._connect_limiter(), asyncio.timeout(timeout_seconds):
            stream = await open_stream(
                address, self.ssl_context, self.timeout_seconds, self._proxy, self._local_host
            )
        stream.weight = self._stream_weight
        if stream.weight == 1:
            stream.batch_input()
        return Connection(stream)

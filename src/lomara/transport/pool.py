"""Outgoing bulk connections: dialling, HTTP proxy tunnels and keep-alive."""

import asyncio
import base64
import socket
import ssl
from collections.abc import Callable, Iterator
from contextlib import AbstractAsyncContextManager, contextmanager, nullcontext
from functools import partial
from typing import TypeVar

import msgspec
from yarl import URL

from lomara.protocol.addresses import parse_address
from lomara.protocol.errors import LomaraError
from lomara.transport.connection import Connection
from lomara.transport.messages import AnyReply, Failure, Pending, Request

_MAX_PROXY_REPLY_BYTES = 16 * 1024
_reply_decoder: msgspec.json.Decoder[AnyReply] = msgspec.json.Decoder(AnyReply)
_Expected = TypeVar("_Expected")
ConnectLimiter = Callable[[], AbstractAsyncContextManager[object]]


async def receive_reply(connection: Connection) -> AnyReply:
    """Return the next reply other than Pending, or raise the Failure as a LomaraError."""
    while isinstance(reply := await connection.receive_header(_reply_decoder), Pending):
        pass
    if isinstance(reply, Failure):
        raise LomaraError(reply.code, reply.message)
    return reply


def expect_reply(reply: AnyReply, expected_type: type[_Expected]) -> _Expected:
    if not isinstance(reply, expected_type):
        raise ConnectionError(f"expected {expected_type.__name__}, received {type(reply).__name__}")
    return reply


class ConnectionPool:
    """Keeps up to max_idle_count finished connections for later requests.

    `proxy` is the http:// URL of a CONNECT proxy, optionally with a user and a password.
    `local_host` is the source address of direct connections. Each connection attempt runs inside
    `connect_limiter()`, and its timeout starts there.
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
    ) -> None:
        self.ssl_context = ssl_context
        self._timeout_seconds = timeout_seconds
        self._max_idle_count = max_idle_count
        self._proxy = URL(proxy) if proxy else None
        self._local_host = local_host
        self._connect_limiter = connect_limiter
        self._idle: dict[Connection, str] = {}  # Addresses, least recently used first.
        self._active: dict[Connection, str] = {}

    async def send_request(self, address: str, request: Request) -> tuple[Connection, AnyReply]:
        """Return the first reply and its connection, which the caller passes to `use`."""
        for connection in reversed(self._idle):
            if self._idle[connection] == address:
                del self._idle[connection]
                try:
                    return connection, await self._exchange(connection, address, request)
                except ConnectionError:
                    break  # The server closed it while it was idle.
        connection = await self._connect(address)
        return connection, await self._exchange(connection, address, request)

    @contextmanager
    def use(self, connection: Connection) -> Iterator[None]:
        """Keep the connection for reuse if the block completes the request, else abort it."""
        with self.abort_on_error(connection):
            yield
        self._release(connection)

    @contextmanager
    def abort_on_error(self, connection: Connection) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self.discard(connection)
            raise

    def discard(self, connection: Connection) -> None:
        self._active.pop(connection, None)
        connection.abort()

    def list_transports(self) -> list[asyncio.Transport]:
        return [item.transport for item in (*self._idle, *self._active) if item.is_open]

    def close(self) -> None:
        """Abort every connection, idle or in use. The pool remains usable."""
        for connection in (*self._idle, *self._active):
            connection.abort()
        self._idle.clear()
        self._active.clear()

    def _release(self, connection: Connection) -> None:
        address = self._active.pop(connection, None)
        if address is None or not connection.is_open:
            return
        self._idle[connection] = address
        if len(self._idle) > self._max_idle_count:
            oldest = next(iter(self._idle))
            del self._idle[oldest]
            oldest.abort()

    async def _exchange(self, connection: Connection, address: str, request: Request) -> AnyReply:
        self._active[connection] = address
        with self.abort_on_error(connection):
            connection.send_header(request)
            return await receive_reply(connection)

    async def _connect(self, address: str) -> Connection:
        host, port = parse_address(address)
        connect = partial(
            asyncio.get_running_loop().create_connection,
            partial(Connection, self._timeout_seconds),
            ssl=self.ssl_context,
            server_hostname=host if self.ssl_context else None,
        )
        connection: Connection
        async with self._connect_limiter(), asyncio.timeout(self._timeout_seconds):
            if self._proxy is not None:
                _, connection = await connect(sock=await self._open_tunnel(self._proxy, address))
            else:
                local_address = (self._local_host, 0) if self._local_host else None
                _, connection = await connect(host, port, local_addr=local_address)
        return connection

    async def _open_tunnel(self, proxy: URL, address: str) -> socket.socket:
        lines = [f"CONNECT {address} HTTP/1.1", f"Host: {address}"]
        if proxy.user is not None:
            credentials = base64.b64encode(f"{proxy.user}:{proxy.password or ''}".encode())
            lines.append(f"Proxy-Authorization: Basic {credentials.decode()}")
        reader, writer = await asyncio.open_connection(
            proxy.host, proxy.port, limit=_MAX_PROXY_REPLY_BYTES
        )
        try:
            writer.write("\r\n".join([*lines, "", ""]).encode())
            status_line = (await reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")[0]
            if not status_line.partition(b" ")[2].startswith(b"2"):
                raise ConnectionRefusedError(
                    f"proxy {proxy.host} answered CONNECT {address} with {status_line[:100]!r}"
                )
            tunnel: socket.socket = writer.get_extra_info("socket").dup()
            return tunnel
        except (asyncio.IncompleteReadError, asyncio.LimitOverrunError):
            raise ConnectionResetError(f"proxy {proxy.host} sent no valid HTTP reply") from None
        finally:
            writer.transport.abort()

"""HTTPS requests whose retries cannot overload a slow server.

Cancelling a request closes its connection, so each retry would cost a TLS handshake, and a server
that is starting or short of CPU would do nothing else. Here a request outlives its caller, so that
its connection is reused, and each server gets one handshake at a time.
"""

import asyncio
import ssl
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from types import SimpleNamespace

import aiohttp

MAX_REQUESTS_PER_SERVER = 16
# etcd answers a request that it forwarded to a dead leader after 5.8 s.
ABANDONED_REQUEST_SECONDS = 7.0


@dataclass
class _Server:
    handshake_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    slots: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_REQUESTS_PER_SERVER)
    )


@dataclass
class _Request:
    server: _Server
    has_connection: bool = False
    is_connecting: bool = False

    def end_handshake(self) -> None:
        if self.is_connecting:
            self.is_connecting = False
            self.server.handshake_lock.release()


class ConnectionPool:
    def __init__(self, ssl_context: ssl.SSLContext, headers: Mapping[str, str] | None = None):
        self._ssl_context = ssl_context
        self._headers = headers
        self._session: aiohttp.ClientSession | None = None
        self._servers: defaultdict[str, _Server] = defaultdict(_Server)
        self._tasks: set[asyncio.Task[tuple[int, bytes]]] = set()

    async def aclose(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        if self._session is not None:
            await self._session.close()

    async def send_request(
        self, origin: str, path: str, body: bytes | None, timeout: float
    ) -> tuple[int, bytes]:
        """POST body, or GET. Return the status and the content; raise ClientError or OSError."""
        request = _Request(self._servers[origin])
        task = asyncio.create_task(self._run_request(request, f"{origin}/{path}", body))
        self._tasks.add(task)
        task.add_done_callback(self._forget_task)
        try:
            await asyncio.wait([task], timeout=timeout)
        finally:
            if not request.has_connection:
                task.cancel()
            elif not task.done():
                asyncio.get_running_loop().call_later(ABANDONED_REQUEST_SECONDS, task.cancel)
        if not task.done() or task.cancelled():
            raise TimeoutError
        return task.result()

    def _forget_task(self, task: asyncio.Task[tuple[int, bytes]]) -> None:
        self._tasks.discard(task)
        if not task.cancelled():
            task.exception()  # Marks the error of an abandoned request as handled.

    async def _run_request(
        self, request: _Request, url: str, body: bytes | None
    ) -> tuple[int, bytes]:
        self._session = self._session or self._create_session()
        method, payload = ("GET", None) if body is None else ("POST", aiohttp.BytesPayload(body))
        try:
            async with (
                request.server.slots,
                self._session.request(
                    method, url, data=payload, trace_request_ctx={"request": request}
                ) as response,
            ):
                return response.status, await response.read()
        except UnicodeError as error:  # From the resolver, for a malformed host in the node list.
            raise OSError(f"cannot resolve the host of {url}: {error}") from error
        finally:
            request.end_handshake()

    def _create_session(self) -> aiohttp.ClientSession:
        trace = aiohttp.TraceConfig()
        trace.on_connection_create_start.append(_begin_handshake)
        trace.on_connection_create_end.append(_record_connection)
        trace.on_connection_reuseconn.append(_record_connection)
        connector = aiohttp.TCPConnector(ssl=self._ssl_context, limit=0)
        return aiohttp.ClientSession(
            connector=connector, headers=self._headers, trace_configs=[trace]
        )


async def _begin_handshake(session: object, context: SimpleNamespace, event: object) -> None:
    request: _Request = context.trace_request_ctx["request"]
    await request.server.handshake_lock.acquire()
    request.has_connection = request.is_connecting = True


async def _record_connection(session: object, context: SimpleNamespace, event: object) -> None:
    request: _Request = context.trace_request_ctx["request"]
    request.has_connection = True
    request.end_handshake()

"""A box's way to the cluster: credentials, coordinator requests and control connections."""

import asyncio
import contextlib
import errno
import math
import os
import random
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from http import HTTPStatus
from typing import Self, TypeVar

import aiohttp
import msgspec
from aiohttp import hdrs

from lomara.agent.control import ControlConnection, HeartbeatTimers
from lomara.agent.gateways import KnownGateways
from lomara.agent.pacing import Link, Pacer
from lomara.protocol.api import Authorities, Endpoints, ErrorResponse
from lomara.protocol.box import CONTROL_PATH
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.clock import ClusterClock
from lomara.protocol.duplicates import STANDBY_HEADER
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.gateways import split_gateway_address
from lomara.protocol.routes import GET_ENDPOINTS, Route
from lomara.protocol.versions import VERSION_HEADER
from lomara.runtime.version import get_version
from lomara.security.credentials import describe_tls_error
from lomara.transport.box_client import BoxTransferClient
from lomara.transport.dialer import open_stream
from lomara.transport.proxies import parse_proxy
from lomara.transport.upgrade import request_upgrade

# Real seconds.
_REQUEST_TIMEOUT_SECONDS = 5.0
_STALL_SECONDS = 15.0
_MIN_REFRESH_INTERVAL_SECONDS = 1.0
_TRANSFER_TIMEOUT_SECONDS = 5.0
_MAX_PERMIT_SECONDS = 1.0
_HANDSHAKE_PERMIT_COUNT = 32
_DOWNLOAD_CHUNK_BYTES = 1 << 16

_Response = TypeVar("_Response")
_BodyReader = Callable[[aiohttp.ClientResponse], Awaitable[bytes]]


def describe_error(error: BaseException) -> str:
    if isinstance(error, aiohttp.ClientHttpProxyError):
        return f"the proxy answered {error.status} {error.message}"
    if description := describe_tls_error(error):
        return description
    if isinstance(error, aiohttp.ClientConnectorError):
        # Its own text has the repr of the SSL context. The host is the proxy's, if there is one.
        cause = error.os_error
        is_system_error = cause.errno in errno.errorcode and not isinstance(cause, ssl.SSLError)
        reason = os.strerror(cause.errno or 0) if is_system_error else cause
        return f"cannot connect to {error.host} port {error.port}: {reason}"
    return str(error) or type(error).__name__


class HandshakeLimiter:
    """Queues connection attempts, because a TLS handshake takes milliseconds of CPU.

    Thousands at once would block the event loop until they, and every heartbeat, timed out.
    """

    def __init__(self) -> None:
        self._semaphore = asyncio.Semaphore(_HANDSHAKE_PERMIT_COUNT)

    @contextlib.asynccontextmanager
    async def hold_permit(self) -> AsyncIterator[None]:
        """The permit expires, so that attempts at a silent worker do not block the others."""
        await self._semaphore.acquire()
        is_held = True

        def release_permit() -> None:
            nonlocal is_held
            if is_held:
                is_held = False
                self._semaphore.release()

        timer = asyncio.get_running_loop().call_later(_MAX_PERMIT_SECONDS, release_permit)
        try:
            yield
        finally:
            timer.cancel()
            release_permit()


class Connector:
    """Makes outbound connections only. The simulated boxes of a process share one.

    `insecure` omits TLS on worker ports. `proxy` is the URL of an HTTP CONNECT proxy, and
    local_host the source address of direct connections.
    """

    def __init__(
        self,
        coordinators: Sequence[str],
        ssl_context: ssl.SSLContext,
        *,
        insecure: bool = False,
        proxy: str | None = None,
        local_host: str | None = None,
    ) -> None:
        self._ssl_context = ssl_context
        self.gateways = KnownGateways()
        self.gateway_authority = ""  # PEM. It comes with the first list of gateways.
        self.authorities: Authorities | None = None  # The last that a coordinator has described.
        self.control_addresses: list[str] = []
        # Only a simulated fleet has boxes in several cells.
        self.site_cells: dict[str, int] = {}
        self.cell_addresses: dict[int, list[str]] = {}
        self.coordinators = tuple(coordinators)  # Replaced when the cluster's nodes change.
        self._insecure = insecure
        self._proxy_setting = proxy
        self._proxy = parse_proxy(proxy, "proxy") if proxy else None
        self._partial_downloads: dict[str, bytearray] = {}  # By path.
        self._local_host = local_host
        # Separate queues keep a reconnection from waiting behind transfers.
        self._control_limiter = HandshakeLimiter()
        self._bulk_limiter = HandshakeLimiter()
        self._heartbeat_timers = HeartbeatTimers()
        self._refresh_lock = asyncio.Lock()
        self._next_refresh_time = 0.0
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                limit=0, force_close=True, local_addr=(local_host, 0) if local_host else None
            ),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    @property
    def ssl_context(self) -> ssl.SSLContext:
        return self._ssl_context

    @ssl_context.setter
    def ssl_context(self, context: ssl.SSLContext) -> None:
        """Replace it when the certificate is renewed."""
        self._ssl_context = context
        if self.gateway_authority:
            # That CA gives no certificate a server name but the one that is derived from its site.
            context.load_verify_locations(cadata=self.gateway_authority)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._session.close()

    def create_transfer_client(self, slot_count: int) -> BoxTransferClient:
        return BoxTransferClient(
            None if self._insecure else self.ssl_context,
            timeout_seconds=_TRANSFER_TIMEOUT_SECONDS,
            # A lease starts while its predecessor's connection still waits for the answer.
            max_idle_count=slot_count + 1,
            proxy=self._proxy_setting,
            local_host=self._local_host,
            connect_limiter=self._bulk_limiter.hold_permit,
        )

    async def open_control_connection(
        self, address: str, timeout_seconds: float, *, is_standby: bool = False
    ) -> ControlConnection:
        headers = {VERSION_HEADER: get_version()} | ({STANDBY_HEADER: "1"} if is_standby else {})
        ssl_context = None if self._insecure else self.ssl_context
        async with self._control_limiter.hold_permit(), asyncio.timeout(timeout_seconds):
            stream = await open_stream(
                address, ssl_context, timeout_seconds, self._proxy, self._local_host
            )
            try:
                received_bytes = await request_upgrade(
                    stream, split_gateway_address(address)[1], CONTROL_PATH, headers
                )
                if ssl_context not in (None, self.ssl_context):
                    raise ConnectionError("the certificate was renewed during the handshake")
            except BaseException:
                stream.abort()
                raise
        return ControlConnection(address, stream, received_bytes, self._heartbeat_timers)

    def list_control_addresses(self, site: str) -> list[str]:
        """Return those of the workers that may serve the site."""
        if not self.cell_addresses:
            return self.control_addresses
        return self.cell_addresses.get(self.site_cells.get(site, ROOT_CELL), [])

    async def refresh_control_addresses(self) -> None:
        """Ask a coordinator for the live workers. Concurrent callers share one request."""
        request_time = time.monotonic()
        async with self._refresh_lock:
            if request_time < self._next_refresh_time:
                return
            try:
                endpoints = await self.send_request(GET_ENDPOINTS)
            finally:
                self._next_refresh_time = time.monotonic() + _MIN_REFRESH_INTERVAL_SECONDS
            self.control_addresses = endpoints.control_addresses or self.control_addresses
            self.site_cells = endpoints.site_cells
            self.cell_addresses |= endpoints.cell_addresses
            for site, gateways in endpoints.gateways.items():
                self.gateways.update(site, gateways)
            self.record_authorities(endpoints)

    def record_authorities(self, endpoints: Endpoints) -> None:
        self.authorities = endpoints.authorities or self.authorities
        if endpoints.gateway_authority not in ("", self.gateway_authority):
            self.gateway_authority = endpoints.gateway_authority
            self.ssl_context = self._ssl_context

    async def send_request(
        self, route: Route[_Response], body: msgspec.Struct | None = None, **parameters: str
    ) -> _Response:
        data = None if body is None else msgspec.json.encode(body)
        timeout = aiohttp.ClientTimeout(_REQUEST_TIMEOUT_SECONDS)
        decoder = msgspec.json.Decoder(route.response)
        path = route.format_path(**parameters)
        return await self._try_coordinators(route.method, path, data, timeout, decoder.decode)

    async def download(self, path: str, downlink: Link, clock: ClusterClock) -> bytes:
        """Only a stall times out, because a slow link may need minutes.

        It resumes after a dropped connection, and also in the next call, so the content of `path`
        must be immutable.
        """
        content, headers = self._partial_downloads.pop(path, bytearray()), dict[str, str]()

        def set_range() -> None:
            headers[hdrs.RANGE] = f"bytes={len(content)}-"

        async def read_body(response: aiohttp.ClientResponse) -> bytes:
            if not response.ok:
                return await response.read()
            if response.status != HTTPStatus.PARTIAL_CONTENT:
                content.clear()
            start_offset = len(content)
            try:
                with Pacer(downlink, downlink.mbps, 0, math.inf, clock) as pacer:
                    async for part in response.content.iter_chunked(_DOWNLOAD_CHUNK_BYTES):
                        content.extend(part)
                        while (size := len(content) - start_offset - pacer.moved_bytes) > 0:
                            await pacer.acquire(size)
            finally:
                set_range()
            return bytes(content)

        timeout = aiohttp.ClientTimeout(connect=_REQUEST_TIMEOUT_SECONDS, sock_read=_STALL_SECONDS)
        set_range()
        while True:
            previous_size = len(content)
            try:
                return await self._try_coordinators(
                    "GET", path, None, timeout, bytes, read_body, headers
                )
            except LomaraError as error:
                if error.code != "unavailable":
                    raise
                if len(content) <= previous_size:
                    self._partial_downloads = {path: content}  # At most one, to bound memory.
                    raise

    async def _try_coordinators(
        self,
        method: str,
        path: str,
        data: bytes | None,
        timeout: aiohttp.ClientTimeout,
        decode: Callable[[bytes], _Response],
        read_body: _BodyReader = aiohttp.ClientResponse.read,
        headers: Mapping[str, str] | None = None,
    ) -> _Response:
        """Try each coordinator once, in random order."""
        failures = []
        for address in random.sample(self.coordinators, len(self.coordinators)):
            try:
                async with self._session.request(
                    method,
                    f"https://{address}{path}",
                    data=data,
                    headers={"Content-Type": "application/json", **(headers or {})},
                    ssl=self.ssl_context,
                    proxy=self._proxy.url if self._proxy else None,
                    proxy_headers=self._proxy.headers if self._proxy else None,
                    timeout=timeout,
                ) as response:
                    content = await read_body(response)
                if response.ok:
                    return decode(content)
                refusal = msgspec.json.decode(content, type=ErrorResponse)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                failures.append(f"{address}: {describe_error(error)}")
                continue
            if refusal.code not in RETRYABLE_CODES:
                raise LomaraError(refusal.code, refusal.message)
            failures.append(f"{address}: {refusal.message}")
        raise LomaraError("unavailable", f"no coordinator answered ({'; '.join(failures)})")

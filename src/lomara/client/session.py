"""HTTPS requests that fail over between coordinators."""

import contextlib
import os
import secrets
import ssl
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar
from urllib.parse import urlencode

import msgspec
import urllib3

from lomara.client.specs import check_finite, convert_numpy_value
from lomara.client.stalls import ExtendedTimeoutSocket, handle_stalls
from lomara.protocol import api
from lomara.protocol.errors import RETRYABLE_CODES, ErrorCode, LomaraError
from lomara.protocol.routes import GET_HEALTH, GET_READINESS, Route
from lomara.security.credentials import Credentials, describe_tls_error
from lomara.transport.proxies import find_environment_proxy

T = TypeVar("T")
Response = urllib3.BaseHTTPResponse

CONNECT_TIMEOUT_SECONDS = 2.0
# A new session first gives each coordinator this long to accept a connection, so that a machine
# that is down does not cost every command the full timeout. That follows if none is so quick.
QUICK_CONNECT_SECONDS = 0.4
READ_TIMEOUT_SECONDS = 5.0
TRANSFER_TIMEOUT_SECONDS = 120.0  # Without progress, unless the coordinator is storing an upload.
_UPLOAD_PROBE_COUNT = 3
_RETRY_INTERVAL_SECONDS = 0.2
_MAX_CLOCK_READ_SECONDS = 0.1  # A slower read is repeated once.
_MAX_IDLE_CONNECTIONS = 20  # A backup has as many threads.
_CHUNK_BYTES = 1 << 14
_TIMEOUT_ERRORS = (TimeoutError, urllib3.exceptions.TimeoutError)  # The second is via a proxy.
_UNDECIDED_CODES = ("no_quorum", "unavailable")  # The action may be in a log or on its way.
_CLOSED_MESSAGE = "the connection was closed without a response"
# asyncio's TLS servers send no alert when they refuse a client's certificate.
_CLOSED_ADVICE = (
    ". If the cluster is running, it may no longer trust this profile's authority, as after a "
    "rotation; an operator can then run `lomara user invite`"
)


class Session:
    """Sends each request to the last coordinator that answered. Threads may share a session."""

    def __init__(
        self,
        credentials: Credentials | ssl.SSLContext,
        coordinators: Sequence[str],
        retry_seconds: float,
    ) -> None:
        self._retry_seconds = retry_seconds
        self._addresses = tuple(coordinators)
        context = (
            credentials
            if isinstance(credentials, ssl.SSLContext)
            else credentials.create_client_context()
        )
        context.sslsocket_class = ExtendedTimeoutSocket
        self._context = context
        self._create_pools()
        self._preferred_index = 0
        self._has_answer = False

    def _create_pools(self) -> None:
        self._pools = [_create_pool(address, self._context) for address in self._addresses]
        self._process_id = os.getpid()

    def close(self) -> None:
        for pool in self._pools:
            pool.clear()

    def call(
        self, route: Route[T], request: msgspec.Struct | None = None, **parameters: str | int
    ) -> T:
        """Call a JSON route. `parameters` fill in the route's path."""
        path = route.format_path(**parameters)
        body = []
        if route.method == "GET" and request is not None:
            fields = msgspec.structs.asdict(request).items()
            path += "?" + urlencode({key: value for key, value in fields if value is not None})
        elif request is not None:
            table = msgspec.to_builtins(request, enc_hook=convert_numpy_value)
            check_finite(table)
            body = [msgspec.json.encode(table)]
        return self.send(route.method, path, lambda reply: decode_reply(reply, route), body)

    def send(
        self,
        method: str,
        path: str,
        read: Callable[[Response], T],
        body: Sequence[bytes | memoryview] = (),
        *,
        is_transfer: bool = False,
        should_retry: bool = True,
    ) -> T:
        """Return read(response). After a failure `read` is called again with a new response.

        Every coordinator is tried at least once, and with should_retry for retry_seconds.
        All attempts of an action carry one idempotency key, so that it takes effect once, and the
        cluster time before the first, so that the leader can tell what a late one has missed.
        """
        headers, needs_start_time = {}, method != "GET"
        body_size = sum(map(len, body))
        if method != "GET":
            headers = {
                api.IDEMPOTENCY_HEADER: secrets.token_hex(16),
                "Content-Length": str(body_size),
                "Content-Type": "application/octet-stream" if is_transfer else "application/json",
            }
        upload_key = headers.get(api.IDEMPOTENCY_HEADER, "")
        is_searching, is_outcome_unknown = not self._has_answer, False
        call_time = time.monotonic()
        deadline = call_time + self._retry_seconds
        while True:
            errors: dict[str, LomaraError] = {}
            first_index, count = self._preferred_index, len(self._pools)
            attempts = deque(((first_index + step) % count, is_searching) for step in range(count))
            is_searching = False
            while attempts:
                index, is_quick = attempts.popleft()
                connect_seconds = QUICK_CONNECT_SECONDS if is_quick else CONNECT_TIMEOUT_SECONDS
                timeout = urllib3.Timeout(connect=connect_seconds, read=READ_TIMEOUT_SECONDS)
                try:
                    if needs_start_time:
                        headers |= self._fetch_start_headers(index, connect_seconds, call_time)
                        needs_start_time = False
                    should_wait = partial(self._should_wait, index, upload_key)
                    with handle_stalls(should_wait if is_transfer else None):
                        result = self._send_once(index, method, path, headers, body, timeout, read)
                except LomaraError as error:
                    if error.code not in RETRYABLE_CODES and error.code != "corrupt":
                        raise
                    errors[self._addresses[index]] = error
                except urllib3.exceptions.HTTPError as error:
                    errors[self._addresses[index]] = _convert_connection_error(error)
                    if is_quick and isinstance(error.__cause__, _TIMEOUT_ERRORS):
                        attempts.append((index, False))
                else:
                    self._preferred_index, self._has_answer = index, True
                    return result
                if method != "GET" and not needs_start_time:  # The action itself was sent.
                    is_outcome_unknown |= errors[self._addresses[index]].code in _UNDECIDED_CODES
            is_permanent = all(error.code == "unauthenticated" for error in errors.values())
            if is_permanent or not should_retry or time.monotonic() >= deadline:
                raise _combine_errors(errors, is_outcome_unknown)
            time.sleep(_RETRY_INTERVAL_SECONDS)

    def _should_wait(self, index: int, upload_key: str, stalled_seconds: float) -> bool:
        """A transfer leaves a coordinator only if that is silent while another one answers."""
        if stalled_seconds >= TRANSFER_TIMEOUT_SECONDS:
            return bool(upload_key) and self._has_upload(index, upload_key)
        if stalled_seconds < READ_TIMEOUT_SECONDS:
            return True
        others = (other for other in range(len(self._pools)) if other != index)
        # In the other order, a network stall that ends between the probes would restart it.
        return not any(map(self._is_responsive, others)) or self._is_responsive(index)

    def _has_upload(self, index: int, upload_key: str) -> bool:
        """An upload is answered only once it is replicated, which a slow link can make long."""
        path = f"{GET_HEALTH.path}?{urlencode({'upload': upload_key})}"
        read = partial(decode_reply, route=GET_HEALTH)
        timeout = urllib3.Timeout(connect=READ_TIMEOUT_SECONDS, read=READ_TIMEOUT_SECONDS)
        # The link may be saturated, and a wrong answer repeats the whole upload.
        for _ in range(_UPLOAD_PROBE_COUNT):
            with (
                handle_stalls(None),
                contextlib.suppress(LomaraError, urllib3.exceptions.HTTPError),
            ):
                return self._send_once(index, "GET", path, {}, (), timeout, read).has_upload
        return False

    def _is_responsive(self, index: int) -> bool:
        timeout = urllib3.Timeout(connect=CONNECT_TIMEOUT_SECONDS, read=CONNECT_TIMEOUT_SECONDS)
        try:
            with handle_stalls(None), contextlib.suppress(LomaraError):  # A refusal is an answer.
                self._send_once(index, "GET", GET_HEALTH.path, {}, (), timeout, lambda x: x.read())
        except urllib3.exceptions.HTTPError:
            return False
        return True

    def _fetch_start_headers(
        self, index: int, connect_seconds: float, call_time: float
    ) -> dict[str, str]:
        """Convert the monotonic call_time to a cluster time, which is late by at most one read."""
        route, read = GET_READINESS, partial(decode_reply, route=GET_READINESS)
        timeout = urllib3.Timeout(connect=connect_seconds, read=READ_TIMEOUT_SECONDS)
        for _ in range(2):
            send_time = time.monotonic()
            path = f"{route.path}?age_seconds={send_time - call_time:.6f}"
            start_time = self._send_once(index, "GET", path, {}, (), timeout, read).cluster_time
            if time.monotonic() < send_time + _MAX_CLOCK_READ_SECONDS:
                break
        return {} if start_time is None else {api.START_TIME_HEADER: repr(start_time)}

    def _send_once(
        self,
        index: int,
        method: str,
        path: str,
        headers: dict[str, str],
        body: Sequence[bytes | memoryview],
        timeout: urllib3.Timeout,
        read: Callable[[Response], T],
    ) -> T:
        if self._process_id != os.getpid():
            # On an inherited connection, a forked child can read another process's response.
            self._create_pools()
        response = self._pools[index].urlopen(
            method,
            f"https://{self._addresses[index]}{path}",
            body=_split_body(body) if body else None,
            headers=headers,
            timeout=timeout,
            retries=False,
            redirect=False,
            preload_content=False,
        )
        # A fully read response has already returned its connection to the pool.
        with contextlib.closing(response):
            if response.status >= 300:
                raise _decode_error(response)
            return read(response)


def decode_reply(response: Response, route: Route[T]) -> T:
    try:
        return msgspec.json.decode(response.read(), type=route.response)
    except msgspec.DecodeError as error:
        raise LomaraError("invalid", f"unexpected response to {route.name}: {error}") from error


def _split_body(body: Sequence[bytes | memoryview]) -> list[memoryview]:
    """Return small chunks, because the socket's timeout applies to each whole write."""
    views = [memoryview(part) for part in body]
    return [view[i : i + _CHUNK_BYTES] for view in views for i in range(0, len(view), _CHUNK_BYTES)]


def _create_pool(address: str, context: ssl.SSLContext) -> urllib3.PoolManager:
    proxy = find_environment_proxy(address)
    if proxy is None:
        return urllib3.PoolManager(ssl_context=context, maxsize=_MAX_IDLE_CONNECTIONS)
    proxy_context = None
    if proxy.url.scheme == "https":  # The tunnel's TLS has no socket, so this one times out.
        proxy_context = urllib3.util.create_urllib3_context()
        proxy_context.load_default_certs()
        proxy_context.sslsocket_class = ExtendedTimeoutSocket
    return urllib3.ProxyManager(
        str(proxy.url),
        proxy_headers=proxy.headers,
        proxy_ssl_context=proxy_context,
        ssl_context=context,
        maxsize=_MAX_IDLE_CONNECTIONS,
    )


def _decode_error(response: Response) -> LomaraError:
    try:
        body = msgspec.json.decode(response.read(), type=api.ErrorResponse)
    except msgspec.DecodeError:
        code: ErrorCode = "unavailable" if response.status >= 500 else "invalid"
        return LomaraError(code, f"HTTP status {response.status}")
    return LomaraError(body.code, body.message)


def _convert_connection_error(error: urllib3.exceptions.HTTPError) -> LomaraError:
    if description := describe_tls_error(error):
        return LomaraError("unauthenticated", description)
    cause = error.__cause__ or error.__context__ or error
    if isinstance(cause, ConnectionResetError | ssl.SSLEOFError):
        return LomaraError("unavailable", _CLOSED_MESSAGE)
    return LomaraError("unavailable", getattr(cause, "strerror", None) or str(cause))


def _combine_errors(errors: dict[str, LomaraError], is_outcome_unknown: bool) -> LomaraError:
    """Report every coordinator's error, under the most specific code."""
    codes = [error.code for error in errors.values() if error.code != "unavailable"]
    details = "; ".join(f"{address}: {error.message}" for address, error in errors.items())
    advice = _CLOSED_ADVICE * all(error.message == _CLOSED_MESSAGE for error in errors.values())
    if is_outcome_unknown:
        advice += ". The action may still take effect, so check before you repeat it"
    message = f"no coordinator served the request ({details}){advice}"
    return LomaraError(codes[0] if codes else "unavailable", message)

"""The HTTP exchanges that turn a SocketStream into a WebSocket (RFC 6455) or a proxy's tunnel."""

import base64
import hashlib
import secrets
from http import HTTPStatus
from typing import NamedTuple

from lomara.protocol.errors import LomaraError
from lomara.transport.proxies import Proxy
from lomara.transport.stream import SocketStream

MAX_HEAD_BYTES = 16 * 1024
_READ_BYTES = 1024
_ACCEPT_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
_VERSION = "13"
_UPGRADE_HEADERS = {"Upgrade": "websocket", "Connection": "Upgrade"}


class Head(NamedTuple):
    """The part of a request or a response that precedes its body."""

    start_line: str
    headers: dict[str, str]  # By lowercase name.
    following_bytes: bytes  # Read beyond the head.


async def receive_head(stream: SocketStream) -> Head:
    received, buffer = b"", memoryview(bytearray(_READ_BYTES))
    while True:
        byte_count = stream.read_into(buffer)
        received += buffer[:byte_count]
        head, separator, following_bytes = received.partition(b"\r\n\r\n")
        if separator:
            break
        if len(received) > MAX_HEAD_BYTES:
            raise ConnectionError(f"the HTTP head exceeds {MAX_HEAD_BYTES} bytes")
        if byte_count < _READ_BYTES:
            await stream.wait_until_readable(1)
    start_line, *lines = head.decode("latin-1").split("\r\n")
    fields = (line.partition(":") for line in lines)
    headers = {name.lower(): value.strip() for name, _, value in fields}
    return Head(start_line, headers, following_bytes)


async def request_tunnel(stream: SocketStream, proxy: Proxy, address: str) -> None:
    """Return once the proxy relays to `address`, whose server must not send first."""
    headers = {"Host": address} | proxy.headers
    stream.write(_encode_head(f"CONNECT {address} HTTP/1.1", headers))
    status_line = (await receive_head(stream)).start_line
    if not status_line.partition(" ")[2].startswith("2"):
        raise ConnectionRefusedError(
            f"proxy {proxy.url.host} answered CONNECT {address} with {status_line[:100]!r}"
        )


async def request_upgrade(stream: SocketStream, address: str, path: str) -> Head:
    """Return the server's acceptance, or raise ConnectionError."""
    key = base64.b64encode(secrets.token_bytes(16)).decode()
    headers = {"Host": address, "Sec-WebSocket-Key": key, "Sec-WebSocket-Version": _VERSION}
    stream.write(_encode_head(f"GET {path} HTTP/1.1", headers | _UPGRADE_HEADERS))
    response = await receive_head(stream)
    status = response.start_line.partition(" ")[2]
    if not status.startswith("101"):
        raise ConnectionRefusedError(f"{address} answered the upgrade with {status[:100]!r}")
    if response.headers.get("sec-websocket-accept") != _compute_acceptance(key):
        raise ConnectionError(f"{address} sent a wrong Sec-WebSocket-Accept header")
    return response


def accept_upgrade(stream: SocketStream, request: Head) -> None:
    """Raise LomaraError, and send nothing, if `request` does not ask for a WebSocket."""
    headers = request.headers
    key = headers.get("sec-websocket-key")
    is_upgrade = headers.get("upgrade", "").lower() == "websocket"
    if not (key and is_upgrade and headers.get("sec-websocket-version") == _VERSION):
        raise LomaraError("invalid", f"expected an upgrade to WebSocket version {_VERSION}")
    response_headers = _UPGRADE_HEADERS | {"Sec-WebSocket-Accept": _compute_acceptance(key)}
    stream.write(_encode_head(_format_status(HTTPStatus.SWITCHING_PROTOCOLS), response_headers))


async def send_json_response(stream: SocketStream, status: int, body: bytes) -> None:
    """Send the connection's only response. The caller then closes the stream."""
    headers = {
        "Content-Type": "application/json",
        "Content-Length": str(len(body)),
        "Connection": "close",
    }
    stream.write(_encode_head(_format_status(HTTPStatus(status)), headers) + body)
    await stream.drain()


def _format_status(status: HTTPStatus) -> str:
    return f"HTTP/1.1 {status.value} {status.phrase}"


def _encode_head(start_line: str, headers: dict[str, str]) -> bytes:
    lines = [start_line, *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    return "\r\n".join(lines).encode()


def _compute_acceptance(key: str) -> str:
    digest = hashlib.sha1((key + _ACCEPT_SUFFIX).encode("latin-1"), usedforsecurity=False).digest()
    return base64.b64encode(digest).decode()

"""The HTTP exchanges that turn a SocketStream into a WebSocket (RFC 6455) or a proxy's tunnel."""

from http import HTTPStatus
from typing import NamedTuple

import h11
from websockets.utils import accept_key, generate_key

from lomara.protocol.errors import LomaraError
from lomara.transport.proxies import Proxy
from lomara.transport.stream import SocketStream

MAX_HEAD_BYTES = 16 * 1024
_READ_BYTES = 1024
_VERSION = "13"
_UPGRADE_HEADERS = {"Upgrade": "websocket", "Connection": "Upgrade"}

_Response = h11.InformationalResponse | h11.Response


class Request(NamedTuple):
    """The head of a request, and the means to answer it."""

    method: str
    path: str
    headers: dict[str, str]  # By lowercase name.
    following_bytes: bytes  # Read beyond the head.
    connection: h11.Connection


async def receive_request(stream: SocketStream) -> Request:
    connection = h11.Connection(h11.SERVER, MAX_HEAD_BYTES)
    head = await _receive_head(stream, connection)
    assert isinstance(head, h11.Request)
    if not {b"content-length", b"transfer-encoding"} & dict(head.headers).keys():
        connection.next_event()  # The end of a request without a body.
    path = head.target.decode("latin-1").partition("?")[0]
    following_bytes = connection.trailing_data[0]
    return Request(head.method.decode(), path, _decode_headers(head), following_bytes, connection)


async def request_tunnel(stream: SocketStream, proxy: Proxy, address: str) -> None:
    """Return once the proxy relays to `address`, whose server must not send first."""
    response, _ = await _send_request(stream, "CONNECT", address, {"Host": address} | proxy.headers)
    if response.status_code // 100 != 2:
        raise ConnectionRefusedError(
            f"proxy {proxy.url.host} answered CONNECT {address} with {_describe_status(response)}"
        )


async def request_upgrade(
    stream: SocketStream, address: str, path: str, extra_headers: dict[str, str] | None = None
) -> bytes:
    """Return the bytes that follow the acceptance, or raise ConnectionError."""
    key = generate_key()
    headers = {"Host": address, "Sec-WebSocket-Key": key, "Sec-WebSocket-Version": _VERSION}
    headers |= extra_headers or {}
    response, following_bytes = await _send_request(stream, "GET", path, headers | _UPGRADE_HEADERS)
    if response.status_code != HTTPStatus.SWITCHING_PROTOCOLS:
        status = _describe_status(response)
        raise ConnectionRefusedError(f"{address} answered the upgrade with {status}")
    if _decode_headers(response).get("sec-websocket-accept") != accept_key(key):
        raise ConnectionError(f"{address} sent a wrong Sec-WebSocket-Accept header")
    return following_bytes


def accept_upgrade(stream: SocketStream, request: Request) -> None:
    """Raise LomaraError, and send nothing, if `request` does not ask for a WebSocket."""
    headers = request.headers
    key = headers.get("sec-websocket-key")
    is_upgrade = headers.get("upgrade", "").lower() == "websocket"
    if not (key and is_upgrade and headers.get("sec-websocket-version") == _VERSION):
        raise LomaraError("invalid", f"expected an upgrade to WebSocket version {_VERSION}")
    status = HTTPStatus.SWITCHING_PROTOCOLS
    fields = [*_UPGRADE_HEADERS.items(), ("Sec-WebSocket-Accept", accept_key(key))]
    response = h11.InformationalResponse(status_code=status, reason=status.phrase, headers=fields)
    stream.write(request.connection.send(response))


async def send_json_response(
    stream: SocketStream, request: Request, status: int, body: bytes
) -> None:
    """Send the connection's only response. The caller then closes the stream."""
    fields = [
        ("Content-Type", "application/json"),
        ("Content-Length", str(len(body))),
        ("Connection", "close"),
    ]
    head = h11.Response(status_code=status, reason=HTTPStatus(status).phrase, headers=fields)
    stream.write(request.connection.send(head) + (b"" if request.method == "HEAD" else body))
    await stream.drain()


async def _send_request(
    stream: SocketStream, method: str, target: str, headers: dict[str, str]
) -> tuple[_Response, bytes]:
    """Return the response's head, and the bytes that were read beyond it."""
    connection = h11.Connection(h11.CLIENT, MAX_HEAD_BYTES)
    try:
        request = h11.Request(method=method, target=target, headers=list(headers.items()))
    except (h11.LocalProtocolError, UnicodeError) as error:
        raise ConnectionError(f"cannot request {target!r}: {error}") from None
    stream.write(connection.send(request) + connection.send(h11.EndOfMessage()))
    response = await _receive_head(stream, connection)
    assert isinstance(response, _Response)
    return response, connection.trailing_data[0]


async def _receive_head(stream: SocketStream, connection: h11.Connection) -> object:
    buffer = memoryview(bytearray(_READ_BYTES))
    try:
        while (event := connection.next_event()) is h11.NEED_DATA:
            while not (byte_count := stream.read_into(buffer)):
                await stream.wait_until_readable(1)
            connection.receive_data(bytes(buffer[:byte_count]))
    except h11.RemoteProtocolError as error:
        raise ConnectionError(f"malformed HTTP head: {str(error)[:100]}") from None
    return event


def _decode_headers(head: h11.Request | _Response) -> dict[str, str]:
    return {name.decode(): value.decode("latin-1") for name, value in head.headers}


def _describe_status(response: _Response) -> str:
    return f"{response.status_code} {response.reason[:100].decode('latin-1')!r}"

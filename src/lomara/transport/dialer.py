"""Opening outgoing streams: directly or through an HTTP proxy, with or without TLS."""

import asyncio
import contextlib
import socket
import ssl

from lomara.protocol.addresses import parse_address
from lomara.protocol.gateways import get_gateway_server_name, split_gateway_address
from lomara.transport.proxies import Proxy
from lomara.transport.stream import SocketStream
from lomara.transport.tls import TlsStream
from lomara.transport.upgrade import request_tunnel

_IP_BIND_ADDRESS_NO_PORT = 24  # Linux. Python 3.11 lacks the name.


async def open_stream(
    address: str,
    ssl_context: ssl.SSLContext | None,
    timeout_seconds: float,
    proxy: Proxy | None = None,
    local_host: str | None = None,
) -> SocketStream:
    """timeout_seconds is the stream's stall timeout. The caller bounds this call."""
    site, address = split_gateway_address(address)
    host, port = parse_address(address)
    server_name = host
    if site:  # A gateway is inside the box's own network.
        server_name, proxy = get_gateway_server_name(site), None
    if proxy is None:
        connected = await _connect_socket(host, port, local_host)
    else:
        connected = await _connect_socket(proxy.url.raw_host, proxy.url.port, local_host)
    closeable: socket.socket | SocketStream = connected
    try:
        if proxy is not None:
            # A stream closes its socket, and the tunnel's own stream needs this one.
            with contextlib.closing(SocketStream(connected.dup(), timeout_seconds)) as plain:
                await request_tunnel(plain, proxy, address)
        if ssl_context is None:
            return SocketStream(connected, timeout_seconds)
        closeable = stream = TlsStream(connected, timeout_seconds, ssl_context, server_name)
        await stream.complete_handshake()
    except BaseException:
        closeable.close()
        raise
    return stream


async def _connect_socket(
    host: str | None, port: int | None, local_host: str | None
) -> socket.socket:
    """Try each address of the host in turn."""
    loop = asyncio.get_running_loop()
    candidates = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    for candidate in candidates:
        family, _, _, _, socket_address = candidate
        connecting = socket.socket(family)
        try:
            connecting.setblocking(False)
            if local_host is not None:
                # bind alone takes a port for every destination, and searches long for a free one.
                connecting.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
                connecting.bind((local_host, 0))
            await loop.sock_connect(connecting, socket_address)
        except BaseException as error:
            connecting.close()
            if candidate is candidates[-1] or not isinstance(error, OSError):
                raise
        else:
            return connecting
    raise ConnectionError(f"{host} has no address")

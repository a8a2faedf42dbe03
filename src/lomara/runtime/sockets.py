"""Listening sockets."""

import ipaddress
import socket


def create_listening_socket(host: str, port: int, backlog: int | None = None) -> socket.socket:
    """A host name stands for its IPv4 address, and `::` for every IPv4 and IPv6 address."""
    is_ipv6 = ":" in host
    is_wildcard = is_ipv6 and ipaddress.ip_address(host).is_unspecified
    return socket.create_server(
        (host, port),
        family=socket.AF_INET6 if is_ipv6 else socket.AF_INET,
        backlog=backlog,
        dualstack_ipv6=is_wildcard and socket.has_dualstack_ipv6(),
    )

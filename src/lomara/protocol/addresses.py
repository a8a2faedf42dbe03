"""Network addresses in the form host:port, with an IPv6 host in brackets."""

import ipaddress

from yarl import URL

from lomara.protocol.errors import LomaraError

LOOPBACK_HOST = "127.0.0.1"


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def get_local_host(listen_host: str) -> str:
    """Return the host at which a listener is reached from its own machine."""
    return {"0.0.0.0": LOOPBACK_HOST, "::": "::1"}.get(listen_host, listen_host)


def parse_address(address: str) -> tuple[str, int]:
    """Return the host and the port."""
    try:
        url = URL.build(authority=address)
        if url.raw_host and url.explicit_port:
            return url.raw_host, url.explicit_port
    except ValueError:
        pass
    raise LomaraError("invalid", f"expected an address of the form host:port, got {address!r}")


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def check_host(host: str) -> None:
    """Raise ValueError for a host at which connecting fails with another error than OSError."""
    try:
        if ":" in host:
            ipaddress.IPv6Address(host)
        else:
            host.encode("idna")
    except ValueError as error:
        raise ValueError(
            f"Expected a DNS name with labels of 1 to 63 characters or an IP address, got {host!r}"
        ) from error

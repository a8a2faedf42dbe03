"""The setting of an HTTP CONNECT proxy, as the agent, the SDK and the dashboard read it."""

import base64
import re
import urllib.request
from dataclasses import dataclass, field
from urllib.parse import unquote_to_bytes

from yarl import URL

from lomara.protocol.addresses import is_loopback, parse_address
from lomara.protocol.errors import LomaraError

# The credentials end at the last "@", so a password may contain any delimiter.
_SETTING_PATTERN = re.compile(
    r"(?:(?P<scheme>[a-z][a-z0-9]*)://)?(?:(?P<credentials>.*)@)?(?P<authority>[^/?#\s]+)/?",
    re.IGNORECASE,
)


@dataclass(frozen=True)
class Proxy:
    url: URL  # Has no credentials, so that no error message can show them.
    headers: dict[str, str] = field(repr=False)  # Of each CONNECT request.


def parse_proxy(text: str, source: str, schemes: tuple[str, ...] = ("http",)) -> Proxy:
    """Parse `[scheme://][user[:password]@]host[:port]`. `source` names the setting in an error.

    The credentials are percent-decoded and sent as UTF-8 (RFC 7617).
    """
    error = LomaraError("invalid", f"{source}: expected http://[user:password@]host:port")
    match = _SETTING_PATTERN.fullmatch(text.strip())
    if match is None:
        raise error
    scheme = (match["scheme"] or "http").lower()
    if scheme not in schemes:
        raise LomaraError("invalid", f"{error.message}; the scheme {scheme} is unsupported")
    try:
        url = URL(f"{scheme}://{match['authority']}")
        is_valid = url.raw_host and url.port
    except ValueError:
        is_valid = False
    if not is_valid:
        raise error
    headers = {}
    if match["credentials"]:
        user, _, password = match["credentials"].partition(":")
        credentials = unquote_to_bytes(f"{user}:{password}".encode(errors="surrogateescape"))
        headers["Proxy-Authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    return Proxy(url, headers)


def find_environment_proxy(address: str) -> Proxy | None:
    """Return the proxy that HTTPS_PROXY and NO_PROXY select for `address` (host:port)."""
    text = urllib.request.getproxies().get("https", "")
    host, _ = parse_address(address)
    is_bypassed = is_loopback(host) or any(map(urllib.request.proxy_bypass, (host, address)))
    if is_bypassed or not text.strip():
        return None
    return parse_proxy(text, "HTTPS_PROXY", ("http", "https"))

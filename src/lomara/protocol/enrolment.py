"""The site token, with which a new box finds the cluster, authenticates it and enrols."""

import base64
from collections.abc import Sequence

import msgspec

from lomara.protocol.errors import LomaraError

TOKEN_PREFIX = "lomara1."


class SiteToken(msgspec.Struct, frozen=True):
    site: str
    coordinators: list[str]  # host:port
    authority: str  # The node CA's certificate in PEM: the only trust anchor for coordinators.
    secret: str
    shared_addresses: tuple[str, ...] = ()  # The coordinators, as gateways reach them.


def select_coordinators(
    role: str, addresses: Sequence[str], shared_addresses: Sequence[str]
) -> tuple[str, ...]:
    """A box tries both kinds of port, because its firewall may allow either."""
    if role == "gateway" and shared_addresses:
        return tuple(shared_addresses)
    return tuple(dict.fromkeys([*addresses, *shared_addresses]))


def encode_site_token(token: SiteToken) -> str:
    return TOKEN_PREFIX + base64.urlsafe_b64encode(msgspec.json.encode(token)).decode()


def decode_site_token(text: str) -> SiteToken:
    text = text.strip()
    if not text.startswith(TOKEN_PREFIX):
        raise LomaraError("invalid", f"a site token starts with {TOKEN_PREFIX!r}")
    try:
        payload = base64.urlsafe_b64decode(text.removeprefix(TOKEN_PREFIX))
        return msgspec.json.decode(payload, type=SiteToken)
    except (ValueError, msgspec.DecodeError) as error:
        raise LomaraError("invalid", "the site token is truncated or altered") from error

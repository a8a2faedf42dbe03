"""The tokens with which a new box or user finds the cluster, authenticates it and enrols."""

import base64
from collections.abc import Sequence
from typing import TypeVar

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.protocol.values import Name

TOKEN_PREFIX = "lomara1."
USER_TOKEN_PREFIX = "lomara-user1."


class SiteToken(msgspec.Struct, frozen=True):
    site: str
    coordinators: list[str]  # host:port
    authority: str  # The node CA's certificate in PEM: the only trust anchor for coordinators.
    secret: str
    shared_addresses: tuple[str, ...] = ()  # The coordinators, as gateways reach them.


class UserToken(msgspec.Struct, frozen=True):
    name: Name  # Also the default profile directory.
    coordinators: list[str]
    authority: str
    secret: str
    insecure: bool = False  # As in a profile.


_Token = TypeVar("_Token")


def select_coordinators(
    role: str, addresses: Sequence[str], shared_addresses: Sequence[str]
) -> tuple[str, ...]:
    """A box tries both kinds of port, because its firewall may allow either."""
    if role == "gateway" and shared_addresses:
        return tuple(shared_addresses)
    return tuple(dict.fromkeys([*addresses, *shared_addresses]))


def _encode_token(token: msgspec.Struct, prefix: str) -> str:
    return prefix + base64.urlsafe_b64encode(msgspec.json.encode(token)).decode()


def _decode_token(text: str, prefix: str, token_type: type[_Token], kind: str) -> _Token:
    text = text.strip()
    if not text.startswith(prefix):
        raise LomaraError("invalid", f"a {kind} token starts with {prefix!r}")
    try:
        payload = base64.urlsafe_b64decode(text.removeprefix(prefix))
        return msgspec.json.decode(payload, type=token_type)
    except (ValueError, msgspec.DecodeError) as error:
        raise LomaraError("invalid", f"the {kind} token is truncated or altered") from error


def encode_site_token(token: SiteToken) -> str:
    return _encode_token(token, TOKEN_PREFIX)


def decode_site_token(text: str) -> SiteToken:
    return _decode_token(text, TOKEN_PREFIX, SiteToken, "site")


def encode_user_token(token: UserToken) -> str:
    return _encode_token(token, USER_TOKEN_PREFIX)


def decode_user_token(text: str) -> UserToken:
    return _decode_token(text, USER_TOKEN_PREFIX, UserToken, "user")

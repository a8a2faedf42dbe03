"""Who a certificate's holder is.

The subject holds the role in OU, the name in CN and the scope in O.
"""

import ssl
from typing import Any, Literal, Protocol, cast, get_args

from msgspec import Struct

from lomara.protocol.errors import LomaraError

Role = Literal[
    "node", "operator", "monitor", "backup", "member", "site_admin", "box", "gateway", "fleet"
]

NODE_AUTHORITY_NAME = "Lomara node CA"
CLIENT_AUTHORITY_NAME = "Lomara client CA"
SIMULATED_BOX_PREFIX = "sim-"


class Identity(Struct, frozen=True):
    role: Role
    name: str
    scope: str = ""  # The tenant of a member; the site of a site_admin, a box or a gateway.
    serial: str = ""  # The certificate's serial number, from format_serial.

    def can_speak_for(self, box: str, site: str) -> bool:
        """Return whether the holder may connect as `box` of `site`."""
        if box.startswith(SIMULATED_BOX_PREFIX):
            return self.role == "fleet"
        return self.role == "box" and self.name == box and self.scope == site

    def is_revoked(self, revoked: dict[str, list[str]]) -> bool:
        """Check the cluster's revocation lists, keyed by "serial", "box", "site" and "user"."""
        if self.serial in revoked.get("serial", ()):
            return True
        is_device = self.role in ("box", "gateway")
        if (is_device or self.role == "site_admin") and self.scope in revoked.get("site", ()):
            return True
        if self.role == "node":
            return False
        return self.name in revoked.get("box" if is_device else "user", ())


# The profiles of a cluster directory, which are issued without the API.
OPERATOR = Identity("operator", "operator")
FLEET = Identity("fleet", "fleet")


class Connection(Protocol):
    """An asyncio transport, or an aiohttp request."""

    def get_extra_info(self, name: str, default: Any = None) -> Any: ...


def format_serial(serial_number: int) -> str:
    return f"{serial_number:x}"


def get_peer_identity(connection: Connection) -> Identity:
    """Return the identity in the peer certificate that the TLS handshake verified."""
    certificate = connection.get_extra_info("peercert")
    if not certificate:
        raise LomaraError("unauthenticated", "the connection presented no client certificate")
    subject = dict(attribute for attributes in certificate["subject"] for attribute in attributes)
    issuer = dict(attribute for attributes in certificate["issuer"] for attribute in attributes)
    role = subject.get("organizationalUnitName")
    expected_issuer = NODE_AUTHORITY_NAME if role == "node" else CLIENT_AUTHORITY_NAME
    if role not in get_args(Role) or issuer.get("commonName") != expected_issuer:
        raise LomaraError(
            "unauthenticated", f"the certificate's issuer cannot grant the role {role!r}"
        )
    return Identity(
        role=cast(Role, role),
        name=subject["commonName"],
        scope=subject.get("organizationName", ""),
        serial=format_serial(int(certificate["serialNumber"], 16)),
    )


def get_peer_expiry_time(connection: Connection) -> float:
    """Return the Unix time at which the verified peer certificate expires."""
    return ssl.cert_time_to_seconds(connection.get_extra_info("peercert")["notAfter"])

"""Who may do what on a worker's ports."""

import math
import time
from collections.abc import Callable
from typing import NamedTuple

from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import Directory
from lomara.security.identity import (
    Connection,
    Identity,
    Role,
    get_peer_expiry_time,
    get_peer_identity,
)


class Peer(NamedTuple):
    identity: Identity | None  # None in an insecure cluster, where everything is allowed.
    expiry_time: float  # Unix seconds.

    @property
    def is_gateway(self) -> bool:
        return self.identity is not None and self.identity.role == "gateway"


class AccessPolicy:
    """Each check raises LomaraError."""

    def __init__(
        self, insecure: bool, site: str = "", check_node: Callable[[Identity], None] | None = None
    ) -> None:
        """A gateway's worker serves only `site`."""
        self._insecure = insecure
        self._site = site
        self._check_node = check_node
        self._gateway_only_sites: set[str] = set()
        self._cell = ROOT_CELL
        self._site_cells: dict[str, int] = {}
        self._revoked_serials: set[str] = set()
        self._revoked_boxes: set[str] = set()
        self._revoked_sites: set[str] = set()
        self._revoked_users: set[str] = set()

    def update_revocations(self, directory: Directory) -> bool:
        """Return whether the directory revokes anything new, or moves a site."""
        serials, boxes = set(directory.revoked_serials), set(directory.revoked_boxes)
        sites, users = set(directory.revoked_sites), set(directory.revoked_users)
        gateway_only_sites = {
            site for site, size in directory.gateway_sites.items() if size > 1 and not self._site
        }
        is_known = (
            gateway_only_sites <= self._gateway_only_sites
            and serials <= self._revoked_serials
            and boxes <= self._revoked_boxes
            and sites <= self._revoked_sites
            and users <= self._revoked_users
            and self._site_cells == directory.site_cells
        )
        self._cell, self._site_cells = directory.cell, directory.site_cells
        self._revoked_users, self._gateway_only_sites = users, gateway_only_sites
        self._revoked_serials, self._revoked_boxes, self._revoked_sites = serials, boxes, sites
        return not is_known

    def identify_peer(self, connection: Connection) -> Peer:
        if self._insecure:
            return Peer(None, math.inf)
        return Peer(get_peer_identity(connection), get_peer_expiry_time(connection))

    def check_role(self, peer: Peer, *roles: Role) -> None:
        if peer.identity is None:
            return
        if peer.identity.role not in roles:
            raise LomaraError(
                "forbidden", f"expected the role {' or '.join(roles)}, got {peer.identity.role}"
            )
        if peer.identity.role == "node" and self._check_node:
            self._check_node(peer.identity)
        if peer.identity.serial in self._revoked_serials:
            raise LomaraError("forbidden", f"certificate {peer.identity.serial} is revoked")
        if peer.identity.role == "gateway" and peer.identity.name in self._revoked_boxes:
            raise LomaraError("forbidden", f"gateway {peer.identity.name} is revoked")
        if (
            peer.identity.role in ("fleet", "operator")
            and peer.identity.name in self._revoked_users
        ):
            raise LomaraError("forbidden", f"user {peer.identity.name} is revoked")
        if time.time() > peer.expiry_time:
            raise LomaraError("unauthenticated", f"certificate {peer.identity.serial} has expired")

    def check_box(self, peer: Peer, box: str, site: str) -> None:
        self.check_role(peer, "box", "fleet")
        if peer.identity is not None and not peer.identity.can_speak_for(box, site):
            raise LomaraError("forbidden", f"the certificate is not that of box {box} of {site}")
        if box in self._revoked_boxes:
            raise LomaraError("forbidden", f"box {box} is revoked")
        self._check_site_served(site)
        if site in self._gateway_only_sites:
            raise LomaraError(
                "unavailable", f"site {site} has a min_sum_size, so its boxes must use its gateways"
            )

    def check_gateway(self, peer: Peer, site: str) -> None:
        self.check_role(peer, "gateway")
        if peer.identity is None or peer.identity.scope != site or self._site:
            raise LomaraError("forbidden", f"the certificate is not that of a gateway of {site}")
        self._check_site_served(site)

    def _check_site_served(self, site: str) -> None:
        if self._site not in ("", site):
            raise LomaraError("forbidden", f"this gateway serves {self._site}, not {site}")
        if site in self._revoked_sites:
            raise LomaraError("forbidden", f"site {site} is revoked")
        # A ticket is valid in every cell, but only the site's own knows the answer to its lease.
        if (cell := self._site_cells.get(site, ROOT_CELL)) != self._cell:
            raise LomaraError(
                "unavailable", f"site {site} is in cell {cell}; ask a coordinator for its workers"
            )

"""Authentication, role checks and request-rate limits."""

import time
from collections import OrderedDict

from aiohttp import hdrs, web

from lomara.config import ClusterConfig
from lomara.coordinator.dashboard.actions import is_from_own_page
from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError
from lomara.protocol.routes import ANONYMOUS
from lomara.security.identity import Identity, get_peer_expiry_time, get_peer_identity

# Requests per real second, for each identity or anonymous address, on each coordinator. The
# fleet certificate stands for many boxes, and one anonymous address may be a whole site's NAT.
REQUEST_RATE_BY_ROLE = {"box": 5.0, ANONYMOUS: 100.0, "fleet": 20_000.0, "node": 20_000.0}
USER_REQUEST_RATE = 500.0
BURST_SECONDS = 4.0


def get_role(identity: Identity | None) -> str:
    return identity.role if identity else ANONYMOUS


def authorize_request(
    request: web.Request, roles: frozenset[str], *, is_page_action: bool = False
) -> Identity | None:
    """Return the caller, or None for an anonymous one, if its role is in `roles`."""
    # A browser that holds a client certificate presents it for other sites' requests too.
    is_from_page = request.method != hdrs.METH_GET and hdrs.ORIGIN in request.headers
    if is_from_page and not (is_page_action and is_from_own_page(request)):
        raise LomaraError("forbidden", "this action cannot be requested from that web page")
    if ANONYMOUS in roles and not request.get_extra_info("peercert"):
        return None
    identity = get_peer_identity(request)
    # A keep-alive connection can outlast the certificate that its handshake verified.
    if get_peer_expiry_time(request) <= time.time():
        raise LomaraError("unauthenticated", "the client certificate has expired")
    if identity.role not in roles:
        raise LomaraError(
            "forbidden",
            f"{request.method} {request.path} needs one of the roles {sorted(roles)}, "
            f"but {identity.name!r} has the role {identity.role!r}",
        )
    return identity


def check_coordinator(cluster: ClusterConfig, identity: Identity | None) -> None:
    """Refuse an aggregator node, which may neither vouch for a caller nor read the state."""
    assert identity is not None
    cluster.check_certificate(identity)
    if all(node.name != identity.name for node in cluster.coordinators):
        raise LomaraError("forbidden", f"node {identity.name!r} is not a coordinator")


def check_revocation(state: ClusterState, identity: Identity | None) -> None:
    if identity and identity.is_revoked(state.revoked):
        raise LomaraError(
            "unauthenticated", f"the credentials of {identity.role} {identity.name!r} are revoked"
        )


def can_access_tenant(identity: Identity, tenant: str) -> bool:
    return identity.role != "member" or identity.scope == tenant


def can_access_site(identity: Identity, site: str) -> bool:
    return identity.role != "site_admin" or identity.scope == site


class RateLimiter:
    """The generic cell rate algorithm, which stores one time for each recent caller."""

    def __init__(self) -> None:
        self._refill_times: OrderedDict[tuple[str, ...], float] = OrderedDict()

    def admit_request(self, identity: Identity | None, address: str, now: float) -> None:
        """Raise `overloaded` if the caller has used up its burst at `now`, in real seconds."""
        refill_times = self._refill_times
        while refill_times and next(iter(refill_times.values())) <= now:
            refill_times.popitem(last=False)
        key = (identity.role, identity.scope, identity.name) if identity else (address,)
        rate = REQUEST_RATE_BY_ROLE.get(get_role(identity), USER_REQUEST_RATE)
        refill_time = max(now, refill_times.get(key, now)) + 1 / rate
        if refill_time - now > BURST_SECONDS:
            raise LomaraError("overloaded", f"the caller exceeded {rate:g} requests per second")
        refill_times[key] = refill_time
        refill_times.move_to_end(key)

"""The link to a gateway's worker, which has one site's rights and none of the cluster's secrets."""

import time

from aiohttp import web

from lomara.aggregator.tickets import TicketSigner, create_ticket
from lomara.coordinator.links.workers import WorkerLink
from lomara.core.state import ClusterState
from lomara.leadership.gateways import filter_frame, restrict_directory
from lomara.protocol import link
from lomara.protocol.addresses import format_address, parse_address
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import (
    MAX_GATEWAY_WORKER_COUNT,
    MAX_SUM_SIZE,
    format_gateway_address,
    get_gateway_node_name,
    split_gateway_address,
)
from lomara.protocol.timing import TimingConfig
from lomara.protocol.versions import filter_version
from lomara.security.identity import Identity

_MAX_ADDRESS_LENGTH = 330


class GatewayRights:
    """Checks what one certificate's holder sends, and selects what it receives."""

    def __init__(
        self, state: ClusterState, identity: Identity, expiry_time: float, signer: TicketSigner
    ) -> None:
        self._state = state
        self._identity = identity
        self._site = identity.scope
        self._expiry_time = expiry_time
        self._signer = signer

    def check_certificate(self) -> None:
        if self._identity.is_revoked(self._state.revoked) or time.time() > self._expiry_time:
            raise LomaraError(
                "forbidden", f"gateway {self._identity.name!r} is revoked or has expired"
            )

    def filter_hello(self, hello: link.LinkHello) -> link.LinkHello:
        """Take the worker's name and site from the certificate."""
        self.check_certificate()
        declared = hello.info
        node = get_gateway_node_name(self._site, self._identity.name)
        if declared.name not in (f"{node}/{index}" for index in range(MAX_GATEWAY_WORKER_COUNT)):
            raise LomaraError("forbidden", f"gateway {node} has no worker {declared.name!r}")
        info = link.WorkerInfo(
            name=declared.name,
            node=node,
            control_address=self._filter_address(declared.control_address),
            bulk_address=self._filter_address(declared.bulk_address),
            peer_address="",
            spool_bytes=0,  # Its first report follows.
            certificate_expiry_time=self._expiry_time,
            site=self._site,
            serial=self._identity.serial,
            version=filter_version(declared.version),
            max_cluster_version=declared.max_cluster_version,
            min_sum_size=min(max(1, declared.min_sum_size), MAX_SUM_SIZE),
        )
        return link.LinkHello(info, hello.session, hello.last_time)

    def filter_frame(self, frame: link.ReportFrame) -> link.ReportFrame:
        self.check_certificate()
        return filter_frame(self._state, self._site, frame, self._signer.is_sum_signed)

    def restrict_order(self, order: link.Order) -> link.Order:
        if isinstance(order, link.Directory):
            return restrict_directory(self._state, order, self._site)
        if isinstance(order, link.GrantLeases):
            for lease in order.leases:
                ticket = create_ticket(order.terms, lease, self._site)
                lease.ticket = self._signer.encode_ticket(ticket, for_gateway=True)
        return order

    def _filter_address(self, address: str) -> str:
        try:
            host, port = parse_address(split_gateway_address(address)[1][:_MAX_ADDRESS_LENGTH])
        except (ValueError, LomaraError):
            raise LomaraError("invalid", f"expected host:port, got {address!r}") from None
        return format_gateway_address(self._site, format_address(host, port))


class GatewayLink(WorkerLink):
    def __init__(
        self,
        socket: web.WebSocketResponse,
        session: str,
        timing: TimingConfig,
        rights: GatewayRights,
    ) -> None:
        super().__init__(socket, session, timing)
        self._rights = rights

    def add_orders(self, orders: list[link.Order]) -> None:
        super().add_orders([self._rights.restrict_order(order) for order in orders])

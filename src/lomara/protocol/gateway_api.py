"""The bodies of the HTTP API's routes for gateways."""

from msgspec import Struct


class GatewaySettings(Struct):
    """What a gateway needs from the cluster to start."""

    time_scale: float
    ticket_key: bytes  # It verifies the tickets of the gateway's site. No node accepts it.
    client_authority: str  # The CA of boxes' certificates, in PEM.
    cell: int = 0
    link_addresses: tuple[str, ...] = ()  # As in Endpoints.
    alternate_ticket_key: bytes = b""  # During a rotation, it verifies tickets too.


class GatewayStatus(Struct):
    name: str
    site: str
    worker_count: int  # Of its live workers. 0: it is offline.
    box_count: int
    reserved_bytes: int  # Uploads that are in progress or held.
    spool_bytes: int
    load: float  # The fraction of its busiest worker's credits that is consumed.
    min_sum_size: int | None  # None while it is offline.
    certificate_expiry_wall_time: float | None
    version: str | None = None  # Of its software. None while it is offline, like the next.
    max_cluster_version: int | None = None


class GatewayList(Struct):
    gateways: list[GatewayStatus]

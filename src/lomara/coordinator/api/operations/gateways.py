"""Operations on the sites' gateways."""

from collections import defaultdict

from lomara.aggregator.tickets import TicketSigner
from lomara.config import COORDINATOR_PORT, NodeConfig
from lomara.coordinator.api.access import can_access_site
from lomara.coordinator.api.calls import Call, Query
from lomara.core.state import ClusterState, Worker
from lomara.protocol import gateway_api
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import get_gateway_node_name


def list_shared_addresses(state: ClusterState, node: NodeConfig) -> tuple[str, ...]:
    """Return where gateways reach the coordinators. A node's workers advertise its shared port."""
    advertised = {info.node: info.shared_address for info in state.list_node_workers()}
    return tuple(
        advertised.get(spec.name, node.get_shared_address(spec))
        or spec.get_public_address(COORDINATOR_PORT)
        for spec in node.cluster.coordinators
    )


def get_gateway_settings(call: Call) -> gateway_api.GatewaySettings:
    if call.node.cluster.insecure:
        raise LomaraError("invalid", "a cluster with insecure=true cannot have gateways")
    return gateway_api.GatewaySettings(
        time_scale=call.state.time_scale,
        ticket_key=TicketSigner(call.node.ticket_secret).derive_site_key(call.identity.scope),
        client_authority=call.node.credentials.client_authority_path.read_text(),
    )


def list_gateways(call: Call) -> gateway_api.GatewayList:
    state = call.state
    workers: defaultdict[str, list[Worker]] = defaultdict(list)  # By node name.
    for worker in state.workers.values():
        workers[worker.info.node].append(worker)
    sites = dict(state.enrolled_gateways)
    # A restored backup may lack the enrolment of a gateway whose certificate is valid.
    sites |= {
        node.rpartition("/")[2]: own[0].info.site
        for node, own in workers.items()
        if own[0].info.site
    }
    return gateway_api.GatewayList(
        [
            _describe_gateway(call, name, site, workers[get_gateway_node_name(site, name)])
            for name, site in sorted(sites.items(), key=lambda item: item[::-1])
            if can_access_site(call.identity, site) and name not in state.revoked["box"]
        ]
    )


def _describe_gateway(
    call: Call, name: str, site: str, workers: list[Worker]
) -> gateway_api.GatewayStatus:
    loads = (call.controller.credits.get_load(worker.info.name) for worker in workers)
    return gateway_api.GatewayStatus(
        name=name,
        site=site,
        worker_count=len(workers),
        box_count=sum(len(worker.boxes) for worker in workers),
        reserved_bytes=sum(worker.reserved_bytes for worker in workers),
        spool_bytes=sum(worker.info.spool_bytes for worker in workers),
        load=max(0.0, *loads, 0.0),
        min_sum_size=workers[0].info.min_sum_size if workers else None,
        certificate_expiry_wall_time=workers[0].info.certificate_expiry_time if workers else None,
    )


QUERIES: tuple[Query, ...] = (get_gateway_settings, list_gateways)

"""Operations on the sites' gateways."""

from collections import defaultdict

from lomara.aggregator.tickets import TicketSigner
from lomara.config import COORDINATOR_PORT, NodeConfig
from lomara.coordinator.api.access import can_access_site
from lomara.coordinator.api.calls import Call, Query
from lomara.core.state import ClusterState, Worker
from lomara.protocol import gateway_api
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import get_gateway_node_name


def list_shared_addresses(
    state: ClusterState, node: NodeConfig, cell: int = ROOT_CELL
) -> tuple[str, ...]:
    """Return where gateways reach the cell's coordinators. Workers advertise a shared port."""
    advertised = {info.node: info.shared_address for info in state.list_node_workers()}
    return tuple(
        advertised.get(spec.name, node.get_shared_address(spec))
        or spec.get_public_address(COORDINATOR_PORT, cell)
        for spec in node.cluster.coordinators
    )


def list_link_addresses(state: ClusterState, node: NodeConfig, cell: int) -> tuple[str, ...]:
    """A gateway of the root links to the coordinators of its profile."""
    return () if cell == ROOT_CELL else list_shared_addresses(state, node, cell)


def get_gateway_settings(call: Call) -> gateway_api.GatewaySettings:
    if call.node.cluster.insecure:
        raise LomaraError("invalid", "a cluster with insecure=true cannot have gateways")
    cell = call.state.get_site_cell(call.identity.scope)
    secret, site = call.node.alternate_ticket_secret, call.identity.scope
    return gateway_api.GatewaySettings(
        time_scale=call.state.time_scale,
        ticket_key=TicketSigner(call.node.ticket_secret).derive_site_key(site),
        alternate_ticket_key=secret and TicketSigner(secret).derive_site_key(site),
        client_authority=call.node.credentials.client_authority_path.read_text(),
        cell=cell,
        link_addresses=list_link_addresses(call.state, call.node, cell),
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
    gateways = {
        (site, name): _describe_gateway(
            call, name, site, workers[get_gateway_node_name(site, name)]
        )
        for name, site in sites.items()
        if can_access_site(call.identity, site)
        and name not in state.revoked["box"]
        and site not in state.revoked["site"]
    }
    for answer in call.decode_cell_answers(gateway_api.GatewayList):
        gateways |= {(item.site, item.name): item for item in answer.gateways if item.worker_count}
    return gateway_api.GatewayList([gateways[key] for key in sorted(gateways)])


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
        version=workers[0].info.version if workers else None,
        max_cluster_version=min((x.info.max_cluster_version for x in workers), default=None),
        min_sum_size=workers[0].info.min_sum_size if workers else None,
        certificate_expiry_wall_time=workers[0].info.certificate_expiry_time if workers else None,
    )


QUERIES: tuple[Query, ...] = (get_gateway_settings, list_gateways)

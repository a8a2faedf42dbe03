"""Where the boxes and the gateways of a site connect: to the workers of its cell."""

import contextlib
import time
from collections.abc import Callable

import msgspec

from lomara.config import NodeConfig
from lomara.coordinator.api.operations.gateways import list_link_addresses, list_shared_addresses
from lomara.coordinator.cells.client import CellClient
from lomara.core.state import ClusterState
from lomara.protocol import api
from lomara.protocol.box import SiteGateways
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.enrolment import select_coordinators
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import group_gateways
from lomara.runtime.concurrency import SingleFlight
from lomara.security.identity import Identity

WORKERS_PATH = "/v1/internal/workers"
MAX_AGE_SECONDS = 0.5  # Real seconds for which all boxes share one answer of a cell.
TIMEOUT_SECONDS = 2.0


class CellWorkers(msgspec.Struct):
    control_addresses: list[str]
    gateways: dict[str, SiteGateways]  # By site.


def list_cell_workers(state: ClusterState, site: str | None = None) -> CellWorkers:
    """With `site`, omit the gateways of every other."""
    addresses = [
        info.control_address
        for info in state.list_node_workers()
        if info.node not in state.draining_nodes
    ]
    sizes = {key: size for key, size in state.gateway_sites.items() if site in (None, key)}
    gateways = group_gateways((x.info.control_address for x in state.workers.values()), sizes)
    return CellWorkers(addresses, gateways)


class EndpointDirectory:
    """It needs no leader of the root for another cell's site, whose boxes keep training."""

    def __init__(
        self, node: NodeConfig, cells: CellClient, check_quorum: Callable[[], object]
    ) -> None:
        self._node = node
        self._cells = cells
        self._check_quorum = check_quorum
        self._requests: SingleFlight[CellWorkers] = SingleFlight()
        self._answers: dict[int, tuple[float, CellWorkers]] = {}  # With the monotonic expiry time.

    async def get_endpoints(self, state: ClusterState, identity: Identity) -> api.Endpoints:
        """`state` is this replica's of the root."""
        site = identity.scope if identity.role in ("box", "gateway") else ""
        cell = state.get_site_cell(site)
        if cell == ROOT_CELL:
            self._check_quorum()  # Without one, the caller must ask another coordinator.
            workers = list_cell_workers(state, None if identity.role == "fleet" else site)
        else:
            workers = await self._fetch_workers(cell)
        coordinators = self._node.cluster.coordinator_addresses
        endpoints = api.Endpoints(workers.control_addresses, coordinators)
        endpoints.authorities = self._node.authorities
        if site:
            shared_addresses = list_shared_addresses(state, self._node)
            endpoints.coordinator_addresses = select_coordinators(
                identity.role, coordinators, shared_addresses
            )
        if identity.role == "gateway":
            endpoints.cell = cell
            endpoints.link_addresses = list_link_addresses(state, self._node, cell)
        elif identity.role == "box" and site in workers.gateways:
            endpoints.gateways = {site: workers.gateways[site]}
        elif identity.role == "fleet":
            endpoints.gateways = workers.gateways
        if not site and self._cells.list_cells():
            await self._add_other_cells(endpoints, state, identity)
        if not endpoints.control_addresses:
            raise LomaraError("unavailable", "no aggregator worker is live")
        if endpoints.gateways:
            endpoints.gateway_authority = self._node.credentials.client_authority_path.read_text()
        return endpoints

    async def list_gateway_sites(self) -> dict[str, int]:
        """Return the min_sum_size of each site with gateways, in the other cells that answer."""
        sizes: dict[str, int] = {}
        for cell in self._cells.list_cells():
            with contextlib.suppress(LomaraError):
                gateways = (await self._fetch_workers(cell)).gateways
                sizes |= {site: item.min_sum_size for site, item in gateways.items()}
        return sizes

    async def _add_other_cells(
        self, endpoints: api.Endpoints, state: ClusterState, identity: Identity
    ) -> None:
        endpoints.cell_addresses = {ROOT_CELL: list(endpoints.control_addresses)}
        for cell in self._cells.list_cells():
            with contextlib.suppress(LomaraError):
                workers = await self._fetch_workers(cell)
                endpoints.cell_addresses[cell] = workers.control_addresses
                endpoints.control_addresses += workers.control_addresses
                if identity.role == "fleet":
                    endpoints.gateways |= workers.gateways
        if identity.role == "fleet":
            endpoints.site_cells = state.site_cells

    async def _fetch_workers(self, cell: int) -> CellWorkers:
        async def send_request() -> CellWorkers:
            encoded = await self._cells.post_to_cell(cell, WORKERS_PATH, b"", TIMEOUT_SECONDS)
            workers = msgspec.json.decode(encoded, type=CellWorkers)
            self._answers[cell] = (time.monotonic() + MAX_AGE_SECONDS, workers)
            return workers

        if (answer := self._answers.get(cell)) and time.monotonic() < answer[0]:
            return answer[1]
        return await self._requests.run(str(cell), send_request)

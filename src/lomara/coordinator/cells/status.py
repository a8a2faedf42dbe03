"""One ClusterStatus from those of all cells."""

from collections import Counter

from lomara.config import ClusterConfig
from lomara.leadership.controller import Controller
from lomara.protocol import api
from lomara.protocol.cell_api import CellStatus
from lomara.protocol.cells import ROOT_CELL

_CLUSTER_TOTALS = (
    "box_count",
    "online_box_count",
    "lease_count",
    "blob_count",
    "under_replicated_blob_count",
    "unavailable_blob_count",
    "unspread_blob_count",
)
_NODE_TOTALS = ("worker_count", "blob_count", "blob_bytes", "last_copy_count", "former_copy_count")


def describe_cell(controller: Controller, status: api.ClusterStatus) -> CellStatus:
    """`status` is that of the controller's own cell."""
    state = controller.state
    return CellStatus(
        number=state.cell,
        leader=status.leader,
        epoch=status.epoch,
        is_linked=state.is_root or controller.cells.is_linked(ROOT_CELL),
        site_count=Counter(state.site_cells.values())[state.cell],
        box_count=status.box_count,
        online_box_count=status.online_box_count,
        lease_count=status.lease_count,
    )


def add_cell_statuses(
    status: api.ClusterStatus, others: list[api.ClusterStatus], cluster: ClusterConfig
) -> None:
    """Add to the root's `status` those of the other cells' leaders that have answered."""
    for other in others:
        _add_cell(status, other, cluster)
    cells = {cell.number: cell for cell in status.cells}
    status.cells = [cells.get(x) or CellStatus(x, None) for x in range(cluster.cell_count)]
    if len(others) < cluster.cell_count - 1:
        for zone in status.zones:
            zone.confined_blob_count = None
    if status.leader is None:
        status.cells[ROOT_CELL].leader = None
        return
    for cell in status.cells:
        if cell.leader is None:
            status.advice.append(
                f"Cell {cell.number} has no leader that answers, so the counts omit it. If it has "
                "ever had a site, no round is published. See the coordinators' logs."
            )
        elif not cell.is_linked:
            status.advice.append(
                f"The leader of cell {cell.number}, {cell.leader}, has no link to that of the "
                f"root, {status.leader}. If it has ever had a site, no round is published."
            )


def _add_cell(status: api.ClusterStatus, other: api.ClusterStatus, cluster: ClusterConfig) -> None:
    (cell,) = other.cells
    status.cells.append(cell)
    _add_fields(status, other, _CLUSTER_TOTALS)
    status.server_limit = status.server_limit or other.server_limit
    for name in ("box_version_counts", "gateway_version_counts"):
        setattr(status, name, dict(Counter(getattr(status, name)) + Counter(getattr(other, name))))
    status.advice += [text for text in other.advice if text not in status.advice]
    other_nodes = {node.name: node for node in other.nodes}
    for node in status.nodes:
        if other_node := other_nodes.get(node.name):
            _add_fields(node, other_node, _NODE_TOTALS)
            node.add_process_version(other_node.version, other_node.max_cluster_version)
            node.is_storing = node.is_storing and other_node.is_storing
            if node.upload_count is None or other_node.upload_count is None:
                node.upload_count = None
            else:
                node.upload_count += other_node.upload_count
            if other_node.problem and not node.problem:
                node.problem = f"in cell {cell.number}, {other_node.problem}"
    worker_counts = {node.name: node.worker_count for node in cluster.nodes}
    for worker in other.workers:  # The indexes of a node's workers continue from cell to cell.
        index = int(worker.name.partition("/")[2])
        worker.name = f"{worker.node}/{cell.number * worker_counts.get(worker.node, 0) + index}"
        worker.cell = cell.number
        status.workers.append(worker)
    other_zones = {zone.name: zone for zone in other.zones}
    for zone in status.zones:
        if other_zone := other_zones.get(zone.name):
            zone.storage_node_count = min(zone.storage_node_count, other_zone.storage_node_count)
            if zone.confined_blob_count is not None:
                zone.confined_blob_count += other_zone.confined_blob_count or 0


def _add_fields(total: object, added: object, names: tuple[str, ...]) -> None:
    for name in names:
        setattr(total, name, getattr(total, name) + getattr(added, name))

"""Which operations of the root need other cells: their answers, or their acknowledgments."""

import asyncio
from collections.abc import Callable, Iterable

from lomara.coordinator.api.calls import Envelope, Query
from lomara.coordinator.api.operations import (
    blobs,
    bundles,
    cluster,
    credentials,
    gateways,
    rotation,
    sites,
    statistics,
    tasks,
    usage,
    versions,
)
from lomara.coordinator.api.operations.cells import set_site_cell
from lomara.coordinator.cells.task_counts import count_cell_task, list_cell_loads
from lomara.coordinator.replication.driver import Driver
from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError

# Real seconds. Below the time for which a forwarding coordinator waits.
ACKNOWLEDGMENT_TIMEOUT_SECONDS = 2.0
POLL_SECONDS = 0.005

_CELL_QUERY_BY_OPERATION: dict[Callable[..., object], Query] = {
    tasks.list_tasks: list_cell_loads,
    cluster.sample_shares: list_cell_loads,
    tasks.get_task: count_cell_task,
    tasks.list_pending_leases: count_cell_task,
    versions.list_site_metrics: count_cell_task,
    usage.get_usage: usage.get_usage,
    statistics.list_datasets: statistics.list_datasets,
    gateways.list_gateways: gateways.list_gateways,
    sites.list_site_boxes: sites.list_cell_boxes,
    sites.list_site_tasks: sites.list_cell_site_tasks,
    credentials.enrol_box: credentials.find_online_name,
    rotation.list_outdated_certificates: rotation.count_cell_certificates,
    bundles.delete_bundle: bundles.check_bundle_unused,
    cluster.drain_node: cluster.expire_inventories,
    blobs.create_snapshot: blobs.hold_cell_blobs,
}
# The query that the other cells run first, by the name of the root's operation.
CELL_QUERY_NAMES = {key.__name__: x.__name__ for key, x in _CELL_QUERY_BY_OPERATION.items()}
# All that the leader of another cell runs. Only the root has actions.
CELL_QUERIES: tuple[Query, ...] = (
    *_CELL_QUERY_BY_OPERATION.values(),
    cluster.get_status,
    blobs.download_blob,
)

# They protect a site or a copy, so they succeed only once every cell has applied them.
_RESTRICTIONS = frozenset(
    action.__name__
    for action in (
        credentials.set_revocation,
        cluster.drain_node,
        sites.pause_site,
        sites.set_site_hours,
        sites.withdraw_site,
        bundles.revoke_approval,
    )
)
# They wait only for the linked cells, so that the caller's next read sees them everywhere.
_AWAITED_ACTIONS = frozenset(
    action.__name__
    for action in (*sites.ACTIONS, *tasks.ACTIONS, bundles.approve_bundle, set_site_cell)
)


def select_cells(state: ClusterState, envelope: Envelope, cells: Iterable[int]) -> list[int]:
    """Return those of `cells` whose answers the operation needs, by a replica of the root."""
    if envelope.operation == credentials.enrol_box.__name__:
        site = credentials.find_enrolling_site(state, envelope)
    elif envelope.operation == sites.list_site_boxes.__name__:
        site = envelope.parameters["site"]
    else:
        return list(cells)
    return [cell for cell in cells if cell == state.get_site_cell(site)]


async def wait_for_cells(driver: Driver, operation: str) -> None:
    """Call on the root's leader, once it has committed the action."""
    is_required = operation in _RESTRICTIONS
    active_cells = driver.controller.state.active_cells
    if not active_cells or not (is_required or operation in _AWAITED_ACTIONS):
        return
    term, links, loop = driver.get_term(), driver.controller.cells, asyncio.get_running_loop()
    positions = {cell: x for cell, x in links.get_positions().items() if cell in active_cells}
    deadline = loop.time() + ACKNOWLEDGMENT_TIMEOUT_SECONDS
    while lagging_cells := links.list_lagging_cells(positions):
        is_late = loop.time() > deadline or not term.is_active
        if not is_required and (is_late or term.cell_links.keys().isdisjoint(lagging_cells)):
            return
        if is_late:
            raise LomaraError(
                "unavailable",
                f"the change is committed, but the cells {lagging_cells} have not applied it yet, "
                "so it is not in force at their sites. Repeat the command, and see `lomara status`",
            )
        await asyncio.sleep(POLL_SECONDS)

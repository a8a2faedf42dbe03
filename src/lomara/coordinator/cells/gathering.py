"""Which operations of the root need other cells: their answers, or their acknowledgments."""

import asyncio
from collections.abc import Callable, Iterable

from lomara.coordinator.api.calls import Envelope, Query
from lomara.coordinator.api.operations import (
    blobs,
    bundles,
    cluster,
    credentials,
    forks,
    gateways,
    quotas,
    recovery,
    rotation,
    sites,
    statistics,
    tasks,
    usage,
    user_tokens,
    versions,
)
from lomara.coordinator.cells.task_counts import count_cell_task, is_root_only, list_cell_loads
from lomara.coordinator.replication.driver import Driver
from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError

# Real seconds. Below the time for which a forwarding coordinator waits.
ACKNOWLEDGMENT_TIMEOUT_SECONDS = 2.0
POLL_SECONDS = 0.005
MAX_PENDING_REQUEST_COUNT = 1000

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
    blobs.create_snapshot: blobs.hold_cell_blobs,
}
# The query that the other cells run first, by the name of the root's operation.
CELL_QUERY_NAMES = {key.__name__: x.__name__ for key, x in _CELL_QUERY_BY_OPERATION.items()}
# All that the leader of another cell runs. Only the root has actions.
CELL_QUERIES: tuple[Query, ...] = (
    *_CELL_QUERY_BY_OPERATION.values(),
    cluster.expire_inventories,
    cluster.get_status,
    blobs.download_blob,
)

# The query that the other cells run once they have committed the action, by the action's name.
FINAL_QUERY_NAMES = {cluster.drain_node.__name__: cluster.expire_inventories.__name__}

# No cell can act against these, whether it knows of them or not. Every other action succeeds only
# once every cell has committed it. A new task's response has a warning while a cell is not linked.
_ROOT_ACTIONS = frozenset(
    action.__name__
    for action in (
        *blobs.ACTIONS,
        *forks.ACTIONS,
        *quotas.ACTIONS,
        *user_tokens.ACTIONS,
        bundles.push_bundle,
        credentials.create_site_token,
        credentials.create_user,
        credentials.delete_site_tokens,
        credentials.enrol_box,
        credentials.renew_certificate,
        versions.pin_version,
    )
)


def select_cells(state: ClusterState, envelope: Envelope, cells: Iterable[int]) -> list[int]:
    """Return those of `cells` whose answers the operation needs, by a replica of the root."""
    if envelope.operation == credentials.enrol_box.__name__:
        site = credentials.find_enrolling_site(state, envelope)
    elif envelope.operation == sites.list_site_boxes.__name__:
        site = envelope.parameters["site"]
    elif envelope.operation == tasks.get_task.__name__ and is_root_only(envelope):
        return []
    else:
        return list(cells)
    return [cell for cell in cells if cell == state.get_site_cell(site)]


class CellWaiter:
    """On the root's leader, delays the response to an action until the other cells have it."""

    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        # By epoch and request ID: the outbox positions that a pending action awaits. Otherwise each
        # attempt would await later messages, and never succeed while a cell lags by the timeout.
        self._pending_positions: dict[tuple[int, str], dict[int, int]] = {}

    async def wait_for_commits(self, envelope: Envelope, response: bytes) -> None:
        """Call once the root has committed the action. Raise `unavailable` while it is pending."""
        controller = self._driver.controller
        active_cells, links = controller.state.active_cells, controller.cells
        if not active_cells or envelope.operation in _ROOT_ACTIONS:
            return
        key = (controller.state.epoch, envelope.request_id or "")
        positions = self._pending_positions.get(key) or {
            cell: x for cell, x in links.get_positions().items() if cell in active_cells
        }
        if await self._wait_until(lambda: not links.list_lagging_cells(positions)):
            return
        if envelope.request_id:
            self._pending_positions[key] = positions
            if len(self._pending_positions) > MAX_PENDING_REQUEST_COUNT:
                del self._pending_positions[next(iter(self._pending_positions))]
        # No later request can list the receipts that a recovery has voided.
        is_recovery = envelope.operation == recovery.recover_task.__name__
        loss = f". Its loss: {response.decode()}" if is_recovery else ""
        raise LomaraError(
            "unavailable",
            f"the change is pending: the root has committed it, but the cells "
            f"{links.list_lagging_cells(positions)} have not, so it is not in force at their "
            f"sites until they do. See `lomara status`{loss}",
        )

    async def wait_for_preparation(self, is_prepared: Callable[[], bool]) -> None:
        if not await self._wait_until(is_prepared):
            raise LomaraError(
                "unavailable",
                "not every cell has prepared for the change, so it was not made; see "
                "`lomara status`",
            )

    async def _wait_until(self, condition: Callable[[], bool]) -> bool:
        """Return False after the timeout, or once the term has ended."""
        term, loop = self._driver.get_term(), asyncio.get_running_loop()
        deadline = loop.time() + ACKNOWLEDGMENT_TIMEOUT_SECONDS
        while not condition():
            if loop.time() > deadline or not term.is_active:
                return False
            await asyncio.sleep(POLL_SECONDS)
        return True

"""Auditing each node's blobs, restoring lost copies and deleting orphans."""

from collections import Counter, defaultdict

from lomara.core.blobs import get_blob
from lomara.core.commands import ReconcileCopies
from lomara.core.context import Context
from lomara.core.state import ClusterState, StoredBlob, Worker
from lomara.protocol.link import CopyBlob, Inventory, ListBlobs, WorkerInfo
from lomara.protocol.values import get_blob_creation_time

# Real seconds.
SCAN_INTERVAL_SECONDS = 0.5
# While no copy is missing or lost and the nodes stay the same, a scan can only find a new blob
# with a copy on a node that left just before the blob's commit.
IDLE_SCAN_INTERVAL_SECONDS = 5.0
INVENTORY_INTERVAL_SECONDS = 30.0
# A copy that a node confirmed just before it lost its disk can be committed after the node's
# first inventory, so a second one follows soon.
SECOND_INVENTORY_DELAY_SECONDS = 3.0
COPY_TIMEOUT_SECONDS = 10.0
# Repair traffic in flight to one node.
MAX_COPY_BYTES = 500 * 10**6
MAX_COPY_COUNT = 128


def find_under_replicated(state: ClusterState) -> list[StoredBlob]:
    """Return the blobs with fewer than f+1 copies on live nodes that are not draining."""
    nodes, copy_count = _get_storage_nodes(state), state.copy_count
    return [
        blob for blob in state.blobs.values() if len(nodes.intersection(blob.copies)) < copy_count
    ]


def _get_storage_nodes(state: ClusterState) -> set[str]:
    return {info.node for info in state.list_node_workers()} - set(state.draining_nodes)


class Repairer:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._state = context.state
        self._orders = context.orders
        self._next_scan_time = 0.0
        self._inventory_times: dict[str, list[float]] = {}  # By node, in order.
        self._copies: dict[str, tuple[str, float]] = {}  # (target node, timeout time) by blob ID.
        self._order_count = 0
        self._next_idle_scan_time = 0.0
        self._scanned_storage: tuple[set[str], int] = (set(), 0)  # The nodes and the copy count.

    def record_loss(self) -> None:
        self._next_idle_scan_time = 0.0

    def record_connection(self, node: str) -> None:
        """The node may have lost its disk, and the orders that were sent to it."""
        state = self._state
        self._copies = {blob: copy for blob, copy in self._copies.items() if copy[0] != node}
        second_time = state.get_time_after(SECOND_INVENTORY_DELAY_SECONDS)
        self._inventory_times[node] = [state.time, second_time]

    def compare_inventory(self, worker: WorkerInfo, inventory: Inventory) -> ReconcileCopies | None:
        state, node = self._state, worker.node
        present = set(inventory.blob_ids)
        lost, found = [], []
        for blob in state.blobs.values():
            if node not in blob.copies:
                if blob.id in present:
                    found.append(blob.id)
            # A copy committed after the request may have been written after the listing.
            elif blob.id not in present and blob.copies[node] < inventory.requested_time:
                lost.append(blob.id)
        self._context.deleted_blob_ids += [
            blob_id
            for blob_id in inventory.blob_ids
            if blob_id not in state.blobs and get_blob_creation_time(blob_id) < state.blob_horizon
        ]
        if lost:
            self.record_loss()
        return ReconcileCopies(node, lost, found) if lost or found else None

    def plan(self, workers: dict[str, Worker]) -> None:
        state = self._state
        if state.time < self._next_scan_time:
            return
        self._next_scan_time = state.get_time_after(SCAN_INTERVAL_SECONDS)
        workers_by_node: defaultdict[str, list[str]] = defaultdict(list)
        for name, worker in workers.items():
            workers_by_node[worker.info.node].append(name)
        for node, names in workers_by_node.items():
            times = self._inventory_times.get(node) or [state.time]
            if times[0] <= state.time:
                self._orders[names[0]].append(ListBlobs(state.time))
                next_time = state.get_time_after(INVENTORY_INTERVAL_SECONDS)
                self._inventory_times[node] = times[1:] or [next_time]
        storage = (_get_storage_nodes(state), state.copy_count)
        if storage != self._scanned_storage or state.time >= self._next_idle_scan_time:
            self._scanned_storage = storage
            blobs = find_under_replicated(state)
            idle_seconds = (
                0.0 if blobs else state.clock.to_cluster_seconds(IDLE_SCAN_INTERVAL_SECONDS)
            )
            self._next_idle_scan_time = state.time + idle_seconds
            self._plan_copies(blobs, workers_by_node)

    def _plan_copies(self, blobs: list[StoredBlob], workers_by_node: dict[str, list[str]]) -> None:
        state = self._state
        self._copies = {
            blob_id: (node, timeout_time)
            for blob_id, (node, timeout_time) in self._copies.items()
            if blob_id in state.blobs
            and node not in state.blobs[blob_id].copies
            and node in workers_by_node
            and state.time < timeout_time
        }
        copy_counts: Counter[str] = Counter()
        copy_bytes: Counter[str] = Counter()
        for blob_id, (node, _) in self._copies.items():
            copy_counts[node] += 1
            copy_bytes[node] += state.blobs[blob_id].size

        def has_capacity(node: str) -> bool:
            return copy_counts[node] < MAX_COPY_COUNT and copy_bytes[node] < MAX_COPY_BYTES

        nodes = [x for x in workers_by_node if x not in state.draining_nodes and has_capacity(x)]
        # Newest first: unpublished sums and latest models matter more than old versions.
        for blob in reversed(blobs):
            if not nodes:
                return
            if blob.id in self._copies or not blob.copies.keys() & workers_by_node.keys():
                continue
            targets = [node for node in nodes if node not in blob.copies]
            if not targets:
                continue
            # Rotating spreads the copies, and moves a retry off a node whose disk is full.
            self._order_count += 1
            node = targets[self._order_count % len(targets)]
            names = workers_by_node[node]
            worker_name = names[self._order_count // len(targets) % len(names)]
            self._orders[worker_name].append(CopyBlob(get_blob(state, blob.id)))
            self._copies[blob.id] = (node, state.get_time_after(COPY_TIMEOUT_SECONDS))
            copy_counts[node] += 1
            copy_bytes[node] += blob.size
            if not has_capacity(node):
                nodes.remove(node)

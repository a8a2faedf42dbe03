"""Comparing each node's disk with the state, which decides whose copies count."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import filterfalse

from lomara.core.blob_index import CopyGroup
from lomara.core.blobs import is_expired
from lomara.core.commands import ReconcileCopies
from lomara.core.context import Context
from lomara.core.state import Task, Worker
from lomara.leadership.unlogged_versions import UnloggedVersion, list_unlogged_versions
from lomara.protocol.link import Inventory, ListBlobs, WorkerInfo
from lomara.protocol.values import get_blob_creation_time

# Real seconds.
INVENTORY_INTERVAL_SECONDS = 30.0
# A copy that a node confirmed just before it lost its disk can be committed after the node's
# first inventory, so a second one follows soon.
SECOND_INVENTORY_DELAY_SECONDS = 3.0
# Without an answer for this long, a node's copies stop counting, and the request is repeated.
INVENTORY_TIMEOUT_SECONDS = 5.0
# Without an answer for this long, they are also replaced.
DISK_FAILURE_SECONDS = 20.0
# Of one command. The node's copies do not count until the next inventories have dropped the rest.
MAX_DROPPED_COPY_COUNT = 10_000


@dataclass
class _Disk:
    """What this leader knows about one node's blob directory. Times are cluster times."""

    linked_workers: set[str] = field(default_factory=set)
    connection_time: float = -math.inf  # Of the latest link.
    min_inventory_time: float = 0.0  # An inventory that was requested earlier confirms nothing.
    inventory_time: float = -math.inf  # When the latest inventory was requested.
    request_times: list[float] = field(default_factory=list)  # Of the next requests, in order.
    last_request_time: float = -math.inf
    unanswered_time: float = math.inf  # Of the first request since the latest inventory.
    file_ids: set[str] = field(default_factory=set)  # The blobs with a file, intact or not.
    unverified_ids: set[str] = field(default_factory=set)  # Of the files that are not copies.
    # Of the files that have vanished or were corrupt, while a late report can still name them.
    lost_ids: set[str] = field(default_factory=set)
    problem: str = ""

    def has_file(self, blob_id: str) -> bool:
        """A blob that is older than the latest link may have gone to an earlier disk."""
        return blob_id in self.file_ids or get_blob_creation_time(blob_id) > self.connection_time


class InventoryMonitor:
    """A copy counts only while the current processes of its node keep listing it to this leader.

    A listed name proves nothing about the file's content, so an inventory only removes copies.
    A file becomes a copy through CopyBlob, which checks its digest.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self._state = context.state
        self._index = context.state.blob_index  # Built while a replica loads, not while it leads.
        # By node. A lookup inserts, also in the order of a set, so results sort the keys.
        self._disks: defaultdict[str, _Disk] = defaultdict(_Disk)
        self._unlogged_versions: list[UnloggedVersion] | None = None
        self._draining_nodes = set(self._state.draining_nodes)

    def record_connection(self, worker: WorkerInfo) -> None:
        disk = self._disks[worker.node]
        disk.linked_workers.add(worker.name)
        disk.connection_time = self._state.time
        self._expire_inventory(disk)

    def record_disconnection(self, worker: WorkerInfo) -> None:
        if disk := self._disks.get(worker.node):
            disk.linked_workers.discard(worker.name)
            self._expire_inventory(disk)

    def expire_inventories(self) -> None:
        """Count no copy until its node has listed it again."""
        for disk in self._disks.values():
            self._expire_inventory(disk)

    def _expire_after_new_drain(self) -> None:
        """Another cell can commit a drain after the request for it has failed as pending."""
        previous_nodes, self._draining_nodes = self._draining_nodes, set(self._state.draining_nodes)
        if self._draining_nodes - previous_nodes:
            self.expire_inventories()

    def _expire_inventory(self, disk: _Disk) -> None:
        state = self._state
        disk.min_inventory_time = state.time
        disk.request_times = [state.time, state.get_time_after(SECOND_INVENTORY_DELAY_SECONDS)]

    def record_file(self, node: str, blob_id: str, *, is_intact: bool) -> None:
        disk = self._disks[node]
        disk.file_ids.add(blob_id)
        if is_intact:
            disk.unverified_ids.discard(blob_id)
        else:
            disk.unverified_ids.add(blob_id)
            disk.lost_ids.add(blob_id)

    def lists_file(self, node: str, blob_id: str) -> bool:
        """Whether an inventory since the node's last link has the file."""
        disk = self._disks[node]
        return disk.inventory_time >= disk.connection_time and blob_id in disk.file_ids

    def has_lost_file(self, node: str, blob_id: str) -> bool:
        return blob_id in self._disks[node].lost_ids

    def group_linked_workers(self, workers: dict[str, Worker]) -> dict[str, list[str]]:
        """Return the sorted names of those of `workers` that have a link, by node."""
        return {
            node: names
            for node, disk in sorted(self._disks.items())
            if (names := sorted(name for name in disk.linked_workers if name in workers))
        }

    def request_inventories(self, workers_by_node: dict[str, list[str]]) -> None:
        self._expire_after_new_drain()
        state = self._state
        for node in filter(self._is_request_due, workers_by_node):
            node_digests = self._index.digests[node].copy()
            # The first worker runs the scrub, which needs the digests.
            worker_name, disk = workers_by_node[node][0], self._disks[node]
            self._context.orders[worker_name].append(ListBlobs(state.time, node_digests))
            next_time = state.get_time_after(INVENTORY_INTERVAL_SECONDS)
            disk.request_times = disk.request_times[1:] or [next_time]
            disk.last_request_time = state.time
            disk.unanswered_time = min(disk.unanswered_time, state.time)

    def _is_request_due(self, node: str) -> bool:
        disk = self._disks[node]
        is_unanswered = disk.inventory_time < disk.last_request_time
        return disk.request_times[0] <= self._state.time or (
            is_unanswered and self._is_older(disk.last_request_time, INVENTORY_TIMEOUT_SECONDS)
        )

    def compare_inventory(self, node: str, inventory: Inventory) -> ReconcileCopies | None:
        """Delete the node's orphans, and return the command that drops its missing copies."""
        state, disk = self._state, self._disks[node]
        if inventory.requested_time < disk.inventory_time:
            return None
        file_ids, digests, lost_ids = set(inventory.blob_ids), self._index.digests[node], []
        surplus_ids = sorted(file_ids.difference(digests))
        unverified_ids = {blob_id for blob_id in surplus_ids if blob_id in state.blobs}
        unlisted_ids = list(filterfalse(file_ids.__contains__, digests))
        for blob_id in unlisted_ids:
            # A copy committed after the request may have been written after the listing.
            if state.blobs[blob_id].copies[node] < inventory.requested_time or inventory.problem:
                lost_ids.append(blob_id)
            elif blob_id in disk.file_ids:
                file_ids.add(blob_id)
        self._index.new_copy_ids[node] = set(unlisted_ids)
        unlogged_versions = self._list_unlogged_versions()
        self._context.deleted_blob_ids += [
            blob_id
            for blob_id in surplus_ids
            if blob_id not in state.blobs
            and is_expired(state, blob_id)
            and not any(item.may_own_file(state, blob_id) for item in unlogged_versions)
        ]
        disk.lost_ids = {
            blob_id
            for blob_id in disk.lost_ids | (disk.file_ids - file_ids)
            if get_blob_creation_time(blob_id) >= state.blob_horizon
        }
        disk.file_ids, disk.unverified_ids = file_ids, unverified_ids
        disk.inventory_time, disk.unanswered_time = inventory.requested_time, math.inf
        disk.problem = inventory.problem
        if not lost_ids:
            return None
        self._expire_inventory(disk)  # The copies committed after the request may be lost too.
        return ReconcileCopies(node, lost_ids[:MAX_DROPPED_COPY_COUNT], [])

    def _list_unlogged_versions(self) -> list[UnloggedVersion]:
        if self._unlogged_versions is None:  # Only a replay adds one.
            self._unlogged_versions = list_unlogged_versions(self._state)
        return [item for item in self._unlogged_versions if item.has_record(self._state)]

    def describe_unlogged_versions(self, tasks: list[Task]) -> list[str]:
        descriptions = []
        for item in self._list_unlogged_versions():
            if any(task is item.task for task in tasks):
                nodes_by_file = {
                    blob_id: node
                    for node, disk in sorted(self._disks.items())
                    for blob_id in sorted(disk.file_ids)
                    if item.may_own_file(self._state, blob_id)
                }
                descriptions.append(item.describe_recovery(nodes_by_file))
        return list(filter(None, descriptions))

    def _is_older(self, time: float, real_seconds: float) -> bool:
        return time < self._state.get_time_after(-real_seconds)

    def has_disk_failed(self, node: str) -> bool:
        disk = self._disks[node]
        return bool(disk.problem) or self._is_older(disk.unanswered_time, DISK_FAILURE_SECONDS)

    def describe_problem(self, node: str) -> str:
        disk = self._disks[node]
        if self._is_older(disk.unanswered_time, INVENTORY_TIMEOUT_SECONDS):
            return "it does not list its blobs; check its disk and its log"
        return disk.problem

    def find_confirmed_nodes(self, responsive_workers: dict[str, Worker]) -> set[str]:
        self._expire_after_new_drain()
        return {
            node
            for node in self.group_linked_workers(responsive_workers)
            if self._disks[node].inventory_time >= self._disks[node].min_inventory_time
            and not self.describe_problem(node)
        }

    def count_holders(self, nodes: set[str]) -> dict[CopyGroup, Counter[frozenset[str]]]:
        """Count each group's blobs by those of the confirmed `nodes` that have their file.

        Only a copy that the node's last inventory did not list can lack its file.
        """
        absent_nodes = defaultdict(set)  # By blob ID.
        for node in nodes:
            disk, new_copy_ids = self._disks[node], self._index.new_copy_ids
            new_copy_ids[node] = new_copy_ids[node] - disk.file_ids
            for blob_id in filterfalse(disk.has_file, new_copy_ids[node]):
                absent_nodes[blob_id].add(node)
        counts = {x: Counter({x.nodes & nodes: len(x.blobs)}) for x in self._index.list_groups()}
        for blob_id, absent in absent_nodes.items():
            group = self._index.get_group(self._state.blobs[blob_id])
            counts[group][group.nodes & nodes] -= 1
            counts[group][(group.nodes & nodes) - absent] += 1
        return {group: +holder_counts for group, holder_counts in counts.items()}

    def find_unverified_files(self) -> dict[str, list[str]]:
        """Return the nodes that have a file which is not a copy, by blob ID."""
        nodes_by_blob: dict[str, list[str]] = {}
        for node, disk in sorted(self._disks.items()):
            for blob_id in sorted(disk.unverified_ids):
                if (blob := self._state.blobs.get(blob_id)) and node not in blob.copies:
                    nodes_by_blob.setdefault(blob_id, []).append(node)
        return nodes_by_blob

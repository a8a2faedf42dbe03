"""Counting the copies of blobs, and restoring the missing ones."""

import heapq
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import chain, takewhile

from lomara.core.blob_index import CopyGroup
from lomara.core.blobs import get_blob
from lomara.core.commands import ReconcileCopies
from lomara.core.context import Context
from lomara.core.jobs.inputs import list_pending_rounds
from lomara.core.state import ClusterState, StoredBlob, Worker
from lomara.leadership.inventories import InventoryMonitor
from lomara.protocol.copies import CopyRule
from lomara.protocol.link import (
    CopyBlob,
    CopyLost,
    CopyProgress,
    CopyStored,
    Inventory,
    MemberSource,
    Report,
    WorkerInfo,
)
from lomara.protocol.placement import rank_workers
from lomara.protocol.values import get_blob_creation_time

# Real seconds.
SCAN_INTERVAL_SECONDS = 0.5
# While no copy is missing or lost and the nodes stay the same, a scan can only find a new blob
# with a copy on a node that left just before the blob's commit.
IDLE_SCAN_INTERVAL_SECONDS = 5.0
COPY_PROGRESS_INTERVAL_SECONDS = 2.0
COPY_TIMEOUT_SECONDS = 10.0  # Without a CopyProgress.
# Repair traffic in flight to one node.
MAX_COPY_BYTES = 500 * 10**6
MAX_COPY_COUNT = 128


@dataclass
class Redundancy:
    under_replicated_count: int
    unavailable_count: int  # Of those blobs, the ones that no live node can read.
    # By node, the unavailable blobs of which it has a recorded copy or an unverified file.
    last_copy_counts: Counter[str] = field(default_factory=Counter)
    # By node, the other unavailable blobs of which it once had a copy.
    former_copy_counts: Counter[str] = field(default_factory=Counter)
    confirmed_nodes: set[str] = field(default_factory=set)  # Those with a current inventory.
    unspread_count: int = 0  # The blobs with enough copies, but in fewer zones than they could be.
    # By zone, the blobs with a recorded copy in it and no confirmed copy outside it.
    confined_counts: Counter[str] = field(default_factory=Counter)

    def get_last_copy_count(self, node: str) -> int:
        """An aggregator without a current inventory may hold any of the unavailable blobs."""
        if node in self.confirmed_nodes:
            return self.last_copy_counts[node]
        return self.unavailable_count

    def get_former_copy_count(self, node: str) -> int:
        """Count no blob that get_last_copy_count includes."""
        return self.former_copy_counts[node] if node in self.confirmed_nodes else 0


@dataclass
class _PendingCopy:
    node: str
    timeout_time: float


def estimate_redundancy(state: ClusterState) -> Redundancy:
    """Return the lower bounds that a replica knows without the leader's inventories."""
    live_nodes = _get_live_nodes(state)
    storage_nodes = live_nodes - set(state.draining_nodes)
    groups = _find_under_replicated(state, storage_nodes)
    return Redundancy(
        sum(len(group.blobs) for group in groups),
        sum(len(group.blobs) for group in groups if live_nodes.isdisjoint(group.nodes)),
        unspread_count=sum(len(group.blobs) for group in _find_unspread(state, storage_nodes)),
    )


def _find_under_replicated(state: ClusterState, nodes: set[str]) -> list[CopyGroup]:
    return [x for x in state.blob_index.list_groups() if len(nodes & x.nodes) < state.copy_count]


def _find_unspread(state: ClusterState, nodes: set[str]) -> list[CopyGroup]:
    """Return the blobs that have enough copies on `nodes`, but in too few of their zones."""
    rule = CopyRule(state.copy_count, state.zones)
    zone_count = rule.count_zones(nodes)
    if zone_count <= 1:
        return []
    return [
        group
        for group in state.blob_index.list_groups()
        if len(holders := nodes & group.nodes) >= rule.copy_count
        and rule.count_missing_copies(holders, zone_count)
    ]


def _list_inputs(state: ClusterState, groups: list[CopyGroup]) -> list[StoredBlob]:
    """Return the blobs of `groups` from which the next versions are computed, newest first."""
    blob_ids: list[str | None] = []
    for job in state.jobs.values() if groups else ():
        blob_ids += (job.model_id, job.trunk_id, job.optimizer_state_id)
        blob_ids += (item.blob_id for x in list_pending_rounds(job) for item in x.sums)
    blobs = _select_blobs(state, filter(None, reversed(blob_ids)), groups)
    return sorted(blobs, key=_get_creation_time, reverse=True)


def _find_member_sources(state: ClusterState) -> dict[str, MemberSource]:
    """Return by blob ID the unreadable latest versions that a readable merged model contains."""
    sources, unreadable_ids = {}, state.unreadable_blob_ids
    for job in state.jobs.values() if unreadable_ids and state.is_root else ():
        if len(job.tasks) > 1 and job.model_id and job.model_id not in unreadable_ids:
            for member in job.members:
                latest = state.tasks[member.task].versions[-1]
                if latest.number > 0 and latest.model_id in unreadable_ids:
                    model = get_blob(state, job.model_id)
                    sources[latest.model_id] = MemberSource(model, member, job.members)
    return sources


def _select_blobs(
    state: ClusterState, blob_ids: Iterable[str], groups: list[CopyGroup]
) -> list[StoredBlob]:
    """Return the blobs that are in one of `groups`."""
    selected = set(groups)
    blobs = filter(None, map(state.blobs.get, blob_ids))
    return [blob for blob in blobs if state.blob_index.get_group(blob) in selected]


def _get_creation_time(blob: StoredBlob) -> int:
    return get_blob_creation_time(blob.id)


def _get_live_nodes(state: ClusterState) -> set[str]:
    return {info.node for info in state.list_node_workers()}


class Repairer:
    """A copy stops counting at the first doubt, but is replaced only once its node has failed.

    Otherwise every failover would copy every blob.
    """

    def __init__(self, context: Context) -> None:
        self.inventories = InventoryMonitor(context)
        self._state = context.state
        self._orders = context.orders
        self._next_scan_time = 0.0
        self._copies: dict[str, _PendingCopy] = {}  # By blob ID.
        # The targets that timed out, by blob ID, in the order of each blob's last timeout.
        self._failed_nodes: dict[str, set[str]] = {}
        self._order_count = 0
        self._next_idle_scan_time = 0.0
        self._scanned_storage: tuple[set[str], CopyRule] | None = None  # The nodes and the rule.

    def record_connection(self, worker: WorkerInfo) -> None:
        """The node may have lost its disk, and the orders that were sent to it."""
        self._copies = {key: x for key, x in self._copies.items() if x.node != worker.node}
        self.inventories.record_connection(worker)

    def record_report(self, node: str, report: Report) -> ReconcileCopies | None:
        match report:
            case Inventory():
                command = self.inventories.compare_inventory(node, report)
                if command or self.inventories.find_unverified_files():
                    self._next_idle_scan_time = 0.0
                return command
            case CopyLost(blob_id):
                self._next_idle_scan_time = 0.0
                self.inventories.record_file(node, blob_id, is_intact=False)
            case CopyStored(blob_id):
                self.inventories.record_file(node, blob_id, is_intact=True)
                self._failed_nodes.get(blob_id, set()).discard(node)
            case CopyProgress(blob_ids):
                for blob_id in blob_ids:
                    if (copy := self._copies.get(blob_id)) and copy.node == node:
                        copy.timeout_time = self._state.get_time_after(COPY_TIMEOUT_SECONDS)
        return None

    def measure_redundancy(self, responsive_workers: dict[str, Worker]) -> Redundancy:
        """Count only the confirmed copies on nodes that are not draining."""
        state, inventories = self._state, self.inventories
        confirmed_nodes = inventories.find_confirmed_nodes(responsive_workers)
        counted_nodes = confirmed_nodes - set(state.draining_nodes)
        usable_nodes = self._find_usable_nodes()
        redundancy = Redundancy(0, 0, confirmed_nodes=confirmed_nodes)
        rule = CopyRule(state.copy_count, state.zones)
        zone_count = rule.count_zones(usable_nodes - set(state.draining_nodes))
        for group, holder_counts in inventories.count_holders(confirmed_nodes).items():
            for nodes, count in holder_counts.items():
                if state.zones and len(zones := rule.get_zones(nodes)) <= 1:
                    zones = zones or rule.get_zones(group.nodes)
                    redundancy.confined_counts.update(dict.fromkeys(zones, count))
                if len(counted := counted_nodes & nodes) < state.copy_count:
                    redundancy.under_replicated_count += count
                elif zone_count > 1 and rule.count_missing_copies(counted, zone_count):
                    redundancy.unspread_count += count
            if usable_nodes.isdisjoint(group.nodes):
                redundancy.unavailable_count += (count := len(group.blobs))
                redundancy.last_copy_counts.update(dict.fromkeys(group.nodes, count))
                former_holders = group.former_holders - group.nodes
                redundancy.former_copy_counts.update(dict.fromkeys(former_holders, count))
        unverified = inventories.find_unverified_files() if redundancy.unavailable_count else {}
        for blob_id, file_nodes in unverified.items():
            if usable_nodes.isdisjoint((blob := state.blobs[blob_id]).copies):
                redundancy.last_copy_counts.update(file_nodes)
                redundancy.former_copy_counts -= Counter({*file_nodes} & {*blob.former_holders})
        return redundancy

    def plan(self, workers: dict[str, Worker]) -> None:
        state, inventories = self._state, self.inventories
        if state.time < self._next_scan_time:
            return
        self._next_scan_time = state.get_time_after(SCAN_INTERVAL_SECONDS)
        workers_by_node = inventories.group_linked_workers(workers)
        inventories.request_inventories(workers_by_node)
        usable_nodes = self._find_usable_nodes()
        storage_nodes = usable_nodes - set(state.draining_nodes)
        storage = (storage_nodes, CopyRule(state.copy_count, state.zones))
        if storage != self._scanned_storage or state.time >= self._next_idle_scan_time:
            self._scanned_storage = storage
            under_replicated = _find_under_replicated(state, storage_nodes)
            unspread = _find_unspread(state, storage_nodes)
            idle_seconds = 0.0 if under_replicated or unspread else IDLE_SCAN_INTERVAL_SECONDS
            self._next_idle_scan_time = state.get_time_after(idle_seconds)
            self._drop_ended_copies(workers_by_node)
            self._plan_copies(under_replicated, unspread, workers_by_node, usable_nodes)

    def _find_usable_nodes(self) -> set[str]:
        return {x for x in _get_live_nodes(self._state) if not self.inventories.has_disk_failed(x)}

    def _drop_ended_copies(self, workers_by_node: dict[str, list[str]]) -> None:
        state = self._state
        for blob_id, copy in list(self._copies.items()):
            blob = state.blobs.get(blob_id)
            if blob is None or copy.node in blob.copies or copy.node not in workers_by_node:
                del self._copies[blob_id]
            elif state.time >= copy.timeout_time:
                del self._copies[blob_id]
                self._failed_nodes[blob_id] = self._failed_nodes.pop(blob_id, set()) | {copy.node}
        self._failed_nodes = {key: x for key, x in self._failed_nodes.items() if key in state.blobs}

    def _plan_copies(
        self,
        under_replicated: list[CopyGroup],
        unspread: list[CopyGroup],
        workers_by_node: dict[str, list[str]],
        usable_nodes: set[str],
    ) -> None:
        state, unverified = self._state, self.inventories.find_unverified_files()
        rule = CopyRule(state.copy_count, state.zones)
        storage_nodes = usable_nodes - set(state.draining_nodes)
        copy_counts: Counter[str] = Counter()
        copy_bytes: Counter[str] = Counter()
        for blob_id, copy in self._copies.items():
            copy_counts[copy.node] += 1
            copy_bytes[copy.node] += state.blobs[blob_id].size

        def has_capacity(node: str) -> bool:
            return copy_counts[node] < MAX_COPY_COUNT and copy_bytes[node] < MAX_COPY_BYTES

        def order_copy(
            blob_id: str, targets: list[str], source: MemberSource | None = None
        ) -> None:
            self._order_count += 1  # Rotating spreads the copies.
            node = targets[self._order_count % len(targets)]
            # A repeated order goes to the same worker, where it joins the transfer in progress.
            worker_name = rank_workers(blob_id, workers_by_node[node])[0]
            blob = get_blob(state, blob_id)
            self._orders[worker_name].append(CopyBlob(blob, COPY_PROGRESS_INTERVAL_SECONDS, source))
            self._copies[blob_id] = _PendingCopy(node, state.get_time_after(COPY_TIMEOUT_SECONDS))
            copy_counts[node] += 1
            copy_bytes[node] += blob.size
            if not has_capacity(node):
                nodes.remove(node)

        def exclude_failed_nodes(blob_id: str, targets: list[str]) -> list[str]:
            return [node for node in targets if node not in self._failed_nodes.get(blob_id, ())]

        def list_targets(copies: frozenset[str], file_nodes: Iterable[str] = ()) -> list[str]:
            if copies.isdisjoint(workers_by_node):
                targets = [node for node in file_nodes if node in nodes]
            else:
                excluded_nodes = {*copies, *state.draining_nodes}
                targets = [node for node in nodes if node not in excluded_nodes]
            if len(holders := storage_nodes & copies) >= rule.copy_count:  # It lacks only a zone.
                zones = rule.get_zones(holders)
                targets = [node for node in targets if rule.get_zone(node) not in zones]
            return targets

        def iterate_blobs(groups: list[CopyGroup]) -> Iterator[StoredBlob]:
            """Yield the newest first, and leave a group once no node can take one of its blobs."""
            iterators = [iterate_group(group) for group in groups]
            return heapq.merge(*iterators, key=_get_creation_time, reverse=True)

        def iterate_group(group: CopyGroup) -> Iterator[StoredBlob]:
            return takewhile(lambda _: list_targets(group.nodes), reversed(group.blobs.values()))

        nodes = [node for node in workers_by_node if node in usable_nodes and has_capacity(node)]
        # A node checks its own file, which may be the last intact one, or else replaces it.
        for blob_id, file_nodes in unverified.items():
            targets = exclude_failed_nodes(blob_id, [node for node in file_nodes if node in nodes])
            if targets and blob_id not in self._copies:
                order_copy(blob_id, targets)
        for blob_id, source in _find_member_sources(state).items():
            targets = [node for node in nodes if node in storage_nodes]
            if targets and blob_id not in self._copies:
                order_copy(blob_id, targets, source)
        # Unpublished sums and latest models come first, and within each kind the newest.
        inputs = _list_inputs(state, under_replicated)
        blobs = chain(inputs, iterate_blobs(under_replicated), iterate_blobs(unspread))
        first_attempts = (blob for blob in blobs if blob.id not in self._failed_nodes)
        # Retries take turns behind them, or hopeless ones would keep all of a node's capacity.
        retries = _select_blobs(state, self._failed_nodes, under_replicated + unspread)
        for blob in chain(first_attempts, retries):
            if not nodes:
                return
            if blob.id in self._copies:
                continue
            if targets := list_targets(frozenset(blob.copies), unverified.get(blob.id, ())):
                holders = storage_nodes.intersection(blob.copies)
                if not exclude_failed_nodes(blob.id, targets):
                    self._failed_nodes[blob.id].difference_update(targets)
                targets = exclude_failed_nodes(blob.id, targets)
                order_copy(blob.id, rule.select_targets(holders, targets))

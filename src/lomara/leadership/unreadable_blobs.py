"""Committing which blobs no live node can read, and freeing the slots that wait for them."""

from collections.abc import Iterator

from lomara.core.commands import PreemptLease, SetUnreadableBlobs
from lomara.core.jobs.inputs import get_bundle_blob_id
from lomara.core.leases.lifecycle import get_job_leases
from lomara.core.state import ClusterState
from lomara.core.tasks.frozen import get_frozen_blob_id
from lomara.leadership.inventories import InventoryMonitor

# Real seconds.
CHECK_INTERVAL_SECONDS = 0.5
# While the nodes stay the same and report no lost copy, a scan can only find a new blob whose
# nodes left just before its commit.
IDLE_SCAN_INTERVAL_SECONDS = 10.0
# A lease whose download is unreadable at two consecutive reviews is revoked. Nodes restart sooner.
LEASE_REVIEW_INTERVAL_SECONDS = 15.0


class UnreadableBlobMonitor:
    def __init__(self, state: ClusterState, inventories: InventoryMonitor) -> None:
        self._state = state
        self._inventories = inventories
        self._nodes: set[str] = set()  # The live ones with a usable disk, at the last scan.
        self._next_check_time = 0.0
        self._next_scan_time = 0.0
        self._next_review_time = 0.0
        self._reviewed_blob_ids: set[str] = set()  # Unreadable ever since the last review.

    def request_scan(self) -> None:
        """Call after a node has reported a lost copy."""
        self._next_scan_time = 0.0

    def generate_commands(self) -> Iterator[SetUnreadableBlobs | PreemptLease]:
        """The caller applies each command before it takes the next."""
        state = self._state
        if state.time < self._next_check_time:
            return
        self._next_check_time = state.get_time_after(CHECK_INTERVAL_SECONDS)
        live_nodes = {info.node for info in state.list_node_workers()}
        nodes = {node for node in live_nodes if not self._inventories.has_disk_failed(node)}
        if state.unreadable_blob_ids or nodes != self._nodes or state.time >= self._next_scan_time:
            self._nodes = nodes
            self._next_scan_time = state.get_time_after(IDLE_SCAN_INTERVAL_SECONDS)
            previous_ids, blob_ids = state.unreadable_blob_ids, self._find_unreadable_blobs()
            blob_ids |= previous_ids & state.remote_blobs.keys()  # The root decides on these.
            if blob_ids != previous_ids:
                yield SetUnreadableBlobs(
                    added=sorted(blob_ids - previous_ids), removed=sorted(previous_ids - blob_ids)
                )
        yield from self._review_leases()

    def _find_unreadable_blobs(self) -> set[str]:
        state = self._state
        # With too few nodes no task can store a sum, as while the cluster starts, so stopped nodes
        # add no blob.
        can_store, blob_ids = len(self._nodes) >= state.copy_count, set[str]()
        for group in state.blob_index.list_groups():
            if can_store or not group.nodes:
                blob_ids.update(group.blobs if self._nodes.isdisjoint(group.nodes) else ())
            elif self._nodes.isdisjoint(group.nodes):
                blob_ids |= group.blobs.keys() & state.unreadable_blob_ids
        return blob_ids

    def _review_leases(self) -> Iterator[PreemptLease]:
        """A box retries a download until its lease's deadline. Other leases end by themselves."""
        state = self._state
        self._reviewed_blob_ids &= state.unreadable_blob_ids
        if not state.unreadable_blob_ids or state.time < self._next_review_time:
            return
        self._next_review_time = state.get_time_after(LEASE_REVIEW_INTERVAL_SECONDS)
        blob_ids, self._reviewed_blob_ids = self._reviewed_blob_ids, set(state.unreadable_blob_ids)
        for job in state.jobs.values():
            frozen_id = get_frozen_blob_id(state, state.tasks[job.tasks[0]])
            lacks_input = not blob_ids.isdisjoint((get_bundle_blob_id(state, job), frozen_id))
            for lease in get_job_leases(state, job):
                is_blocked = lacks_input or lease.model_id in blob_ids
                if is_blocked and lease.running and lease.is_interruptible:
                    yield PreemptLease(lease.id)

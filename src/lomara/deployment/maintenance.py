"""When a node can be stopped without costing the cluster its service, a copy or an upload."""

import time

from lomara.client import Client
from lomara.protocol.api import ClusterStatus, NodeStatus
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError

# The default bound on a drain's wait for uploads: 200 MB take 640 s at half of a 5 Mbps uplink.
UPLOAD_TIMEOUT_SECONDS = 900.0
HANDOVER_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.25


def _is_voting(node: NodeStatus) -> bool:
    return node.role in ("leader", "follower") and bool(node.is_voter)


def _describe_unready_node(node: NodeStatus) -> str:
    if node.problem:
        return f"{node.name}: {node.problem}"
    if node.role != "aggregator" and not _is_voting(node):
        return f"{node.name} does not vote yet"
    return f"{node.name} has not listed its blobs yet" if node.is_storing is False else ""


def list_stop_blockers(status: ClusterStatus) -> list[str]:
    """Return why it is not safe to stop any one node now. A draining node may be down."""
    if not status.has_all_leaders:
        return ["the cluster, or one of its cells, has no leader"]
    if status.pending_change:
        return [status.pending_change]
    used_nodes = [node for node in status.nodes if not node.draining]
    blockers = list(filter(None, map(_describe_unready_node, used_nodes)))
    if count := status.under_replicated_blob_count:
        blockers.append(f"{count} blobs have fewer than {status.copy_count} confirmed copies")
    if count := status.unspread_blob_count:
        blockers.append(f"{count} blobs lack a copy in another zone")
    return blockers or _list_missing_spares(status)


def _list_missing_spares(status: ClusterStatus) -> list[str]:
    if status.copy_count == 1:  # With one coordinator, no stop is ever safer than now.
        return []
    blockers = []
    coordinators = [node for node in status.nodes if node.role != "aggregator"]
    voter_count, quorum_count = sum(map(_is_voting, coordinators)), len(coordinators) // 2 + 1
    if voter_count <= quorum_count:
        blockers.append(f"{voter_count} coordinators vote, and a quorum needs {quorum_count}")
    storage_count = sum(bool(node.is_storing) for node in status.nodes)
    if storage_count <= status.copy_count:
        blockers.append(
            f"{storage_count} aggregators are working and not draining, and an update needs "
            f"{status.copy_count}"
        )
    return blockers


def wait_until_safe(client: Client, timeout: float) -> None:
    """Return once any one node can be stopped, or raise `unavailable` with the blockers."""
    end_time = time.monotonic() + timeout
    while True:
        try:
            blockers = list_stop_blockers(client.get_status())
        except LomaraError as error:
            if error.code not in RETRYABLE_CODES:
                raise
            blockers = [error.message]
        if not blockers:
            return
        if time.monotonic() >= end_time:
            message = f"no further node should be stopped, after {timeout:g} s"
            raise LomaraError("unavailable", f"{message}: {'; '.join(blockers)}")
        time.sleep(_POLL_SECONDS)


def wait_for_uploads(client: Client, name: str, timeout: float) -> int:
    """Wait until the draining node leads no longer, and has no upload without an answer.

    Return the number of its uploads that remain after `timeout` seconds.
    """
    start_time = time.monotonic()
    while True:
        status, elapsed_seconds = client.get_status(), time.monotonic() - start_time
        counts = [node.upload_count for node in status.nodes if node.name == name and node.draining]
        leaders = {status.leader, *(cell.leader for cell in status.cells)}
        is_handing_over = not leaders.isdisjoint((name, None)) or None in counts
        upload_count = sum(count or 0 for count in counts)
        if not (is_handing_over and elapsed_seconds < HANDOVER_TIMEOUT_SECONDS) and (
            not upload_count or elapsed_seconds >= timeout
        ):
            return upload_count
        time.sleep(_POLL_SECONDS)

"""Whether a status was measured after the last change of the node list.

The operator commits a change to etcd. Each cell's leader, and each cluster.toml, follows it later.
"""

from collections.abc import Iterable

from lomara.config import ClusterConfig
from lomara.protocol.api import ClusterStatus

UNREAD_LIST_PROBLEM = "the node list cannot be read from etcd"


def describe_pending_change(cluster: ClusterConfig, statuses: Iterable[ClusterStatus]) -> str:
    """`cluster` is the committed list, and each status that of one cell's leader."""
    roles = {node.name: node.is_coordinator for node in cluster.nodes}
    for status in statuses:
        state_zones = {node.name: node.zone for node in status.nodes if node.zone}
        file_zones = {name: zone.name for zone in status.zones for name in zone.nodes}
        if (
            {node.name: node.role != "aggregator" for node in status.nodes} != roles
            or status.copy_count != cluster.copy_count
            or not state_zones == file_zones == cluster.node_zones
        ):
            return f"the leader {status.leader} has not counted since the last change of the nodes"
    return ""

"""Which zones a cluster can lose, with their disks, and continue without a loss."""

from collections.abc import Mapping, Set

from msgspec.structs import replace

from lomara.config import ClusterConfig
from lomara.protocol.api import ZoneStatus


def summarize_zones(
    cluster: ClusterConfig, storage_nodes: Set[str], confined_counts: Mapping[str, int] | None
) -> list[ZoneStatus]:
    """Return what a replica knows, for assess_zones. Only a leader has confined_counts, by zone."""
    nodes_by_zone: dict[str, list[str]] = {}
    for node in cluster.nodes:
        if name := cluster.node_zones.get(node.name):
            nodes_by_zone.setdefault(name, []).append(node.name)
    return [
        ZoneStatus(
            name,
            nodes,
            storage_node_count=sum(node in storage_nodes for node in nodes),
            confined_blob_count=None if confined_counts is None else confined_counts.get(name, 0),
        )
        for name, nodes in sorted(nodes_by_zone.items())
    ]


def assess_zones(
    zones: list[ZoneStatus], cluster: ClusterConfig, voters: Set[str], pending_change: str = ""
) -> list[ZoneStatus]:
    """Return `zones` with their verdicts. `voters` are the coordinators whose etcd member votes."""
    quorum_count = len(cluster.coordinators) // 2 + 1
    storage_node_count = sum(zone.storage_node_count for zone in zones)
    assessed = []
    for zone in zones:
        reasons = []
        if (count := len(voters - set(zone.nodes))) < quorum_count:
            reasons.append(
                f"the other zones have {count} of the {quorum_count} voting coordinators that a "
                "quorum needs"
            )
        if (count := storage_node_count - zone.storage_node_count) < cluster.copy_count:
            reasons.append(
                f"the other zones have {count} of the {cluster.copy_count} working aggregators "
                "that an update needs"
            )
        if zone.confined_blob_count is None:
            reasons.append(pending_change or "only a leader can count the copies")
        elif zone.confined_blob_count:
            reasons.append(f"{zone.confined_blob_count} blobs have no confirmed copy outside it")
        assessed.append(replace(zone, can_be_lost=not reasons, reasons=reasons))
    return assessed


def assess_layout(cluster: ClusterConfig) -> list[ZoneStatus]:
    """Assume that every node runs, and that every blob has its copies."""
    zones = summarize_zones(cluster, {node.name for node in cluster.aggregators}, {})
    return assess_zones(zones, cluster, {node.name for node in cluster.coordinators})

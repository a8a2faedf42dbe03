"""The options and the output that concern zones."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, Annotated

import typer

from lomara.cli.output import print_table, print_warning
from lomara.protocol.errors import LomaraError

if TYPE_CHECKING:
    from lomara.config import ClusterConfig
    from lomara.protocol.api import ClusterStatus, ZoneStatus

ZonesOption = Annotated[
    list[str] | None,
    typer.Option("--zone", help="A node's zone, once per node. Copies of blobs span the zones."),
]


def parse_labels(labels: Sequence[str]) -> dict[str, str]:
    """Return the zones of NODE=ZONE arguments, by node name."""
    zones: dict[str, str] = {}
    for label in labels:
        node, _, zone = map(str.strip, label.partition("="))
        if not (node and zone):
            raise LomaraError("invalid", f"{label!r}: expected NODE=ZONE, such as node0=north")
        if zones.setdefault(node, zone) != zone:
            raise LomaraError(
                "invalid", f"expected one zone for {node}, got {zones[node]!r} and {zone!r}"
            )
    return zones


def print_zone_warnings(cluster: "ClusterConfig") -> None:
    """Name each zone that the cluster cannot lose even while all of its nodes run."""
    from lomara.coordinator.zones import assess_layout

    for zone in assess_layout(cluster):
        if zone.reasons:
            print_warning(f"the cluster cannot lose zone {zone.name}: {'; '.join(zone.reasons)}")


def describe_zones(status: "ClusterStatus") -> str:
    names = [zone.name for zone in status.zones if zone.can_be_lost]
    if not names:
        return "the cluster can lose none"
    if len(names) == len(status.zones):
        return f"the cluster can lose any one of {', '.join(names)}"
    return f"the cluster can lose only {' or '.join(names)}"


def print_zone_table(zones: Sequence["ZoneStatus"]) -> None:
    rows = [
        (zone.name, zone.nodes, "yes" if zone.can_be_lost else f"no: {'; '.join(zone.reasons)}")
        for zone in zones
    ]
    print_table(("zone", "nodes", "can be lost"), rows)

"""`lomara status` and `lomara sites`."""

from collections import Counter

import typer

from lomara.cli.cells import print_cell_table
from lomara.cli.options import JsonOption, ProfileOption
from lomara.cli.output import (
    create_client,
    format_size,
    print_fields,
    print_json,
    print_table,
    print_warning,
)
from lomara.cli.versions import describe_version_counts
from lomara.cli.zones import describe_zones, print_zone_table
from lomara.protocol.api import ClusterStatus


def show_status(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Show the cluster's nodes and load. The exit status is 1 if a leader is missing."""
    status = create_client(profile).get_status()
    if as_json:
        print_json(status)
    else:
        _print_status(status)
    if not status.has_all_leaders:
        raise typer.Exit(1)


def _print_status(status: ClusterStatus) -> None:
    print_fields(
        {
            "leader": f"{status.leader} (epoch {status.epoch})" if status.leader else "no quorum",
            "boxes": f"{status.online_box_count} online of {status.box_count}",
            "tasks": f"{status.task_count}, with {status.lease_count} running leases",
            "blobs": f"{status.blob_count}, {_describe_copies(status)}",
            **_describe_versions(status),
            **({"zones": describe_zones(status)} if status.zones else {}),
            **({"servers": _describe_servers(status)} if status.workers else {}),
        }
    )
    print()
    print_table(
        ("node", "role", "workers", "boxes", "blobs", "stored", "version"),
        [
            (
                node.name,
                node.role + " (draining)" * node.draining + " (demoted)" * node.is_demoted,
                node.worker_count,
                sum(worker.box_count for worker in status.workers if worker.node == node.name)
                if status.workers
                else None,
                node.blob_count,
                format_size(node.blob_bytes),
                node.version,
            )
            for node in status.nodes
        ],
    )
    if status.cells:
        print()
        print_cell_table(status.cells)
    if status.zones:
        print()
        print_zone_table(status.zones)
    for node in status.nodes:
        if node.problem:
            print_warning(f"node {node.name}: {node.problem}")
        if node.is_demoted:
            print_warning(
                f"node {node.name} does not vote until it has returned and caught up. Meanwhile "
                "the other coordinators can restart without it, one at a time or together"
            )
    for advice in status.advice:
        print_warning(advice)


def _describe_versions(status: ClusterStatus) -> dict[str, object]:
    node_counts = Counter(node.version for node in status.nodes if node.version)
    fields: dict[str, object] = {
        "cluster version": status.cluster_version,
        "node versions": describe_version_counts(node_counts),
        "gateway versions": describe_version_counts(status.gateway_version_counts),
        "box versions": describe_version_counts(status.box_version_counts),
    }
    return {name: value for name, value in fields.items() if value}


def _describe_copies(status: ClusterStatus) -> str:
    if status.leader is None:
        return "whose copies only a leader can count"
    text = f"{status.under_replicated_blob_count} with fewer than {status.copy_count} copies"
    return f"{text}, {status.unspread_blob_count} in too few zones" if status.zones else text


def _describe_servers(status: ClusterStatus) -> str:
    load = max((worker.load for worker in status.workers), default=0.0)
    reserved = format_size(sum(worker.reserved_bytes for worker in status.workers))
    spool = format_size(sum(worker.spool_bytes for worker in status.workers))
    limit = f"; they limit the fleet by {status.server_limit}" if status.server_limit else ""
    return f"busiest worker at {load:.0%}, {reserved} of {spool} spool reserved{limit}"


def list_sites(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List each site's boxes, busy slots and acknowledged updates."""
    sites = create_client(profile).list_sites()
    if as_json:
        print_json(sites)
        return
    has_cells = any(site.cell for site in sites)
    print_table(
        ("site", "boxes", "online", "slots", "busy", "updates", *["cell"] * has_cells),
        [
            (
                site.name,
                site.box_count,
                site.online_box_count,
                site.online_slot_count,
                site.busy_slot_count,
                site.update_count or sum(site.update_counts.values()),
                *[site.cell] * has_cells,
            )
            for site in sites
        ],
    )

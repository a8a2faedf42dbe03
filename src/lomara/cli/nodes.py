"""`lomara node`, `lomara up` and `lomara down`."""

from pathlib import Path
from typing import Annotated

import typer

from lomara.cli.fleet import FleetOption
from lomara.cli.options import DEFAULT_CLUSTER_DIRECTORY, ClusterDirectoryOption, ProbeAddressOption
from lomara.cli.zones import ZonesOption, print_zone_warnings
from lomara.protocol.cells import MAX_CELL_COUNT


def run_node(
    directory: Annotated[Path, typer.Argument(help="A node directory from `lomara init`.")],
    state_directory: Annotated[
        Path | None,
        typer.Option(help="Where the node writes, so that its own directory can be read-only."),
    ] = None,
    probe_address: ProbeAddressOption = None,
) -> None:
    """Run one server node in the foreground."""
    from lomara.deployment import node

    node.run_node(directory, state_directory, probe_address)


def start_cluster(
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
    coordinators: Annotated[int | None, typer.Option(min=1, max=7, help="Default: 3.")] = None,
    aggregators: Annotated[
        int | None, typer.Option(min=1, max=100, help="Default: one per coordinator.")
    ] = None,
    workers: Annotated[
        int | None, typer.Option(min=1, max=256, help="Per aggregator and cell. Default: 1.")
    ] = None,
    cells: Annotated[
        int | None, typer.Option(min=1, max=MAX_CELL_COUNT, help="Default: 1.")
    ] = None,
    time_scale: Annotated[
        float | None, typer.Option(help="Cluster seconds per real second. Default: 1.")
    ] = None,
    zones: ZonesOption = None,
    fleet: FleetOption = False,
) -> None:
    """Start a local cluster in the background, creating it on free ports if it is new."""
    from lomara.config import CLUSTER_FILE_NAME, check_aggregator_count
    from lomara.deployment.initialize import ClusterDirectory
    from lomara.deployment.local import LocalCluster
    from lomara.protocol.errors import LomaraError
    from lomara.security.identity import FLEET

    if (directory / CLUSTER_FILE_NAME).exists():
        cluster = LocalCluster(ClusterDirectory(directory.resolve()))
        config = cluster.config
        for option, requested, actual in (
            ("--coordinators", coordinators, len(config.coordinators)),
            ("--aggregators", aggregators, len(config.aggregators)),
            ("--workers", workers, config.aggregators[0].worker_count),
            ("--cells", cells, config.cell_count),
            ("--time-scale", time_scale, config.time_scale),
        ):
            if requested not in (None, actual):
                raise LomaraError("conflict", f"{directory} exists with {option} {actual}")
        if zones and zones != [config.node_zones.get(node.name) for node in config.nodes]:
            raise LomaraError(
                "conflict",
                f"{directory} exists with other zones; start it without --zone, and run "
                "`lomara cluster relabel`",
            )
    else:
        check_aggregator_count(coordinators or 3, aggregators)
        cluster = LocalCluster.create(
            directory,
            coordinators or 3,
            aggregators,
            workers or 1,
            cell_count=cells or 1,
            zones=zones or (),
            time_scale=1.0 if time_scale is None else time_scale,
        )
    if fleet and not cluster.directory.fleet_directory.exists():
        cluster.directory.create_profile(cluster.directory.fleet_directory, FLEET)
    try:
        cluster.start(detach=True)
        status = cluster.wait_until_ready(is_starting=True)
    except BaseException:
        cluster.close()
        raise
    for node in cluster.config.nodes:
        roles = cluster.config.describe_roles(node)
        print(f"{node.name} ({roles}): {node.get_public_address(0)}")
    print_zone_warnings(cluster.config)
    print(f"The cluster is up, with leader {status.leader}. Logs: {cluster.get_log_path('*')}")


def stop_cluster(directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Stop the local cluster. Its data stays, and `lomara up` resumes it."""
    from lomara.deployment.initialize import ClusterDirectory
    from lomara.deployment.local import LocalCluster

    cluster = LocalCluster(ClusterDirectory(directory.resolve()))
    names = [name for name in cluster.node_names if cluster.get_node_pid(name)]
    cluster.stop_nodes(names)
    print(f"Stopped {', '.join(names)}." if names else "No node was running.")

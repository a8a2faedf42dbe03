"""`lomara init`."""

from typing import Annotated

import typer
from msgspec import UNSET

from lomara.cli.fleet import FleetOption
from lomara.cli.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    CellsOption,
    CertificateNamesOption,
    ClusterDirectoryOption,
)
from lomara.cli.zones import ZonesOption, print_zone_warnings
from lomara.protocol.addresses import LOOPBACK_HOST, is_loopback
from lomara.protocol.errors import LomaraError


def initialize_cluster(
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
    coordinators: Annotated[int, typer.Option(min=1, max=7, help="Usually 3 or 5.")] = 3,
    aggregators: Annotated[
        int | None,
        typer.Option(min=1, max=1000, help="Default: one per host, or one per coordinator."),
    ] = None,
    separate_coordinators: Annotated[
        bool,
        typer.Option(
            "--separate-coordinators",
            help="Make the first hosts only coordinators, and the others only aggregators.",
        ),
    ] = False,
    workers: Annotated[int, typer.Option(help="Worker processes per aggregator and cell.")] = 1,
    cells: CellsOption = 1,
    host: Annotated[
        list[str] | None,
        typer.Option(help="A node's DNS name or IP address, once per node. Default: loopback."),
    ] = None,
    zones: ZonesOption = None,
    listen: Annotated[
        str, typer.Option(help="The address to bind; 0.0.0.0 for every interface.")
    ] = LOOPBACK_HOST,
    base_port: Annotated[int, typer.Option(help="The first port of a node's range.")] = 7400,
    shared_port: Annotated[
        int | None,
        typer.Option(help="One more port, such as 443, for everything that gateways need."),
    ] = None,
    certificate_names: CertificateNamesOption = None,
    etcd: Annotated[str | None, typer.Option(help="The etcd binary on each node.")] = None,
    time_scale: Annotated[float, typer.Option(help="Cluster seconds per real second.")] = 1.0,
    fleet: FleetOption = False,
) -> None:
    """Create a cluster's authorities, its node directories and the operator's profile."""
    from lomara.config import NodeSettings, check_aggregator_count
    from lomara.deployment.initialize import create_cluster, plan_nodes

    check_aggregator_count(coordinators, aggregators)
    zones = zones or []
    nodes = plan_nodes(
        coordinators,
        aggregators,
        workers,
        base_port,
        host or (),
        separate_coordinators,
        zones,
        cells,
    )
    for node in nodes:
        if is_loopback(listen) and not is_loopback(node.host):
            raise LomaraError(
                "invalid",
                f"--host {node.host} is unreachable with --listen {listen}; "
                "pass --listen 0.0.0.0 to accept connections from other machines",
            )
    settings = NodeSettings(
        listen_host=listen,
        etcd_binary=etcd,
        shared_port=shared_port,
        certificate_names=tuple(certificate_names or ()) or UNSET,
    )
    cluster = create_cluster(
        directory,
        nodes,
        zones=zones,
        cell_count=cells,
        time_scale=time_scale,
        with_fleet=fleet,
        settings=settings,
    )
    config = cluster.load_config()
    for node in nodes:
        roles = config.describe_roles(node)
        print(f"{node.get_public_address(0)} ({roles}): {cluster.get_node_directory(node.name)}")
    print_zone_warnings(config)
    print(f"Operator profile: {cluster.operator_directory}")
    print("Copy each node directory to its machine and run `lomara node DIRECTORY` there.")

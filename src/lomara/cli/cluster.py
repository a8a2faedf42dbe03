"""`lomara cluster`: add, relabel, drain, remove and replace nodes, and recover a lost quorum."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from lomara.cli.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    ClusterDirectoryOption,
    JsonOption,
    ProfileOption,
)
from lomara.cli.output import print_json, print_warning
from lomara.cli.zones import parse_labels, print_zone_warnings
from lomara.protocol.errors import LomaraError

if TYPE_CHECKING:
    from lomara.consensus.peers import SupervisorStatus
    from lomara.deployment.membership import ClusterOperator

Result = TypeVar("Result")

app = typer.Typer(no_args_is_help=True, help="Change the nodes of a running cluster.")

NodeArgument = Annotated[str, typer.Argument(help="The node's name.")]
HostOption = Annotated[str | None, typer.Option(help="The node's DNS name or IP address.")]
BasePortOption = Annotated[int | None, typer.Option(help="The first port of the node's range.")]
ListenOption = Annotated[
    str | None, typer.Option(help="The address to bind. Default: as on the other nodes.")
]
TimeoutOption = Annotated[
    float, typer.Option(min=0, help="Seconds to wait for the node's blobs to be copied.")
]


def run_operation(
    directory: Path, operation: Callable[["ClusterOperator"], Awaitable[Result]]
) -> Result:
    import asyncio

    from lomara.deployment.initialize import ClusterDirectory
    from lomara.deployment.membership import connect_operator

    async def run() -> Result:
        async with connect_operator(ClusterDirectory(directory.resolve())) as operator:
            return await operation(operator)

    return asyncio.run(run())


def _change_nodes(
    directory: Path, operation: Callable[["ClusterOperator"], Awaitable[Result]]
) -> Result:
    from lomara.config import load_cluster_config

    result = run_operation(directory, operation)
    print_zone_warnings(load_cluster_config(directory))
    return result


def _print_start_instruction(node_directory: Path) -> None:
    print(f"Copy {node_directory} to the node's machine and run `lomara node DIRECTORY` there.")


@app.command("members")
def list_members(
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Show each coordinator's etcd member. The exit status is 1 unless all are voters."""

    async def get_statuses(
        operator: "ClusterOperator",
    ) -> "tuple[dict[str, SupervisorStatus | None], dict[str, str]]":
        return await operator.get_member_statuses(), operator.certificate_errors

    statuses, errors = run_operation(directory, get_statuses)
    if as_json:
        print_json(statuses)
    else:
        demoted_names = {status.demoted_name for status in statuses.values() if status}
        for name, status in statuses.items():
            cause = f": {errors[name]}" if name in errors else ""
            text = f"{status.state}. {status.advice}" if status else f"unreachable{cause}."
            if status is None and name in demoted_names:
                text += " It is demoted, so the others can restart without it."
            print(f"{name}: {text}".rstrip())
    if not all(status and status.state == "voter" for status in statuses.values()):
        raise typer.Exit(1)


@app.command("add")
def add_node(
    name: NodeArgument,
    host: HostOption = None,
    base_port: BasePortOption = None,
    coordinator: Annotated[bool, typer.Option(help="Give the node this role.")] = False,
    aggregator: Annotated[bool, typer.Option(help="Give the node this role.")] = True,
    workers: Annotated[int, typer.Option(help="Worker processes.")] = 1,
    zone: Annotated[str | None, typer.Option(help="Required in a cluster with zones.")] = None,
    listen: ListenOption = None,
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Admit a node and create its node directory."""
    from lomara.config import NodeSpec
    from lomara.protocol.validation import convert_table

    roles = ["coordinator"] * coordinator + ["aggregator"] * aggregator
    table = {"name": name, "roles": roles, "worker_count": workers}
    node = convert_table(table, NodeSpec, "the new node")
    _print_start_instruction(
        _change_nodes(
            directory, lambda operator: operator.add_node(node, host, base_port, listen, zone)
        )
    )


@app.command("replace")
def replace_node(
    name: NodeArgument,
    host: HostOption = None,
    base_port: BasePortOption = None,
    workers: Annotated[int | None, typer.Option(min=1, help="Default: unchanged.")] = None,
    zone: Annotated[str | None, typer.Option(help="Default: unchanged.")] = None,
    listen: ListenOption = None,
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Create a new node directory for a lost node, at its old address or a new one."""
    _print_start_instruction(
        _change_nodes(
            directory,
            lambda operator: operator.replace_node(name, host, base_port, listen, workers, zone),
        )
    )


@app.command("relabel")
def relabel_nodes(
    labels: Annotated[
        list[str] | None,
        typer.Argument(help="NODE=ZONE. A cluster without zones needs one for every node."),
    ] = None,
    clear: Annotated[bool, typer.Option("--clear", help="Remove every node's zone.")] = False,
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Set the zones of nodes. They keep running, and the copies of blobs spread accordingly."""
    if clear == bool(labels):
        raise LomaraError("invalid", "expected either NODE=ZONE arguments or --clear")
    zones = parse_labels(labels) if labels else None
    cluster = _change_nodes(directory, lambda operator: operator.relabel_nodes(zones))
    for node in cluster.nodes:
        print(f"{node.name}: {cluster.describe_roles(node)}")
    if zones:
        print("`lomara status` says when each zone can be lost.")


@app.command("drain")
def drain_node(
    name: NodeArgument,
    undo: Annotated[bool, typer.Option("--undo", help="Use the node again.")] = False,
    timeout: TimeoutOption = 3600,
    upload_timeout: Annotated[
        float, typer.Option(min=0, help="Seconds to wait then for the uploads to the node.")
    ] = 900,
    profile: ProfileOption = None,
) -> None:
    """Move a node's boxes, blobs and leadership to other nodes, and wait for its uploads."""
    from lomara.client import Client
    from lomara.deployment import maintenance, membership

    with Client(profile) as client:
        if undo:
            if all(node.name != name for node in client.get_status().nodes):
                raise LomaraError("not_found", f"the cluster has no node named {name!r}")
            client.admin.drain_node(name, draining=False)
        elif former_copy_count := membership.drain_node(client, name, timeout):
            print_warning(
                f"{name} once had {former_copy_count} blobs that no live node can read. Keep any "
                "earlier or unmounted disk of it, which may hold their last copy"
            )
        if not undo and (count := maintenance.wait_for_uploads(client, name, upload_timeout)):
            print_warning(
                f"{name} still has {count} uploads after {upload_timeout:g} s. If it stops, they "
                "continue when it returns, or start again on another node"
            )
    print(f"{name} is in use again." if undo else f"{name} is drained.")


@app.command("wait")
def wait_until_safe(
    timeout: Annotated[float, typer.Option(min=0, help="Seconds until it fails.")] = 600,
    profile: ProfileOption = None,
) -> None:
    """Wait until it is safe to stop any one node, as between the steps of a rolling restart."""
    from lomara.client import Client
    from lomara.deployment import maintenance

    with Client(profile, retry_seconds=0) as client:
        maintenance.wait_until_safe(client, timeout)
    print("Any one node can be stopped.")


@app.command("remove")
def remove_node(
    name: NodeArgument,
    timeout: TimeoutOption = 3600,
    accept_data_loss: Annotated[
        bool,
        typer.Option("--accept-data-loss", help="Even if it may hold the last copy of a blob."),
    ] = False,
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Drain a node, running or lost, and remove it. A running node then exits."""
    _change_nodes(
        directory,
        lambda operator: operator.remove_node(name, timeout, accept_data_loss=accept_data_loss),
    )
    print(f"{name} is removed.")


@app.command("recover")
def recover_quorum(
    accept_data_loss: Annotated[
        bool, typer.Option("--accept-data-loss", help="Confirm that writes may be lost.")
    ] = False,
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Force a quorum from the reachable coordinators when the others are lost."""
    if not accept_data_loss:
        raise LomaraError(
            "invalid",
            "a forced recovery loses the writes that only unreachable coordinators hold. Make "
            "sure that those are stopped, then pass --accept-data-loss",
        )
    lost_names = run_operation(directory, lambda operator: operator.recover_quorum())
    omitted = f", without the logs of {', '.join(lost_names)}" if lost_names else ""
    print(f"The cluster has a quorum again{omitted}.")
    for name in lost_names:
        print(f"Start {name} again, or run `lomara cluster replace {name}`.")

"""`lomara cell`."""

import time
from typing import Annotated

import typer

from lomara.cli.cluster import run_operation
from lomara.cli.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    ClusterDirectoryOption,
    JsonOption,
    ProfileOption,
)
from lomara.cli.output import create_client, print_result, print_table
from lomara.protocol.cell_api import CellStatus
from lomara.protocol.cells import MAX_CELL_COUNT
from lomara.protocol.errors import LomaraError

MOVE_POLL_SECONDS = 0.2

app = typer.Typer(no_args_is_help=True, help="Divide the sites among several leaders.")


def print_cell_table(cells: list[CellStatus]) -> None:
    print_table(
        ("cell", "leader", "epoch", "sites", "boxes", "online", "leases"),
        [
            (
                x.number,
                x.leader,
                x.epoch,
                x.site_count,
                x.box_count,
                x.online_box_count,
                x.lease_count,
            )
            if x.leader
            else (x.number, *[None] * 6)
            for x in cells
        ],
    )


@app.command("add")
def add_cells(
    total: Annotated[
        int, typer.Option(min=2, max=MAX_CELL_COUNT, help="The number of cells afterwards.")
    ],
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
) -> None:
    """Add empty cells to a running cluster. Each node needs more ports for them."""
    cluster = run_operation(directory, lambda operator: operator.raise_cell_count(total))
    for node in cluster.nodes:
        last_port = node.base_port + node.port_count * total - 1
        print(f"{node.name}: ports {node.base_port} to {last_port}")
    print(f"The cluster has {total} cells. `lomara status` shows their leaders.")


@app.command("move")
def move_site(
    site: Annotated[str, typer.Argument(help="The site's name.")],
    cell: Annotated[int, typer.Argument(min=0, max=MAX_CELL_COUNT - 1, help="The root is 0.")],
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait for its leases.")] = 3600,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Move a site to a cell, once its leases have ended."""
    admin, deadline = create_client(profile).admin, time.monotonic() + timeout
    admin.get_site_cell(site)  # It refuses a mistyped name.
    result = admin.set_site_cell(site, cell)
    while result.target_cell is not None:
        if time.monotonic() > deadline:
            raise LomaraError(
                "unavailable", f"site {site!r} is still moving to cell {cell} after {timeout:g} s"
            )
        time.sleep(MOVE_POLL_SECONDS)
        result = admin.get_site_cell(site)
    print_result(as_json, result, f"{site} is in cell {result.cell}.")

"""The `lomara` command.

Command modules import their heavy dependencies inside each function, so that start-up is quick
and a box needs none of the server's packages.
"""

import sys
from importlib import metadata
from typing import Annotated

import typer

from lomara.cli import fleet, init
from lomara.protocol.errors import LomaraError

_SERVER_MODULES = frozenset({"prometheus_client", "psutil", "rattler", "scipy"})

app = typer.Typer(no_args_is_help=True, pretty_exceptions_enable=False, rich_markup_mode=None)
bench_app = typer.Typer(no_args_is_help=True, help="Run a benchmark on this machine.")

app.command("init")(init.initialize_cluster)
app.command("fleet")(fleet.run_fleet)
app.add_typer(bench_app, name="bench")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"lomara {metadata.version('lomara')}")
        raise typer.Exit


@app.callback()
def handle_global_options(
    version: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version."
        ),
    ] = False,
) -> None:
    """Train many federated models at once on one shared fleet."""


def main() -> None:
    try:
        app(prog_name="lomara")
    except (LomaraError, OSError) as error:
        sys.exit(f"error: {error}")
    except ModuleNotFoundError as error:
        if error.name not in _SERVER_MODULES:
            raise
        sys.exit(f"error: this command needs {error.name}; install the extra `lomara[server]`")

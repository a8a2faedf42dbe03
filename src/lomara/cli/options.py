"""Options that several commands share."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

from lomara.protocol.cells import MAX_CELL_COUNT
from lomara.protocol.errors import LomaraError
from lomara.runtime.paths import expand_path

DEFAULT_CLUSTER_DIRECTORY = Path(".lomara")


def _expand_argument(value: object) -> object:
    if isinstance(value, list):
        return [_expand_argument(item) for item in value]
    return expand_path(value) if isinstance(value, Path) else value


def _wrap_command(function: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(function)
    def run_command(**arguments: object) -> object:
        return function(**{name: _expand_argument(value) for name, value in arguments.items()})

    return run_command


def expand_path_arguments(app: typer.Typer) -> None:
    """Pass every Path argument of every command through expand_path.

    It wraps the functions, because Typer's classes for parameter types differ between releases.
    """
    for command in app.registered_commands:
        assert command.callback is not None
        command.callback = _wrap_command(command.callback)
    for group in app.registered_groups:
        assert group.typer_instance is not None
        expand_path_arguments(group.typer_instance)


ClusterDirectoryOption = Annotated[
    Path, typer.Option("--directory", envvar="LOMARA_DIRECTORY", help="The cluster directory.")
]
ProfileOption = Annotated[
    Path | None,
    typer.Option(
        "--profile",
        envvar="LOMARA_PROFILE",
        help="A client profile directory. Default: the operator of the local cluster.",
    ),
]
CellsOption = Annotated[
    int, typer.Option(min=1, max=MAX_CELL_COUNT, help="Logs and leaders, which divide the sites.")
]
CertificateNamesOption = Annotated[
    list[str] | None,
    typer.Option(
        "--certificate-name",
        help="A further DNS name or IP address for every node, such as a load balancer's.",
    ),
]
ProbeAddressOption = Annotated[
    str | None,
    typer.Option(
        envvar="LOMARA_PROBE_ADDRESS", help="HOST:PORT for /healthz and /readyz, without TLS."
    ),
]
TokenFileOption = Annotated[
    Path | None, typer.Option(envvar="LOMARA_TOKEN_FILE", help="A file that has the token.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
TaskArgument = Annotated[str, typer.Argument(help="The task's name.")]
SiteOption = Annotated[str | None, typer.Option(help="Default: a site administrator's own site.")]


def select_token(token: str | None, token_path: Path | None) -> str | None:
    if token_path is None:
        return token
    if token is not None:
        raise LomaraError("invalid", "expected --token or --token-file, but got both")
    return token_path.read_text(encoding="utf-8-sig", errors="replace")

"""Options that several commands share."""

from pathlib import Path
from typing import Annotated, Any

import typer
from typer.core import TyperGroup
from typer.models import TyperPath

from lomara.protocol.cells import MAX_CELL_COUNT
from lomara.protocol.errors import LomaraError
from lomara.runtime.paths import expand_path

DEFAULT_CLUSTER_DIRECTORY = Path(".lomara")


class _LocalPath(TyperPath):
    def convert(self, value: Any, param: Any, ctx: Any) -> Any:
        return super().convert(expand_path(value), param, ctx)


def _use_local_paths(command: Any) -> None:
    for parameter in command.params:
        if isinstance(parameter.type, TyperPath):
            parameter.type = _LocalPath()
    if isinstance(command, TyperGroup):
        for subcommand in command.commands.values():
            _use_local_paths(subcommand)


class RootGroup(TyperGroup):
    """Passes every Path parameter of every command through expand_path."""

    def __init__(self, **attributes: Any) -> None:
        super().__init__(**attributes)
        _use_local_paths(self)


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

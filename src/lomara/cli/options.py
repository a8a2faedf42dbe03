"""Options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from lomara.runtime.paths import expand_path

DEFAULT_CLUSTER_DIRECTORY = Path(".lomara")


def _expand_option(path: Path) -> Path:
    return expand_path(path)


ClusterDirectoryOption = Annotated[
    Path,
    typer.Option(
        "--directory",
        envvar="LOMARA_DIRECTORY",
        callback=_expand_option,
        help="The cluster directory.",
    ),
]
ProfileOption = Annotated[
    Path | None,
    typer.Option(
        "--profile",
        envvar="LOMARA_PROFILE",
        help="A client profile directory. Default: the operator of the local cluster.",
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
TaskArgument = Annotated[str, typer.Argument(help="The task's name.")]
SiteOption = Annotated[str | None, typer.Option(help="Default: a site administrator's own site.")]

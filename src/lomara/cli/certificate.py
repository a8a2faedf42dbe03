"""`lomara certificate`: works offline, on the cluster directory."""

from pathlib import Path
from typing import Annotated

import typer

from lomara.cli import rotation
from lomara.cli.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    CertificateNamesOption,
    ClusterDirectoryOption,
    JsonOption,
)
from lomara.cli.output import print_json, print_table, print_warning

app = typer.Typer(no_args_is_help=True, help="List, reissue and rotate certificates.")

app.add_typer(rotation.app, name="rotate")


def _print_certificates(paths: list[Path], as_json: bool) -> None:
    from lomara.security.certificates import get_certificate_identity, load_certificate

    headers, rows = ("role", "name", "expiry", "serial", "path"), []
    for path in paths:
        certificate = load_certificate(path)
        identity = get_certificate_identity(certificate)
        expiry = certificate.not_valid_after_utc.isoformat()
        rows.append((identity.role or "ca", identity.name, expiry, identity.serial, str(path)))
    if as_json:
        print_json([dict(zip(headers, row, strict=True)) for row in rows])
    else:
        print_table(headers, rows)


@app.command("list")
def list_certificates(
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Show when each certificate of the cluster directory expires."""
    from lomara.deployment.initialize import ClusterDirectory
    from lomara.deployment.reissue import list_certificate_paths

    cluster = ClusterDirectory(directory)
    authorities = [cluster.node_authority_path, cluster.client_authority_path]
    _print_certificates([*list_certificate_paths(cluster), *authorities], as_json)


@app.command("reissue")
def reissue_certificates(
    paths: Annotated[
        list[Path] | None,
        typer.Argument(
            help="Profile directories, node directories or identity.crt files. "
            "Default: those of the cluster directory."
        ),
    ] = None,
    certificate_names: CertificateNamesOption = None,
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Replace certificates, also expired ones. Their keys and identities stay the same."""
    import asyncio

    from lomara.deployment import reissue
    from lomara.deployment.initialize import ClusterDirectory

    cluster = ClusterDirectory(directory)
    if certificate_names:
        reissue.add_certificate_names(cluster, certificate_names)
    latest = asyncio.run(reissue.find_latest_cluster(cluster))
    if not paths:
        for path in reissue.list_revoked_paths(cluster, latest):
            print_warning(
                f"{path} is not reissued, because its node has had a new key since, or was "
                "removed. Pass the identity.crt from that node's machine as an argument."
            )
        for node in latest.nodes:
            if not cluster.get_node_directory(node.name).exists():
                print_warning(
                    f"the certificate of {node.name} is not reissued, because {directory} lacks "
                    "that node. Pass the identity.crt from its machine as an argument."
                )
    paths = reissue.reissue_certificates(cluster, paths or [], latest)
    asyncio.run(reissue.report_node_serials(cluster, paths))
    _print_certificates(paths, as_json)
    if not as_json:
        print("Copy each identity.crt to its owner. A node uses it after its next restart.")

"""`lomara backup` and `lomara restore`."""

from pathlib import Path
from typing import Annotated

import typer

from lomara.cli.options import DEFAULT_CLUSTER_DIRECTORY, ClusterDirectoryOption, ProfileOption


def create_backup(
    output_directory: Annotated[Path, typer.Argument(help="A new or empty directory.")],
    profile: ProfileOption = None,
) -> None:
    """Copy a running cluster's state, models and unpublished updates."""
    from lomara.client import Client
    from lomara.deployment import backup

    with Client(profile) as client:
        state = backup.create_backup(client, output_directory)
    print(f"Saved {backup.describe_state(state)} in {output_directory}.")


def restore_backup(
    backup_directory: Annotated[Path, typer.Argument(help="From `lomara backup`.")],
    directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY,
    accept_lost_revocations: Annotated[
        bool,
        typer.Option(
            "--accept-lost-revocations",
            help="Restore without the coordinators' access.json. Whoever was revoked after the "
            "backup regains access.",
        ),
    ] = False,
) -> None:
    """Write a backup into the node directories of a stopped cluster that has no data."""
    from lomara.deployment import backup
    from lomara.deployment.initialize import ClusterDirectory

    state = backup.restore_backup(
        backup_directory,
        ClusterDirectory(directory.resolve()),
        accept_lost_revocations=accept_lost_revocations,
    )
    print(f"Restored {backup.describe_state(state)}.")
    print("Copy each node directory to its machine and start every node, or run `lomara up`.")

"""`lomara backup` and `lomara restore`."""

from pathlib import Path
from typing import Annotated

import typer

from lomara.cli.options import DEFAULT_CLUSTER_DIRECTORY, ClusterDirectoryOption, ProfileOption
from lomara.cli.output import print_warning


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
    accept_missing_blobs: Annotated[
        bool,
        typer.Option(
            "--accept-missing-blobs",
            help="Restore an incomplete backup. The models, updates and bundles that it lacks "
            "or has corrupt are lost.",
        ),
    ] = False,
) -> None:
    """Write a backup into the node directories of a stopped cluster that has no data."""
    from lomara.deployment import backup
    from lomara.deployment.blob_owners import describe_blobs
    from lomara.deployment.initialize import ClusterDirectory

    state = backup.restore_backup(
        backup_directory,
        ClusterDirectory(directory.resolve()),
        accept_lost_revocations=accept_lost_revocations,
        accept_missing_blobs=accept_missing_blobs,
    )
    print(f"Restored {backup.describe_state(state)}.")
    if missing_ids := {blob.id for blob in state.blobs.values() if not blob.copies}:
        print_warning(f"the backup lacked {describe_blobs(state, missing_ids)}")
    print("Copy each node directory to its machine and start every node, or run `lomara up`.")

"""`lomara backup`, `lomara backups` and `lomara restore`."""

from typing import TYPE_CHECKING, Annotated

import typer

from lomara.cli.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    ClusterDirectoryOption,
    JsonOption,
    ProfileOption,
)
from lomara.cli.output import format_size, print_json, print_table, print_warning
from lomara.protocol.errors import LomaraError
from lomara.runtime.paths import expand_path

if TYPE_CHECKING:
    from lomara.deployment.s3.repository import Repository

app = typer.Typer(no_args_is_help=True, help="List, check and prune the backups in an S3 store.")

UrlArgument = Annotated[str, typer.Argument(help="s3://BUCKET/PREFIX")]
EndpointOption = Annotated[
    str | None,
    typer.Option(envvar=["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"], help="The S3 store's URL."),
]
NameOption = Annotated[
    str | None, typer.Option(help="From `lomara backups list`. Default: the latest in the store.")
]


def _is_s3_url(location: str) -> bool:
    return location.startswith("s3://")


def _open_repository(url: str, endpoint_url: str | None) -> "Repository":
    from lomara.deployment.s3.repository import Repository

    return Repository(url, endpoint_url)


def create_backup(
    output: Annotated[str, typer.Argument(help="A new or empty directory, or s3://BUCKET/PREFIX.")],
    endpoint_url: EndpointOption = None,
    profile: ProfileOption = None,
) -> None:
    """Copy a running cluster's state, models and unpublished updates."""
    from lomara.client import Client
    from lomara.deployment import backup

    if not _is_s3_url(output):
        output_directory = expand_path(output)
        with Client(profile) as client:
            state = backup.create_backup(client, output_directory)
        print(f"Saved {backup.describe_state(state)} in {output_directory}.")
        return
    repository = _open_repository(output, endpoint_url)
    with Client(profile) as client, repository.start_backup() as writer:
        state = backup.create_backup(client, writer)
    uploaded = format_size(sum(writer.uploaded_sizes))
    print(f"Saved {backup.describe_state(state)} in {writer.location}. Uploaded {uploaded}.")


@app.command("list")
def list_backups(
    url: UrlArgument, endpoint_url: EndpointOption = None, as_json: JsonOption = False
) -> None:
    """List the backups, oldest first."""
    repository = _open_repository(url, endpoint_url)
    manifests, errors = repository.scan_manifests()
    for error in errors.values():
        print_warning(error.message)
    rows = [
        (x.name, x.cluster_id, x.task_count, sum(x.blob_sizes.values()), missing_count)
        for x, missing_count in zip(
            manifests, repository.count_missing_blobs(manifests), strict=True
        )
    ]
    if as_json:
        keys = ("name", "cluster_id", "task_count", "size", "missing_blob_count")
        print_json([dict(zip(keys, row, strict=True)) for row in rows])
        return
    print_table(
        ("name", "cluster", "tasks", "size", "missing blobs"),
        [(*row[:3], format_size(row[3]), row[4]) for row in rows],
    )


@app.command("verify")
def verify_backup(
    url: UrlArgument, name: NameOption = None, endpoint_url: EndpointOption = None
) -> None:
    """Read one backup, and compare every object with its digest."""
    repository = _open_repository(url, endpoint_url)
    manifest = repository.select_manifest(name)
    if keys := repository.find_damaged_keys(manifest):
        raise LomaraError(
            "corrupt",
            f"backup {manifest.name} has {len(keys)} missing or corrupt objects. Delete them, so "
            "that the next backup uploads those that the cluster still has:\n" + "\n".join(keys),
        )
    repository.check_snapshots(manifest)
    print(f"Backup {manifest.name} is intact.")


@app.command("prune")
def prune_backups(
    url: UrlArgument,
    keep: Annotated[int, typer.Option(help="The number of intact backups to keep and read.")],
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Delete nothing.")] = False,
    endpoint_url: EndpointOption = None,
) -> None:
    """Delete the older backups, and the blobs that no remaining one needs."""
    result = _open_repository(url, endpoint_url).prune(keep, is_dry_run=dry_run)
    print(
        f"{'Would delete' if dry_run else 'Deleted'} {len(result.backup_names)} backups and "
        f"{result.blob_count} blobs ({format_size(result.blob_bytes)}).",
        *result.backup_names,
        sep="\n",
    )
    if result.warning:
        print_warning(result.warning)


def restore_backup(
    location: Annotated[str, typer.Argument(help="A backup's directory, or s3://BUCKET/PREFIX.")],
    name: NameOption = None,
    endpoint_url: EndpointOption = None,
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
    from lomara.deployment.backup_locations import BackupSource, DirectorySource
    from lomara.deployment.blob_owners import describe_blobs
    from lomara.deployment.initialize import ClusterDirectory

    source: BackupSource
    if _is_s3_url(location):
        from lomara.deployment.s3.repository import BackupReader

        repository = _open_repository(location, endpoint_url)
        source = BackupReader(repository.bucket, repository.select_manifest(name))
    elif name is not None:
        raise LomaraError("invalid", f"--name selects a backup in an S3 store, but got {location}")
    else:
        source = DirectorySource(expand_path(location))
    state = backup.restore_backup(
        source,
        ClusterDirectory(directory.resolve()),
        accept_lost_revocations=accept_lost_revocations,
        accept_missing_blobs=accept_missing_blobs,
    )
    print(f"Restored {backup.describe_state(state)} from {source.location}.")
    if missing_ids := {blob.id for blob in state.blobs.values() if not blob.copies}:
        print_warning(f"the backup lacked {describe_blobs(state, missing_ids)}")
    print("Copy each node directory to its machine and start every node, or run `lomara up`.")

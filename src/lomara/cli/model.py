"""`lomara model`."""

from pathlib import Path
from typing import Annotated

import typer

from lomara.cli.options import JsonOption, ProfileOption, TaskArgument
from lomara.cli.output import create_client, format_size, print_json, print_result, print_table

app = typer.Typer(no_args_is_help=True, help="List and download published versions.")

VersionOption = Annotated[int | None, typer.Option(min=0, help="Default: the latest version.")]


@app.command("list")
def list_versions(
    task: TaskArgument, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """List a task's versions with their metrics."""
    versions = create_client(profile).list_versions(task)
    if as_json:
        print_json(versions)
        return
    print_table(
        ("version", "updates", "size", "retained", "training", "evaluation"),
        [
            (
                version.number,
                version.update_count,
                format_size(version.size),
                "yes" if version.retained else "no",
                version.metrics,
                version.evaluation,
            )
            for version in versions
        ],
    )


@app.command("pull")
def pull_model(
    task: TaskArgument,
    version: VersionOption = None,
    output: Annotated[
        Path | None,
        typer.Option(
            "--output", "-o", help="A file or a directory. Default: TASK-VERSION.safetensors."
        ),
    ] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Download a version as a safetensors file."""
    model = create_client(profile).pull_model(task, "latest" if version is None else version)
    path = output or Path()
    if path.is_dir():
        path /= f"{task}-{model.version}.safetensors"
    model.save(path)
    result = {"task": task, "version": model.version, "digest": model.digest, "path": str(path)}
    print_result(as_json, result, f"Wrote version {model.version} of {task} to {path}.")


@app.command("manifest")
def show_manifest(
    task: TaskArgument,
    version: VersionOption = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the updates in a version."""
    manifest = create_client(profile).get_manifest(task, "latest" if version is None else version)
    if as_json:
        print_json(manifest)
        return
    print_table(
        ("lease", "samples", "staleness", "weight"),
        [(item.lease, item.sample_count, item.staleness, item.weight) for item in manifest.updates],
    )

"""`lomara model`."""

import contextlib
import os
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, cast

import typer

from lomara.cli.options import JsonOption, ProfileOption, TaskArgument
from lomara.cli.output import (
    create_client,
    format_size,
    label_training_means,
    print_json,
    print_result,
    print_table,
)
from lomara.runtime.paths import expand_path

if TYPE_CHECKING:
    from lomara.client.client import VersionSelector

app = typer.Typer(no_args_is_help=True, help="List, download and pin published versions.")

VersionOption = Annotated[str, typer.Option(help="A number, `latest` or `best`.")]


def _is_standard_output(path: Path) -> bool:
    try:
        return os.path.samestat(path.stat(), os.fstat(sys.stdout.fileno()))
    except OSError:
        return False


def parse_version(text: str) -> "VersionSelector":
    if text in ("latest", "best"):
        return cast("VersionSelector", text)
    if not text.isdecimal():
        raise typer.BadParameter(f"version {text!r}: expected a number, `latest` or `best`")
    return int(text)


@app.command("list")
def list_versions(
    task: TaskArgument, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """List a task's versions with their metrics."""
    versions = create_client(profile).list_versions(task)
    if as_json:
        print_json(versions)
        return
    headers = ("version", "updates", "size", "retained", "training", "evaluation", "not finite")
    print_table(
        (*headers, "evaluated by"),
        [
            (
                version.number,
                version.update_count,
                format_size(version.size),
                "pinned" if version.pinned else "yes" if version.retained else "no",
                label_training_means(version)
                if version.epsilon is None
                else {"epsilon": version.epsilon},
                version.evaluation,
                version.non_finite_counts,
                version.evaluation_count,
            )
            for version in versions
        ],
    )


@app.command("pull")
def pull_model(
    task: TaskArgument,
    version: VersionOption = "latest",
    output: Annotated[
        str,
        typer.Option(
            "--output", "-o", help="A file or a directory. Default: TASK-VERSION.safetensors."
        ),
    ] = "",
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Download a version as a safetensors file."""
    path = expand_path(output)
    model = create_client(profile).pull_model(task, parse_version(version))
    if path.is_dir() or output.endswith("/"):
        path /= f"{task}-{model.version}.safetensors"
    stream = sys.stdout
    if _is_standard_output(path):  # A replaced file would not be the one that the caller has open.
        with open(sys.stdout.fileno(), "wb", closefd=False) as file:
            file.write(model.content)
        stream = sys.stderr
    else:
        model.save(path)
    result = {"task": task, "version": model.version, "digest": model.digest, "path": str(path)}
    with contextlib.redirect_stdout(stream):
        print_result(as_json, result, f"Wrote version {model.version} of {task} to {path}.")


@app.command("pin")
def pin_version(
    task: TaskArgument,
    version: VersionOption = "latest",
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Keep a version beyond retain_versions, until it is unpinned or its task is deleted."""
    info = create_client(profile).pin_version(task, parse_version(version))
    print_result(as_json, info, f"Pinned version {info.number} of {task}.")


@app.command("unpin")
def unpin_version(
    task: TaskArgument,
    version: VersionOption,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Unpin a version. It is deleted unless it is recent or the best."""
    info = create_client(profile).pin_version(task, parse_version(version), pinned=False)
    print_result(as_json, info, f"Unpinned version {info.number} of {task}.")


@app.command("tensorboard")
def export_tensorboard(
    task: TaskArgument,
    output: Annotated[
        Path, typer.Option("--output", "-o", help="TensorBoard's log directory.")
    ] = Path("runs"),
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Export each version's metrics as a TensorBoard run, replacing an earlier export."""
    path = create_client(profile).export_tensorboard(task, output)
    print_result(as_json, {"task": task, "path": str(path)}, f"Wrote the metrics to {path}.")


@app.command("mlflow")
def export_mlflow(
    task: TaskArgument,
    tracking_uri: Annotated[
        str | None, typer.Option(help="Default: MLFLOW_TRACKING_URI, or else MLflow's own.")
    ] = None,
    experiment: Annotated[str | None, typer.Option(help="Default: the tenant's name.")] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Export the spec and each version's metrics as an MLflow run, replacing an earlier export."""
    run_id = create_client(profile).export_mlflow(task, tracking_uri, experiment)
    print_result(as_json, {"task": task, "run_id": run_id}, f"Wrote the MLflow run {run_id}.")


@app.command("manifest")
def show_manifest(
    task: TaskArgument,
    version: VersionOption = "latest",
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the updates in a version."""
    manifest = create_client(profile).get_manifest(task, parse_version(version))
    if as_json:
        print_json(manifest)
        return
    print_table(
        ("lease", "samples", "staleness", "weight"),
        [(item.lease, item.sample_count, item.staleness, item.weight) for item in manifest.updates],
    )

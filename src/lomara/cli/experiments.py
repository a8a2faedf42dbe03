"""`lomara task fork` and `lomara task compare`."""

from typing import Annotated, Literal

import typer

from lomara.cli.model import VersionOption, parse_version
from lomara.cli.options import JsonOption, ProfileOption, TaskArgument
from lomara.cli.output import create_client, print_json, print_result, print_table, print_warning


def fork_task(
    task: TaskArgument,
    assignments: Annotated[
        list[str] | None,
        typer.Argument(metavar="[KEY=VALUE]...", help="Changes to the spec, as in `task update`."),
    ] = None,
    name: Annotated[
        str | None, typer.Option(help="The new task's name. Default: TASK-vVERSION.")
    ] = None,
    version: VersionOption = "latest",
    unset: Annotated[
        list[str] | None, typer.Option(metavar="KEY", help="Remove a key, or restore its default.")
    ] = None,
    reset_optimizer: Annotated[
        bool, typer.Option("--reset-optimizer", help="Start the optimizer state at zero.")
    ] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Start a new task from a version and its optimizer state. It shares the privacy budget."""
    from lomara.cli.assignments import parse_assignments

    client = create_client(profile)
    changes = parse_assignments(
        assignments or [], unset or [], lambda: client.get_task(task).spec.config
    )
    number = client.get_version(task, parse_version(version)).number
    name = name or str(changes.pop("name", None) or f"{task}-v{number}")
    response = client.fork_task(
        task, name, changes, version=number, reset_optimizer=reset_optimizer
    )
    print_result(as_json, response, f"Forked {name} from version {number} of {task}.")
    for warning in response.warnings:
        print_warning(f"{name}: {warning}")


def compare_tasks(
    tasks: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[TASK]...", help="Names, or patterns such as 'lora-*'. Default: all."
        ),
    ] = None,
    metric: Annotated[
        str | None,
        typer.Option(
            help="NAME, training/NAME, evaluation/NAME or auroc/ARRAY. Default: best_metric."
        ),
    ] = None,
    mode: Annotated[Literal["min", "max"] | None, typer.Option(help="Which end is better.")] = None,
    version: Annotated[
        Literal["best", "latest"],
        typer.Option(help="A task without a best version has its latest."),
    ] = "best",
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Rank tasks by a metric, with the settings in which they differ."""
    comparison = create_client(profile).compare_tasks(
        tasks or [], metric, mode=mode, version=version
    )
    if as_json:
        print_json(comparison)
        return
    print_table(
        ("rank", "task", "status", "version", comparison.tasks[0].metric, "settings"),
        [
            (
                None if row.value is None else rank,
                row.task,
                row.status
                if row.non_finite_version is None
                else f"{row.status}, not finite at version {row.non_finite_version}",
                row.version,
                row.value,
                row.settings,
            )
            for rank, row in enumerate(comparison.tasks, 1)
        ],
    )
    for warning in comparison.warnings:
        print_warning(warning)

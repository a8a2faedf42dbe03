"""`lomara failures` and `lomara trainer-log`, which run on a box."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lomara.cli.options import JsonOption
from lomara.cli.output import escape_controls, format_wall_time, print_json, print_table
from lomara.protocol.errors import LomaraError

if TYPE_CHECKING:
    from lomara.agent.site.failures import LeaseFailure

PolicyArgument = Annotated[
    Path, typer.Argument(help="The box's policy file, or its state directory.")
]
TaskOption = Annotated[str | None, typer.Option(help="Only the leases of this task.")]


def _load_failures(path: Path, task: str | None) -> "list[LeaseFailure]":
    from lomara.agent.site.failures import load_failures
    from lomara.agent.site.policy import load_policy
    from lomara.agent.site.storage import LOG_DIRECTORY_NAME

    state_directory = path if path.is_dir() else Path(load_policy(path).state_directory)
    if not (log_directory := state_directory / LOG_DIRECTORY_NAME).exists():
        raise LomaraError(
            "not_found",
            f"no agent has run in {state_directory}; expected the policy file or the state "
            "directory of this box",
        )
    return [item for item in load_failures(log_directory) if task is None or task in item.tasks]


def list_failures(
    policy: PolicyArgument, task: TaskOption = None, as_json: JsonOption = False
) -> None:
    """List this box's last failed leases, oldest first."""
    failures = _load_failures(policy, task)
    if as_json:
        print_json(failures)
        return
    print_table(
        ("time", "lease", "tasks", "error"),
        [(format_wall_time(x.wall_time), x.lease, x.tasks, x.error_type) for x in failures],
    )


def print_trainer_log(
    policy: PolicyArgument,
    lease: Annotated[
        str | None, typer.Argument(help="From `lomara failures`. Default: the last that failed.")
    ] = None,
    task: TaskOption = None,
) -> None:
    """Print what the trainer wrote during a failed lease. It may quote patient data."""
    failures = [x for x in _load_failures(policy, task) if lease in (None, x.lease)]
    if not failures:
        description = (f" {lease}" if lease else "") + (f" of task {task!r}" if task else "")
        raise LomaraError(
            "not_found", f"this box has no failed lease{description}; see `lomara failures`"
        )
    failure = failures[-1]
    note = f" The start is only in {failure.log_path}." if failure.is_truncated else ""
    print(
        f"Lease {failure.lease} of {', '.join(failure.tasks)} failed with {failure.error_type} at "
        f"{format_wall_time(failure.wall_time)}.{note}",
        file=sys.stderr,
    )
    for line in failure.output.splitlines():  # A tenant's code must not control the terminal.
        print(escape_controls(line.expandtabs()))

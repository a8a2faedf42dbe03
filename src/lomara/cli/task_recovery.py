"""`lomara task recover`."""

from typing import Annotated

import typer

from lomara.cli.options import JsonOption, ProfileOption, TaskArgument
from lomara.cli.output import create_client, print_fields, print_json, print_warning
from lomara.protocol.errors import LomaraError
from lomara.protocol.recovery_api import TaskLoss


def recover_task(
    task: TaskArgument,
    accept_data_loss: Annotated[
        bool,
        typer.Option(
            "--accept-data-loss",
            help="Discard what no live node can read. Without this option, only list it.",
        ),
    ] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Continue a task whose blobs are lost, from its latest readable model."""
    client = create_client(profile)
    if accept_data_loss:
        recovery = client.recover_task(task, accept_data_loss=True)
    else:
        recovery = client.preview_recovery(task)
    if as_json:
        print_json(recovery)
    elif not recovery.losses:
        print(f"Everything that {task} needs or retains is readable, so nothing was changed.")
    else:
        print(f"Recovered {task}." if accept_data_loss else "A recovery would have this result:")
        for loss in recovery.losses:
            print()
            print_fields(_describe_loss(loss))
    for warning in recovery.warnings:
        print_warning(warning)
    if recovery.losses and not accept_data_loss:
        raise LomaraError(
            "invalid",
            "nothing was changed. Start any stopped node that may hold these blobs, or repeat the "
            "command with --accept-data-loss",
        )


def _describe_loss(loss: TaskLoss) -> dict[str, object]:
    source, versions = f"version {loss.model_version}", "none"
    if numbers := loss.lost_versions:
        source += f", published again as version {loss.restored_version}"
        versions = f"{numbers[0]} to {numbers[-1]}" if len(numbers) > 1 else str(numbers[0])
    leases = f"{len(loss.lost_leases)}: {' '.join(loss.lost_leases)}"
    return {
        "task": loss.task,
        "continues from": source,
        "lost versions": versions,
        "lost earlier versions": " ".join(map(str, loss.lost_earlier_versions)) or "none",
        "lost manifests": " ".join(map(str, loss.lost_manifests)) or "none",
        "lost updates": leases if loss.lost_leases else "none",
        "kept updates": loss.kept_update_count,
        "optimizer state": "restarts at zero" if loss.is_optimizer_state_lost else "unchanged",
    }

"""`lomara weight`."""

from typing import Annotated

import typer

from lomara.cli.options import JsonOption, ProfileOption, TaskArgument
from lomara.cli.output import create_client, print_json, print_result, print_table

app = typer.Typer(no_args_is_help=True, help="Set how the fleet is divided.")


@app.command("list")
def list_weights(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List the weights of tenants and tasks."""
    weights = create_client(profile).admin.list_weights()
    if as_json:
        print_json(weights)
        return
    print_table(
        ("kind", "name", "weight"),
        [(kind, *item) for kind, by_name in weights.items() for item in by_name.items()],
    )


@app.command("task")
def set_task_weight(
    task: TaskArgument, weight: float, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Set a task's weight among the tasks of its tenant."""
    create_client(profile).admin.set_task_weight(task, weight)
    print_result(as_json, {"task": task, "weight": weight}, f"Task {task} has weight {weight:g}.")


@app.command("tenant")
def set_tenant_weight(
    tenant: Annotated[str, typer.Argument()],
    weight: float,
    force: Annotated[
        bool, typer.Option("--force", help="Accept a tenant that has no task or member yet.")
    ] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Set a tenant's weight among the tenants."""
    create_client(profile).admin.set_tenant_weight(tenant, weight, force=force)
    result = {"tenant": tenant, "weight": weight}
    print_result(as_json, result, f"Tenant {tenant} has weight {weight:g}.")

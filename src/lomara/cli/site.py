"""`lomara site`."""

from collections import Counter
from typing import Annotated

import typer

from lomara.cli.options import JsonOption, ProfileOption, SiteOption, TaskArgument
from lomara.cli.output import (
    create_client,
    format_wall_time,
    print_fields,
    print_json,
    print_result,
    print_table,
)
from lomara.cli.versions import describe_version_counts
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import BoxStatus, SiteTask

app = typer.Typer(no_args_is_help=True, help="See and control what runs at one site.")


@app.command("status")
def show_status(
    site: SiteOption = None, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Show whether the site trains now, and its hours, withdrawals and approvals."""
    target = create_client(profile).get_site(site)
    rules = target.get_rules()
    if as_json:
        print_json(rules)
        return
    boxes, hours = target.list_boxes(), rules.hours
    state = "outside its hours" if rules.is_outside_hours else "open"
    print_fields(
        {
            "site": target.name,
            "state": "paused" if rules.is_paused else state,
            "boxes": f"{sum(box.is_online for box in boxes)} online of {len(boxes)}",
            "hours": f"{'; '.join(hours.windows)} ({hours.time_zone})" if hours.windows else "all",
            "withdrawn from": rules.withdrawals,
        }
    )
    if rules.approvals:
        print()
        print_table(
            ("approved bundle", "by", "time"),
            [(key, x.actor, format_wall_time(x.wall_time)) for key, x in rules.approvals.items()],
        )


def _describe_box_state(box: BoxStatus) -> str:
    if box.is_revoked:
        return "revoked"
    if box.is_online and box.failing_tasks:
        return f"online, failing {', '.join(box.failing_tasks)}"
    return "online" if box.is_online else "offline"


@app.command("boxes")
def list_boxes(
    offline: Annotated[bool, typer.Option("--offline", help="Only the offline boxes.")] = False,
    site: SiteOption = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the site's boxes, with what each offers and runs."""
    boxes = create_client(profile).get_site(site).list_boxes()
    boxes = [box for box in boxes if not (offline and box.is_online)]
    if as_json:
        print_json(boxes)
        return
    has_resources = any(box.memory_mb or box.gpus for box in boxes)
    sizes = ("slots", *("memory_mb", "gpus") * has_resources)
    offers = ("datasets", "trainers", "bundles")
    print_table(
        ("box", "state", "offline since", *sizes, *offers, "running", "version"),
        [
            (
                box.name,
                _describe_box_state(box),
                format_wall_time(box.offline_wall_time),
                box.slot_count,
                *(box.memory_mb, box.gpus) * has_resources,
                box.datasets,
                box.trainers,
                "yes" if box.runs_bundles else "no",
                box.running_tasks,
                box.version,
            )
            for box in boxes
        ],
    )
    if version_counts := Counter(box.version for box in boxes if box.version):
        print(f"\nVersions: {describe_version_counts(version_counts)}")


@app.command("tasks")
def list_tasks(
    site: SiteOption = None, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """List every task that has run on the site's data, or asks to, with its config and code."""
    tasks = create_client(profile).get_site(site).list_tasks()
    if as_json:
        print_json(tasks)
        return
    headers = ("task", "tenant", "status", "dataset", "leases", "updates", "first", "last")
    print_table((*headers, "code", "config"), map(_describe_task, tasks))


def _describe_task(task: SiteTask) -> tuple[object, ...]:
    spec = task.spec
    notes = ["withdrawn"] * task.is_withdrawn + ["needs approval"] * task.needs_approval
    return (
        spec.name,
        spec.tenant,
        ", ".join([task.status, *notes]),
        spec.dataset,
        task.lease_count,
        task.update_count,
        format_wall_time(task.first_wall_time),
        format_wall_time(task.last_wall_time),
        spec.bundle or spec.trainer,
        {key: repr(value) for key, value in spec.config.items()},
    )


@app.command("pause")
def pause_site(
    site: SiteOption = None, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Stop all training at the site now. Its boxes stay connected."""
    (target := create_client(profile).get_site(site)).pause()
    print_result(as_json, {"site": target.name, "is_paused": True}, f"Paused {target.name}.")


@app.command("resume")
def resume_site(
    site: SiteOption = None, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Let a paused site train again, within its hours."""
    (target := create_client(profile).get_site(site)).resume()
    print_result(as_json, {"site": target.name, "is_paused": False}, f"Resumed {target.name}.")


@app.command("hours")
def set_hours(
    windows: Annotated[
        list[str] | None, typer.Argument(help="Each in quotes, as in 'Mon-Fri 18:00-06:00'.")
    ] = None,
    time_zone: Annotated[str | None, typer.Option(help="As in Europe/Zurich.")] = None,
    always: Annotated[bool, typer.Option("--always", help="Allow all hours again.")] = False,
    site: SiteOption = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Allow training only in the given windows. Leases stop when a window ends."""
    if always == bool(windows):
        raise LomaraError("invalid", "expected either windows with --time-zone, or --always")
    # Unquoted, `Mon-Fri 18:00-06:00` would allow all of those days, and those hours on every day.
    if len({(text[:1].isdigit(), text[-1:].isdigit()) for text in windows or ()} - {(0, 1)}) > 1:
        raise LomaraError(
            "invalid",
            f"the windows {windows} are ambiguous; put days and times in one pair of quotes, as "
            "in 'Mon-Fri 18:00-06:00', and write 'Mon-Sun' for every day",
        )
    (target := create_client(profile).get_site(site)).set_hours(windows or (), time_zone)
    rules = target.get_rules()
    state = "outside" if rules.is_outside_hours else "within"
    print_result(as_json, rules, f"Set the hours of {target.name}. It is {state} them now.")


@app.command("withdraw")
def withdraw_from_task(
    task: TaskArgument,
    site: SiteOption = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Stop a task at the site, also if its tenant submits the name again."""
    (target := create_client(profile).get_site(site)).withdraw_from_task(task)
    result = {"site": target.name, "task": task, "is_withdrawn": True}
    print_result(as_json, result, f"Withdrew {target.name} from {task}.")


@app.command("rejoin")
def rejoin_task(
    task: TaskArgument,
    tenant: Annotated[str | None, typer.Option(help="Whose task, if several had the name.")] = None,
    site: SiteOption = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """End a withdrawal."""
    (target := create_client(profile).get_site(site)).rejoin_task(task, tenant)
    result = {"site": target.name, "task": task, "is_withdrawn": False}
    print_result(as_json, result, f"{target.name} takes part in {task} again.")

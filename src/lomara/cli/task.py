"""`lomara task`."""

from collections.abc import Iterator
from itertools import groupby
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from lomara.cli.experiments import compare_tasks, fork_task
from lomara.cli.options import JsonOption, ProfileOption, TaskArgument
from lomara.cli.output import (
    create_client,
    describe_metrics,
    format_size,
    format_value,
    label_training_means,
    print_fields,
    print_json,
    print_result,
    print_table,
    print_warning,
)
from lomara.cli.statistics import show_arrays
from lomara.cli.task_recovery import recover_task
from lomara.protocol.api import Outlook, SiteScalars, TaskDetail, VersionInfo
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import describe_excess

app = typer.Typer(no_args_is_help=True, help="Submit, inspect and control tasks.")


@app.command("submit")
def submit_tasks(
    files: Annotated[
        list[Path],
        typer.Argument(
            metavar="TASK_FILE MODEL_FILE...",
            help="A TOML task file and its initial model: a safetensors file, the index of a "
            "sharded checkpoint, or a directory with either. Repeat the pair for each member of a "
            "merge family.",
        ),
    ],
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Submit tasks. Repeating a submission changes nothing."""
    from lomara.client.specs import load_spec

    has_no_model = (
        len(files) == 1 and files[0].suffix == ".toml" and not load_spec(files[0]).needs_model
    )
    if len(files) % 2 and not has_no_model:
        raise LomaraError("invalid", f"expected a model file after the task file {files[-1]}")
    for path in files[::2]:
        if path.suffix == ".safetensors":
            raise LomaraError("invalid", f"expected a task file before the model file {path}")
    client = create_client(profile)
    if has_no_model:
        responses = [client.submit_task(files[0])]
    else:
        responses = client.submit_tasks(list(zip(files[::2], files[1::2], strict=True)))
    for response in responses:
        outlook = (
            f" It can expect {describe_outlook(response.outlook)}." if response.outlook else ""
        )
        print_result(as_json, response, f"Submitted {response.task}.{outlook}")
        for warning in response.warnings:
            print_warning(f"{response.task}: {warning}")


def describe_outlook(outlook: Outlook) -> str:
    text = (
        f"{outlook.expected_share:.0%} of an entitlement of {outlook.entitled_slot_count:,.1f} "
        f"slots ({outlook.fleet_fraction:.1%} of the online fleet)"
    )
    if outlook.limiting_setting:
        text += f", limited by `{outlook.limiting_setting}`"
    names = ", ".join(outlook.conflicting_tasks)
    return f"{text}; it conflicts with {names}" if names else text


@app.command("list")
def list_tasks(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List tasks. SHARE is device time over entitlement in the sliding window."""
    tasks = create_client(profile).list_tasks()
    if as_json:
        print_json(tasks)
        return
    print_table(
        ("task", "tenant", "status", "weight", "version", "leases", "updates", "share", "metrics"),
        [
            (
                task.name,
                task.tenant,
                task.status,
                task.weight,
                task.latest.number,
                task.running_count,
                task.acknowledged_count,
                task.share.window_share,
                _describe_training(task.latest),
            )
            for task in tasks
        ],
    )
    for task in tasks:
        if task.stall:
            print_warning(f"{task.name} is stalled: {task.stall}")


@app.command("status")
def show_task(
    task: TaskArgument, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Show a task's round, share and errors, and why it gets no more leases."""
    detail = create_client(profile).get_task(task)
    if as_json:
        print_json(detail)
    else:
        print_fields(_describe_task(detail))


def _describe_rate(task: TaskDetail) -> dict[str, str]:
    if (bits := task.info.bits_per_parameter) is None:
        return {}
    return {"update size": f"{format_size(task.info.update_bytes)} at bits_per_parameter={bits:g}"}


def _describe_task(task: TaskDetail) -> dict[str, object]:
    open_round, share = task.open_round, task.share
    min_box_count = max(open_round.min_box_count, task.spec.min_updates)
    missing_site_count = open_round.missing_site_count if task.status == "running" else 0
    return {
        "task": task.name,
        "tenant": task.tenant,
        "status": task.status,
        **_describe_experiment(task),
        "weight": task.weight,
        "merged with": [name for name in task.group if name != task.name],
        "version": f"{task.latest.number} ({format_size(task.latest.size)})",
        "training metrics": _describe_training(task.latest),
        "evaluation": task.latest.evaluation,
        **({"not finite": counts} if (counts := task.latest.non_finite_counts) else {}),
        **({} if task.best_version is None else {"best version": task.best_version}),
        **({"may be better": task.undecided_versions} if task.undecided_versions else {}),
        **({"not compared": "; ".join(x)} if (x := task.list_ranking_warnings()) else {}),
        **({"panel": task.panel_site_counts} if task.panel_site_counts else {}),
        **_describe_privacy(task),
        **_describe_rate(task),
        **{f"from version {number}": text for number, text in _describe_pending_changes(task)},
        **{
            key: value
            for key in ("sites", "evaluation_sites")
            if (value := getattr(task.spec, key))
        },
        **({"missing sites": missing_site_count} if missing_site_count else {}),
        "round": f"{open_round.box_count} boxes (minimum {min_box_count}), "
        f"open for {task.cluster_time - open_round.open_time:.0f} s of "
        f"{task.spec.round_seconds:g} s, {open_round.abort_count} aborted",
        "updates": f"{task.acknowledged_count} acknowledged, {task.pending_count} pending",
        "slots": f"{share.running_slot_count:.1f} held, {share.entitled_slot_count:.1f} entitled, "
        f"{share.eligible_box_count} eligible boxes",
        **({"unavailable boxes": share.unavailable_boxes} if share.unavailable_boxes else {}),
        "window share": f"{format_value(share.window_share)} ({share.window_device_seconds:.0f} "
        f"of {share.window_entitled_seconds:.0f} entitled slot-seconds)",
        "dominant share": f"{share.dominant_share:.1%} of the fleet's {share.dominant_resource}",
        **({"stalled": task.stall} if task.stall else {}),
        **({"can expect": describe_outlook(share.outlook)} if share.outlook else {}),
        **({"warning": share.outlook.warning} if share.outlook and share.outlook.warning else {}),
        "limited by": share.reason,
        "errors": task.error_counts,
        **{f"errors at {site}": counts for site, counts in sorted(task.site_error_counts.items())},
        **{
            f"last {error_type}": f"box {source.box} at site {source.site}, "
            f"{task.cluster_time - source.time:.0f} s ago"
            for error_type, source in task.last_errors.items()
        },
        **{f"to fix {error_type}": text for error_type, text in task.error_advice.items()},
        "last rejection": task.last_rejection,
        **_describe_boxes(task),
    }


def _describe_experiment(task: TaskDetail) -> dict[str, str]:
    fields = {}
    if task.stop_version is not None:
        fields["stopped early"] = f"at version {task.stop_version}"
    if task.parent:
        fields["forked from"] = f"version {task.parent.version} of {task.parent.task}"
    return fields


def _describe_boxes(task: TaskDetail) -> dict[str, str]:
    fields = {
        f"rejected box {item.box}": f"at site {item.site}, {task.cluster_time - item.time:.0f} s "
        f"ago: {describe_excess(item.norm, item.limit, item.key)}"
        for item in task.rejected_boxes
    }
    if dominant := task.dominant_box:
        fields["dominant box"] = (
            f"box {dominant.box} at site {dominant.site} has {dominant.weight_fraction:.1%} of the "
            "round's weight; if its sample count is false, set max_sample_count"
        )
    return fields


def _describe_training(version: VersionInfo) -> dict[str, str]:
    return describe_metrics(label_training_means(version), version.non_finite_counts, "training/")


def _describe_site_scalars(scalars: SiteScalars | None) -> tuple[str, dict[str, str]] | None:
    if scalars is None:
        return None
    return f"v{scalars.version}", describe_metrics(scalars.values, scalars.non_finite_counts)


def _describe_privacy(task: TaskDetail) -> dict[str, str]:
    status, spec = task.privacy, task.spec.privacy
    if status is None or spec is None:
        return {}
    return {
        "privacy": f"epsilon {status.epsilon:.4g} of {spec.max_epsilon:g} at delta {spec.delta:g}, "
        f"noise multiplier {status.noise_multiplier:.4g}, until version {status.last_version}"
    }


def _describe_pending_changes(task: TaskDetail) -> Iterator[tuple[int, str]]:
    for number, changes in groupby(task.pending_changes, lambda change: change.from_version):
        yield number, " ".join(msgspec.json.encode(item.changes).decode() for item in changes)


@app.command("update")
def update_task(
    task: TaskArgument,
    assignments: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[KEY=VALUE]...",
            help="Keys of the task file, such as config.learning_rate=0.01 or max_versions=100.",
        ),
    ] = None,
    file: Annotated[
        Path | None, typer.Option(help="A whole task file, instead of single keys.")
    ] = None,
    unset: Annotated[
        list[str] | None, typer.Option(metavar="KEY", help="Remove a key, or restore its default.")
    ] = None,
    from_version: Annotated[
        int | None,
        typer.Option(min=1, help="The first version made with the change. Default: the next."),
    ] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Change a task from a version on. A larger max_versions extends a finished task."""
    from lomara.cli.assignments import parse_assignments

    patch = parse_assignments(
        assignments or [], unset or [], lambda: create_client(profile).get_task(task).spec.config
    )
    if bool(patch) == bool(file):
        raise LomaraError("invalid", "expected either --file, or KEY=VALUE and --unset arguments")
    response = create_client(profile).update_task(task, file or patch, from_version)
    print_result(as_json, response, f"Changed {task} from version {response.from_version} on.")
    for warning in response.warnings:
        print_warning(f"{task}: {warning}")


@app.command("sites")
def list_site_metrics(
    task: TaskArgument,
    version: Annotated[
        int | None, typer.Option(min=0, help="Show the evaluations of this retained version.")
    ] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show each site's updates, errors and latest metrics."""
    sites = create_client(profile).list_site_metrics(task, version)
    if as_json:
        print_json(sites)
        return
    print_table(
        ("site", "updates", "training", "evaluation", "errors"),
        [
            (
                site.site,
                site.update_count,
                _describe_site_scalars(site.training),
                _describe_site_scalars(site.evaluation),
                site.error_counts,
            )
            for site in sites
        ],
    )


@app.command("watch")
def watch_task(
    task: TaskArgument,
    since: Annotated[int, typer.Option(min=0, help="Skip versions up to this number.")] = 0,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print one line per version until the task has ended."""
    for version in create_client(profile).watch_task(task, since, on_warning=print_warning):
        metrics = format_value(_describe_training(version))
        if version.epsilon is not None:
            metrics = f"epsilon={version.epsilon:.4g}"
        message = f"version {version.number}: {version.update_count} updates, {metrics}"
        print_result(as_json, version, message)


@app.command("pause")
def pause_task(
    task: TaskArgument, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Stop leasing a task."""
    create_client(profile).pause_task(task)
    print_result(as_json, {"task": task, "action": "pause"}, f"Paused {task}.")


@app.command("resume")
def resume_task(
    task: TaskArgument, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Lease a paused or cancelled task again."""
    create_client(profile).resume_task(task)
    print_result(as_json, {"task": task, "action": "resume"}, f"Resumed {task}.")


app.command("recover")(recover_task)


@app.command("cancel")
def cancel_task(
    task: TaskArgument, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """End a task and keep its versions."""
    create_client(profile).cancel_task(task)
    print_result(as_json, {"task": task, "action": "cancel"}, f"Cancelled {task}.")


@app.command("delete")
def delete_task(
    task: TaskArgument, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Delete a cancelled or finished task with its versions and pending updates."""
    create_client(profile).delete_task(task)
    print_result(as_json, {"task": task, "action": "delete"}, f"Deleted {task}.")


@app.command("split")
def split_tasks(
    groups: Annotated[
        list[str],
        typer.Argument(metavar="GROUP...", help="Comma-separated tasks, such as: a,b c"),
    ],
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Split a merged job into groups that train apart."""
    partition = [group.split(",") for group in groups]
    client = create_client(profile)
    family = client.get_task(partition[0][0]).spec.merge_family
    if family is None:
        raise LomaraError("conflict", f"task {partition[0][0]!r} has no merge_family")
    client.split_family(family, partition)
    message = f"Split {family} into {' | '.join(groups)}."
    print_result(as_json, {"family": family, "groups": partition}, message)


app.command("arrays")(show_arrays)
app.command("fork")(fork_task)
app.command("compare")(compare_tasks)

"""`lomara try`."""

import logging
import signal
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer.core import TyperCommand

from lomara.cli.options import JsonOption
from lomara.cli.output import format_size, format_value, print_fields, print_json, print_warning
from lomara.cli.statistics import describe_values
from lomara.protocol.errors import LomaraError

if TYPE_CHECKING:
    from lomara.protocol.tasks import TaskSpec
    from lomara.trial.report import TrialVersion

_LIST_OPTIONS = ("--data", "--held-out")


class TrialCommand(TyperCommand):
    """Lets one `--data` take several paths, as a shell's wildcard supplies them."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        expanded: list[str] = []
        for argument in args:
            if len(expanded) > 1 and expanded[-2] in _LIST_OPTIONS and argument[:1] != "-":
                expanded.append(expanded[-2])
            expanded.append(argument)
        return super().parse_args(ctx, expanded)


def _load_spec(path: Path) -> "TaskSpec":
    """The code comes from this machine, so the file need not name a trainer or a bundle yet."""
    from lomara.protocol.tasks import TaskSpec
    from lomara.protocol.validation import convert_table
    from lomara.runtime.toml import read_toml

    if path.suffix == ".safetensors":
        raise LomaraError("invalid", f"expected a task file before the model file {path}")
    table = read_toml(path)
    if "bundle" not in table:
        table.setdefault("trainer", "trial")
    return convert_table(table, TaskSpec, path)


def _print_version(version: "TrialVersion") -> None:
    parts = [f"version {version.number}"]
    for label, values in (
        ("training", version.metrics),
        (f"training, measured on version {version.number - 1}", version.base_metrics),
        ("evaluation", version.evaluation),
        ("not finite", version.non_finite_names),
    ):
        if values:
            parts.append(f"{label}: {format_value(values)}")
    print("  ".join(parts), flush=True)


def try_task(
    task_file: Annotated[Path, typer.Argument(help="A TOML task file.")],
    model_file: Annotated[
        Path | None, typer.Argument(help="Its initial model, as for `task submit`.")
    ] = None,
    data: Annotated[
        list[Path] | None,
        typer.Option(metavar="PATH...", help="Each path is the data_path of one box."),
    ] = None,
    held_out: Annotated[
        list[Path] | None,
        typer.Option(metavar="PATH...", help="Boxes that evaluate, instead of those that train."),
    ] = None,
    code: Annotated[
        Path | None, typer.Option(help="The trainer's directory. Default: the task file's.")
    ] = None,
    entry: Annotated[
        str | None, typer.Option(help="`module` or `module:name`. Default: as in a bundle.")
    ] = None,
    option: Annotated[
        list[str] | None, typer.Option(metavar="KEY=VALUE", help="An item of data_options.")
    ] = None,
    policy: Annotated[
        Path | None,
        typer.Option(help="A site's policy file, for its trainer, options, sandbox and metrics."),
    ] = None,
    sandbox: Annotated[
        bool, typer.Option("--sandbox", help="Run the code as a site runs a bundle.")
    ] = False,
    versions: Annotated[int, typer.Option(min=1, help="How many versions to train.")] = 3,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="Save the last version.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Train a few versions on this machine, with full tracebacks and no cluster."""
    import asyncio

    import numpy as np

    from lomara.agent.site.policy import load_policy
    from lomara.cli.assignments import parse_assignments
    from lomara.client.models import Model, encode_initial_model
    from lomara.trial.run import Trial
    from lomara.trial.settings import TrialSettings

    logging.getLogger("lomara").setLevel(logging.CRITICAL)  # An agent's log names temporary files.
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    spec = _load_spec(task_file)
    for path in (*(data or ()), *(held_out or ())):
        if not path.exists():
            raise LomaraError("not_found", f"the data path {path} does not exist")
    if held_out and not spec.evaluation_box_count:
        raise LomaraError("invalid", f"--held-out needs an evaluation_box_count in {task_file}")
    settings = TrialSettings(
        code_directory=code or task_file.parent,
        data_paths=data or (),
        held_out_paths=held_out or (),
        entry=entry,
        options=parse_assignments(option or (), ()),
        site_policy=load_policy(policy) if policy else None,
        is_sandboxed=sandbox,
        version_count=versions,
    )
    trial = Trial(
        spec, encode_initial_model(spec, model_file), settings, lambda x: print(x, file=sys.stderr)
    )
    report = asyncio.run(trial.run_rounds((lambda _: None) if as_json else _print_version))
    if output is not None:
        content = memoryview(trial.model.create_whole_model())
        Model(spec.name, trial.model.number, "", content).save(output)
    if as_json:
        print_json(report)
        return
    print_fields(
        {name: describe_values(np.array(x)) for name, x in report.versions[-1].arrays.items()}
    )
    if report.train_seconds is not None:
        sizes = (f"{name} {format_size(size)}" for name, size in report.update_bytes.items())
        print_fields(
            {
                "train_seconds": f"{report.train_seconds:.3g} (declared: {spec.train_seconds:g})",
                "memory_mb": f"{report.memory_mb} (declared: {spec.memory_mb or 'none'})",
                "update size": ", ".join(sizes),
            }
        )
    for warning in report.warnings:
        print_warning(warning)

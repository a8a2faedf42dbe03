"""Options and output that `simulate`, `bench workload`, `demo` and `verify` share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

if TYPE_CHECKING:
    from lomara.verification.report import Report

WorkloadArgument = Annotated[
    str, typer.Argument(metavar="WORKLOAD", help="A workload file, or a built-in workload's name.")
]
FleetScaleOption = Annotated[
    float, typer.Option("--fleet-scale", help="Multiplies box_count, min_updates and max_leases.")
]
SizeScaleOption = Annotated[
    float, typer.Option("--size-scale", help="Multiplies update_mb and every link rate.")
]
TimeScaleOption = Annotated[
    float, typer.Option("--time-scale", help="Runs this many times faster.")
]
ReportOption = Annotated[Path | None, typer.Option("--report", help="Write the report as JSON.")]
HistoryOption = Annotated[
    Path | None, typer.Option("--history", help="Write the history as JSON Lines.")
]


def require_writable(*paths: Path | None) -> None:
    """Fail before a long run, not after it, if an output file cannot be written."""
    for path in filter(None, paths):
        path.open("ab").close()


def finish_run(report: "Report", report_path: Path | None) -> None:
    """Print and save the report. Exit with status 1 if a promise is broken."""
    from lomara.cli.report_display import print_report

    if report_path is not None:
        report_path.write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    print_report(report)
    if report.is_broken:
        raise typer.Exit(1)

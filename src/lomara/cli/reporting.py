"""Options and output that `simulate`, `demo`, `verify` and the benchmarks share."""

import signal
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from lomara.cli.output import print_warning
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Encoding

if TYPE_CHECKING:
    from lomara.simulation.workload import Workload
    from lomara.verification.report import Report

WorkloadArgument = Annotated[
    str, typer.Argument(metavar="WORKLOAD", help="A workload file, or a built-in workload's name.")
]
FleetScaleOption = Annotated[
    float,
    typer.Option(
        "--fleet-scale", help="Multiplies box_count, min_updates, target_updates and max_leases."
    ),
]
SizeScaleOption = Annotated[
    float, typer.Option("--size-scale", help="Multiplies update_mb and every link rate.")
]
TimeScaleOption = Annotated[
    float, typer.Option("--time-scale", help="Runs this many times faster.")
]
EncodingOption = Annotated[
    Encoding | None, typer.Option("--encoding", help="Replaces every task's encoding.")
]
ReportOption = Annotated[Path | None, typer.Option("--report", help="Write the report as JSON.")]
HistoryOption = Annotated[
    Path | None, typer.Option("--history", help="Write the history as JSON Lines.")
]
KeepDirectoryOption = Annotated[
    Path | None, typer.Option(help="Keep the nodes' disks and all logs in this directory.")
]
GatewaysOption = Annotated[bool, typer.Option("--gateways", help="Give each site a gateway.")]
HoldOption = Annotated[
    float | None,
    typer.Option("--hold-seconds", help="The gateways' hold_seconds. Default: their policy's."),
]


def choose_hold_seconds(
    workload: "Workload", has_gateways: bool, hold_seconds: float | None = None
) -> float | None:
    """Return the hold time of the run's gateways, or None if it has none."""
    from lomara.gateway.policy import DEFAULT_HOLD_SECONDS
    from lomara.protocol.gateways import MAX_HOLD_SECONDS

    if not has_gateways:
        if hold_seconds is not None:
            raise LomaraError("invalid", "--hold-seconds needs --gateways")
        if any(event.is_gateway_fault for event in workload.events):
            print_warning("Without --gateways, the workload's faults of gateways have no effect.")
        return None
    if hold_seconds is not None and not 0 <= hold_seconds <= MAX_HOLD_SECONDS:
        raise LomaraError(
            "invalid", f"--hold-seconds must be from 0 to {MAX_HOLD_SECONDS:g}, got {hold_seconds}"
        )
    return DEFAULT_HOLD_SECONDS if hold_seconds is None else hold_seconds


def require_writable(*paths: Path | None) -> None:
    """Fail before a long run, not after it, if an output file cannot be written."""
    for path in filter(None, paths):
        path.open("ab").close()


def prepare_cluster_run(*output_paths: Path | None) -> None:
    """Check output_paths, and set this process up to run a local cluster and its fleet."""
    from lomara.runtime.process import tune_process

    require_writable(*output_paths)
    tune_process()
    # SIGTERM also unwinds the stack, which stops the processes and deletes their disks.
    signal.signal(signal.SIGTERM, signal.default_int_handler)


def save_report(report: msgspec.Struct, path: Path | None) -> None:
    if path is not None:
        path.write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")


def finish_run(report: "Report", report_path: Path | None) -> None:
    """Print and save the report. Exit with status 1 if a promise is broken."""
    from lomara.cli.report_display import print_report

    save_report(report, report_path)
    print_report(report)
    if report.is_broken:
        raise typer.Exit(1)

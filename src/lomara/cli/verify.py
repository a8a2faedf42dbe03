"""`lomara verify`."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import typer

from lomara.cli.reporting import HistoryOption, ReportOption, finish_run
from lomara.protocol.errors import LomaraError

MAX_CLOCK_SKEW_SECONDS = 10


def verify_history(
    paths: Annotated[
        list[Path],
        typer.Argument(metavar="HISTORY...", help="One history, or the shards of one run."),
    ],
    report_path: ReportOption = None,
    combined_path: HistoryOption = None,
    clock_skew_seconds: Annotated[
        float,
        typer.Option(help="How far the recording machines' clocks differ, in workload time."),
    ] = 0.0,
) -> None:
    """Check a history against every promise. Exits with status 1 if one is broken."""
    from lomara.runtime.process import tune_process
    from lomara.verification.history import Event, merge_history_files, write_history
    from lomara.verification.report import create_report

    if not 0 <= clock_skew_seconds <= MAX_CLOCK_SKEW_SECONDS:
        raise LomaraError(
            "invalid", f"{clock_skew_seconds=} must be from 0 to {MAX_CLOCK_SKEW_SECONDS}"
        )
    tune_process()  # All files are open at once.
    events: Iterable[Event] = merge_history_files(paths)
    if combined_path is not None:
        events = list(events)  # combined_path may be one of `paths`.
        write_history(combined_path, events)
    finish_run(create_report(events, clock_skew_seconds=clock_skew_seconds), report_path)

"""`lomara bench workload`, `lomara bench drive` and `lomara demo`."""

import math
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lomara.cli.fleet import DrainOption
from lomara.cli.options import CellsOption, ProfileOption
from lomara.cli.reporting import (
    EncodingOption,
    FleetScaleOption,
    GatewaysOption,
    HistoryOption,
    HoldOption,
    KeepDirectoryOption,
    ReportOption,
    SizeScaleOption,
    TimeScaleOption,
    WorkloadArgument,
    choose_hold_seconds,
    finish_run,
    prepare_cluster_run,
    require_writable,
)
from lomara.protocol.errors import LomaraError

if TYPE_CHECKING:
    from lomara.simulation.bench.workload import BenchOptions
    from lomara.simulation.workload import Scale

DEMO_SIZE_SCALE = 0.002
# A run that is short of CPU loses share, so a small machine runs the demo more slowly.
DEMO_TIME_SCALE_PER_CORE = 2.5
MAX_DEMO_TIME_SCALE = 10.0


def run_bench_workload(
    workload: WorkloadArgument,
    coordinators: Annotated[int, typer.Option(min=1, help="Coordinator nodes.")] = 3,
    aggregators: Annotated[
        int | None, typer.Option(min=1, help="Aggregator nodes. Default: the coordinators.")
    ] = None,
    cells: CellsOption = 1,
    workers: Annotated[
        int | None,
        typer.Option(min=1, help="Processes per aggregator and gateway. Default: by fleet size."),
    ] = None,
    shards: Annotated[
        int | None, typer.Option(min=1, help="Fleet processes. Default: by fleet size.")
    ] = None,
    reserved_cores: Annotated[
        int,
        typer.Option(
            min=0,
            help="Make the coordinators separate nodes, and keep the aggregators and the fleet "
            "off this many cores.",
        ),
    ] = 0,
    drain_seconds: DrainOption = math.inf,
    group_commit: Annotated[
        bool, typer.Option(help="Replicate partial sums instead of each raw update.")
    ] = True,
    gateways: GatewaysOption = False,
    hold_seconds: HoldOption = None,
    encoding: EncodingOption = None,
    fleet_scale: FleetScaleOption = 1.0,
    size_scale: SizeScaleOption = 1.0,
    time_scale: TimeScaleOption = 1.0,
    directory: KeepDirectoryOption = None,
    report_path: ReportOption = None,
    history_path: HistoryOption = None,
) -> None:
    """Start a local cluster, run a workload's fleet and events, verify and report."""
    from lomara.simulation.bench.progress import show_progress
    from lomara.simulation.bench.workload import BenchOptions
    from lomara.simulation.workload import Scale, load_workload

    scale = Scale(fleet_scale, size_scale, time_scale)
    options = BenchOptions(
        coordinator_count=coordinators,
        aggregator_count=aggregators,
        cell_count=cells,
        worker_count=workers,
        shard_count=shards,
        reserved_core_count=reserved_cores,
        drain_seconds=drain_seconds,
        directory=directory,
        group_commit=group_commit,
        encoding=encoding,
        gateway_hold_seconds=choose_hold_seconds(
            load_workload(workload, scale), gateways, hold_seconds
        ),
        show_progress=show_progress,
    )
    _run_and_report(workload, scale, options, report_path, history_path)


def run_demo(
    time_scale: Annotated[
        float | None, typer.Option(help="Runs this many times faster. Default: by the core count.")
    ] = None,
    directory: KeepDirectoryOption = None,
    report_path: ReportOption = None,
    history_path: HistoryOption = None,
) -> None:
    """Train 14 tasks on 240 simulated boxes, kill the leader, and check every promise."""
    from lomara.runtime.process import count_usable_cores
    from lomara.simulation.bench.demo import drive_demo_faults
    from lomara.simulation.bench.progress import console, show_progress
    from lomara.simulation.bench.workload import BenchOptions
    from lomara.simulation.workload import BUILTIN_DIRECTORY, Scale, load_workload

    if time_scale is None:
        time_scale = min(MAX_DEMO_TIME_SCALE, DEMO_TIME_SCALE_PER_CORE * count_usable_cores())
    scale = Scale(size_scale=DEMO_SIZE_SCALE, time_scale=time_scale)
    path = BUILTIN_DIRECTORY / "demo.toml"
    workload = load_workload(path)
    console.print(
        f"Starting 3 nodes, the largest hospital's gateway, {workload.fleet.box_count} boxes and "
        f"{len(workload.tasks)} tasks. "
        f"{workload.duration_seconds:g} s of training take "
        f"{workload.duration_seconds / time_scale:.0f} s; then the last leases finish.",
        soft_wrap=True,
    )
    options = BenchOptions(
        directory=directory,
        drive_faults=partial(drive_demo_faults, workload),
        gateway_hold_seconds=choose_hold_seconds(workload, has_gateways=True),
        max_gateway_count=1,
        show_progress=show_progress,
    )
    _run_and_report(path, scale, options, report_path, history_path)


def drive_workload(
    workload: WorkloadArgument,
    start_time: Annotated[
        float, typer.Option(help="The Unix time of workload time 0, as given to `lomara fleet`.")
    ],
    history_path: Annotated[
        Path, typer.Option("--history", help="Write this part of the history.")
    ],
    profile: ProfileOption = None,
    encoding: EncodingOption = None,
    fleet_scale: FleetScaleOption = 1.0,
    size_scale: SizeScaleOption = 1.0,
    time_scale: TimeScaleOption = 1.0,
) -> None:
    """Submit and observe a workload's tasks on a running cluster. Faults are not applied.

    Run `lomara fleet` beside it, then pass all histories to `lomara verify`.
    """
    import asyncio

    from lomara.runtime.concurrency import run_with_background
    from lomara.security.profile import find_profile_directory
    from lomara.simulation.bench.driver import WorkloadDriver
    from lomara.simulation.bench.progress import show_progress
    from lomara.simulation.clock import WorkloadClock
    from lomara.simulation.workload import Scale, load_workload
    from lomara.verification.history import Event, combine_histories, write_history

    scale = Scale(fleet_scale, size_scale, time_scale)
    scaled_workload = load_workload(workload, scale, encoding)
    clock = WorkloadClock(start_time, time_scale)
    if not clock.get_time() < scaled_workload.duration_seconds:
        raise LomaraError("invalid", f"with --start-time {start_time}, the workload has ended")
    require_writable(history_path)
    events: list[Event] = []
    driver = WorkloadDriver(
        scaled_workload, scale, profile or find_profile_directory(), events.append
    )
    run = driver.run(clock, partial(driver.wait_for_idle_fleet, clock))
    try:
        asyncio.run(run_with_background(run, show_progress(driver, clock, events)))
    finally:
        write_history(history_path, combine_histories([events]))


def _run_and_report(
    workload: str | Path,
    scale: "Scale",
    options: "BenchOptions",
    report_path: Path | None,
    history_path: Path | None,
) -> None:
    from lomara.simulation.bench.workload import run_workload
    from lomara.verification.history import write_history

    prepare_cluster_run(report_path, history_path)
    report, events = run_workload(workload, scale, options)
    if history_path is not None:
        write_history(history_path, events)
    finish_run(report, report_path)

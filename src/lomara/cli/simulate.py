"""`lomara simulate`."""

import gc
import os
from functools import partial
from typing import Annotated

import typer

from lomara.cli.output import print_warning
from lomara.cli.reporting import (
    EncodingOption,
    FleetScaleOption,
    GatewaysOption,
    HistoryOption,
    HoldOption,
    ReportOption,
    SizeScaleOption,
    TimeScaleOption,
    WorkloadArgument,
    choose_hold_seconds,
    finish_run,
    require_writable,
)
from lomara.protocol.cells import MAX_CELL_COUNT


def simulate_workload(
    workload_name: WorkloadArgument,
    encoding: EncodingOption = None,
    work_fractions: Annotated[
        str | None,
        typer.Option(
            metavar="MIN-MAX", help="Replaces every task's min_work_fraction and max_work_fraction."
        ),
    ] = None,
    fleet_scale: FleetScaleOption = 1.0,
    size_scale: SizeScaleOption = 1.0,
    time_scale: TimeScaleOption = 1.0,
    gateways: GatewaysOption = False,
    hold_seconds: HoldOption = None,
    cells: Annotated[
        int,
        typer.Option(min=1, max=MAX_CELL_COUNT, help="Logs and leaders, which divide the sites."),
    ] = 1,
    server_spool_gb: Annotated[
        float | None, typer.Option(help="The spool of all servers together. Default: no limit.")
    ] = None,
    server_mbps: Annotated[
        float | None, typer.Option(help="What all servers carry each way. Default: no limit.")
    ] = None,
    server_leases_per_second: Annotated[
        float | None, typer.Option(help="The small leases that all serve. Default: no limit.")
    ] = None,
    report_path: ReportOption = None,
    history_path: HistoryOption = None,
) -> None:
    """Run the production scheduler and state machine on a workload, in virtual time.

    Each task that misses its share runs again with the fleet to itself, which shows whether the
    miss is self-limited or a conflict. Exits with status 1 if a promise is broken.
    """
    from lomara.runtime.huge_pages import use_huge_pages
    from lomara.simulation.virtual.parallel import run_cell_processes, should_use_processes
    from lomara.simulation.virtual.servers import ServerCapacity
    from lomara.simulation.virtual.simulator import Simulator
    from lomara.simulation.virtual.solo import simulate_alone
    from lomara.simulation.workload import Scale, load_workload, set_work_fractions
    from lomara.verification.history import write_history
    from lomara.verification.report import create_report

    scale = Scale(fleet_scale, size_scale, time_scale)
    workload = set_work_fractions(load_workload(workload_name, scale, encoding), work_fractions)
    servers = ServerCapacity(server_spool_gb, server_mbps, server_leases_per_second)
    hold_seconds = choose_hold_seconds(workload, gateways, hold_seconds)
    require_writable(report_path, history_path)
    gc.disable()  # The history is millions of objects without cycles.
    create_simulator = partial(
        Simulator,
        workload,
        scale,
        servers=servers,
        gateway_hold_seconds=hold_seconds,
        cell_count=cells,
    )
    with use_huge_pages():
        if should_use_processes(workload, cells):
            simulator, events = run_cell_processes(create_simulator, cells)
        else:
            simulator = create_simulator()
            events = simulator.run()
    for resource, seconds in simulator.limited_seconds.items():
        print_warning(f"The servers limited the fleet by {resource} for {seconds:.0f} s.")
    gc.freeze()  # Otherwise the interpreter's last collection frees them one by one.
    if history_path is not None:
        write_history(history_path, events)
    simulate = partial(
        simulate_alone,
        workload,
        process_count=os.cpu_count() or 1,
        gateway_hold_seconds=hold_seconds,
    )
    finish_run(create_report(events, simulate_alone=simulate), report_path)

"""`lomara bench faults`."""

from typing import Annotated

import typer

from lomara.cli.options import CellsOption
from lomara.cli.reporting import (
    FleetScaleOption,
    GatewaysOption,
    HistoryOption,
    KeepDirectoryOption,
    ReportOption,
    SizeScaleOption,
    TimeScaleOption,
    finish_run,
    prepare_cluster_run,
)


def run_fault_campaign(
    workload: Annotated[
        str, typer.Argument(help="A workload file or a built-in name. Its events are ignored.")
    ] = "faults",
    seconds: Annotated[float, typer.Option(min=30, help="The run's length in real time.")] = 600,
    seed: Annotated[int, typer.Option(help="Selects the sequence of faults.")] = 0,
    fault: Annotated[
        list[str] | None,
        typer.Option(help="Inject only this ACTION:TARGET, each time after a full recovery."),
    ] = None,
    coordinators: Annotated[int, typer.Option(min=3, max=7)] = 3,
    aggregators: Annotated[int | None, typer.Option(min=3, help="Default: as many.")] = None,
    cells: CellsOption = 1,
    gateways: GatewaysOption = False,
    fleet_scale: FleetScaleOption = 1.0,
    size_scale: SizeScaleOption = 1.0,
    time_scale: TimeScaleOption = 1.0,
    directory: KeepDirectoryOption = None,
    report_path: ReportOption = None,
    history_path: HistoryOption = None,
) -> None:
    """Inject random faults into a local cluster under load, and verify the history."""
    import tempfile
    from collections import Counter

    import tomli_w

    from lomara.gateway.policy import DEFAULT_HOLD_SECONDS
    from lomara.protocol.errors import LomaraError
    from lomara.runtime.logs import configure_logging
    from lomara.runtime.toml import read_toml
    from lomara.simulation.bench.workload import BenchOptions, run_workload
    from lomara.simulation.faults.campaign import FAULT_KINDS, GATEWAY_FAULT_KINDS, FaultCampaign
    from lomara.simulation.workload import Scale, find_workload
    from lomara.verification.history import write_history
    from lomara.verification.report import PromiseResult

    prepare_cluster_run(report_path, history_path)
    configure_logging("faults")
    scale = Scale(fleet_scale, size_scale, time_scale)
    duration_seconds = seconds * time_scale
    # With gateways, about half of the faults are theirs.
    kinds = fault or FAULT_KINDS + GATEWAY_FAULT_KINDS * 2 * gateways
    if not gateways and (gateway_kinds := sorted(set(kinds) & set(GATEWAY_FAULT_KINDS))):
        raise LomaraError("invalid", f"--fault {gateway_kinds[0]} needs --gateways")
    campaign = FaultCampaign(seed, duration_seconds, kinds, not fault)
    options = BenchOptions(
        coordinator_count=coordinators,
        aggregator_count=aggregators,
        cell_count=cells,
        directory=directory,
        drive_faults=campaign.run,
        partitionable=campaign.has_partitions,
        gateway_hold_seconds=DEFAULT_HOLD_SECONDS if gateways else None,
    )
    table = read_toml(find_workload(workload))
    table |= {"duration_seconds": duration_seconds, "events": []}
    with tempfile.NamedTemporaryFile(suffix=".toml") as file:
        tomli_w.dump(table, file)
        file.flush()
        report, events = run_workload(file.name, scale, options)
    if history_path is not None:
        write_history(history_path, events)

    if campaign.loses_quorum:
        reason = "the faults stop a majority of the coordinators"
        report.promises["share"] = PromiseResult("not evaluated", 0, [], reason)
        report.is_broken = any(item.verdict == "broken" for item in report.promises.values())
    counts = sorted(Counter(campaign.injected_kinds).items())
    listing = ", ".join(f"{count} {kind}" for kind, count in counts)
    print(f"{len(campaign.injected_kinds)} faults with seed {seed}: {listing}\n")
    finish_run(report, report_path)
    if campaign.crashes:
        raise LomaraError("unavailable", "servers crashed:\n" + "\n".join(campaign.crashes))

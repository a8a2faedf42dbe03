"""`lomara bench ingest`."""

from typing import Annotated, Literal

import msgspec
import typer

from lomara.cli.reporting import ReportOption, require_writable, save_report


def run_ingest_benchmark(
    update_mb: Annotated[float, typer.Option(min=0.001, max=2000, help="The update size.")] = 20.0,
    box_count: Annotated[int, typer.Option(min=1, help="Boxes, and updates per version.")] = 32,
    seconds: Annotated[float, typer.Option(min=0, help="The least time to measure.")] = 10.0,
    insecure: Annotated[bool, typer.Option("--insecure", help="No TLS on worker ports.")] = False,
    group_commit: Annotated[
        bool, typer.Option(help="Replicate sums of several updates instead of each update.")
    ] = True,
    link_mbps: Annotated[
        float | None, typer.Option(min=0.001, help="Throttle each box, both ways.")
    ] = None,
    coordinators: Annotated[int, typer.Option(min=1, help="Coordinator nodes.")] = 3,
    aggregators: Annotated[
        int | None, typer.Option(min=1, help="Aggregator nodes. Default: the coordinators.")
    ] = None,
    workers: Annotated[int, typer.Option(min=1, max=256, help="Workers per aggregator.")] = 2,
    shards: Annotated[int | None, typer.Option(min=1, help="Processes for the boxes.")] = None,
    memory_mb: Annotated[int, typer.Option(min=1, help="Each worker's memory budget.")] = 2000,
    kill: Annotated[
        Literal["leader", "aggregator"] | None,
        typer.Option(help="Kill the leader or the reducer's node during a round's aggregation."),
    ] = None,
    report: ReportOption = None,
) -> None:
    """Measure the update path: one task, no training, and every published model checked."""
    from lomara.simulation.ingest.run import IngestOptions, run_ingest

    require_writable(report)
    result = run_ingest(
        IngestOptions(
            update_mb=update_mb,
            box_count=box_count,
            seconds=seconds,
            insecure=insecure,
            group_commit=group_commit,
            link_mbps=link_mbps,
            coordinator_count=coordinators,
            aggregator_count=aggregators,
            worker_count=workers,
            shard_count=shards,
            memory_budget_mb=memory_mb,
            kill=kill,
        )
    )
    save_report(result, report)
    for key, value in msgspec.to_builtins(result).items():
        if key.endswith("_seconds") and isinstance(value, dict):
            print(f"{key:<26}" + ", ".join(f"{name} {item:.3f}" for name, item in value.items()))
        elif isinstance(value, float):
            print(f"{key:<26}{value:,.3f}")
        elif key.endswith("_count"):
            print(f"{key:<26}{value:,}")
        elif isinstance(value, str):
            print(f"{key:<26}{value}")
    for violation in result.violations:
        print(f"violation: {violation}")
    if result.is_broken:
        raise typer.Exit(1)

"""`lomara fleet`."""

import math
import os
import re
from pathlib import Path
from typing import Annotated

import typer

from lomara.cli.options import DEFAULT_CLUSTER_DIRECTORY
from lomara.cli.reporting import EncodingOption, FleetScaleOption, SizeScaleOption, WorkloadArgument
from lomara.protocol.errors import LomaraError

FleetOption = Annotated[
    bool,
    typer.Option(
        "--fleet",
        help="Also create fleet/, a profile for simulated boxes. It can act for any site.",
    ),
]
DrainOption = Annotated[
    float,
    typer.Option(min=0, help="Stop the leases that run this long after the workload's end."),
]


def run_fleet(
    workload: WorkloadArgument,
    shard: Annotated[str, typer.Option(help="I/N: run part I of N, counted from 0.")] = "0/1",
    site: Annotated[
        list[str] | None,
        typer.Option(help="Divide only this site's boxes among the shards. Can be repeated."),
    ] = None,
    profile: Annotated[
        Path, typer.Option(help="The cluster's fleet profile directory.")
    ] = DEFAULT_CLUSTER_DIRECTORY / "fleet",
    history: Annotated[
        Path | None, typer.Option(help="Write this shard's history to a file.")
    ] = None,
    start_time: Annotated[
        str,
        typer.Option(
            help="The Unix time of workload time 0, equal on all shards; `now` for when the boxes "
            "are connected; or `-` to read it from stdin after printing `ready`."
        ),
    ] = "now",
    source_address: Annotated[
        str | None, typer.Option(help="The local IP address of every connection.")
    ] = None,
    drain_seconds: DrainOption = math.inf,
    encoding: EncodingOption = None,
    fleet_scale: FleetScaleOption = 1.0,
    size_scale: SizeScaleOption = 1.0,
    time_scale: Annotated[float, typer.Option(help="The cluster's time scale.")] = 1.0,
) -> None:
    """Run simulated boxes against a running cluster, over real throttled connections."""

    from lomara.runtime.process import run_process
    from lomara.security.profile import load_profile
    from lomara.simulation.fleet.shard import ShardOptions, run_shard
    from lomara.simulation.workload import Scale, load_workload

    match = re.fullmatch(r"(\d{1,9})/(\d{1,9})", shard)
    if match is None or int(match[1]) >= int(match[2]):
        raise LomaraError("invalid", f"--shard is {shard!r}; expected I/N with 0 <= I < N")
    options = ShardOptions(
        index=int(match[1]),
        count=int(match[2]),
        time_scale=time_scale,
        history_path=history or Path(os.devnull),
        start_time=start_time,
        source_host=source_address,
        drain_seconds=drain_seconds,
        sites=tuple(site or ()),
    )
    scaled_workload = load_workload(workload, Scale(fleet_scale, size_scale, time_scale), encoding)
    if not profile.exists():
        raise LomaraError(
            "not_found",
            f"no fleet profile in {profile}: create one with `lomara up --fleet`, "
            "`lomara init --fleet` or `lomara user create NAME --role fleet`",
        )
    fleet_profile = load_profile(profile)
    run_process(
        f"fleet/{options.index}", lambda: run_shard(scaled_workload, fleet_profile, options)
    )

"""The servers at and past their peak: overload, its end, and the failure of one of three nodes.

    python benchmarks/peak.py --fleet-scale 1 --worker-cores 1 --fall-seconds 700
    python benchmarks/peak.py --fleet-scale 0.25 --fault partition

Runs the consortium's fleet and tasks on three nodes with one worker each, and prints one JSON line.
--worker-cores confines the three workers to the first cores of this process and everything else to
the others, so that the fleet can offer several times what the workers can take. Times are workload
seconds, except for the keys that say "real".
"""

import argparse
import asyncio
import contextlib
import json
import math
import os
import tempfile
from functools import partial
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from lomara.runtime.toml import save_toml
from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.workload import Scale, Workload, WorkloadEvent, load_workload
from lomara.verification.history import Event, Recorder, write_history
from lomara.verification.report import Report
from lomara.verification.run import index_history

WARM_UP_SECONDS = 300.0
FAULT_START_SECONDS = 330.0
FAULT_SECONDS = {"kill": 60.0, "pause": 60.0, "partition": 300.0}
SAMPLE_REAL_SECONDS = 2.0


def create_workload(arguments: argparse.Namespace) -> Workload:
    events = [
        WorkloadEvent(FAULT_START_SECONDS, action, arguments.target, FAULT_SECONDS[action])
        for action in filter(None, [arguments.fault])
    ]
    if arguments.fall_seconds:
        fraction = arguments.fall_fraction
        events.append(
            WorkloadEvent(arguments.fall_seconds, "disconnect", "boxes", fraction=fraction)
        )
    workload, factor = load_workload(arguments.workload), arguments.load_factor
    classes = [
        replace(
            item,
            uplink_mbps=tuple(factor * mbps for mbps in item.uplink_mbps),
            downlink_mbps=tuple(factor * mbps for mbps in item.downlink_mbps),
        )
        for item in workload.fleet.classes
    ]
    tasks = [
        replace(
            task,
            train_seconds=task.train_seconds / factor,
            round_seconds=task.round_seconds / factor,
        )
        for task in workload.tasks
    ]
    return replace(
        workload,
        duration_seconds=arguments.seconds,
        fleet=replace(workload.fleet, classes=tuple(classes)),
        tasks=tuple(tasks),
        events=tuple(events),
    )


def confine_workers(worker_cores: list[int], other_cores: list[int]) -> None:
    for process in [psutil.Process(), *psutil.Process().children(recursive=True)]:
        with contextlib.suppress(psutil.Error, OSError):
            is_worker = "lomara.aggregator.worker" in process.cmdline()
            for thread in process.threads():
                os.sched_setaffinity(thread.id, worker_cores if is_worker else other_cores)


async def drive_cluster(
    arguments: argparse.Namespace,
    workload: Workload,
    limits: list[tuple[float, str | None]],
    injector: FaultInjector,
    clock: WorkloadClock,
    record: Recorder,
) -> None:
    """Apply the faults, keep restarted workers on their cores, and sample the status."""
    cores, count = sorted(os.sched_getaffinity(0)), arguments.worker_cores
    async with asyncio.TaskGroup() as group:
        group.create_task(injector.run_events(workload.events, clock, record))
        while True:
            if count:
                await asyncio.to_thread(confine_workers, cores[:count], cores[count:])
            status = await injector.wait_for_leader()
            limits.append((clock.get_time(), getattr(status, "server_limit", None)))
            if arguments.trace:
                workers = [
                    f"{item.box_count} boxes, load {item.load:.2f} of "
                    f"{item.leases_per_second or 0:.0f}/s, queue {item.queue_seconds:.1f} s"
                    for item in status.workers
                ]
                print(f"{limits[-1][0]:.0f}", limits[-1][1], status.lease_count, workers)
            await asyncio.sleep(SAMPLE_REAL_SECONDS)


def summarize_run(
    arguments: argparse.Namespace,
    report: Report,
    events: list[Event],
    limits: list[tuple[float, str | None]],
) -> dict[str, object]:
    run, time_scale = index_history(events), arguments.time_scale
    end_time = arguments.fall_seconds or arguments.seconds
    leases = list(run.leases.values())
    receipt_sizes = [
        run.tasks[item.start.tasks[0]].update_mb
        for item in leases
        if WARM_UP_SECONDS <= (item.ack_time or 0) < end_time
    ]
    real_seconds = (end_time - WARM_UP_SECONDS) / time_scale
    # Leases whose boxes stayed online for a minute past their end, before the drain.
    online = [
        item.ack_time is not None
        for item in leases
        if item.session and item.end_time < min(item.session.end_time - 60, arguments.seconds)
    ]
    shares = [task.worst_share or 0.0 for task in report.tasks.values()]
    lags = [item.time - item.due_time for item in run.versions if item.due_time < arguments.seconds]
    limited_times = [time for time, resource in limits if resource]
    summary: dict[str, object] = {
        "receipts_per_real_second": len(receipt_sizes) / real_seconds,
        "mb_per_real_second": sum(receipt_sizes) / real_seconds,
        "acknowledged_fraction": np.mean(online),
        "max_publish_lag": max(lags, default=None),
        "max_real_publish_lag": max(lags, default=0.0) / time_scale,
        "worst_useful_share": report.worst_useful_share,
        "min_median_max_shares": np.percentile(shares, [0, 50, 100]).round(3).tolist(),
        "limited_fraction": len(limited_times) / len(limits),
        "broken": [name for name, item in report.promises.items() if item.verdict == "broken"],
    }
    if arguments.fall_seconds:
        last_time = max(limited_times, default=end_time)
        summary["recovery_real_seconds"] = max(0.0, last_time - end_time) / time_scale
    return {key: round(x, 3) if isinstance(x, float) else x for key, x in summary.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", default="consortium")
    parser.add_argument("--seconds", type=float, default=800.0)
    parser.add_argument("--fleet-scale", type=float, default=0.25)
    parser.add_argument(
        "--load-factor", type=float, default=1.0, help="divides every duration of the tasks"
    )
    parser.add_argument("--size-scale", type=float, default=0.002)
    parser.add_argument("--time-scale", type=float, default=4.0)
    parser.add_argument("--worker-cores", type=int, default=0)
    parser.add_argument("--drain-seconds", type=float, default=math.inf)
    parser.add_argument("--shards", type=int)
    parser.add_argument("--fault", choices=sorted(FAULT_SECONDS))
    parser.add_argument("--target", default="aggregator", help="as in a workload's events")
    parser.add_argument("--fall-seconds", type=float, help="when most boxes leave")
    parser.add_argument("--fall-fraction", type=float, default=0.9)
    parser.add_argument("--directory", type=Path, help="keeps the logs and the history")
    parser.add_argument("--trace", action="store_true", help="print the workers' credits")
    arguments = parser.parse_args()

    workload = create_workload(arguments)
    limits: list[tuple[float, str | None]] = []
    options = BenchOptions(
        worker_count=1,
        shard_count=arguments.shards,
        drain_seconds=arguments.drain_seconds,
        directory=arguments.directory,
        drive_faults=partial(drive_cluster, arguments, workload, limits),
    )
    scale = Scale(arguments.fleet_scale, arguments.size_scale, arguments.time_scale)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "peak.toml"
        save_toml(path, workload)
        report, events = run_workload(path, scale, options)
    if arguments.directory:
        write_history(arguments.directory / "history.jsonl", events)
    print(json.dumps(summarize_run(arguments, report, events, limits)))


if __name__ == "__main__":
    main()

"""A whole workload on this machine: cluster, fleet, faults and history."""

import asyncio
import contextlib
import math
import os
import tempfile
import time
from collections.abc import Callable, Coroutine, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Encoding
from lomara.runtime.concurrency import run_with_background
from lomara.runtime.process import count_usable_cores
from lomara.simulation.bench.driver import WorkloadDriver
from lomara.simulation.bench.shards import LocalFleet, choose_shard_count
from lomara.simulation.bench.usage import UsageMonitor
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.gateways import GatewayPlan
from lomara.simulation.faults.injector import FaultInjector, has_partitions, run_cluster
from lomara.simulation.population import Population
from lomara.simulation.site_cells import divide_sites
from lomara.simulation.workload import Scale, Workload, find_workload, load_workload
from lomara.verification.history import (
    Event,
    Recorder,
    combine_histories,
    read_history,
    write_history,
)
from lomara.verification.report import Report, create_report

BOXES_PER_WORKER = 2000  # At a time scale of 1. A box has up to 3 connections.
_START_DELAY_SECONDS = 0.2

FaultSchedule = Callable[[FaultInjector, WorkloadClock, Recorder], Coroutine[Any, Any, None]]
ProgressDisplay = Callable[[WorkloadDriver, WorkloadClock, list[Event]], Coroutine[Any, Any, None]]


@dataclass(frozen=True)
class BenchOptions:
    coordinator_count: int = 3
    aggregator_count: int | None = None  # None: one per coordinator.
    cell_count: int = 1
    zones: tuple[str, ...] = ()  # Of each node.
    worker_count: int | None = (
        None  # Per aggregator and cell, and per gateway. None: by their boxes.
    )
    shard_count: int | None = None  # None: by the size of the fleet.
    # Cores that aggregators and boxes leave to the coordinators, which are then separate nodes.
    reserved_core_count: int = 0
    drain_seconds: float = math.inf
    directory: Path | None = None  # Keeps disks and logs. None: a temporary directory.
    group_commit: bool = True
    encoding: Encoding | None = None  # None: each task's own.
    drive_faults: FaultSchedule | None = None  # None: the workload's node faults.
    partitionable: bool = False  # Whether drive_faults needs the partition proxy.
    gateway_hold_seconds: float | None = None  # None: no site has a gateway.
    max_gateway_count: int | None = None  # The largest sites have them. None: every site.
    show_progress: ProgressDisplay | None = None


def run_workload(
    path_or_name: str | Path, scale: Scale, options: BenchOptions
) -> tuple[Report, list[Event]]:
    """Return the report and the history. No process outlives the call."""
    workload = load_workload(path_or_name, scale, options.encoding)
    box_count = workload.fleet.box_count
    aggregator_count = options.aggregator_count or options.coordinator_count
    shard_count = options.shard_count or choose_shard_count(box_count, scale.time_scale)
    cores = _list_unreserved_cores(options.reserved_core_count)
    if cores and has_partitions(e for e in workload.events if e.target == "aggregator"):
        raise LomaraError("invalid", "with --reserved-cores, only a coordinator can be partitioned")
    events: list[Event] = []
    with _open_directory(options.directory) as directory:
        with (
            run_cluster(
                directory / "cluster",
                partitionable=options.partitionable
                or has_partitions(e for e in workload.events if e.is_node_fault),
                gateway_plan=_plan_gateways(workload, scale, options),
                coordinator_count=options.coordinator_count,
                aggregator_count=aggregator_count,
                cell_count=options.cell_count,
                site_cells=_assign_sites(workload, options.cell_count),
                zones=options.zones,
                worker_count=options.worker_count
                or _choose_worker_count(
                    box_count, aggregator_count * options.cell_count, scale.time_scale
                ),
                separate_aggregators=options.reserved_core_count > 0,
                aggregator_cores=cores,
                time_scale=scale.time_scale,
                group_commit=options.group_commit,
            ) as injector,
            LocalFleet(
                directory, shard_count, cores, options.drain_seconds, options.encoding
            ) as fleet,
        ):
            profiles = injector.cluster.directory
            fleet.launch(find_workload(path_or_name), box_count, scale, profiles.fleet_directory)
            driver = WorkloadDriver(
                workload,
                scale,
                profiles.operator_directory,
                events.append,
            )
            fleet.wait_until_connected()
            gateways = injector.gateways
            with (
                UsageMonitor(injector.cluster.list_processes) as monitor,
                UsageMonitor(gateways.list_processes if gateways else list) as gateway_monitor,
            ):
                clock = WorkloadClock(time.time() + _START_DELAY_SECONDS, scale.time_scale)
                fleet.send_start_time(clock.start_time)
                try:
                    asyncio.run(_drive_run(driver, fleet, injector, clock, events, options))
                finally:  # The history of a failed or interrupted run is kept too.
                    if options.directory is not None:
                        write_history(directory / "driver.jsonl", combine_histories([events]))
        events = combine_histories([events, *map(read_history, fleet.history_paths)])
    gateway_usage = gateway_monitor.get_usage() if gateways else None
    return create_report(events, usage=monitor.get_usage(), gateway_usage=gateway_usage), events


def _assign_sites(workload: Workload, cell_count: int) -> dict[str, int]:
    return divide_sites(Population(workload).sites, cell_count) if cell_count > 1 else {}


def _plan_gateways(workload: Workload, scale: Scale, options: BenchOptions) -> GatewayPlan | None:
    if options.gateway_hold_seconds is None:
        return None
    sites = list(Population(workload).sites.items())[: options.max_gateway_count]
    return GatewayPlan(
        {
            site: options.worker_count or _choose_worker_count(box_count, 1, scale.time_scale)
            for site, box_count in sites
        },
        options.gateway_hold_seconds,
        options.partitionable or has_partitions(e for e in workload.events if e.is_gateway_fault),
    )


async def _drive_run(
    driver: WorkloadDriver,
    fleet: LocalFleet,
    injector: FaultInjector,
    clock: WorkloadClock,
    events: list[Event],
    options: BenchOptions,
) -> None:
    duration_seconds = driver.workload.duration_seconds
    if options.drive_faults is None:
        due_events = [e for e in driver.workload.events if e.at_seconds < duration_seconds]
        gateway_faults = Population(driver.workload).list_gateway_faults()
        faults = injector.run_events(due_events, clock, events.append, gateway_faults)
    else:
        faults = options.drive_faults(injector, clock, events.append)
    # Faults keep being undone during the drain, which may need their nodes.
    background = [faults, fleet.wait_for_exit()]
    if options.show_progress is not None:
        background.append(options.show_progress(driver, clock, events))
    await run_with_background(driver.run(clock, fleet.wait_for_exit), *background)


def _list_unreserved_cores(reserved_count: int) -> list[int]:
    """Return an empty list, which restricts nothing, if no core is reserved."""
    cores = sorted(os.sched_getaffinity(0))
    if reserved_count >= len(cores):
        raise LomaraError(
            "invalid", f"--reserved-cores is {reserved_count}; expected fewer than {len(cores)}"
        )
    return cores[reserved_count:] if reserved_count else []


def _choose_worker_count(box_count: int, aggregator_count: int, time_scale: float) -> int:
    by_connections = math.ceil(box_count / aggregator_count / BOXES_PER_WORKER)
    by_load = math.ceil(box_count * time_scale / aggregator_count / BOXES_PER_WORKER)
    return max(by_connections, min(by_load, count_usable_cores() // 2 // aggregator_count))


@contextlib.contextmanager
def _open_directory(directory: Path | None) -> Iterator[Path]:
    if directory is not None:
        directory.mkdir(parents=True, exist_ok=True)
        yield directory
    else:
        with tempfile.TemporaryDirectory(prefix="lomara-bench-") as name:
            yield Path(name)

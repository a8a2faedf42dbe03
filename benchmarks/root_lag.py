"""Measure the publish lag of a cluster of cells while all its tasks are paused and resumed.

    taskset -c 0-7 python benchmarks/root_lag.py

Real coordinators with etcd serve `national` on mock workers and boxes, as in leader_cost.py. The
root's leader has a core of its own. Every round lasts --round-seconds, so all are due together,
and the pauses start just before they are. Times are real.
"""

import argparse
import asyncio
import contextlib
import math
import os
import statistics
import tempfile
import time
from multiprocessing import RawValue, get_context
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import psutil
import uvloop
from mock_cell import CellCounters, run_mock_cell
from msgspec.structs import replace

from lomara.config import NodeSpec
from lomara.deployment.initialize import create_cluster
from lomara.deployment.local import LocalCluster
from lomara.deployment.ports import PortAllocator
from lomara.protocol.errors import LomaraError
from lomara.runtime.concurrency import call_in_thread
from lomara.runtime.process import tune_process
from lomara.simulation.faults.injector import FaultInjector, assign_sites
from lomara.simulation.models import ModelCatalog
from lomara.simulation.population import Population
from lomara.simulation.site_cells import divide_sites
from lomara.simulation.workload import Scale, create_task_spec, load_workload
from lomara.testing.waiting import wait_until_async as wait_until

SIZE_SCALE = 0.002
AGGREGATOR_COUNT = 3
REQUEST_COUNT = 16  # At once, as in `lomara bench workload`.


class Benchmark:
    def __init__(self, cluster, workload, options):
        self._cluster, self._workload, self._options = cluster, workload, options
        self._injector = FaultInjector(cluster)
        self._counters = [RawValue(CellCounters) for _ in range(options.cells)]
        self._leaders = []  # The process of each cell's first leader.
        self._version_time = 0.0  # The cluster time up to which the versions are reported.

    async def run(self, stack):
        self._start_mocks(stack)
        first_cells = (await self._injector.wait_for_leader()).cells
        self._pin_root(first_cells)
        await wait_until(lambda: all(cell.is_connected for cell in self._counters), 600, 0.1)
        start_time = time.monotonic()
        for cell in self._counters:
            cell.start_time = start_time
        catalog, seconds = ModelCatalog(self._workload), self._options.round_seconds

        def submit_task(client, task):
            spec = create_task_spec(self._workload, task)
            client.submit_task(spec, catalog.create_initial_model(task.name))

        def read_task(client, task):
            client.get_task(task.name)

        phases = [
            ("submit", submit_task, 0.9),
            ("read", read_task, 1.95),
            ("pause", lambda client, task: client.pause_task(task.name), 2.6),
            ("resume", lambda client, task: client.resume_task(task.name), 2.95),
        ]
        for label, send_request, round_count in phases:
            await self._run_phase(label, send_request, start_time + round_count * seconds)
        cells = (await self._injector.wait_for_leader()).cells
        changes = [last.epoch - first.epoch for first, last in zip(first_cells, cells, strict=True)]
        print(f"leader changes by cell: {changes}")

    def _start_mocks(self, stack):
        site_cells = divide_sites(Population(self._workload).sites, self._options.cells)
        assign_sites(self._cluster, site_cells)
        for cell, counters in enumerate(self._counters):
            sites = [site for site in site_cells if site_cells[site] == cell]
            directory = self._cluster.directory
            arguments = (directory, self._workload, self._options, cell, sites, counters)
            process = get_context("spawn").Process(target=run_mock_cell, args=arguments)
            process.start()
            stack.callback(process.kill)

    def _pin_root(self, cells):
        coordinators = {
            (node.name, int(command[-1]) if "--cell" in command else 0): process
            for node in self._cluster.config.coordinators
            for process in self._cluster.list_processes(node.name)
            if "lomara.coordinator.server" in (command := process.cmdline())
        }
        self._leaders = [coordinators[item.leader, cell] for cell, item in enumerate(cells)]
        print(f"leaders' PIDs: {[process.pid for process in self._leaders]}", flush=True)
        root_core, *other_cores = sorted(os.sched_getaffinity(0))
        for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
            cores = [root_core] if process == self._leaders[0] else other_cores
            for thread in process.threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)

    def _send_requests(self, send_request, tasks):
        """Return the number of requests that failed."""
        failure_count = 0
        with self._cluster.create_client(30) as client:
            for task in tasks:
                try:
                    send_request(client, task)
                except LomaraError:
                    failure_count += 1
        return failure_count

    def _read_cpu_seconds(self):
        return [sum(process.cpu_times()[:2]) for process in self._leaders]

    async def _run_phase(self, label, send_request, end_time):
        """Send a request for each task, and report on the time until end_time."""
        start_time, start_seconds = time.monotonic(), self._read_cpu_seconds()
        start_count = sum(cell.lease_count for cell in self._counters)
        groups = [self._workload.tasks[index::REQUEST_COUNT] for index in range(REQUEST_COUNT)]
        failure_counts = await asyncio.gather(
            *(call_in_thread(self._send_requests, send_request, x) for x in groups)
        )
        request_seconds = time.monotonic() - start_time
        await asyncio.sleep(end_time - time.monotonic())
        seconds = time.monotonic() - start_time
        root_seconds, *cell_seconds = (
            end - start for start, end in zip(start_seconds, self._read_cpu_seconds(), strict=True)
        )
        lease_count = sum(cell.lease_count for cell in self._counters) - start_count
        with self._cluster.create_client(120) as client:
            answer = await call_in_thread(client.list_recent_versions, self._version_time)
        versions = [x for x in answer.versions if x.number and x.publish_time > self._version_time]
        self._version_time = answer.cluster_time
        lags = [x.publish_time - x.due_time for x in versions]
        print(
            f"{label}: requests {request_seconds:.1f} s, {sum(failure_counts)} failed; "
            f"in {seconds:.0f} s, "
            f"CPU of the root's leader {root_seconds:.1f} s, "
            f"of a cell's {statistics.fmean(cell_seconds):.1f} s, {lease_count:.0f} leases, "
            f"{len(lags)} versions, lag median {statistics.median(lags or [math.nan]):.1f} s, "
            f"longest {max(lags, default=math.nan):.1f} s",
            flush=True,
        )


def create_local_cluster(path, options):
    ports = PortAllocator()
    nodes = [
        NodeSpec(name=f"node{index}", roles=("coordinator",))
        for index in range(options.coordinators)
    ]
    nodes += [
        NodeSpec(name=f"store{index}", roles=("aggregator",), worker_count=1)
        for index in range(AGGREGATOR_COUNT)
    ]
    port_count = max(node.port_count for node in nodes) * options.cells
    first_port = ports.allocate_range(port_count * len(nodes))
    nodes = [replace(x, base_port=first_port + i * port_count) for i, x in enumerate(nodes)]
    return LocalCluster(create_cluster(path, nodes, cell_count=options.cells), ports)


def create_workload(options):
    """Each task's training time keeps its proportion to the round."""
    workload = load_workload("national", Scale(options.fleet_scale, SIZE_SCALE, 1.0))
    seconds = options.round_seconds
    tasks = tuple(
        replace(x, round_seconds=seconds, train_seconds=x.train_seconds * seconds / x.round_seconds)
        for x in workload.tasks
    )
    return replace(workload, tasks=tasks, events=())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fleet-scale", type=float, default=0.1)
    parser.add_argument("--cells", type=int, default=12)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--round-seconds", type=float, default=60.0)
    parser.add_argument("--directory", type=Path, help="Keep the nodes' logs here.")
    parser.set_defaults(gateways=False, time_scale=1.0)
    parser.set_defaults(sum_seconds=0.5, join_flood=0.0, phase_times=[0.0], failed_cell=0)
    options = parser.parse_args()
    tune_process()
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="lomara-root-"))
        cluster = create_local_cluster(options.directory or Path(directory), options)
        stack.enter_context(contextlib.closing(cluster))
        for node in cluster.config.coordinators:
            cluster.start_node(node.name)
        cluster.wait_until_ready()
        uvloop.run(Benchmark(cluster, create_workload(options), options).run(stack))


if __name__ == "__main__":
    main()

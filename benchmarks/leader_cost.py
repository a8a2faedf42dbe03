"""Measure the leader's CPU time per lease, and how fast it fills the slots of a large fleet.

    taskset -c 0-3 python benchmarks/leader_cost.py

Three real coordinators with etcd serve the `headroom` workload: 120,000 boxes on 84 mock workers,
and 140 tasks that are submitted through the API. Then 40% of the boxes reconnect, and then the
leader's node fails. Each cell has one process of mocks. With over twice as many usable cores as
cells, each leader and each mock process gets one. Times are real.

One cell of `national`, as at full size:

    --workload national --fleet-scale 0.085 --time-scale 1 --cells 2 --small-root --failed-cell 1 \\
    --centre 12 1 --sum-seconds 12 --unpinned

At the default time scale, the fleet's demand limits 8 cells. `--time-scale 8` saturates them.
"""

import argparse
import asyncio
import contextlib
import itertools
import math
import os
import tempfile
import time
from multiprocessing import RawValue, get_context
from pathlib import Path
from typing import NamedTuple

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import psutil
import uvloop
from headroom_variants import create_headroom_workload
from mock_cell import CellCounters, run_mock_cell
from msgspec.structs import replace

from lomara.config import NodeSpec
from lomara.coordinator.replication.takeover import list_preferred_leaders
from lomara.deployment.initialize import create_cluster
from lomara.deployment.local import LocalCluster
from lomara.deployment.ports import PortAllocator
from lomara.protocol.errors import LomaraError
from lomara.runtime.concurrency import call_in_thread, run_with_background
from lomara.runtime.process import tune_process
from lomara.simulation.faults.injector import FaultInjector, assign_sites
from lomara.simulation.models import ModelCatalog
from lomara.simulation.population import Population
from lomara.simulation.site_cells import divide_sites
from lomara.simulation.workload import Scale, create_task_spec, load_workload
from lomara.testing.waiting import wait_until_async as wait_until

# (aggregators, workers on each), without and with gateways.
DIRECT_CENTRE = (14, 6)
GATEWAY_CENTRE = (5, 3)
SIZE_SCALE = 0.002
# Of the reconnection, the failover and the end, in real seconds after the first submission.
PHASE_TIMES = (60.0, 110.0, 145.0)
# The slots count as full from this fraction. After a failover, the reference is the fraction just
# before it less RECOVERY_MARGIN, because a short outage frees only a few percent.
FULL_FRACTION = 0.95
RECOVERY_MARGIN = 0.01
SAMPLE_SECONDS = 0.1
READ_INTERVAL_SECONDS = 0.05  # As the readers of `lomara bench workload` do.
SUBMITTER_COUNT = 14


class Sample(NamedTuple):
    time: float
    used_fraction: float  # Of the online slots.
    lease_count: int
    acknowledged_count: int
    leader_cpu_seconds: float
    follower_cpu_seconds: float
    mock_cpu_seconds: float
    seconds_since_grant: float
    welcome_count: int
    receipt_seconds: float


class Benchmark:
    def __init__(self, cluster, workload, options):
        self._cluster = cluster
        self._injector = FaultInjector(cluster)
        self._workload = workload
        self._options = options
        _, self._failover_time, self._end_time = options.phase_times
        self._cores = sorted(os.sched_getaffinity(0))
        catalog = ModelCatalog(workload)
        self._submissions = [
            (create_task_spec(workload, task), catalog.create_initial_model(task.name))
            for task in workload.tasks
        ]
        self._mocks = []  # The process of each cell's mocks.
        self._counters = [RawValue(CellCounters) for _ in range(options.cells)]
        self._leaders = []  # The process of each cell's leader.
        self._followers = []
        self._start_time = self._submission_seconds = 0.0
        self.samples = []

    async def run(self):
        try:
            self._start_mocks()
            await run_with_background(self._run_phases(), self._watch_mocks())
        finally:
            for process in self._mocks:
                process.kill()

    def _start_mocks(self):
        box_counts, first_cell = Population(self._workload).sites, int(self._options.small_root)
        site_cells = divide_sites(box_counts, self._options.cells - first_cell)
        site_cells = {site: first_cell + cell for site, cell in site_cells.items()}
        if first_cell:
            site_cells[min(box_counts, key=box_counts.get)] = 0
        if self._options.cells > 1:
            assign_sites(self._cluster, site_cells)
        for cell, counters in enumerate(self._counters):
            sites = [site for site in site_cells if site_cells[site] == cell]
            directory = self._cluster.directory
            arguments = (directory, self._workload, self._options, cell, sites, counters)
            self._mocks.append(get_context("spawn").Process(target=run_mock_cell, args=arguments))
            self._mocks[-1].start()

    async def _watch_mocks(self):
        await wait_until(lambda: not all(x.is_alive() for x in self._mocks), math.inf, 1.0)
        raise RuntimeError("a mock process has exited")

    async def _run_phases(self):
        workload, submissions, cells = self._workload, self._submissions, self._counters
        first_leaders = await self._find_leaders()
        self._pin_processes(first_leaders)
        await wait_until(lambda: all(cell.is_connected for cell in cells), math.inf, 0.1)
        self._start_time = time.monotonic()
        for cell in cells:
            cell.start_time = self._start_time
        await run_with_background(
            self._sleep_until(self._end_time),
            self._record_samples(),
            self._fail_leader(),
            self._read_versions(),
            self._list_tasks(),
            *(self._submit_tasks(submissions[i::SUBMITTER_COUNT]) for i in range(SUBMITTER_COUNT)),
        )
        assert (await self._injector.wait_for_leader()).task_count == len(workload.tasks)
        leaders = zip(first_leaders, await self._find_leaders(), strict=True)
        changes = [last.epoch - first.epoch for first, last in leaders]
        print(f"the submissions took {self._submission_seconds:.1f} s")
        print(f"leader changes by cell (1 is planned for those on the failed node): {changes}")
        print(f"sessions lost: {sum(cell.lost_session_count for cell in cells):.0f}")
        print(
            f"workers that would have shed their boxes: {sum(x.cut_off_count for x in cells):.0f}"
        )

    async def _sleep_until(self, seconds):
        await asyncio.sleep(self._start_time + seconds - time.monotonic())

    async def _find_leaders(self, failed_nodes=()):
        """Return the status of each cell, or of the cluster if it has only one."""
        while True:
            status = await self._injector.wait_for_leader()
            cells = status.cells or [status]
            if all(cell.leader not in (None, *failed_nodes) for cell in cells):
                return cells

    def _pin_processes(self, leaders):
        """Give each leader and each mock process a core, if that leaves one for the rest."""
        coordinators = {
            (name, int(command[-1]) if "--cell" in command else 0): process
            for name in list_coordinators(self._options)
            for process in self._cluster.list_processes(name)
            if "lomara.coordinator.server" in (command := process.cmdline())
        }
        self._leaders = [coordinators[item.leader, cell] for cell, item in enumerate(leaders)]
        self._followers = [item for item in coordinators.values() if item not in self._leaders]
        print(
            f"leaders: {[(x.leader, y.pid) for x, y in zip(leaders, self._leaders, strict=True)]}",
            flush=True,
        )
        mocks = [psutil.Process(process.pid) for process in self._mocks]
        pinned = dict(zip([*self._leaders, *mocks], reversed(self._cores), strict=False))
        if self._options.unpinned or not (other_cores := self._cores[: -2 * len(leaders)]):
            return
        for process in (psutil.Process(), *mocks, *self._cluster.list_processes()):
            cores = [pinned[process]] if process in pinned else other_cores
            for thread in process.threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)

    async def _submit_tasks(self, submissions):
        with self._cluster.create_client(120) as client:
            for spec, model in submissions:
                await call_in_thread(client.submit_task, spec, model)
        self._submission_seconds = time.monotonic() - self._start_time

    async def _read_versions(self):
        with self._cluster.create_client(0) as client:
            for task in itertools.cycle(self._workload.tasks):
                await asyncio.sleep(READ_INTERVAL_SECONDS)
                with contextlib.suppress(LomaraError):
                    await call_in_thread(client.get_version, task.name)

    async def _list_tasks(self):
        """With --workload, poll as the progress display of `lomara bench workload` does."""
        with self._cluster.create_client(0) as client:
            while self._options.workload:
                await asyncio.sleep(1)
                with contextlib.suppress(LomaraError):
                    await call_in_thread(client.list_tasks)
        await asyncio.Event().wait()

    async def _fail_leader(self):
        await self._sleep_until(self._failover_time - 1)
        leader = (await self._find_leaders())[self._options.failed_cell].leader
        names = list_preferred_leaders(list_coordinators(self._options), self._options.failed_cell)
        names = sorted(names, key=lambda name: name != leader)[: self._options.failed_count]
        await self._sleep_until(self._failover_time)
        await self._injector.start_fault(self._options.fault, names)
        self._pin_processes(await self._find_leaders(names))

    async def _record_samples(self):
        cells, previous_seconds = self._counters, {}
        leader_cpu_seconds = follower_cpu_seconds = 0.0
        while True:
            cpu_seconds = {}
            for process in (*self._leaders, *self._followers):
                with contextlib.suppress(psutil.NoSuchProcess):
                    cpu_seconds[process] = sum(process.cpu_times()[:2])
            for process in cpu_seconds.keys() & previous_seconds.keys():
                seconds = cpu_seconds[process] - previous_seconds[process]
                if process in self._leaders:
                    leader_cpu_seconds += seconds
                else:
                    follower_cpu_seconds += seconds
            previous_seconds, now = cpu_seconds, time.monotonic()
            self.samples.append(
                Sample(
                    now - self._start_time,
                    sum(x.used_slot_count for x in cells) / sum(x.online_slot_count for x in cells),
                    sum(cell.lease_count for cell in cells),
                    sum(cell.acknowledged_count for cell in cells),
                    leader_cpu_seconds,
                    follower_cpu_seconds,
                    sum(cell.cpu_seconds for cell in cells),
                    now - min(x.last_grant_time for x in cells[self._options.small_root :]),
                    sum(cell.welcome_count for cell in cells),
                    max(cell.receipt_seconds for cell in cells),
                )
            )
            await asyncio.sleep(SAMPLE_SECONDS)


def list_coordinators(options):
    return [f"node{index}" for index in range(options.coordinators)]


def select_samples(samples, start_time, end_time):
    return [sample for sample in samples if start_time <= sample.time < end_time]


def describe_load(samples):
    first, last = samples[0], samples[-1]
    seconds, lease_count = last.time - first.time, last.lease_count - first.lease_count
    cpu_seconds = last.leader_cpu_seconds - first.leader_cpu_seconds
    return (
        f"{lease_count / seconds:,.0f} leases/s, "
        f"{(last.acknowledged_count - first.acknowledged_count) / seconds:,.0f} updates/s, "
        f"{(last.welcome_count - first.welcome_count) / seconds:,.0f} joins/s, "
        f"receipts within {max(x.receipt_seconds for x in samples):.1f} s, "
        f"leaders {cpu_seconds / seconds:.0%} of a core, "
        f"{cpu_seconds / max(lease_count, 1) * 1e6:.0f} us per lease, "
        f"followers {(last.follower_cpu_seconds - first.follower_cpu_seconds) / seconds:.0%}, "
        f"mocks {(last.mock_cpu_seconds - first.mock_cpu_seconds) / seconds:.0%}"
    )


def describe_fill(samples, full_fraction):
    """The idle time is what the phase takes from every task's share window."""
    lowest = min(samples, key=lambda sample: sample.used_fraction)
    start_time = samples[0].time
    full_times = (
        sample.time
        for sample in samples
        if sample.time >= lowest.time and sample.used_fraction >= full_fraction
    )
    full_time = next(full_times, None)
    idle_seconds = sum(
        (later.time - sample.time) * (1 - sample.used_fraction)
        for sample, later in itertools.pairwise(samples)
    )
    duration = f"over {samples[-1].time - start_time:.0f}"
    if full_time is not None:
        duration = f"{full_time - start_time:.1f}"
    return (
        f"{duration} s to {full_fraction:.1%} of the slots, from {lowest.used_fraction:.1%}; "
        f"the mean slot was idle for {idle_seconds:.1f} s"
    )


def print_report(samples, phase_times, is_verbose):
    reconnection_time, failover_time, end_time = phase_times
    if is_verbose:
        for start_time in range(0, int(end_time), 2):
            if interval := select_samples(samples, start_time, start_time + 2 + SAMPLE_SECONDS)[1:]:
                load = describe_load(interval) if len(interval) > 1 else ""
                print(f"{interval[-1].time:5.0f} s: {interval[-1].used_fraction:.1%}, {load}")
    reconnection = select_samples(samples, reconnection_time, failover_time)
    failover = select_samples(samples, failover_time, end_time)
    for label, phase, full_fraction in (
        ("fill", select_samples(samples, 0, reconnection_time - 1), FULL_FRACTION),
        ("reconnection", reconnection, FULL_FRACTION),
        ("failover", failover, reconnection[-1].used_fraction - RECOVERY_MARGIN),
    ):
        print(f"{label}: {describe_fill(phase, full_fraction)}\n    {describe_load(phase)}")
    print(f"grants stopped for {max(item.seconds_since_grant for item in failover):.1f} s")
    pause_seconds = max(x.seconds_since_grant for x in reconnection)
    print(f"before that, a cell granted nothing for {pause_seconds:.1f} s at most")
    print(f"whole run: {describe_load(samples)}")


def create_local_cluster(path, options):
    ports = PortAllocator()
    default_centre = GATEWAY_CENTRE if options.gateways else DIRECT_CENTRE
    aggregator_count, worker_count = options.centre or default_centre
    nodes = [NodeSpec(name=name, roles=("coordinator",)) for name in list_coordinators(options)]
    nodes += [
        NodeSpec(name=f"store{index}", roles=("aggregator",), worker_count=worker_count)
        for index in range(aggregator_count)
    ]
    nodes = [
        replace(x, base_port=ports.allocate_range(x.port_count * options.cells)) for x in nodes
    ]
    directory = create_cluster(path, nodes, cell_count=options.cells, time_scale=options.time_scale)
    return LocalCluster(directory, ports)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--workload", help="Its fleet and tasks replace those of --tasks and --sites."
    )
    parser.add_argument("--fleet-scale", type=float, default=1.0)
    parser.add_argument("--tasks", type=int, default=140, help="They repeat the consortium's 14.")
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--cells", type=int, default=1)
    parser.add_argument("--failed-cell", type=int, default=0, help="Its leader's node fails.")
    parser.add_argument("--small-root", action="store_true", help="The root gets one site.")
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--failed-count", type=int, default=1, help="The leader's successors too.")
    parser.add_argument(
        "--join-flood",
        type=float,
        default=0.0,
        metavar="SECONDS",
        help="In place of the reconnection, further boxes join and leave as fast as they can.",
    )
    parser.add_argument("--sum-seconds", type=float, default=0.5, help="A worker's hold of a sum.")
    parser.add_argument("--unpinned", action="store_true", help="No process gets its own core.")
    parser.add_argument("--time-scale", type=float, default=1.25)
    parser.add_argument("--gateways", action="store_true", help="Two gateways serve each site.")
    parser.add_argument("--centre", type=int, nargs=2, metavar=("AGGREGATORS", "WORKERS"))
    parser.add_argument(
        "--fault",
        choices=("kill", "pause"),
        default="kill",
        help="A pause is as silent as a partition.",
    )
    parser.add_argument(
        "--phase-times",
        type=float,
        nargs=3,
        default=PHASE_TIMES,
        metavar=("RECONNECTION", "FAILOVER", "END"),
    )
    parser.add_argument("--directory", type=Path, help="Keep the nodes' logs here.")
    parser.add_argument("--verbose", action="store_true", help="Print the load every 2 s.")
    arguments = parser.parse_args()
    if len(os.sched_getaffinity(0)) < 3:
        parser.error("expected at least 3 usable cores")
    tune_process()
    scale = Scale(arguments.fleet_scale, SIZE_SCALE, arguments.time_scale)
    if arguments.workload:
        workload = load_workload(arguments.workload, scale)
    else:
        workload = create_headroom_workload(scale, arguments.tasks, arguments.sites)
    reconnection_time = arguments.phase_times[0] * scale.time_scale
    events = [
        replace(x, at_seconds=reconnection_time)
        for x in workload.events
        if not (x.is_node_fault or arguments.join_flood)
    ]
    workload = replace(workload, events=tuple(events))
    with tempfile.TemporaryDirectory(prefix="lomara-leader-") as directory:
        cluster = create_local_cluster(arguments.directory or Path(directory), arguments)
        with contextlib.closing(cluster):
            for name in list_coordinators(arguments):
                cluster.start_node(name)
            benchmark = Benchmark(cluster, workload, arguments)
            cluster.wait_until_ready()
            uvloop.run(benchmark.run())
    print_report(benchmark.samples, arguments.phase_times, arguments.verbose)


if __name__ == "__main__":
    main()

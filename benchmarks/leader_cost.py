"""Measure the leader's CPU time per lease, and how fast it fills the slots of a large fleet.

    PYTHONPATH=src:tests taskset -c 0-3 python benchmarks/leader_cost.py

Three real coordinators with etcd serve the `headroom` workload: 120,000 boxes on 84 mock workers,
and 140 tasks that are submitted through the API. Then 40% of the boxes reconnect, and then the
leader fails. The leader gets the last usable core, and the mocks another. Times are real.
"""

import argparse
import asyncio
import contextlib
import gc
import itertools
import logging
import os
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import NamedTuple

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import uvloop
from api.cluster import MemoryWorker, wait_until
from headroom_variants import create_headroom_workload
from mock_fleet import MockFleet, MockGateway, MockWorker
from msgspec.structs import replace

from lomara.agent.site.egress import EgressLog
from lomara.agent.site.identity import load_or_enrol
from lomara.aggregator.discovery import create_link_settings
from lomara.aggregator.tickets import TicketSigner
from lomara.config import NodeSpec, load_node_config
from lomara.deployment.initialize import create_cluster
from lomara.deployment.local import LocalCluster
from lomara.deployment.ports import PortAllocator
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import get_gateway_node_name
from lomara.protocol.link import WorkerInfo
from lomara.runtime.concurrency import call_in_thread, run_with_background
from lomara.runtime.process import tune_process
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.models import ModelCatalog
from lomara.simulation.workload import Scale, create_task_spec
from lomara.transport.server import BulkServer

COORDINATORS = ("node0", "node1", "node2")
# (aggregators, workers on each), without and with gateways.
DIRECT_CENTRE = (14, 6)
GATEWAY_CENTRE = (5, 3)
GATEWAYS_PER_SITE = 2
SPOOL_BYTES = 2**49
SIZE_SCALE = 0.002
# Real seconds after the first submission.
RECONNECTION_TIME = 60.0
FAILOVER_TIME = 110.0
END_TIME = 145.0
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
    mock_cpu_seconds: float
    seconds_since_grant: float


class Benchmark:
    def __init__(self, cluster, workload, options):
        self._cluster = cluster
        self._injector = FaultInjector(cluster)
        self._workload = workload
        self._options = options
        self._cores = sorted(os.sched_getaffinity(0))
        self._fleet = MockFleet(workload, options.time_scale)
        catalog = ModelCatalog(workload)
        self._submissions = [
            (create_task_spec(workload, task), catalog.create_initial_model(task.name))
            for task in workload.tasks
        ]
        self._coordinators = {}  # The process of each running coordinator, by node.
        self._cpu_seconds = {}  # At the last sample, by node.
        self._leader = None
        self._start_time = self._submission_seconds = 0.0
        self.samples = []
        self.cut_off_workers = set()  # Those that would have closed their boxes' connections.

    async def run(self):
        async with contextlib.AsyncExitStack() as stack:
            for node in self._cluster.config.aggregators:
                config = await self._add_aggregator(stack, node)
            if self._options.gateways:
                await self._add_gateways(config)
            await run_with_background(self._run_phases(), self._fleet.run_links())

    async def _add_aggregator(self, stack, node):
        config = load_node_config(self._cluster.directory.get_node_directory(node.name))
        store = MemoryWorker()

        async def store_model(connection, request):
            self._fleet.blob_ids[node.name].add(request.id)
            await store.handle_request(connection, request)

        server = BulkServer(partial(partial, store_model), 1000)
        port = await server.listen("127.0.0.1", 0, config.credentials.create_server_context())
        stack.push_async_callback(server.close)
        for index in node.worker_indexes:
            address = f"127.0.0.1:{port}"
            info = WorkerInfo(f"{node.name}/{index}", node.name, "", "", address, SPOOL_BYTES)
            self._fleet.add_worker(MockWorker(self._fleet, create_link_settings(config), info))
        return config

    async def _add_gateways(self, config):
        """`config` is that of any node, which has the coordinators' addresses and the secret."""
        fleet, signer = self._fleet, TicketSigner(config.ticket_secret)
        central_workers = itertools.cycle(list(fleet.workers.values()))
        for site, index in itertools.product(fleet.population.sites, range(GATEWAYS_PER_SITE)):
            name = f"{site}-gateway-{index}"
            directory = self._cluster.directory.path / name
            directory.mkdir()
            with self._cluster.create_client(120) as client:
                token = client.admin.create_site_token(site).token
            with contextlib.closing(EgressLog(directory / "egress.jsonl")) as log:
                profile = await load_or_enrol(
                    directory / "identity", token, "gateway", name, None, log
                )
            node = get_gateway_node_name(site, name)
            settings = create_link_settings(config)._replace(
                node=node, ssl_context=profile.credentials.create_client_context()
            )
            address = "127.0.0.1:1"  # No mock dials it.
            info = WorkerInfo(f"{node}/0", node, address, address, "", SPOOL_BYTES, site=site)
            fleet.add_worker(MockGateway(fleet, settings, info, signer, next(central_workers)))

    async def _run_phases(self):
        fleet, workload, submissions = self._fleet, self._workload, self._submissions
        await wait_until(lambda: all(worker.session_count for worker in fleet.workers.values()))
        first_status = await self._injector.wait_for_leader()
        self._pin_processes(first_status.leader)
        fleet.connect_boxes()
        await wait_until(lambda: fleet.welcome_count >= workload.fleet.box_count, 60)
        gc.disable()
        self._start_time = time.monotonic()
        await run_with_background(
            self._sleep_until(END_TIME),
            fleet.run_workload(),
            self._record_samples(),
            self._fail_leader(),
            self._read_versions(),
            *(self._submit_tasks(submissions[i::SUBMITTER_COUNT]) for i in range(SUBMITTER_COUNT)),
        )
        status = await self._injector.wait_for_leader()
        assert status.task_count == len(workload.tasks)
        print(f"the submissions took {self._submission_seconds:.1f} s")
        print(f"leader changes (1 is planned): {status.epoch - first_status.epoch}")
        print(f"sessions lost: {sum(item.session_count - 1 for item in fleet.workers.values())}")
        print(f"workers that would have shed their boxes: {len(self.cut_off_workers)}")

    async def _sleep_until(self, seconds):
        await asyncio.sleep(self._start_time + seconds - time.monotonic())

    def _pin_processes(self, leader):
        *other_cores, mock_core, leader_core = self._cores
        os.sched_setaffinity(0, [mock_core])
        for name in COORDINATORS:
            for process in self._cluster.list_processes(name):
                is_coordinator = "lomara.coordinator.server" in process.cmdline()
                if is_coordinator:
                    self._coordinators[name] = process
                cores = [leader_core] if is_coordinator and name == leader else other_cores
                for thread in process.threads():
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(thread.id, cores)
        self._leader = leader
        print(f"leader: {leader}, process {self._coordinators[leader].pid}", flush=True)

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

    async def _fail_leader(self):
        await self._sleep_until(FAILOVER_TIME)
        leader = self._fleet.granting_node
        del self._coordinators[leader]
        await self._injector.start_fault(self._options.fault, [leader])
        await wait_until(lambda: self._fleet.granting_node != leader)
        self._pin_processes(self._fleet.granting_node)

    async def _record_samples(self):
        fleet, leader_cpu_seconds = self._fleet, 0.0
        while True:
            for name, process in self._coordinators.items():
                cpu_seconds = sum(process.cpu_times()[:2])
                if name == self._leader:
                    leader_cpu_seconds += cpu_seconds - self._cpu_seconds.get(name, cpu_seconds)
                self._cpu_seconds[name] = cpu_seconds
            now = time.monotonic()
            self.samples.append(
                Sample(
                    now - self._start_time,
                    fleet.used_slot_count / fleet.online_slot_count,
                    fleet.lease_count,
                    fleet.acknowledged_count,
                    leader_cpu_seconds,
                    time.process_time(),
                    now - fleet.last_grant_time,
                )
            )
            self.cut_off_workers |= {
                name for name, worker in fleet.workers.items() if not worker.link.has_quorum
            }
            await asyncio.sleep(SAMPLE_SECONDS)


def select_samples(samples, start_time, end_time):
    return [sample for sample in samples if start_time <= sample.time < end_time]


def describe_load(samples):
    first, last = samples[0], samples[-1]
    seconds, lease_count = last.time - first.time, last.lease_count - first.lease_count
    cpu_seconds = last.leader_cpu_seconds - first.leader_cpu_seconds
    return (
        f"{lease_count / seconds:,.0f} leases/s, "
        f"{(last.acknowledged_count - first.acknowledged_count) / seconds:,.0f} updates/s, "
        f"leader {cpu_seconds / seconds:.0%} of a core, "
        f"{cpu_seconds / max(lease_count, 1) * 1e6:.0f} us per lease, "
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


def print_report(samples, is_verbose):
    if is_verbose:
        for start_time in range(0, int(END_TIME), 2):
            if interval := select_samples(samples, start_time, start_time + 2 + SAMPLE_SECONDS)[1:]:
                load = describe_load(interval) if len(interval) > 1 else ""
                print(f"{interval[-1].time:5.0f} s: {interval[-1].used_fraction:.1%}, {load}")
    reconnection = select_samples(samples, RECONNECTION_TIME, FAILOVER_TIME)
    failover = select_samples(samples, FAILOVER_TIME, END_TIME)
    for label, phase, full_fraction in (
        ("fill", select_samples(samples, 0, RECONNECTION_TIME - 1), FULL_FRACTION),
        ("reconnection", reconnection, FULL_FRACTION),
        ("failover", failover, reconnection[-1].used_fraction - RECOVERY_MARGIN),
    ):
        print(f"{label}: {describe_fill(phase, full_fraction)}\n    {describe_load(phase)}")
    print(f"grants stopped for {max(item.seconds_since_grant for item in failover):.1f} s")
    print(f"whole run: {describe_load(samples)}")


def create_local_cluster(path, options):
    ports = PortAllocator()
    aggregator_count, worker_count = GATEWAY_CENTRE if options.gateways else DIRECT_CENTRE
    nodes = [NodeSpec(name=name, roles=("coordinator",)) for name in COORDINATORS]
    nodes += [
        NodeSpec(name=f"store{index}", roles=("aggregator",), worker_count=worker_count)
        for index in range(aggregator_count)
    ]
    nodes = [replace(node, base_port=ports.allocate_range(node.port_count)) for node in nodes]
    return LocalCluster(create_cluster(path, nodes, time_scale=options.time_scale), ports)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fleet-scale", type=float, default=1.0)
    parser.add_argument("--tasks", type=int, default=140, help="They repeat the consortium's 14.")
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--time-scale", type=float, default=1.25)
    parser.add_argument("--gateways", action="store_true", help="Two gateways serve each site.")
    parser.add_argument(
        "--fault",
        choices=("kill", "pause"),
        default="kill",
        help="A pause is as silent as a partition.",
    )
    parser.add_argument("--directory", type=Path, help="Keep the nodes' logs here.")
    parser.add_argument("--verbose", action="store_true", help="Print the load every 2 s.")
    arguments = parser.parse_args()
    if len(os.sched_getaffinity(0)) < 3:
        parser.error("expected at least 3 usable cores")
    tune_process()
    logging.getLogger("asyncio").disabled = True  # It reports each abandoned TLS handshake.
    scale = Scale(arguments.fleet_scale, SIZE_SCALE, arguments.time_scale)
    workload = create_headroom_workload(scale, arguments.tasks, arguments.sites)
    reconnection_time = RECONNECTION_TIME * scale.time_scale
    events = [replace(item, at_seconds=reconnection_time) for item in workload.events]
    workload = replace(workload, events=tuple(events))
    with tempfile.TemporaryDirectory(prefix="lomara-leader-") as directory:
        cluster = create_local_cluster(arguments.directory or Path(directory), arguments)
        with contextlib.closing(cluster):
            for name in COORDINATORS:
                cluster.start_node(name)
            benchmark = Benchmark(cluster, workload, arguments)
            cluster.wait_until_ready()
            uvloop.run(benchmark.run())
    print_report(benchmark.samples, arguments.verbose)


if __name__ == "__main__":
    main()

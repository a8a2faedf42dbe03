"""Measures large `quantized` rounds that are due together, from their orders to their results.

Real workers run in network namespaces with narrow links, and this script replaces the leader. It
recomputes every version from each holder's copy. Needs root, and 7 GB in TMPDIR.

Usage: python benchmarks/publication.py [--nodes 3] [--mbps 1000] [--fault zone]
"""

import argparse
import asyncio
import contextlib
import json
import logging
import pickle
import random
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop
from reduction import create_network, get_host, run_in

from lomara.aggregation.packed_sums import pack_sum
from lomara.aggregation.quantized import WeightedStream
from lomara.aggregator.worker import Worker
from lomara.config import NodeSettings, load_node_config
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.leadership.routing import assign_reducers
from lomara.protocol import link
from lomara.protocol.api import VersionRounding
from lomara.protocol.placement import is_reducer_sole_adder
from lomara.protocol.tasks import Member, OptimizerSpec
from lomara.protocol.tensors import TensorType, create_layout, serialize_tensors
from lomara.protocol.values import Blob
from lomara.runtime.children import start_child
from lomara.simulation.models.checker import PaddingChecker
from lomara.simulation.models.encodings import StreamEncoder
from lomara.simulation.models.padding import PADDING_TENSOR, create_initial_padding
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME, BlobReader

BIAS = {"bias": np.ones(100, np.float32)}
UPDATE_BITS = 0.25
PATCH_BITS = 0.85
ZONE_COUNT = 3
SESSION_END_SECONDS = 7.0  # From a zone's loss until the directory lacks its workers.
FAULTS = {
    "none": "",
    "failover": "a new leader repeats each order of the last round, which has just finished",
    "zone": "a zone is lost before the last round, and an addition's sum has just been compacted",
}


@cache
def get_encoder(length: int) -> StreamEncoder:
    return StreamEncoder(length, UPDATE_BITS)


def create_sum(length: int, leases: list[str]) -> memoryview:
    types = {"bias": TensorType("F32", (100,)), PADDING_TENSOR: TensorType("F32", (length,))}
    layout, encoder = create_layout(types), get_encoder(length)
    updates = [b"".join(encoder.encode(layout, BIAS, x, length).parts) for x in leases]
    return pack_sum(layout, [WeightedStream(update, 1.0, {}, None) for update in updates])


async def run_worker(directory: Path, index: int) -> None:
    """Answer each pickled command on stdin with one pickled result."""
    worker = Worker(load_node_config(directory), index)
    context, reports = worker._context, []

    async def run_command(name: str, *arguments):
        match name, *arguments:
            case ("describe",):
                return worker.get_info()
            case "model", job, length:
                model = serialize_tensors({**BIAS, PADDING_TENSOR: create_initial_padding(length)})
                return await context.blobs.store(model, 0.0, job)
            case "sum", key, length, leases:
                return await context.blobs.store(create_sum(length, leases), 0.0, key)
            case "order", order:
                return worker.on_order(order)
            case ("reconnect",):
                return worker.on_link_opened(False)
            case ("poll",):
                taken, reports[:] = reports[:], []
                return bool(worker._rounds._running), taken, context.blobs.durable_bytes

    async def serve_commands() -> None:
        while True:
            command = await asyncio.to_thread(pickle.load, sys.stdin.buffer)
            pickle.dump(await run_command(*command), sys.stdout.buffer)
            sys.stdout.flush()

    context.link.run = serve_commands
    context.link.send_report = lambda report: reports.append((time.monotonic(), report))
    await worker.run()


@dataclass
class Job:
    name: str
    length: int
    model: Blob
    keyframe: Blob | None = None
    state: Blob | None = None
    sums: list[link.SumInput] = field(default_factory=list)
    leases: list[str] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.members = [Member(self.name, ())]
        self.checker = PaddingChecker(get_encoder(self.length))

    def get_inputs(self, round_id: int, sums: list[link.SumInput]) -> link.RoundInputs:
        return link.RoundInputs(self.name, round_id, self.members, self.model, sums)

    def create_order(self, round_id: int) -> link.AggregateRound:
        order = link.AggregateRound(
            self.get_inputs(round_id, self.sums),
            len(self.leases),
            OptimizerSpec(),
            self.state,
            self.members,
            b"{}",
            patch_bits=PATCH_BITS,
            has_keyframe=self.keyframe is not None,
        )
        if hasattr(order, "patch_base"):  # An earlier release has neither field.
            order.patch_base, order.packs_residuals = self.keyframe or self.model, True
        return order


class Leader:
    def __init__(self, cluster, namespaces, processes, options: argparse.Namespace) -> None:
        self.cluster, self.namespaces, self.options = cluster, namespaces, options
        self.processes: dict[str, subprocess.Popen] = processes  # By worker name.
        self.infos = {name: self.call(name, "describe") for name in processes}
        self.zones = {f"node{x}": f"zone{x % ZONE_COUNT}" for x in range(options.nodes)}
        self.random = random.Random(options.seed)
        self.send_directory()

    def call(self, worker_name: str, *command):
        process = self.processes[worker_name]
        pickle.dump(command, process.stdin)
        process.stdin.flush()
        return pickle.load(process.stdout)

    def broadcast_order(self, order: link.Order) -> None:
        for name in self.processes:
            self.call(name, "order", order)

    def send_directory(self, peer_timeout_seconds: int = 5) -> None:
        """5 s is the peer timeout of a cluster with a busy worker."""
        workers = list(self.infos.values())
        self.broadcast_order(
            link.Directory(workers, [], 2, [], [], [], peer_timeout_seconds, zones=self.zones)
        )

    def wait_for_reports(self, session_end_time: float = 0.0) -> list[tuple[float, link.Report]]:
        reports, is_busy = [], True
        while is_busy:
            time.sleep(0.05)
            if self.infos.keys() != self.processes.keys() and time.monotonic() > session_end_time:
                self.infos = {name: self.infos[name] for name in self.processes}
                self.send_directory()
            polls = [self.call(name, "poll") for name in self.processes]
            is_busy = any(poll[0] for poll in polls)
            reports += [item for poll in polls for item in poll[1]]
        assert not [report for _, report in reports if isinstance(report, link.OrderFailed)]
        return reports

    def read_counters(self) -> np.ndarray:
        """Return the MB sent between nodes, the MB stored, and the workers' CPU seconds."""
        sent_bytes = 0
        for namespace in self.namespaces:
            output = subprocess.check_output(["ip", "-n", namespace, "-s", "-j", "link"])
            sent_bytes += sum(
                x["stats64"]["tx"]["bytes"] for x in json.loads(output) if x["ifname"] == "eth0"
            )
        stored_bytes = sum(self.call(name, "poll")[2] for name in self.processes)
        cpu_seconds = sum(
            sum(psutil.Process(x.pid).cpu_times()[:2]) for x in self.processes.values()
        )
        return np.array([sent_bytes / 1e6, stored_bytes / 1e6, cpu_seconds])

    def assign_reducers(self, jobs: list[Job]) -> dict[str, str]:
        return assign_reducers({job.name: job.model.size for job in jobs}, self.processes)

    def create_jobs(self) -> list[Job]:
        jobs = []
        for index, megabytes in enumerate(self.options.model_mb):
            name, length = f"task{index}-{self.options.seed}", int(megabytes * 1e6 / 4)
            uploader = self.random.choice(list(self.processes))
            jobs.append(Job(name, length, self.call(uploader, "model", name, length)))
        for job in jobs:
            order = link.ComposeJob(job.name, 0, job.members, [job.model], None, "quantized")
            order.needs_keyframe = True
            self.call(self.assign_reducers(jobs)[job.name], "order", order)
            job.keyframe = self.wait_for_reports()[-1][1].keyframe.model
        return jobs

    def add_sums(self, job: Job, round_id: int) -> None:
        job.sums, job.leases = [], []
        for index in range(self.options.sums):
            leases = [f"{job.name}-{round_id}-{index}-{x}" for x in range(self.options.sum_size)]
            key = job.name if is_reducer_sole_adder(self.infos.values()) else leases[0]
            blob = self.call(
                self.random.choice(list(self.processes)), "sum", key, job.length, leases
            )
            job.sums.append(link.SumInput(blob, index, index + 1, 1.0, job.members))
            job.leases += leases

    def destroy_zone(self, jobs: list[Job], round_ids: dict[str, int]) -> None:
        for index in range(0, self.options.nodes, ZONE_COUNT):
            run_in(self.namespaces[index], "tc qdisc replace dev eth0 root pfifo limit 0")
        for name, info in self.infos.items():
            if self.zones[info.node] == "zone0":
                self.processes.pop(name).kill()
        for job in jobs:
            reducer = self.assign_reducers(jobs)[job.name]
            deleted = Blob(
                "0-deleted", job.model.digest, 10**7, [self.infos[reducer].node, "node0"]
            )
            sums = [*job.sums, link.SumInput(deleted, 0, 0, 1.0, job.members)]
            order = link.AccumulateSums(job.get_inputs(round_ids[job.name], sums))
            self.call(reducer, "order", order)

    def run_round(self, jobs: list[Job], number: int, fault: str) -> None:
        round_ids = {job.name: number * len(jobs) + index for index, job in enumerate(jobs)}
        for job in jobs:
            self.add_sums(job, round_ids[job.name])
        start_counters = self.read_counters()
        for job in jobs:
            order = link.AccumulateSums(job.get_inputs(round_ids[job.name], job.sums))
            self.call(self.assign_reducers(jobs)[job.name], "order", order)
            self.wait_for_reports()
        early_megabytes = (self.read_counters() - start_counters)[0]
        if fault == "zone":
            self.destroy_zone(jobs, round_ids)
            time.sleep(0.2)

        def order_rounds() -> list[tuple[float, link.Report]]:
            for job in jobs:
                order = job.create_order(round_ids[job.name])
                self.call(self.assign_reducers(jobs)[job.name], "order", order)
            return self.wait_for_reports(start_time + SESSION_END_SECONDS)

        start_counters, start_time = self.read_counters(), time.monotonic()
        results = {x.job: (t, x) for t, x in order_rounds() if isinstance(x, link.RoundAggregated)}
        if fault == "failover":
            for name in self.processes:
                self.call(name, "reconnect")
            order_rounds()
        sent, stored, cpu_seconds = self.read_counters() - start_counters
        lags = [end_time - start_time for end_time, _ in results.values()]
        print(
            f"version {number}: lag {np.median(lags):.1f} s median, {max(lags):.1f} s longest; "
            f"sent {sent:.0f} MB, and {early_megabytes:.0f} MB before the seal; "
            f"stored {stored:.0f} MB; CPU {cpu_seconds:.1f} s",
            flush=True,
        )
        for job in jobs:
            self.publish_version(job, results[job.name][1])

    def read_copies(self, blob: Blob) -> list[memoryview]:
        """Each read checks the digest."""
        assert len(blob.nodes) >= 2
        configs = [load_node_config(self.cluster.get_node_directory(x)) for x in blob.nodes]
        readers = [BlobReader(config.data_directory / BLOB_DIRECTORY_NAME) for config in configs]
        return [reader.read(blob.id, blob.digest) for reader in readers]

    def publish_version(self, job: Job, result: link.RoundAggregated) -> None:
        manifest = json.loads(bytes(self.read_copies(result.manifest)[0]))
        mismatch = job.checker.check_version(
            self.read_copies(job.model)[0],
            self.read_copies(result.model)[-1],
            job.leases,
            [1.0] * len(job.leases),
            len(job.leases),
            msgspec.convert(manifest["rounding"], VersionRounding),
        )
        assert mismatch is None, mismatch
        self.read_copies(result.optimizer_state)
        released = [job.model, job.state, job.keyframe, *(item.blob for item in job.sums)]
        self.broadcast_order(link.DeleteBlobs([blob.id for blob in released if blob]))
        job.model, job.state, job.keyframe = result.model, result.optimizer_state, None


def measure_rounds(directory: Path, options: argparse.Namespace) -> None:
    hosts = [get_host(index) for index in range(options.nodes)]
    nodes = plan_nodes(1, worker_count=options.workers, hosts=hosts)
    cluster = create_cluster(directory, nodes, settings=NodeSettings(listen_host="0.0.0.0"))
    with create_network(options.nodes, options) as namespaces, contextlib.ExitStack() as stack:
        processes = {}
        for node_index, namespace in enumerate(namespaces):
            run_in(namespace, "ip link set lo up")
            node_directory = str(cluster.get_node_directory(f"node{node_index}"))
            for index in range(options.workers):
                command = [sys.executable, *sys.argv, "--worker", node_directory, str(index)]
                process = start_child(
                    ["ip", "netns", "exec", namespace, *command],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                )
                processes[f"node{node_index}/{index}"] = stack.enter_context(process)
                stack.callback(process.kill)
        leader = Leader(cluster, namespaces, processes, options)
        jobs = leader.create_jobs()
        for number in range(1, options.rounds + 1):
            leader.run_round(jobs, number, options.fault if number == options.rounds else "none")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2, help="of each node")
    parser.add_argument("--model-mb", type=float, nargs="+", default=[200, 200, 150, 120, 100, 100])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--sums", type=int, default=12, help="of each round")
    parser.add_argument("--sum-size", type=int, default=4, help="updates of each sum")
    parser.add_argument("--seed", type=int, default=0, help="of the names and the placement")
    parser.add_argument("--mbps", type=int, default=1000, help="of each link, each way")
    parser.add_argument("--queue-ms", type=int, default=20, help="a link drops what exceeds it")
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--fault", choices=FAULTS, default="none", help=str(FAULTS))
    parser.add_argument("--log-level", default="ERROR")
    parser.add_argument("--worker", nargs=2, help=argparse.SUPPRESS)
    options = parser.parse_args()
    logging.basicConfig(format="%(asctime)s %(message)s", level=options.log_level)
    if options.worker:
        uvloop.run(run_worker(Path(options.worker[0]), int(options.worker[1])))
        return
    with tempfile.TemporaryDirectory(prefix="lomara-publication-") as directory:
        measure_rounds(Path(directory), options)


if __name__ == "__main__":
    main()

"""Three nodes on narrow links with real queues lose their leader, under a workload with gateways.

Each node has its own network namespace behind a router, and a token bucket with a drop-tail queue
in each direction. It needs root, `ip` and `tc`. See journal/narrow-links.md.
"""

import argparse
import asyncio
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, Self
from unittest import mock

import msgspec

from lomara.config import NodeSettings
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.local import LocalCluster
from lomara.protocol.errors import LomaraError
from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults import injector as injector_module
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.workload import Scale, find_workload
from lomara.verification.history import FaultStart, Recorder

NODE_HOSTS = {f"node{index}": f"198.18.{index}.2" for index in range(3)}
HOSTS = NODE_HOSTS | {"fleet": "198.18.9.2"}  # The fleet's has the boxes, gateways and driver.
PREFIX_VARIABLE = "NARROW_LINKS_PREFIX"  # Of the namespaces' names. Set inside the fleet's.
SAMPLE_SECONDS = 0.4
LOG_TEXTS = {
    "new_leader_count": '"leading"',
    "lost_leadership_count": "leadership lost",
    "etcd_lost_leader_count": "lost leader",
    "no_quorum_count": "the member has no quorum",
}


def run_command(command: str) -> str:
    return subprocess.check_output(command.split(), text=True)


@contextlib.contextmanager
def create_network(prefix: str, arguments: argparse.Namespace) -> Iterator[None]:
    """A router, unlike a bridge, hides its queues from the senders' kernels."""
    router = f"{prefix}-router"
    burst_bytes = max(16_000, round(arguments.mbit * 125))
    bucket = f"tbf rate {arguments.mbit}mbit burst {burst_bytes} latency {arguments.queue_seconds}s"
    with contextlib.ExitStack() as stack:
        for name in ("router", *HOSTS):
            run_command(f"ip netns add {prefix}-{name}")
            stack.callback(run_command, f"ip netns delete {prefix}-{name}")
            run_command(f"ip -n {prefix}-{name} link set dev lo up")
        run_command(f"ip netns exec {router} sysctl net.ipv4.ip_forward=1")
        for name, host in HOSTS.items():
            namespace, next_hop = f"{prefix}-{name}", host.removesuffix("2") + "1"
            run_command(
                f"ip -n {router} link add name {name} type veth peer eth0 netns {namespace}"
            )
            for owner, device, address in ((router, name, next_hop), (namespace, "eth0", host)):
                run_command(f"ip -n {owner} address add {address}/24 dev {device}")
                run_command(f"ip -n {owner} link set dev {device} up")
                if name in NODE_HOSTS:
                    run_command(f"tc -n {owner} qdisc add dev {device} root {bucket}")
            route = f"default via {next_hop} congctl {arguments.congestion_control}"
            run_command(f"ip -n {namespace} route add {route}")
        yield


class NamespacedCluster(LocalCluster):
    @classmethod
    def create(cls, path: Path, *_: Any, worker_count: int = 1, **options: Any) -> Self:
        nodes = [
            msgspec.structs.replace(node, host=NODE_HOSTS[node.name])
            for node in plan_nodes(worker_count=worker_count)
        ]
        settings, time_scale = NodeSettings(listen_host="0.0.0.0"), options["time_scale"]
        return cls(
            create_cluster(path, nodes, time_scale=time_scale, with_fleet=True, settings=settings)
        )

    def _start_group(self, name: str, command: Sequence[str], *others: Any, **options: Any) -> None:
        entry = ["nsenter", f"--net=/run/netns/{os.environ[PREFIX_VARIABLE]}-{name}"]
        super()._start_group(name, [*entry, *command], *others, **options)


def read_queues(namespaces: Iterable[str]) -> list[dict[str, Any]]:
    prefix = os.environ[PREFIX_VARIABLE]
    outputs = (run_command(f"tc -n {prefix}-{name} -s -j qdisc show") for name in namespaces)
    return [queue for output in outputs for queue in json.loads(output) if queue["kind"] == "tbf"]


def count_log_lines(cluster: LocalCluster) -> dict[str, int]:
    logs = "".join(cluster.get_log_path(name).read_text() for name in NODE_HOSTS)
    return {key: logs.count(text) for key, text in LOG_TEXTS.items()}


class Monitor:
    """Samples the queues and the cluster's status, and kills the leader."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        # By direction: the longest queue of each sample, and the queues of the last one.
        self._queue_seconds: defaultdict[str, list[float]] = defaultdict(list)
        self._queues: dict[str, list[dict[str, Any]]] = {}
        self._max_central_box_count = 0
        self._repair_seconds: float | None = None
        self._fault_time: float | None = None
        self._leader = ""  # The last one that a status has named.
        self._log_counts: dict[str, int] = {}

    async def run(self, injector: FaultInjector, clock: WorkloadClock, record: Recorder) -> None:
        initial_counts = count_log_lines(injector.cluster)
        sampling = asyncio.gather(self._sample_queues(), self._sample_status(injector, clock))
        try:
            await clock.sleep_until(self._arguments.at_seconds)
            nodes = (self._leader,)
            await injector.start_fault("kill", nodes)
            record(FaultStart(clock.get_time(), "kill", nodes))
            self._fault_time = clock.get_time()
            await sampling
        finally:
            sampling.cancel()
            counts = count_log_lines(injector.cluster)
            self._log_counts = {key: counts[key] - initial_counts[key] for key in counts}

    async def _sample_queues(self) -> None:
        while True:
            for direction, names in (("inbound", ["router"]), ("outbound", NODE_HOSTS)):
                queues = self._queues[direction] = await asyncio.to_thread(read_queues, names)
                backlog_bytes = max(queue["backlog"] for queue in queues)
                seconds = backlog_bytes / (self._arguments.mbit * 125_000)
                self._queue_seconds[direction].append(seconds)
            await asyncio.sleep(SAMPLE_SECONDS)

    async def _sample_status(self, injector: FaultInjector, clock: WorkloadClock) -> None:
        while True:
            await asyncio.sleep(1.0)
            with contextlib.suppress(LomaraError):
                status = await injector.wait_for_leader()
                self._leader = status.leader or self._leader
                if self._fault_time is None:
                    continue
                box_count = sum(x.box_count for x in status.workers if x.node in NODE_HOSTS)
                self._max_central_box_count = max(self._max_central_box_count, box_count)
                seconds = clock.to_real_seconds(clock.get_time() - self._fault_time)
                if not self._repair_seconds and seconds > 5:
                    is_repaired = not status.under_replicated_blob_count
                    self._repair_seconds = round(seconds) if is_repaired else None

    def summarize(self) -> dict[str, object]:
        return self._log_counts | {
            "queue_seconds_p90_p99_max": {
                key: [*statistics.quantiles(x, n=100, method="inclusive")[89::9], max(x)]
                for key, x in self._queue_seconds.items()
            },
            "dropped_packet_count": sum(x["drops"] for y in self._queues.values() for x in y),
            "received_mb": round(sum(queue["bytes"] for queue in self._queues["inbound"]) / 1e6),
            "max_central_box_count": self._max_central_box_count,
            "real_repair_seconds": self._repair_seconds,
        }


def measure_run(arguments: argparse.Namespace, directory: Path) -> dict[str, object]:
    table = tomllib.loads(find_workload(arguments.workload).read_text())
    table["duration_seconds"] = arguments.seconds
    table.pop("events", None)
    table["fleet"]["site_count"] = arguments.gateways or table["fleet"]["site_count"]
    path = directory / "workload.toml"
    path.write_bytes(msgspec.toml.encode(table))
    monitor = Monitor(arguments)
    options = BenchOptions(
        worker_count=arguments.workers,
        shard_count=1,
        drive_faults=monitor.run,
        drain_seconds=60.0,
        directory=directory,
        encoding="quantized",
        gateway_hold_seconds=30.0 if arguments.gateways else None,
        max_gateway_count=arguments.gateways,
    )
    scale = Scale(arguments.fleet_scale, arguments.size_scale, arguments.time_scale)
    with mock.patch.object(injector_module, "LocalCluster", NamespacedCluster):
        report, _ = run_workload(path, scale, options)
    keys = ("updates_per_second", "publish_lag_seconds", "ack_latency_seconds", "lease_gap_seconds")
    return monitor.summarize() | {
        **{key: msgspec.to_builtins(getattr(report, key)) for key in keys},
        "version_count": report.recomputed_version_count,
        "promises": {name: item.verdict for name, item in report.promises.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default="consortium")
    parser.add_argument("--mbit", type=float, default=10.0, help="Of each node, each way.")
    parser.add_argument("--queue-seconds", type=float, default=1.0)
    parser.add_argument("--congestion-control", default="cubic")
    parser.add_argument("--seconds", type=float, default=660.0, help="Of the workload.")
    parser.add_argument("--at-seconds", type=float, default=330.0, help="Of the leader's loss.")
    parser.add_argument("--fleet-scale", type=float, default=0.02)
    parser.add_argument("--size-scale", type=float, default=0.012)
    parser.add_argument("--time-scale", type=float, default=5.0)
    parser.add_argument("--gateways", type=int, default=10, help="Sites, each with a gateway.")
    parser.add_argument("--workers", type=int, default=1, help="Of each node and gateway.")
    parser.add_argument("--directory", type=Path, help="Keeps the disks and the logs.")
    arguments = parser.parse_args()
    if PREFIX_VARIABLE not in os.environ:
        prefix = os.environ[PREFIX_VARIABLE] = f"lomara{os.getpid()}"
        with create_network(prefix, arguments):
            entry = ["nsenter", f"--net=/run/netns/{prefix}-fleet", sys.executable]
            sys.exit(subprocess.call([*entry, *sys.argv]))
    with tempfile.TemporaryDirectory() as name:
        directory = arguments.directory or Path(name)
        directory.mkdir(parents=True, exist_ok=True)
        encoded = json.dumps(measure_run(arguments, directory))
        print(json.dumps(json.loads(encoded, parse_float=lambda text: round(float(text), 2))))


if __name__ == "__main__":
    main()

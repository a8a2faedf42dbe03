"""Measures a round's reduction alone, over slow links between network namespaces. Needs root.

Each worker has the real subtotals, reducer and TLS transport, and its sums in memory.

Usage: python benchmarks/reduction.py [--holders 24] [--mbps 100] [--fault pause]
"""

import argparse
import asyncio
import contextlib
import logging
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import uvloop

from lomara.aggregator.reduction import RoundReducer
from lomara.aggregator.statistics import WorkerStatistics
from lomara.aggregator.subtotals import SubtotalStore
from lomara.config import load_node_config
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.protocol.link import RoundInputs, SumInput, WorkerInfo
from lomara.protocol.tensors import serialize_tensors, view_tensors
from lomara.protocol.values import Blob
from lomara.runtime.children import start_child
from lomara.runtime.concurrency import ThreadPool
from lomara.storage.buffers import BufferPool
from lomara.storage.memory_cache import MemoryCache
from lomara.storage.peers import BlobPeers
from lomara.transport.server import BulkServer

PORT = 7000
REDUCER_COUNT = 2  # The first nodes. They make no sums.
FAULT_DELAY_SECONDS = 0.5
FAULTS = {
    "none": "",
    "pause": "a holder stops",
    "cut": "two holders lose each other",
    "reducer": "a second reducer starts the same round",
}


def get_host(index: int) -> str:
    return f"198.18.0.{index + 1}"


async def run_worker(directory: Path, index: int, options: argparse.Namespace) -> None:
    """Print a line when ready, and one after each command on stdin: `preaggregate` or `total`."""
    config = load_node_config(directory)
    node_count = options.holders + REDUCER_COUNT
    names = [f"node{index}" for index in range(node_count)]
    ones = serialize_tensors({"x": np.ones(int(options.model_mb * 1e6 / 4), np.float32)})

    async def load_blob(blob: Blob, key: str, is_shared: bool = False) -> memoryview:
        return ones

    context = SimpleNamespace(
        directory=SimpleNamespace(
            workers=[
                WorkerInfo(f"{name}/0", name, "", "", f"{get_host(index)}:{PORT}", 0)
                for index, name in enumerate(names)
            ]
        ),
        blobs=SimpleNamespace(
            load=load_blob, memory_cache=MemoryCache(0, BufferPool(0)), peers=BlobPeers(config)
        ),
        buffers=BufferPool(10**10),
        compute_threads=ThreadPool("compute", 3),
        statistics=WorkerStatistics(),
        get_memory_share=lambda share: 10**9,
    )
    subtotals = SubtotalStore(context, f"{config.name}/0")
    reducer = RoundReducer(context, subtotals)
    server = BulkServer(lambda connection: partial(subtotals.handle_request, connection), 10_000)
    await server.listen(get_host(index), PORT, config.credentials.create_server_context())
    # Each holder has three sums, whose second copies are on the next three nodes.
    copies = [
        [names[holder], names[(holder + step) % node_count]]
        for holder in range(REDUCER_COUNT, node_count)
        for step in (1, 2, 3)
    ]
    sums = [
        SumInput(Blob(str(index), "", len(ones), nodes), index, index + 1, index + 1.0, [])
        for index, nodes in enumerate(copies)
    ]
    inputs = RoundInputs("job", 1, [], Blob("model", "", len(ones), []), sums)

    def block_loop() -> None:
        time.sleep(options.busy_ms / 1000)
        asyncio.get_running_loop().call_soon(block_loop)

    print("ready", flush=True)
    while command := (await asyncio.to_thread(sys.stdin.readline)).strip():
        start_time = time.monotonic()
        if command == "preaggregate":
            await reducer.preaggregate_sums(inputs)
        elif command == "total":
            total = view_tensors(await reducer.compute_total(inputs))["x"]
            assert (total == sum(item.scale for item in sums)).all()
        elif options.busy_ms:
            block_loop()
        print(time.monotonic() - start_time, flush=True)


def run_in(namespace: str, command: str) -> None:
    subprocess.run(["ip", "netns", "exec", namespace, *command.split()], check=True)


@contextlib.contextmanager
def create_network(node_count: int, options: argparse.Namespace) -> Iterator[list[str]]:
    """Yield each node's namespace. A bridge joins them, over links that are limited both ways."""
    bridge, *namespaces = [f"lomara-{os.getpid()}-{index}" for index in range(node_count + 1)]
    with contextlib.ExitStack() as stack:
        for name in (bridge, *namespaces):
            subprocess.run(["ip", "netns", "add", name], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", name])
        run_in(bridge, "ip link add name bridge0 up type bridge")
        for index, name in enumerate(namespaces):
            run_in(bridge, f"ip link add name port{index} type veth peer name eth0 netns {name}")
            run_in(bridge, f"ip link set port{index} master bridge0")
            run_in(name, f"ip address add {get_host(index)}/24 dev eth0")
            for owner, device in ((bridge, f"port{index}"), (name, "eth0")):
                run_in(owner, f"ip link set {device} mtu {options.mtu} up")
                limits = f"rate {options.mbps}mbit burst 128kb latency {options.queue_ms}ms"
                run_in(owner, f"tc qdisc add dev {device} root tbf {limits}")
        yield namespaces


def measure_total(directory: Path, options: argparse.Namespace) -> float:
    node_count = options.holders + REDUCER_COUNT
    hosts = [get_host(index) for index in range(node_count)]
    cluster = create_cluster(directory, plan_nodes(1, hosts=hosts))
    with create_network(node_count, options) as namespaces, contextlib.ExitStack() as stack:
        workers = []
        for index, namespace in enumerate(namespaces):
            node_directory = str(cluster.get_node_directory(f"node{index}"))
            command = [sys.executable, *sys.argv, "--worker", node_directory, str(index)]
            worker = start_child(
                ["ip", "netns", "exec", namespace, *command],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                bufsize=0,
            )
            workers.append(stack.enter_context(worker))
            stack.callback(worker.kill)
        for worker in workers:
            worker.stdout.readline()
        for worker, line in [
            (workers[0], b"preaggregate\n"),
            *((item, b"load\n") for item in workers),
        ]:
            worker.stdin.write(line)
            worker.stdout.readline()
        workers[0].stdin.write(b"total\n")
        time.sleep(FAULT_DELAY_SECONDS)
        if options.fault == "pause":
            workers[-1].send_signal(signal.SIGSTOP)
        elif options.fault == "cut":
            unused_address = "lladdr 02:00:00:00:00:01 nud permanent"
            run_in(namespaces[-1], f"ip neighbour replace {hosts[-2]} {unused_address} dev eth0")
        elif options.fault == "reducer":
            workers[1].stdin.write(b"total\n")
            stack.callback(workers[1].kill)  # Before the holders, whose exit it would log.
        return float(workers[0].stdout.readline())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--holders", type=int, default=24)
    parser.add_argument("--model-mb", type=float, default=32)
    parser.add_argument("--mbps", type=int, default=100, help="of each link, each way")
    parser.add_argument("--queue-ms", type=int, default=20, help="a link drops what exceeds it")
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--busy-ms", type=float, default=0, help="added to each loop iteration")
    parser.add_argument("--fault", choices=FAULTS, default="none", help=str(FAULTS))
    parser.add_argument("--worker", nargs=2, help=argparse.SUPPRESS)
    options = parser.parse_args()
    logging.basicConfig(format="%(asctime)s %(message)s")
    if options.worker:
        uvloop.run(run_worker(Path(options.worker[0]), int(options.worker[1]), options))
        return
    with tempfile.TemporaryDirectory(prefix="lomara-reduction-") as directory:
        print(f"{measure_total(Path(directory), options):.2f} s")


if __name__ == "__main__":
    main()

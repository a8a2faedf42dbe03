"""Measures the replicated log alone: append latency, snapshots, and the write gap of a failure.

Usage: python benchmarks/replicated_log.py [NODE_COUNT]
"""

import asyncio
import contextlib
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

from lomara.config import load_node_config
from lomara.consensus.binary import find_etcd
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.log import LeadershipLost, ReplicatedLog
from lomara.deployment.local import LocalCluster
from lomara.deployment.membership import connect_operator
from lomara.protocol.errors import LomaraError

SUPERVISOR_MODULE = "lomara.consensus.supervisor"
TRIAL_COUNT = 15


class Writer:
    """Appends from one node, and acquires a new epoch whenever an append fails."""

    def __init__(self, cluster: LocalCluster, name: str) -> None:
        self.log = ReplicatedLog(load_node_config(cluster.directory.get_node_directory(name)))
        self.epoch = self.index = 0

    async def append(self, batch: bytes) -> float:
        """Return the seconds until batch was committed."""
        start_time = time.monotonic()
        while True:
            with contextlib.suppress(LeadershipLost):
                await self.log.append(self.epoch, self.index + 1, batch)
                self.index += 1
                return time.monotonic() - start_time
            with contextlib.suppress(LomaraError):
                _, snapshot_index = await self.log.load()
                tail = await self.log.read(max(self.index, snapshot_index))
                await self.log.acquire(tail.epoch, tail.head_index)
                self.epoch, self.index = tail.epoch + 1, tail.head_index


def print_durations(label: str, seconds: list[float]) -> None:
    p99 = sorted(seconds)[int(0.99 * len(seconds))]
    values = [1000 * value for value in (statistics.median(seconds), p99, max(seconds))]
    print("{}: p50 {:.1f} ms, p99 {:.1f}, max {:.1f}".format(label, *values), flush=True)


async def wait_for_voters(cluster: LocalCluster) -> None:
    async with connect_operator(cluster.directory) as operator:
        while not all(
            status and status.state == "voter"
            for status in (await operator.get_member_statuses()).values()
        ):
            await asyncio.sleep(0.02)


async def find_etcd_leader(cluster: LocalCluster) -> str:
    config = load_node_config(cluster.directory.get_node_directory("node0"))
    async with create_etcd_client(config) as client:
        while True:
            for node in cluster.config.nodes:
                url = get_client_url(config, node)
                status = await client.call(url, "maintenance/status", {}, dict, 5)
                if status.get("leader") == status["header"]["member_id"]:
                    return node.name


async def measure_latency(cluster: LocalCluster) -> None:
    writer, follower = Writer(cluster, "node0"), Writer(cluster, "node1")
    await writer.append(b"")
    for size in (1_000, 64_000, 1_000_000):
        batch = random.randbytes(size)
        print_durations(f"append {size} B", [await writer.append(batch) for _ in range(200)])
    snapshot = b"".join(random.randbytes(250) * 4 for _ in range(200_000))
    start_time = time.monotonic()
    saving = asyncio.create_task(follower.log.save_snapshot(writer.index, snapshot))
    durations = []
    while not saving.done():
        durations.append(await writer.append(bytes(1000)))
    print(f"save a 200 MB snapshot that compresses 4-fold: {time.monotonic() - start_time:.1f} s")
    print_durations("append 1000 B meanwhile", durations)
    start_time = time.monotonic()
    assert (await follower.log.load())[0] == snapshot
    print(f"load it: {time.monotonic() - start_time:.1f} s")
    await writer.log.close()
    await follower.log.close()


async def measure_failover(cluster: LocalCluster, signal_name: str) -> None:
    gaps, recoveries = [], []
    for _ in range(TRIAL_COUNT):
        leader = await find_etcd_leader(cluster)
        writer = Writer(cluster, next(name for name in cluster.node_names if name != leader))
        await writer.append(b"")
        start_time = time.monotonic()
        if signal_name == "SIGKILL":
            cluster.kill_nodes([leader])
        else:
            cluster.pause_node(leader)
        await writer.append(b"")
        gaps.append(time.monotonic() - start_time)
        await writer.log.close()
        cluster.kill_nodes([leader])
        start_time = time.monotonic()
        cluster.start_node(leader, module=SUPERVISOR_MODULE)
        await wait_for_voters(cluster)
        recoveries.append(time.monotonic() - start_time)
    print_durations(f"write gap after {signal_name} of etcd's leader", gaps)
    print_durations("restart until it votes again", recoveries)


async def measure_log(cluster: LocalCluster) -> None:
    await wait_for_voters(cluster)
    for signal_name in ("SIGKILL", "SIGSTOP"):
        await measure_failover(cluster, signal_name)
    await measure_latency(cluster)


def main() -> None:
    find_etcd()
    node_count = int(sys.argv[1]) if sys.argv[1:] else 3
    with (
        tempfile.TemporaryDirectory() as path,
        contextlib.closing(LocalCluster.create(Path(path), node_count)) as cluster,
    ):
        for name in cluster.node_names:
            cluster.start_node(name, module=SUPERVISOR_MODULE)
        asyncio.run(measure_log(cluster))


if __name__ == "__main__":
    main()

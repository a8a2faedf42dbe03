"""Print a local cluster's memory, descriptors and disk use, one CSV line per interval.

Run it beside `lomara bench workload --directory DIRECTORY` to see whether a long run leaks:
`python benchmarks/sample_resources.py DIRECTORY`. It ends when the cluster has been gone for a
whole interval.
"""

import argparse
import asyncio
import contextlib
import time
from pathlib import Path

import psutil

from lomara.config import load_node_config
from lomara.consensus.client import EtcdError
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.messages import MemberStatus


def measure_processes(nodes_directory: Path) -> tuple[int, int, int]:
    """Return the count, resident bytes and descriptors of the processes of the nodes."""
    process_count = resident_bytes = descriptor_count = 0
    for process in psutil.process_iter(["cmdline"]):
        if any(str(nodes_directory) in argument for argument in process.info["cmdline"] or ()):
            with contextlib.suppress(psutil.Error):
                resident_bytes += process.memory_info().rss
                descriptor_count += process.num_fds()
                process_count += 1
    return process_count, resident_bytes, descriptor_count


def measure_files(directory: Path, pattern: str) -> int:
    total_bytes = 0
    with contextlib.suppress(FileNotFoundError):
        for path in directory.glob(pattern):
            with contextlib.suppress(FileNotFoundError):
                total_bytes += path.stat().st_size
    return total_bytes


async def measure_etcd_usage(nodes_directory: Path) -> int:
    """Return the most bytes that a member which answers has in use. Its file never shrinks."""
    config = load_node_config(min(nodes_directory.iterdir()))
    sizes = [0]
    async with create_etcd_client(config) as client:
        for node in config.cluster.coordinators:
            with contextlib.suppress(EtcdError):
                url = get_client_url(config, node)
                status = await client.call(url, "maintenance/status", {}, MemberStatus, 0.5)
                sizes.append(status.db_size_in_use)
    return max(sizes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--interval-seconds", type=float, default=20.0)
    arguments = parser.parse_args()
    nodes_directory = arguments.directory.resolve() / "cluster" / "nodes"
    gateway_directory = nodes_directory.with_name("gateways")
    print(
        "seconds,processes,resident_mb,descriptors,data_mb,etcd_database_mb,member_in_use_mb,"
        "gateway_resident_mb,gateway_descriptors,gateway_disk_mb"
    )
    start_time, previous_count = time.monotonic(), 1
    while True:
        time.sleep(arguments.interval_seconds)
        process_count, resident_bytes, descriptor_count = measure_processes(nodes_directory)
        if process_count == previous_count == 0:
            return
        previous_count = process_count
        _, gateway_bytes, gateway_descriptor_count = measure_processes(gateway_directory)
        row = (
            round(time.monotonic() - start_time),
            process_count,
            resident_bytes // 10**6,
            descriptor_count,
            measure_files(nodes_directory, "*/data/**/*") // 10**6,
            measure_files(nodes_directory, "*/data/**/member/snap/db") // 10**6,
            round(asyncio.run(measure_etcd_usage(nodes_directory)) / 1e6, 1),
            gateway_bytes // 10**6,
            gateway_descriptor_count,
            measure_files(gateway_directory, "**/*") // 10**6,
        )
        print(*row, sep=",", flush=True)


if __name__ == "__main__":
    main()
